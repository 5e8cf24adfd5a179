#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>

namespace coblob::daemon {

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Answers one GET request per connection on the thread that runs io_context. It has no thread of its own and no timer
// while idle. Request size, duration and connection count are bounded. io_context must not run after the destructor.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(std::string_view path)>;

  // Throws std::runtime_error if it cannot listen on address.
  HttpServer(asio::io_context& io_context, const std::string& address, Handler handler);
  ~HttpServer();

  asio::ip::tcp::endpoint get_endpoint() const { return acceptor_.local_endpoint(); }

 private:
  class Connection;

  void accept_next_connection();

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  Handler handler_;
  std::list<Connection> connections_;  // Oldest first.
};

}  // namespace coblob::daemon
