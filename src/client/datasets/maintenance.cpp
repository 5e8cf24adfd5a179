#include "client/datasets/maintenance.h"

#include "base/key_hash.h"
#include "client/connection.h"
#include "client/datasets/generations.h"
#include "client/datasets/pins.h"

namespace coblob::client {
namespace {

// Each writing client asks this often per collection interval whether the timer has expired.
constexpr int kTimerChecksPerInterval = 4;
constexpr Duration kMaxDeletionTime = std::chrono::seconds(2);

// Keeps as few deletes in flight as finish them all within duration, because a burst would delay the commits of all
// clients (journal/datasets.md). Returns how many of the keys were present.
Task<Result<uint64_t>> delete_gradually(TaskContext& context, std::vector<std::string> keys, Duration duration) {
  const Time end_time = read_clock() + duration;
  uint64_t deleted_count = 0;
  for (double batch_share = 0; !keys.empty();) {
    const Time start_time = read_clock();
    if (start_time >= end_time || context.get_scheduler().is_awaiting_async_writes()) batch_share = 1;
    const auto batch_size =
        std::min(keys.size(), 1 + static_cast<size_t>(batch_share * static_cast<double>(keys.size())));
    std::vector<std::string> batch(std::move_iterator(keys.end() - static_cast<ptrdiff_t>(batch_size)),
                                   std::move_iterator(keys.end()));
    keys.resize(keys.size() - batch_size);
    context.renew_default_timeout();
    const Result<uint64_t> count = co_await delete_blobs(context, std::move(batch));
    if (!count) co_return count;
    deleted_count += *count;
    // One slow batch, as in a failover, only doubles the next.
    const std::chrono::duration<double> latency = read_clock() - start_time;
    batch_share = std::min(latency / (end_time - start_time),
                           2.0 * static_cast<double>(batch_size) / static_cast<double>(keys.size() + 1));
  }
  co_return uint64_t{deleted_count};
}

// Returns the parts of the generations from head.min_generation on, and all that load_generation reads for them.
Task<Result<std::vector<dataset::PartId>>> find_retained_parts(TaskContext& context, DatasetState& state,
                                                               HeadPointer head) {
  const uint64_t min_generation = head->head.min_generation;
  const Result<GenerationPointer> oldest = co_await load_generation(context, state, head, min_generation);
  if (!oldest) co_return oldest.get_outcome();
  std::vector<dataset::PartId> parts;
  for (const TableEntry* entry : (*oldest)->table.get_entries()) parts.push_back(entry->part);

  for (dataset::CommitLog log = head->head.log;;) {
    for (const dataset::Commit& commit : log.commits) parts.push_back({commit.attempt});
    const auto later_commits =
        std::span(log.commits).subspan(std::max(min_generation, log.base_generation) - log.base_generation);
    const std::vector<Result<dataset::ChangeList>> lists = co_await read_change_lists(context, state, later_commits);
    for (size_t index = 0; index < lists.size(); ++index) {
      if (!lists[index]) co_return lists[index].get_outcome();
      for (const dataset::Change& change : lists[index]->changes)
        parts.push_back({later_commits[index].attempt, change.part_index});
    }
    if (log.manifest) parts.push_back({*log.manifest});
    if (log.base_generation <= min_generation) co_return std::move(parts);
    Result<dataset::Manifest> manifest = co_await read_manifest(context, state, log);
    if (!manifest) co_return manifest.get_outcome();
    log = std::move(manifest->previous_log);
    context.renew_default_timeout();
  }
}

// Returns the keys of the parts that neither a pin nor a retained generation has, and that no commit can add any more.
Task<Result<std::vector<std::string>>> find_garbage(TaskContext& context, DatasetState& state) {
  HeadPointer head;
  std::vector<dataset::PartId> retained_parts;
  while (true) {
    const Result<HeadPointer> result = co_await read_head(context, state, /*is_linearizable=*/true);
    if (!result) co_return result.get_outcome();
    if (head && retains_same_parts(head->head, (*result)->head))
      co_return make_loss_failure(state, dataset::get_generation_number(head->head, head->head.min_generation));
    head = *result;
    Result<std::vector<dataset::PartId>> parts = co_await find_retained_parts(context, state, head);
    if (is_failure(parts)) co_return parts.get_outcome();
    retained_parts = std::move(*parts);
    if (parts) break;
  }

  Result<std::vector<ListedKey>> listed_keys = co_await list_blobs(context, state.keys.get_prefix());
  if (!listed_keys) co_return listed_keys.get_outcome();
  const Result<std::vector<StoredPin>> pins = co_await read_listed_pins(context, state, *listed_keys);
  if (!pins) co_return pins.get_outcome();
  for (const StoredPin& stored : *pins) {
    for (const dataset::Entry& entry : stored.pin.entries) retained_parts.push_back(entry.part);
  }
  std::ranges::sort(retained_parts);

  // The listing may show the parts of a new dataset with the same name.
  const Result<HeadPointer> later_head = co_await read_head(context, state, /*is_linearizable=*/true);
  if (!later_head) co_return later_head.get_outcome();
  std::vector<std::string> garbage_keys;
  if (head->version == 0 || (*later_head)->head.dataset_id != head->head.dataset_id) co_return std::move(garbage_keys);
  for (ListedKey& listed : *listed_keys) {
    const std::optional<dataset::PartId> part = state.keys.parse_part_key(listed.key);
    if (!part || std::ranges::binary_search(retained_parts, *part)) continue;
    // A part of a future epoch remains from an earlier dataset whose head was deleted.
    if (part->attempt.epoch < head->head.min_epoch || part->attempt.epoch > (*later_head)->head.epoch)
      garbage_keys.push_back(std::move(listed.key));
  }
  co_return std::move(garbage_keys);
}

std::optional<uint64_t> find_min_leased_epoch(const dataset::DatasetKeys& keys, const std::vector<ListedKey>& leases,
                                              bool is_forced) {
  std::optional<uint64_t> min_epoch;
  for (const ListedKey& lease : leases) {
    if (is_forced && lease.size != kRetryLeaseValue.size()) continue;
    if (const std::optional<dataset::AttemptId> attempt = keys.parse_lease_key(lease.key))
      min_epoch = std::min(attempt->epoch, min_epoch.value_or(UINT64_MAX));
  }
  return min_epoch;
}

// head was read before the write of the timer. Returns kVersionMismatch if its dataset or its history has ended.
Task<Outcome> start_epoch(TaskContext& context, const DatasetState& state, HeadPointer head, HistoryId history_id,
                          bool is_forced) {
  const Result<std::vector<ListedKey>> leases = co_await list_blobs(context, state.keys.get_lease_prefix());
  if (!leases) co_return leases.get_outcome();
  std::optional<uint64_t> min_leased_epoch = find_min_leased_epoch(state.keys, *leases, is_forced);
  dataset::HeadUpdate update{head->head.dataset_id};
  if (!is_forced) {
    // The attempt of a lease that the listing has missed has at least this epoch.
    min_leased_epoch = std::min(head->head.epoch, min_leased_epoch.value_or(UINT64_MAX));
    update.change =
        dataset::TimedCollectionUpdate{head->head.epoch, head->head.log.get_last_generation(), min_leased_epoch};
    const Outcome outcome = co_await update_head(context, state, update, history_id);
    if (outcome.get_status() != Status::kVersionMismatch) co_return outcome;
    // The owner can be of release 0.5.0. Any other refuses the next update too.
  }
  update.change = dataset::CollectionUpdate{is_forced, min_leased_epoch};
  co_return co_await update_head(context, state, update, history_id);
}

Task<Result<uint64_t>> run_collection(TaskContext& context, DatasetState& state, bool is_forced) {
  const Result<HistoryId> history_id = co_await read_history_id(context, state);
  if (!history_id) co_return history_id;
  const Result<HeadPointer> head = co_await read_head(context, state, /*is_linearizable=*/is_forced);
  if (!head) co_return head.get_outcome();
  if ((*head)->version == 0) co_return uint64_t{0};
  // A forced collection restarts the timer. Otherwise an automatic one could end the new epoch at once.
  const Duration interval = (*head)->head.settings.collection_interval;
  const WriteOptions options{.if_absent = !is_forced, .ttl = interval};
  Outcome outcome = co_await write_blob(context, state.keys.get_timer_key(), "", options, /*frees_memory=*/true);
  // The garbage may be what fills the store. Without its timer, an automatic collection is not elected.
  if (!outcome && !(is_forced && outcome.get_status() == Status::kOutOfMemory)) co_return outcome;

  outcome = co_await start_epoch(context, state, *head, *history_id, is_forced);
  if (outcome.get_status() == Status::kVersionMismatch) co_return uint64_t{0};
  if (!outcome) co_return outcome;
  Result<std::vector<std::string>> keys = co_await find_garbage(context, state);
  if (!keys) co_return keys.get_outcome();
  if (keys->empty()) co_return uint64_t{0};
  // A power loss must not return to a head or a pin that has these parts. In release 0.5.0, one owner without
  // persistence ends the sync of all shards, so the head has its own.
  outcome = co_await sync_blob(context, state.keys.get_head_key(), *history_id);
  if (outcome) outcome = co_await sync_blob(context, "", *history_id);
  if (!outcome) co_return outcome;
  const Duration duration = is_forced ? Duration() : std::min(interval / 2, kMaxDeletionTime);
  co_return co_await delete_gradually(context, std::move(*keys), duration);
}

Task<Outcome> run_maintenance(TaskContext& context, DatasetPointer state, Maintenance maintenance, bool checks_timer) {
  std::ignore = co_await delete_blobs(context, std::move(maintenance.abandoned_keys));
  if (maintenance.compacts_log) std::ignore = co_await compact_log(context, *state);
  if (!checks_timer) co_return Outcome();
  const Result<uint64_t> count = co_await run_collection(context, *state, /*is_forced=*/false);
  co_return count.get_outcome();
}

// The manifest gets the shard of the head, because another one may have no member with persistence.
dataset::AttemptId make_manifest_attempt(const DatasetState& state, uint32_t shard_count) {
  const auto get_shard = [shard_count](const std::string& key) {
    return get_shard_of_hash(hash_key(key), shard_count);
  };
  const ShardId head_shard = get_shard(state.keys.get_head_key());
  dataset::AttemptId attempt{state.last_head->head.epoch, generate_random_id()};
  while (get_shard(state.keys.get_part_key({attempt})) != head_shard) ++attempt.random_id;
  return attempt;
}

}  // namespace

Task<Outcome> compact_log(TaskContext& context, DatasetState& state, bool frees_memory) {
  const Result<HistoryId> history_id = co_await read_history_id(context, state);
  if (!history_id) co_return history_id.get_outcome();
  const Result<GenerationPointer> current = co_await read_generation(context, state, std::nullopt);
  if (!current) co_return current.get_outcome();
  const GenerationPointer generation = state.last_generation;
  const HeadPointer head = state.last_generation_head;
  if (head->head.log.commits.empty()) co_return Outcome();

  const dataset::AttemptId attempt =
      make_manifest_attempt(state, context.get_scheduler().get_connection().get_reader().get_shard_count());
  const dataset::Manifest manifest{head->head.log, generation->table.to_stored_entries()};
  const std::string key = state.keys.get_part_key({attempt});
  const WriteOptions options;
  Outcome outcome = co_await write_blob(context, key, dataset::encode_stored_object(manifest), options, frees_memory);
  // A power loss must not leave a head without its manifest.
  if (outcome) outcome = co_await sync_blob(context, key, *history_id);
  if (!outcome) co_return outcome;
  const dataset::HeadUpdate update{
      head->head.dataset_id,
      dataset::CompactionUpdate{attempt, head->head.log.base_generation, head->head.log.get_last_generation()}};
  outcome = co_await update_head(context, state, update, *history_id);
  if (outcome.get_status() != Status::kVersionMismatch) co_return outcome;
  std::ignore = co_await delete_blob(context, key, options);
  co_return Outcome();
}

Task<Result<uint64_t>> collect_garbage(TaskContext& context, DatasetPointer state) {
  co_return co_await run_collection(context, *state, /*is_forced=*/true);
}

Duration get_collection_interval(const DatasetState& state) {
  const dataset::Settings settings = state.last_head ? state.last_head->head.settings : dataset::Settings();
  return state.options.collection_interval.value_or(settings.collection_interval);
}

void start_maintenance(CallScheduler& scheduler, const DatasetPointer& state, Maintenance maintenance) noexcept try {
  const Time now = read_clock();
  const bool checks_timer = now >= state->next_collection_time;
  const bool has_work = checks_timer || maintenance.compacts_log || !maintenance.abandoned_keys.empty();
  if (!has_work || scheduler.is_closing()) return;
  if (checks_timer) state->next_collection_time = now + get_collection_interval(*state) / kTimerChecksPerInterval;
  const auto call = create_task_call({}, run_maintenance, state, std::move(maintenance), checks_timer);
  call->delay_close();
  scheduler.start_call(call, {}, nullptr);
} catch (const std::bad_alloc&) {
  // The outcome of the commit must not depend on its maintenance.
}

}  // namespace coblob::client
