#include "protocol/coherence/term_barrier.h"

namespace coblob::protocol {
namespace {

// A few sharers that have not revalidated after this many notices must stop reading instead.
constexpr uint32_t kNoticesBeforeUrgency = 3;
// One for each lease tree.
constexpr size_t kWideNoticeCount = 3;

}  // namespace

TermBarrier::TermBarrier(Context& context, Router& router, const LeaseGrantor& grantor, ShardId shard,
                         GrantKnowledge knowledge)
    : context_(context),
      router_(router),
      grantor_(grantor),
      shard_(shard),
      revision_(std::max<Revision>(context.map.get_update(shard).revision, context.log.get_effective_position().index)),
      previous_owner_(knowledge.previous_owner),
      has_list_(knowledge.readers.has_value()),
      last_grant_time_(knowledge.last_grant_time),
      horizon_(last_grant_time_ + add_drift(context.config.cluster.ownership_lease)),
      awaited_(std::move(knowledge.readers)),
      fence_time_(last_grant_time_) {
  // An owner serves fetches for as long as the cache leases that it could have granted last.
  if (awaited_) awaited_->sharers |= awaited_->owners;
  // An owner that has been silent for a node lease has failed.
  if (awaited_ && previous_owner_ != context.config.id && context.now < last_grant_time_ + context.config.node_lease) {
    transfer_deadline_ = last_grant_time_ + context.config.cluster.cache_lease / 2;
    router.send_urgent_message(previous_owner_, context.map.get_update(shard));
  }
  run_timers();
}

void TermBarrier::stop_awaiting_transfer() {
  transfer_deadline_ = kDistantPast;
  run_timers();
}

bool TermBarrier::awaits_transfer() const {
  return context_.now < std::min(transfer_deadline_, transfer_progress_time_ + context_.get_retry_timeout(2)) &&
         !context_.detector.has_exited(previous_owner_) &&
         context_.proofs.get_lapse_time(previous_owner_) <= last_grant_time_;
}

void TermBarrier::record_transfer(const NodeSet& backup_readers) {
  if (!awaited_ || !awaited_->owners.empty()) fence_time_ = context_.now;
  NodeSet sharers = awaited_ ? awaited_->sharers & backup_readers : backup_readers;
  sharers.erase(context_.config.id);
  awaited_ = {{}, sharers - informed_backups_};
  has_transfer_ = true;
  transfer_deadline_ = kDistantPast;
  // A backup that has stayed a member needs no notice.
  next_notice_time_ = context_.now + context_.get_retry_timeout(0);
  notice_count_ = 1;
}

void TermBarrier::record_informed_backup(NodeId backup) {
  informed_backups_.insert(backup);
  if (backup == previous_owner_) transfer_progress_time_ = std::min(transfer_progress_time_, context_.now);
  if (has_transfer_) awaited_->sharers.erase(backup);
}

void TermBarrier::send_first_notices() {
  if (notice_count_ > 0 || !awaited_ || awaits_transfer()) return;
  if (!is_wide()) return run_timers();
  if (sample_deadline_ == kDistantFuture) notify_sample();
}

// The revalidations of the sample show which keys most nodes cache.
void TermBarrier::notify_sample() {
  std::vector<NodeId> nodes = (awaited_->sharers & context_.detector.get_responsive_nodes()).to_vector();
  const size_t sample_size = std::min<size_t>(nodes.size(), context_.config.relay_min_sharers / 2);
  std::ranges::sort(nodes, {}, [this](NodeId node) { return hash_node(node, context_.config.id); });
  nodes.resize(sample_size);
  router_.multicast_message(nodes, TermNotice{context_.map.get_update(shard_)});
  sample_ = NodeSet(nodes);
  sample_deadline_ = context_.now + context_.get_retry_timeout(0) / 2;
  wide_deadline_ = context_.now + 2 * kMaxRetryTimeout;
}

bool TermBarrier::take_wide_notice() {
  if (sample_deadline_ == kDistantFuture || notice_count_ > 0 || is_open()) return false;
  const bool awaits_sample =
      context_.now < sample_deadline_ && 4 * (sample_ & awaited_->sharers).size() > sample_.size();
  // Writes wait for the earlier owners anyway, and until then the notice could name no key.
  const bool awaits_owner = !awaited_->owners.empty() && context_.now < sample_deadline_ + kMaxRetryTimeout;
  if (awaits_sample || awaits_owner || wide_notice_count_ == kWideNoticeCount) return false;
  if (wide_notice_count_++ == 0) wide_deadline_ = context_.now + kMaxRetryTimeout;
  return true;
}

std::optional<GrantAge> TermBarrier::find_earlier_grants() const {
  if (!awaited_ || !awaited_->owners.empty()) return std::nullopt;
  return GrantAge{context_.now - std::min(get_last_lease_time(), context_.now), awaited_->sharers};
}

NodeSet TermBarrier::get_late_sharers() const {
  if (!awaited_ || is_wide() || has_transfer_) return {};
  return notice_count_ > 1 ? awaited_->sharers : awaited_->sharers & revalidation_times_.get_nodes_since(kDistantPast);
}

void TermBarrier::record_progress(const NodeSet& reporters, const TermProgress& progress) {
  if (!awaited_ || progress.revision < revision_) return;
  if (reporters.contains(previous_owner_)) transfer_progress_time_ = std::min(transfer_progress_time_, context_.now);
  for (const NodeId owner : (awaited_->owners & reporters).to_vector()) fence_owner(owner);
  const bool has_unchecked_copies = std::ranges::binary_search(progress.unchecked_shards, shard_);
  awaited_->sharers -= has_unchecked_copies ? reporters - progress.unchecked_sharers : reporters;
}

void TermBarrier::handle_answer(NodeId sender) {
  if (!awaited_) return;
  fence_owner(sender);
  awaited_->sharers.erase(sender);
}

void TermBarrier::record_prolonged_revalidation(NodeId sharer) {
  if (!awaited_ || !awaited_->sharers.contains(sharer)) return;
  fence_owner(sharer);
  revalidation_times_.raise_times(NodeSet(std::vector{sharer}), context_.now);
}

bool TermBarrier::awaits_only_revalidations() const {
  return awaited_ && awaited_->owners.empty() &&
         revalidation_times_.get_nodes_since(kDistantPast).contains_all(awaited_->sharers);
}

void TermBarrier::record_waiting_listing() {
  if (!std::exchange(has_waiting_listing_, true) && notice_count_ >= kNoticesBeforeUrgency && awaited_ &&
      awaited_->sharers.size() < kReplicaCount)
    next_notice_time_ = kDistantPast;
}

// A node that knows this term neither serves nor grants anything in an earlier one.
void TermBarrier::fence_owner(NodeId node) {
  if (awaited_->owners.contains(node)) fence_time_ = context_.now;
  awaited_->owners.erase(node);
}

Time TermBarrier::get_last_lease_time() const {
  return awaited_ && awaited_->owners.empty() ? std::min(fence_time_, horizon_) : horizon_;
}

void TermBarrier::run_timers() {
  if (is_open()) return;
  if (!has_list_) await_possible_readers();
  if (awaited_) drop_lapsed_nodes();
  if (context_.now >= get_last_lease_time() + add_drift(context_.config.cluster.cache_lease)) awaited_ = TermReaders();
  if (!awaited_ || awaits_transfer()) return;
  notify_returned_sharers();
  if (context_.now < next_notice_time_) return;

  if (wide_deadline_ == kDistantFuture) wide_deadline_ = context_.now + kMaxRetryTimeout;
  if (is_wide() && context_.now < wide_deadline_) return;

  NodeSet late_sharers = awaited_->sharers;
  if (!has_waiting_listing_ || late_sharers.size() >= kReplicaCount)
    late_sharers = late_sharers - revalidation_times_.get_nodes_since(context_.now - kMaxRetryTimeout);
  const bool is_urgent = notice_count_ >= kNoticesBeforeUrgency && late_sharers.size() < kReplicaCount;
  const NodeSet urgent_targets = is_urgent ? late_sharers : NodeSet();
  router_.multicast_message(urgent_targets.to_vector(), TermNotice{context_.map.get_update(shard_), true});
  const std::vector<NodeId> other_targets = (awaited_->sharers - urgent_targets).to_vector();
  if (notice_count_ == 0) {
    router_.multicast_message(other_targets, TermNotice{context_.map.get_update(shard_)});
  } else {
    for (const NodeId target : urgent_targets.to_vector()) router_.report_late_answer(target);
    router_.multicast_retry(other_targets, TermNotice{context_.map.get_update(shard_)});
  }
  next_notice_time_ = context_.now + context_.get_retry_timeout(notice_count_++);
}

// The backoff must not outlast the silence that caused it.
void TermBarrier::notify_returned_sharers() {
  const NodeSet& responsive_nodes = context_.detector.get_responsive_nodes();
  const NodeSet silent_sharers = std::exchange(silent_sharers_, awaited_->sharers - responsive_nodes);
  if (notice_count_ == 0) return;
  const NodeSet returned_sharers = silent_sharers & responsive_nodes & awaited_->sharers;
  if (!returned_sharers.empty())
    router_.multicast_retry(returned_sharers.to_vector(), TermNotice{context_.map.get_update(shard_)});
}

// An owner without a list, as after a restart of the whole cluster, counts each node as an earlier owner.
void TermBarrier::await_possible_readers() {
  // A node that registers after that revision never learns of an earlier term.
  if (context_.map.get_revision() < context_.map.get_update(shard_).revision) return;
  const std::optional<NodeSet> nodes = grantor_.get_possible_readers();
  if (!nodes) return;
  // An omitted owner has ended, but a sharer may have obtained a lease from it after its own last lapse.
  if (!awaited_ || !nodes->contains_all(awaited_->owners)) fence_time_ = context_.now;
  if (!awaited_) awaited_ = {*nodes, *nodes};
  awaited_->owners &= *nodes;
  awaited_->sharers &= *nodes;
}

void TermBarrier::drop_lapsed_nodes() {
  for (const NodeId owner : awaited_->owners.to_vector()) {
    // Without a list, most of these are running, and answer before a query could prove anything.
    if (!has_list_ && context_.detector.is_responsive(owner)) continue;
    if (!context_.proofs.prove_lapse(owner, last_grant_time_)) continue;
    fence_time_ = std::max(fence_time_, context_.proofs.get_lapse_time(owner));
    awaited_->owners.erase(owner);
  }
  if (!awaited_->owners.empty() && context_.now < horizon_) return;
  // A sharer that lapsed earlier may have obtained a new lease since. An owner also serves fetches without a read
  // lease.
  for (const NodeId sharer : (awaited_->sharers - awaited_->owners).to_vector()) {
    if (context_.proofs.get_read_lapse_time(sharer) >= get_last_lease_time()) awaited_->sharers.erase(sharer);
  }
}

}  // namespace coblob::protocol
