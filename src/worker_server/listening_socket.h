#pragma once

#include "platform/file_descriptor.h"
#include "worker_server/worker_server.h"

namespace coblob::worker_server {

// Returns a nonblocking socket that has its mode and group before it listens. Throws std::runtime_error.
FileDescriptor open_listening_socket(const ServerOptions& options);

}  // namespace coblob::worker_server
