#include "simulator/daemon_process.h"

#include <utility>

#include "simulator/cluster.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMaxCallbackDelay = 200ms;

}  // namespace

DaemonProcess::DaemonProcess(Cluster& cluster, HostIndex host, HostClock clock, NodeId id, DaemonIndex predecessor)
    : cluster_(cluster),
      context_(cluster.context),
      host_(host),
      clock_(clock),
      id_(id),
      loop_(
          context_, clock_, [this](Time now) { return advance_node(now); }, [this] { flush_output(); }),
      cache_(context_, clock_,
             [this](KeyIndex key, const CacheEntry& entry) {
               context_.write_trace("n{} caches key={:?} version={} is_present={} is_settled={}", id_,
                                    context_.config.keys[key], format_version(entry.version), entry.value != nullptr,
                                    entry.is_settled);
               cluster_.checker.check_cache_entry(index_, key, entry);
             }),
      index_(cluster.checker.add_node(id_, predecessor, cache_)) {}

void DaemonProcess::suspend_host(Duration duration) {
  if (loop_.is_paused()) return;
  clock_.stop_time = context_.get_time();
  cache_.cancel_leases();
  loop_.pause_now(duration);
  loop_.set_resume_action([this] {
    suspensions_[read_clock()] += context_.get_time() - clock_.stop_time;
    clock_.resume_clock(context_.get_time());
    report_clock_disruption();
  });
}

TrueTime DaemonProcess::get_true_time(Time reading) const {
  TrueTime time = context_.get_time() - clock_.get_true_duration(read_clock() - reading);
  for (auto later = suspensions_.upper_bound(reading); later != suspensions_.end(); ++later) time -= later->second;
  return time;
}

template <typename StartFunction, typename Operation, typename Outcome>
void DaemonProcess::submit_operation(StartFunction start, Operation operation, Callback<Outcome> callback,
                                     Status status_after_exit) {
  const uint64_t id = next_operation_id_++;
  pending_operations_[id].abort = [callback, status_after_exit] { callback({.status = status_after_exit}); };
  auto finish = [this, id, callback = std::move(callback)](const Outcome& outcome) {
    if (pending_operations_.erase(id) == 1) {
      callback(outcome);
    } else {
      context_.report_violation("repeated_callback", "n{} ran the callback of operation {} twice", id_, id);
    }
  };
  loop_.post_handler([this, id, start, operation = std::move(operation), finish = std::move(finish)](Time now) mutable {
    pending_operations_[id].deadline = now + operation.timeout;
    min_operation_deadline_ = std::min(min_operation_deadline_, now + operation.timeout);
    std::invoke(start, get_service(), std::move(operation), now, std::move(finish));
  });
}

void DaemonProcess::submit_read(ReadOperation operation, Callback<ReadOutcome> callback) {
  const auto start_read = [](OperationService& node, ReadOperation read, Time now, Callback<ReadOutcome> finish) {
    node.start_read(std::move(read), now, std::move(finish), {});
  };
  submit_operation(start_read, std::move(operation), std::move(callback), Status::kUnavailable);
}

void DaemonProcess::submit_write(WriteOperation operation, Callback<WriteOutcome> callback) {
  submit_operation(&OperationService::start_write, std::move(operation), std::move(callback), Status::kOutcomeUnknown);
}

void DaemonProcess::submit_list(ListOperation operation, Callback<ListOutcome> callback) {
  const auto start_list = [](OperationService& node, ListOperation list, Time now, Callback<ListOutcome> finish) {
    node.start_list(std::move(list), now, std::move(finish), {});
  };
  submit_operation(start_list, std::move(operation), std::move(callback), Status::kUnavailable);
}

void DaemonProcess::check_operation_deadlines(Time next_time) {
  if (next_time - kMaxCallbackDelay <= min_operation_deadline_) return;
  min_operation_deadline_ = kDistantFuture;
  for (const auto& [id, operation] : pending_operations_) {
    min_operation_deadline_ = std::min(min_operation_deadline_, operation.deadline);
    if (next_time - kMaxCallbackDelay > operation.deadline) {
      context_.report_violation("missing_callback", "n{} lets operation {} run past its timeout", id_, id);
    }
  }
}

void DaemonProcess::abort_operations() {
  for (const auto& [id, operation] : std::exchange(pending_operations_, {})) operation.abort();
}

}  // namespace coblob::simulator
