#pragma once

#include "protocol/format/load_steps.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// Builds retired replicas from the steps of a load. They stay private to it until end_load, because a saved file is
// verified only at its end.
class ReplicaLoader {
 public:
  // The times to live of replicas count from the construction of this object.
  ReplicaLoader(Context& context, ShardTable& table) : context_(context), table_(table), start_time_(context.now) {}

  // Accepts untrusted input.
  void apply_step(LoadStep step);
  // If a step was malformed, this fails the node, and the load never ends.
  void end_load();
  // After end_load, passes the replicas to the table. Returns true if it has left work for a later call.
  bool add_next_replicas();
  void finish_load();

 private:
  struct LoadedShard {
    std::vector<std::unique_ptr<Replica>> saved_replicas;
    std::map<uint64_t, std::unique_ptr<Replica>> checkpoints;  // The unfinished ones, by their replica_id.
    std::unique_ptr<Replica> logged_replica;
    std::optional<Supersession> supersession;
    bool omits_saved_blobs = false;

    std::vector<Replica*> get_replicas() const;
  };

  // The saved replica whose blobs come next.
  struct FileCursor {
    LoadedShard* shard = nullptr;
    uint64_t remaining_count = 0;
    std::deque<LogEntry> entries;  // The last blobs are their payloads.
  };

  // Each returns false if step is malformed.
  bool apply(LoggedBlob& step);
  bool apply(const LoggedReplicaEnd& step);
  bool apply(const Supersession& step);
  bool apply(const FileReplicaStart& step);
  bool apply(FileBlob& step);
  // Returns null if the shard does not exist.
  LoadedShard* find_shard(ShardId id);
  // Gives blob the value that another replica of shard has for its key, if that is equal. Returns the key there.
  static const SharedKey* share_equal_value(const LoadedShard& shard, const Replica& replica, SavedBlob& blob,
                                            bool is_duplicate);

  Context& context_;
  ShardTable& table_;
  const Time start_time_;
  std::map<ShardId, LoadedShard> shards_;
  FileCursor file_;
  bool is_malformed_ = false;
  // Set from end_load to the end of the load.
  std::optional<std::deque<std::pair<ShardId, std::unique_ptr<Replica>>>> finished_replicas_;
  std::string next_key_;  // In the first of them.
};

}  // namespace coblob::protocol
