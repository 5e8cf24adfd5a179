#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Decides when a miss also asks a backup, and which one, from the time that each node has taken to answer reads. Only
// latency depends on it. See journal/fastest-replica.md.
class FetchHedger {
 public:
  // The state for one key.
  struct Hedge {
    Time send_time = kDistantFuture;  // Of the next request.
    uint32_t request_count = 0;
    // The last request.
    NodeId last_backup = kNoNode;
    NodeId backup = kNoNode;  // The same, until it answers.
    uint64_t request_id = 0;
    Time request_time;
    // If the owner has not answered since this time, and is overdue at send_time.
    std::optional<Time> fetch_time;
  };

  FetchHedger(Context& context, Router& router) : context_(context), router_(router) {}

  void record_round_trip(NodeId owner, Duration round_trip);
  void record_backup_reply(Hedge& hedge, const BackupReadReply& reply);
  // Returns the state for a fetch that is sent to the owner of record now.
  Hedge start_hedge(const ShardRecord& record) const;
  // Sends a BackupReadRequest if one is due.
  void send_due_request(Hedge& hedge, ShardId shard, const std::string& key);

 private:
  Duration get_delay() const;
  Duration get_estimate(NodeId node) const;
  void record_sample(NodeId node, Duration round_trip);
  // Returns the backups of record, the fastest first.
  std::vector<NodeId> rank_backups(const ShardRecord& record) const;

  Context& context_;
  Router& router_;
  Duration median_round_trip_{};  // An estimate, over the fetches from all other nodes.
  absl::flat_hash_map<NodeId, Duration> mean_round_trips_;
};

}  // namespace coblob::protocol
