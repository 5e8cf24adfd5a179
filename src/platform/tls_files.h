#pragma once

#include <string>

namespace coblob {

// A certificate with this organizational unit (OU) belongs to an etcd member, and nodes reject it from a peer.
inline constexpr const char* kEtcdOrganizationalUnit = "etcd";
// One with this unit belongs to cache-only nodes, and is accepted only from a child. It needs no key usage for TLS, and
// etcd rejects it if it has none.
inline constexpr const char* kCacheOrganizationalUnit = "cache";

// Paths of the PEM files for TLS with mutual authentication.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

}  // namespace coblob
