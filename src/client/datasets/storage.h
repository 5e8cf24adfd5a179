// The reads and writes of the blobs of a dataset.
#pragma once

#include "client/datasets/state.h"
#include "client/read_steps.h"
#include "client/task_call.h"

namespace coblob::client {

uint64_t generate_random_id();

Task<std::vector<Result<View>>> read_blobs(TaskContext& context, std::vector<std::string_view> keys,
                                           bool is_linearizable = false, bool bypasses_cache = false);
Task<Result<View>> read_blob(TaskContext& context, std::string key, bool is_linearizable = false);
// Without a timeout of the call, the client's timeout applies to each page.
Task<Result<std::vector<ListedKey>>> list_blobs(TaskContext& context, std::string prefix);
// See WriteAttributes for frees_memory.
Task<Outcome> write_blob(TaskContext& context, std::string key, std::string bytes, const WriteOptions& options,
                         bool frees_memory = false);
Task<Outcome> delete_blob(TaskContext& context, std::string key, const WriteOptions& options);
// Returns how many of the keys were present.
Task<Result<uint64_t>> delete_blobs(TaskContext& context, std::vector<std::string> keys);
Result<RequestPointer> create_blob_request(TaskContext& context, std::string_view key, const std::string& bytes,
                                           const WriteOptions& options, bool frees_memory = false);
// Asks the owner of key. Once it has answered, no node can read an earlier state.
Task<Result<BlobInfo>> stat_blob(TaskContext& context, std::string key);
// Call it before the reads and writes on which an update or a deletion depends. Gives 0 behind a parent of release
// 0.5.0.
Task<Result<HistoryId>> read_history_id(TaskContext& context, DatasetState& state);
// Waits until the acknowledged writes to key, or to all keys if it is empty, survive a power loss. Without persistence
// it does not wait. Fails with kDataLost if a loss was accepted since history_id was read.
Task<Outcome> sync_blob(TaskContext& context, std::string key, HistoryId history_id);

// For a write that only prepares the effect of its call: the call has no effect, whatever the outcome of that write.
Outcome to_definite_failure(const Outcome& failure);

Outcome make_format_failure(std::string_view key);

// Passes on the failure of the read.
template <typename Object>
Result<Object> decode_blob(const Result<View>& view, std::string_view key) {
  if (!view) return view.get_outcome();
  std::optional<Object> object = dataset::decode_stored_object<Object>(view->get_bytes());
  if (!object) return make_format_failure(key);
  return {std::move(*object), view.get_version()};
}

Task<Result<HeadPointer>> read_head(TaskContext& context, DatasetState& state, bool is_linearizable = false);
Task<Result<HeadPointer>> read_or_create_head(TaskContext& context, DatasetState& state);
// The version of kOk is the last generation number of the new head. Any
// dataset::Refusal gives kVersionMismatch, with version 0 if the head is absent or a loss was accepted since
// history_id.
Task<Outcome> update_head(TaskContext& context, const DatasetState& state, const dataset::HeadUpdate& update,
                          HistoryId history_id, bool is_durable = false, bool frees_memory = false);

}  // namespace coblob::client
