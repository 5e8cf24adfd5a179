#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

struct BackfillTotals {
  double copied_bytes = 0;
  double pending_bytes = 0;    // What the joiners still lack, including those that delay their backfills.
  Duration incomplete_time{};  // Summed over the shards with an incomplete replica.
};

// Makes each backfill last as long as that of a shard of shard_bytes on the machines of journal/full-size-moves.md: it
// drops the joiner's requests until those bytes would have arrived. Replaces the frame interceptor of cluster.
class BackfillModel {
 public:
  BackfillModel(Cluster& cluster, double shard_bytes);

  // copied_bytes and incomplete_time count from the previous call.
  BackfillTotals take_totals();

 private:
  struct Transfer {
    ShardId shard{};
    Epoch join_epoch = kNoEpoch;
    double missing_bytes = 0;
  };

  // Returns true if frame is a request for a backfill that has missing bytes.
  bool intercept_frame(NodeId sender, NodeId receiver, const std::string& frame);
  void run_tick();
  const protocol::ShardRecord& get_record(ShardId shard) const { return cluster_.get_assignment(shard).update.record; }

  Cluster& cluster_;
  const double shard_bytes_;
  std::map<NodeId, std::vector<Transfer>> transfers_;  // By joiner, oldest first, until it leaves the shard.
  BackfillTotals totals_;
};

}  // namespace coblob::simulator
