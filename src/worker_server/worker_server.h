#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/operations.h"
#include "coblob/result.h"
#include "platform/credentials.h"

namespace coblob::mirror {
class MirrorWriter;
}

namespace coblob::worker_server {

struct ServerOptions {
  std::string socket_path;
  mode_t socket_mode = 0600;
  std::string socket_group;                 // A group name or number. Empty keeps the daemon's group.
  uint64_t staging_bytes = UINT64_MAX / 4;  // Limits the values of unfinished writes.
  int send_nice_increment = 0;              // For the threads that send replies.
  // Answers Client::run_admin_command on the control thread with a JSON document or a failure.
  // is_privileged is true if the caller is root or the daemon's user.
  std::function<Result<std::string>(std::string_view command, bool is_privileged)> handle_admin_command;
  // Optional. Returns the message for an outcome that names a limiting node.
  std::function<std::string(Status, NodeId limiting_node)> describe_failure;
  // Optional. The same for any other failure. An empty result selects the default message.
  std::function<std::string(Status)> describe_local_failure;
  // Optional. Called with the time from the receipt of each write until its reply.
  std::function<void(Status, Duration)> record_write_latency;
  // Optional. Returns a failure unless peer may write every key that starts with key.
  std::function<Outcome(const PeerCredentials& peer, std::string_view key)> check_write_access;
};

// All but worker_count are totals since the start.
struct ServerCounters {
  uint64_t worker_count = 0;
  uint64_t workers_refused = 0;
  uint64_t malformed_frames = 0;
  uint64_t read_requests = 0;  // Cache misses and prefetches.
  uint64_t write_requests = 0;
  uint64_t denied_writes = 0;
};

// The daemon's side of the worker socket. All methods belong to the thread that runs io_context.
// io_context and mirror outlive the server. Callbacks that service runs after the server is destroyed are harmless.
class WorkerServer {
 public:
  // Listens on options.socket_path and replaces a stale socket file. Throws std::runtime_error naming the cause,
  // for example that another daemon listens there.
  WorkerServer(asio::io_context& io_context, ServerOptions options, OperationService& service,
               mirror::MirrorWriter& mirror);
  // Calls MirrorWriter::close_for_workers, because workers may still hold views, and closes all connections.
  ~WorkerServer();

  // Sends the queued replies, one system call per worker. Call it after Node::advance and before blocking.
  void flush();

  // Listens on a new socket, and returns true, if the socket's file was removed or replaced. Throws as the constructor.
  bool restore_socket();

  // Stops listening and starts no more operations. Workers send what was not started to the next daemon, so a restart
  // fails no write. Call it just before service stops answering, and run the loop until is_idle() if possible: a
  // write that was started and is not answered ends as outcome_unknown.
  void start_shutdown();
  // True if every started operation is answered.
  bool is_idle() const;

  ServerCounters get_counters() const;

 private:
  class Listener;
  std::shared_ptr<Listener> listener_;
};

}  // namespace coblob::worker_server
