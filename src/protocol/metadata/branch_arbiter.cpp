#include "protocol/metadata/branch_arbiter.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {
namespace {

constexpr size_t kMaxOutageCount = 256;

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
  return {shard_mark_,    now - shard_mark_time_,       refuted_mark_,
          refuting_mark_, now - last_regression_.start, now - last_regression_.end};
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

}  // namespace coblob::protocol
