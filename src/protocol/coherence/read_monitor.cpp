#include "protocol/coherence/read_monitor.h"

#include <absl/strings/escaping.h>

#include "protocol/common/slow_read.h"

namespace coblob::protocol {

OperationService::ReadCallback ReadMonitor::track_read(const ReadOperation& operation,
                                                       OperationService::ReadCallback callback) {
  const ShardId shard = context_.get_shard(operation.key);
  TrackedRead read{.key = operation.key, .start_time = context_.now};
  if (context_.has_joined) {
    const NodeRecord* owner = context_.map.find_node(context_.map.get_record(shard).get_owner());
    if (owner != nullptr) read.owner_name = owner->name;
  }
  if (const std::optional<CacheEntry> cached = cache_.find_entry(operation.key); cached && !cached->is_delegated) {
    read.cached_version = cached->version;
    read.cause = revalidator_.is_revalidating(shard) ? ReadWaitCause::kRevalidation : ReadWaitCause::kNoLease;
    if (leases_.has_lease(shard)) read.cause = ReadWaitCause::kConsistency;
  } else if (context_.dropped_keys.contains(operation.key)) {
    read.cause = ReadWaitCause::kDroppedCopy;
  }
  return [this, callback = std::move(callback), read = std::move(read)](const ReadOutcome& outcome) {
    callback(outcome);
    record_outcome(read, outcome);
  };
}

void ReadMonitor::record_outcome(const TrackedRead& read, const ReadOutcome& outcome) {
  const Duration wait = context_.now - read.start_time;
  const bool has_transferred_value = outcome.value && outcome.value->size() > context_.config.max_inline_value_size &&
                                     outcome.version != read.cached_version;
  const auto cause_index = static_cast<size_t>(has_transferred_value ? ReadWaitCause::kLargeValue : read.cause);
  if (wait > Duration::zero()) {
    ++causes_[cause_index].read_count;
    causes_[cause_index].wait += wait;
    if (!read.owner_name.empty()) record_owner_wait(read.owner_name, wait);
  }

  const bool has_failed = outcome.status != Status::kOk && outcome.status != Status::kNotFound;
  if (!has_failed && wait < kSlowReadThreshold) return;
  const uint64_t total_count = ++(has_failed ? context_.counters.failed_reads : context_.counters.slow_reads);
  Time& next_log_time = has_failed ? next_failure_log_time_ : next_slow_log_time_;
  if (context_.now < next_log_time) return;
  next_log_time = context_.now + kReportInterval;
  context_.write_log(LogLevel::kWarning, has_failed ? "failed" : "slow", " read of key '", absl::CHexEscape(read.key),
                     "': ", get_status_name(outcome.status), " after waiting ", wait / 1ms, " ms for owner '",
                     absl::CHexEscape(read.owner_name), "', cause ", kReadWaitCauseNames[cause_index], " (",
                     total_count, " since the start; at most one is logged every ", kReportInterval / 1s, " s)");
}

void ReadMonitor::record_owner_wait(const std::string& owner_name, Duration wait) {
  if (const int64_t half_life_count = (context_.now - last_decay_time_) / kReportInterval; half_life_count > 0) {
    for (TrackedOwner& owner : owners_) owner.recent_wait /= int64_t{1} << std::min<int64_t>(half_life_count, 62);
    last_decay_time_ = context_.now;
  }
  auto owner = std::ranges::find_if(owners_, [&](const TrackedOwner& other) { return other.total.name == owner_name; });
  if (owner == owners_.end()) {
    owner = owners_.size() < kMaxOwnerCount ? owners_.emplace(owners_.end())
                                            : std::ranges::min_element(owners_, {}, &TrackedOwner::recent_wait);
    *owner = {.total = {.name = owner_name}};
  }
  owner->total.wait += wait;
  owner->recent_wait += wait;
}

ReadWaits ReadMonitor::get_waits() const {
  ReadWaits waits{.by_cause = causes_};
  for (const TrackedOwner& owner : owners_) waits.by_owner.push_back(owner.total);
  std::ranges::stable_sort(waits.by_owner, std::greater(), &OwnerWait::wait);
  return waits;
}

}  // namespace coblob::protocol
