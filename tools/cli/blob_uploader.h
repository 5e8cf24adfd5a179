#pragma once

#include <condition_variable>
#include <mutex>

#include "cli/blob_archive.h"
#include "cli/connection.h"

namespace coblob::cli {

// What an import does with a key that is present.
enum class ExistingKeyPolicy : uint8_t { kCompare, kKeep, kOverwrite };

// Stores a stream of blobs with a bounded amount of unfinished writes, and repeats those that a busy node refuses.
class BlobUploader {
 public:
  struct Report {
    BlobTotals stored;
    uint64_t kept_count = 0;  // Present keys that are unchanged, without the conflicts.
    uint64_t expired_count = 0;
    uint64_t conflict_count = 0;  // Present keys in which kCompare has found another value.
    std::string first_conflict_key;
    Outcome first_failure;  // Its message names the key.
  };

  BlobUploader(const ConnectionOptions& connection, ExistingKeyPolicy policy);

  // Waits for room. Throws StatusError if an earlier write has failed.
  void start_write(IndexEntry entry, std::string value, std::chrono::system_clock::time_point ttl_start_time);
  // More writes may follow.
  Report finish_writes();

 private:
  struct Write {
    IndexEntry entry;
    std::string value;
    std::chrono::system_clock::time_point ttl_start_time;
    uint64_t existing_version = 0;
  };
  using Lock = std::unique_lock<std::mutex>;

  // Returns nullopt if the blob of write has no time to live.
  static std::optional<std::chrono::system_clock::time_point> get_expiry_time(const Write& write);
  static bool has_expired(const Write& write);
  // Runs callback once, in this thread if the put cannot start.
  void start_put(const Write& write, const Client::WriteCallback& callback) const;
  void handle_reply(const std::shared_ptr<Write>& write, const Outcome& outcome);
  void record_outcome(const std::shared_ptr<Write>& write, const Outcome& outcome);
  void drain_writes(Lock& lock);
  void record_failure(const Write& write, const Outcome& outcome);
  void repeat_write(const std::shared_ptr<Write>& write);
  void compare_existing_values();

  ExistingKeyPolicy policy_;
  std::chrono::nanoseconds timeout_;
  uint64_t max_pending_size_ = 0;

  std::mutex mutex_;
  std::condition_variable write_finished_;
  BlobTotals pending_;
  std::vector<std::shared_ptr<Write>> refused_writes_;
  std::vector<std::shared_ptr<Write>> uncompared_writes_;  // Their keys are present.
  uint64_t uncompared_size_ = 0;
  Report report_;

  Client client_;  // Last, because its destructor runs the remaining callbacks.
};

}  // namespace coblob::cli
