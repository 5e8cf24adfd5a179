#include <fcntl.h>
#include <nanobind/stl/vector.h>
#include <sys/eventfd.h>

#include <bit>
#include <mutex>

#include "calls.h"
#include "client/connection.h"
#include "failure_reports.h"
#include "platform/poll_predictor.h"
#include "platform/standard_streams.h"

namespace coblob::python {
namespace {

FileDescriptor create_completion_event() {
  reserve_standard_descriptors();
  return adopt_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
}

// The IDs of the finished calls of one event loop. The descriptor is readable while there are any.
class CompletionQueue {
 public:
  CompletionQueue() {
    if (state_->event) return;
    PyErr_SetFromErrno(PyExc_OSError);
    throw nb::python_error();
  }

  int get_descriptor() const { return state_->event.get(); }

  // Returns the ID that take_finished_ids will report, or 0 if the call has finished at once.
  uint64_t start_call(const PreparedCall& prepared) {
    const uint64_t id = ++last_id_;
    reserve_finished_id();
    const auto report_completion = [state = state_, id] {
      const std::lock_guard lock(state->mutex);
      state->finished_ids.push_back(id);
      if (state->finished_ids.size() == 1) eventfd_write(state->event.get(), 1);
    };
    if (!client::start_call(prepared.factory.get_client(), prepared.call, report_completion)) return 0;
    ++unreported_call_count_;
    if (prepared.async_write) prepared.factory.get_bound_client().finish_writes_if_exiting();
    return id;
  }

  // Times the call that has just started, if it is the only one. Returns true if the loop should poll for its end.
  bool start_polling() {
    if (unreported_call_count_ != 1) return false;
    wait_start_ = read_clock();
    return poll_predictor_.get_poll_time() > Duration::zero();
  }

  // Polls for no longer than one iteration of the loop takes. Returns true if the loop should call it again.
  bool continue_polling(const PreparedCall& prepared) {
    constexpr Duration kPollStepTime = std::chrono::microseconds(20);
    const Time now = read_clock();
    if (!wait_start_ || now >= *wait_start_ + poll_predictor_.get_poll_time()) return false;
    return !poll_predictor_.poll_until(now + kPollStepTime, [&] {
      client::poll_call(prepared.factory.get_client(), *prepared.call);
      const std::lock_guard lock(state_->mutex);
      return !state_->finished_ids.empty();
    });
  }

  std::vector<uint64_t> take_finished_ids() {
    eventfd_t count = 0;
    eventfd_read(get_descriptor(), &count);
    const std::lock_guard lock(state_->mutex);
    std::vector<uint64_t> ids = state_->finished_ids;
    state_->finished_ids.clear();
    unreported_call_count_ -= ids.size();
    if (!ids.empty() && wait_start_) poll_predictor_.record_wait(read_clock() - *std::exchange(wait_start_, {}));
    return ids;
  }

  // For a forked child, which must neither consume the events of its parent nor lock the mutex. The descriptor keeps
  // its number, which the event loop has registered.
  void detach_from_parent() {
    auto state = std::make_shared<SharedState>();
    dup3(state->event.get(), get_descriptor(), O_CLOEXEC);
    state->event = std::move(state_->event);
    client::retain_until_exit(std::exchange(state_, std::move(state)));
  }

 private:
  // Holds no Python object, so any thread can use and destroy it.
  struct SharedState {
    FileDescriptor event = create_completion_event();
    std::mutex mutex;
    std::vector<uint64_t> finished_ids;
  };

  // A completion must not allocate, because it could not report a failure.
  void reserve_finished_id() {
    const std::lock_guard lock(state_->mutex);
    state_->finished_ids.reserve(std::bit_ceil(unreported_call_count_ + 1));
  }

  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  uint64_t last_id_ = 0;
  size_t unreported_call_count_ = 0;
  PollPredictor poll_predictor_;
  std::optional<Time> wait_start_;
};

void cancel_prepared_call(const PreparedCall& prepared) {
  client::cancel_call(prepared.factory.get_client(), *prepared.call);
}

}  // namespace

void bind_call_scheduling(nb::module_& module) {
  nb::class_<PreparedCall>(module, "PreparedCall", nb::is_final())
      .def("cancel", cancel_prepared_call)
      .def("mark_retrieved",
           [](const PreparedCall& self, nb::handle error) {
             if (self.async_write) record_raised_failure(self.async_write, error);
           })
      .def("discard_result", [](PreparedCall& self) { self.take_result = nullptr; })
      .def("take_result", [](PreparedCall& self) { return std::exchange(self.take_result, nullptr)(); });
  nb::class_<CompletionQueue>(module, "CompletionQueue", nb::is_final())
      .def(nb::init<>())
      .def("fileno", &CompletionQueue::get_descriptor)
      .def("detach_from_parent", &CompletionQueue::detach_from_parent)
      .def("start_call", &CompletionQueue::start_call)
      .def("start_polling", &CompletionQueue::start_polling)
      .def("continue_polling", &CompletionQueue::continue_polling)
      .def("take_finished_ids", &CompletionQueue::take_finished_ids);
}

}  // namespace coblob::python
