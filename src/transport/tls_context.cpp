#include "transport/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>

#include "transport/tls_handshake.h"

namespace coblob::transport {
namespace {

void check_loaded(int result, std::string_view parameter, const std::string& path) {
  if (result != 1)
    throw std::runtime_error(fmt::format("cannot use TLS {} '{}': {}", parameter, path, take_tls_error()));
}

bool has_organizational_unit(const X509* certificate, std::string_view expected_unit) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  for (int index = -1; (index = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, index)) >= 0;) {
    const ASN1_STRING* unit = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
    const std::string_view text(reinterpret_cast<const char*>(ASN1_STRING_get0_data(unit)), ASN1_STRING_length(unit));
    if (text == expected_unit) return true;
  }
  return false;
}

}  // namespace

int verify_peer_certificate(int is_valid, X509_STORE_CTX* store) {
  const X509* certificate = X509_STORE_CTX_get0_cert(store);
  if (X509_STORE_CTX_get_error(store) == X509_V_ERR_INVALID_PURPOSE && X509_STORE_CTX_get_error_depth(store) == 0 &&
      is_valid == 0 && is_cache_certificate(certificate)) {
    X509_STORE_CTX_set_error(store, X509_V_OK);
    is_valid = 1;
  }
  if (is_valid == 0 || !has_organizational_unit(certificate, kEtcdOrganizationalUnit)) return is_valid;
  X509_STORE_CTX_set_error(store, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

bool is_cache_certificate(const X509* certificate) {
  return has_organizational_unit(certificate, kCacheOrganizationalUnit);
}

TlsContext create_tls_context(const TlsFiles& files) {
  TlsContext owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1) {
    throw std::runtime_error("cannot create a TLS 1.3 context: " + take_tls_error());
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_peer_certificate);
  // The CA certificate, which each peer has, is not sent.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // TlsRecordCipher takes over with the traffic secrets, so OpenSSL must not use them for a ticket or read ahead.
  SSL_CTX_set_keylog_callback(context, TlsHandshake::record_secret);
  SSL_CTX_set_read_ahead(context, 0);
  SSL_CTX_set_num_tickets(context, 0);
  // An encrypted key fails to load instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });

  // An intermediate authority in ca_file is trusted without its root.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  check_loaded(SSL_CTX_load_verify_file(context, files.ca_file.c_str()), "ca_file", files.ca_file);
  check_loaded(SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()), "certificate_file",
               files.certificate_file);
  check_loaded(SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM), "key_file",
               files.key_file);
  check_loaded(SSL_CTX_check_private_key(context), "key_file", files.key_file);
  return owner;
}

std::string take_tls_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace coblob::transport

#ifdef __SANITIZE_THREAD__
// libcrypto is not instrumented, so ThreadSanitizer sees its memcmp calls but not the atomics that order them.
extern "C" const char* __tsan_default_suppressions() { return "called_from_lib:libcrypto.so\n"; }
#endif
