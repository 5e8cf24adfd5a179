#include "client/datasets/transactions.h"

#include "base/codec.h"
#include "client/connection.h"
#include "client/datasets/maintenance.h"
#include "dataset_format/head_update.h"

namespace coblob::client {
namespace {

using dataset::Refusal;
using Phase = TransactionState::Phase;

// Each commit sends the head to all its readers, and each compaction sends all entries.
constexpr uint64_t kCommitsPerCompaction = 32;
constexpr size_t kMaxInlineChangeListSize = 1024;
static_assert(kCommitsPerCompaction * kMaxInlineChangeListSize <= dataset::kMaxHeadSize / 2);
static_assert(kMaxInlineChangeListSize <= dataset::kHeadReserveSize / 2);
// An attempt lasts at least one collection interval from the read of its epoch. It may use a head of this part of it.
constexpr int kHeadAgeDivisor = 8;
// The lease of a repeated attempt lasts this multiple of the duration of the expired one.
constexpr int kRetryLeaseFactor = 4;
constexpr Duration kUploadLeaseTtl = std::chrono::minutes(1);
// A lease is renewed between batches of requests, once this part of its time to live has passed.
constexpr int kLeaseRenewalDivisor = 4;
constexpr size_t kMaxBatchRequestCount = 4096;
constexpr uint64_t kMaxBatchBytes = 256 << 20;

// Returns a lock of the mutex if the transaction takes changes.
Result<std::unique_lock<std::mutex>> lock_open_transaction(TransactionState& transaction) {
  if (transaction.fork_depth != StagingArea::get_fork_depth())
    return Outcome(Status::kInvalidArgument, "the transaction belongs to the parent process");
  std::unique_lock lock(transaction.mutex);
  if (transaction.phase == Phase::kOpen) return lock;
  return Outcome(Status::kInvalidArgument, transaction.phase == Phase::kFinished
                                               ? "the transaction has ended; begin another one"
                                               : "the transaction is being committed");
}

dataset::ChangeList create_change_list(const TransactionState& transaction) {
  dataset::ChangeList list{transaction.clears_entries};
  list.changes.reserve(transaction.changes.size());
  for (const auto& [name, change] : transaction.changes) list.changes.push_back({name, change.part_index, change.size});
  return list;
}

// Such a commit must succeed on full nodes and at a quota, because only it lets a collection free the entries.
bool only_deletes(const TransactionState& transaction) {
  return (transaction.clears_entries || !transaction.changes.empty()) &&
         std::ranges::all_of(transaction.changes, [](const auto& entry) { return entry.second.part_index == 0; });
}

// A new lease names the epoch before its write, which is at most that of an attempt that starts after it.
Task<Outcome> write_lease(TaskContext& context, TransactionState& transaction) {
  DatasetState& state = *transaction.dataset;
  if (transaction.lease_key.empty()) {
    const Result<HeadPointer> head = co_await read_head(context, state);
    if (!head) co_return head.get_outcome();
    transaction.lease_key = state.keys.get_lease_key({(*head)->head.epoch, generate_random_id()});
  }
  const WriteOptions options{.ttl = transaction.lease_ttl};
  std::string value(transaction.has_released_values ? std::string_view() : kRetryLeaseValue);
  transaction.lease_time = read_clock();
  const Outcome outcome =
      co_await write_blob(context, transaction.lease_key, std::move(value), options, only_deletes(transaction));
  co_return to_definite_failure(outcome);
}

// A request, and the size of the value that it sends.
using PartRequest = std::pair<RequestPointer, uint64_t>;

// Like TaskContext::run_requests, but keeps the lease of the transaction.
Task<Outcome> run_part_requests(TaskContext& context, TransactionState& transaction,
                                const std::vector<PartRequest>& requests) {
  const bool has_lease = transaction.lease_ttl > Duration::zero();
  for (auto next = requests.begin(); next != requests.end();) {
    if (next != requests.begin()) context.renew_default_timeout();
    if (has_lease && next != requests.begin() &&
        read_clock() - transaction.lease_time > transaction.lease_ttl / kLeaseRenewalDivisor) {
      const Outcome outcome = co_await write_lease(context, transaction);
      if (!outcome) co_return outcome;
    }
    std::vector<RequestPointer> batch;
    for (uint64_t size = 0; next != requests.end() && batch.size() < kMaxBatchRequestCount && size < kMaxBatchBytes;
         ++next) {
      batch.push_back(next->first);
      size += next->second;
    }
    const Outcome outcome = co_await context.run_requests(std::move(batch));
    if (!outcome) co_return to_definite_failure(outcome);
  }
  co_return Outcome();
}

Outcome make_upload_failure(const DatasetState& state) {
  return {Status::kSnapshotExpired, "a garbage collection, an accepted data loss or the deletion of dataset " +
                                        state.name +
                                        " has ended the transaction after upload_values; repeat the transaction"};
}

// A shard may have lost the values since their upload. Their keys are never reused, so a present one is intact.
Task<Outcome> verify_uploaded_values(TaskContext& context, TransactionState& transaction, bool is_durable) {
  const DatasetState& state = *transaction.dataset;
  if (is_durable) {
    // Not sync_blob: one owner without persistence ends the sync of all shards, which must fail the commit.
    const Outcome outcome = co_await context.run_request(create_sync_request("", transaction.history_id));
    if (!outcome) co_return outcome;
  }
  std::vector<PartRequest> requests;
  for (const auto& [name, change] : transaction.changes) {
    if (change.part_index != 0 && change.value.is_empty())
      requests.emplace_back(create_stat_request(state.keys.get_part_key({*transaction.attempt, change.part_index})), 0);
  }
  const Outcome outcome = co_await run_part_requests(context, transaction, requests);
  if (!outcome) co_return outcome;
  const auto is_present = [](const PartRequest& request) { return take_blob_info(*request.first).is_ok(); };
  co_return std::ranges::all_of(requests, is_present) ? Outcome() : make_upload_failure(state);
}

void release_lease(TransactionState& transaction, Maintenance& maintenance) noexcept try {
  transaction.lease_ttl = {};
  if (!transaction.lease_key.empty()) maintenance.abandoned_keys.push_back(std::exchange(transaction.lease_key, {}));
} catch (const std::bad_alloc&) {
  // The lease expires instead. This must not hide the outcome of a commit.
}

// No update of the attempt may be undecided.
void abandon_attempt(TransactionState& transaction, Maintenance& maintenance) {
  release_lease(transaction, maintenance);
  const std::optional<dataset::AttemptId> attempt = std::exchange(transaction.attempt, std::nullopt);
  if (!attempt) return;
  const dataset::DatasetKeys& keys = transaction.dataset->keys;
  maintenance.abandoned_keys.push_back(keys.get_part_key({*attempt}));
  for (const auto& [name, change] : transaction.changes) {
    if (change.part_index != 0) maintenance.abandoned_keys.push_back(keys.get_part_key({*attempt, change.part_index}));
  }
}

// Starts an attempt unless there is one, and stores the values that it lacks and, unless it is empty, change_list.
Task<Outcome> write_parts(TaskContext& context, TransactionState& transaction, const std::string& change_list,
                          bool is_durable) {
  DatasetState& state = *transaction.dataset;
  const bool needs_lease = transaction.lease_ttl > Duration::zero();
  if (needs_lease) {
    const Outcome outcome = co_await write_lease(context, transaction);
    if (!outcome) co_return outcome;
  }
  if (!transaction.attempt) {
    // An outdated ID costs one refused attempt, and the next has a lease.
    const bool needs_history_id = needs_lease || state.attempt_history_id == 0;
    if (needs_history_id) {
      const Result<HistoryId> history_id = co_await read_history_id(context, state);
      if (!history_id) co_return history_id.get_outcome();
      state.attempt_history_id = *history_id;
      state.last_head_time = {};  // A concurrent commit must not use the earlier head with this ID.
    }
    transaction.history_id = state.attempt_history_id;
    HeadPointer head = state.last_head;
    if (!head || head->version == 0 || needs_history_id ||
        read_clock() - state.last_head_time > get_collection_interval(state) / kHeadAgeDivisor) {
      const Result<HeadPointer> result = co_await read_or_create_head(context, state);
      if (!result) co_return result.get_outcome();
      head = *result;
    }
    if (transaction.history_id == 0 && !head->head.gaps.value.empty()) {
      co_return Outcome(Status::kInvalidArgument,
                        "dataset " + state.name +
                            " has skipped generation numbers, which release 0.5.0 cannot commit to; upgrade the daemon "
                            "of this node");
    }
    transaction.dataset_id = head->head.dataset_id;
    transaction.attempt = {head->head.epoch, generate_random_id()};
  }

  const WriteOptions options{.durable = is_durable};
  std::vector<PartRequest> requests;
  for (const auto& [name, change] : transaction.changes) {
    if (change.value.is_empty()) continue;
    const std::string key = state.keys.get_part_key({*transaction.attempt, change.part_index});
    requests.emplace_back(*create_put_request(key, change.value, options), change.size);
  }
  if (!change_list.empty()) {
    const std::string key = state.keys.get_part_key({*transaction.attempt});
    const Result<RequestPointer> request =
        create_blob_request(context, key, change_list, options, only_deletes(transaction));
    if (!request) co_return request.get_outcome();
    requests.emplace_back(*request, change_list.size());
  }
  co_return co_await run_part_requests(context, transaction, requests);
}

// Returns the outcome of the commit, or nullopt if it needs another attempt. The reply to a refused update has no
// cause, so this applies the update to the current head to find it.
Task<std::optional<Outcome>> append_commit(TaskContext& context, DatasetState& state, const dataset::HeadUpdate& update,
                                           HistoryId history_id, bool is_durable, bool frees_memory) {
  while (true) {
    Outcome outcome = co_await update_head(context, state, update, history_id, is_durable, frees_memory);
    if (outcome && outcome.get_version() == 0) {
      co_return Outcome(Status::kOutcomeUnknown,
                        "the commit has taken effect, but the restart of its replicas has lost its generation");
    }
    if (outcome.get_status() != Status::kVersionMismatch) co_return outcome;
    if (outcome.get_version() == 0) co_return std::nullopt;

    const Result<HeadPointer> head = co_await read_head(context, state, /*is_linearizable=*/true);
    if (!head) co_return head.get_outcome();
    const Refusal refusal =
        dataset::apply_head_update(as_byte_span(dataset::encode_stored_object((*head)->head)),
                                   as_byte_span(dataset::encode_stored_object(update)), {history_id})
            .refusal;
    if (refusal == Refusal::kOtherDataset || refusal == Refusal::kExpiredAttempt) co_return std::nullopt;
    if (refusal == Refusal::kMalformed) co_return make_format_failure(state.keys.get_head_key());
    if (refusal == Refusal::kGenerationMismatch) {
      const uint64_t generation = dataset::get_last_generation_number((*head)->head);
      co_return Outcome(Status::kVersionMismatch,
                        "if_generation failed: dataset " + state.name + " has generation " + std::to_string(generation),
                        generation);
    }
    if (refusal == Refusal::kHeadFull) {
      outcome = co_await compact_log(context, state, frees_memory);
      if (!outcome) co_return to_definite_failure(outcome);
    }
  }
}

Task<Outcome> run_attempts(TaskContext& context, TransactionLock& lock, const CommitOptions& options,
                           Maintenance& maintenance) {
  TransactionState& transaction = *lock;
  DatasetState& state = *transaction.dataset;
  dataset::CommitUpdate change{.commit = {.change_list = create_change_list(transaction)},
                               .if_generation = options.if_generation,
                               .retained_generation_count = state.options.retained_generation_count,
                               .collection_interval = state.options.collection_interval,
                               .clears_entries = transaction.clears_entries};
  std::string separate_list = dataset::encode_stored_object(*change.commit.change_list);
  if (separate_list.size() <= kMaxInlineChangeListSize) separate_list.clear();
  if (!separate_list.empty()) change.commit.change_list.reset();
  const Duration timeout = context.get_remaining_time();
  std::optional<Time> first_refusal_time;
  while (true) {
    const Time start_time = read_clock();
    Outcome outcome = co_await write_parts(context, transaction, separate_list, options.durable);
    if (outcome && transaction.has_released_values)
      outcome = co_await verify_uploaded_values(context, transaction, options.durable);
    if (!outcome) co_return outcome;
    change.commit.attempt = *transaction.attempt;
    const dataset::HeadUpdate update{transaction.dataset_id, change};
    lock.set_finished(true);  // Also if an allocation fails while the update is undecided.
    const std::optional<Outcome> decision = co_await append_commit(context, state, update, transaction.history_id,
                                                                   options.durable, only_deletes(transaction));
    if (decision) co_return *decision;
    if (transaction.has_released_values) co_return make_upload_failure(state);
    // The requests of a large attempt renew the default timeout, but a refused attempt is no progress.
    if (!first_refusal_time) first_refusal_time = read_clock();
    if (read_clock() - *first_refusal_time > timeout) {
      co_return Outcome(Status::kTimeout, "garbage collections or deletions of dataset " + state.name +
                                              " ended each attempt of the commit until its timeout");
    }
    abandon_attempt(transaction, maintenance);
    transaction.lease_ttl = kRetryLeaseFactor * (read_clock() - start_time);
    // The next attempt may need the room of these parts. The maintenance repeats a failure.
    if (co_await delete_blobs(context, maintenance.abandoned_keys)) maintenance.abandoned_keys.clear();
  }
}

Task<Outcome> delete_uploaded_values(TaskContext& context, TransactionLock lock) {
  Maintenance maintenance;
  abandon_attempt(*lock, maintenance);
  const Result<uint64_t> count = co_await delete_blobs(context, std::move(maintenance.abandoned_keys));
  co_return count.get_outcome();
}

}  // namespace

Outcome add_change(TransactionState& transaction, std::string_view name, WriteValue value) {
  if (name.empty() || name.size() > dataset::kMaxEntryNameSize) {
    return {Status::kInvalidArgument, "the key has " + std::to_string(name.size()) + " bytes; it must have 1 to " +
                                          std::to_string(dataset::kMaxEntryNameSize)};
  }
  const auto lock = lock_open_transaction(transaction);
  if (!lock) return lock.get_outcome();
  if (transaction.last_part_index == UINT32_MAX)
    return {Status::kResourceExhausted, "a transaction takes at most 4,294,967,295 puts"};
  const uint32_t part_index = value.is_empty() ? 0 : ++transaction.last_part_index;
  const auto size = static_cast<uint32_t>(value.get_size());
  transaction.changes.insert_or_assign(std::string(name), PendingChange{std::move(value), part_index, size});
  return {};
}

Outcome clear_entries(TransactionState& transaction) {
  const auto lock = lock_open_transaction(transaction);
  if (!lock) return lock.get_outcome();
  transaction.changes.clear();
  transaction.clears_entries = true;
  return {};
}

Result<TransactionLock> TransactionLock::lock_transaction(const std::shared_ptr<TransactionState>& transaction) {
  const auto mutex_lock = lock_open_transaction(*transaction);
  if (!mutex_lock) return mutex_lock.get_outcome();
  transaction->phase = Phase::kRunningCall;
  TransactionLock lock;
  lock.transaction_ = transaction;
  return lock;
}

TransactionLock::~TransactionLock() {
  if (!transaction_ || transaction_->fork_depth != StagingArea::get_fork_depth()) return;
  const std::lock_guard lock(transaction_->mutex);
  transaction_->phase = is_finished_ ? Phase::kFinished : Phase::kOpen;
  if (is_finished_) transaction_->changes.clear();
}

void discard_transaction(DaemonConnection& connection, const std::shared_ptr<TransactionState>& transaction) noexcept
    try {
  Result<TransactionLock> lock = TransactionLock::lock_transaction(transaction);
  if (!lock || !transaction->has_released_values) return;
  lock->set_finished(true);
  const auto call = create_task_call({}, delete_uploaded_values, std::move(*lock));
  call->delay_close();
  connection.start_call(call, nullptr);
} catch (const std::exception&) {
  // A garbage collection deletes the values once the lease has expired.
}

Task<Outcome> upload_values(TaskContext& context, TransactionLock lock) {
  TransactionState& transaction = *lock;
  lock.set_finished(true);
  transaction.has_released_values = true;
  transaction.lease_ttl = kUploadLeaseTtl;
  const std::string no_change_list;
  Outcome outcome = co_await write_parts(context, transaction, no_change_list, /*is_durable=*/false);
  // The time for the next call counts from the return of this one.
  if (outcome) outcome = co_await write_lease(context, transaction);
  if (outcome) {
    for (auto& [name, change] : transaction.changes) change.value = {};
    lock.set_finished(false);
  } else {
    Maintenance maintenance;
    abandon_attempt(transaction, maintenance);
    start_maintenance(context.get_scheduler(), transaction.dataset, std::move(maintenance));
  }
  co_return outcome;
}

Task<Result<uint64_t>> commit_transaction(TaskContext& context, TransactionLock lock, CommitOptions options) {
  TransactionState& transaction = *lock;
  lock.set_finished(transaction.has_released_values);
  // A failed allocation may have ended an earlier call, whose change list can still arrive.
  if (!transaction.has_released_values) transaction.attempt.reset();
  Maintenance maintenance;
  const Outcome outcome = co_await run_attempts(context, lock, options, maintenance);
  if (!outcome && outcome.get_status() != Status::kOutcomeUnknown) {
    abandon_attempt(transaction, maintenance);
    lock.set_finished(transaction.has_released_values);
  }
  release_lease(transaction, maintenance);
  maintenance.compacts_log = outcome && outcome.get_version() % kCommitsPerCompaction == 0;
  start_maintenance(context.get_scheduler(), transaction.dataset, std::move(maintenance));
  if (!outcome) co_return outcome;
  co_return Result<uint64_t>(outcome.get_version(), outcome.get_version());
}

}  // namespace coblob::client
