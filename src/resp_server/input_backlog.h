// The bytes that a connection has received while one of its commands was waiting. They follow those of its InputBuffer.
#pragma once

#include <cstring>
#include <list>
#include <memory>
#include <span>

#include "resp_server/request_memory.h"

namespace coblob::resp {

class InputBacklog {
 public:
  explicit InputBacklog(RequestMemory& memory) : memory_(memory) {}

  // Returns an empty span if this backlog has its share of the request memory.
  std::span<char> prepare_space() {
    if (chunks_.empty() || chunks_.back().end == kChunkSize) {
      if (!memory_.permits_backlog((chunks_.size() + 1) * kChunkSize)) return {};
      if (!chunks_.emplace_back(memory_).reservation.try_add_bytes(kChunkSize)) {
        chunks_.pop_back();
        return {};
      }
    }
    return std::span(chunks_.back().bytes.get(), kChunkSize).subspan(chunks_.back().end);
  }
  void commit_bytes(size_t size) {
    chunks_.back().end += size;
    if (chunks_.back().end == 0) chunks_.pop_back();
  }

  // Returns 0 only if the backlog or destination is empty.
  size_t take_bytes(std::span<char> destination) {
    if (chunks_.empty()) return 0;
    Chunk& chunk = chunks_.front();
    const size_t size = std::min(destination.size(), chunk.end - chunk.start);
    std::memcpy(destination.data(), &chunk.bytes[chunk.start], size);
    chunk.start += size;
    if (chunk.start == chunk.end) chunks_.pop_front();
    return size;
  }
  void discard_bytes() { chunks_.clear(); }

 private:
  static constexpr size_t kChunkSize = 256 << 10;

  struct Chunk {
    explicit Chunk(RequestMemory& memory) : reservation(memory) {}

    RequestMemory::Reservation reservation;
    std::unique_ptr<char[]> bytes = std::make_unique_for_overwrite<char[]>(kChunkSize);
    size_t start = 0;
    size_t end = 0;
  };

  RequestMemory& memory_;
  std::list<Chunk> chunks_;
};

}  // namespace coblob::resp
