#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "test_network.h"
#include "transport/address.h"
#include "transport/connection_error.h"
#include "transport/tcp_connect.h"
#include "transport/tcp_state.h"

namespace coblob::transport {
namespace {

using asio::ip::tcp;

class ConnectTest : public testing::Test {
 protected:
  enum class Behavior : uint8_t { kAccept, kRefuse, kIgnore };

  tcp::endpoint add_endpoint(Behavior behavior) {
    tcp::acceptor& acceptor = acceptors_.emplace_back(io_context_, tcp::v4());
    acceptor.bind({asio::ip::address_v4::loopback(), 0});
    if (behavior != Behavior::kRefuse) acceptor.listen();
    if (behavior == Behavior::kIgnore) set_packet_filter(acceptor.native_handle(), /*should_drop=*/true);
    return acceptor.local_endpoint();
  }

  // Returns the endpoint that accepted.
  tcp::endpoint connect(std::vector<tcp::endpoint> endpoints, Duration timeout = 60s, CancellationFlag flag = nullptr) {
    auto result = asio::co_spawn(
        io_context_,
        connect_to_endpoints(std::move(endpoints), timeout, std::move(flag), std::make_shared<ExtraAttemptLimiter>()),
        asio::use_future);
    io_context_.restart();
    io_context_.run();
    return tcp::socket(io_context_, tcp::v4(), result.get().release()).remote_endpoint();
  }

  static auto has_failure(FailureCause cause, const std::string& message) {
    return testing::Throws<ConnectionError>(
        testing::AllOf(testing::Property(&ConnectionError::get_cause, cause),
                       testing::Property(&ConnectionError::what, testing::HasSubstr(message))));
  }

  asio::io_context io_context_;
  std::list<tcp::acceptor> acceptors_;
};

TEST_F(ConnectTest, TriesEveryEndpoint) {
  const tcp::endpoint accepting = add_endpoint(Behavior::kAccept);
  EXPECT_EQ(connect({add_endpoint(Behavior::kRefuse), add_endpoint(Behavior::kIgnore), accepting}), accepting);
}

TEST_F(ConnectTest, IsRefusedOnlyIfEveryEndpointRefuses) {
  const tcp::endpoint refusing = add_endpoint(Behavior::kRefuse);
  const tcp::endpoint ignoring = add_endpoint(Behavior::kIgnore);
  const std::string refusal = format_endpoint(refusing) + ": Connection refused; ";
  EXPECT_THAT(
      [&] {
        connect({refusing, add_endpoint(Behavior::kRefuse)});
      },
      has_failure(FailureCause::kRefused, refusal));
  EXPECT_THAT(
      [&] {
        connect({refusing, ignoring}, 300ms);
      },
      has_failure(FailureCause::kUnreachable, refusal + format_endpoint(ignoring) + ": Connection timed out"));
}

TEST_F(ConnectTest, EndsWhenCancelled) {
  const auto flag = std::make_shared<std::atomic<bool>>(false);
  asio::steady_timer timer(io_context_, 10ms);
  timer.async_wait([&](asio::error_code) { *flag = true; });
  EXPECT_THAT([&] { connect({add_endpoint(Behavior::kIgnore)}, 60s, flag); },
              has_failure(FailureCause::kCancelled, ""));
}

TEST_F(ConnectTest, ConnectionAwaitsItsPeerBeforeTheFirstRetransmission) {
  asio::io_context io_context;
  tcp::socket socket(io_context);
  socket.connect(add_endpoint(Behavior::kAccept));
  EXPECT_FALSE(read_tcp_state(socket.native_handle()).is_awaiting_peer);
  set_packet_filter(socket.native_handle(), /*should_drop=*/true);
  socket.send(asio::buffer("unacknowledged"));
  EXPECT_TRUE(read_tcp_state(socket.native_handle()).is_awaiting_peer);
}

}  // namespace
}  // namespace coblob::transport
