// The calls of Client that read blobs.
#include "client/connection.h"
#include "client/read_calls.h"
#include "client/read_path.h"
#include "client/read_steps.h"

namespace coblob {
namespace {

using namespace std::chrono_literals;
using client::create_read_request;
using client::DaemonConnection;
using client::Deadline;
using client::is_failure;
using client::ReadPath;
using client::RequestPointer;
using mirror::HashedKey;
using mirror::LookupResult;

mirror::LookupOptions make_lookup_options(const ReadOptions& options, bool is_transient = false) {
  return {.min_version = options.min_version, .is_linearizable = options.linearizable, .is_transient = is_transient};
}

Result<View> read_from_daemon(DaemonConnection& connection, std::string_view key, const ReadOptions& options,
                              Deadline& deadline) {
  if (Outcome outcome = ipc::validate_key(key); !outcome) return outcome;
  const RequestPointer request = create_read_request(key, options);
  ++connection.miss_count;
  connection.run_requests({&request, 1}, deadline);
  return take_result(*request);
}

[[gnu::always_inline]] inline Result<View> read_view(const Client& client, HashedKey key, const ReadOptions& options) {
  mirror::PinnedValue value;
  const LookupResult result = ReadPath::find_value(client, key, make_lookup_options(options), value);
  if (result == LookupResult::kFound) [[likely]] {
    return {client::make_pinned_view(value), value.version};
  }
  if (result == LookupResult::kAbsent) return Outcome(Status::kNotFound, value.version);
  return ReadPath::read_after_miss(client, key.text, options);
}

Result<size_t> copy_view(const View& view, std::span<std::byte> destination) {
  if (view.size() > destination.size()) return client::make_capacity_failure(view.size(), destination.size());
  std::copy_n(view.data(), view.size(), destination.data());
  return {view.size(), view.version()};
}

[[gnu::noinline, gnu::cold]] Result<size_t> copy_after_miss(const Client& client, std::string_view key,
                                                            std::span<std::byte> destination,
                                                            const ReadOptions& options) {
  const Result<View> view = ReadPath::read_after_miss(client, key, options);
  if (!view) return view.get_outcome();
  return copy_view(*view, destination);
}

[[gnu::always_inline]] inline Result<size_t> read_copy(const Client& client, HashedKey key,
                                                       std::span<std::byte> destination, const ReadOptions& options) {
  mirror::PinnedValue value;
  const LookupResult result = ReadPath::find_value(client, key, make_lookup_options(options, true), value);
  if (result == LookupResult::kFound) [[likely]] {
    return copy_view(client::make_pinned_view(value), destination);
  }
  if (result == LookupResult::kAbsent) return Outcome(Status::kNotFound, value.version);
  return copy_after_miss(client, key.text, destination, options);
}

// Releases or reuses the views of earlier_results, which is empty or has an element for each key.
std::vector<Result<View>> read_batch(const Client& client, DaemonConnection& connection,
                                     std::span<const std::string_view> keys, const ReadOptions& options,
                                     Deadline& deadline, bool bypasses_cache = false,
                                     std::span<Result<View>> earlier_results = {}) {
  std::vector<Result<View>> results;
  results.reserve(keys.size());
  std::vector<RequestPointer> requests;
  std::vector<size_t> missed_indexes;
  const mirror::MirrorReader& reader = ReadPath::refresh_reader(client);
  std::array<HashedKey, mirror::MirrorReader::kPrefetchBatchSize> batch;
  for (size_t start = 0; start < keys.size(); start += batch.size()) {
    const std::span hashed_keys(batch.data(), std::min(batch.size(), keys.size() - start));
    for (size_t index = 0; index < hashed_keys.size(); ++index) {
      hashed_keys[index] = ReadPath::make_hashed_key(keys[start + index]);
    }
    reader.prefetch_values(hashed_keys);
    for (const HashedKey& key : hashed_keys) {
      View earlier_view =
          earlier_results.empty() ? View() : client::keep_private_copy(std::move(*earlier_results[results.size()]));
      mirror::PinnedValue value;
      if (ReadPath::find_value(client, key, make_lookup_options(options), value) == LookupResult::kFound) [[likely]] {
        results.emplace_back(client::make_pinned_view(value), value.version);
        continue;
      }
      results.push_back(ReadPath::read_mirror(client, key, options, &earlier_view));
      if (!is_failure(results.back())) continue;
      missed_indexes.push_back(results.size() - 1);
      requests.push_back(create_read_request(key.text, options));
      std::get<ipc::ReadRequest>(requests.back()->body).operation.bypasses_cache = bypasses_cache;
    }
  }
  if (requests.empty()) return results;
  connection.miss_count += requests.size();
  connection.run_requests(requests, deadline);
  for (size_t index = 0; index < requests.size(); ++index)
    results[missed_indexes[index]] = take_result(*requests[index]);
  return results;
}

// Unlike a blocking read, a WaitCall fetches an uncached key even if no time remains, so that a later wait finds it.
Result<View> finish_short_wait(const Client& client, KnownVersion key, const Deadline& deadline) {
  const auto call =
      std::make_shared<client::WaitCall>(std::span(&key, 1), std::max(deadline.get_time() - read_clock(), 0ns));
  if (const Outcome& outcome = client::run_call(client, call); !outcome) return outcome;
  KeyChange change = std::move(call->take_changes().front());
  if (change.is_deleted) return Outcome(Status::kNotFound, change.version);
  return {std::move(change.view), change.version};
}

}  // namespace

mirror::MirrorReader& ReadPath::refresh_reader(const Client& client) {
  mirror::MirrorReader& reader = client.connection_->get_reader();
  // A store of the same pointer would take the cache line from the other reading threads.
  if (client.reader_.load(std::memory_order_relaxed) != &reader) client.reader_ = &reader;
  if (client.header_.load(std::memory_order_relaxed) != &reader.get_header()) client.header_ = &reader.get_header();
  return reader;
}

[[gnu::flatten]] Result<View> ReadPath::read_mirror(const Client& client, HashedKey key, const ReadOptions& options,
                                                    View* earlier_view) {
  mirror::PinnedValue value;
  const LookupResult result = find_value(client, key, make_lookup_options(options), value);
  if (result == LookupResult::kPinRefused) [[unlikely]] {
    auto& reader = *static_cast<mirror::MirrorReader*>(client.reader_.load());
    return client::copy_cached_value(reader, key, make_lookup_options(options), earlier_view);
  }
  return client::make_lookup_result(result, value);
}

[[gnu::noinline, gnu::cold]] Result<View> ReadPath::read_after_miss(const Client& client, std::string_view key,
                                                                    const ReadOptions& options) {
  refresh_reader(client);
  Result<View> cached = read_mirror(client, make_hashed_key(key), options);
  if (!is_failure(cached)) return cached;
  Deadline deadline = client.connection_->create_deadline(options.timeout);
  Result<View> result = read_from_daemon(*client.connection_, key, options, deadline);
  refresh_reader(client);
  return result;
}

KeyHandle::KeyHandle(std::string_view key) : hash_(ReadPath::make_hashed_key(key).hash) {
  static_assert(sizeof(KeyHandle) == mirror::kCacheLineSize);
  if (key.size() > short_key_.size()) {
    long_key_ = std::make_shared<const std::string>(key);
  } else {
    short_key_size_ = key.copy(short_key_.data(), key.size());
  }
}

[[gnu::hot, gnu::flatten]] Result<View> Client::get(std::string_view key, const ReadOptions& options) const {
  return read_view(*this, ReadPath::make_hashed_key(key), options);
}

[[gnu::hot, gnu::flatten]] Result<View> Client::get(const KeyHandle& key, const ReadOptions& options) const {
  return read_view(*this, ReadPath::make_hashed_key(key), options);
}

Result<View> Client::get_cached(std::string_view key, const ReadOptions& options) const {
  Result<View> result = ReadPath::read_mirror(*this, ReadPath::make_hashed_key(key), options);
  if (!is_failure(result)) return result;
  if (Outcome outcome = ipc::validate_key(key); !outcome) return outcome;
  connection_->connect_after_fork();
  ReadPath::refresh_reader(*this);
  return result;
}

[[gnu::flatten]] Result<size_t> Client::get_into(std::string_view key, std::span<std::byte> destination,
                                                 const ReadOptions& options) const {
  return read_copy(*this, ReadPath::make_hashed_key(key), destination, options);
}

[[gnu::flatten]] Result<size_t> Client::get_into(const KeyHandle& key, std::span<std::byte> destination,
                                                 const ReadOptions& options) const {
  return read_copy(*this, ReadPath::make_hashed_key(key), destination, options);
}

std::vector<Result<View>> Client::get_many(std::span<const std::string_view> keys, const ReadOptions& options) const {
  Deadline deadline = connection_->create_deadline(options.timeout);
  return read_batch(*this, *connection_, keys, options, deadline);
}

std::vector<Result<View>> Client::get_many_uncached(std::span<const std::string_view> keys, Timeout timeout) const {
  Deadline deadline = connection_->create_deadline(timeout);
  return read_batch(*this, *connection_, keys, {}, deadline, /*bypasses_cache=*/true);
}

Result<std::vector<Result<View>>> Client::get_snapshot(std::span<const std::string_view> keys, Timeout timeout) const {
  Deadline deadline = connection_->create_deadline(timeout);
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  client::SnapshotCheck check;
  std::vector<Result<View>> results;
  while (true) {
    results =
        read_batch(*this, *connection_, keys, {.linearizable = true}, deadline, /*bypasses_cache=*/false, results);
    if (const std::optional<Outcome> outcome = check.check_pass(results)) {
      if (!*outcome) return *outcome;
      return results;
    }
    deadline.check_interruption();
    if (check.has_seen_change() && deadline.has_expired()) {
      return client::SnapshotCheck::describe_expiry(deadline.describe_expiry());
    }
  }
}

Outcome Client::prefetch(std::span<const std::string_view> keys) const {
  ReadPath::refresh_reader(*this);
  std::vector<RequestPointer> requests;
  for (const std::string_view key : keys) {
    mirror::PinnedValue value;
    const LookupResult result =
        ReadPath::find_value(*this, ReadPath::make_hashed_key(key), {.is_transient = true}, value);
    if (result == LookupResult::kFound) mirror::release_pin(value.pin);
    if (result == LookupResult::kMiss) requests.push_back(create_read_request(key, {}, true));
  }
  return connection_->start_requests(requests, {});
}

Result<View> Client::wait_for_change(std::string_view key, uint64_t known_version, Timeout timeout) const {
  Deadline deadline = connection_->create_deadline(timeout);
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  const HashedKey hashed_key = ReadPath::make_hashed_key(key);
  while (true) {
    mirror::MirrorReader& reader = ReadPath::refresh_reader(*this);
    const uint32_t change_count = reader.get_change_count(hashed_key.hash);
    Duration wait_limit = reader.get_lease_deadline(hashed_key.hash) - read_clock();
    {
      Result<View> result = ReadPath::read_mirror(*this, hashed_key, {});
      if (is_failure(result)) {
        if (deadline.get_time() - read_clock() < client::kMaxReplyMargin && !deadline.is_interrupted() &&
            !connection_->is_in_callback()) {
          return finish_short_wait(*this, {key, known_version}, deadline);
        }
        result = read_from_daemon(*connection_, key, {}, deadline);
        wait_limit = client::kUncachedPollInterval;
      }
      if (client::has_changed(result, known_version)) return result;
    }
    if (deadline.has_expired()) {
      return Outcome(Status::kTimeout, std::string(deadline.describe_expiry()) + " before the key changed");
    }
    reader.wait_for_change(hashed_key.hash, change_count, std::clamp(wait_limit, 0ns, deadline.get_sleep_limit()));
    deadline.check_interruption();
  }
}

}  // namespace coblob
