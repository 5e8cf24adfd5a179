// The C++ client of coblob. Keys are 1 to 1,024 arbitrary bytes; values are 0 bytes to 256 MiB.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "coblob/detail/mirror_lookup.h"
#include "coblob/export.h"
#include "coblob/policy.h"
#include "coblob/result.h"

namespace coblob {

class Dataset;

namespace client {
class DaemonConnection;
class StagingExtent;
class ReadPath;
class SubscriptionCall;
struct ClientAccess;
struct SubscriptionAccess;
struct ViewAccess;
}  // namespace client

// nullopt selects ClientOptions::timeout. A timeout is not negative; nanoseconds::max() means unlimited.
using Timeout = std::optional<std::chrono::nanoseconds>;

// The tag renames the symbol of connect. Programs that were built without prefault call the untagged one.
struct [[gnu::abi_tag("prefault")]] ClientOptions {
  // Limits connect and is the default of every other call.
  std::chrono::nanoseconds timeout = std::chrono::seconds(10);
  // Called on a blocked calling thread at least every 50 ms, with no lock held. If it returns true, the call ends
  // as if its timeout had expired.
  std::function<bool()> should_interrupt;
  // Limits on unfinished asynchronous calls, above which they fail with kResourceExhausted. One is always admitted.
  size_t max_async_count = 65'536;
  size_t max_async_bytes = size_t{1} << 30;
  // Maps all of the node's used memory, so that no hit takes a page fault. That memory then counts in the resident size
  // of this process. nullopt selects the environment variable COBLOB_PREFAULT, 0 or 1, and true without it.
  std::optional<bool> prefault;
};

struct ReadOptions {
  // Returns a version only once no node can return an older one.
  bool linearizable = false;
  // Waits until the value or the absence has at least this version.
  uint64_t min_version = 0;
  Timeout timeout;
};

// A failed condition gives kVersionMismatch. if_version and if_absent exclude each other.
// The tag renames the symbols of the writes. Programs that were built without durable call the untagged ones.
struct [[gnu::abi_tag("durable")]] WriteOptions {
  std::optional<uint64_t> if_version;  // The key must be present with this version.
  bool if_absent = false;              // Not valid for a delete.
  std::chrono::nanoseconds ttl{};      // Deletes this version after that time; zero means never. Not for a delete.
  Timeout timeout;
  bool durable = false;  // kOk also means that the write survives a power loss. It needs persistence.enabled.
  // The cluster may delete an evictable blob when it needs the memory. If unset, the key's Policy decides.
  std::optional<bool> evictable;
  bool keep_ttl = false;  // The put takes the remaining time to live of the blob that it replaces. Excludes ttl.
};

struct ListOptions {
  std::string start_after;  // The last key of the previous page.
  uint32_t limit = 1000;    // 1 to 10,000.
  Timeout timeout;
};

// The first two are stored with each commit through the Dataset. If unset, the dataset keeps its setting.
struct DatasetOptions {
  // No garbage collection deletes this many last generations. A new dataset has 2.
  std::optional<uint32_t> retained_generation_count;
  // Commits start a garbage collection this often, so a replaced generation stays readable for about one to two
  // intervals. 10 ms to 24 hours; a new dataset has 10 s.
  std::optional<std::chrono::nanoseconds> collection_interval;
  // Loads all values into this node's cache, and has later ones pushed there before their commit takes effect.
  bool subscribe = false;
  Timeout timeout;
};

// The tag renames the symbol of Client::stat. Programs that were built without is_evictable call the untagged one.
struct [[gnu::abi_tag("evictable")]] BlobInfo {
  uint64_t version = 0;
  uint64_t size = 0;
  std::chrono::nanoseconds ttl{};  // The remaining time to live; zero means unlimited.
  bool is_evictable = false;
};

struct ListEntry {
  std::string key;
  uint64_t version = 0;
  uint64_t size = 0;
  std::chrono::nanoseconds ttl{};  // As in BlobInfo.
  bool is_evictable = false;
};

// The tag renames the symbol of Client::list. Programs that were built with a shorter ListEntry call another one.
struct [[gnu::abi_tag("evictable")]] ListPage {
  std::vector<ListEntry> entries;  // In byte order. May be shorter than the limit, but is not empty if has_more is set.
  bool has_more = false;
};

// The bytes of one version of a blob. They stay valid and unchanged until the View is destroyed, whatever happens to
// the key, the Client or the daemon, also in a forked child. Any thread may destroy a View.
class View {
 public:
  View() = default;
  View(View&& other) noexcept : fields_(std::exchange(other.fields_, {})) {}
  View& operator=(View&& other) noexcept {
    View previous(std::move(other));
    std::swap(fields_, previous.fields_);
    return *this;
  }
  ~View() {
    if (fields_.owner != 0) release_bytes(fields_.owner);
  }

