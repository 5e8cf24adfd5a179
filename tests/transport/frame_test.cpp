#include "test_network.h"
#include "transport/framing.h"

namespace coblob::transport {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FrameTest : public NetworkTest {};
INSTANTIATE_TEST_SUITE_P(, FrameTest, testing::Bool(), get_security_name);

TEST(FrameParserTest, ResultDoesNotDependOnInputBoundaries) {
  const std::vector<std::string> expected = {"", "a", "", "", "abcd", make_random_bytes(300), ""};
  std::string input;
  for (const std::string& frame : expected) append_frame(input, as_byte_span(frame));
  for (size_t part_size = 1; part_size <= input.size(); ++part_size) {
    FrameParser parser(300);
    std::vector<std::string> frames;
    for (size_t offset = 0; offset < input.size(); offset += part_size) {
      parser.parse_input(as_byte_span(input.substr(offset, part_size)),
                         [&](ByteSpan frame) { frames.push_back(to_string(frame)); });
    }
    ASSERT_EQ(frames, expected) << "part_size " << part_size;
  }
}

TEST_P(FrameTest, DeliversFramesOfAllSizes) {
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  decltype(receiver.frames) expected;
  for (const size_t size : {0, 1, 16'380, 65'532, 65'536, 300'000, 5, 16 << 20}) {
    sender.send_frame(receiver.id, expected.emplace_back(sender.id, make_random_bytes(size, size)).second);
  }
  ASSERT_TRUE(run_until([&] { return receiver.frames.size() == expected.size(); }));
  EXPECT_TRUE(receiver.frames == expected);
  EXPECT_EQ(sender.get_statistics().queued_bytes, 0);
}

TEST_P(FrameTest, DeliversTheLastFrameAtEachBufferBoundary) {
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  for (const size_t boundary : {16 << 10, 64 << 10, 256 << 10}) {
    for (size_t size = boundary - 8; size <= boundary; ++size) {
      receiver.frames.clear();
      sender.send_frame(receiver.id, std::string(size, 'x'));
      ASSERT_TRUE(run_until([&] { return !receiver.frames.empty(); })) << "size " << size;
    }
  }
}

TEST_P(FrameTest, ReplyNeedsNoAddressAndUsesTheSameConnection) {
  TestNode& sender = add_unknown_node();
  TestNode& receiver = add_unknown_node();
  sender.add_peer(receiver);
  expect_delivery(sender, receiver);
  expect_delivery(receiver, sender);
  EXPECT_EQ(sender.get_statistics().control_connection_count, 1);
}

TEST_P(FrameTest, SimultaneousConnectionsLoseNoFrame) {
  constexpr size_t kNodeCount = 6;
  constexpr size_t kRoundCount = 20;
  for (size_t index = 0; index < kNodeCount; ++index) add_node();
  for (size_t round = 0; round < kRoundCount; ++round) {
    for (TestNode& sender : nodes_) {
      for (const TestNode& receiver : nodes_) sender.send_frame(receiver.id, "ping");
    }
    run_for(200us);
  }
  for (const TestNode& node : nodes_)
    EXPECT_TRUE(run_until([&] { return node.frames.size() == kNodeCount * kRoundCount; }));
}

TEST_P(FrameTest, DeferrableFramesToABusyPeerShareAWriteOnALongRoundTrip) {
  constexpr Duration kRoundTrip = 20ms;
  constexpr size_t kFrameCount = 1000;
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  expect_delivery(sender, receiver);
  const uint64_t initial_write_count = sender.transport->get_statistics().socket_write_count;
  const Time start_time = read_clock();
  for (size_t index = 0; index < kFrameCount; ++index) {
    sender.transport->send_deferrable_frame(receiver.id, as_byte_span("frame"));
    const Time next_flush_time = sender.transport->flush(kRoundTrip);
    EXPECT_TRUE(next_flush_time == kDistantFuture || next_flush_time <= read_clock() + kRoundTrip / 2);
  }
  const uint64_t write_count = sender.transport->get_statistics().socket_write_count - initial_write_count;
  EXPECT_GE(write_count, 1);
  EXPECT_LE(write_count, 1 + (read_clock() - start_time) / (kRoundTrip / 2));

  sender.send_frame(receiver.id, "not deferrable");
  EXPECT_EQ(sender.transport->flush(kRoundTrip), kDistantFuture);
  EXPECT_TRUE(run_until([&] { return receiver.frames.size() == 2 + kFrameCount; }));
}

TEST_P(FrameTest, ResolvesHostNames) {
  TransportOptions options = make_options();
  options.listen_address = "localhost:0";
  TestNode& receiver = add_unknown_node(options);
  TestNode& sender = add_unknown_node();
  sender.transport->add_peer(receiver.id, "localhost" + receiver.address.substr(receiver.address.rfind(':')));
  expect_delivery(sender, receiver);
}

TEST_P(FrameTest, ReportsKilledPeerWithoutAnotherFrame) {
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  expect_delivery(sender, receiver);
  sender.send_frame(receiver.id, "arrives with the FIN");
  sender.transport->flush();
  sender.transport.reset();
  ASSERT_TRUE(run_until([&] { return !receiver.refused_peers.empty(); }));
  EXPECT_THAT(receiver.refused_peers, ElementsAre(sender.id));
  EXPECT_EQ(receiver.frames.size(), 2);
}

TEST_P(FrameTest, NextIncarnationGetsNoFrameOfThePreviousOne) {
  TestNode& sender = add_node();
  TestNode& previous = add_node();
  previous.transport.reset();
  TransportOptions options = make_options();
  options.listen_address = previous.address;
  TestNode& next = add_node(options);
  sender.send_frame(previous.id, "ping");
  ASSERT_TRUE(run_until([&] { return !sender.refused_peers.empty(); }));
  EXPECT_THAT(sender.refused_peers, ElementsAre(previous.id));
  EXPECT_THAT(next.frames, IsEmpty());
  expect_delivery(sender, next);
}

TEST_P(FrameTest, MalformedFrameClosesOnlyItsConnection) {
  TestNode& receiver = add_node();
  TestNode& faulty = add_node();
  TestNode& healthy = add_node();
  faulty.send_frame(receiver.id, kMalformedFrame);
  faulty.send_frame(receiver.id, "discarded");
  ASSERT_TRUE(run_until([&] { return !receiver.warnings.empty(); }));
  EXPECT_THAT(receiver.warnings, HasSubstr("malformed frame from node 2"));
  EXPECT_EQ(receiver.frames.size(), 1);
  expect_delivery(healthy, receiver);
}

TEST_P(FrameTest, HandlerMayRemoveTheSender) {
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  receiver.frame_hook = [&] { receiver.transport->remove_peer(sender.id); };
  sender.send_frame(receiver.id, "first");
  sender.send_frame(receiver.id, "second");
  ASSERT_TRUE(run_until([&] { return !receiver.frames.empty(); }));
  EXPECT_EQ(receiver.frames.size(), 1);
  EXPECT_EQ(receiver.get_statistics().control_connection_count, 0);
}

TEST_P(FrameTest, QueueOfPausedPeerIsBoundedAndDoesNotBlockOthers) {
  for (const auto limit : {&TransportOptions::max_peer_queue_bytes, &TransportOptions::max_total_queue_bytes}) {
    TransportOptions options = make_options();
    options.*limit = 1 << 20;
    TestNode& sender = add_node(options);
    TestNode& paused = add_node();
    expect_delivery(sender, paused);
    paused.is_paused = true;
    const std::string frame = make_random_bytes(100'000);
    ASSERT_TRUE(run_until([&] {
      sender.send_frame(paused.id, frame);
      return sender.get_statistics().dropped_frame_count > 10;
    }));
    EXPECT_LE(sender.get_statistics().queued_bytes, options.*limit + kFrameHeaderSize + frame.size());
    const uint64_t accepted_count = sender.get_statistics().sent_frame_count;
    expect_delivery(sender, add_node());

    paused.is_paused = false;
    ASSERT_TRUE(run_until([&] { return paused.frames.size() == accepted_count; }));
    EXPECT_TRUE(paused.frames.back().second == frame);
  }
}

TEST_P(FrameTest, StalledConnectionIsReplacedWithoutTornFrames) {
  TransportOptions options = make_options();
  options.acknowledgement_timeout = 300ms;
  options.max_peer_queue_bytes = 1 << 20;
  TestNode& sender = add_node(options);
  TestNode& receiver = add_node();
  expect_delivery(sender, receiver);
  receiver.is_paused = true;
  receiver.frames.clear();
  const std::string frame = make_random_bytes(100'001);
  ASSERT_TRUE(run_until([&] {
    sender.send_frame(receiver.id, frame);
    return sender.get_statistics().control_connection_count == 0;
  }));

  receiver.is_paused = false;
  ASSERT_TRUE(run_until([&] {
    sender.send_frame(receiver.id, "resumed");
    return !receiver.frames.empty() && receiver.frames.back().second == "resumed";
  }));
  for (const auto& [id, received] : receiver.frames) ASSERT_TRUE(received == frame || received == "resumed");
  EXPECT_THAT(sender.refused_peers, IsEmpty());
}

TEST_P(FrameTest, ReportsALostPacketOfAnUrgentFrame) {
  TransportOptions options = make_options();
  options.stall_timeout = 500ms;
  TestNode& sender = add_node(options);
  TestNode& receiver = add_node();
  sender.transport->send_urgent_frame(receiver.id, as_byte_span("ping"));
  ASSERT_TRUE(run_until([&] { return !receiver.frames.empty(); }));
  EXPECT_FALSE(sender.transport->has_lost_packets(receiver.id, 1h));

  EXPECT_TRUE(run_until([&] {
    for (const bool should_drop : {true, false}) {
      for (const int descriptor : list_tcp_sockets(false)) set_packet_filter(descriptor, should_drop);
      sender.transport->send_urgent_frame(receiver.id, as_byte_span("ping"));
      run_for(should_drop ? 20ms : 200ms);
    }
    return sender.transport->has_lost_packets(receiver.id, 1h);
  }));
  EXPECT_FALSE(sender.transport->has_lost_packets(receiver.id, 0s));
}

TEST_P(FrameTest, ReconnectsToFewSilentPeersAtATime) {
  constexpr size_t kPeerCount = 64;
  TransportOptions options = make_options();
  options.stall_timeout = 100ms;
  TestNode& sender = add_node(options);
  std::vector<std::reference_wrapper<TestNode>> peers;
  while (peers.size() < kPeerCount) expect_delivery(sender, peers.emplace_back(add_node()));
  const size_t initial_socket_count = list_tcp_sockets(/*is_listening=*/false).size();
  for (const bool is_listening : {false, true}) {
    for (const int descriptor : list_tcp_sockets(is_listening)) set_packet_filter(descriptor, /*should_drop=*/true);
  }
  const Time start_time = read_clock();
  for (const TestNode& peer : peers) sender.send_frame(peer.id, "lost");
  run_for(700ms);
  // Each second has eight reconnections, each with at most two sockets.
  const size_t socket_count = list_tcp_sockets(/*is_listening=*/false).size();
  EXPECT_LE(socket_count, initial_socket_count + 16 * (1 + (read_clock() - start_time) / 1s));

  for (const int descriptor : list_tcp_sockets(/*is_listening=*/true))
    set_packet_filter(descriptor, /*should_drop=*/false);
  for (const TestNode& peer : peers) {
    ASSERT_TRUE(run_until([&] {
      sender.send_frame(peer.id, "healed");
      return peer.frames.back().second == "healed";
    }));
  }
}

TEST_P(FrameTest, NewConnectionReplacesOneWhosePacketsAreLost) {
  TransportOptions options = make_options();
  options.stall_timeout = 100ms;
  TestNode& sender = add_node(options);
  TestNode& receiver = add_node();
  expect_delivery(sender, receiver);
  for (const int descriptor : list_tcp_sockets(/*is_listening=*/false)) set_packet_filter(descriptor, true);
  ASSERT_TRUE(run_until([&] {
    sender.send_frame(receiver.id, "resumed");
    return receiver.frames.back().second == "resumed";
  }));
  EXPECT_EQ(sender.get_statistics().control_connection_count, 1);
}

TEST_P(FrameTest, ConnectionThatRecoversBeforeItsReplacementLosesNoFrame) {
  TransportOptions options = make_options();
  options.stall_timeout = 100ms;
  TestNode& sender = add_node(options);
  TestNode& receiver = add_node();
  expect_delivery(sender, receiver);
  const std::vector<int> descriptors = list_tcp_sockets(/*is_listening=*/false);
  for (const int descriptor : descriptors) set_packet_filter(descriptor, true);
  for (const int descriptor : list_tcp_sockets(/*is_listening=*/true)) set_packet_filter(descriptor, true);
  sender.send_frame(receiver.id, "late");
  ASSERT_TRUE(run_until([&] { return list_tcp_sockets(false).size() > descriptors.size(); }));

  for (const int descriptor : descriptors) set_packet_filter(descriptor, false);
  EXPECT_TRUE(run_until([&] { return receiver.frames.back().second == "late"; }));
  EXPECT_TRUE(run_until([&] { return list_tcp_sockets(false) == descriptors; }));
}

TEST_P(FrameTest, LogsTheCauseOfAFailedConnection) {
  TestNode& sender = add_node();
  TestNode& receiver = add_node();
  receiver.transport.reset();
  sender.send_frame(receiver.id, "ping");
  ASSERT_TRUE(run_until([&] { return !sender.refused_peers.empty(); }));
  EXPECT_THAT(sender.warnings, HasSubstr("cannot connect to node 2 at " + receiver.address));
  EXPECT_THAT(sender.warnings, HasSubstr("Connection refused"));
}

TEST_P(FrameTest, UrgentReplyNeedsNoAddressAndIgnoresAFullQueue) {
  TransportOptions options = make_options();
  options.max_total_queue_bytes = 1 << 20;
  TestNode& requester = add_unknown_node();
  TestNode& responder = add_unknown_node(options);
  requester.add_peer(responder);
  expect_delivery(requester, responder);
  while (responder.get_statistics().dropped_frame_count == 0)
    responder.send_frame(requester.id, std::string(100'000, 'x'));
  responder.transport->send_urgent_frame(requester.id, as_byte_span("urgent"));
  EXPECT_TRUE(run_until(
      [&] { return testing::Value(requester.frames, testing::Contains(testing::Pair(responder.id, "urgent"))); }));
}

TEST_P(FrameTest, BusyPeerDoesNotDelayAnother) {
  TestNode& receiver = add_node();
  TestNode& busy = add_node();
  TestNode& idle = add_node();
  expect_delivery(busy, receiver);
  expect_delivery(idle, receiver);
  receiver.frames.clear();
  for (int index = 0; index < 10'000; ++index) busy.send_frame(receiver.id, std::string(1000, 'x'));
  ASSERT_TRUE(run_until([&] { return !receiver.frames.empty(); }));
  idle.send_frame(receiver.id, "heartbeat");
  ASSERT_TRUE(run_until([&] { return receiver.frames.back().first == idle.id; }));
  EXPECT_LT(receiver.frames.size(), 1000);
}

}  // namespace
}  // namespace coblob::transport
