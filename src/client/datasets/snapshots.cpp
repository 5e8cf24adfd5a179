#include "client/datasets/snapshots.h"

#include "client/datasets/generations.h"
#include "client/datasets/pins.h"
#include "client/read_calls.h"

namespace coblob::client {
namespace {

SnapshotPointer create_unpinned_snapshot(const DatasetPointer& state, const GenerationPointer& generation) {
  return std::make_shared<SnapshotState>(SnapshotState{state, generation});
}

// A collection shows that it no longer retains a generation before it deletes any of its parts.
Task<Outcome> explain_absent_part(TaskContext& context, const SnapshotState& snapshot) {
  DatasetState& state = *snapshot.dataset;
  const Generation& generation = *snapshot.generation;
  const Result<HeadPointer> head = co_await read_head(context, state, /*is_linearizable=*/true);
  if (!head) co_return head.get_outcome();
  if ((*head)->head.dataset_id != generation.dataset_id) co_return make_expiry_failure(state, generation.number);
  if (dataset::find_retained_index((*head)->head, generation.number))
    co_return make_loss_failure(state, generation.number);
  if (snapshot.pin.empty()) co_return make_expiry_failure(state, generation.number);
  const Result<dataset::Pin> pin = co_await read_confirmed_pin(context, state, snapshot.pin, /*is_linearizable=*/true);
  if (!pin) co_return pin.get_outcome();
  if (pin->generation != generation.number) co_return make_expiry_failure(state, generation.number);
  co_return make_loss_failure(state, generation.number);
}

}  // namespace

// A failed prefetch only costs a miss later.
Task<Outcome> subscribe_to_dataset(TaskContext& context, DatasetPointer state, CallPointer subscription) {
  const Outcome outcome = co_await context.run_child(subscription);
  if (!outcome) co_return outcome;
  const Result<GenerationPointer> generation = co_await read_generation(context, *state, std::nullopt);
  if (!generation) co_return outcome;
  std::vector<RequestPointer> requests;
  for (const TableEntry* entry : (*generation)->table.get_entries())
    requests.push_back(create_read_request(entry->key, {}, /*is_prefetch=*/true));
  std::ignore = co_await context.run_requests(std::move(requests));
  co_return outcome;
}

Task<Result<SnapshotPointer>> get_snapshot(TaskContext& context, DatasetPointer state, SnapshotOptions options,
                                           std::optional<uint64_t> dataset_id) {
  if (!options.pin.empty()) {
    Result<dataset::Pin> pin = co_await read_confirmed_pin(context, *state, options.pin, options.linearizable);
    if (pin && options.generation.value_or(pin->generation) == pin->generation &&
        dataset_id.value_or(pin->dataset_id) == pin->dataset_id) {
      co_return create_pinned_snapshot(state, options.pin, std::move(*pin));
    }
    if (!pin && (!options.generation || pin.get_status() != Status::kSnapshotExpired)) co_return pin.get_outcome();
  }
  const Result<GenerationPointer> generation =
      co_await read_generation(context, *state, options.generation, options.linearizable);
  if (!generation) co_return generation.get_outcome();
  if (dataset_id && *dataset_id != (*generation)->dataset_id && (*generation)->number > 0)
    co_return make_expiry_failure(*state, (*generation)->number);
  co_return create_unpinned_snapshot(state, *generation);
}

Task<Result<SnapshotPointer>> wait_for_change(TaskContext& context, DatasetPointer state, uint64_t known_generation) {
  const std::string key = state->keys.get_head_key();
  while (true) {
    const Result<HeadPointer> head = co_await read_head(context, *state);
    if (!head) co_return head.get_outcome();
    if (dataset::get_last_generation_number((*head)->head) > known_generation) {
      const Result<GenerationPointer> generation = co_await read_generation(context, *state, std::nullopt);
      if (!generation) co_return generation.get_outcome();
      if ((*generation)->number > known_generation) co_return create_unpinned_snapshot(state, *generation);
    }
    const KnownVersion known_head{key, (*head)->version};
    const auto wait = std::make_shared<WaitCall>(std::span(&known_head, 1), context.get_remaining_time());
    const Outcome outcome = co_await context.run_child(wait);
    if (outcome.get_status() == Status::kTimeout) {
      co_return Outcome(Status::kTimeout, "dataset " + state->name + " had no generation after " +
                                              std::to_string(known_generation) + " when the wait ended");
    }
    if (!outcome) co_return outcome;
  }
}

Task<Result<std::vector<Result<View>>>> read_entries(TaskContext& context, SnapshotPointer snapshot,
                                                     std::vector<std::string> names, bool bypasses_cache) {
  std::vector<Result<View>> results;
  results.reserve(names.size());
  std::vector<std::string_view> keys;
  std::vector<size_t> indexes;
  for (const std::string& name : names) {
    if (const TableEntry* entry = snapshot->generation->table.find_entry(name)) {
      keys.emplace_back(entry->key);
      indexes.push_back(results.size());
    }
    results.emplace_back(Outcome(Status::kNotFound));
  }
  std::vector<Result<View>> views = co_await read_blobs(context, keys, /*is_linearizable=*/false, bypasses_cache);
  Outcome absence_cause;
  for (size_t index = 0; index < views.size(); ++index) {
    if (views[index].get_status() == Status::kNotFound) {
      if (absence_cause) absence_cause = co_await explain_absent_part(context, *snapshot);
      views[index] = absence_cause;
    }
    results[indexes[index]] = std::move(views[index]);
  }
  co_return std::move(results);
}

}  // namespace coblob::client
