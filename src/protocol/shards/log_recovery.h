#pragma once

#include "protocol/shards/backfill.h"

namespace coblob::protocol {

// Finds the end of the log for an owner that has none: a joiner whose owner failed before it sent one, or a node that
// restarted from saved replicas. Backfill then copies the data before it.
//
// After an accepted loss it salvages: whenever no replica reaches the owner's base, it finds the newest replica before
// that gap, and lets the backfill continue from there.
class LogRecovery {
 public:
  LogRecovery(Context& context, Router& router, ShardTable& table, const Backfill& backfill)
      : context_(context), router_(router), table_(table), backfill_(backfill) {}

  void handle_request(NodeId sender, const LogRequest& request);
  // The payloads of reply must be resolved.
  void handle_reply(NodeId sender, LogReply reply);
  // True if this owner lacks data of the shard, and every holder that is not gone has answered that it does too.
  bool has_exhausted_sources(ShardId id) const;
  // True if no holder has offered the data that this owner lacks, and all are responsive, so that they will soon
  // answer.
  bool is_querying_sources(ShardId id) const;
  // Returns ShardRecord::salvage_sources for the reset of an owned shard.
  std::vector<NodeId> get_salvage_sources(ShardId id) const;
  // The same for ShardRecord::salvaged_write_time.
  WallTime get_salvaged_write_time(ShardId id) const;
  void run_timers();

 private:
  // What a Recovery asks for. The replies stay valid for the term, because no other node creates a log in it.
  struct Query {
    Epoch term = kNoEpoch;
    bool is_loss_accepted = false;
    uint64_t base_index = 0;

    friend bool operator==(const Query&, const Query&) = default;
  };
  struct Recovery {
    Query query;
    uint64_t id = 0;
    NodeSet respondents;
    LogTail newest_tail;
    NodeId newest_source = kNoNode;
    std::optional<DiskPosition> newest_disk;
    NodeId newest_disk_source = kNoNode;
    Time resend_time = kDistantPast;
  };

  // Returns nullopt unless this node owns the shard and needs a log of it.
  std::optional<Query> make_query(ShardId id) const;
  // Returns false if the replies so far are not sufficient.
  bool finish_recovery(ShardId id);
  bool has_all_replies(const Recovery& recovery, const ShardRecord& record) const;
  bool has_all_commits(const Recovery& recovery, const ShardRecord& record) const;
  // Returns those facts of the newest tail's origin that no later membership can have invalidated.
  static TailOrigin verify_origin(const Recovery& recovery, const ShardRecord& record);
  void skip_gap(ShardId id, Replica& replica, const Recovery& recovery);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  const Backfill& backfill_;
  std::map<ShardId, Recovery> recoveries_;
  std::map<ShardId, std::vector<NodeId>> salvage_sources_;
  std::map<ShardId, WallTime> salvaged_write_times_;
};

}  // namespace coblob::protocol
