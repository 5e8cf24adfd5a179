#include "protocol/replication/flush_tracker.h"

namespace coblob::protocol {
namespace {

constexpr int kSamplesPerMaxLag = 256;

}  // namespace

FlushTracker::FlushTracker(Context& context, Router& router, ShardId shard, const Replica& replica)
    : context_(context), router_(router), shard_(shard), replica_(replica), sampled_index_(replica.get_last_index()) {
  if (!get_settings().is_enabled) return;
  samples_.push_back({sampled_index_, kDistantPast});
  follow_record();
}

bool FlushTracker::is_active() const {
  if (get_settings().is_enabled) return true;
  const ShardRecord& record = context_.map.get_record(shard_);
  if (record.history.empty() && get_disk_logs().get_enabled_nodes().empty()) return false;
  return std::ranges::any_of(record.members, [&](const ShardMember& member) {
    const DiskLogState state = get_disk_logs().get_state(member.node);
    return state == DiskLogState::kUnknown ? !record.history.empty() : state != DiskLogState::kDisabled;
  });
}

void FlushTracker::follow_record() {
  const ShardRecord& record = context_.map.get_record(shard_);
  if (std::exchange(epoch_, record.epoch) == record.epoch) return;
  epoch_start_index_ = std::max(sampled_index_, replica_.get_commit().index);
  const std::vector<Member> previous_members = std::exchange(members_, {});
  for (const auto& [node, join_epoch] : record.members) {
    const auto previous = std::ranges::find(previous_members, node, &Member::node);
    // An owner with persistence clears the history only once the working disks have checkpoints.
    const bool is_checkpoint_expected = get_settings().is_enabled && join_epoch <= record.get_oldest_needed_epoch() &&
                                        get_disk_logs().get_state(node) != DiskLogState::kDisabled;
    const bool has_stayed = previous != previous_members.end() && join_epoch < record.epoch;
    members_.push_back({node, has_stayed ? previous->has_checkpoint : is_checkpoint_expected});
  }
}

bool FlushTracker::is_pending(const Member& member) const {
  if (member.has_checkpoint) return false;
  if (member.report) return !member.has_state(DiskState::kFailed);
  const DiskLogState state = get_disk_logs().get_state(member.node);
  return state == DiskLogState::kUnknown ? get_settings().is_enabled : state != DiskLogState::kDisabled;
}

NodeSet FlushTracker::get_checkpointed_members() const {
  NodeSet nodes;
  for (const Member& member : members_) {
    if (member.has_checkpoint) nodes.insert(member.node);
  }
  return nodes & NodeSet(context_.map.get_record(shard_).get_nodes());
}

NodeSet FlushTracker::get_pending_members() const {
  if (!is_active()) return {};
  NodeSet nodes;
  for (const ShardMember& record_member : context_.map.get_record(shard_).members) {
    // follow_record may not have seen the member yet.
    const auto member = std::ranges::find(members_, record_member.node, &Member::node);
    if (is_pending(member != members_.end() ? *member : Member{record_member.node})) nodes.insert(record_member.node);
  }
  return nodes;
}

bool FlushTracker::lacks_checkpoint() const {
  return get_settings().is_enabled && members_.front().report &&
         std::ranges::none_of(members_, &Member::has_checkpoint);
}

WriteOutcome FlushTracker::check_admission(bool is_durable) const {
  const NodeId self = context_.config.id;
  if (!get_settings().is_enabled) return is_durable ? WriteOutcome{Status::kInvalidArgument, 0, self} : WriteOutcome();
  const WriteOutcome disk_refusal{Status::kResourceExhausted, 0, self, 0, /*is_limited_by_disks=*/true};
  if (std::ranges::all_of(members_, &Member::is_overloaded)) return disk_refusal;
  if (awaits_first_flush()) return {Status::kUnavailable};
  return get_lag() > subtract_drift(get_settings().max_lag) ? disk_refusal : WriteOutcome();
}

// A member without persistence reports a failure too.
bool FlushTracker::may_have_disk_log() const {
  const NodeSet members(context_.map.get_record(shard_).get_nodes());
  return get_settings().is_enabled || !(members & get_disk_logs().get_enabled_nodes()).empty() ||
         (is_active() && !have_all_disks_failed());
}

bool FlushTracker::have_all_disks_failed() const {
  return !is_durable(replica_.get_commit().index) &&
         std::ranges::all_of(members_, [](const Member& member) { return member.has_state(DiskState::kFailed); });
}

bool FlushTracker::have_members_flushed() const {
  if (!is_active()) return true;
  const ShardRecord& record = context_.map.get_record(shard_);
  // While a rolling restart enables persistence, the former members have no disk.
  if (!get_settings().is_enabled && !record.history.empty() &&
      get_disk_logs().get_disabled_nodes().contains_all(NodeSet(record.history.front().nodes)))
    return true;
  const auto has_flushed = [this](const Member& member) { return member.has_flushed(epoch_start_index_); };
  const bool needs_disk =
      get_settings().is_enabled || !(NodeSet(record.get_nodes()) & get_disk_logs().get_enabled_nodes()).empty();
  return epoch_ == record.epoch && (!needs_disk || std::ranges::any_of(members_, has_flushed)) &&
         std::ranges::all_of(members_, [&](const Member& member) {
           return has_flushed(member) || member.has_state(DiskState::kFailed);
         });
}

// A member that does not count must know of the commit, so that the checkpoint with which it starts to count has it.
// In a fully replicated shard, only a failure exempts it.
bool FlushTracker::is_durable(uint64_t index) const {
  const auto has_flushed = [index](const Member& member) { return member.has_flushed(index); };
  const bool is_fully_replicated = context_.map.get_record(shard_).is_fully_replicated();
  const auto is_exempt = [=](const Member& member) {
    return (member.has_state(DiskState::kFailed) || (member.has_state(DiskState::kPending) && !is_fully_replicated)) &&
           member.report->commit_index >= index;
  };
  return std::ranges::any_of(members_, has_flushed) &&
         std::ranges::all_of(members_, [&](const Member& member) { return has_flushed(member) || is_exempt(member); });
}

void FlushTracker::await_flush(NodeId origin, uint64_t id, std::function<void()> callback) {
  if (!waiter_ids_.emplace(origin, id).second) return;
  const Time expiry = context_.now + get_settings().max_lag + 2 * kMaxRetryTimeout;
  waiters_.push_back({replica_.get_commit().index, expiry, {origin, id}, std::move(callback)});
  ++context_.flush_waiter_count;
}

void FlushTracker::forget_commit_times() {
  for (CommitSample& sample : samples_) sample.time = kDistantPast;
}

void FlushTracker::handle_report(NodeId sender, const FlushReport& report) {
  if (!is_active()) return;
  follow_record();
  const auto member = std::ranges::find(members_, sender, &Member::node);
  if (member == members_.end() || report.epoch != epoch_) return;
  member->report = report;
  member->has_checkpoint = report.flushed_index && report.state == DiskState::kCounted;
  while (!samples_.empty() && member->has_flushed(samples_.front().last_index)) samples_.pop_front();
}

void FlushTracker::sample_commits() {
  const uint64_t index = replica_.get_commit().index;
  if (index <= sampled_index_) return;
  sampled_index_ = index;
  if (samples_.empty() || samples_.back().time + get_settings().max_lag / kSamplesPerMaxLag < context_.now)
    samples_.push_back({index, context_.now});
  samples_.back().last_index = index;
}

void FlushTracker::finish_waiters() {
  for (; !waiters_.empty(); waiters_.pop_front()) {
    const Waiter& waiter = waiters_.front();
    if (is_durable(waiter.index)) {
      waiter.callback();
    } else if (context_.now < waiter.expiry) {
      return;
    }
    waiter_ids_.erase(waiter.id);
    --context_.flush_waiter_count;
  }
}

void FlushTracker::send_requests() {
  if (!is_active() && waiters_.empty()) return;
  follow_record();
  if (get_settings().is_enabled) sample_commits();
  finish_waiters();
  const uint64_t index = replica_.get_commit().index;
  const bool is_awaited = !waiters_.empty() || get_lag() > get_settings().max_lag / 2;
  const uint64_t awaited_index = waiters_.empty() ? std::min(index, epoch_start_index_) : waiters_.back().index;
  const bool asks_backups =
      is_awaited || members_.front().is_overloaded() || !context_.map.get_record(shard_).history.empty();
  for (Member& member : members_) {
    const bool is_local = member.node == context_.config.id;
    if (!is_local && !asks_backups && !is_pending(member)) continue;
    if (member.has_flushed(index) && !member.is_overloaded()) continue;
    const bool has_new_need =
        (is_awaited && (!member.is_request_awaited || member.requested_index < awaited_index)) ||
        (is_local && member.requested_index < index && member.has_flushed(member.requested_index));
    if (context_.now < member.resend_time && !has_new_need) continue;
    member.requested_index = index;
    member.is_request_awaited = is_awaited;
    member.resend_time = context_.now + context_.get_retry_timeout(0);
    router_.send_message(member.node, FlushRequest{shard_, epoch_, index, is_awaited});
  }
}

}  // namespace coblob::protocol
