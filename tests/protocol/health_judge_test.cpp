#include "protocol/leases/health_judge.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

// What witness_count nodes each report about each of nodes, for duration.
struct JudgedPhase {
  Duration duration{};
  Duration round_trip{};
  Duration write_wait{};
  Numbers nodes{2};
  int witness_count = 2;
  bool is_answering = true;
  Duration other_round_trip{};  // What all other nodes report about themselves.
  Duration other_write_wait{};
  Duration min_round_trip = round_trip;
  uint32_t congested_link_count = 0;
  int full_queue_count = 0;  // Of the witnesses.
  int lossy_path_count = 0;
};

struct JudgeCase {
  const char* name;
  std::vector<JudgedPhase> phases;
  Numbers expected_slow_nodes;
  Numbers expected_backlogged_nodes;
  Duration root_round_trip{};
  Numbers expected_excluded_nodes;
};

HealthReport make_phase_report(const JudgedPhase& phase, const NodeSet& roster) {
  HealthReport report{.capacity = {.congested_link_count = phase.congested_link_count}};
  for (const NodeId node : (roster - to_set(phase.nodes)).to_vector())
    report.merge_report({{{node, false, {phase.other_round_trip}, {phase.other_write_wait}}}});
  for (const NodeId node : to_nodes(phase.nodes)) {
    for (int index = 0; index < phase.witness_count; ++index) {
      const uint32_t full_queue_count = index < phase.full_queue_count ? 1 : 0;
      report.merge_report({{{node,
                             phase.is_answering,
                             {phase.round_trip},
                             {phase.write_wait},
                             phase.min_round_trip,
                             full_queue_count,
                             index < phase.lossy_path_count ? 1U : 0U}}});
    }
  }
  return report;
}

void check_verdicts(std::initializer_list<JudgeCase> cases) {
  for (const JudgeCase& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode root(1);
    root.context.health.set_peers(to_set({5}));
    root.context.health.record_round_trip(NodeId{5}, row.root_round_trip);
    root.context.health.run_timers();
    HealthJudge judge(root.context);
    const NodeSet& roster = root.context.map.get_roster();
    Time& now = root.context.now;
    for (const JudgedPhase& phase : row.phases) {
      const HealthReport report = make_phase_report(phase, roster);
      for (const Time end_time = now + phase.duration; now < end_time; now += 80ms) judge.record_report(report, roster);
    }
    EXPECT_EQ(to_numbers(judge.make_verdict().slow_nodes), row.expected_slow_nodes);
    EXPECT_EQ(to_numbers(judge.make_verdict().backlogged_nodes), row.expected_backlogged_nodes);
    EXPECT_EQ(to_numbers(judge.make_verdict().excluded_nodes), row.expected_excluded_nodes);
  }
}

TEST(HealthJudgeTest, NewOwnerOfALargeClusterGetsTimeForTheRevalidations) {
  TestNode root(1);
  root.context.map.apply_nodes(make_node_records(40, 40));
  HealthJudge judge(root.context);
  const NodeSet& roster = root.context.map.get_roster();
  const auto find_slow_nodes = [&](const JudgedPhase& phase) {
    for (const Time end_time = root.context.now + phase.duration; root.context.now < end_time; root.context.now += 80ms)
      judge.record_report(make_phase_report(phase, roster), roster);
    return to_numbers(judge.make_verdict().slow_nodes);
  };
  EXPECT_EQ(find_slow_nodes({1s}), Numbers{});
  root.change_members({2, 1, 3});
  const JudgedPhase backlog{.duration = 2500ms, .round_trip = 300ms, .write_wait = 2s, .full_queue_count = 2};
  EXPECT_EQ(find_slow_nodes(backlog), Numbers{});
  EXPECT_EQ(find_slow_nodes(backlog), Numbers{2});
}

TEST(HealthJudgeTest, LateNodeIsSlowOnlyIfItStaysFarWorseThanTheMedian) {
  check_verdicts({
      {"somewhat slower than the others", {{60s, 90ms, 200ms}}, {}, {}},
      {"very late briefly", {{2s, 600ms, 2s}, {500ms, 1ms, 2200ms}}, {}, {}},
      {"catching up afterwards", {{2s, 600ms, 2s}, {5s, 1ms, 4s}}, {}, {}},
      {"late for 5 s, twice", {{5s, 400ms, 400ms}, {5s}, {5s, 400ms, 400ms}}, {}, {}},
      {"late for long", {{9s, 200ms, 200ms}}, {2}, {}},
      {"so late that its leases would end", {{2100ms, 1s, 1s}}, {2}, {}},
      {"late with short interruptions", {{5s, 200ms, 200ms}, {1s}, {5s, 200ms, 200ms}}, {2}, {}},
      {"no write waits for it", {{60s, 200ms, 0ms}}, {}, {}},
      {"one slow link", {{60s, 200ms, 200ms, {2}, 1}}, {}, {}},
      {"silent", {{60s, 5s, 5s, {2}, 2, false}}, {}, {}},
      {"the median node is late too", {{60s, 300ms, 300ms, {2}, 2, true, 100ms}}, {}, {}},
      {"more late nodes than the limit", {{9s, 200ms, 200ms, {2, 3}}}, {2}, {}},
  });
}

