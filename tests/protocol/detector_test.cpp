// Node leases, their grantors, proofs of a lapse, and suspicion.
#include "protocol/common/node_times.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

// Node 1 exchanges a heartbeat with its grantors every 50 ms.
struct NodeLeaseHarness : TestNode {
  NodeLeaseHarness() : TestNode(1) {}

  // Returns true if the node lease was valid throughout.
  bool run_for(Duration duration, const Numbers& grantors, const Numbers& answering_nodes) {
    bool is_unbroken = true;
    for (const Time end_time = context.now + duration; context.now < end_time; context.now += 50ms) {
      is_unbroken = is_unbroken && lease.is_valid();
      lease.set_grantors(to_set(grantors), {});
      for (const NodeId peer : lease.get_peers().to_vector()) {
        const bool answers = to_set(answering_nodes).contains(peer);
        if (answers) receive_times[peer] = context.now;
        const std::optional<NodeLeaseRequest> request = lease.make_request(peer, receive_times[peer], {});
        if (answers)
          lease.record_echo(peer, context.now,
                            request ? NodeLeaseGrant{request->duration, request->read_duration} : NodeLeaseGrant());
      }
    }
    return is_unbroken;
  }

  NodeLease& lease = context.node_lease;
  std::map<NodeId, Time> receive_times;
};

TEST(NodeLeaseTest, LapsesOnlyIfTheGrantorsCouldProveItOrNoneGrants) {
  struct Step {
    Numbers grantors;
    Numbers answering_nodes;
  };
  const struct {
    const char* name;
    std::vector<Step> steps;  // Of 1 s each.
    bool is_unbroken;
  } cases[] = {
      {"two of four fail", {{{2, 3, 4, 5}, {2, 3, 4, 5}}, {{2, 3, 4, 5}, {2, 3}}}, true},
      {"three of four fail", {{{2, 3, 4, 5}, {2, 3, 4, 5}}, {{2, 3, 4, 5}, {2}}}, false},
      {"third fails later", {{{2, 3, 4, 5}, {2, 3, 4, 5}}, {{2, 3, 4, 5}, {2, 3}}, {{2, 3, 4, 5}, {2}}}, true},
      {"one of two fails", {{{2, 3}, {2, 3}}, {{2, 3}, {2}}}, true},
      {"both of two fail", {{{2, 3}, {2, 3}}, {{2, 3, 4}, {4}}}, false},
      {"both fail after growth", {{{2, 3}, {2, 3}}, {{2, 3, 4}, {2, 3, 4}}, {{2, 3, 4}, {4}}}, true},
      {"all are released", {{{2, 3, 4, 5}, {2, 3, 4, 5}}, {{6, 7, 8, 9}, {2, 3, 4, 5, 6, 7, 8, 9}}}, true},
      {"none confirms its release", {{{2, 3, 4, 5}, {2, 3, 4, 5}}, {{6, 7, 8, 9}, {6, 7, 8, 9}}}, false},
      {"the last fails", {{{2, 3, 4}, {2}}, {{2, 3, 4}, {}}}, false},
  };
  for (const auto& row : cases) {
    NodeLeaseHarness harness;
    harness.run_for(50ms, row.steps.front().grantors, row.steps.front().answering_nodes);
    bool is_unbroken = true;
    for (const Step& step : row.steps) is_unbroken &= harness.run_for(1s, step.grantors, step.answering_nodes);
    EXPECT_EQ(is_unbroken, row.is_unbroken) << row.name;
  }
}

TEST(NodeLeaseTest, NewGrantorsSufficeOnceTheLostOnesCannotAttest) {
  NodeLeaseHarness harness;
  harness.run_for(1s, {2, 3, 4, 5}, {2, 3, 4, 5});
  const Time request_time = harness.context.now;
  harness.run_for(2900ms, {6, 7, 8, 9}, {6, 7, 8, 9});
  EXPECT_FALSE(harness.lease.is_valid());
  harness.run_for(200ms, {6, 7, 8, 9}, {6, 7, 8, 9});
  EXPECT_TRUE(harness.lease.covers_request(harness.context.now));
  EXPECT_FALSE(harness.lease.covers_request(request_time));
}

