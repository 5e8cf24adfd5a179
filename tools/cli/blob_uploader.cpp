#include "cli/blob_uploader.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

namespace coblob::cli {
namespace {

// journal/export.md has the measurements behind these values. One write is always admitted.
constexpr uint64_t kMaxPendingWriteCount = 2048;
constexpr uint64_t kMaxPendingWriteSize = 32 << 20;
constexpr uint64_t kResumeWriteCount = kMaxPendingWriteCount * 3 / 4;
constexpr std::chrono::milliseconds kWriteRetryDelay{10};
constexpr std::chrono::milliseconds kMaxExpiryDelay{500};
constexpr size_t kMaxCorrectionBatchLength = 64;
constexpr uint64_t kInitialCorrectionBatchSize = 64 << 10;
constexpr uint64_t kMaxCorrectionBatchSize = 1 << 20;

}  // namespace

BlobUploader::BlobUploader(const ConnectionOptions& connection, ExistingKeyPolicy policy)
    : policy_(policy), timeout_(connection.client.timeout), client_(connect_client(connection)) {
  // A full memory.staging would make the node refuse the writes of its workers too.
  const auto status = nlohmann::json::parse(*check_outcome(client_.run_admin_command("status_summary")));
  const uint64_t staging_size = status.at("memory").at("staging").at("limit_bytes");
  max_pending_size_ = std::min(kMaxPendingWriteSize, staging_size / 2);
}

void BlobUploader::start_write(IndexEntry entry, std::string value, std::chrono::system_clock::time_point export_time) {
  const auto write = std::make_shared<Write>(Write{std::move(entry), std::move(value), export_time});
  Lock lock(mutex_);
  const auto has_room = [&](uint64_t max_count) {
    return pending_.blob_count == 0 ||
           (pending_.blob_count < max_count && pending_.size + write->entry.size <= max_pending_size_);
  };
  if (!has_room(kMaxPendingWriteCount)) write_finished_.wait(lock, [&] { return has_room(kResumeWriteCount); });
  if (!refused_writes_.empty() || !delayed_writes_.empty() || uncompared_writes_.size() >= kMaxPendingWriteCount ||
      uncompared_size_ >= max_pending_size_) {
    drain_writes(lock);
  }
  std::ignore = check_outcome(report_.first_failure);
  write->start_time = std::chrono::steady_clock::now();
  const std::optional<WriteOptions> options = make_options(*write);
  if (!options) {
    ++report_.expired_count;
    return;
  }
  pending_.add_blob(write->entry.size);
  lock.unlock();
  const Outcome outcome = client_.put_async(write->entry.key, std::as_bytes(std::span(write->value)),
                                            std::bind_front(&BlobUploader::handle_reply, this, write), *options);
  if (!outcome) handle_reply(write, outcome);
}

std::optional<WriteOptions> BlobUploader::make_options(const Write& write) const {
  WriteOptions options{.if_absent = policy_ != ExistingKeyPolicy::kOverwrite};
  if (write.entry.ttl.count() == 0) return options;
  options.ttl =
      write.entry.ttl - std::max<std::chrono::nanoseconds>(std::chrono::system_clock::now() - write.export_time, {});
  return options.ttl.count() > 0 ? std::optional(options) : std::nullopt;
}

BlobUploader::Report BlobUploader::finish_writes() {
  Lock lock(mutex_);
  drain_writes(lock);
  return report_;
}

void BlobUploader::handle_reply(const std::shared_ptr<Write>& write, const Outcome& outcome) {
  const Lock lock(mutex_);
  --pending_.blob_count;
  pending_.size -= write->entry.size;
  if (outcome.get_status() == Status::kResourceExhausted) {
    refused_writes_.push_back(write);
  } else {
    record_outcome(write, outcome);
  }
  if (pending_.blob_count < kResumeWriteCount) write_finished_.notify_one();
}

void BlobUploader::record_outcome(const std::shared_ptr<Write>& write, const Outcome& outcome) {
  if (outcome) {
    report_.stored.add_blob(write->entry.size);
    if (write->entry.ttl.count() != 0 && std::chrono::steady_clock::now() - write->start_time > kMaxExpiryDelay) {
      write->existing_version = outcome.get_version();
      delayed_writes_.push_back(write);
    }
  } else if (outcome.get_status() != Status::kVersionMismatch) {
    record_failure(*write, outcome);
  } else if (policy_ == ExistingKeyPolicy::kKeep) {
    ++report_.kept_count;
  } else {
    write->existing_version = outcome.get_version();
    uncompared_writes_.push_back(write);
    uncompared_size_ += write->entry.size;
  }
}

void BlobUploader::record_failure(const Write& write, const Outcome& outcome) {
  if (!report_.first_failure.is_ok()) return;
  report_.first_failure = {outcome.get_status(), fmt::format("cannot store key \"{}\": {}",
                                                             absl::CHexEscape(write.entry.key), outcome.get_message())};
}

// Repeating the refused writes one at a time also relieves the node that refused them.
void BlobUploader::drain_writes(Lock& lock) {
  write_finished_.wait(lock, [&] { return pending_.blob_count == 0; });
  while (!refused_writes_.empty() || !uncompared_writes_.empty()) {
    for (const std::shared_ptr<Write>& write : std::exchange(refused_writes_, {})) {
      if (report_.first_failure.is_ok()) repeat_write(write);
    }
    compare_existing_values();
  }
  correct_expiries();
}

void BlobUploader::repeat_write(const std::shared_ptr<Write>& write) {
  const auto start_time = std::chrono::steady_clock::now();
  while (const std::optional<WriteOptions> options = make_options(*write)) {
    write->start_time = std::chrono::steady_clock::now();
    const Outcome outcome = client_.put(write->entry.key, write->value, *options);
    const bool has_timed_out = std::chrono::steady_clock::now() - start_time >= timeout_;
    if (outcome.get_status() != Status::kResourceExhausted || has_timed_out) return record_outcome(write, outcome);
    std::this_thread::sleep_for(kWriteRetryDelay);
  }
  ++report_.expired_count;
}

void BlobUploader::compare_existing_values() {
  const std::vector<std::shared_ptr<Write>> writes = std::exchange(uncompared_writes_, {});
  uncompared_size_ = 0;
  if (!report_.first_failure.is_ok()) return;
  std::vector<std::string_view> keys;
  keys.reserve(writes.size());
  for (const std::shared_ptr<Write>& write : writes) keys.push_back(write->entry.key);
  std::vector<Result<View>> views = client_.get_many_uncached(keys);
  for (size_t index = 0; index < writes.size(); ++index) {
    const Write& write = *writes[index];
    Result<View>& view = views[index];
    if (view.get_version() < write.existing_version) {
      view = read_uncached_blob(client_, write.entry.key);
    }
    if (view.get_status() == Status::kNotFound) {
      refused_writes_.push_back(writes[index]);
    } else if (!view) {
      return record_failure(write, view);
    } else if (view->get_text() == write.value) {
      ++report_.kept_count;
    } else if (++report_.conflict_count == 1 || write.entry.key < report_.first_conflict_key) {
      report_.first_conflict_key = write.entry.key;
    }
  }
}

// A time to live starts when the owner orders the put, so the wait of a put delays the expiry. A failure here does not
// fail the import, because the blobs are stored. It ends the corrections, which could otherwise each take a timeout.
// The corrections of a batch overlap their round trips, in threads because stat has no asynchronous form. The size of
// the next batch is scaled so that its puts take half of kMaxExpiryDelay, or they would be late themselves.
void BlobUploader::correct_expiries() {
  const std::vector<std::shared_ptr<Write>> writes = std::exchange(delayed_writes_, {});
  uint64_t max_batch_size = kInitialCorrectionBatchSize;
  size_t index = 0;
  for (bool has_failed = false; index < writes.size() && !has_failed;) {
    max_batch_size = std::min({max_batch_size, kMaxCorrectionBatchSize, max_pending_size_});
    std::vector<std::future<Correction>> batch;
    uint64_t batch_size = 0;
    do {
      batch_size += writes[index]->entry.size;
      batch.push_back(std::async(&BlobUploader::correct_expiry, this, std::cref(*writes[index++])));
    } while (index < writes.size() && batch.size() < kMaxCorrectionBatchLength &&
             batch_size + writes[index]->entry.size <= max_batch_size);

    std::chrono::duration<double> max_put_duration{};
    for (std::future<Correction>& future : batch) {
      const auto [status, put_duration] = future.get();
      const bool is_failure =
          status != Status::kOk && status != Status::kNotFound && status != Status::kVersionMismatch;
      if (is_failure || (status == Status::kOk && put_duration > kMaxExpiryDelay)) ++report_.late_expiry_count;
      has_failed |= is_failure;
      max_put_duration = std::max(max_put_duration, put_duration);
    }
    if (max_put_duration.count() > 0) {
      max_batch_size = static_cast<uint64_t>(batch_size * std::min(2.0, kMaxExpiryDelay / 2 / max_put_duration));
    }
  }
  report_.late_expiry_count += writes.size() - index;
}

BlobUploader::Correction BlobUploader::correct_expiry(const Write& write) const {
  const Result<BlobInfo> info = client_.stat(write.entry.key);
  if (!info || info->version != write.existing_version) return {info.get_status()};
  const auto start_time = std::chrono::steady_clock::now();
  const std::optional<WriteOptions> options = make_options(write);
  if (!options) return {client_.remove(write.entry.key, {.if_version = info->version}).get_status()};
  if (info->ttl - options->ttl <= kMaxExpiryDelay) return {Status::kOk};
  const Outcome outcome = client_.put(write.entry.key, write.value, {.if_version = info->version, .ttl = options->ttl});
  return {outcome.get_status(), std::chrono::steady_clock::now() - start_time};
}

}  // namespace coblob::cli
