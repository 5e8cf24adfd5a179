// The options of the gateway, and the state that all its threads share.
#pragma once

#include "coblob/client.h"
#include "platform/tls_files.h"
#include "resp_server/key_locks.h"
#include "resp_server/key_scanner.h"
#include "resp_server/request_memory.h"

namespace coblob::resp {

struct ServerOptions {
  std::vector<std::string> listen_addresses{"127.0.0.1:6379"};
  std::string socket_path;
  TlsFiles tls_files;  // TLS is on if certificate_file is set. With ca_file, clients need a certificate.
  std::string password_file;
  bool is_read_only = false;
  size_t thread_count = 1;
  size_t max_connection_count = 10'000;
  size_t max_request_memory = size_t{2} << 30;
  // Of a whole command. After 5 s without a reply, redis-py sends it again, which would be a second write.
  std::chrono::nanoseconds timeout = std::chrono::seconds(4);
  std::chrono::nanoseconds stall_timeout = std::chrono::seconds(30);
};

struct ServerState {
  ServerState(ServerOptions server_options, Client connected_client)
      : options(std::move(server_options)), client(std::move(connected_client)) {}

  const ServerOptions options;
  const Client client;
  const Clock::time_point start_time = Clock::now();
  std::atomic<bool> is_stopping = false;
  // Every command reads the fields above, so those that change start a new cache line.
  alignas(64) std::atomic<size_t> connection_count = 0;
  std::atomic<size_t> refused_connection_count = 0;  // Those that are open only for their error reply.
  std::atomic<int64_t> last_connection_id = 0;
  RequestMemory request_memory{options.max_request_memory};
  KeyLocks key_locks;
  KeyScanner key_scanner;
};

}  // namespace coblob::resp
