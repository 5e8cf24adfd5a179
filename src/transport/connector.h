#pragma once

#include <functional>

#include "transport/context.h"
#include "transport/handshake_monitor.h"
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

// Establishes connections. TLS handshakes cost about a millisecond of CPU time each, so they run on other threads.
class Connector {
 public:
  using Callback = std::function<void(TaskResult<PeerStream>)>;

  explicit Connector(TransportContext& context);

  void connect_to_peer(NodeId peer, const std::string& address, Channel channel, Callback callback,
                       CancellationFlag is_cancelled = nullptr);
  void accept_peer(FileDescriptor socket, const std::string& remote_address, Callback callback);
  const HandshakeMonitor& get_monitor() const { return monitor_; }

 private:
  // Replaces result by an error if TransportHandlers::find_peer_fault rejects the peer.
  void check_greeting(TaskResult<PeerStream>& result) const;
  void run_handshake(asio::awaitable<PeerStream> task, const std::string& remote_address, Callback callback);

  TransportContext& context_;
  TlsContext tls_context_;  // Null without TLS.
  std::shared_ptr<ConnectBudget> budget_ = std::make_shared<ConnectBudget>();
  HandshakeMonitor monitor_{[this] { return context_.handlers.is_half_responsive(); }};
  TaskPool pool_;
};

}  // namespace coblob::transport
