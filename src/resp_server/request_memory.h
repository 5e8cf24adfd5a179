// The limit on the memory that the unexecuted requests of all connections take together.
#pragma once

#include <fmt/format.h>

#include <atomic>

namespace coblob::resp {

class RequestMemory {
 public:
  // The share of one buffer.
  class Reservation {
   public:
    explicit Reservation(RequestMemory& memory) : memory_(memory) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release_bytes(); }

    bool try_add_bytes(size_t size) {
      size_t used_size = memory_.used_size_;
      do {
        if (size > memory_.max_size_ - used_size) return false;
      } while (!memory_.used_size_.compare_exchange_weak(used_size, used_size + size));
      size_ += size;
      return true;
    }
    void release_bytes() {
      memory_.used_size_ -= size_;
      size_ = 0;
    }

   private:
    RequestMemory& memory_;
    size_t size_ = 0;
  };

  explicit RequestMemory(size_t max_size) : max_size_(max_size) {}

  // Backlogs leave half of the memory to incomplete requests. Each stays below the free part of the other half, so that
  // a long one leaves room for further ones.
  bool permits_backlog(size_t backlog_size) const { return used_size_ + backlog_size <= max_size_ / 2; }

  std::string describe_exhaustion() const {
    return fmt::format("the buffered requests of all connections would exceed --max-request-memory ({} bytes)",
                       max_size_);
  }

 private:
  const size_t max_size_;
  std::atomic<size_t> used_size_ = 0;
};

}  // namespace coblob::resp
