#include "congestion/connection_budget.h"
#include "test_network.h"

namespace coblob::transport {
namespace {

class OverloadTest : public NetworkTest {
 protected:
  std::vector<TestNode*> add_peers(size_t count, bool is_paused) {
    std::vector<TestNode*> peers;
    while (peers.size() < count) {
      peers.push_back(&add_node());
      peers.back()->is_paused = is_paused;
    }
    return peers;
  }

  static void send_optional_frames(TestNode& sender, const std::vector<TestNode*>& peers) {
    for (const TestNode* peer : peers)
      sender.transport->send_optional_frame(peer->id, as_byte_span("optional"), /*is_urgent=*/false);
  }

  // A paused node accepts no socket, so these are the sender's.
  bool wait_for_socket_count(size_t count) {
    return run_until([count] { return list_tcp_sockets(/*is_listening=*/false).size() == count; }, 10s);
  }

  // Repeats the frames, as the protocol does.
  void expect_optional_delivery(TestNode& sender, const std::vector<TestNode*>& peers) {
    EXPECT_TRUE(run_until([&] {
      std::vector<TestNode*> remaining_peers = peers;
      std::erase_if(remaining_peers, [](const TestNode* peer) { return !peer->frames.empty(); });
      if (sender.get_statistics().queued_bytes == 0) send_optional_frames(sender, remaining_peers);
      return remaining_peers.empty();
    }));
  }
};
INSTANTIATE_TEST_SUITE_P(, OverloadTest, testing::Bool(), get_security_name);

TEST_P(OverloadTest, OptionalFramesOpenOneConnectionWhileHandshakesAreLate) {
  TestNode& sender = add_node();
  const std::vector<TestNode*> required_peers =
      add_peers(congestion::ConnectionBudget::kMaxOptionalCount, /*is_paused=*/true);
  const std::vector<TestNode*> optional_peers = add_peers(12, /*is_paused=*/true);
  for (const TestNode* peer : required_peers) sender.transport->send_urgent_frame(peer->id, as_byte_span("required"));
  for (int round = 0; round < 3; ++round) {
    send_optional_frames(sender, optional_peers);
    run_for(100ms);
  }
  ASSERT_TRUE(wait_for_socket_count(required_peers.size() + 1));

  sender.send_frame(optional_peers.back()->id, "required");
  send_optional_frames(sender, optional_peers);
  ASSERT_TRUE(wait_for_socket_count(required_peers.size() + 2));

  for (TestNode& node : nodes_) node.is_paused = false;
  expect_optional_delivery(sender, optional_peers);
  EXPECT_TRUE(run_until([&] {
    return testing::Value(optional_peers.back()->frames, testing::Contains(testing::Pair(sender.id, "required")));
  }));
}

TEST_P(OverloadTest, OptionalFramesAboutFewSilentNodesConnectConcurrentlyWhileHandshakesAreLate) {
  TestNode& sender = add_node();
  const std::vector<TestNode*> required_peers = add_peers(3, /*is_paused=*/true);
  const std::vector<TestNode*> grantors = add_peers(5, /*is_paused=*/true);
  for (const TestNode* peer : required_peers) sender.send_frame(peer->id, "required");
  send_optional_frames(sender, grantors);
  EXPECT_TRUE(wait_for_socket_count(required_peers.size() + grantors.size()));
}

TEST_P(OverloadTest, HandshakeWithABusyPeerOutlastsTheConnectTimeout) {
  TransportOptions options = make_options();
  options.connect_timeout = 1500ms;
  TestNode& sender = add_node(options);
  TestNode& receiver = *add_peers(1, /*is_paused=*/true).front();
  sender.send_frame(receiver.id, "ping");
  run_for(options.connect_timeout + 200ms);
  receiver.is_paused = false;
  EXPECT_TRUE(run_until([&] { return !receiver.frames.empty(); }, 10s));
}

TEST_P(OverloadTest, HandshakeEndsWhenThePeerIsCutOff) {
  TransportOptions options = make_options();
  options.connect_timeout = 2s;
  TestNode& sender = add_node(options);
  const TestNode& receiver = *add_peers(1, /*is_paused=*/true).front();
  sender.send_frame(receiver.id, "ping");
  run_for(100ms);
  for (const int descriptor : list_tcp_sockets(/*is_listening=*/false)) set_packet_filter(descriptor, true);
  // The timeout for a busy peer would take six times as long.
  EXPECT_TRUE(run_until([&] { return !sender.warnings.empty(); }, 5 * options.connect_timeout));
  EXPECT_THAT(sender.warnings, testing::HasSubstr("timed out"));
}

// Another loopback address stands for another machine.
TEST_P(OverloadTest, OpensEarlyConnectionsOnlyToOtherMachines) {
  TransportOptions options = make_options();
  options.listen_address = "127.0.0.2:0";
  TestNode& sender = add_node(options);
  const TestNode& neighbor = add_node(options);
  const std::vector<TestNode*> peers = add_peers(20, /*is_paused=*/false);
  sender.transport->open_connection(neighbor.id);
  for (const TestNode* peer : peers) sender.transport->open_connection(peer->id);
  EXPECT_EQ(sender.transport->count_opening_connections(), peers.size());
  EXPECT_TRUE(run_until([&] { return sender.get_statistics().control_connection_count == peers.size(); }));
  EXPECT_EQ(sender.transport->count_opening_connections(), 0);
}

}  // namespace
}  // namespace coblob::transport
