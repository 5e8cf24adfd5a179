// The bytes that a connection has received and not executed.
#pragma once

#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

#include "resp_server/request_memory.h"

namespace coblob::resp {

// Only the capacity above kMinCapacity counts towards the limit, so a small request always fits.
class InputBuffer {
 public:
  static constexpr size_t kMinCapacity = 16 << 10;

  explicit InputBuffer(RequestMemory& memory) : reservation_(memory) {
    if (!resize_storage(kMinCapacity)) throw std::bad_alloc();
  }

  std::string_view get_text() const { return {storage_.get() + start_, end_ - start_}; }
  void consume_bytes(size_t size) { start_ += size; }

  // Moves the text. Returns an empty span if the buffer is full and cannot grow.
  std::span<char> prepare_space() {
    if (start_ >= end_ - start_) move_text_to_front();
    if (end_ == capacity_) {
      const size_t added_size = capacity_ / 2;
      if (!reservation_.try_add_bytes(added_size) || !resize_storage(capacity_ + added_size)) move_text_to_front();
    }
    return {storage_.get() + end_, capacity_ - end_};
  }
  void commit_bytes(size_t size) {
    end_ += size;
    max_text_size_ = std::max(max_text_size_, end_ - start_);
  }

  // Shrinks a buffer above max_capacity if its text is short. Moves the text.
  void release_memory(size_t max_capacity = kMinCapacity) {
    if (capacity_ <= max_capacity || end_ - start_ > kMinCapacity / 2) return;
    move_text_to_front();
    if (resize_storage(kMinCapacity)) reservation_.release_bytes();
  }

  // Shrinks a buffer whose text has been short since the last call. Moves the text.
  void release_unused_memory() {
    if (std::exchange(max_text_size_, end_ - start_) <= kMinCapacity / 2) release_memory();
  }

 private:
  void move_text_to_front() {
    if (start_ == 0) return;
    std::memmove(storage_.get(), storage_.get() + start_, end_ - start_);
    end_ -= start_;
    start_ = 0;
  }

  // realloc moves the pages of a large block instead of copying them.
  bool resize_storage(size_t capacity) {
    char* const previous = storage_.release();
    auto* const resized = static_cast<char*>(std::realloc(previous, capacity));
    storage_.reset(resized == nullptr ? previous : resized);
    if (resized != nullptr) capacity_ = capacity;
    return resized != nullptr;
  }

  std::unique_ptr<char, decltype(&std::free)> storage_{nullptr, std::free};
  size_t capacity_ = 0;
  size_t start_ = 0;
  size_t end_ = 0;
  size_t max_text_size_ = 0;
  RequestMemory::Reservation reservation_;
};

}  // namespace coblob::resp
