// The validity of this node's TLS certificate and of the authorities that sign it.
#pragma once

#include <asio/steady_timer.hpp>
#include <chrono>
#include <optional>
#include <string>

#include "daemon/config.h"
#include "platform/tls_files.h"

namespace coblob::daemon {

// The certificate of the node's chain that expires first.
struct CertificateExpiry {
  std::chrono::sys_seconds time;
  std::string description;  // Its subject and its file.

  // Returns nullopt until 30 days before the expiry.
  std::optional<std::string> find_warning() const;
};

// Throws std::runtime_error with the file and the cause unless a peer with the same ca_file accepts the node now.
CertificateExpiry verify_certificates(const TlsFiles& files, NodeRole role);

// Logs the warning of CertificateExpiry every hour, and at the expiry.
class CertificateMonitor {
 public:
  // Throws like verify_certificates.
  CertificateMonitor(asio::io_context& io_context, const std::optional<TlsFiles>& files, NodeRole role);

  std::optional<std::chrono::sys_seconds> get_expiry_time() const;

 private:
  void check_expiry();

  asio::steady_timer timer_;
  std::optional<CertificateExpiry> expiry_;
};

}  // namespace coblob::daemon
