#pragma once

#include <map>

#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Answers default reads from this node's backup replicas. A commit needs every backup, so under a backup lease
// (backup_lease_grantor.h) a blob without an uncommitted entry is the newest published state of its key.
// With such an entry, no newer state is published, so the request waits until that entry is known to be committed.
class BackupReader {
 public:
  BackupReader(Context& context, Router& router, ShardTable& table)
      : context_(context), router_(router), table_(table) {}

  void handle_request(NodeId sender, const BackupReadRequest& request);
  void handle_removal(NodeId sender, const RemovalNotice& notice);
  // Checks the waiting requests of the shards that have committed entries since the last call.
  void answer_committed_requests();
  // Checks all waiting requests, because each can also expire or lose its backup lease.
  void run_timers();

 private:
  struct WaitingRequest {
    BackupReadRequest request;
    Version min_version = 0;  // The latest of the key when the request arrived.
    Time expiry;
  };

  struct WaitingShard {
    uint64_t commit_index = 0;                                          // When the requests were last checked.
    std::map<std::pair<NodeId, std::string>, WaitingRequest> requests;  // The first of each sender and key.
  };

  void answer_waiting_requests(WaitingShard& shard);
  // Returns null unless the replica may answer request.
  const Replica* find_readable_replica(const BackupReadRequest& request);
  // Returns false if the request must keep waiting.
  bool answer_request(NodeId sender, const WaitingRequest& waiting);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  std::map<ShardId, WaitingShard> waiting_shards_;
};

}  // namespace coblob::protocol
