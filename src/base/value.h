// Reference-counted blob bytes. A replica and a cached copy of the same value share one ValueBuffer.
#pragma once

#include <atomic>
#include <compare>
#include <memory>

#include "base/types.h"

namespace coblob {

// The last reference may be released on any thread. To compact memory, the allocator may move the bytes between two
// events of the control thread, so code that keeps data() longer, or uses it on another thread, holds an AddressLock.
class ValueBuffer {
 public:
  ValueBuffer(const ValueBuffer&) = delete;
  ValueBuffer& operator=(const ValueBuffer&) = delete;
  virtual ~ValueBuffer() = default;

  std::byte* data() {
    is_dirty_.store(true, std::memory_order_relaxed);
    return data_;
  }
  const std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  ByteSpan get_bytes() const { return {data_, size_}; }
  bool is_address_locked() const { return address_lock_count_.load(std::memory_order_acquire) != 0; }
  // Optional before the first write to the bytes below end, to have them in huge pages. It may block for about 100 ms,
  // so it is not for the control thread. The caller holds an AddressLock.
  virtual void prepare_pages(size_t /*end*/) const {}

 protected:
  ValueBuffer(std::byte* data, size_t size) : data_(data), size_(static_cast<uint32_t>(size)) {}
  void set_data(std::byte* data) { data_ = data; }
  // Returns whether the bytes may have been written since the last call, which invalidates a move in progress.
  bool clear_dirty_flag() { return is_dirty_.exchange(false, std::memory_order_relaxed); }

 private:
  friend class AddressLock;
  std::byte* data_;
  uint32_t size_;
  mutable std::atomic<uint32_t> address_lock_count_{0};
  std::atomic<bool> is_dirty_{false};
};

// Immutable bytes. A null Value stands for an absent blob; an empty blob is a buffer of size 0.
using Value = std::shared_ptr<const ValueBuffer>;
using MutableValue = std::shared_ptr<ValueBuffer>;

// Keeps a value alive at a fixed address. Construct it on the control thread; destroy it on any thread.
class AddressLock {
 public:
  explicit AddressLock(Value value) : value_(std::move(value)) {
    value_->address_lock_count_.fetch_add(1, std::memory_order_relaxed);
  }
  AddressLock(AddressLock&&) noexcept = default;
  AddressLock& operator=(AddressLock&&) = delete;
  ~AddressLock() {
    if (value_) value_->address_lock_count_.fetch_sub(1, std::memory_order_release);
  }
  const Value& get_value() const { return value_; }

 private:
  Value value_;
};

// A value in private memory.
class HeapBuffer final : public ValueBuffer {
 public:
  explicit HeapBuffer(size_t size) : ValueBuffer(new std::byte[size], size) {}
  ~HeapBuffer() override { delete[] data(); }
};

class ValueAllocator {
 public:
  virtual ~ValueAllocator() = default;
  // Returns size uninitialized bytes; size is at most kMaxValueSize. Control thread only. Never fails: when shared
  // memory has no room, the result is a HeapBuffer. Callers bound their use by the replica and staging budgets.
  virtual MutableValue allocate_value(size_t size) = 0;
  // An allocator for another thread provides the bytes of its values only in this call, for all of them together.
  virtual void finish_allocations() {}
};

class HeapAllocator final : public ValueAllocator {
 public:
  MutableValue allocate_value(size_t size) override { return std::make_shared<HeapBuffer>(size); }
};

// Names the bytes of one large value in the whole cluster, so that any node that holds them can serve them.
struct ValueId {
  NodeId origin = kNoNode;
  uint64_t sequence = 0;

  friend auto operator<=>(const ValueId&, const ValueId&) = default;
};

// What one node has of a large value.
struct TransferState {
  uint64_t received_size = 0;  // The prefix that peers can pull.
  uint32_t upload_count = 0;   // The pulls of peers that are in progress.
};

// The bytes of large values since the start of the node.
struct TransferTotals {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

}  // namespace coblob
