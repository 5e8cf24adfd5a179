// The TLS 1.3 record layer (RFC 8446, section 5) for TLS_AES_128_GCM_SHA256, which takes over from OpenSSL after its
// handshake. OpenSSL's own layer costs several times the cipher for a small message. See journal/tls-records.md.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/types.h"

struct gcry_cipher_handle;

namespace coblob::transport {

using TrafficSecret = std::array<uint8_t, 32>;

// Protects the records of one direction of a connection. Methods throw ConnectionError on failure, after which the
// object must not be used.
class TlsRecordCipher {
 public:
  static constexpr size_t kHeaderSize = 5;
  static constexpr size_t kMaxRecordSize = kHeaderSize + (1 << 14) + 256;
  // RFC 8446, section 5.5, allows 2^24.5 records of full size for each key.
  static constexpr uint64_t kRecordsPerKey = 1 << 20;

  explicit TlsRecordCipher(const TrafficSecret& secret, uint64_t records_per_key = kRecordsPerKey);
  ~TlsRecordCipher();

  // Returns an upper bound of the result of encrypt_data.
  static size_t get_max_encrypted_size(size_t data_size);
  // Writes data as whole records, after a key update if one is due. Returns their total size.
  size_t encrypt_data(ByteSpan data, std::byte* output);

  // Returns the size of the record at the start of input, or 0 if input has only a part of it.
  static size_t find_record_size(ByteSpan input);
  // Returns how many bytes of data the record had, which is 0 for a key update. Any of the first record.size() bytes
  // of output may be overwritten, also if the record is forged.
  size_t decrypt_record(ByteSpan record, std::byte* output);

 private:
  void derive_key();
  void update_key();
  void start_record(const std::byte* header);
  size_t encrypt_record(uint8_t content_type, ByteSpan content, std::byte* output);

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
  uint64_t sequence_ = 0;
  const uint64_t records_per_key_;
  std::array<uint8_t, 12> initialization_vector_{};
  TrafficSecret secret_;
};

}  // namespace coblob::transport
