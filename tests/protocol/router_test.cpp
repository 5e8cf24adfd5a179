#include "protocol/messaging/router.h"

#include "log_builder.h"
#include "protocol/format/message_validation.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

Forwarded forward_to_first_node(uint32_t origin, const Message& message) {
  return {NodeId{origin}, NodeId{1}, encode_object(message)};
}

TEST(MessageValidationTest, ForwardedPullNamesALargeValue) {
  EXPECT_FALSE(is_valid_message(ForwardedPull{Payload(), NodeId{2}}, 1));
  EXPECT_TRUE(is_valid_message(ForwardedPull{{.id = {NodeId{2}, 1}, .size = 1 << 20}, NodeId{2}}, 1));
}

TEST(RouterTest, DeliversOnlyValidMessagesOfOtherNodes) {
  const LogPosition wrapping_position{UINT64_MAX, 1};
  const RequestId request{NodeId{2}};
  const Payload payload = make_payload(std::make_shared<HeapBuffer>(0));
  const struct {
    const char* name;
    uint32_t sender;
    Message message;
    bool is_well_formed, is_delivered;
  } cases[] = {
      {"direct", 2, Append(), true, true},
      {"forwarded", 2, forward_to_first_node(3, Append()), true, true},
      {"direct from the receiver", 1, Append(), true, false},
      {"forwarded from the receiver", 2, forward_to_first_node(1, Append()), true, false},
      {"unknown shard", 2, Append{ShardId{1}}, false, false},
      {"commit index of an append", 2, Append{.commit = wrapping_position}, false, false},
      {"commit index of a log", 2, LogReply{.tail = {.commit = wrapping_position}}, false, false},
      {"delete", 2, WriteRequest{.request = request, .key = "k"}, true, true},
      {"delete with a time to live", 2, WriteRequest{.request = request, .key = "k", .time_to_live = 1s}, false, false},
      {"negative time to live", 2,
       WriteRequest{.request = request, .key = "k", .payload = payload, .time_to_live = -1s}, false, false},
      {"write without an origin", 2, WriteRequest{.key = "k"}, false, false},
      {"logged put", 2, Append{.entries = {{.key = "k", .payload = payload, .time_to_live = 1s}}}, true, true},
      {"logged delete with a time to live", 2, Append{.entries = {{.key = "k", .time_to_live = 1s}}}, false, false},
      {"recovered delete with a time to live", 2, LogReply{.tail = {.entries = {{.key = "k", .time_to_live = 1s}}}},
       false, false},
      {"logged refusal", 2, Append{.entries = {{.outcome = {Status::kTimeout}, .key = "k"}}}, false, false},
      {"entry without a key", 2, Append{.entries = {LogEntry()}}, false, false},
      {"long key in a page", 2, BackfillPage{.blobs = {{std::string(kMaxKeySize + 1, 'k')}}}, false, false},
      {"base of a page", 2, BackfillPage{.source_base = wrapping_position}, false, false},
      {"unknown shard in a list", 2, Heartbeat{.grants = {{ShardId{1}}}}, false, false},
      {"refusal that reports success", 2, WriteRefusal{.status = Status::kOk}, false, false},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(1);
    HeapAllocator allocator;
    Router router(node.context, allocator);
    EXPECT_EQ(router.receive_frame(NodeId{row.sender}, as_byte_span(encode_object(row.message))), row.is_well_formed);
    EXPECT_EQ(router.has_local_messages(), row.is_delivered);
  }
}

TEST(RouterTest, ForwardsOnlyThroughANodeThatIsFasterThanTheDirectLink) {
  const NodeId peer{2};
  const NodeId forwarder{3};
  const struct {
    const char* name;
    Duration detour_round_trip;
    Duration answered_probe_age;  // When the present probe was sent.
    Duration direct_silence;      // After the answer through forwarder.
    NodeId expected_forwarder;
  } cases[] = {
      {"the direct link is silent", 1ms, 0ms, 40ms, forwarder},
      {"the direct answer may be in an equally long queue", 100ms, 0ms, 40ms, kNoNode},
      {"it stays silent for much longer", 100ms, 0ms, 140ms, forwarder},
      {"the answer is to an old probe", 1ms, 1s, 2s, kNoNode},
  };
  for (const auto& row : cases) {
    TestNode node(1);
    HeapAllocator allocator;
    Router router(node.context, allocator);
    Time& now = node.context.now;
    router.report_late_answer(peer);
    now += kResponseTimeout / 2;
    router.run_timers();  // Only the second probe also goes through a forwarder.
    const Message reply = forward_to_first_node(peer, LinkProbe{true, now.time_since_epoch() - row.answered_probe_age});
    now += row.detour_round_trip;
    ASSERT_TRUE(router.receive_frame(forwarder, as_byte_span(encode_object(reply))));
    now += row.direct_silence;
    router.run_timers();
    EXPECT_EQ(router.get_forwarder(peer), row.expected_forwarder) << row.name;
  }
}

