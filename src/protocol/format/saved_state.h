// The replicas and records of a stopped node.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/metadata.h"
#include "base/value.h"
#include "protocol/common/cluster_version.h"

namespace coblob::protocol {

struct SavedBlob {
  std::string key;
  Version version = 0;
  ValueId value_id;
  Value value;              // May be null.
  Duration time_to_live{};  // Remaining when saved; zero means unlimited.
  bool is_evictable = false;
};

struct SavedReplica {
  std::string header;  // Log positions and write results, encoded by the protocol.
  std::vector<SavedBlob> blobs;
};

// A SavedReplica that yields one blob at a time, so that a save needs no memory for a copy of the keys. Any thread may
// call visit_blobs while the replica does not change.
struct ReplicaSource {
  // is_duplicate: a blob of an earlier source has the same key, version and value.
  using BlobVisitor = std::function<void(const SavedBlob& blob, bool is_duplicate)>;

  std::string header;
  uint64_t blob_count = 0;
  std::function<void(const BlobVisitor&)> visit_blobs;

  SavedReplica copy_replica() const {
    SavedReplica replica{header};
    visit_blobs([&](const SavedBlob& blob, bool /*is_duplicate*/) { replica.blobs.push_back(blob); });
    return replica;
  }
};

// A checkpoint of the disk log, with the entries that follow it. SavedState::replicas has its replica, from the log or
// from the saved file.
struct LoadedCheckpoint {
  ShardId shard{};
  uint64_t id = 0;
  uint64_t first_segment = 0;
  uint64_t last_segment = 0;
  Epoch reset_epoch = kNoEpoch;
  uint64_t commit_index = 0;
  uint64_t stream_id = 0;
};

struct SegmentSize {
  uint64_t segment = 0;
  uint64_t size = 0;
};

// What the disk log holds when a node starts. The node deletes the segments that no checkpoint needs.
struct DiskLogContents {
  std::vector<SegmentSize> segments;
  std::vector<LoadedCheckpoint> checkpoints;
};

// A replica is used only while its shard record still names one of `incarnations`, so old state is never served.
// The state must be saved unless `incarnations` is empty: even without replicas, it proves that no log was lost.
struct SavedState {
  uint64_t cluster_id = 0;
  std::vector<NodeId> incarnations;
  std::vector<SavedReplica> replicas;
  WallTime save_time{};               // The times to live count from this.
  NodeId node_id = kNoNode;           // The incarnation that saved the state.
  std::vector<MetadataItem> records;  // What it knew of etcd, without revisions. A key can appear twice.
  // Those of incarnations whose replicas may be from a memory snapshot or the disk log, and so cannot complete a log
  // recovery.
  std::vector<NodeId> rolled_back_incarnations;
  // The record log and the incarnations whose confirmations it includes, encoded by the protocol. It is empty in the
  // files of releases before 0.5.0.
  std::string record_log;
  DiskLogContents disk_log;                               // Only load_disk_log sets it.
  ClusterVersion cluster_version = kFirstClusterVersion;  // The format version of its files.
  // The replicas and disk_log.checkpoints follow in Node::apply_load_step and end_load. Without record_log, replicas
  // must have all their headers already.
  bool has_unloaded_replicas = false;
};

// True for the exported state of a node that has handed over all its data, so that its disk log is obsolete.
inline bool is_complete_drain(const SavedState& state) {
  return state.incarnations.empty() && state.node_id != kNoNode;
}

}  // namespace coblob::protocol
