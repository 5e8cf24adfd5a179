#include "failure_reports.h"

#include <vector>

#include "arguments.h"
#include "client/pending_request.h"
#include "shared_state_lock.h"

namespace coblob::python {
namespace {

struct RaisedFailure {
  std::shared_ptr<AsyncWrite> write;
  nb::weakref error;
};

// Has an entry only for running threads of this process. A SharedStateLock guards it.
std::map<const void*, RaisedFailure>& get_raised_failures_by_thread() {
  static auto* const failures = new std::map<const void*, RaisedFailure>();
  return *failures;
}

std::vector<std::shared_ptr<AsyncWrite>> find_unhandled_failures() {
  const SharedStateLock lock;
  std::vector<std::shared_ptr<AsyncWrite>> writes;
  for (const auto& [thread, failure] : get_raised_failures_by_thread()) {
    if (thread != PyThreadState_Get() && !failure.write->is_printed && !failure.error().is_none())
      writes.push_back(failure.write);
  }
  return writes;
}

}  // namespace

void raise_write_failure(const std::shared_ptr<AsyncWrite>& write, const Outcome& failure) {
  set_error(failure, decode_key(write->key, write->is_text_key));
  nb::python_error error;
  record_raised_failure(write, error.value());
  throw std::move(error);
}

void record_raised_failure(const std::shared_ptr<AsyncWrite>& write, nb::handle error) {
  write->is_retrieved = true;
  if (!client::is_write_failure(write->outcome) || Py_IsInitialized() == 0) return;
  PyObject* const thread_variables = PyThreadState_GetDict();
  if (thread_variables == nullptr) throw std::bad_alloc();
  // CPython clears thread_variables when the thread ends, and in a child that another thread has forked.
  nb::borrow<nb::dict>(thread_variables)["coblob.raised_failure"] =
      nb::capsule(PyThreadState_Get(), [](void* thread) noexcept {
        const SharedStateLock lock;
        get_raised_failures_by_thread().erase(thread);
      });
  RaisedFailure failure{write, nb::weakref(error)};
  const SharedStateLock lock;
  get_raised_failures_by_thread().emplace(PyThreadState_Get(), std::move(failure));
}

void print_write_failure(AsyncWrite& write) {
  if (write.is_printed.exchange(true)) return;
  PySys_FormatStderr("coblob: an asynchronous write failed: %s (key %R)\n", write.outcome.get_message(),
                     decode_key(write.key, write.is_text_key).ptr());
}

void print_unhandled_failures() {
  if (find_unhandled_failures().empty()) return;
  PyGC_Collect();  // A handled exception is often in a reference cycle with its traceback.
  for (const std::shared_ptr<AsyncWrite>& write : find_unhandled_failures()) print_write_failure(*write);
}

}  // namespace coblob::python
