#include "daemon/http_server.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include "platform/lifetime.h"
#include "transport/address.h"

namespace coblob::daemon {
namespace {

namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr size_t kMaxConnectionCount = 16;
constexpr size_t kMaxRequestSize = 8192;
constexpr std::chrono::seconds kConnectionTimeout{10};
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

HttpResponse dispatch_request(const std::string& request, const HttpServer::Handler& handler) {
  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(request), error);
  if (error) return {400, "malformed request: " + error.message() + "\n"};
  if (parser.get().method() != http::verb::get) return {501, "only GET is supported\n"};
  const std::string_view target = parser.get().target();
  return handler(target.substr(0, target.find('?')));
}

std::string serialize_response(HttpResponse response) {
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.keep_alive(false);
  message.body() = std::move(response.body);
  message.prepare_payload();
  return fmt::to_string(fmt::streamed(message));
}

}  // namespace

class HttpServer::Connection {
 public:
  Connection(HttpServer& server, tcp::socket socket)
      : server_(server), socket_(std::move(socket)), timer_(socket_.get_executor(), kConnectionTimeout) {
    timer_.async_wait(lifetime_.guard([this](asio::error_code /*error*/) { close_socket(); }));
    asio::async_read_until(
        socket_, asio::dynamic_buffer(buffer_, kMaxRequestSize), "\r\n\r\n",
        [this](asio::error_code error, size_t /*size*/) { error ? remove_from_server() : send_response(); });
  }

  bool is_open() const { return socket_.is_open(); }

  // Makes the pending read or write fail, whose handler then destroys the connection.
  void close_socket() {
    asio::error_code ignored_error;
    socket_.close(ignored_error);
  }

 private:
  void send_response() {
    buffer_ = serialize_response(dispatch_request(buffer_, server_.handler_));
    asio::async_write(socket_, asio::buffer(buffer_),
                      [this](asio::error_code /*error*/, size_t /*size*/) { remove_from_server(); });
  }

  void remove_from_server() {
    server_.connections_.remove_if([this](const Connection& connection) { return &connection == this; });
  }

  HttpServer& server_;
  std::string buffer_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  Lifetime lifetime_;
};

HttpServer::HttpServer(asio::io_context& io_context, const std::string& address, Handler handler)
    : acceptor_(io_context), retry_timer_(io_context), handler_(std::move(handler)) {
  try {
    const transport::HostAndPort parts = transport::parse_address(address);
    const auto results = tcp::resolver(io_context).resolve(parts.host, std::to_string(parts.port));
    acceptor_ = tcp::acceptor(io_context, results.begin()->endpoint());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for HTTP on '{}' (admin.listen): {}", address, error.what()));
  }
  accept_next_connection();
}

HttpServer::~HttpServer() = default;

void HttpServer::accept_next_connection() {
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    if (error) {  // Without a free descriptor, accept fails at once for as long as the client waits.
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait([this](asio::error_code /*error*/) { accept_next_connection(); });
      return;
    }
    // Closing the oldest connection lets health checks through while other clients send nothing.
    if (std::ranges::count_if(connections_, &Connection::is_open) >= std::ptrdiff_t{kMaxConnectionCount}) {
      std::ranges::find_if(connections_, &Connection::is_open)->close_socket();
    }
    connections_.emplace_back(*this, std::move(socket));
    accept_next_connection();
  });
}

}  // namespace coblob::daemon
