// The public classes. Each blocking method runs a coroutine that coblob.asyncio also awaits.
#include "client/datasets/dataset.h"

#include "client/connection.h"
#include "client/datasets/maintenance.h"
#include "client/datasets/pins.h"
#include "client/datasets/snapshots.h"
#include "client/datasets/transactions.h"
#include "client/subscription_calls.h"
#include "client/view.h"

namespace coblob {
namespace {

using client::DatasetAccess;

template <typename T>
T run_task_call(client::DaemonConnection& connection, const client::TaskCallPointer<T>& call) {
  connection.run_call(call);
  return call->take_result();
}

Result<DatasetSnapshot> convert_snapshot(const Dataset& dataset, Result<client::SnapshotPointer> snapshot) {
  if (!snapshot) return snapshot.get_outcome();
  const uint64_t generation = (*snapshot)->generation->number;
  return {DatasetAccess::create_snapshot(dataset, std::move(*snapshot)), generation};
}

[[gnu::noinline]] std::vector<Result<View>> read_through_call(const DatasetSnapshot& snapshot,
                                                              std::span<const std::string_view> names,
                                                              bool bypasses_cache, Timeout timeout) {
  Result<std::vector<Result<View>>> results =
      run_task_call(DatasetAccess::get_connection(snapshot),
                    create_task_call(timeout, client::read_entries, DatasetAccess::get_state(snapshot),
                                     std::vector<std::string>(names.begin(), names.end()), bypasses_cache));
  while (results->size() < names.size()) results->emplace_back(results.get_outcome());
  return std::move(*results);
}

// The copies of a Transaction share it. No call does, so it never ends under the mutex of the connection.
struct TransactionOwner {
  std::shared_ptr<client::DaemonConnection> connection;
  std::shared_ptr<client::TransactionState> state;

