// Datasets: named maps whose entries change together, and whose past states can be pinned. See docs/datasets.md.
#pragma once

#include "coblob/client.h"

namespace coblob {

namespace client {
class EntryTable;
struct DatasetAccess;
struct DatasetState;
struct SnapshotState;
struct TransactionState;
}  // namespace client

struct SnapshotOptions {
  std::string pin;                     // If not empty, selects the generation of this pin.
  std::optional<uint64_t> generation;  // Selects this generation, which the dataset or pin must retain.
  bool linearizable = false;           // Returns the current generation only once no node can return an older one.
  Timeout timeout;
};

struct PinOptions {
  std::optional<uint64_t> generation;  // A retained generation. The default is the current one.
  Timeout timeout;
};

struct CommitOptions {
  std::optional<uint64_t> if_generation;  // The commit fails with kVersionMismatch unless this generation is current.
  Timeout timeout;
  bool durable = false;  // As in WriteOptions. The values reach the disks before the commit takes effect.
};

struct DatasetEntry {
  std::string key;
  uint64_t size = 0;
};

struct PinInfo {
  std::string name;
  uint64_t generation = 0;
  std::chrono::nanoseconds ttl{};  // The remaining time to live.
};

// One generation of a dataset. It is immutable and cheap to copy, threads may share it, and it works until its Client
// closes. A default-constructed or moved-from one can only be assigned to or destroyed.
class DatasetSnapshot {
 public:
  // A dataset without a commit has the empty generation 0. Each commit adds 1, or more if the dataset may have lost
  // commits or been deleted, so that no number is used twice.
  COBLOB_API uint64_t generation() const;

  // Returns the value that key has in this generation, or kNotFound. A cached read makes no system call.
  // Fails with kSnapshotExpired if the value has been deleted because the generation is neither retained nor pinned.
  COBLOB_API Result<View> get(std::string_view key, Timeout timeout = {}) const;
  // As the methods of Client with these names.
  COBLOB_API std::vector<Result<View>> get_many(std::span<const std::string_view> keys, Timeout timeout = {}) const;
  COBLOB_API std::vector<Result<View>> get_many_uncached(std::span<const std::string_view> keys,
                                                         Timeout timeout = {}) const;

  // Returns the entries whose keys start with prefix, in byte order. Never blocks.
  COBLOB_API std::vector<DatasetEntry> list(std::string_view prefix = {}) const;

 private:
  friend struct client::DatasetAccess;
  std::shared_ptr<client::DaemonConnection> connection_;
  std::shared_ptr<const client::SnapshotState> state_;
  const client::EntryTable* table_ = nullptr;  // Part of state_.
};

// Changes to one dataset that take effect together. Destroying it uncommitted has no effect on the dataset. Its methods
// are thread-safe, and fail with kInvalidArgument during and after a commit. A forked child must begin its own.
class Transaction {
 public:
  // A key has 1 to 1,024 bytes. The last change of a key counts. put copies value.
  COBLOB_API Outcome put(std::string_view key, std::span<const std::byte> value) const;
  Outcome put(std::string_view key, std::string_view value) const { return put(key, std::as_bytes(std::span(value))); }
  // Like put, so buffer can be refilled once it returns.
  COBLOB_API Outcome publish(std::string_view key, const Buffer& buffer) const;
  // Has no effect on an absent entry.
  COBLOB_API Outcome remove(std::string_view key) const;
  // Deletes all entries that the dataset has at the time of the commit, and discards the changes so far.
  COBLOB_API Outcome clear() const;

  // Stores the values so far, still invisibly, and frees their memory in this process. A transaction needs it only for
  // more than 4 GiB. Afterwards, any failure ends the transaction, and so can Dataset::collect_garbage, an accepted
  // data loss, or a minute without another call of this method or commit. Its destruction deletes the uploaded values.
  COBLOB_API Outcome upload_values(Timeout timeout = {}) const;

  // Returns the new generation, once no node can return an older one. Commits conflict only through if_generation, and
  // the version of that failure is the current generation. Every status but kOk and kOutcomeUnknown means that the
  // commit never takes effect, and that it may be repeated.
  COBLOB_API Result<uint64_t> commit(const CommitOptions& options = {}) const;

 private:
  friend struct client::DatasetAccess;
  std::shared_ptr<client::DaemonConnection> connection_;
  std::shared_ptr<client::TransactionState> state_;
};

// The result of Client::open_dataset. It is cheap to copy, its methods are thread-safe, and it works until its Client
// closes. A default-constructed or moved-from one can only be assigned to or destroyed.
class Dataset {
 public:
  COBLOB_API const std::string& get_name() const;

  COBLOB_API Transaction begin_transaction() const;

  // By default returns the current generation: that of each commit that has returned, or a newer one. Fails with
  // kSnapshotExpired if options.pin does not exist, or options.generation is no longer retained. With both options, it
  // returns that generation if either the pin or the dataset retains it.
  COBLOB_API Result<DatasetSnapshot> get_snapshot(const SnapshotOptions& options = {}) const;
  // Waits until the current generation exceeds known_generation and returns it, or kTimeout.
  COBLOB_API Result<DatasetSnapshot> wait_for_change(uint64_t known_generation, Timeout timeout = {}) const;

  // Retains a generation for ttl, under a name of 1 to 256 bytes that any client can pass to get_snapshot. Fails with
  // kVersionMismatch if the pin exists.
  COBLOB_API Result<DatasetSnapshot> pin_snapshot(std::string_view pin, std::chrono::nanoseconds ttl,
                                                  const PinOptions& options = {}) const;
  // Restarts the time to live. Fails with kSnapshotExpired if the pin does not exist.
  COBLOB_API Outcome renew_pin(std::string_view pin, std::chrono::nanoseconds ttl, Timeout timeout = {}) const;
  // Returns kNotFound if the pin does not exist.
  COBLOB_API Outcome delete_pin(std::string_view pin, Timeout timeout = {}) const;
  // In byte order of the names.
  COBLOB_API Result<std::vector<PinInfo>> list_pins(Timeout timeout = {}) const;

  // Deletes at once all that neither a pin nor the last retained_generation_count generations need, and returns the
  // number of deleted blobs. Commits do this by themselves, so only a dataset without further commits needs it.
  COBLOB_API Result<uint64_t> collect_garbage(Timeout timeout = {}) const;

 private:
  friend struct client::DatasetAccess;
  std::shared_ptr<client::DaemonConnection> connection_;
  std::shared_ptr<client::DatasetState> state_;
  std::shared_ptr<Subscription> subscription_;
};

}  // namespace coblob