  // Aligned to 64 bytes, and followed by zeros up to the next multiple of 64.
  const std::byte* data() const { return fields_.data; }
  size_t size() const { return fields_.size; }
  uint64_t version() const { return fields_.version; }
  std::span<const std::byte> get_bytes() const { return {data(), size()}; }
  std::string_view get_text() const { return {reinterpret_cast<const char*>(data()), size()}; }

 private:
  friend class Client;
  friend struct client::ViewAccess;
  struct Fields {
    const std::byte* data;
    size_t size;
    uint64_t version;
    uintptr_t owner;
  };
  COBLOB_API static void release_bytes(uintptr_t owner) noexcept;

  Fields fields_{};
};

// An argument of Client::wait_for_any. With version 0, the key counts as changed when it is present.
struct KnownVersion {
  std::string_view key;
  uint64_t version = 0;
};

struct KeyChange {
  size_t index = 0;  // Of the KnownVersion.
  bool is_deleted = false;
  uint64_t version = 0;  // Of the value or the absence.
  View view;  // After a delete it is empty and has version 0, so view.version() is always the one to wait with next.
};

// A key with its precomputed hash, in one cache line if the key is short. Immutable, and valid with any Client.
class alignas(64) KeyHandle {
 public:
  COBLOB_API explicit KeyHandle(std::string_view key);

  std::string_view get_key() const {
    return long_key_ ? std::string_view(*long_key_) : std::string_view(short_key_.data(), short_key_size_);
  }
  uint64_t get_hash() const { return hash_; }

 private:
  uint64_t hash_;
  std::shared_ptr<const std::string> long_key_;
  std::array<char, 39> short_key_{};
  uint8_t short_key_size_ = 0;
};

// Writable memory for one value, initially zero. Destroying it unpublished has no effect on the store. A forked child
// shares the bytes of an inherited Buffer with its parent, and must not access them after the parent has destroyed
// that Buffer.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&&) noexcept = default;
  Buffer& operator=(Buffer&&) noexcept = default;
  ~Buffer() = default;

  std::byte* data() const { return extent_ ? bytes_.data() : nullptr; }
  size_t size() const { return extent_ ? bytes_.size() : 0; }

 private:
  friend class Client;
  friend struct client::ClientAccess;
  std::shared_ptr<client::StagingExtent> extent_;
  std::span<std::byte> bytes_;
};

// A write under the prefix of a Subscription. No node can return an older state of the key any more.
struct SubscriptionEvent {
  std::string key;
  uint64_t version = 0;
  bool is_deleted = false;
  bool is_gap = false;  // Events may be missing here, so list the prefix again. The other fields are unset.
};

// While it is open, the blobs that are written under its prefix are pushed to this node. It survives failovers and
// restarts of the daemon, and ends with its Client. Its methods are thread-safe. A forked child does not inherit it.
class Subscription {
 public:
  Subscription() = default;
  Subscription(Subscription&&) noexcept = default;
  Subscription& operator=(Subscription&& other) noexcept {
    Subscription previous(std::move(other));
    connection_.swap(previous.connection_);
    call_.swap(previous.call_);
    return *this;
  }
  ~Subscription() { close(); }

  // Returns the next event, or kTimeout, or kUnavailable after close. The events of one key are in version order.
  // Nobody has to call it: a gap replaces the unread events when they exceed 8 MiB.
  COBLOB_API Result<SubscriptionEvent> wait_for_event(Timeout timeout = {}) const;
  // Never blocks. Also ends the waits of other threads.
  COBLOB_API void close() noexcept;
  COBLOB_API bool is_closed() const;

 private:
  friend struct client::SubscriptionAccess;
  std::shared_ptr<client::DaemonConnection> connection_;
  std::shared_ptr<client::SubscriptionCall> call_;
};

// The result of Client::close. Unlike an Outcome, it can be discarded without a compiler warning.
struct CloseOutcome : Outcome {};

// A connection to the daemon of this node. All methods are thread-safe, and a forked child may keep using the Client.
// Calls retry through a failover and through a restart of the daemon until their timeout.
//
// For a write, every status but kOk and kOutcomeUnknown means that it never takes effect.
class Client {
 public:
  // Runs on the Client's background thread as soon as the reply arrives. It must not throw or call blocking methods.
  using WriteCallback = std::function<void(const Outcome&)>;