TEST(HealthJudgeTest, BacklogStopsRefillsQuickly) {
  check_verdicts({
      {"backlog", {{500ms, 100ms, 1s}}, {2}, {2}},
      {"the same on a slower network", {{5s, 100ms, 1s}}, {}, {}, 4ms},
      {"a longer one there", {{1s, 100ms, 2s}}, {2}, {2}, 4ms},
      {"retransmissions delay some heartbeats",
       {{.duration = 500ms, .round_trip = 600ms, .write_wait = 1s, .min_round_trip = 50ms}},
       {2},
       {2}},
      {"only its link is congested", {{.duration = 500ms, .write_wait = 1s, .congested_link_count = 1}}, {2}, {2}},
      {"several links are congested",
       {{.duration = 60s, .write_wait = 9s, .congested_link_count = 2}, {5s, 1ms, 9s}},
       {},
       {}},
      {"one retransmission", {{160ms, 1ms, 1s}}, {}, {}},
      {"the waits that a pause leaves", {{1s, 1s, 1s, {2}, 2, false}, {300ms, 1ms, 1300ms}}, {}, {}},
      {"one stalled connection", {{5s, 1ms, 5s, {2}, 1}}, {}, {}},
      {"a somewhat slower node in a bulk load", {{2s, 1ms, 350ms}, {2s, 1ms, 700ms}, {60s, 1ms, 1s}}, {}, {}},
      {"the last node to finish a bulk load", {{1s, 1ms, 2s, {2}, 2, true, 0ms, 1s}, {5s, 1ms, 2s}}, {}, {}},
      {"a wait that is too long to tolerate", {{1s, 1ms, 4s, {2}, 2, true, 0ms, 2s}, {1s, 1ms, 4s}}, {2}, {2}},
      {"a backlog just after an overload", {{1s, 1ms, 0ms, {2}, 2, true, 0ms, 1s}, {3s}, {1s, 1ms, 1s}}, {}, {}},
      {"all links are saturated", {{60s, 20ms, 7s, {2}, 2, true, 20ms, 2s}}, {}, {}},
  });
}

TEST(HealthJudgeTest, BacklogLimitOfASaturatedLinkIgnoresTheMedianRoundTrip) {
  const JudgedPhase full_queue{.duration = 160ms, .round_trip = 70ms, .write_wait = 200ms, .full_queue_count = 2};
  check_verdicts({
      {"full queue", {{.duration = 500ms, .round_trip = 70ms, .write_wait = 1s, .full_queue_count = 2}}, {2}, {2}, 8ms},
      {"one witness", {{.duration = 5s, .round_trip = 70ms, .write_wait = 1s, .full_queue_count = 1}}, {}, {}, 8ms},
      {"its rate limit has emptied the queue", {full_queue, {500ms, 8ms, 1s}}, {2}, {2}, 8ms},
      {"a later backlog without a full queue", {full_queue, {160ms}, {5s, 8ms, 1s}}, {}, {}, 8ms},
      {"several links are congested",
       {{.duration = 9s, .write_wait = 9s, .congested_link_count = 2, .full_queue_count = 2}},
       {},
       {},
       8ms},
  });
}

TEST(HealthJudgeTest, ExcludesOnlyAVeryLateNodeThatLosesPackets) {
  const JudgedPhase lossy{.duration = 500ms, .round_trip = 1s, .write_wait = 1s, .lossy_path_count = 2};
  const JudgedPhase overtaken_appends{.duration = 500ms, .round_trip = 1s, .write_wait = 1s, .full_queue_count = 2};
  check_verdicts({
      {"full link without appends", {lossy}, {2}, {2}, {}, {2}},
      {"TCP adapts to a longer path", {overtaken_appends, {5s, 1s, 1s}}, {2}, {2}},
      {"one lossy path", {{.duration = 5s, .round_trip = 1s, .write_wait = 1s, .lossy_path_count = 1}}, {2}, {}},
      {"less late", {{.duration = 9s, .round_trip = 700ms, .write_wait = 700ms, .lossy_path_count = 2}}, {2}, {}},
      {"the exclusion ends the losses, but not the queues", {lossy, {5s, 500ms}}, {2}, {2}, {}, {2}},
      {"the link recovers", {lossy, {2100ms}}, {2}, {2}},
  });
}

TEST(HealthJudgeTest, ExcludesABackloggedNodeOnlyShortlyAfterALapse) {
  TestNode root(1);
  HealthJudge judge(root.context);
  const NodeSet& roster = root.context.map.get_roster();
  Time& now = root.context.now;
  const auto find_excluded_nodes = [&](Duration duration) {
    const HealthReport report = make_phase_report({.round_trip = 1s, .write_wait = 2s, .full_queue_count = 2}, roster);
    for (const Time end_time = now + duration; now < end_time; now += 80ms) judge.record_report(report, roster);
    return to_numbers(judge.make_verdict().excluded_nodes);
  };
  EXPECT_EQ(find_excluded_nodes(1s), Numbers{});
  root.context.proofs.prove_lapse(NodeId{2}, kDistantPast);
  for (const NodeId grantor : to_nodes({3, 4, 5}))
    root.context.proofs.record_answer(grantor, {{NodeId{2}, now.time_since_epoch()}, -1s, kProofSize});
  EXPECT_EQ(find_excluded_nodes(5s), Numbers{2});
  EXPECT_EQ(find_excluded_nodes(2s), Numbers{});
}

TEST(HealthJudgeTest, EachRelapseLastsLonger) {
  const JudgedPhase backlog{500ms, 1ms, 1s};
  check_verdicts({
      {"first backoff", {backlog, {7s}}, {2}, {2}},
      {"after it", {backlog, {9s}}, {}, {}},
      {"second backoff", {backlog, {9s}, backlog, {31s}}, {2}, {2}},
      {"after that", {backlog, {9s}, backlog, {33s}}, {}, {}},
      {"an old failure is forgotten", {backlog, {600s}, backlog, {9s}}, {}, {}},
      {"a node that stays late stays slow without work", {{9s, 200ms, 200ms}, {60s, 200ms, 0ms}}, {2}, {}},
  });
}

}  // namespace
}  // namespace coblob::protocol
