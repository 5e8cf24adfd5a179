#pragma once

#include <functional>

#include "transport/context.h"
#include "transport/hello.h"
#include "transport/stream.h"
#include "transport/task_pool.h"
#include "transport/tcp_connect.h"
#include "transport/tls_context.h"

namespace coblob::transport {

// A connection whose handshake has succeeded.
struct PeerStream {
  StreamPointer stream;
  Hello hello;  // From the peer.
  uint32_t wire_version = 0;
  std::optional<Duration> round_trip;  // The shortest of the handshake. Not for a probe.
  bool is_probe = false;
};

// What the control thread and the thread of a handshake share.
struct AttemptState {
  std::atomic<bool> is_cancelled = false;
  std::atomic<bool> is_accepted = false;  // TCP has connected.
};

// Establishes connections. TLS handshakes cost about a millisecond of CPU time each, so they run on other threads.
class Connector {
 public:
  using Callback = std::function<void(TaskResult<PeerStream>)>;

  explicit Connector(TransportContext& context);

  void connect_to_peer(NodeId peer, const std::string& address, Channel channel, Callback callback,
                       std::shared_ptr<AttemptState> attempt = std::make_shared<AttemptState>());
  void accept_peer(FileDescriptor socket, const std::string& remote_address, Callback callback);

 private:
  // Replaces result by an error if TransportHandlers::find_peer_fault rejects the peer.
  void check_greeting(TaskResult<PeerStream>& result) const;
  void run_handshake(asio::awaitable<PeerStream> task, const std::string& remote_address, Callback callback);

  TransportContext& context_;
  TlsContext tls_context_;  // Null without TLS.
  std::shared_ptr<ExtraAttemptLimiter> budget_ = std::make_shared<ExtraAttemptLimiter>();
  TaskPool pool_;
};

}  // namespace coblob::transport
