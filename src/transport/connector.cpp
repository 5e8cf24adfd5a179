#include "transport/connector.h"

#include <netinet/tcp.h>

#include <asio/use_awaitable.hpp>

#include "base/codec.h"
#include "platform/clock.h"
#include "transport/async_stream.h"
#include "transport/tcp_state.h"

namespace coblob::transport {
namespace {

constexpr size_t kMaxTlsThreadCount = 2;
constexpr char kTlsHandshakeRecordType = 0x16;
// A peer whose kernel answers gets this many connect timeouts for a handshake. It is short of CPU time, and a repeated
// handshake would discard the work of both sides and wait in the same queue.
constexpr int kBusyPeerTimeoutFactor = 6;

// A copy of what one handshake needs, because it can run on another thread or outlive the Connector.
struct HandshakeParameters {
  Role role;
  Hello hello;
  uint32_t wire_version;
  TlsContext tls_context;
  Duration timeout;
};

HandshakeParameters make_parameters(const TransportContext& context, const TlsContext& tls_context, Role role) {
  const TransportOptions& options = context.options;
  return {role,
          Hello{.cluster_name = options.cluster_name,
                .sender = context.local_id,
                .sender_address = options.advertised_address,
                .greeting = context.handlers.get_greeting()},
          options.wire_version, tls_context, options.connect_timeout};
}

// Makes the kernel end the connection when the peer's kernel is silent for timeout. A zero timeout disables that.
void set_liveness_timeout(Stream& stream, Duration timeout) {
  stream.set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / std::chrono::milliseconds(1)));
  for (const int name : {TCP_KEEPIDLE, TCP_KEEPINTVL}) stream.set_option(IPPROTO_TCP, name, 1);
  stream.set_option(SOL_SOCKET, SO_KEEPALIVE, timeout > Duration::zero() ? 1 : 0);
}

asio::awaitable<PeerStream> exchange_hellos(StreamPointer stream, HandshakeParameters local) {
  const bool is_probe = local.hello.channel == Channel::kProbe;
  set_liveness_timeout(*stream, local.timeout);
  AsyncStream async_stream(co_await asio::this_coro::executor, *stream,
                           (is_probe ? 1 : kBusyPeerTimeoutFactor) * local.timeout);
  if (local.tls_context) {
    stream->start_tls(*local.tls_context, local.role);
    co_await async_stream.complete_tls_handshake();
  }
  const bool is_initiator = local.role == Role::kInitiator;
  const std::string local_bytes = encode_hello(local.wire_version, local.hello);
  if (is_initiator) co_await async_stream.write_all(as_byte_span(local_bytes));
  const std::string prefix_bytes = co_await async_stream.read_exactly(sizeof(HelloPrefix));
  // The prefix tells a peer with TLS that this node has none.
  if (!is_initiator && prefix_bytes.front() == kTlsHandshakeRecordType)
    co_await async_stream.write_all(as_byte_span(local_bytes).first(sizeof(HelloPrefix)));
  const HelloPrefix prefix = decode_hello_prefix(as_byte_span(prefix_bytes));
  const std::string hello_bytes = co_await async_stream.read_exactly(prefix.hello_size);
  // The acceptor responds before it validates, so that the initiator also learns the cause of a mismatch.
  if (!is_initiator) co_await async_stream.write_all(as_byte_span(local_bytes));

  PeerStream peer{.wire_version = prefix.wire_version};
  if (is_probe && prefix.wire_version != local.wire_version) co_return peer;
  peer.hello = decode_hello(prefix, as_byte_span(hello_bytes), local.wire_version);
  check_certificate_role(peer.hello, stream->has_cache_certificate());
  if (!is_probe) check_hello_pair(is_initiator ? local.hello : peer.hello, is_initiator ? peer.hello : local.hello);
  const Channel channel = is_initiator ? local.hello.channel : peer.hello.channel;
  peer.is_probe = channel == Channel::kProbe;
  if (!peer.is_probe) peer.round_trip = read_tcp_state(stream->get_descriptor()).min_round_trip;
  set_liveness_timeout(*stream, Duration::zero());
  peer.stream = std::move(stream);
  co_return peer;
}

asio::awaitable<PeerStream> initiate_connection(std::string address, Duration connect_timeout,
                                                std::shared_ptr<AttemptState> attempt,
                                                std::shared_ptr<ExtraAttemptLimiter> budget,
                                                HandshakeParameters local) {
  CancellationFlag is_cancelled(attempt, &attempt->is_cancelled);
  auto endpoints = co_await resolve_address(address);
  FileDescriptor socket =
      co_await connect_to_endpoints(std::move(endpoints), connect_timeout, std::move(is_cancelled), std::move(budget));
  auto stream = std::make_unique<Stream>(std::move(socket), std::move(address));
  attempt->is_accepted = true;
  co_return co_await exchange_hellos(std::move(stream), std::move(local));
}

asio::awaitable<PeerStream> accept_connection(FileDescriptor socket, std::string address, HandshakeParameters local) {
  auto stream = std::make_unique<Stream>(std::move(socket), std::move(address));
  co_return co_await exchange_hellos(std::move(stream), std::move(local));
}

}  // namespace

Connector::Connector(TransportContext& context)
    : context_(context),
      tls_context_(context.options.tls ? create_tls_context(*context.options.tls) : nullptr),
      pool_(context.io_context, "tls-handshake", tls_context_ ? kMaxTlsThreadCount : 0,
            context.options.handshake_nice_increment) {}

void Connector::connect_to_peer(NodeId peer, const std::string& address, Channel channel, Callback callback,
                                std::shared_ptr<AttemptState> attempt) {
  HandshakeParameters local = make_parameters(context_, tls_context_, Role::kInitiator);
  local.hello.receiver = peer;
  local.hello.channel = channel;
  // The caller of a probe waits for its failure. The others use their own timers.
  const Duration timeout =
      channel == Channel::kProbe ? context_.options.stall_timeout : context_.options.connect_timeout;
  run_handshake(initiate_connection(address, timeout, std::move(attempt), budget_, std::move(local)), address,
                std::move(callback));
}

void Connector::accept_peer(FileDescriptor socket, const std::string& remote_address, Callback callback) {
  HandshakeParameters local = make_parameters(context_, tls_context_, Role::kAcceptor);
  run_handshake(accept_connection(std::move(socket), remote_address, std::move(local)), remote_address,
                std::move(callback));
}

void Connector::check_greeting(TaskResult<PeerStream>& result) const {
  const Hello& hello = result.value.hello;
  if (is_cache_node_id(hello.sender)) return;
  const std::string fault = context_.handlers.find_peer_fault(hello.sender, as_byte_span(hello.greeting));
  if (fault.empty()) return;
  result.value = {};
  result.error.emplace(FailureCause::kRejected, fault);
}

void Connector::run_handshake(asio::awaitable<PeerStream> task, const std::string& remote_address, Callback callback) {
  pool_.run_task(std::move(task),
                 [this, remote_address, callback = std::move(callback)](TaskResult<PeerStream> result) {
                   if (result.value.stream && !result.value.is_probe) check_greeting(result);
                   if (result.error) context_.report_failure(remote_address, *result.error);
                   if (const std::optional<Duration> round_trip = result.value.round_trip) {
                     const std::shared_ptr<PeerPath> path = context_.get_path(result.value.hello.sender);
                     path->record_input(read_clock());
                     path->record_round_trip(*round_trip);
                   }
                   callback(std::move(result));
                 });
}

}  // namespace coblob::transport
