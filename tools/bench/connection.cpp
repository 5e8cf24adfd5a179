#include "bench/connection.h"

#include <fmt/format.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

namespace coblob::bench {
namespace {

constexpr uint32_t kMaxBodySize = 256 << 20;
constexpr Duration kRetryInterval(250 * kMillisecond);
// A new attempt avoids the exponential backoff of SYN retransmission, whose intervals grow to a minute.
constexpr Duration kConnectAttemptTimeout(4 * kSecond);

}  // namespace

Endpoint resolve_endpoint(asio::io_context& context, const std::string& address) {
  const size_t colon = address.rfind(':');
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  if (colon == std::string::npos || std::from_chars(&address[colon + 1], end, port) != std::from_chars_result{end}) {
    throw std::runtime_error(fmt::format("the address {:?} is not HOST:PORT with a port up to 65535", address));
  }
  const std::string host = address.starts_with('[') ? address.substr(1, colon - 2) : address.substr(0, colon);
  asio::error_code error;
  const auto results = asio::ip::tcp::resolver(context).resolve(host, std::to_string(port), error);
  if (error) throw std::runtime_error(fmt::format("cannot resolve {:?}: {}", host, error.message()));
  return *results.begin();
}

Connection::Connection(asio::ip::tcp::socket socket, Handlers handlers)
    : socket_(std::move(socket)), connect_timer_(socket_.get_executor()), handlers_(std::move(handlers)) {}

std::shared_ptr<Connection> Connection::connect_to(asio::io_context& context, const Endpoint& endpoint,
                                                   Handlers handlers, Duration delay) {
  auto connection = std::make_shared<Connection>(asio::ip::tcp::socket(context), std::move(handlers));
  connection->schedule_attempt(endpoint, delay);
  return connection;
}

void Connection::schedule_attempt(const Endpoint& endpoint, Duration delay) {
  connect_timer_.expires_after(delay);
  connect_timer_.async_wait(
      [self = shared_from_this(), endpoint](const asio::error_code&) { self->attempt_connection(endpoint); });
}

void Connection::attempt_connection(const Endpoint& endpoint) {
  if (is_closed_) return;
  socket_.close();
  socket_.async_connect(endpoint, [this, self = shared_from_this(), endpoint](const asio::error_code& error) {
    if (error) return schedule_attempt(endpoint, kRetryInterval);
    connect_timer_.cancel();
    start_transfer();
  });
  connect_timer_.expires_after(kConnectAttemptTimeout);
  connect_timer_.async_wait([this, self = shared_from_this()](asio::error_code error) {
    if (!error && !is_established_) socket_.cancel(error);
  });
}

void Connection::start_transfer() {
  asio::error_code error;  // If these calls fail, so does the first read.
  socket_.set_option(asio::ip::tcp::no_delay(true), error);
  local_address_ = socket_.local_endpoint(error).address();
  remote_address_ = socket_.remote_endpoint(error).address();
  is_established_ = true;
  read_header();
  write_queued_frames();
}

void Connection::read_header() {
  asio::async_read(socket_, asio::buffer(&body_size_, sizeof(body_size_)),
                   [this, self = shared_from_this()](const asio::error_code& error, size_t) {
                     if (error) return close_with_reason(error.message());
                     if (body_size_ > kMaxBodySize) return close_with_reason("oversized message");
                     read_body();
                   });
}

void Connection::read_body() {
  body_.clear();
  asio::async_read(socket_, asio::dynamic_buffer(body_), asio::transfer_exactly(body_size_),
                   [this, self = shared_from_this()](const asio::error_code& error, size_t) {
                     if (error || is_closed_) return close_with_reason(error.message());
                     std::optional<Message> message = decode_object<Message>(as_byte_span(body_));
                     if (!message) return close_with_reason("malformed message; are the coblob versions equal?");
                     if (handlers_.handle_message) handlers_.handle_message(*this, *message);
                     read_header();
                   });
}

void Connection::send_message(const Message& message) {
  if (is_closed_) return;
  Encoder(queued_frames_).write(encode_object(message));
  write_queued_frames();
}

void Connection::write_queued_frames() {
  if (!is_established_ || queued_frames_.empty() || !frames_in_flight_.empty()) return;
  frames_in_flight_.swap(queued_frames_);
  asio::async_write(socket_, asio::buffer(frames_in_flight_),
                    [this, self = shared_from_this()](const asio::error_code& error, size_t) {
                      if (error) return;  // The read reports it, after the messages that have already arrived.
                      frames_in_flight_.clear();
                      write_queued_frames();
                    });
}

void Connection::close() {
  is_closed_ = true;
  socket_.close();
}

void Connection::close_with_reason(const std::string& reason) {
  if (is_closed_) return;
  close();
  if (handlers_.handle_close) handlers_.handle_close(*this, reason);
}

Listener::Listener(asio::io_context& context, const Endpoint& endpoint, Connection::Handlers handlers) try
    : acceptor_(context, endpoint), handlers_(std::move(handlers)) {
  accept_connection();
} catch (const std::system_error& error) {
  throw std::runtime_error(fmt::format("cannot listen on {} port {}: {}", endpoint.address().to_string(),
                                       endpoint.port(), error.code().message()));
}

void Listener::accept_connection() {
  acceptor_.async_accept([this](const asio::error_code& error, asio::ip::tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) throw std::system_error(error, "cannot accept a connection");
    std::make_shared<Connection>(std::move(socket), handlers_)->start_transfer();
    accept_connection();
  });
}

PeriodicTimer::PeriodicTimer(asio::io_context& context, Nanoseconds period, std::function<void()> function)
    : timer_(context), period_(period), function_(std::move(function)) {
  schedule_call();
}

void PeriodicTimer::schedule_call() {
  timer_.expires_after(period_);
  timer_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    function_();
    schedule_call();
  });
}

}  // namespace coblob::bench
