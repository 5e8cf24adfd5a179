#include "peers/bare_sockets.h"

#include <asio/io_context.hpp>
#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>

#include "transport/address.h"

namespace coblob::peers {
namespace {

using asio::ip::tcp;

constexpr size_t kRequestSize = 64;

struct TcpPair {
  TcpPair() {
    const tcp::endpoint loopback(asio::ip::address_v4::loopback(), 0);
    tcp::acceptor acceptor(io_context, loopback);
    transport::disable_loopback_pacing(client.native_handle(), loopback);
    client.connect(acceptor.local_endpoint());
    acceptor.accept(server);
    client.set_option(tcp::no_delay(true));
    server.set_option(tcp::no_delay(true));
  }

  asio::io_context io_context;
  tcp::socket client{io_context, tcp::v4()};
  tcp::socket server{io_context};
};

// Responds to each request with get_response() until the end of input.
void serve_requests(auto& socket, size_t request_size, const auto& get_response) {
  std::string request(request_size, '\0');
  asio::error_code error;
  while (asio::read(
             socket, asio::buffer(request), [](asio::error_code failure, size_t) { return failure ? 0 : SIZE_MAX; },
             error) == request_size) {
    asio::write(socket, asio::buffer(get_response()));
  }
}

std::string_view send_request(auto& socket, std::string_view request, std::string& response) {
  while (!request.empty()) request.remove_prefix(socket.send(asio::buffer(request)));
  asio::read(socket, asio::buffer(response));
  return response;
}

}  // namespace

Run time_bare_misses(double seconds, uint64_t max_count) {
  TcpPair peers;
  asio::local::stream_protocol::socket worker_socket(peers.io_context);
  asio::local::stream_protocol::socket daemon_socket(peers.io_context);
  asio::local::connect_pair(worker_socket, daemon_socket);
  const std::string request(kRequestSize, 'x');
  const std::string value(kSmallValueSize, 'x');
  const std::jthread owner(
      [&] { serve_requests(peers.server, kRequestSize, [&] { return std::string_view(value); }); });
  const std::jthread daemon([&] {
    std::string response = value;
    serve_requests(daemon_socket, kRequestSize, [&] { return send_request(peers.client, request, response); });
    peers.client.close();
  });
  std::string response = value;
  auto socket = std::move(worker_socket);  // Closed first, which ends both threads.
  return time_operations(
      seconds, [&](uint64_t) { send_request(socket, request, response); }, [] {}, max_count);
}

Run time_bare_transfers(double seconds, const std::string& value) {
  TcpPair peers;
  const std::jthread receiver(
      [&] { serve_requests(peers.server, value.size(), [] { return std::string_view("+"); }); });
  std::string response = "+";
  auto socket = std::move(peers.client);  // Closed first, which ends the thread.
  return time_operations(seconds, [&](uint64_t) { send_request(socket, value, response); });
}

}  // namespace coblob::peers