  ~TransactionOwner() {
    if (state) discard_transaction(*connection, state);
  }
};

Outcome validate_dataset(std::string_view name, const DatasetOptions& options) {
  if (!dataset::is_valid_dataset_name(name)) {
    return {Status::kInvalidArgument, "the dataset name has " + std::to_string(name.size()) +
                                          " bytes; it must have 1 to " + std::to_string(dataset::kMaxDatasetNameSize) +
                                          ", and no path component .dataset after its first"};
  }
  if (options.retained_generation_count == 0)
    return {Status::kInvalidArgument, "retained_generation_count is 0; it must be at least 1"};
  const Duration interval = options.collection_interval.value_or(dataset::kMinCollectionInterval);
  if (interval < dataset::kMinCollectionInterval || interval > dataset::kMaxCollectionInterval) {
    return {Status::kInvalidArgument,
            "collection_interval is " + std::to_string(interval.count()) + " ns; it must be from 10 ms to 24 hours"};
  }
  return {};
}

}  // namespace

namespace client {

Result<Dataset> DatasetAccess::create_dataset(const Client& client, std::string_view name,
                                              const DatasetOptions& options) {
  if (Outcome outcome = validate_dataset(name, options); !outcome) return outcome;
  Dataset dataset;
  dataset.connection_ = ClientAccess::get_connection(client).shared_from_this();
  dataset.state_ = std::make_shared<DatasetState>(name, options);
  if (options.subscribe) {
    dataset.subscription_ = std::make_shared<Subscription>(
        SubscriptionAccess::create_subscription(client, dataset.state_->keys.get_prefix()));
    SubscriptionAccess::get_call(*dataset.subscription_)->discard_events();
  }
  return dataset;
}

TaskCallPointer<Outcome> DatasetAccess::create_subscribe_call(const Dataset& dataset) {
  const Timeout timeout = dataset.state_->options.timeout;
  return create_task_call(timeout, subscribe_to_dataset, dataset.state_,
                          std::make_shared<SubscribeCall>(*dataset.subscription_, timeout));
}

DatasetSnapshot DatasetAccess::create_snapshot(const Dataset& dataset, SnapshotPointer state) {
  DatasetSnapshot snapshot;
  snapshot.connection_ = dataset.connection_;
  snapshot.table_ = &state->generation->table;
  snapshot.state_ = std::move(state);
  return snapshot;
}

Transaction DatasetAccess::create_transaction(const Dataset& dataset) {
  const auto owner = std::make_shared<TransactionOwner>();
  owner->connection = dataset.connection_;
  owner->state = std::make_shared<TransactionState>(dataset.state_);
  Transaction transaction;
  transaction.connection_ = {owner, owner->connection.get()};
  transaction.state_ = owner->state;
  return transaction;
}

[[gnu::hot, gnu::flatten]] Result<View> DatasetAccess::get_cached_entry(const DatasetSnapshot& snapshot,
                                                                        std::string_view name) {
  const TableEntry* entry = snapshot.table_->find_entry(name);
  if (entry == nullptr) return Outcome(Status::kNotFound);
  mirror::MirrorReader& reader = snapshot.connection_->get_reader();
  const mirror::HashedKey key{entry->key, entry->key_hash};
  mirror::prefetch_from_thread_state(key.hash);
  mirror::prefetch_hinted_value(reader.get_header(), key);
  mirror::PinnedValue value;
  if (reader.find_value(key, {}, value) != mirror::LookupResult::kFound) [[unlikely]]
    return Outcome(Status::kUnavailable);
  return {make_pinned_view(value), value.version};
}

}  // namespace client

Result<Dataset> Client::open_dataset(std::string_view name, const DatasetOptions& options) const {
  Result<Dataset> dataset = DatasetAccess::create_dataset(*this, name, options);
  if (!dataset || !options.subscribe) return dataset;
  if (Outcome outcome = run_task_call(*connection_, DatasetAccess::create_subscribe_call(*dataset)); !outcome)
    return outcome;
  return dataset;
}

const std::string& Dataset::get_name() const { return state_->name; }

Transaction Dataset::begin_transaction() const { return DatasetAccess::create_transaction(*this); }

Result<DatasetSnapshot> Dataset::get_snapshot(const SnapshotOptions& options) const {
  const auto call = create_task_call(options.timeout, client::get_snapshot, state_, options, std::nullopt);
  return convert_snapshot(*this, run_task_call(*connection_, call));
}

Result<DatasetSnapshot> Dataset::wait_for_change(uint64_t known_generation, Timeout timeout) const {
  const auto call = create_task_call(timeout, client::wait_for_change, state_, known_generation);
  return convert_snapshot(*this, run_task_call(*connection_, call));
}

Result<DatasetSnapshot> Dataset::pin_snapshot(std::string_view pin, std::chrono::nanoseconds ttl,
                                              const PinOptions& options) const {
  const auto call =
      create_task_call(options.timeout, client::pin_snapshot, state_, std::string(pin), ttl, options.generation);
  return convert_snapshot(*this, run_task_call(*connection_, call));
}

Outcome Dataset::renew_pin(std::string_view pin, std::chrono::nanoseconds ttl, Timeout timeout) const {
  return run_task_call(*connection_, create_task_call(timeout, client::renew_pin, state_, std::string(pin), ttl));
}

Outcome Dataset::delete_pin(std::string_view pin, Timeout timeout) const {
  return run_task_call(*connection_, create_task_call(timeout, client::delete_pin, state_, std::string(pin)));
}

Result<std::vector<PinInfo>> Dataset::list_pins(Timeout timeout) const {
  return run_task_call(*connection_, create_task_call(timeout, client::list_pins, state_));
}

Result<uint64_t> Dataset::collect_garbage(Timeout timeout) const {
  return run_task_call(*connection_, create_task_call(timeout, client::collect_garbage, state_));
}

uint64_t DatasetSnapshot::generation() const { return state_->generation->number; }

[[gnu::hot]] Result<View> DatasetSnapshot::get(std::string_view key, Timeout timeout) const {
  Result<View> result = DatasetAccess::get_cached_entry(*this, key);
  if (result.get_status() == Status::kUnavailable) [[unlikely]]
    result = std::move(read_through_call(*this, {&key, 1}, /*bypasses_cache=*/false, timeout).front());
  return result;
}

std::vector<Result<View>> DatasetSnapshot::get_many(std::span<const std::string_view> keys, Timeout timeout) const {
  std::vector<Result<View>> results;
  results.reserve(keys.size());
  for (const std::string_view key : keys) {
    results.push_back(DatasetAccess::get_cached_entry(*this, key));
    if (results.back().get_status() != Status::kUnavailable) continue;
    results.pop_back();
    std::ranges::move(read_through_call(*this, keys.subspan(results.size()), /*bypasses_cache=*/false, timeout),
                      std::back_inserter(results));
    break;
  }
  return results;
}

std::vector<Result<View>> DatasetSnapshot::get_many_uncached(std::span<const std::string_view> keys,
                                                             Timeout timeout) const {
  return read_through_call(*this, keys, /*bypasses_cache=*/true, timeout);
}

std::vector<DatasetEntry> DatasetSnapshot::list(std::string_view prefix) const {
  std::vector<DatasetEntry> entries;
  for (const client::TableEntry* entry : table_->get_entries()) {
    if (entry->name.starts_with(prefix)) entries.push_back({entry->name, entry->size});
  }
  std::ranges::sort(entries, {}, &DatasetEntry::key);
  return entries;
}

Outcome Transaction::put(std::string_view key, std::span<const std::byte> value) const {
  Result<client::WriteValue> copy = client::copy_write_value(*connection_, value);
  return copy ? add_change(*state_, key, std::move(*copy)) : copy.get_outcome();
}

Outcome Transaction::publish(std::string_view key, const Buffer& buffer) const {
  Result<client::WriteValue> value = client::share_write_value(*connection_, buffer);
  // The caller may refill the buffer before the commit.
  if (value && value->extent == client::ClientAccess::get_extent(buffer))
    return put(key, {buffer.data(), buffer.size()});
  return value ? add_change(*state_, key, std::move(*value)) : value.get_outcome();
}

Outcome Transaction::remove(std::string_view key) const { return add_change(*state_, key, {}); }

Outcome Transaction::clear() const { return clear_entries(*state_); }

Outcome Transaction::upload_values(Timeout timeout) const {
  Result<client::TransactionLock> lock = client::TransactionLock::lock_transaction(state_);
  if (!lock) return lock.get_outcome();
  return run_task_call(*connection_, create_task_call(timeout, client::upload_values, std::move(*lock)));
}

Result<uint64_t> Transaction::commit(const CommitOptions& options) const {
  Result<client::TransactionLock> lock = client::TransactionLock::lock_transaction(state_);
  if (!lock) return lock.get_outcome();
  return run_task_call(*connection_,
                       create_task_call(options.timeout, client::commit_transaction, std::move(*lock), options));
}

}  // namespace coblob
