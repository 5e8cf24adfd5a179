#pragma once

#include <string>

namespace coblob {

// A certificate with this organizational unit (OU) belongs to an etcd member, and nodes reject it from a peer.
inline constexpr const char* kEtcdOrganizationalUnit = "etcd";

// Paths of the PEM files for TLS with mutual authentication.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

}  // namespace coblob
