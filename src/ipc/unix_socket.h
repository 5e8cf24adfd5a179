// Nonblocking, close-on-exec Unix stream sockets. Every function throws std::system_error on failure.
#pragma once

#include <string>
#include <utility>

#include "platform/file_descriptor.h"

namespace coblob::ipc {

FileDescriptor connect_unix_socket(const std::string& path);
FileDescriptor bind_unix_socket(const std::string& path);
std::pair<FileDescriptor, FileDescriptor> create_socket_pair();

// Returns the soft RLIMIT_NOFILE of this process.
uint64_t get_descriptor_limit();

}  // namespace coblob::ipc
