#include "transport/hello.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "transport/connection_error.h"
#include "transport/options.h"

namespace coblob::transport {
namespace {

constexpr uint32_t kMagic = 0x424c4243;  // "CBLB"
constexpr uint32_t kMaxHelloSize = 4096;

[[noreturn]] void reject_connection(const std::string& message) {
  throw ConnectionError(FailureCause::kRejected, message);
}

}  // namespace

std::string encode_hello(uint32_t wire_version, const Hello& hello) {
  const std::string bytes = encode_object(hello);
  return encode_object(HelloPrefix{kMagic, wire_version, static_cast<uint32_t>(bytes.size())}) + bytes;
}

HelloPrefix decode_hello_prefix(ByteSpan bytes) {
  const auto prefix = decode_object<HelloPrefix>(bytes);
  if (!prefix || prefix->magic != kMagic)
    reject_connection("not a coblob handshake; check that both sides or neither use TLS");
  if (prefix->hello_size > kMaxHelloSize) {
    reject_connection(
        fmt::format("handshake size {} exceeds the limit of {} bytes", prefix->hello_size, kMaxHelloSize));
  }
  return *prefix;
}

Hello decode_hello(const HelloPrefix& prefix, ByteSpan bytes, uint32_t local_wire_version) {
  if (prefix.wire_version != local_wire_version) {
    reject_connection(fmt::format("the peer has wire version {}, but this node has wire version {}",
                                  prefix.wire_version, local_wire_version));
  }
  auto hello = decode_extensible_object<Hello>(bytes);
  if (!hello || hello->sender == kNoNode) reject_connection("malformed handshake");
  return std::move(*hello);
}

void check_hello_pair(const Hello& initiator, const Hello& acceptor) {
  if (initiator.cluster_name != acceptor.cluster_name) {
    reject_connection(fmt::format("a node of cluster {} connected to a node of cluster {}", initiator.cluster_name,
                                  acceptor.cluster_name));
  }
  const bool is_from_child = is_cache_node_id(initiator.sender);
  if (is_cache_node_id(acceptor.sender) ||
      (initiator.channel != Channel::kBulk && is_from_child != (initiator.channel == Channel::kChild)))
    reject_connection("a cache-only node can only be the child of a storage node");
  if (initiator.channel == Channel::kChild) return;
  if (initiator.channel != Channel::kProbe && initiator.receiver != acceptor.sender) {
    throw ConnectionError(FailureCause::kRefused,
                          fmt::format("a connection for the incarnation with ID {} reached the one with ID {}",
                                      initiator.receiver, acceptor.sender));
  }
}

void check_certificate_role(const Hello& peer, bool has_cache_certificate) {
  if (has_cache_certificate && !is_cache_node_id(peer.sender))
    reject_connection(fmt::format("a storage node has a certificate with OU={}", kCacheOrganizationalUnit));
}

}  // namespace coblob::transport
