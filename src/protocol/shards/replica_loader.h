#pragma once

#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Turns the replicas of the saved file and the disk log into retired replicas, in bounded steps.
class ReplicaLoader {
 public:
  ReplicaLoader(Context& context, ShardTable& table) : context_(context), table_(table), start_time_(context.now) {}

  // The times to live of replicas count from the construction of this object.
  void start_load(std::vector<SavedReplica> replicas);
  // Returns true if it has left work for a later call. A malformed replica fails the node, and the load never ends.
  bool load_next_blobs();
  void finish_load();

 private:
  Context& context_;
  ShardTable& table_;
  const Time start_time_;
  std::optional<std::deque<SavedReplica>> saved_replicas_;  // Set from start_load to the end of the load.
  std::unique_ptr<Replica> replica_;                        // For the first of them.
  ShardId shard_{};
  size_t blob_index_ = 0;
};

}  // namespace coblob::protocol
