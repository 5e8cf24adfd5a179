// Runs commands atomically on a store whose only primitives are a snapshot and a conditional write of one key.
// An attempt reads the keys as the commands need them, keeps their changes locally, and ends with one write. That
// write is conditional on the version that the attempt has read, and a conflict starts the next attempt.
#pragma once

#include <functional>
#include <map>

#include "resp_server/blob_writer.h"
#include "resp_server/reply_buffer.h"
#include "resp_server/server_state.h"

namespace coblob::resp {

struct TransactionScope {
  std::span<const std::string_view> keys;  // May repeat. With is_writing, all are equal.
  bool is_writing = false;
  bool is_single_command = false;
  bool may_block = false;      // Otherwise, anything but a cached read throws WouldBlock.
  Clock::time_point deadline;  // Only with may_block.
};

// What WATCH remembers of a key.
struct WatchedState {
  bool is_present = false;
  uint64_t version = 0;  // An absence has one too, which a creation and a deletion raise.

  friend bool operator==(const WatchedState&, const WatchedState&) = default;
};

class Transaction;

// One key, with the changes of the current attempt. The value, size and expiry of an absent key are empty.
class KeyState {
 public:
  KeyState(Transaction& transaction, std::string_view key) : transaction_(transaction), key_(key) {}

  bool is_present();
  size_t get_size();
  // The result is valid until the call for another key.
  const SharedBytes& get_value();
  Expiry get_expiry();
  // Ignores the changes of the attempt. It is 0 for an absent key.
  uint64_t get_stored_version();
  // Ignores the changes of the attempt. Afterwards, its write also conflicts with a creation that is deleted again.
  WatchedState watch_state();

  // An expiry that has passed removes the key.
  void set_value(SharedBytes value, Expiry expiry);
  void set_value_keeping_expiry(SharedBytes value);
  // These return whether they changed the key. A single command needs no read for that.
  bool set_value_if_absent(SharedBytes value, Expiry expiry);
  bool set_expiry_if_present(Expiry expiry);
  bool remove_value();

 private:
  friend class Transaction;
  enum class Change : uint8_t { kNone, kExpiry, kValue, kRemoval };

  bool can_write_directly() const;
  void set_expiry(Expiry expiry);
  void release_value();
  void load_presence();
  void load_info();
  void accept_view(Result<View> view);
  void accept_version(const Outcome& outcome);
  void commit_change();

  Transaction& transaction_;
  std::string_view key_;
  std::optional<uint64_t> stored_version_;  // Unset until the first read.
  uint64_t absence_version_ = 0;            // Set by a read of the value that finds none.
  bool is_watched_ = false;
  size_t stored_size_ = 0;
  Change change_ = Change::kNone;
  bool has_new_expiry_ = false;
  // These are unset until they are read or changed.
  std::optional<SharedBytes> value_;
  std::optional<Expiry> expiry_;
};

class Transaction {
 public:
  // Calls run_commands once per attempt, and keeps the replies of the last. Throws StoreError or WouldBlock.
  static void run_attempts(ServerState& server, const TransactionScope& scope, ReplyBuffer& replies,
                           const std::function<void(Transaction&)>& run_commands);

  // key is one of the scope.
  KeyState& get_key(std::string_view key) { return keys_.try_emplace(key, *this, key).first->second; }
  // For a command that writes by itself. It sets the timeout.
  Outcome run_write(std::string_view key, BlobWrite write) const;

 private:
  friend class KeyState;

  Transaction(ServerState& server, const TransactionScope& scope) : server_(server), scope_(scope) {}

  const Client& get_blocking_client() const;
  void load_snapshot();
  Result<View> read_cached_value(std::string_view key);
  std::chrono::nanoseconds get_remaining_time() const;
  void lock_written_key();

  ServerState& server_;
  const TransactionScope& scope_;
  std::optional<KeyLocks::Guard> key_lock_;
  std::map<std::string_view, KeyState> keys_;
  KeyState* last_read_key_ = nullptr;  // Its value was read after the snapshot.
  uint64_t refused_version_ = 0;  // The owner had ordered the writes up to this one when it refused the last attempt.
};

// Returns false if the condition of a write failed or its key was absent, and throws for other failures.
bool is_write_applied(const Outcome& outcome);

}  // namespace coblob::resp
