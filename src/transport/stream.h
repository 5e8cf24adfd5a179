#pragma once

#include <memory>
#include <string>

#include "base/types.h"
#include "platform/file_descriptor.h"
#include "transport/tls_handshake.h"

namespace coblob::transport {

// A non-blocking TCP socket with optional TLS. It belongs to no event loop, so it can move between threads.
// Methods throw ConnectionError on failure and at the end of input.
class Stream {
 public:
  Stream(FileDescriptor socket, std::string remote_address);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  int get_descriptor() const { return socket_.get(); }
  const std::string& get_remote_address() const { return remote_address_; }
  void set_option(int level, int name, int value);

  void start_tls(SSL_CTX& context, Role role);
  // Returns false if the handshake needs more input.
  bool advance_tls_handshake();
  // True if the peer has shown the certificate of a cache-only node.
  bool has_cache_certificate() const { return has_cache_certificate_; }

  // Returns 0 if it needs more input. buffer is not empty, and any of its bytes may be overwritten.
  size_t read_some(std::span<std::byte> buffer);
  // True if the last read_some consumed all input, so that another call can wait for the next readiness event.
  bool is_input_drained() const { return is_input_drained_; }

  // Returns the count of accepted bytes. The socket is full if the count is short or has_pending_output is true.
  // With has_more, the bytes wait for the next call, so that both can share a packet.
  size_t write_some(ByteSpan bytes, bool has_more = false);
  // True while encrypted bytes wait for another write_some, which may be empty.
  bool has_pending_output() const { return !pending_ciphertext_.empty(); }

 private:
  size_t receive_bytes(std::span<std::byte> buffer) noexcept;
  void check_receive_error() const;
  size_t send_bytes(ByteSpan bytes);
  size_t decrypt_input(std::span<std::byte> buffer);
  // Returns how many bytes it has written to buffer. The others go to unread_plaintext_.
  size_t decrypt_records(ByteSpan input, std::span<std::byte> buffer);
  size_t take_unread_plaintext(std::span<std::byte> buffer);
  void send_ciphertext(ByteSpan ciphertext);

  FileDescriptor socket_;
  std::string remote_address_;
  std::unique_ptr<TlsHandshake> handshake_;
  std::optional<TlsRecordCipher> sending_cipher_;  // Both are set by the end of the handshake.
  std::optional<TlsRecordCipher> receiving_cipher_;
  std::string pending_ciphertext_;
  std::string partial_record_;
  std::string unread_plaintext_;
  int send_flags_ = 0;
  int receive_errno_ = 0;  // ECONNRESET also stands for the end of input.
  bool is_socket_drained_ = false;
  bool is_input_drained_ = false;
  bool has_cache_certificate_ = false;
};

using StreamPointer = std::unique_ptr<Stream>;

// Throws the ConnectionError that corresponds to the errno of a socket call.
[[noreturn]] void throw_socket_error(int error_number);

}  // namespace coblob::transport
