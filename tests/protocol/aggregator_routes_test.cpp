#include "protocol/messaging/aggregator_routes.h"

#include "protocol/messaging/router.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

class AggregatorRoutesTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 40;
  static constexpr NodeId kWeakPeer{7};

  AggregatorRoutesTest() {
    context_.map.apply_nodes(make_node_records(kNodeCount, kNodeCount));
    context_.detector.set_lease_requesters(context_.map.get_roster());
  }

  void set_weak_nodes(const Numbers& nodes, ClusterVersion cluster_version = 7) {
    context_.cluster_version.raise_to(cluster_version);
    context_.health.record_cluster_health(NodeId{2}, {.levels = make_levels(nodes, CapacityLevel::kWeak)});
    routes_.run_timers();
  }
  void advance_time(Duration duration) {
    context_.now += duration;
    routes_.run_timers();
  }
  NodeId route_request(NodeId peer = kWeakPeer) {
    return routes_.route_message(peer, WriteRequest(), false).aggregator;
  }
  std::pair<NodeId, bool> route_reply(const Message& reply) {
    const AggregatorRoutes::Choice choice = routes_.route_message(kWeakPeer, reply, false);
    return {choice.aggregator, choice.uses_direct_link};
  }

  TestNode node_{1};
  Context& context_ = node_.context;
  AggregatorRoutes routes_{context_};
};

TEST_F(AggregatorRoutesTest, WeakNodeUsesTwoHealthyAggregators) {
  set_weak_nodes({1});
  std::set<NodeId> aggregators;
  size_t direct_count = 0;
  for (NodeId peer{2}; peer <= kNodeCount; ++peer) {
    const NodeId aggregator = route_request(peer);
    direct_count += aggregator == kNoNode ? 1 : 0;
    if (aggregator != kNoNode) aggregators.insert(aggregator);
  }
  ASSERT_EQ(aggregators.size(), 2);
  EXPECT_EQ(direct_count, 2);

  const NodeId weakened_node = *aggregators.begin();
  set_weak_nodes({1, weakened_node});
  for (NodeId peer{2}; peer <= kNodeCount; ++peer) EXPECT_NE(route_request(peer), weakened_node);
}

TEST_F(AggregatorRoutesTest, OnlyFirstWriteRequestsAndDirectRoundsAreAggregated) {
  set_weak_nodes({kWeakPeer});
  EXPECT_NE(route_request(), kNoNode);
  EXPECT_NE(routes_.route_message(kWeakPeer, Invalidation(), false).aggregator, kNoNode);
  EXPECT_EQ(route_request(NodeId{8}), kNoNode);
  EXPECT_EQ(routes_.route_message(kWeakPeer, WriteRequest(), /*is_retry=*/true).aggregator, kNoNode);
  for (const Message& message :
       {Message(Invalidation{.relay_timeout = 1s}), Message(FetchRequest()), Message(FetchReply()),
        Message(BackupReadRequest()), Message(Append()), Message(Heartbeat())}) {
    EXPECT_EQ(routes_.route_message(kWeakPeer, message, false).aggregator, kNoNode) << message.index();
  }
}

// A daemon of cluster version 6 would take an aggregated frame for the sign of a broken link.
TEST_F(AggregatorRoutesTest, NothingIsAggregatedBeforeAnUpgradeIsFinalized) {
  set_weak_nodes({kWeakPeer}, 6);
  EXPECT_EQ(route_request(), kNoNode);
}

TEST_F(AggregatorRoutesTest, RouteWithoutRepliesIsSuspended) {
  set_weak_nodes({kWeakPeer});
  const NodeId aggregator = route_request();
  ASSERT_NE(aggregator, kNoNode);
  advance_time(kResponseTimeout);
  routes_.record_message(kWeakPeer, kNoNode, WriteReply());
  routes_.record_message(kWeakPeer, aggregator, WriteRequest());  // It proves only the other direction.
  EXPECT_EQ(route_request(), kNoNode);

  routes_.record_message(kWeakPeer, aggregator, WriteReply());
  EXPECT_EQ(route_request(), aggregator);
  advance_time(7s);
  EXPECT_EQ(route_request(), kNoNode);
  advance_time(2s);
  EXPECT_EQ(route_request(), aggregator);
}

// No node is weak in the view of this one.
TEST_F(AggregatorRoutesTest, ReplyTakesTheRouteOfTheLastRequest) {
  const NodeId aggregator{9};
  routes_.record_message(kWeakPeer, aggregator, WriteRequest());
  EXPECT_EQ(route_reply(WriteReply()), std::pair(aggregator, false));
  EXPECT_EQ(route_reply(InvalidationAnswer()), std::pair(aggregator, false));

  routes_.record_message(kWeakPeer, kNoNode, WriteRequest{.is_inquiry = true});
  EXPECT_EQ(route_reply(InvalidationAnswer()), std::pair(kNoNode, true));
  EXPECT_EQ(route_reply(WriteReply()), std::pair(aggregator, true));
  EXPECT_EQ(route_reply(WriteReply()), std::pair(kNoNode, true));
}

TEST_F(AggregatorRoutesTest, AggregatedFrameStartsNoDetour) {
  for (const bool is_aggregated : {false, true}) {
    HeapAllocator allocator;
    Router router(context_, allocator);
    const Message message =
        Forwarded{NodeId{3}, NodeId{1}, encode_object(Message(WriteReply()), 7), false, {is_aggregated}};
    ASSERT_TRUE(router.receive_frame(NodeId{2}, as_byte_span(encode_object(message, 7))));
    EXPECT_TRUE(router.has_local_messages());
    EXPECT_EQ(router.get_forwarder(NodeId{3}), is_aggregated ? kNoNode : NodeId{2});
  }
}

}  // namespace
}  // namespace coblob::protocol
