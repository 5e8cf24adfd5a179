#pragma once

#include <vector>

#include "base/byte_budget.h"

namespace coblob::worker_server {

// The part of the node's budget for requests and replies that one channel holds. It changes in chunks, so that few
// requests cost an allocation.
class ChannelMemory {
 public:
  explicit ChannelMemory(ByteBudget& node_budget) : node_budget_(node_budget) {}

  // Raises the reservation to byte_count, or as far as the budget permits. Returns true if it covers byte_count.
  bool reserve_bytes(uint64_t byte_count) {
    while (get_reserved_bytes() < byte_count) {
      ByteBudget::Handle chunk = node_budget_.try_reserve_bytes(kChunkBytes);
      if (!chunk) return false;
      chunks_.push_back(std::move(chunk));
    }
    return true;
  }

  uint64_t get_reserved_bytes() const { return chunks_.size() * kChunkBytes; }

  void release_excess(uint64_t needed_bytes) {
    while (get_reserved_bytes() >= needed_bytes + kChunkBytes) chunks_.pop_back();
  }

 private:
  static constexpr uint64_t kChunkBytes = 64 << 10;

  ByteBudget& node_budget_;
  std::vector<ByteBudget::Handle> chunks_;
};

}  // namespace coblob::worker_server
