// A non-blocking TCP connection, with or without TLS, for an edge-triggered event loop.
#pragma once

#include <openssl/types.h>
#include <sys/uio.h>

#include <memory>
#include <span>
#include <stdexcept>
#include <string>

#include "platform/file_descriptor.h"

namespace coblob::resp {

// The peer has reset the connection, which is too common to log.
struct ConnectionReset {};

// OpenSSL works on memory buffers here, so that one system call moves many records. Methods throw ConnectionReset, or
// std::runtime_error for a TLS failure.
class SocketStream {
 public:
  // tls_context may be null.
  SocketStream(FileDescriptor socket, SSL_CTX* tls_context);

  int get_descriptor() const { return socket_.get(); }
  // Returns false until the TLS handshake has finished.
  bool is_established() const;
  // Takes the flags of an epoll event.
  void record_events(uint32_t events);

  // Returns 0 if nothing is available until the next event, or if the input has ended.
  size_t receive_bytes(std::span<char> destination);
  bool has_input_ended() const { return has_input_ended_; }

  // Returns how many bytes it has taken, which is 0 until the next event.
  size_t send_bytes(std::span<iovec> vectors);
  // Sends the TLS records that remain from earlier calls, and returns whether none is left.
  bool flush_records();
  // Ends the output. Later input is discarded without decryption.
  void end_output();
  // After end_output, returns how many bytes the kernel holds that the peer has not received.
  size_t get_unacknowledged_size() const;

 private:
  size_t receive_from_socket(std::span<char> destination);
  size_t send_to_socket(std::span<iovec> vectors);
  size_t receive_plaintext(std::span<char> destination);
  bool receive_records();
  [[noreturn]] void throw_tls_error();

  FileDescriptor socket_;
  bool is_readable_ = true;
  bool is_writable_ = true;
  bool has_peer_closed_ = false;
  bool has_input_ended_ = false;
  bool has_received_records_ = false;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
  size_t sent_record_size_ = 0;
};

}  // namespace coblob::resp