TEST(RouterTest, DirectFramesPostponeForwardingButCannotPreventIt) {
  const NodeId peer{2};
  const NodeId forwarder{3};
  TestNode node(1);
  HeapAllocator allocator;
  Router router(node.context, allocator);
  router.report_late_answer(peer);
  int probe_count = 0;
  for (; router.get_forwarder(peer) == kNoNode && probe_count < 10; ++probe_count) {
    const Message reply = forward_to_first_node(peer, LinkProbe{true, node.context.now.time_since_epoch()});
    ASSERT_TRUE(router.receive_frame(forwarder, as_byte_span(encode_object(reply))));
    ASSERT_TRUE(router.receive_frame(peer, as_byte_span(encode_object(Message(Append())))));
    node.context.now += kResponseTimeout / 2;
    router.run_timers();
  }
  EXPECT_EQ(probe_count, 4);
}

TEST(RouterTest, FramesInFlightDoNotRestartAnEndedForwarding) {
  const NodeId peer{2};
  const NodeId forwarder{3};
  TestNode node(1);
  HeapAllocator allocator;
  Router router(node.context, allocator);
  const auto receive_forwarded_frame = [&] {
    EXPECT_TRUE(
        router.receive_frame(forwarder, as_byte_span(encode_object(Message(forward_to_first_node(peer, Append()))))));
    return router.get_forwarder(peer);
  };
  EXPECT_EQ(receive_forwarded_frame(), forwarder);
  const Message reply = LinkProbe{true, node.context.now.time_since_epoch()};
  ASSERT_TRUE(router.receive_frame(peer, as_byte_span(encode_object(reply))));
  EXPECT_EQ(receive_forwarded_frame(), kNoNode);
  node.context.now += kMaxRetryTimeout;
  router.run_timers();
  EXPECT_EQ(receive_forwarded_frame(), forwarder);
}

TEST(RouterTest, OnlyMessagesAboutLatePeersAreOptional) {
  TestNode node(1);
  HeapAllocator allocator;
  Router router(node.context, allocator);
  const auto relay_message = [&](const Message& message) {
    const Message forwarded = Forwarded{NodeId{2}, NodeId{3}, encode_object(message)};
    ASSERT_TRUE(router.receive_frame(NodeId{2}, as_byte_span(encode_object(forwarded))));
  };
  router.report_late_answer(NodeId{2});
  router.send_message(NodeId{2}, LapseQuery());
  router.send_urgent_message(NodeId{2}, SwapRequest());
  relay_message(LinkProbe());
  EXPECT_EQ(node.environment.optional_frame_count, 3);
  router.send_message(NodeId{2}, Heartbeat());
  router.send_message(NodeId{2}, Append());
  relay_message(Heartbeat());
  EXPECT_EQ(node.environment.optional_frame_count, 3);
  EXPECT_EQ(node.context.counters.messages_sent, 7);
}

TEST(RouterTest, AdoptsAForwarderAfterAPauseOfThePeer) {
  const NodeId peer{2};
  const NodeId forwarder{3};
  for (const bool has_queue : {false, true}) {
    SCOPED_TRACE(has_queue);
    TestNode node(1);
    HeapAllocator allocator;
    Router router(node.context, allocator);
    for (const Duration round_trip : {500ms, has_queue ? 500ms : 1ms}) {
      const Message reply = LinkProbe{true, node.context.now.time_since_epoch()};
      node.context.now += round_trip;
      ASSERT_TRUE(router.receive_frame(peer, as_byte_span(encode_object(reply))));
      EXPECT_EQ(node.context.counters.messages_sent, 1) << "only the first late reply causes another probe";
    }
    const Message request = forward_to_first_node(peer, Append());
    ASSERT_TRUE(router.receive_frame(forwarder, as_byte_span(encode_object(request))));
    EXPECT_EQ(router.get_forwarder(peer), has_queue ? kNoNode : forwarder);
  }
}

TEST(RouterTest, ForgetsTheAddressOfARegistrationOnAnAbandonedBranch) {
  struct AddressEnvironment final : NullEnvironment {
    void add_peer(NodeId peer, const std::string& address) override { addresses[peer] = address; }
    std::map<NodeId, std::string> addresses;
  } environment;
  Context context({.id = NodeId{1}}, environment, Time(1h));
  HeapAllocator allocator;
  Router router(context, allocator);
  const NodeId peer{4};
  create_test_cluster(context.log);
  NodeRecord loser = make_test_node(peer, "loser");
  ++loser.token;
  append_items(context.log, EntryKind::kRegistration, {encode_record(loser)});
  router.send_message(peer, RecordNotice());
  context.detector.record_refusal(peer);

  RecordLog other_log;
  create_test_cluster(other_log);
  other_log.mark_effective(
      append_items(other_log, EntryKind::kRegistration, {encode_record(make_test_node(peer, "winner"))}));
  ASSERT_EQ(context.log.adopt_image(other_log.make_image()), Adoption::kAdopted);
  router.run_timers();
  router.send_message(peer, RecordNotice());
  EXPECT_EQ(environment.addresses[peer], "winner:1");
  EXPECT_FALSE(context.detector.has_exited(peer));
}

}  // namespace
}  // namespace coblob::protocol
