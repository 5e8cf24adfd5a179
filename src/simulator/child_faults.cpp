#include "simulator/child_faults.h"

#include "simulator/client.h"

namespace coblob::simulator {
namespace {

// After many parents without a lease, a child gives the last one 16 s.
constexpr Duration kMaxChildRecoveryTime = 30s;

}  // namespace

void ChildFaults::start_children() {
  for (const HostIndex host : cluster_.get_child_hosts()) cluster_.start_child(host);
  if (context_.config.child_count != 0) schedule_fault();
}

void ChildFaults::schedule_fault() {
  const Duration delay = context_.random.draw_duration({}, 2 * context_.config.max_fault_interval);
  context_.scheduler.schedule_action(delay, [this] {
    if (context_.has_stopped_faults) return;
    ChildDaemon& child = *cluster_.find_latest_child(context_.random.draw_element(cluster_.get_child_hosts()));
    if (child.is_running() && !child.get_loop().is_paused()) inject_fault(child);
    schedule_fault();
  });
}

void ChildFaults::inject_fault(ChildDaemon& child) {
  enum Kind : uint8_t { kPause, kLatePause, kSuspension, kIsolation, kReset, kCrash, kStop };
  Random& random = context_.random;
  const Duration duration = random.draw_skewed_duration(2 * context_.config.max_fault_duration);
  const auto kind = static_cast<Kind>(random.draw_integer(kPause, kStop));
  context_.write_trace("cluster: child n{} has fault {} for {} ms", child.get_id(), static_cast<int>(kind),
                       duration / 1ms);
  switch (kind) {
    case kPause:
      return child.get_loop().pause_now(duration);
    case kLatePause:
      return child.get_loop().pause_after_clock_read(duration, random.draw_integer(1, 8));
    case kSuspension:
      return child.suspend_host(duration);
    case kIsolation:
      child.isolation_end = context_.get_time() + duration;
      return;
    case kReset:
      return child.reset_streams();
    case kCrash:
      child.end_process(/*is_silent=*/random.draw_bool(0.5));
      break;
    case kStop:
      child.stop_node();
  }
  context_.scheduler.schedule_action(duration, [this, &child] {
    if (cluster_.find_latest_child(child.get_host()) != &child) return;
    if (child.is_running()) child.end_process(/*is_silent=*/false);
    cluster_.start_child(child.get_host());
  });
}

void ChildFaults::check_service() {
  for (const HostIndex host : cluster_.get_child_hosts()) {
    if (!context_.get_violation()) check_service(host);
  }
}

void ChildFaults::check_service(HostIndex host) {
  const KeyIndex key = context_.get_key_count() - 1;
  Client client(cluster_, host);
  const auto has_copy = [&] {
    const Future<ReadOutcome> read(context_);
    client.read_key({.key = key, .is_linearizable = true}, read.get_callback());
    return is_answered(read.wait_for_outcome().status) &&
           cluster_.find_latest_child(host)->get_cache().find_readable_entry(key) != nullptr;
  };
  const auto has_written = [&] {
    const Future<WriteOutcome> write(context_);
    client.write_key({.key = key, .value_size = std::nullopt}, write.get_callback());
    return is_answered(write.wait_for_outcome().status);
  };
  if (!context_.poll_until(has_copy, kMaxChildRecoveryTime))
    context_.report_violation("not_cached", "the cache-only node on h{} has no readable copy without faults", host);
  if (!context_.poll_until(has_written, kMaxChildRecoveryTime))
    context_.report_violation("no_progress", "the cache-only node on h{} cannot write without faults", host);
}

}  // namespace coblob::simulator