TEST(NodeLeaseTest, DurationFollowsTheRoundTrip) {
  const struct {
    Duration silence;
    Duration round_trip;
    Duration expected_duration;
  } cases[] = {{0s, 0s, 750ms}, {0s, 600ms, 2550ms}, {0s, 1h, 3750ms}, {751ms, 0s, 0s}};
  for (const auto& row : cases) {
    NodeLeaseHarness harness;
    harness.lease.set_grantors(to_set({2}), {});
    EXPECT_EQ(harness.lease.make_request(NodeId{2}, harness.context.now - row.silence, row.round_trip)->duration,
              row.expected_duration);
  }
}

TEST(GrantorTest, ChoiceIsMutualAndAvoidsSilentNodes) {
  ClusterMap map;
  map.apply_nodes(make_node_records(20, 20));
  for (const NodeId node : map.get_lease_tree_members()) {
    const NodeSet grantors = find_grantors(map, node, map.get_roster(), kGrantorCount);
    EXPECT_EQ(grantors.size(), kGrantorCount);
    for (const NodeId grantor : grantors.to_vector())
      EXPECT_TRUE(find_grantors(map, grantor, map.get_roster(), kGrantorCount).contains(node));
    EXPECT_TRUE((find_grantors(map, node, map.get_roster() - grantors, kGrantorCount) & grantors).empty());
    EXPECT_EQ(to_numbers(find_grantors(map, node, {}, kGrantorCount)), to_numbers(grantors));
  }
}

TEST(GrantorTest, AttestsOnlyWhileTheHolderCountsOnIt) {
  constexpr NodeId kHolder{2};
  constexpr NodeLeaseRequest kRequest{1s, kProofSize};
  const struct {
    const char* name;
    std::function<void(Context&)> event;
    std::optional<Duration> expected_time_to_expiry;
  } cases[] = {
      {"valid grant", [](Context&) {}, 1010ms},
      {"expired grant", [](Context& context) { context.now += 2s; }, -990ms},
      {"long expired grant", [](Context& context) { context.now += 4s; }, std::nullopt},
      {"clock disruption", [](Context& context) { context.node_lease_grantor.cancel_attestations(); }, std::nullopt},
      {"request delayed past the release",
       [&](Context& context) {
         context.node_lease_grantor.grant_lease(kHolder, 3s, context.now, std::nullopt, {});
         context.node_lease_grantor.grant_lease(kHolder, 2s, context.now, kRequest, {});
       },
       std::nullopt},
  };
  for (const auto& row : cases) {
    TestNode node(1);
    node.context.node_lease_grantor.grant_lease(kHolder, 1s, node.context.now, kRequest, {});
    row.event(node.context);
    const std::optional<LapseAnswer> answer = node.context.node_lease_grantor.answer_query({kHolder});
    EXPECT_EQ(answer ? std::optional(answer->time_to_expiry) : std::nullopt, row.expected_time_to_expiry) << row.name;
  }
}

TEST(GrantorTest, ReadLeaseFollowsTheHolderUpToALimitThatFollowsTheNetwork) {
  const struct {
    HolderDelay delay;
    Duration expected_duration;
  } cases[] = {{{0ms, 0ms}, 300ms},    {{20ms, 0ms}, 340ms}, {{290ms, 0ms}, 350ms},   {{291ms, 0ms}, 0ms},
               {{291ms, 20ms}, 470ms}, {{411ms, 20ms}, 0ms}, {{600ms, 600ms}, 1500ms}};
  for (const auto& [delay, expected_duration] : cases)
    EXPECT_EQ(choose_read_duration({}, delay), expected_duration) << delay.round_trip / 1ms;
}

TEST(GrantorTest, LateHolderGetsOnlyTheFirstReadLeaseOfEachGeneration) {
  TestNode node(1);
  const auto request_read_lease = [&](uint64_t generation) {
    node.context.now += 50ms;
    const NodeLeaseRequest request{1s, kProofSize, generation, 300ms};
    return node.context.node_lease_grantor
        .grant_lease(NodeId{2}, node.context.now.time_since_epoch(), node.context.now, request, {1s})
        .read_duration;
  };
  EXPECT_EQ(request_read_lease(0), 300ms);
  EXPECT_EQ(request_read_lease(0), 0ms);
  EXPECT_EQ(request_read_lease(1), 300ms);
  EXPECT_EQ(request_read_lease(1), 0ms);
}

struct GrantorAnswer {
  uint32_t grantor;
  Duration time_to_expiry;
  uint64_t generation = 0;
};

