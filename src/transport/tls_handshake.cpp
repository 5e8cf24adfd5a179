#include "transport/tls_handshake.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "transport/connection_error.h"
#include "transport/tls_context.h"

namespace coblob::transport {
namespace {

// The records of a fatal protocol_version alert and a close_notify. They fill the HelloPrefix of a peer without TLS.
constexpr std::string_view kPlaintextAlerts("\x15\x03\x03\x00\x02\x02\x46\x15\x03\x03\x00\x02\x01\x00", 14);

std::string take_buffered_bytes(BIO* buffer) {
  std::string bytes(BIO_ctrl_pending(buffer), '\0');
  BIO_read(buffer, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

}  // namespace

TlsHandshake::TlsHandshake(SSL_CTX& context, Role role) : connection_(SSL_new(&context), SSL_free) {
  SSL* const connection = connection_.get();
  if (connection != nullptr) SSL_set_bio(connection, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (connection == nullptr || SSL_get_rbio(connection) == nullptr || SSL_get_wbio(connection) == nullptr ||
      SSL_set_app_data(connection, this) != 1) {
    throw ConnectionError(FailureCause::kUnreachable, "TLS: " + take_tls_error());
  }
  role == Role::kInitiator ? SSL_set_connect_state(connection) : SSL_set_accept_state(connection);
}

TlsHandshake::~TlsHandshake() {
  for (std::optional<TrafficSecret>* secret : {&sending_secret_, &receiving_secret_}) {
    if (*secret) OPENSSL_cleanse((*secret)->data(), sizeof(TrafficSecret));
  }
}

// A line has a label, the client's random number and the secret, separated by spaces.
void TlsHandshake::record_secret(const SSL* connection, const char* line) {
  auto* const handshake = static_cast<TlsHandshake*>(SSL_get_app_data(connection));
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (handshake == nullptr || (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 "))) return;
  const bool is_sending = is_server_secret == (SSL_is_server(connection) == 1);
  std::optional<TrafficSecret>& secret = is_sending ? handshake->sending_secret_ : handshake->receiving_secret_;
  size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.emplace().data(), sizeof(TrafficSecret), &size, line + text.rfind(' ') + 1, 0) !=
          1 ||
      size != sizeof(TrafficSecret)) {
    secret.reset();
  }
}

bool TlsHandshake::process_input(ByteSpan input, std::string& output) {
  SSL* const connection = connection_.get();
  BIO_write(SSL_get_rbio(connection), input.data(), static_cast<int>(input.size()));
  ERR_clear_error();  // Required by SSL_get_error.
  const int result = SSL_do_handshake(connection);
  const int error = SSL_get_error(connection, result);
  output += take_buffered_bytes(SSL_get_wbio(connection));
  if (error == SSL_ERROR_WANT_READ) return false;
  if (result == 1 && sending_secret_ && receiving_secret_) return true;
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER) {
    // OpenSSL answers no input that is not TLS, so the peer would see only the end of the connection.
    if (output.empty()) output = kPlaintextAlerts;
    throw ConnectionError(FailureCause::kRejected,
                          "TLS: " + take_tls_error() + "; check that both sides or neither use TLS");
  }
  std::string message = "TLS: " + (result == 1 ? "OpenSSL reported no traffic secrets" : take_tls_error());
  if (const long verify_result = SSL_get_verify_result(connection); verify_result != X509_V_OK)
    message += fmt::format(" ({})", X509_verify_cert_error_string(verify_result));
  throw ConnectionError(FailureCause::kRejected, message);
}

// Without read-ahead, OpenSSL takes no byte after the last record of the handshake.
const X509* TlsHandshake::get_peer_certificate() const { return SSL_get0_peer_certificate(connection_.get()); }

std::string TlsHandshake::take_unused_input() { return take_buffered_bytes(SSL_get_rbio(connection_.get())); }

}  // namespace coblob::transport
