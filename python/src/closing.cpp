// The ways in which a client waits for its asynchronous writes and reports their failure.
#include <thread>

#include "blocking.h"
#include "calls.h"
#include "client/async_write_calls.h"
#include "client/connection.h"
#include "client/scope_exit.h"
#include "failure_reports.h"
#include "writer_identity.h"

namespace coblob::python {
namespace {

using namespace nb::literals;

// A forked child does not inherit the exit of its parent.
std::atomic<pid_t> exiting_process_id = 0;
std::atomic<const PyThreadState*> exiting_thread = nullptr;

struct RegisteredClient {
  std::shared_ptr<client::DaemonConnection> connection;
  std::shared_ptr<WriteFailureLog> failure_log;
};

// The clients with asynchronous writes, each until its finalizer has waited for them. A weak reference would expire
// before that, and the exit does not wait for the finalizer in a daemon thread. A SharedStateLock guards it.
std::map<const BoundClient*, RegisteredClient>& get_registered_clients() {
  static auto* const clients = new std::map<const BoundClient*, RegisteredClient>();
  return *clients;
}

void raise_flush_failure(const BoundClient& self, uint64_t start_epoch, bool is_flush_task = false) {
  Caller caller = get_caller();
  caller.is_flush_task = is_flush_task;
  std::optional<FlushReport> report = self.get_failure_log()->take_flush_report(caller, start_epoch, nullptr);
  if (!report) {
    const nb::module_ module = nb::module_::import_("coblob._flush_callers");
    const nb::object own_ids = module.attr("get_caller_ids")(is_flush_task);
    FlushCallers callers{nb::cast<uint64_t>(own_ids[0]), nb::cast<uint64_t>(own_ids[1])};
    for (const nb::handle id : module.attr("list_caller_ids")()) callers.all_ids.push_back(nb::cast<uint64_t>(id));
    report = self.get_failure_log()->take_flush_report(caller, start_epoch, &callers);
  }
  const auto& [write, failure_count] = *report;
  if (!write) return;
  if (failure_count <= 1) raise_write_failure(write, write->outcome);
  const std::string message =
      std::string(write->outcome.get_message()) + "; the first of " + std::to_string(failure_count) + " failed writes";
  raise_write_failure(write, Outcome(write->outcome.get_status(), message));
}

void print_first_failure(WriteFailureLog& failure_log) {
  const SharedStateLock lock;
  const std::shared_ptr<AsyncWrite> write = failure_log.take_first_unretrieved_failure({});
  if (!write) return;
  ++failure_log.printing_thread_count;
  const client::ScopeExit finish_printing([&] { --failure_log.printing_thread_count; });
  print_write_failure(*write);
}

void close_client(BoundClient& self, const Seconds& seconds) {
  const Timeout timeout = convert_duration(seconds);
  call_without_gil([&] { return self.client.close(timeout); });
  if (const std::shared_ptr<AsyncWrite> write = self.get_failure_log()->take_first_unretrieved_failure(get_caller()))
    raise_write_failure(write, write->outcome);
}

void close_and_print_failure(BoundClient& self) {
  call_without_gil([&] { return self.client.close(); });
  print_first_failure(*self.get_failure_log());
}

// The failure of a write does not replace the exception of the block.
void exit_context(BoundClient& self, const nb::args& exception) {
  exception.empty() || exception[0].is_none() ? close_client(self, {}) : close_and_print_failure(self);
}

// A closed client refuses the barrier, and fails its unfinished writes.
void check_barrier(const Outcome& outcome) {
  if (outcome.get_status() == Status::kTimeout) throw_error(outcome);
}

// Returns false if the client is closed.
bool wait_for_writes(client::DaemonConnection& connection, Timeout timeout) {
  const auto barrier = std::make_shared<client::WriteBarrierCall>(timeout);
  check_barrier(call_without_gil([&] {
    connection.run_call(barrier);
    return barrier->get_outcome();
  }));
  return barrier->get_outcome().is_ok();
}

void flush_writes(const BoundClient& self, const Seconds& seconds) {
  const Timeout timeout = convert_duration(seconds);
  client::DaemonConnection& connection = client::ClientAccess::get_connection(self.client);
  const Time deadline = connection.create_deadline(timeout).get_time();
  const uint64_t start_epoch = self.get_failure_log()->get_flush_epoch();
  // Client::flush would also wait for the later writes of other threads.
  if (!wait_for_writes(connection, std::max(deadline - read_clock(), Duration()))) {
    // A close aborts the barrier before the callbacks of the writes have recorded their failures.
    std::ignore = call_checked([&] { return self.client.flush(std::max(deadline - read_clock(), Duration())); });
  }
  raise_flush_failure(self, start_epoch);
}

PreparedCall prepare_write_barrier(const CallFactory& factory, const Seconds& timeout) {
  const auto barrier = std::make_shared<client::WriteBarrierCall>(convert_duration(timeout));
  return {factory, barrier, [barrier] {
            check_barrier(barrier->get_outcome());
            return nb::none();
          }};
}

void finish_writes(client::DaemonConnection& connection, WriteFailureLog& failure_log) {
  wait_for_writes(connection, {});
  print_first_failure(failure_log);
}

void finish_writes_at_exit() {
  const SharedStateLock lock;
  // A copy, because other threads change the map during each wait.
  for (const auto& [address, registered] : std::map(get_registered_clients())) {
    if (registered.failure_log->get_process_id() != getpid()) continue;
    finish_writes(*registered.connection, *registered.failure_log);
    // The exit would end a daemon thread in the middle of its report.
    while (registered.failure_log->printing_thread_count > 0) {
      if (PyErr_CheckSignals() < 0) throw nb::python_error();
      const GilRelease release;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  print_unhandled_failures();
}

}  // namespace

BoundClient::~BoundClient() {
  const nb::error_scope pending_error;
  try {
    close_and_print_failure(*this);
  } catch (nb::python_error& error) {
    error.discard_as_unraisable("the finalizer of coblob.Client");
  }
  const SharedStateLock lock;
  get_registered_clients().erase(this);
}

void BoundClient::register_for_exit() const {
  const SharedStateLock lock;
  get_failure_log();
  if (is_registered_for_exit || Py_IsInitialized() == 0) return;
  get_registered_clients()[this] = {client::ClientAccess::get_connection(client).shared_from_this(), failure_log};
  nb::module_::import_("coblob._process_exit").attr("detect_exit")();
  is_registered_for_exit = true;
}

const std::shared_ptr<WriteFailureLog>& BoundClient::get_failure_log() const {
  const SharedStateLock lock;
  if (failure_log->get_process_id() != getpid()) {
    // A thread of the parent may have been changing it during the fork.
    client::retain_until_exit(std::exchange(failure_log, std::make_shared<WriteFailureLog>()));
    is_registered_for_exit = false;
    waiting_close_count = 0;
  }
  return failure_log;
}

void BoundClient::finish_writes_if_exiting() const {
  if (exiting_process_id != failure_log->get_process_id() && Py_IsInitialized() != 0) return;
  finish_writes(client::ClientAccess::get_connection(client), *get_failure_log());
  if (exiting_thread == PyThreadState_Get()) print_unhandled_failures();
}

void bind_closing(nb::module_& module, nb::class_<BoundClient>& client_class, nb::class_<CallFactory>& factory_class) {
  const auto timeout = "timeout"_a = nb::none();
  module.def("finish_writes_at_exit", finish_writes_at_exit);
  module.def("mark_process_exiting", [] {
    exiting_thread = PyThreadState_Get();
    exiting_process_id = getpid();
  });
  client_class.def("__exit__", exit_context)
      .def("close", close_client, nb::kw_only(), timeout,
           "Wait for the asynchronous writes, end other calls and disconnect. Views and Buffers stay valid.\n\n"
           "Raise the first failure of such a write that neither flush nor its result has raised.")
      .def("flush", flush_writes, nb::kw_only(), timeout,
           "Wait for all asynchronous writes, and raise the first failure since the last flush.\n\n"
           "A failure of a write of the calling thread or task has priority, and no other flush discards it.");
  factory_class.def("wait_for_writes", prepare_write_barrier, timeout)
      .def("begin_close",
           [](const CallFactory& self) {
             const SharedStateLock lock;
             self.get_bound_client().get_failure_log();  // Resets the count in a forked child.
             ++self.get_bound_client().waiting_close_count;
           })
      .def("end_close",
           [](const CallFactory& self) {
             const SharedStateLock lock;
             size_t& count = self.get_bound_client().waiting_close_count;
             if (count > 0) --count;  // It is 0 if the parent process has begun this close.
           })
      .def("get_flush_epoch",
           [](const CallFactory& self) { return self.get_bound_client().get_failure_log()->get_flush_epoch(); })
      .def("raise_write_failure", [](const CallFactory& self, uint64_t start_epoch, bool is_flush_task) {
        raise_flush_failure(self.get_bound_client(), start_epoch, is_flush_task);
      });
}

}  // namespace coblob::python
