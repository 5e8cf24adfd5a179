// One client: moves bytes between its socket and its Session, and enforces the limits on a client that stalls.
#pragma once

#include <mutex>

#include "resp_server/input_backlog.h"
#include "resp_server/input_buffer.h"
#include "resp_server/session.h"
#include "resp_server/socket_stream.h"

namespace coblob::resp {

enum class ConnectionState : uint8_t {
  kWaiting,   // For an event of the socket.
  kRunnable,  // It has yielded to the other connections.
  kBlocking,  // The next command needs a thread that may block.
  kClosed,
};

// One thread at a time uses it, except for read_ahead, so the commands of a connection take effect in order.
class Connection {
 public:
  static constexpr const char* kRefusalError = "ERR max number of clients reached";  // Client libraries recognize it.

  // With is_refused, the only reply is that the gateway has too many connections.
  Connection(ServerState& server, FileDescriptor socket, std::string peer_address,
             const std::shared_ptr<const Credentials>& credentials, bool is_refused);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { --connection_count_; }

  int get_descriptor() const { return stream_.get_descriptor(); }

  // events are the epoll flags since the last call. With may_block, it never returns kBlocking.
  ConnectionState process_events(uint32_t events, bool may_block);
  // May run beside a process_events that may block. It empties the socket while a command waits, because a client
  // whose send times out repeats its whole pipeline. A call of process_events must follow.
  void read_ahead();
  // To be called periodically. Returns kRunnable or kClosed after a timeout or a stop of the server, else kWaiting.
  ConnectionState check_timeouts(Clock::time_point now);

 private:
  enum class Phase : uint8_t {
    kServing,
    kFlushing,   // No further request is executed.
    kLingering,  // Input is discarded, because a close with unread input can destroy the last replies.
  };
  enum class Progress : uint8_t { kNeedsInput, kOutputFull, kBlocking };

  ConnectionState serve_requests(bool may_block);
  Progress execute_requests(bool may_block);
  bool execute_request(bool may_block);
  void prefetch_pipelined_keys();
  // Runs call without mutex_.
  template <typename Call>
  auto run_blocking_call(const Call& call);
  bool receive_input(bool is_request_incomplete);
  bool send_replies();
  ConnectionState finish_connection();
  ConnectionState check_lingering(Clock::time_point now);
  void stop_serving(const std::string& error = {});
  void log_closure(std::string_view cause) const;

  ServerState& server_;
  std::atomic<size_t>& connection_count_;
  const std::string peer_address_;
  std::mutex mutex_;  // A thread that may block holds it, except while it waits for the daemon.
  SocketStream stream_;
  InputBuffer input_;
  InputBacklog backlog_;
  std::exception_ptr read_ahead_failure_;
  RequestParser parser_;
  ReplyBuffer replies_;
  Session session_;
  Phase phase_ = Phase::kServing;
  size_t parsed_request_size_ = 0;  // Non-zero while the parser's arguments await their execution.
  // Set once that request has been attempted, so that the wait for a thread counts.
  std::optional<Clock::time_point> request_deadline_;
  size_t prefetched_request_count_ = 0;
  bool has_received_ = false;  // These two cover the time since check_timeouts.
  bool has_sent_ = false;
  bool has_unsent_output_ = false;
  Clock::time_point receive_time_ = Clock::now();
  Clock::time_point send_time_ = receive_time_;
  Clock::time_point authentication_time_ = receive_time_;  // When it was last seen authenticated, or accepted.
  Clock::time_point linger_deadline_;
  size_t unacknowledged_size_ = 0;  // In the socket, at the last check while lingering.
};

}  // namespace coblob::resp
