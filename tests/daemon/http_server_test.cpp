#include "daemon/http_server.h"

#include <gmock/gmock.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <thread>

namespace coblob::daemon {
namespace {

using asio::ip::tcp;
using testing::EndsWith;
using testing::StartsWith;

class HttpServerTest : public testing::Test {
 protected:
  void TearDown() override {
    io_context_.stop();
    thread_.join();
  }

  tcp::socket connect_to_server() {
    tcp::socket socket(client_context_);
    socket.connect(endpoint_);
    return socket;
  }

  std::string send_request(const std::string& request) {
    tcp::socket socket = connect_to_server();
    asio::error_code error;
    asio::write(socket, asio::buffer(request), error);
    std::string response;
    asio::read(socket, asio::dynamic_buffer(response), error);
    return response;
  }

  asio::io_context client_context_;
  asio::io_context io_context_;
  HttpServer server_{io_context_, "127.0.0.1:0", [](std::string_view path) {
                       return HttpResponse{503, std::string(path)};
                     }};
  tcp::endpoint endpoint_ = server_.get_endpoint();
  std::thread thread_{[this] { io_context_.run(); }};
};

TEST_F(HttpServerTest, PassesThePathWithoutTheQuery) {
  EXPECT_THAT(send_request("GET /ready?verbose HTTP/1.1\r\nHost: a\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 503 "), EndsWith("Content-Length: 6\r\n\r\n/ready")));
}

TEST_F(HttpServerTest, RejectsBadRequests) {
  EXPECT_THAT(send_request("\x01\x02\r\n\r\n"), StartsWith("HTTP/1.1 400 "));
  EXPECT_THAT(send_request("DELETE / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 501 "));
  EXPECT_EQ(send_request("GET /" + std::string(1 << 16, 'a') + " HTTP/1.1\r\n\r\n"), "");
}

TEST_F(HttpServerTest, AnswersWhileOtherClientsSendNothing) {
  std::vector<tcp::socket> silent_clients;
  while (silent_clients.size() < 100) silent_clients.push_back(connect_to_server());
  EXPECT_THAT(send_request("GET /health HTTP/1.0\r\n\r\n"), EndsWith("/health"));

  asio::error_code error;
  char byte = 0;
  silent_clients.front().non_blocking(true);
  silent_clients.front().read_some(asio::buffer(&byte, 1), error);
  EXPECT_EQ(error, asio::error::eof);
}

}  // namespace
}  // namespace coblob::daemon
