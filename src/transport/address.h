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

}  // namespace coblob::transport
