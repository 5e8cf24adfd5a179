#include <netinet/tcp.h>

#include <filesystem>

#include "platform/file_descriptor.h"
#include "test_network.h"
#include "transport/acknowledgement_delayer.h"

namespace coblob::transport {
namespace {

bool has_delayed_acknowledgements(int descriptor) {
  int is_quick = 1;
  socklen_t size = sizeof is_quick;
  return getsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_quick, &size) == 0 && is_quick == 0;
}

// Returns the connected sockets of this process that a listener at address has accepted.
std::vector<int> find_accepted_sockets(const std::string& address) {
  const int port = std::stoi(address.substr(address.rfind(':') + 1));
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_in endpoint{};
    socklen_t size = sizeof endpoint;
    auto* const generic_endpoint = reinterpret_cast<sockaddr*>(&endpoint);
    if (getpeername(descriptor, generic_endpoint, &size) == 0 &&
        getsockname(descriptor, generic_endpoint, &size) == 0 && endpoint.sin_family == AF_INET &&
        ntohs(endpoint.sin_port) == port)
      descriptors.push_back(descriptor);
  }
  return descriptors;
}

TEST(AcknowledgementDelayerTest, EnablesTheDelayAfterItsTimeoutUnlessTheSocketIsDestroyed) {
  std::vector<FileDescriptor> descriptors;
  std::vector<std::shared_ptr<AcknowledgementDelayer::Socket>> sockets;
  for (size_t index = 0; index < 3; ++index) {
    descriptors.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
    sockets.push_back(std::make_shared<AcknowledgementDelayer::Socket>());
    sockets.back()->descriptor = descriptors.back().get();
  }
  AcknowledgementDelayer delayer;
  const Time start_time(1h);
  delayer.record_input(sockets[0], start_time);
  delayer.record_input(sockets[1], start_time);
  sockets[1].reset();
  delayer.record_input(sockets[2], start_time + 40ms);
  EXPECT_FALSE(has_delayed_acknowledgements(descriptors[0].get()));
  delayer.record_input(sockets[2], start_time + 60ms);
  EXPECT_TRUE(has_delayed_acknowledgements(descriptors[0].get()));
  EXPECT_FALSE(has_delayed_acknowledgements(descriptors[1].get()));
  EXPECT_FALSE(has_delayed_acknowledgements(descriptors[2].get()));
}

class AcknowledgementTest : public NetworkTest {};
INSTANTIATE_TEST_SUITE_P(, AcknowledgementTest, testing::Bool(), get_security_name);

TEST_P(AcknowledgementTest, IdleConnectionDelaysItsNextAcknowledgement) {
  TestNode& idle_sender = add_node();
  TestNode& busy_sender = add_node();
  TestNode& receiver = add_node();
  expect_delivery(idle_sender, receiver);
  const std::vector<int> descriptors = find_accepted_sockets(receiver.address);
  ASSERT_EQ(descriptors.size(), 1);
  // A frame without a reply makes the kernel disable the delay.
  ASSERT_TRUE(run_until([&] { return !has_delayed_acknowledgements(descriptors[0]); }));
  const Time deadline = read_clock() + 10s;
  while (!has_delayed_acknowledgements(descriptors[0])) {
    ASSERT_LT(read_clock(), deadline);
    expect_delivery(busy_sender, receiver);
  }
}

}  // namespace
}  // namespace coblob::transport
