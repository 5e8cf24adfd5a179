// The calls that read a dataset. Each implements the method of Dataset or DatasetSnapshot that it names.
#pragma once

#include "client/datasets/storage.h"

namespace coblob::client {

// Client::open_dataset with DatasetOptions::subscribe. subscription is a SubscribeCall.
Task<Outcome> subscribe_to_dataset(TaskContext& context, DatasetPointer state, CallPointer subscription);

// With dataset_id, a generation of another dataset with the same name counts as expired.
Task<Result<SnapshotPointer>> get_snapshot(TaskContext& context, DatasetPointer state, SnapshotOptions options,
                                           std::optional<uint64_t> dataset_id);
Task<Result<SnapshotPointer>> wait_for_change(TaskContext& context, DatasetPointer state, uint64_t known_generation);

// get_many and get_many_uncached.
Task<Result<std::vector<Result<View>>>> read_entries(TaskContext& context, SnapshotPointer snapshot,
                                                     std::vector<std::string> names, bool bypasses_cache);

}  // namespace coblob::client
