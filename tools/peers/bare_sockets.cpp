#include "peers/bare_sockets.h"

#include <asio/io_context.hpp>
#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>

#include "transport/address.h"

namespace coblob::peers {
namespace {

using asio::ip::tcp;

constexpr size_t kRequestSize = 64;
constexpr size_t kMaxSliceSize = 1 << 20;
constexpr std::string_view kAcknowledgement = "+";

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

void send_received_bytes(tcp::socket& socket, const std::string& bytes, const std::atomic<size_t>& received_size) {
  for (size_t offset = 0; offset < bytes.size();) {
    received_size.wait(offset);
    offset += socket.send(asio::buffer(&bytes[offset], std::min(received_size - offset, kMaxSliceSize)));
  }
}

void receive_bytes(tcp::socket& socket, std::string& bytes, std::atomic<size_t>& received_size) {
  while (received_size < bytes.size()) {
    received_size += socket.receive(asio::buffer(asio::buffer(bytes) + received_size, kMaxSliceSize));
    received_size.notify_one();
  }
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

Run time_bare_writes(double seconds) {
  TcpPair owner_link;
  std::array<TcpPair, 2> backup_links;
  asio::local::stream_protocol::socket worker_socket(owner_link.io_context);
  asio::local::stream_protocol::socket daemon_socket(owner_link.io_context);
  asio::local::connect_pair(worker_socket, daemon_socket);
  const std::string value(kSmallValueSize, 'x');
  std::vector<std::jthread> threads;
  threads.reserve(backup_links.size() + 2);
  for (TcpPair& link : backup_links)
    threads.emplace_back([&] { serve_requests(link.server, value.size(), [] { return kAcknowledgement; }); });
  threads.emplace_back([&] {
    std::string response(kAcknowledgement);
    serve_requests(owner_link.server, value.size(), [&] {
      for (TcpPair& link : backup_links) asio::write(link.client, asio::buffer(value));
      for (TcpPair& link : backup_links) asio::read(link.client, asio::buffer(response));
      return kAcknowledgement;
    });
    for (TcpPair& link : backup_links) link.client.close();
  });
  threads.emplace_back([&] {
    std::string response(kAcknowledgement);
    serve_requests(daemon_socket, value.size(), [&] { return send_request(owner_link.client, value, response); });
    owner_link.client.close();
  });
  std::string response(kAcknowledgement);
  auto socket = std::move(worker_socket);  // Closed first, which ends all threads.
  return time_operations(seconds, [&](uint64_t) { send_request(socket, value, response); });
}

Run time_bare_transfers(double seconds, const std::string& value) {
  constexpr size_t kHopCount = 3;
  std::array<TcpPair, kHopCount> links;
  std::vector<std::string> copies(kHopCount + 1, value);
  return time_operations(seconds, [&](uint64_t) {
    std::array<std::atomic<size_t>, kHopCount + 1> received_sizes{value.size()};
    std::vector<std::jthread> threads;
    for (size_t hop = 0; hop < kHopCount; ++hop) {
      threads.emplace_back([&, hop] { send_received_bytes(links[hop].client, copies[hop], received_sizes[hop]); });
      threads.emplace_back([&, hop] { receive_bytes(links[hop].server, copies[hop + 1], received_sizes[hop + 1]); });
    }
  });
}

}  // namespace coblob::peers
