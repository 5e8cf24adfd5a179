// The replicas of a stopped node. These aggregates are a stored format: a change needs a new file format version.
#pragma once

#include <string>
#include <vector>

#include "base/value.h"

namespace coblob::protocol {

struct SavedBlob {
  std::string key;
  Version version = 0;
  ValueId value_id;
  Value value;              // May be null.
  Duration time_to_live{};  // Remaining when saved; zero means unlimited.
};

struct SavedReplica {
  std::string header;  // Log positions and write results, encoded by the protocol.
  std::vector<SavedBlob> blobs;
};

// A replica is used only while its shard record still names one of `incarnations`, so old state is never served.
// The state must be saved unless `incarnations` is empty: even without replicas, it proves that no log was lost.
struct SavedState {
  uint64_t cluster_id = 0;
  std::vector<NodeId> incarnations;
  std::vector<SavedReplica> replicas;
};

}  // namespace coblob::protocol
