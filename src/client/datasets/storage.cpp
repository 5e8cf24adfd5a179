#include "client/datasets/storage.h"

#include <sys/random.h>

#include "client/connection.h"
#include "client/read_calls.h"

namespace coblob::client {

// A generator in this process would repeat its numbers in a forked child.
uint64_t generate_random_id() {
  uint64_t id = 0;
  while (getrandom(&id, sizeof(id), 0) != sizeof(id)) {
    if (errno != EINTR) std::abort();
  }
  return id;
}

Task<std::vector<Result<View>>> read_blobs(TaskContext& context, std::vector<std::string_view> keys,
                                           bool is_linearizable, bool bypasses_cache) {
  const ReadOptions options{.linearizable = is_linearizable, .timeout = context.get_remaining_time()};
  const auto call = std::make_shared<BatchReadCall>(keys, options, bypasses_cache);
  const Outcome outcome = co_await context.run_child(call);
  if (outcome) co_return call->take_results();
  std::vector<Result<View>> failures;
  while (failures.size() < keys.size()) failures.emplace_back(outcome);
  co_return failures;
}

Task<Result<View>> read_blob(TaskContext& context, std::string key, bool is_linearizable) {
  std::vector<std::string_view> keys{key};
  std::vector<Result<View>> results = co_await read_blobs(context, std::move(keys), is_linearizable);
  co_return std::move(results.front());
}

Task<Result<std::vector<ListedKey>>> list_blobs(TaskContext& context, std::string prefix) {
  std::vector<ListedKey> keys;
  while (true) {
    const ListOperation operation{prefix, keys.empty() ? "" : keys.back().key, kMaxListLimit};
    const auto request = std::make_shared<PendingRequest>(ipc::ListRequest{operation});
    std::ignore = co_await context.run_request(request);
    Result<ListOutcome> page = request->take_payload<ListOutcome>();
    if (!page) co_return page.get_outcome();
    std::ranges::move(page->keys, std::back_inserter(keys));
    context.renew_default_timeout();
    if (!page->has_more) co_return std::move(keys);
  }
}

Result<RequestPointer> create_blob_request(TaskContext& context, std::string_view key, const std::string& bytes,
                                           const WriteOptions& options, bool frees_memory) {
  Result<WriteValue> value =
      copy_write_value(context.get_scheduler().get_connection(), as_byte_span(bytes), /*has_mutex=*/true);
  if (!value) return value.get_outcome();
  Result<RequestPointer> request = create_put_request(key, std::move(*value), options);
  if (request) std::get<ipc::WriteRequest>((*request)->body).operation.attributes.value.frees_memory = frees_memory;
  return request;
}

Task<Outcome> write_blob(TaskContext& context, std::string key, std::string bytes, const WriteOptions& options,
                         bool frees_memory) {
  const Result<RequestPointer> request = create_blob_request(context, key, bytes, options, frees_memory);
  if (!request) co_return request.get_outcome();
  co_return co_await context.run_request(*request);
}

Task<Outcome> delete_blob(TaskContext& context, std::string key, const WriteOptions& options) {
  const Result<RequestPointer> request = create_delete_request(key, options);
  if (!request) co_return request.get_outcome();
  co_return co_await context.run_request(*request);
}

Task<Result<uint64_t>> delete_blobs(TaskContext& context, std::vector<std::string> keys) {
  std::vector<RequestPointer> requests;
  requests.reserve(keys.size());
  for (std::string& key : keys)
    requests.push_back(std::make_shared<PendingRequest>(ipc::WriteRequest{{.key = std::move(key)}}));
  const Outcome outcome = co_await context.run_requests(requests);
  if (!outcome) co_return outcome;
  co_return static_cast<uint64_t>(
      std::ranges::count_if(requests, [](const RequestPointer& request) { return request->outcome.is_ok(); }));
}

Task<Result<BlobInfo>> stat_blob(TaskContext& context, std::string key) {
  const RequestPointer request = create_stat_request(key);
  std::ignore = co_await context.run_request(request);
  co_return take_blob_info(*request);
}

Task<Result<HistoryId>> read_history_id(TaskContext& context, DatasetState& state) {
  Outcome outcome = co_await context.run_request(create_history_request());
  if (outcome && outcome.get_version() == 0) {
    // A node that has just started knows the ID once it answers a read.
    const Result<HeadPointer> head = co_await read_head(context, state);
    if (!head) co_return head.get_outcome();
    outcome = co_await context.run_request(create_history_request());
  }
  if (!outcome) co_return outcome;
  co_return HistoryId{outcome.get_version()};
}

Task<Outcome> sync_blob(TaskContext& context, std::string key, HistoryId history_id) {
  const Outcome outcome = co_await context.run_request(create_sync_request(key, history_id));
  co_return outcome.get_status() == Status::kInvalidArgument ? Outcome() : outcome;
}

Outcome to_definite_failure(const Outcome& failure) {
  if (failure.get_status() != Status::kOutcomeUnknown) return failure;
  return make_failure(Status::kUnavailable,
                      "the call has no effect, because a preparatory write failed: ", failure.get_message());
}

Outcome make_format_failure(std::string_view key) {
  return {Status::kInvalidArgument, "the blob " + std::string(key) + " is not part of a dataset of format version " +
                                        std::to_string(dataset::kFormatVersion) + " or " +
                                        std::to_string(dataset::kGapFormatVersion) +
                                        "; a later release or a plain put has written it"};
}

Task<Result<HeadPointer>> read_head(TaskContext& context, DatasetState& state, bool is_linearizable) {
  const Time start_time = read_clock();
  const std::string key = state.keys.get_head_key();
  const Result<View> view = co_await read_blob(context, key, is_linearizable);
  if (view.get_status() == Status::kNotFound) {
    state.last_head = std::make_shared<HeadState>();
  } else if (!view || !state.last_head || state.last_head->version != view.get_version()) {
    Result<dataset::Head> head = decode_blob<dataset::Head>(view, key);
    if (!head) co_return head.get_outcome();
    state.last_head = std::make_shared<HeadState>(HeadState{view.get_version(), std::move(*head)});
  }
  state.last_head_time = start_time;
  co_return HeadPointer(state.last_head);
}

Task<Result<HeadPointer>> read_or_create_head(TaskContext& context, DatasetState& state) {
  const WriteOptions options{.if_absent = true};
  while (true) {
    Result<HeadPointer> head = co_await read_head(context, state);
    if (!head || (*head)->version != 0) co_return head;
    std::string bytes = dataset::encode_stored_object(dataset::Head{generate_random_id()});
    const Outcome outcome = co_await write_blob(context, state.keys.get_head_key(), std::move(bytes), options);
    if (!outcome && outcome.get_status() != Status::kVersionMismatch) co_return to_definite_failure(outcome);
  }
}

Task<Outcome> update_head(TaskContext& context, const DatasetState& state, const dataset::HeadUpdate& update,
                          HistoryId history_id, bool is_durable, bool frees_memory) {
  const Result<RequestPointer> request = create_blob_request(
      context, state.keys.get_head_key(), dataset::encode_stored_object(update), {.durable = is_durable}, frees_memory);
  if (!request) co_return request.get_outcome();
  WriteOperation& operation = std::get<ipc::WriteRequest>((*request)->body).operation;
  operation.condition = WriteCondition::kDatasetUpdate;
  operation.expected_version = history_id;
  co_return co_await context.run_request(*request);
}

}  // namespace coblob::client
