#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/format/record_format.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// The part of a greeting that a BranchArbiter evaluates. Ages count back from the creation of the greeting.
struct BranchReport {
  RecordMark shard_mark;  // The last shard record that the sender has learned since it joined; rank 0 if none.
  Duration shard_mark_age{};
  RecordMark refuted_mark;   // The last shard_mark of a peer that the sender's records contradict.
  RecordMark refuting_mark;  // The sender's record of that shard.
  // The last interval in which etcd lacked a record of the sender, and after which it had that record again.
  Duration regression_start_age{};
  Duration regression_end_age{};
  // The value_hash of each of the last shard marks of peers that the sender has identified as part of a fork.
  std::vector<uint64_t> forked_mark_hashes;
};

// Decides which of two nodes with contradictory records has followed a restored etcd. Agreement with etcd cannot decide
// that, because an operator may have put the current data back. The order in which they learned their records does.
class BranchArbiter {
 public:
  explicit BranchArbiter(const Context& context) : context_(context) {}

  void record_failed_read() { has_read_failed_ = true; }
  // An interval between two applied reads is an outage if it contains a failed read or exceeds max_interval.
  void record_applied_read(Duration max_interval);
  void record_shard_mark(RecordMark mark);
  void record_shard_epoch(ShardId shard, Epoch epoch);
  // Later reports end each peer whose shard mark is mark.
  void record_forked_mark(const RecordMark& mark);
  void record_refuted_mark(RecordMark mark, RecordMark refuting_mark);
  void record_regression();
  // is_exact is true if etcd has the very record that it had lacked, which no other branch can produce.
  void record_recovery(bool is_exact);

  BranchReport make_report() const;
  const RecordMark& get_shard_mark() const { return shard_mark_; }
  // True if the peer learned its shard_mark while this node could not read etcd. If this node lacks that record, etcd
  // lost it before this node's next read.
  bool is_peer_mark_from_outage(const BranchReport& peer) const;
  // True if this node learned its shard mark while etcd lacked records of the peer, which it has since regained.
  bool is_own_mark_from_regression(const BranchReport& peer) const;
  // known is this node's record of the shard of peer.shard_mark. True if the two have diverged, and the peer's branch
  // began later both by the proposal times and by the monotonic clocks. Neither suffices: a wall clock can be wrong,
  // and a node can learn a record long after it was stored.
  bool is_peer_mark_from_later_branch(const BranchReport& peer, const RecordMark& known) const;
  bool is_forked_mark(const RecordMark& mark) const;

 private:
  struct Interval {
    Time start;
    Time end;
  };

  struct LearnedEpoch {
    Epoch epoch = kNoEpoch;
    Time time;
  };

  const Context& context_;
  std::optional<Time> read_time_;  // Of the last applied read, unless etcd has regressed since.
  bool has_read_failed_ = false;
  std::deque<Interval> outages_;
  RecordMark shard_mark_;
  Time shard_mark_time_ = context_.now;
  std::map<ShardId, std::vector<LearnedEpoch>> learned_epochs_;  // The last kMaxProposalTimeCount, oldest first.
  std::vector<uint64_t> forked_mark_hashes_;
  RecordMark refuted_mark_;
  RecordMark refuting_mark_;
  Time regression_start_time_ = context_.now;
  Interval last_regression_{context_.now, context_.now};
};

}  // namespace coblob::protocol