// The answers arrive 20 ms after the query.
void answer_lapse_query(Context& context, NodeId node, const std::vector<GrantorAnswer>& answers) {
  const LapseQuery query{node, context.now.time_since_epoch()};
  context.now += 20ms;
  for (const auto& [grantor, time_to_expiry, generation] : answers)
    context.proofs.record_answer(NodeId{grantor}, {query, time_to_expiry, kProofSize, generation});
}

TEST(LapseProofsTest, NeedsThreeGrantsThatHadExpiredWhenTheQueryWasSent) {
  constexpr NodeId kSilentNode{2};
  const struct {
    const char* name;
    std::vector<GrantorAnswer> answers;
    bool is_proved;
  } cases[] = {
      {"three", {{3, -30ms}, {4, -1s}, {5, -30ms}}, true},
      {"three of four", {{1, 500ms}, {3, -30ms}, {4, -30ms}, {5, -30ms}}, true},
      {"two", {{3, -1s}, {4, -1s}, {5, 100ms}}, false},
      {"duplicate", {{3, -1s}, {4, -1s}, {4, -1s}}, false},
      {"expiry within the round trip", {{3, -1s}, {4, -1s}, {5, -15ms}}, false},
      {"two generations", {{3, -1s}, {4, -1s}, {5, -1s, 1}}, false},
  };
  for (const auto& row : cases) {
    TestNode node(1);
    LapseProofs& proofs = node.context.proofs;
    const Time query_time = node.context.now;
    EXPECT_FALSE(proofs.prove_lapse(kSilentNode, query_time - 1ms));
    EXPECT_THAT(proofs.take_due_queries(), testing::ElementsAre(kSilentNode));
    answer_lapse_query(node.context, kSilentNode, row.answers);
    EXPECT_EQ(proofs.prove_lapse(kSilentNode, query_time - 1ms), row.is_proved) << row.name;
    EXPECT_FALSE(proofs.prove_lapse(kSilentNode, query_time)) << row.name;
  }
}

TEST(FailureDetectorTest, SuspectsAfterARefusalAProofOrTheFallbackTimeout) {
  constexpr NodeId kPeer{2};
  const auto prove_lapse = [](Context& context) {
    context.proofs.prove_lapse(NodeId{kPeer}, kDistantPast);
    answer_lapse_query(context, NodeId{kPeer}, {{3, -30ms}, {4, -30ms}, {5, -30ms}});
  };
  const struct {
    const char* name;
    Duration silence;
    Duration append_age;
    std::function<void(Context&)> event;
    bool is_suspected;
  } cases[] = {
      {"silence without a proof", 3s, 3s, nullptr, false},
      {"long silence", 3001ms, 0s, nullptr, true},
      {"unanswered append", 0s, 3001ms, nullptr, true},
      {"own stall", 1h, 1h, [](Context& context) { context.detector.reset_timeouts(); }, false},
      {"refusal", 0s, 0s, [](Context& context) { context.detector.record_refusal(NodeId{kPeer}); }, true},
      {"proof", 800ms, 0s, prove_lapse, true},
      {"answer after the proof", 800ms, 0s,
       [&](Context& context) {
         prove_lapse(context);
         context.detector.record_echo(NodeId{kPeer}, context.now);
         context.now += 600ms;
       },
       false},
  };
  for (const auto& row : cases) {
    TestNode node(1);
    node.context.detector.set_peers(to_set({kPeer}));
    node.context.detector.record_echo(kPeer, node.context.now);
    node.context.now += row.silence;
    if (row.event) row.event(node.context);
    EXPECT_EQ(node.context.detector.is_suspected(kPeer, node.get_record(), row.append_age), row.is_suspected)
        << row.name;
  }
}

TEST(NodeTimesTest, TimesOnlyRise) {
  NodeTimes times;
  times.raise_times(to_set({1, 2, 3}), Time(2s));
  times.raise_times(to_set({3, 4}), Time(1s));
  times.raise_times(to_set({1}), Time(3s));
  times.raise_times(to_set({5}), Time(2s));
  EXPECT_EQ(times.get_time(NodeId{3}), Time(2s));
  EXPECT_EQ(times.get_earliest_time(to_set({1, 4})), Time(1s));
  EXPECT_EQ(times.get_earliest_time(to_set({1, 6})), kDistantPast);
  EXPECT_EQ(to_numbers(times.get_nodes_since(Time(2s))), Numbers({1, 2, 3, 5}));
  times.erase_times_before(Time(3s));
  EXPECT_EQ(to_numbers(times.get_nodes_since(kDistantPast)), Numbers({1}));
}

}  // namespace
}  // namespace coblob::protocol
