#include "protocol/metadata/branch_arbiter.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/branch_order.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxOutageCount = 256;
constexpr size_t kMaxForkedMarkCount = 16;

}  // namespace

void BranchArbiter::record_applied_read(Duration max_interval) {
  if (read_time_ && (has_read_failed_ || context_.now - *read_time_ > max_interval)) {
    outages_.push_back({*read_time_, context_.now});
    if (outages_.size() > kMaxOutageCount) outages_.pop_front();
  }
  read_time_ = context_.now;
  has_read_failed_ = false;
}

void BranchArbiter::record_shard_mark(RecordMark mark) {
  if (mark.revision <= shard_mark_.revision) return;
  shard_mark_ = std::move(mark);
  shard_mark_time_ = context_.now;
}

void BranchArbiter::record_shard_epoch(ShardId shard, Epoch epoch) {
  if (epoch <= kFirstEpoch) return;
  std::vector<LearnedEpoch>& epochs = learned_epochs_[shard];
  if (epochs.size() == kMaxProposalTimeCount) epochs.erase(epochs.begin());
  epochs.push_back({epoch, context_.now});
}

void BranchArbiter::record_forked_mark(const RecordMark& mark) {
  if (is_forked_mark(mark)) return;
  if (forked_mark_hashes_.size() == kMaxForkedMarkCount) forked_mark_hashes_.erase(forked_mark_hashes_.begin());
  forked_mark_hashes_.push_back(mark.value_hash);
}

void BranchArbiter::record_refuted_mark(RecordMark mark, RecordMark refuting_mark) {
  refuted_mark_ = std::move(mark);
  refuting_mark_ = std::move(refuting_mark);
}

void BranchArbiter::record_regression() {
  regression_start_time_ = std::exchange(read_time_, std::nullopt).value_or(regression_start_time_);
}

void BranchArbiter::record_recovery(bool is_exact) {
  if (is_exact) last_regression_ = {regression_start_time_, context_.now};
}

BranchReport BranchArbiter::make_report() const {
  const Time now = context_.now;
  return {shard_mark_,        now - shard_mark_time_,       refuted_mark_,
          refuting_mark_,     now - last_regression_.start, now - last_regression_.end,
          forked_mark_hashes_};
}

bool BranchArbiter::is_peer_mark_from_outage(const BranchReport& peer) const {
  return peer.shard_mark.rank != 0 && std::ranges::any_of(outages_, [&](const Interval& outage) {
           return context_.now - outage.end < peer.shard_mark_age && peer.shard_mark_age < context_.now - outage.start;
         });
}

bool BranchArbiter::is_own_mark_from_regression(const BranchReport& peer) const {
  const Duration age = context_.now - shard_mark_time_;
  return shard_mark_.rank != 0 && peer.regression_end_age < age && age < peer.regression_start_age;
}

bool BranchArbiter::is_peer_mark_from_later_branch(const BranchReport& peer, const RecordMark& known) const {
  const std::optional<ShardId> shard = parse_shard_key(known.key);
  const auto epochs = shard ? learned_epochs_.find(*shard) : learned_epochs_.end();
  const std::optional<uint64_t> common_epoch = find_common_epoch(known, peer.shard_mark);
  if (epochs == learned_epochs_.end() || !common_epoch || !find_forked_shard({known}, {peer.shard_mark})) return false;
  return std::ranges::any_of(epochs->second, [&](const LearnedEpoch& learned) {
    return learned.epoch > *common_epoch && context_.now - learned.time > peer.shard_mark_age;
  });
}

bool BranchArbiter::is_forked_mark(const RecordMark& mark) const {
  return std::ranges::count(forked_mark_hashes_, mark.value_hash) != 0;
}

}  // namespace coblob::protocol
