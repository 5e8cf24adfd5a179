// Memory for the bytes of blobs. Unlike the heap, it is left out of core files. All functions are thread-safe.
#pragma once

#include <memory_resource>

#include "base/value.h"

namespace coblob::client {

// A larger block has its own mapping.
inline constexpr size_t kMaxPooledBlockSize = size_t{4} << 20;

// Values are aligned to 64 bytes and followed by zeros up to the next multiple of 64.
class PrivateAllocator final : public ValueAllocator {
 public:
  MutableValue allocate_value(size_t size) override;
};

Value copy_to_private_value(ByteSpan bytes);

std::pmr::memory_resource* get_socket_buffer_resource();

// For the fork handlers. The calling thread must not allocate or free private memory between the two calls.
void lock_private_memory();
void unlock_private_memory();

}  // namespace coblob::client
