#include "transport/stream.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

#include "base/codec.h"
#include "transport/connection_error.h"
#include "transport/tcp_state.h"
#include "transport/tls_context.h"

namespace coblob::transport {
namespace {

// Shared by the streams of a thread, so that it stays in the CPU cache and an idle connection has no buffer.
std::span<std::byte> get_ciphertext_buffer(size_t size) {
  thread_local std::vector<std::byte> buffer;
  if (buffer.size() < size) buffer.resize(size);
  return {buffer.data(), size};
}

void free_if_empty(std::string& bytes) {
  if (bytes.empty()) bytes.shrink_to_fit();
}

}  // namespace

void throw_socket_error(int error_number) {
  FailureCause cause = FailureCause::kUnreachable;
  if (error_number == ECONNREFUSED) cause = FailureCause::kRefused;
  if (error_number == ECONNRESET || error_number == EPIPE) cause = FailureCause::kClosed;
  throw ConnectionError(cause, std::generic_category().message(error_number));
}

Stream::Stream(FileDescriptor socket, std::string remote_address)
    : socket_(std::move(socket)), remote_address_(std::move(remote_address)) {
  if (fcntl(socket_.get(), F_SETFL, O_NONBLOCK) != 0) throw_socket_error(errno);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_INQ, 1);
  shorten_retransmission_timeouts(socket_.get());
}

void Stream::set_option(int level, int name, int value) {
  if (setsockopt(socket_.get(), level, name, &value, sizeof value) != 0) throw_socket_error(errno);
}

void Stream::start_tls(SSL_CTX& context, Role role) { handshake_ = std::make_unique<TlsHandshake>(context, role); }

bool Stream::advance_tls_handshake() {
  const std::span<std::byte> buffer = get_ciphertext_buffer(TlsRecordCipher::kMaxRecordSize);
  std::string output;
  bool is_complete = false;
  try {
    is_complete = handshake_->process_input(buffer.first(receive_bytes(buffer)), output);
  } catch (const ConnectionError&) {
    send_ciphertext(as_byte_span(output));  // The alert.
    throw;
  }
  send_ciphertext(as_byte_span(output));
  if (!is_complete) {
    check_receive_error();
    return false;
  }
  const std::unique_ptr<TlsHandshake> handshake = std::move(handshake_);
  has_cache_certificate_ = is_cache_certificate(handshake->get_peer_certificate());
  sending_cipher_.emplace(handshake->get_sending_secret());
  receiving_cipher_.emplace(handshake->get_receiving_secret());
  decrypt_records(as_byte_span(handshake->take_unused_input()), {});
  return true;
}

size_t Stream::read_some(std::span<std::byte> buffer) {
  if (!unread_plaintext_.empty()) {
    is_input_drained_ = false;
    return take_unread_plaintext(buffer);
  }
  const size_t size = receiving_cipher_ ? decrypt_input(buffer) : receive_bytes(buffer);
  if (size == 0) check_receive_error();
  is_input_drained_ = is_socket_drained_ && unread_plaintext_.empty() && receive_errno_ == 0;
  return size;
}

size_t Stream::write_some(ByteSpan bytes, bool has_more) {
  send_flags_ = has_more ? MSG_MORE : 0;
  if (!sending_cipher_ && !handshake_) return send_bytes(bytes);
  if (has_pending_output()) free_if_empty(pending_ciphertext_.erase(0, send_bytes(as_byte_span(pending_ciphertext_))));
  if (has_pending_output() || bytes.empty()) return 0;
  const std::span<std::byte> buffer = get_ciphertext_buffer(TlsRecordCipher::get_max_encrypted_size(bytes.size()));
  send_ciphertext(buffer.first(sending_cipher_.value().encrypt_data(bytes, buffer.data())));
  return bytes.size();
}

// Records a failure in receive_errno_, so that the caller first gets the bytes that precede it.
size_t Stream::receive_bytes(std::span<std::byte> buffer) noexcept {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int))];
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) receive_errno_ = size == 0 ? ECONNRESET : errno;
    is_socket_drained_ = true;
    return 0;
  }
  // TCP_INQ reports the unread bytes, and at least 1 after a FIN. That replaces a final read that returns EAGAIN.
  int unread_size = 1;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == IPPROTO_TCP) std::memcpy(&unread_size, CMSG_DATA(header), sizeof unread_size);
  }
  is_socket_drained_ = unread_size == 0;
  return size;
}

void Stream::check_receive_error() const {
  if (receive_errno_ != 0) throw_socket_error(receive_errno_);
}

size_t Stream::send_bytes(ByteSpan bytes) {
  if (bytes.empty()) return 0;
  const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | send_flags_);
  if (size < 0 && errno != EAGAIN) throw_socket_error(errno);
  return std::max<ssize_t>(size, 0);
}

// A buffer of at least one record's size takes all the plaintext, so no byte of a large value is copied.
size_t Stream::decrypt_input(std::span<std::byte> buffer) {
  const std::span<std::byte> input = get_ciphertext_buffer(std::max(buffer.size(), TlsRecordCipher::kMaxRecordSize));
  const size_t old_size = partial_record_.copy(reinterpret_cast<char*>(input.data()), input.size());
  return decrypt_records(input.first(old_size + receive_bytes(input.subspan(old_size))), buffer);
}

size_t Stream::decrypt_records(ByteSpan input, std::span<std::byte> buffer) {
  size_t size = 0;
  while (const size_t record_size = TlsRecordCipher::find_record_size(input)) {
    const ByteSpan record = input.first(record_size);
    input = input.subspan(record_size);
    if (unread_plaintext_.empty() && record_size <= buffer.size() - size) {
      size += receiving_cipher_->decrypt_record(record, &buffer[size]);
      continue;
    }
    std::string plaintext(record_size, '\0');
    plaintext.resize(receiving_cipher_->decrypt_record(record, reinterpret_cast<std::byte*>(plaintext.data())));
    unread_plaintext_ += plaintext;
  }
  free_if_empty(partial_record_.assign(reinterpret_cast<const char*>(input.data()), input.size()));
  return size + take_unread_plaintext(buffer.subspan(size));
}

size_t Stream::take_unread_plaintext(std::span<std::byte> buffer) {
  if (unread_plaintext_.empty()) return 0;
  const size_t size = unread_plaintext_.copy(reinterpret_cast<char*>(buffer.data()), buffer.size());
  free_if_empty(unread_plaintext_.erase(0, size));
  return size;
}

void Stream::send_ciphertext(ByteSpan ciphertext) {
  if (!has_pending_output()) ciphertext = ciphertext.subspan(send_bytes(ciphertext));
  pending_ciphertext_.append(reinterpret_cast<const char*>(ciphertext.data()), ciphertext.size());
}

}  // namespace coblob::transport
