// The change of a dataset's head. The owner of its key applies it, so concurrent commits do not conflict.
#pragma once

#include "dataset_format/format.h"

namespace coblob::dataset {

enum class Refusal : uint8_t {
  kNone,
  kMalformed,           // The head or the update cannot be decoded.
  kOtherDataset,        // The dataset was deleted and created again.
  kGenerationMismatch,  // CommitUpdate::if_generation, or the base of a compaction, is not current.
  kExpiredAttempt,      // A garbage collection may have deleted the parts of the attempt.
  kHeadFull,            // The log needs a compaction first.
};

struct UpdatedHead {
  Refusal refusal = Refusal::kNone;
  std::string bytes;        // Set without a refusal.
  uint64_t generation = 0;  // The same. It is the last generation of the new head.
};

// Accepts untrusted input.
UpdatedHead apply_head_update(ByteSpan head_bytes, ByteSpan update_bytes);

}  // namespace coblob::dataset
