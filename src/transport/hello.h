// The handshake. Each side sends a HelloPrefix and a Hello, the initiator first.
#pragma once

#include <string>

#include "base/types.h"

namespace coblob::transport {

// A connection of kProbe ends after the handshake, and accepts any incarnation. So does one of kChild, from a
// cache-only node, which may use only that channel and kBulk.
enum class Channel : uint8_t { kControl, kUrgent, kBulk, kProbe, kChild };
constexpr Channel get_last_enumerator(Channel /*tag*/) { return Channel::kChild; }

// The same in every wire version, so that both sides of a mismatch can name both versions.
struct HelloPrefix {
  uint32_t magic = 0;
  uint32_t wire_version = 0;
  uint32_t hello_size = 0;
};
static_assert(sizeof(HelloPrefix) == 12);

// A later release may append fields, which this one ignores.
struct Hello {
  std::string cluster_name;
  NodeId sender = kNoNode;
  std::string sender_address;
  NodeId receiver = kNoNode;            // Only from the initiator.
  Channel channel = Channel::kControl;  // Only from the initiator.
  std::string greeting;
};

// Returns the encoded HelloPrefix and Hello.
std::string encode_hello(uint32_t wire_version, const Hello& hello);

// These throw ConnectionError, naming the cause, for input that is malformed or does not match the local side.
HelloPrefix decode_hello_prefix(ByteSpan bytes);
Hello decode_hello(const HelloPrefix& prefix, ByteSpan bytes, uint32_t local_wire_version);
void check_hello_pair(const Hello& initiator, const Hello& acceptor);
void check_certificate_role(const Hello& peer, bool has_cache_certificate);

}  // namespace coblob::transport
