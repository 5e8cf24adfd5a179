#include "transport/tls_records.h"

#include <fmt/format.h>
#include <gcrypt.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "transport/connection_error.h"
#include "transport/tls_context.h"

namespace coblob::transport {
namespace {

constexpr size_t kMaxContentSize = 1 << 14;
constexpr size_t kTagSize = 16;
constexpr size_t kRecordOverhead = TlsRecordCipher::kHeaderSize + 1 + kTagSize;
constexpr std::array<uint8_t, 3> kHeaderPrefix{SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR};
constexpr std::array<uint8_t, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

[[noreturn]] void throw_tls_error(std::string_view cause) {
  throw ConnectionError(FailureCause::kRejected, fmt::format("TLS: {}", cause));
}

void check_cipher_call(gcry_error_t error) {
  if (error != 0) throw_tls_error(fmt::format("AES-GCM failed: {}", gcry_strerror(error)));
}

gcry_cipher_hd_t open_cipher() {
  [[maybe_unused]] static const char* const kVersion = gcry_check_version(nullptr);  // Initializes the library.
  gcry_cipher_hd_t cipher = nullptr;
  check_cipher_call(gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_GCM, 0));
  return cipher;
}

// HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
void expand_label(TrafficSecret& secret, std::string label, std::span<uint8_t> output) {
  static EVP_KDF* const kFunction = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kFunction), EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  if (!context || EVP_KDF_derive(context.get(), output.data(), output.size(), parameters) != 1)
    throw_tls_error("cannot derive a key: " + take_tls_error());
}

}  // namespace

TlsRecordCipher::TlsRecordCipher(const TrafficSecret& secret, uint64_t records_per_key)
    : cipher_(open_cipher(), gcry_cipher_close), records_per_key_(records_per_key), secret_(secret) {
  derive_key();
}

TlsRecordCipher::~TlsRecordCipher() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TlsRecordCipher::derive_key() {
  std::array<uint8_t, 16> key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", initialization_vector_);
  const gcry_error_t error = gcry_cipher_setkey(cipher_.get(), key.data(), key.size());
  OPENSSL_cleanse(key.data(), key.size());
  check_cipher_call(error);
  sequence_ = 0;
}

void TlsRecordCipher::update_key() {
  TrafficSecret previous_secret = secret_;
  expand_label(previous_secret, "traffic upd", secret_);
  OPENSSL_cleanse(previous_secret.data(), previous_secret.size());
  derive_key();
}

// Each call uses another nonce.
void TlsRecordCipher::start_record(const std::byte* header) {
  auto nonce = initialization_vector_;
  const uint64_t sequence = sequence_++;
  for (size_t index = 0; index < sizeof sequence; ++index) nonce[nonce.size() - 1 - index] ^= sequence >> (8 * index);
  check_cipher_call(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()));
  check_cipher_call(gcry_cipher_authenticate(cipher_.get(), header, kHeaderSize));
}

size_t TlsRecordCipher::get_max_encrypted_size(size_t data_size) {
  return data_size + kKeyUpdate.size() + (data_size / kMaxContentSize + 2) * kRecordOverhead;
}

size_t TlsRecordCipher::encrypt_data(ByteSpan data, std::byte* output) {
  size_t size = 0;
  if (sequence_ >= records_per_key_) {
    size = encrypt_record(SSL3_RT_HANDSHAKE, std::as_bytes(std::span(kKeyUpdate)), output);
    update_key();
  }
  while (!data.empty()) {
    const ByteSpan content = data.first(std::min(data.size(), kMaxContentSize));
    size += encrypt_record(SSL3_RT_APPLICATION_DATA, content, output + size);
    data = data.subspan(content.size());
  }
  return size;
}

size_t TlsRecordCipher::encrypt_record(uint8_t content_type, ByteSpan content, std::byte* output) {
  const size_t body_size = content.size() + 1 + kTagSize;
  std::memcpy(output, kHeaderPrefix.data(), kHeaderPrefix.size());
  output[3] = static_cast<std::byte>(body_size >> 8);
  output[4] = static_cast<std::byte>(body_size);
  start_record(output);
  std::byte* const body = output + kHeaderSize;
  check_cipher_call(gcry_cipher_encrypt(cipher_.get(), body, content.size(), content.data(), content.size()));
  check_cipher_call(gcry_cipher_encrypt(cipher_.get(), body + content.size(), 1, &content_type, 1));
  check_cipher_call(gcry_cipher_gettag(cipher_.get(), body + content.size() + 1, kTagSize));
  return kHeaderSize + body_size;
}

size_t TlsRecordCipher::find_record_size(ByteSpan input) {
  if (input.size() < kHeaderSize) return 0;
  if (std::memcmp(input.data(), kHeaderPrefix.data(), kHeaderPrefix.size()) != 0)
    throw_tls_error("a record after the handshake is not encrypted");
  const size_t size = kHeaderSize + (std::to_integer<size_t>(input[3]) << 8 | std::to_integer<size_t>(input[4]));
  if (size < kRecordOverhead || size > kMaxRecordSize)
    throw_tls_error(fmt::format("a record has {} bytes, expected {} to {}", size, kRecordOverhead, kMaxRecordSize));
  return size <= input.size() ? size : 0;
}

size_t TlsRecordCipher::decrypt_record(ByteSpan record, std::byte* output) {
  start_record(record.data());
  size_t size = record.size() - kHeaderSize - kTagSize;
  check_cipher_call(gcry_cipher_decrypt(cipher_.get(), output, size, &record[kHeaderSize], size));
  if (gcry_cipher_checktag(cipher_.get(), record.last(kTagSize).data(), kTagSize) != 0)
    throw_tls_error("decryption failed or bad record mac");

  // The content type follows the content, and is followed by zeros.
  while (size > 1 && output[size - 1] == std::byte{0}) --size;
  const auto content_type = std::to_integer<uint8_t>(output[--size]);
  if (content_type == SSL3_RT_APPLICATION_DATA) return size;
  if (content_type == SSL3_RT_ALERT && size == 2) {
    ERR_raise(ERR_LIB_SSL, SSL_AD_REASON_OFFSET + std::to_integer<int>(output[1]));
    throw_tls_error(take_tls_error());
  }
  if (content_type != SSL3_RT_HANDSHAKE ||
      !std::ranges::equal(std::span(output, size), std::as_bytes(std::span(kKeyUpdate))))
    throw_tls_error(fmt::format("unexpected record of content type {} after the handshake", content_type));
  update_key();
  return 0;
}

}  // namespace coblob::transport
