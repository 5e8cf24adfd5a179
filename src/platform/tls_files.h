#pragma once

#include <string>

namespace coblob {

// Paths of the PEM files for TLS with mutual authentication.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

}  // namespace coblob
