#pragma once

#include <asio/ip/tcp.hpp>
#include <string>
#include <string_view>

namespace coblob::transport {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT or [IPV6]:PORT. Throws ConnectionError if address is malformed.
HostAndPort parse_address(std::string_view address);

std::string format_endpoint(const asio::ip::tcp::endpoint& endpoint);

// Call before connect or listen. If endpoint is a loopback address, replaces the host's congestion control, because
// BBR's pacing halves the throughput of a path that has no queue to protect. See journal/transport.md.
void disable_loopback_pacing(int descriptor, const asio::ip::tcp::endpoint& endpoint);

}  // namespace coblob::transport
