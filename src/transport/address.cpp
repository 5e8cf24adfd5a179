#include "transport/address.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ostream.h>

#include "transport/connection_error.h"

namespace coblob::transport {

HostAndPort parse_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == 0 || colon_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon_index + 1)), &port) || port > UINT16_MAX) {
    throw ConnectionError(FailureCause::kRejected, fmt::format("address '{}' is not HOST:PORT", address));
  }
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), static_cast<uint16_t>(port)};
}

std::string format_endpoint(const asio::ip::tcp::endpoint& endpoint) {
  return fmt::format("{}", fmt::streamed(endpoint));
}

void disable_loopback_pacing(int descriptor, const asio::ip::tcp::endpoint& endpoint) {
  constexpr std::string_view kAlgorithm = "reno";  // Built into every kernel. A failure only costs throughput.
  if (endpoint.address().is_loopback())
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

}  // namespace coblob::transport
