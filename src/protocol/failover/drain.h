#pragma once

#include "protocol/common/drain_purpose.h"
#include "protocol/leases/lease_tree.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Decides when a draining node may stop. The owners of its shards make the moves (reconfigurator.h).
class Drain {
 public:
  Drain(Context& context, ShardTable& table, LeaseTree& lease_tree, DrainPurpose purpose)
      : context_(context), table_(table), lease_tree_(lease_tree), purpose_(purpose), progress_time_(context.now) {}

  void record_backfill_progress() { backfill_time_ = context_.now; }
  bool is_save_due() const {
    return table_.get_file_activity() == FileActivity::kSaving && finish_time_ == kDistantFuture;
  }
  void finish_save() { leave_cluster(); }
  void run_timers();
  // Warns if the stop leaves data that the cluster needs in the saved file.
  void log_remaining_shards(bool has_saved_state) const;
  bool is_finished() const { return context_.now >= finish_time_; }

 private:
  bool has_enough_targets() const;
  // True if this node restarts, and the shard needs nothing from it until it returns.
  bool can_keep_replica(ShardId id) const;
  void leave_cluster();

  Context& context_;
  ShardTable& table_;
  LeaseTree& lease_tree_;
  const DrainPurpose purpose_;
  NodeSet seen_targets_;  // The other nodes that were available at some time during this drain.
  uint64_t seen_change_count_ = 0;
  Time progress_time_;                 // Of the last change of a record.
  std::optional<Time> backfill_time_;  // Of the last BackfillProgress.
  Time finish_time_ = kDistantFuture;
};

}  // namespace coblob::protocol
