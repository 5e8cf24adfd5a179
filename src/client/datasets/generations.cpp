#include "client/datasets/generations.h"

namespace coblob::client {
namespace {

std::string describe_generation(const DatasetState& state, uint64_t generation) {
  return "generation " + std::to_string(generation) + " of dataset " + state.name;
}

// True if the commits of head's log after the last generation of earlier_head lead from that to the one at index.
bool continues_log(const dataset::Head& earlier_head, const dataset::Head& head, uint64_t index) {
  const std::vector<dataset::Commit>& commits = earlier_head.log.commits;
  return earlier_head.dataset_id == head.dataset_id && earlier_head.log.manifest == head.log.manifest &&
         earlier_head.log.base_generation == head.log.base_generation &&
         earlier_head.log.get_last_generation() <= index &&
         (commits.empty() || commits.back().attempt == head.log.commits[commits.size() - 1].attempt);
}

}  // namespace

bool retains_same_parts(const dataset::Head& earlier_head, const dataset::Head& later_head) {
  return earlier_head.dataset_id == later_head.dataset_id && earlier_head.min_generation == later_head.min_generation &&
         earlier_head.log.manifest == later_head.log.manifest;
}

Outcome make_expiry_failure(const DatasetState& state, uint64_t generation) {
  return {Status::kSnapshotExpired, describe_generation(state, generation) +
                                        " is no longer retained; get a new snapshot, or pin one for longer use"};
}

Outcome make_loss_failure(const DatasetState& state, uint64_t generation) {
  return {Status::kDataLost, "a blob of " + describe_generation(state, generation) +
                                 " is absent although the generation is retained; it was deleted as a plain key, or "
                                 "its shard was lost"};
}

Task<Result<dataset::Manifest>> read_manifest(TaskContext& context, const DatasetState& state,
                                              const dataset::CommitLog& log) {
  const std::string key = state.keys.get_part_key({*log.manifest});
  const Result<View> view = co_await read_blob(context, key);
  Result<dataset::Manifest> manifest = decode_blob<dataset::Manifest>(view, key);
  if (manifest && manifest->previous_log.get_last_generation() != log.base_generation)
    co_return make_format_failure(key);
  co_return manifest;
}

Task<std::vector<Result<dataset::ChangeList>>> read_change_lists(TaskContext& context, const DatasetState& state,
                                                                 std::span<const dataset::Commit> commits) {
  std::vector<std::string> keys;
  for (const dataset::Commit& commit : commits) {
    if (!commit.change_list) keys.push_back(state.keys.get_part_key({commit.attempt}));
  }
  std::vector<Result<View>> views;
  if (!keys.empty()) views = co_await read_blobs(context, std::vector<std::string_view>(keys.begin(), keys.end()));
  std::vector<Result<dataset::ChangeList>> lists;
  size_t index = 0;
  for (const dataset::Commit& commit : commits) {
    if (commit.change_list) {
      lists.emplace_back(dataset::ChangeList(*commit.change_list));
    } else {
      lists.push_back(decode_blob<dataset::ChangeList>(views[index], keys[index]));
      ++index;
    }
  }
  co_return lists;
}

Task<Result<GenerationPointer>> load_generation(TaskContext& context, DatasetState& state, HeadPointer head,
                                                uint64_t generation_index) {
  const uint64_t number = dataset::get_generation_number(head->head, generation_index);
  const bool is_last = generation_index == head->head.log.get_last_generation();
  GenerationPointer base;  // Unset for that of the manifest.
  uint64_t base_index = 0;
  if (state.last_generation && continues_log(state.last_generation_head->head, head->head, generation_index)) {
    base = state.last_generation;
    base_index = state.last_generation_head->head.log.get_last_generation();
  }
  if (base && base->number == number) {
    if (is_last) state.last_generation_head = head;
    co_return std::move(base);
  }

  const dataset::CommitLog* log = &head->head.log;
  dataset::CommitLog earlier_log;
  for (; generation_index < log->base_generation; log = &earlier_log) {
    Result<dataset::Manifest> manifest = co_await read_manifest(context, state, *log);
    if (!manifest) co_return manifest.get_outcome();
    earlier_log = std::move(manifest->previous_log);
  }
  const auto commits = std::span(log->commits)
                           .first(generation_index - log->base_generation)
                           .subspan(base ? base_index - log->base_generation : 0);
  const std::vector<Result<dataset::ChangeList>> lists = co_await read_change_lists(context, state, commits);

  // Nothing before a commit that clears all entries is needed, so such a commit repairs a dataset that has lost parts.
  const auto last_clear =
      std::find_if(lists.rbegin(), lists.rend(), [](const auto& list) { return list->clears_entries; });
  const auto generation = std::make_shared<Generation>(Generation{head->head.dataset_id, number});
  size_t index = 0;
  if (last_clear != lists.rend()) {
    index = lists.rend() - last_clear - 1;
  } else if (base) {
    generation->table = base->table;
  } else if (log->manifest) {
    Result<dataset::Manifest> manifest = co_await read_manifest(context, state, *log);
    if (!manifest) co_return manifest.get_outcome();
    generation->table.add_entries(state.keys, std::move(manifest->entries));
  }
  for (; index < commits.size(); ++index) {
    if (!lists[index]) co_return lists[index].get_outcome();
    generation->table.apply_changes(state.keys, commits[index].attempt, lists[index]->changes);
  }
  if (is_last) {
    state.last_generation = generation;
    state.last_generation_head = head;
  }
  co_return GenerationPointer(generation);
}

Task<Result<GenerationPointer>> read_generation(TaskContext& context, DatasetState& state,
                                                std::optional<uint64_t> number, bool is_linearizable) {
  HeadPointer incomplete_head;  // It has led to an absent part.
  bool has_asked_owner = false;
  while (true) {
    const Result<HeadPointer> result = co_await read_head(context, state, is_linearizable);
    if (!result) co_return result.get_outcome();
    const dataset::Head& head = (*result)->head;
    const uint64_t last_number = dataset::get_last_generation_number(head);
    if (number > last_number) {
      // Another node can show a generation while this one still caches the head before it.
      if (!std::exchange(has_asked_owner, true)) {
        const Result<BlobInfo> info = co_await stat_blob(context, state.keys.get_head_key());
        if (is_failure(info)) co_return info.get_outcome();
        continue;
      }
      co_return Outcome(Status::kSnapshotExpired, describe_generation(state, *number) +
                                                      " does not exist; the last is " + std::to_string(last_number));
    }
    const std::optional<uint64_t> index = dataset::find_retained_index(head, number.value_or(last_number));
    if (!index) co_return make_expiry_failure(state, number.value_or(last_number));
    if (incomplete_head && retains_same_parts(incomplete_head->head, head))
      co_return make_loss_failure(state, number.value_or(last_number));
    Result<GenerationPointer> generation = co_await load_generation(context, state, *result, *index);
    if (generation.get_status() != Status::kNotFound) co_return generation;
    incomplete_head = *result;
    is_linearizable = true;
  }
}

}  // namespace coblob::client
