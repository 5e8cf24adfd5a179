// The change of a dataset's head. The owner of its key applies it, so concurrent commits do not conflict.
#pragma once

#include <functional>

#include "dataset_format/format.h"

namespace coblob::dataset {

enum class Refusal : uint8_t {
  kNone,
  kMalformed,           // The head or the update cannot be decoded.
  kOtherDataset,        // The dataset was deleted and created again.
  kOtherHistory,        // A loss was accepted after the sender began, so what it has read or stored may be gone.
  kGenerationMismatch,  // CommitUpdate::if_generation, or the base of a compaction, is not current.
  kExpiredAttempt,      // A garbage collection may have deleted the parts of the attempt.
  kHeadFull,            // The log needs a compaction first.
};

struct UpdatedHead {
  Refusal refusal = Refusal::kNone;
  std::string bytes;        // Set without a refusal.
  uint64_t generation = 0;  // The same. It is the number of the last generation of the new head.
};

// What the owner knows beyond the bytes of a head, which a deletion or an accepted loss rewinds. Versions never repeat,
// and no generation number exceeds the version of its commit. So each version is above all earlier numbers.
struct UpdateContext {
  // The HistoryId in which the sender began, from WriteOperation::expected_version. The library of release 0.5.0 sends
  // 0. It cannot read a head with a gap, so its commits add none.
  uint64_t sender_history_id = 0;
  uint64_t history_id = 0;
  Version reset_version = 0;  // The lowest version since the last accepted loss of the shard, or 0 without one.
  // Returns the version of this write if a dataset with this name may have been deleted, and else 0. Only a first
  // commit calls it, because the search for the deletion marker is slow.
  std::function<Version()> get_recreation_version = [] { return Version{0}; };
  bool allows_gaps = false;  // All owners can decode them.
};

// Accepts untrusted input.
UpdatedHead apply_head_update(ByteSpan head_bytes, ByteSpan update_bytes, const UpdateContext& context = {});

}  // namespace coblob::dataset
