#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "transport/tls_records.h"

namespace coblob::transport {

enum class Role : bool { kInitiator, kAcceptor };

// OpenSSL's TLS handshake on bytes in memory. Its result is the traffic secrets of the record layer.
class TlsHandshake {
 public:
  // context is from create_tls_context.
  TlsHandshake(SSL_CTX& context, Role role);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;
  ~TlsHandshake();

  // The key log callback of the context, which is OpenSSL's only interface to the secrets.
  static void record_secret(const SSL* connection, const char* line);

  // Returns true once the handshake is complete. Appends the bytes for the peer to output, also if it then throws a
  // ConnectionError.
  bool process_input(ByteSpan input, std::string& output);
  // These three require a complete handshake.
  std::string take_unused_input();
  const X509* get_peer_certificate() const;
  const TrafficSecret& get_sending_secret() const { return sending_secret_.value(); }
  const TrafficSecret& get_receiving_secret() const { return receiving_secret_.value(); }

 private:
  std::unique_ptr<SSL, void (*)(SSL*)> connection_;
  std::optional<TrafficSecret> sending_secret_;
  std::optional<TrafficSecret> receiving_secret_;
};

}  // namespace coblob::transport
