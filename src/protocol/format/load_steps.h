// The replicas of the disk log and the saved file as a sequence of small steps, so that a start needs no second form of
// them in memory. Those of the log come first. None of this is stored or sent.
#pragma once

#include <variant>

#include "protocol/format/saved_state.h"

namespace coblob::protocol {

// A change of a checkpoint. The steps of several checkpoints interleave.
struct LoggedBlob {
  uint64_t replica_id = 0;
  ShardId shard{};
  SavedBlob blob;  // Its time to live counts from the start of the checkpoint. Without a value, it is deleted.
  bool keeps_value = false;  // Only its version and its time to live change, if it exists.
};

struct LoggedReplicaEnd {
  uint64_t replica_id = 0;
  ShardId shard{};
  std::string header;       // Empty if the checkpoint is damaged, unfinished or replaced.
  Duration elapsed_time{};  // From the start of the checkpoint to the save_time of header.
};

// An incarnation that ran after the saved file was written has replaced or given up the replicas of shard that are
// from before min_log_epoch, or have committed nothing after commit_index and commit_version.
struct Supersession {
  ShardId shard{};
  Epoch min_log_epoch = kNoEpoch;
  uint64_t commit_index = 0;
  Version commit_version = 0;
};

// A SavedReplica. Its blob_count FileBlobs follow.
struct FileReplicaStart {
  std::string header;
  uint64_t blob_count = 0;
};

struct FileBlob {
  SavedBlob blob;
  bool is_duplicate = false;  // Its value is that of the same key and version in an earlier replica.
};

using LoadStep = std::variant<LoggedBlob, LoggedReplicaEnd, Supersession, FileReplicaStart, FileBlob>;
using LoadStepSink = std::function<void(LoadStep)>;

// Returns null if step has no blob.
inline SavedBlob* find_step_blob(LoadStep& step) {
  if (auto* logged = std::get_if<LoggedBlob>(&step)) return &logged->blob;
  auto* saved = std::get_if<FileBlob>(&step);
  return saved != nullptr ? &saved->blob : nullptr;
}

// Passes the steps of replica to add_step.
inline void split_into_steps(SavedReplica replica, const LoadStepSink& add_step) {
  add_step(FileReplicaStart{std::move(replica.header), replica.blobs.size()});
  for (SavedBlob& blob : replica.blobs) add_step(FileBlob{std::move(blob)});
}

}  // namespace coblob::protocol