  // An empty socket_path selects the environment variable COBLOB_SOCKET. Fails at once if no daemon listens.
  COBLOB_API static Result<Client> connect(std::string_view socket_path = {}, ClientOptions options = {});

  // A default-constructed or moved-from Client can only be assigned to, closed or destroyed.
  Client() = default;
  Client(Client&& other) noexcept
      : reader_(other.reader_.load()), header_(other.header_.load()), connection_(std::move(other.connection_)) {}
  Client& operator=(Client&& other) noexcept {
    Client previous(std::move(other));
    reader_ = previous.reader_.load();
    header_ = previous.header_.load();
    connection_.swap(previous.connection_);
    return *this;
  }
  // Calls close, and prints its failure to standard error.
  ~Client() { close_and_print_failure(); }

  // Refuses further asynchronous calls and waits for the asynchronous writes: for at most timeout, or without one until
  // each has reached its own. Then ends all unfinished calls, also those of other threads, and runs their callbacks.
  // Returns the first failure among the writes that it waited for or ended, and the earlier ones without a callback.
  // Later calls fail with kUnavailable. Views and Buffers stay valid. In a WriteCallback it returns at once, and the
  // client closes after its last write.
  COBLOB_API CloseOutcome close(Timeout timeout = {}) noexcept;

  // Returns the value without copying it, or kNotFound. A cached read makes no system call.
  [[gnu::abi_tag("inline")]] Result<View> get(std::string_view key) const;
  COBLOB_API Result<View> get(std::string_view key, const ReadOptions& options) const;
  [[gnu::abi_tag("inline")]] Result<View> get(const KeyHandle& key) const;
  COBLOB_API Result<View> get(const KeyHandle& key, const ReadOptions& options) const;

  // Like get, but never blocks: returns kUnavailable if shared memory cannot answer.
  COBLOB_API Result<View> get_cached(std::string_view key, const ReadOptions& options = {}) const;

  // Copies the value to destination and returns its size. Fails with kInvalidArgument if destination is too small.
  // The bytes of destination beyond that size, and all of them after a failure, are unspecified.
  COBLOB_API Result<size_t> get_into(std::string_view key, std::span<std::byte> destination,
                                     const ReadOptions& options = {}) const;
  COBLOB_API Result<size_t> get_into(const KeyHandle& key, std::span<std::byte> destination,
                                     const ReadOptions& options = {}) const;

  // Returns one result per key. Overlaps the memory accesses of the hits and the round trips of the misses.
  COBLOB_API std::vector<Result<View>> get_many(std::span<const std::string_view> keys,
                                                const ReadOptions& options = {}) const;

  // Like get_many, for a scan: a miss is not cached, so it evicts nothing and slows no later write.
  COBLOB_API std::vector<Result<View>> get_many_uncached(std::span<const std::string_view> keys,
                                                         Timeout timeout = {}) const;

  // Returns one result per key, each kOk or kNotFound, that were all current at one instant during the call.
  COBLOB_API Result<std::vector<Result<View>>> get_snapshot(std::span<const std::string_view> keys,
                                                            Timeout timeout = {}) const;

  // Starts to load the keys into this node's cache and returns without waiting.
  COBLOB_API Outcome prefetch(std::span<const std::string_view> keys) const;

  // Waits until the value with known_version is replaced (returns the new one) or deleted (kNotFound).
  // With known_version 0, waits until the key is present. Returns kTimeout if neither happens.
  COBLOB_API Result<View> wait_for_change(std::string_view key, uint64_t known_version, Timeout timeout = {}) const;

  // Waits until wait_for_change would return for any of the keys. Returns the changes seen by then, at least one, in
  // the order of keys.
  COBLOB_API Result<std::vector<KeyChange>> wait_for_any(std::span<const KnownVersion> keys,
                                                         Timeout timeout = {}) const;

  // Returns once all owners push the later writes under prefix, which must not be empty, to this node. Without faults
  // and within the cache's budget, such a blob is cached before its write is acknowledged. A node can have 1,024
  // subscriptions to 256 prefixes; more fail with kResourceExhausted.
  COBLOB_API Result<Subscription> subscribe(std::string_view prefix, Timeout timeout = {}) const;

  // Returns once three nodes hold the value and no node can return an older one.
  COBLOB_API Outcome put(std::string_view key, std::span<const std::byte> value,
                         const WriteOptions& options = {}) const;
  Outcome put(std::string_view key, std::string_view value, const WriteOptions& options = {}) const {
    return put(key, std::as_bytes(std::span(value)), options);
  }

  // Deletes the key. Returns kNotFound if it was absent.
  COBLOB_API Outcome remove(std::string_view key, const WriteOptions& options = {}) const;

