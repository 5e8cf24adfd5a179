#include "resp_server/socket_stream.h"

#include <linux/sockios.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "transport/tls_context.h"

namespace coblob::resp {
namespace {

constexpr size_t kRecordBatchSize = 64 << 10;

}  // namespace

SocketStream::SocketStream(FileDescriptor socket, SSL_CTX* tls_context)
    : socket_(std::move(socket)), tls_(nullptr, SSL_free) {
  if (tls_context == nullptr) return;
  tls_.reset(SSL_new(tls_context));
  if (!tls_) throw std::bad_alloc();
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (SSL_get_rbio(tls_.get()) == nullptr || SSL_get_wbio(tls_.get()) == nullptr) throw std::bad_alloc();
  SSL_set_accept_state(tls_.get());
}

bool SocketStream::is_established() const { return !tls_ || SSL_is_init_finished(tls_.get()) == 1; }

void SocketStream::record_events(uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) has_peer_closed_ = true;
  if ((events & EPOLLIN) != 0 || has_peer_closed_) is_readable_ = true;
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) is_writable_ = true;
}

size_t SocketStream::receive_bytes(std::span<char> destination) {
  if (has_input_ended_) return 0;
  return tls_ ? receive_plaintext(destination) : receive_from_socket(destination);
}

size_t SocketStream::receive_from_socket(std::span<char> destination) {
  if (!is_readable_) return 0;
  const ssize_t size = recv(socket_.get(), destination.data(), destination.size(), 0);
  if (size < 0 && errno != EAGAIN) throw ConnectionReset();
  if (size == 0) has_input_ended_ = true;
  // A short read has emptied the socket, which saves the call that would fail. No further event announces the end.
  is_readable_ = size == std::ssize(destination) || (size > 0 && has_peer_closed_);
  return std::max<ssize_t>(size, 0);
}

size_t SocketStream::receive_plaintext(std::span<char> destination) {
  while (true) {
    if (BIO_pending(SSL_get_rbio(tls_.get())) > 0 || SSL_pending(tls_.get()) > 0) {
      size_t size = 0;
      if (SSL_read_ex(tls_.get(), destination.data(), destination.size(), &size) == 1) return size;
      const int error = SSL_get_error(tls_.get(), 0);
      if (error == SSL_ERROR_ZERO_RETURN) {
        has_input_ended_ = true;
        return 0;
      }
      if (error != SSL_ERROR_WANT_READ) throw_tls_error();
      // A peer that sends only handshake messages and reads nothing must not make their answers accumulate.
      if (!flush_records() && BIO_ctrl_pending(SSL_get_wbio(tls_.get())) > 4 * kRecordBatchSize)
        throw ConnectionReset();
    }
    if (!receive_records()) return 0;
  }
}

bool SocketStream::receive_records() {
  std::array<char, kRecordBatchSize> records;
  const size_t size = receive_from_socket(records);
  if (size == 0) return false;
  if (!std::exchange(has_received_records_, true) && records[0] != SSL3_RT_HANDSHAKE) {
    constexpr std::string_view kReply = "-ERR this gateway requires TLS\r\n";
    send(socket_.get(), kReply.data(), kReply.size(), MSG_NOSIGNAL);
    throw std::runtime_error("the client does not use TLS");
  }
  if (BIO_write(SSL_get_rbio(tls_.get()), records.data(), static_cast<int>(size)) <= 0) throw std::bad_alloc();
  return true;
}

size_t SocketStream::send_bytes(std::span<iovec> vectors) {
  if (!tls_) return send_to_socket(vectors);
  if (!flush_records() || !is_established()) return 0;
  size_t total_size = 0;
  for (const iovec& vector : vectors) {
    size_t size = std::min(vector.iov_len, 2 * kRecordBatchSize - total_size);
    if (size == 0) break;
    if (SSL_write_ex(tls_.get(), vector.iov_base, size, &size) != 1) throw_tls_error();
    total_size += size;
  }
  flush_records();
  return total_size;
}

size_t SocketStream::send_to_socket(std::span<iovec> vectors) {
  if (!is_writable_) return 0;
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = vectors.size() == 1 ? send(socket_.get(), vectors[0].iov_base, vectors[0].iov_len, MSG_NOSIGNAL)
                                           : sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) throw ConnectionReset();
  is_writable_ = size >= 0;
  return std::max<ssize_t>(size, 0);
}

bool SocketStream::flush_records() {
  if (!tls_) return true;
  BIO* const output = SSL_get_wbio(tls_.get());
  char* records = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output, &records));
  if (size == 0) return true;
  while (sent_record_size_ < size) {
    iovec vector{records + sent_record_size_, size - sent_record_size_};
    const size_t sent_size = send_to_socket({&vector, 1});
    if (sent_size == 0) return false;
    sent_record_size_ += sent_size;
  }
  BIO_reset(output);
  sent_record_size_ = 0;
  return true;
}

size_t SocketStream::get_unacknowledged_size() const {
  int size = 0;
  ioctl(socket_.get(), SIOCOUTQ, &size);
  return std::max(size - 1, 0);  // The FIN counts as a byte.
}

void SocketStream::end_output() {
  if (tls_) {
    SSL_shutdown(tls_.get());
    ERR_clear_error();
    flush_records();
    tls_.reset();
  }
  shutdown(socket_.get(), SHUT_WR);
}

void SocketStream::throw_tls_error() {
  const std::string cause = transport::take_tls_error();
  flush_records();  // The alert tells the client why.
  throw std::runtime_error("TLS failed: " + cause);
}

}  // namespace coblob::resp
