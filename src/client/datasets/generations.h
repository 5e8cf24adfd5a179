// Builds the entries of a generation from the head, the manifests and the change lists.
// Unless stated, these return kNotFound if a part is absent.
#pragma once

#include "client/datasets/storage.h"

namespace coblob::client {

// log must have a manifest.
Task<Result<dataset::Manifest>> read_manifest(TaskContext& context, const DatasetState& state,
                                              const dataset::CommitLog& log);
// Returns the change list of each commit.
Task<std::vector<Result<dataset::ChangeList>>> read_change_lists(TaskContext& context, const DatasetState& state,
                                                                 std::span<const dataset::Commit> commits);
// generation_index is at most that of the last generation of head.
Task<Result<GenerationPointer>> load_generation(TaskContext& context, DatasetState& state, HeadPointer head,
                                                uint64_t generation_index);

// Returns the generation with that number, or else the current one. Never returns kNotFound.
Task<Result<GenerationPointer>> read_generation(TaskContext& context, DatasetState& state,
                                                std::optional<uint64_t> number, bool is_linearizable = false);

// True if a garbage collection that has read later_head deletes no part that earlier_head leads to.
bool retains_same_parts(const dataset::Head& earlier_head, const dataset::Head& later_head);

Outcome make_expiry_failure(const DatasetState& state, uint64_t generation);
Outcome make_loss_failure(const DatasetState& state, uint64_t generation);

}  // namespace coblob::client