  // Restarts the time to live, or removes it if ttl is zero. This is a write of the same value with a new version, but
  // it moves no value. Returns kNotFound if the key is absent. options can have if_version, durable and timeout.
  COBLOB_API Outcome set_ttl(std::string_view key, std::chrono::nanoseconds ttl,
                             const WriteOptions& options = {}) const;

  // These copy their arguments and never wait for the daemon. If they return kOk, callback (which may be empty) runs
  // exactly once; otherwise it never runs. Writes that are unfinished at the same time take effect in any order.
  COBLOB_API Outcome put_async(std::string_view key, std::span<const std::byte> value, WriteCallback callback,
                               const WriteOptions& options = {}) const;
  COBLOB_API Outcome remove_async(std::string_view key, WriteCallback callback, const WriteOptions& options = {}) const;
  // Like put_async, but the blob expires at expiry_time however long the put waits. options.ttl is ignored.
  COBLOB_API Outcome put_expiring_async(std::string_view key, std::span<const std::byte> value,
                                        std::chrono::system_clock::time_point expiry_time, WriteCallback callback,
                                        const WriteOptions& options = {}) const;

  // Waits until no asynchronous call is unfinished and all callbacks have returned.
  COBLOB_API Outcome flush(Timeout timeout = {}) const;

  // Returns once all writes that any client had acknowledged before this call survive a power loss. It needs
  // persistence.enabled, and does not wait for unfinished asynchronous writes. Like fsync, it reports a loss once: it
  // fails with kDataLost if one was accepted since this client connected or last got that status from it.
  COBLOB_API Outcome sync_writes(Timeout timeout = {}) const;

  // Filling a Buffer in place and publishing it is a put with one copy less. The bytes must not change during publish.
  // Afterwards the Buffer may be reused; changes never reach the published value, whatever publish returned.
  COBLOB_API Result<Buffer> create_buffer(size_t size) const;
  COBLOB_API Outcome publish(std::string_view key, const Buffer& buffer, const WriteOptions& options = {}) const;

  // Describes the blob, or returns kNotFound. Asks the key's owner, is linearizable and moves no value.
  COBLOB_API Result<BlobInfo> stat(std::string_view key, Timeout timeout = {}) const;

  // Returns one page of the keys that start with prefix, which may be empty. A listing is not a snapshot.
  COBLOB_API Result<ListPage> list(std::string_view prefix, const ListOptions& options = {}) const;

  // Lists and deletes the keys that start with prefix, which must not be empty, and returns their count.
  // Not atomic: after a failure, some keys may be deleted. timeout limits the whole call; without one, the client's
  // timeout limits each step.
  COBLOB_API Result<uint64_t> remove_prefix(std::string_view prefix, Timeout timeout = {}) const;

  // Returns a handle of the dataset, whose name has 1 to 512 bytes. See coblob/dataset.h. Only options.subscribe makes
  // it ask the cluster: the first commit or pin creates a dataset.
  COBLOB_API Result<Dataset> open_dataset(std::string_view name, const DatasetOptions& options = {}) const;

  // Creates or replaces the policy of prefix, which has 1 to 256 bytes. A cluster has at most 64. Only root and the
  // daemon's user may change them, and a change needs etcd.
  COBLOB_API Outcome set_policy(std::string_view prefix, const Policy& policy, Timeout timeout = {}) const;
  // Returns kNotFound if prefix has no policy of its own.
  COBLOB_API Outcome remove_policy(std::string_view prefix, Timeout timeout = {}) const;
  // In the byte order of the prefixes.
  COBLOB_API Result<std::vector<PolicyInfo>> list_policies(Timeout timeout = {}) const;

  // Sends an operator command such as "status" or "accept_data_loss" to the daemon and returns its JSON reply.
  COBLOB_API Result<std::string> run_admin_command(std::string_view command, Timeout timeout = {}) const;

  // Returns how many reads of this Client shared memory could not answer.
  COBLOB_API uint64_t get_miss_count() const;

 private:
  friend class client::ReadPath;
  friend struct client::ClientAccess;
  COBLOB_API void close_and_print_failure() noexcept;
  template <typename Key>
  Result<View> get_inline(const Key& key, mirror::HashedKey hashed_key) const;

  // The reader that the last miss used. A reader of an earlier daemon stays valid and always misses.
  mutable std::atomic<mirror::MirrorLookup*> reader_{nullptr};
  // The header of that reader or of an earlier one. Only for prefetching.
  mutable std::atomic<const mirror::MirrorHeader*> header_{nullptr};
  std::shared_ptr<client::DaemonConnection> connection_;
};

}  // namespace coblob

#include "coblob/detail/inline_get.h"
