#include "transport/listener.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>

#include "base/timeouts.h"
#include "platform/clock.h"
#include "transport/address.h"

namespace coblob::transport {
namespace {

using asio::ip::tcp;

constexpr size_t kMaxHandshakeCount = 1024;
// One peer never needs this many at once.
constexpr size_t kMaxHandshakesPerHost = kMaxHandshakeCount / 8;
constexpr Duration kMaxHandshakeDuration = std::chrono::seconds(5);

// Skips only the addresses that this host lacks. A port in use is an error, because peers would reach its user.
tcp::acceptor bind_first_local_endpoint(asio::io_context& io_context, const tcp::resolver::results_type& endpoints) {
  asio::error_code error;
  for (const tcp::endpoint endpoint : endpoints) {
    tcp::acceptor acceptor(io_context);
    if (acceptor.open(endpoint.protocol(), error)) continue;
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    disable_loopback_pacing(acceptor.native_handle(), endpoint);
    if (!acceptor.bind(endpoint, error)) return acceptor;
    if (error.value() != EADDRNOTAVAIL) break;
  }
  throw asio::system_error(error, "bind");
}

}  // namespace

Listener::Listener(TransportContext& context, Connector& connector)
    : context_(context), connector_(connector), acceptor_(context.io_context), pause_timer_(context.io_context) {
  try {
    const HostAndPort parts = parse_address(context.options.listen_address);
    acceptor_ = bind_first_local_endpoint(
        context.io_context, tcp::resolver(context.io_context).resolve(parts.host, std::to_string(parts.port)));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on '{}': {}", context.options.listen_address, error.what()));
  }
}

std::string Listener::get_bound_address() const { return format_endpoint(acceptor_.local_endpoint()); }

void Listener::start(std::function<void(PeerStream)> receive_stream) {
  receive_stream_ = std::move(receive_stream);
  acceptor_.listen();
  accept_next_connection();
}

void Listener::accept_next_connection() {
  if (handshake_count_ >= kMaxHandshakeCount && !abort_excess_handshake()) return pause_accepting();
  acceptor_.async_accept(remote_endpoint_, lifetime_.guard([this](asio::error_code error, auto socket) {
    if (error) {
      context_.log_warning("cannot accept a peer connection: " + error.message());
      return pause_accepting();
    }
    start_handshake(FileDescriptor(socket.release()));
    accept_next_connection();
  }));
}

void Listener::pause_accepting() {
  pause_timer_.expires_after(kIoRetryDelay);
  pause_timer_.async_wait(lifetime_.guard([this](asio::error_code) { accept_next_connection(); }));
}

// When all nodes of a large cluster connect at once, aborting the oldest handshake could keep each from finishing.
bool Listener::abort_excess_handshake() {
  std::map<asio::ip::address, size_t> counts;
  for (const Handshake& handshake : handshakes_) counts[handshake.host] += handshake.socket ? 1 : 0;
  const Time min_start_time = read_clock() - kMaxHandshakeDuration;
  const auto excess = std::ranges::find_if(handshakes_, [&](const Handshake& handshake) {
    return handshake.socket &&
           (handshake.start_time < min_start_time || counts[handshake.host] > kMaxHandshakesPerHost);
  });
  if (excess == handshakes_.end()) return false;
  shutdown(std::exchange(excess->socket, {}).get(), SHUT_RDWR);
  --handshake_count_;
  return true;
}

void Listener::start_handshake(FileDescriptor socket) {
  FileDescriptor duplicate(fcntl(socket.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  if (!duplicate) {
    context_.log_warning("cannot accept a peer connection: " + std::generic_category().message(errno));
    return;
  }
  const auto handshake =
      handshakes_.insert(handshakes_.end(), {remote_endpoint_.address(), read_clock(), std::move(duplicate)});
  ++handshake_count_;
  auto finish_handshake = [this, handshake](TaskResult<PeerStream> result) {
    if (handshake->socket) --handshake_count_;
    handshakes_.erase(handshake);
    if (!result.error) receive_stream_(std::move(result.value));
  };
  connector_.accept_peer(std::move(socket), format_endpoint(remote_endpoint_), finish_handshake);
}

}  // namespace coblob::transport
