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

bool lacks_room(const Outcome& outcome) {
  return outcome.get_status() == Status::kOutOfMemory || outcome.get_status() == Status::kQuotaExceeded;
}

}  // namespace

BlobUploader::BlobUploader(const ConnectionOptions& connection, ExistingKeyPolicy policy)
    : policy_(policy), timeout_(connection.client.timeout), client_(connect_client(connection)) {
  // A full memory.staging would make the node refuse the writes of its workers too.
  const auto status = nlohmann::json::parse(*check_outcome(client_.run_admin_command("status_summary")));
  const uint64_t staging_size = status.at("memory").at("staging").at("limit_bytes");
  max_pending_size_ = std::min(kMaxPendingWriteSize, staging_size / 2);
}

void BlobUploader::start_write(IndexEntry entry, std::string value,
                               std::chrono::system_clock::time_point ttl_start_time) {
  const auto write = std::make_shared<Write>(Write{std::move(entry), std::move(value), ttl_start_time});
  Lock lock(mutex_);
  const auto has_room = [&](uint64_t max_count) {
    return pending_.blob_count == 0 ||
           (pending_.blob_count < max_count && pending_.size + write->entry.size <= max_pending_size_);
  };
  if (!has_room(kMaxPendingWriteCount)) write_finished_.wait(lock, [&] { return has_room(kResumeWriteCount); });
  if (!refused_writes_.empty() || uncompared_writes_.size() >= kMaxPendingWriteCount ||
      uncompared_size_ >= max_pending_size_) {
    drain_writes(lock);
  }
  std::ignore = check_outcome(report_.first_failure);
  if (has_expired(*write)) {
    ++report_.expired_count;
    return;
  }
  pending_.add_blob(write->entry.size);
  lock.unlock();
  start_put(*write, std::bind_front(&BlobUploader::handle_reply, this, write));
}

std::optional<std::chrono::system_clock::time_point> BlobUploader::get_expiry_time(const Write& write) {
  if (write.entry.ttl.count() == 0) return std::nullopt;
  return write.ttl_start_time +
         std::min(write.entry.ttl, std::chrono::system_clock::time_point::max() - write.ttl_start_time);
}

bool BlobUploader::has_expired(const Write& write) {
  const auto expiry_time = get_expiry_time(write);
  return expiry_time && *expiry_time <= std::chrono::system_clock::now();
}

void BlobUploader::start_put(const Write& write, const Client::WriteCallback& callback) const {
  const WriteOptions options{.if_absent = policy_ != ExistingKeyPolicy::kOverwrite,
                             .evictable = write.entry.is_evictable};
  const auto value = std::as_bytes(std::span(write.value));
  const auto expiry_time = get_expiry_time(write);
  const Outcome outcome = expiry_time
                              ? client_.put_expiring_async(write.entry.key, value, *expiry_time, callback, options)
                              : client_.put_async(write.entry.key, value, callback, options);
  if (!outcome) callback(outcome);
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
  if (outcome.get_status() == Status::kResourceExhausted ||
      (lacks_room(outcome) && policy_ != ExistingKeyPolicy::kOverwrite)) {
    refused_writes_.push_back(write);
  } else {
    record_outcome(write, outcome);
  }
  if (pending_.blob_count < kResumeWriteCount) write_finished_.notify_one();
}

void BlobUploader::record_outcome(const std::shared_ptr<Write>& write, const Outcome& outcome) {
  if (outcome) {
    report_.stored.add_blob(write->entry.size);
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
}

void BlobUploader::repeat_write(const std::shared_ptr<Write>& write) {
  const auto start_time = std::chrono::steady_clock::now();
  while (!has_expired(*write)) {
    const auto reply = std::make_shared<std::promise<Outcome>>();
    start_put(*write, [reply](const Outcome& outcome) { reply->set_value(outcome); });
    Outcome outcome = reply->get_future().get();
    // The owner needs room for a value before it evaluates the condition, but an existing key is not written.
    if (lacks_room(outcome) && policy_ != ExistingKeyPolicy::kOverwrite) {
      if (const Result<BlobInfo> info = client_.stat(write->entry.key))
        outcome = Outcome(Status::kVersionMismatch, info->version);
    }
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

}  // namespace coblob::cli
