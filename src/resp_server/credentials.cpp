#include "resp_server/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <fstream>

#include "platform/system_error.h"

namespace coblob::resp {
namespace {

constexpr size_t kMaxPasswordFileSize = 1024;

std::array<unsigned char, SHA256_DIGEST_LENGTH> compute_digest(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

std::string read_password(const std::string& path) {
  try {
    std::ifstream file(path, std::ios::binary);
    std::string content(kMaxPasswordFileSize + 1, '\0');
    if (!file || file.read(content.data(), std::ssize(content)).bad()) throw_errno("cannot read it");
    content.resize(file.gcount());
    return parse_password(content);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("--password-file '{}': {}", path, error.what()));
  }
}

void check_tls_file(bool is_loaded, std::string_view option, const std::string& path) {
  if (!is_loaded) throw std::runtime_error(fmt::format("{} '{}': {}", option, path, transport::take_tls_error()));
}

// Unlike the context between nodes, it must accept the TLS versions and ciphers of any current Redis client.
transport::TlsContext create_server_context(const TlsFiles& files) {
  transport::TlsContext owner(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) != 1) {
    throw std::runtime_error("cannot create a TLS context: " + transport::take_tls_error());
  }
  // RESP delimits its requests, so a truncated one is detected without close_notify.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_TICKET |
                                   SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // An encrypted key fails to load instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  check_tls_file(SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) == 1,
                 "--tls-certificate-file", files.certificate_file);
  check_tls_file(SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM) == 1 &&
                     SSL_CTX_check_private_key(context) == 1,
                 "--tls-key-file", files.key_file);
  if (!files.ca_file.empty()) {
    check_tls_file(SSL_CTX_load_verify_file(context, files.ca_file.c_str()) == 1, "--tls-ca-file", files.ca_file);
    X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, transport::verify_peer_certificate);
  }
  return owner;
}

}  // namespace

std::string parse_password(std::string_view content) {
  if (content.size() > kMaxPasswordFileSize) {
    throw std::runtime_error(fmt::format("it exceeds the limit of {} bytes", kMaxPasswordFileSize));
  }
  if (content.find('\0') != std::string_view::npos) {
    throw std::runtime_error("it has NUL bytes, as UTF-16 does; save it as UTF-8");
  }
  const absl::string_view text = absl::StripPrefix({content.data(), content.size()}, "\xEF\xBB\xBF");
  std::string password(absl::StripAsciiWhitespace(text));
  if (password.empty()) throw std::runtime_error("it has no password");
  if (password.find_first_of("\r\n") != std::string::npos) {
    throw std::runtime_error("it has several lines, but must have only the password");
  }
  return password;
}

Credentials::Credentials(const std::string& password_file, const TlsFiles& tls_files) {
  if (!password_file.empty()) password_digest_ = compute_digest(read_password(password_file));
  if (!tls_files.certificate_file.empty()) tls_context_ = create_server_context(tls_files);
}

bool Credentials::is_correct_password(std::string_view candidate) const {
  return password_digest_ &&
         CRYPTO_memcmp(compute_digest(candidate).data(), password_digest_->data(), password_digest_->size()) == 0;
}

}  // namespace coblob::resp
