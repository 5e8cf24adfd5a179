#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "bench/messages.h"

namespace coblob::bench {

using Endpoint = asio::ip::tcp::endpoint;

// Resolves "HOST:PORT" or "[IPV6]:PORT". Throws std::runtime_error.
Endpoint resolve_endpoint(asio::io_context& context, const std::string& address);

// A TCP connection that carries length-prefixed Messages. Its pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Handlers {
    std::function<void(Connection&, Message&)> handle_message;
    std::function<void(Connection&, const std::string& reason)> handle_close;
  };

  Connection(asio::ip::tcp::socket socket, Handlers handlers);

  // After delay, tries to connect until it succeeds or is closed. Messages that are sent before that are queued.
  static std::shared_ptr<Connection> connect_to(asio::io_context& context, const Endpoint& endpoint, Handlers handlers,
                                                Duration delay = {});
  void start_transfer();
  void send_message(const Message& message);
  void close();

  // These two are set once the connection is established.
  const asio::ip::address& get_local_address() const { return local_address_; }
  const asio::ip::address& get_remote_address() const { return remote_address_; }
  bool is_established() const { return is_established_; }

 private:
  void schedule_attempt(const Endpoint& endpoint, Duration delay);
  void attempt_connection(const Endpoint& endpoint);
  void read_header();
  void read_body();
  void write_queued_frames();
  void close_with_reason(const std::string& reason);

  asio::ip::tcp::socket socket_;
  asio::steady_timer connect_timer_;
  Handlers handlers_;
  asio::ip::address local_address_;
  asio::ip::address remote_address_;
  bool is_established_ = false;
  bool is_closed_ = false;
  uint32_t body_size_ = 0;
  std::string body_;
  std::string queued_frames_;
  std::string frames_in_flight_;
};

class Listener {
 public:
  // Throws std::runtime_error if endpoint cannot be bound.
  Listener(asio::io_context& context, const Endpoint& endpoint, Connection::Handlers handlers);

  uint16_t get_port() const { return acceptor_.local_endpoint().port(); }

 private:
  void accept_connection();

  asio::ip::tcp::acceptor acceptor_;
  Connection::Handlers handlers_;
};

// Calls function on the context's thread every period, until it is destroyed.
class PeriodicTimer {
 public:
  PeriodicTimer(asio::io_context& context, Nanoseconds period, std::function<void()> function);

 private:
  void schedule_call();

  asio::steady_timer timer_;
  Duration period_;
  std::function<void()> function_;
};

}  // namespace coblob::bench
