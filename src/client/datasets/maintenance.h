// Keeps the head of a dataset small, and deletes the parts that nothing needs.
#pragma once

#include "client/datasets/storage.h"

namespace coblob::client {

// The value of the lease of a repeated commit, which Dataset::collect_garbage honors too. That of an upload is empty.
inline constexpr std::string_view kRetryLeaseValue = "r";

// Replaces the commits in the head by a manifest. Also returns kOk if a concurrent change has prevented that.
Task<Outcome> compact_log(TaskContext& context, DatasetState& state, bool frees_memory = false);

// Dataset::collect_garbage.
Task<Result<uint64_t>> collect_garbage(TaskContext& context, DatasetPointer state);

// The one that the next commit through state sets, or else that of the last head.
Duration get_collection_interval(const DatasetState& state);

// What a commit leaves to do.
struct Maintenance {
  std::vector<std::string> abandoned_keys;
  bool compacts_log = false;
};

// Does that in the background, and a garbage collection if one is due. Client::close waits for it. After a failure, the
// maintenance of a later commit makes up for it.
void start_maintenance(CallScheduler& scheduler, const DatasetPointer& state, Maintenance maintenance) noexcept;

}  // namespace coblob::client
