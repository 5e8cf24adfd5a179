#pragma once

#include "protocol/persistence/disk_log.h"

namespace coblob::protocol {

// Tells the owners what this member's disk holds, and draining nodes that it advances.
class FlushResponder {
 public:
  FlushResponder(Context& context, Router& router, ShardTable& table, DiskLog& log)
      : context_(context), router_(router), table_(table), log_(log) {
    log.set_listener([this] { send_changed_reports(); });
  }

  void handle_request(NodeId sender, const FlushRequest& request);
  void send_changed_reports();
  // A drain waits for the first checkpoints of the nodes that keep its shards.
  void send_checkpoint_progress();

 private:
  struct OpenRequest {
    Epoch epoch = kNoEpoch;
    uint64_t index = 0;
    FlushReport last_report;
  };

  // Returns null unless this node has a replica that follows the owner of epoch, which is current.
  Replica* find_replica(ShardId id, Epoch epoch);
  void send_report(OpenRequest& request, FlushReport report);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  DiskLog& log_;
  std::map<ShardId, OpenRequest> requests_;  // Those whose index the disk lacks.
  Time next_progress_time_ = kDistantPast;
  uint64_t reported_written_bytes_ = 0;
};

}  // namespace coblob::protocol
