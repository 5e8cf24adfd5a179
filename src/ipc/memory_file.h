// Copies to and from memory files. Unlike a mapping, they take no page faults and cannot raise SIGBUS.
#pragma once

#include <system_error>

#include "base/types.h"

namespace coblob::ipc {

std::error_code read_file_range(int descriptor, uint64_t offset, std::span<std::byte> destination);
std::error_code write_file_range(int descriptor, uint64_t offset, ByteSpan source);

// Returns 0 on failure.
uint64_t get_file_size(int descriptor);
// Has no effect if the file is smaller and has F_SEAL_GROW.
void shrink_file(int descriptor, uint64_t size);

}  // namespace coblob::ipc
