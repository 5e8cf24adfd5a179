#pragma once

#include <utility>

#include <asio/awaitable.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "base/value.h"

namespace coblob::transport {

// How much of a value has arrived. One thread receives the value while others forward the received prefix.
class PullProgress {
 public:
  // Publishes the first received_size bytes to the waiting threads.
  void set_received_size(size_t received_size);
  size_t get_received_size();
  void mark_failed();

  // Returns the received size once it exceeds offset, or offset after timeout. Throws ConnectionError if the pull fails
  // first.
  asio::awaitable<size_t> wait_for_bytes_after(size_t offset, Duration timeout);

 private:
  void wake_waiters();

  std::mutex mutex_;
  size_t received_size_ = 0;
  bool has_failed_ = false;
  // Each waiter waits on its own timer, and removes it from this list before its own destruction.
  std::vector<std::shared_ptr<asio::steady_timer>> waiters_;
};

struct SharedValue {
  Value value;                             // Null if the ID is unknown.
  std::shared_ptr<PullProgress> progress;  // Null if the value is complete.
};

// Weak references to the values that peers may pull. Control thread only.
class SharedValueTable {
 public:
  void store_value(ValueId id, const SharedValue& shared);
  void erase_value(ValueId id) { entries_.erase(id); }
  SharedValue find_value(ValueId id) const;
  Value find_complete_value(ValueId id) const;

 private:
  struct Entry {
    std::weak_ptr<const ValueBuffer> value;
    std::shared_ptr<PullProgress> progress;
  };

  void erase_some_expired_entries();

  std::map<ValueId, Entry> entries_;
  ValueId sweep_cursor_;
};

}  // namespace coblob::transport
