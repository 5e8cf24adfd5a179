#pragma once

#include <deque>
#include <set>

#include "simulator/key_history.h"
#include "simulator/simulated_cache.h"

namespace coblob::simulator {

// Counts the daemons of a simulation from 1. Unlike a NodeId, it does not repeat after a restore of etcd.
using DaemonIndex = uint32_t;
inline constexpr DaemonIndex kNoDaemon = 0;

struct ClientRead {
  KeyIndex key = 0;
  bool is_linearizable = false;
  Version min_version = 0;
  Duration timeout = kDefaultTimeout;
  bool bypasses_cache = false;
};

inline ReadOutcome to_read_outcome(const CacheEntry& entry) {
  return {entry.value ? Status::kOk : Status::kNotFound, entry.version, entry.value};
}

// True if a read with this status returned the state of its key.
inline bool is_answered(Status status) { return status == Status::kOk || status == Status::kNotFound; }

// Checks what clients receive against the promises, using only what a client can observe.
//
// It also acts as a worker that reads every cache at every instant, so a stale entry is a violation as soon as it is
// readable, whether or not a simulated worker happens to read it.
class Checker {
 public:
  explicit Checker(Context& context);

  // The clients of predecessor, the previous daemon on the same host or kNoDaemon, continue on node.
  DaemonIndex add_node(NodeId node, DaemonIndex predecessor, const SimulatedCache& cache);
  OperationStart get_operation_start(DaemonIndex daemon, KeyIndex key) const;
  Version get_highest_version(KeyIndex key) const { return keys_[key].highest_version; }

  void check_cache_entry(DaemonIndex daemon, KeyIndex key, const CacheEntry& entry);
  void check_read(DaemonIndex daemon, const ClientRead& request, const OperationStart& start,
                  const ReadOutcome& outcome);
  // starts has one element for each key.
  void check_list(const ListOperation& operation, const std::vector<OperationStart>& starts,
                  const ListOutcome& outcome);

  void check_event(const ChangeEvent& event);

  const std::deque<WriteRecord>& get_writes() const { return writes_; }
  // The record stays valid. Its value size may be larger than requested, because each value identifies its write.
  WriteRecord& add_write(DaemonIndex daemon, ClientWrite request);
  bool can_change_time_to_live(KeyIndex key, Version version) const;
  // Later writes to these keys may be evictable without saying so.
  void record_evictable_prefix(const std::string& prefix);
  void check_write(WriteRecord& write, const WriteOutcome& outcome);
  // For a successful sync. unreported_reset_count counts the resets between the connection of its client, or its last
  // sync with kDataLost, and the answers of the owners.
  void record_sync(TrueTime start_time, uint32_t unreported_reset_count);
  // Of the syncs that have succeeded.
  TrueTime get_last_sync_start() const { return last_sync_start_; }
  static Value make_value(const WriteRecord& write);
  // Returns the write to key that has exactly these bytes, or null.
  WriteRecord* find_write(KeyIndex key, const ValueBuffer& value);
  // The same, but a change of its time to live if version follows that of the write.
  WriteRecord* find_write(KeyIndex key, const ValueBuffer& value, Version version);
  // Returns the write that was acknowledged or read with version, or null.
  const WriteRecord* find_write(ShardId shard, Version version) const;

  // Records that an operator accepted the loss of the shard of key: each write above retained may be undone. A failed
  // write must still never appear, and new versions must still exceed all earlier ones.
  void allow_loss(KeyIndex key, VersionFloor retained = {});
  // Repeats the last allow_loss of the keys of shard, whose copies were readable when the acceptance took effect in
  // epoch.
  void record_accepted_loss(ShardId shard, Epoch epoch);
  // Records that the blobs of shard may have the salvaged versions of the epoch of version, without a write.
  void record_salvage(ShardId shard, Version version) { salvaged_versions_.emplace(shard, version); }
  void record_reset() { ++reset_count_; }
  // Of all shards.
  uint32_t get_reset_count() const { return reset_count_; }
  // The checks that need the whole history.
  void check_histories() const;

 private:
  struct KeyState {
    KeyHistory history;
    VersionFloor settled;
    VersionFloor retained;  // What the last accepted loss had to keep.
    Version highest_version = 0;
    Version loss_version = 0;  // The first of the epoch in which the last loss was accepted.
    bool has_lost_writes = false;
    bool awaits_accepted_loss = false;
    bool may_be_evictable_by_policy = false;
    WriteRecord* empty_write = nullptr;  // The only write of an empty value.
  };
  struct NodeView {
    NodeId id = kNoNode;
    const SimulatedCache* cache = nullptr;
    std::vector<VersionFloor> seen;
  };

  void record_state(KeyIndex key, Version version, bool is_present, const WriteRecord* write);
  void record_write_version(WriteRecord& write, Version version);
  void record_salvaged_version(WriteRecord& write, Version version);
  void check_failed_write(const WriteRecord& write);
  void check_acknowledgement(WriteRecord& write, Version version);
  void check_rejection(const WriteRecord& write, const WriteOutcome& outcome);
  void check_listed_key(const ListedKey& listed, const OperationStart& start);
  void check_freshness(std::string_view source, KeyIndex key, VersionFloor floor, Version version);
  void raise_settled_floor(KeyIndex key, Version version, bool is_present);
  const std::string& get_key_name(KeyIndex key) const { return context_.config.keys[key]; }

  Context& context_;
  std::vector<KeyState> keys_;
  std::vector<NodeView> nodes_;  // Indexed by DaemonIndex.
  std::deque<WriteRecord> writes_;
  TrueTime last_sync_start_{};
  uint32_t reset_count_ = 0;
  std::set<std::pair<ShardId, Version>> salvaged_versions_;
  std::map<std::pair<ShardId, Version>, uint32_t> write_ids_;
};

}  // namespace coblob::simulator
