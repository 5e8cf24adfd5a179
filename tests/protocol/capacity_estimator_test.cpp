#include "protocol/leases/capacity_estimator.h"

#include "protocol/cluster/placement.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

// What witness_count nodes each report about each of nodes, for duration.
struct MeasuredPhase {
  Duration duration{};
  Duration round_trip{};
  Duration write_wait{};
  Numbers nodes{2};
  int witness_count = 2;
  bool is_answering = true;
  Duration other_write_wait{};  // What all other nodes report about themselves.
  Duration min_round_trip = round_trip;
  Duration own_round_trip = round_trip;
  uint32_t congested_link_count = 0;
  int full_queue_count = 0;  // Of the witnesses.
  int lossy_path_count = 0;
  uint8_t cpu_loss_percent = 0;
};

struct LevelCase {
  const char* name;
  std::vector<MeasuredPhase> phases;
  // One letter for each node from 1 on: strained (s), weak (w), slow (S), or '-'.
  std::string expected_levels;
  uint32_t domain_count = expected_levels.size();
};

HealthReport make_phase_report(const MeasuredPhase& phase, const NodeSet& roster) {
  HealthReport report{.capacity = {.congested_link_count = phase.congested_link_count}};
  for (const NodeId node : (roster - to_set(phase.nodes)).to_vector())
    report.merge_report({{{.node = node, .write_waits = {phase.other_write_wait}}}});
  for (const NodeId node : to_nodes(phase.nodes)) {
    report.merge_report(
        {{{.node = node, .own_round_trip = phase.own_round_trip, .excess_cpu_loss_percent = phase.cpu_loss_percent}}});
    for (int index = 0; index < phase.witness_count; ++index) {
      report.merge_report({{{node,
                             phase.is_answering,
                             {phase.round_trip},
                             {phase.write_wait},
                             phase.min_round_trip,
                             index < phase.full_queue_count ? 1U : 0U,
                             index < phase.lossy_path_count ? 1U : 0U}}});
    }
  }
  return report;
}

void run_phase(const MeasuredPhase& phase, Context& context, CapacityEstimator& estimator) {
  const NodeSet& roster = context.map.get_roster();
  const NodeSet reporters = phase.is_answering ? roster : roster - to_set(phase.nodes);
  context.detector.set_lease_requesters(reporters);
  const HealthReport report = make_phase_report(phase, roster);
  for (const Time end_time = context.now + phase.duration; context.now < end_time; context.now += 80ms) {
    estimator.record_cpu_losses(report);
    estimator.record_report(report, reporters);
  }
}

std::string format_levels(const ClusterHealth& health, const NodeSet& roster) {
  std::string levels;
  for (const NodeId node : roster.to_vector()) levels += "-swS"[static_cast<int>(health.levels.get_level(node))];
  return levels;
}

void check_levels(std::initializer_list<LevelCase> cases) {
  for (const LevelCase& row : cases) {
    NullEnvironment environment;
    Context context({.id = NodeId{1}}, environment, Time(1h));
    context.map.apply_nodes(make_node_records(row.expected_levels.size(), row.domain_count));
    CapacityEstimator estimator(context);
    for (const MeasuredPhase& phase : row.phases) run_phase(phase, context, estimator);
    EXPECT_EQ(format_levels(estimator.make_cluster_health(), context.map.get_roster()), row.expected_levels)
        << row.name;
  }
}

MeasuredPhase make_cpu_phase(Duration duration, uint8_t percent, Numbers nodes = {2}) {
  return {.duration = duration, .nodes = std::move(nodes), .cpu_loss_percent = percent};
}

TEST(CapacityEstimatorTest, LostCpuTimeCostsOwnershipButNoReplicas) {
  check_levels({
      {"a small loss", {make_cpu_phase(60s, 15)}, "-----"},
      {"a moderate loss", {make_cpu_phase(60s, 30)}, "-s---"},
      {"one bad measurement", {make_cpu_phase(500ms, 90), {1s}}, "-s---"},
      {"repeated peaks",
       {make_cpu_phase(500ms, 50), {1s}, make_cpu_phase(500ms, 50), {1s}, make_cpu_phase(500ms, 50)},
       "-s---"},
      {"a short loss", {make_cpu_phase(1200ms, 40)}, "-s---"},
      {"a large loss", {make_cpu_phase(1200ms, 50)}, "-w---"},
      {"a lasting loss", {make_cpu_phase(2s, 40)}, "-w---"},
      {"a moderate loss and late answers",
       {{.duration = 1200ms, .round_trip = 200ms, .cpu_loss_percent = 20}},
       "-w---"},
      {"nearly all CPU time", {make_cpu_phase(60s, 95)}, "-w---"},
      {"soon afterwards", {make_cpu_phase(5s, 95), {3s}}, "-w---"},
      {"later", {make_cpu_phase(5s, 95), {6s}}, "-s---"},
      {"recovered", {make_cpu_phase(5s, 95), {9s}}, "-----"},
  });
}

TEST(CapacityEstimatorTest, LateNodeLosesWorkOnlyIfItStaysLate) {
  check_levels({
      {"somewhat slower than the others", {{60s, 90ms, 100ms}}, "-s---"},
      {"very late briefly", {{2s, 600ms, 2s}, {500ms, 1ms, 1800ms}}, "-s---"},
      {"late for 4.5 s, twice", {{4500ms, 400ms, 400ms}, {8s}, {4500ms, 400ms, 400ms}}, "-s---"},
      {"late for 6 s", {{6s, 200ms, 200ms}}, "-w---"},
      {"late for long", {{9s, 200ms, 200ms}}, "-S---"},
      {"so late that its leases would end", {{2100ms, 1s, 1s}}, "-w---"},
      {"late with short interruptions", {{5s, 200ms, 200ms}, {1s}, {5s, 200ms, 200ms}}, "-S---"},
      {"no write waits for it", {{60s, 200ms, 0ms}}, "-w---"},
      {"one slow link", {{60s, 200ms, 200ms, {2}, 1}}, "-----"},
      {"two of its peers are late", {{.duration = 60s, .round_trip = 900ms, .own_round_trip = 0ms}}, "-----"},
      {"silent", {{60s, 5s, 5s, {2}, 2, false}}, "-----"},
  });
}

TEST(CapacityEstimatorTest, BacklogCostsTheReplicas) {
  const MeasuredPhase full_queue{.duration = 160ms, .round_trip = 70ms, .write_wait = 100ms, .full_queue_count = 2};
  check_levels({
      {"full queue", {{.duration = 300ms, .round_trip = 70ms, .write_wait = 500ms, .full_queue_count = 2}}, "-S---"},
      {"one full queue", {{.duration = 5s, .write_wait = 900ms, .full_queue_count = 1}}, "-----"},
      {"late and lossy", {{.duration = 300ms, .round_trip = 1s, .write_wait = 1s, .lossy_path_count = 2}}, "-S---"},
      {"its rate limit has emptied the queue", {full_queue, {300ms, 8ms, 500ms}}, "-S---"},
      {"a later backlog without a full queue", {full_queue, {5s}, {5s, 8ms, 900ms}}, "-----"},
      {"a bulk load", {{60s, 1ms, 2500ms}}, "-----"},
      {"a late node", {{300ms, 200ms, 500ms}}, "-S---"},
      {"a node without CPU time keeps its refills",
       {{.duration = 300ms, .write_wait = 500ms, .full_queue_count = 2, .cpu_loss_percent = 20}},
       "-S---"},
      {"an inherited backlog that shrinks", {{80ms, 1ms, 5s}, {400ms, 1ms, 4500ms}, {400ms, 1ms, 4s}}, "-s---"},
      {"a long wait", {{300ms, 1ms, 4s}}, "-S---"},
      {"the waits that a pause leaves", {{1s, 1s, 1s, {2}, 2, false}, {300ms, 1ms, 1300ms}}, "-----"},
      {"one stalled connection", {{5s, 1ms, 5s, {2}, 1}}, "-----"},
      {"one witness against a weak node", {make_cpu_phase(2s, 50), {300ms, 1ms, 5s, {2}, 1}}, "-S---"},
  });
}

TEST(CapacityEstimatorTest, UniformOverloadChangesNoLevel) {
  check_levels({
      {"all links are saturated", {{60s, 20ms, 7s, {2}, 2, true, 2s}}, "-----"},
      {"the last node to finish a bulk load", {{1s, 1ms, 2s, {2}, 2, true, 1s}, {3s, 1ms, 2s}}, "-----"},
      {"several links are congested",
       {{.duration = 9s, .write_wait = 9s, .congested_link_count = 3, .full_queue_count = 2}},
       "-----"},
      {"only its link is congested",
       {{.duration = 300ms, .write_wait = 1s, .congested_link_count = 1, .full_queue_count = 2}},
       "-S---"},
  });
}

TEST(CapacityEstimatorTest, MostNodesKeepTheirWork) {
  check_levels({
      {"one of three", {make_cpu_phase(5s, 90, {2, 3})}, "--w"},
      {"two fifths", {make_cpu_phase(5s, 90, {1, 2, 3, 4, 5, 6})}, "-swwww----"},
      {"the worst go first", {make_cpu_phase(5s, 90, {2, 3}), {300ms, 1ms, 4s, {1}}}, "S-w--"},
  });
}

TEST(CapacityEstimatorTest, FailureDomainLosesItsWorkAsAWhole) {
  check_levels({
      {"three of four nodes", {{9s, 200ms, 200ms, {2, 5, 8}}}, "-S--S--S--S-", 3},
      {"two of four nodes", {{9s, 200ms, 200ms, {2, 5}}}, "-S--S-------", 3},
      {"two of three nodes", {{9s, 200ms, 200ms, {2, 5}}}, "-S--S----", 3},
  });
}

TEST(CapacityEstimatorTest, EachRelapseLastsLonger) {
  const MeasuredPhase backlog{500ms, 1ms, 4s};
  check_levels({
      {"first failure", {backlog, {11s}}, "-s---"},
      {"after it", {backlog, {13s}}, "-----"},
      {"second failure", {backlog, {13s}, backlog, {40s}}, "-s---"},
      {"after that", {backlog, {13s}, backlog, {50s}}, "-----"},
      {"an old failure is forgotten", {backlog, {600s}, backlog, {13s}}, "-----"},
      {"a node that stays late stays slow without work", {{9s, 200ms, 200ms}, {60s, 200ms, 0ms}}, "-S---"},
  });
}

TEST(CapacityEstimatorTest, NewOwnerGetsTimeForTheRevalidationsOfATakeover) {
  for (const bool is_takeover : {true, false}) {
    TestNode root(4);
    CapacityEstimator estimator(root.context);
    run_phase({1s}, root.context, estimator);
    root.change_members({2, 1, 3});
    if (is_takeover) run_phase({.duration = 80ms, .nodes = {1}, .is_answering = false}, root.context, estimator);
    const MeasuredPhase backlog{.duration = 2500ms, .round_trip = 300ms, .write_wait = 2s, .full_queue_count = 2};
    run_phase(backlog, root.context, estimator);
    EXPECT_EQ(estimator.make_cluster_health().levels.slow_nodes.empty(), is_takeover);
    run_phase(backlog, root.context, estimator);
    EXPECT_EQ(to_numbers(estimator.make_cluster_health().levels.slow_nodes), Numbers{2});
  }
}

TEST(CapacityEstimatorTest, PromptOwnerWithABacklogFirstGivesUpOwnership) {
  TestNode root(4);
  CapacityEstimator estimator(root.context);
  const MeasuredPhase backlog{.duration = 1s, .write_wait = 2s, .nodes = {1}, .cpu_loss_percent = 20};
  run_phase(backlog, root.context, estimator);
  EXPECT_EQ(format_levels(estimator.make_cluster_health(), root.context.map.get_roster()), "w----");
  root.change_members({2, 1, 3});
  run_phase(backlog, root.context, estimator);
  EXPECT_EQ(format_levels(estimator.make_cluster_health(), root.context.map.get_roster()), "S----");
}

TEST(CapacityEstimatorTest, FormerOwnerGetsTimeToWorkOffItsBacklog) {
  TestNode root(4);
  CapacityEstimator estimator(root.context);
  run_phase({.duration = 1s, .write_wait = 2s, .nodes = {1}, .cpu_loss_percent = 20}, root.context, estimator);
  root.change_members({2, 1, 3});
  run_phase({.duration = 300ms, .write_wait = 2300ms, .nodes = {1}, .cpu_loss_percent = 20}, root.context, estimator);
  run_phase({.duration = 1s, .nodes = {1}, .cpu_loss_percent = 20}, root.context, estimator);
  EXPECT_EQ(format_levels(estimator.make_cluster_health(), root.context.map.get_roster()), "w----");
}

TEST(CapacityEstimatorTest, LevelsAreCurrentOnlyWhileMostNodesReport) {
  TestNode root(4);
  CapacityEstimator estimator(root.context);
  run_phase({1s}, root.context, estimator);
  EXPECT_TRUE(estimator.make_cluster_health().are_levels_current);
  for (int count = 0; count < 8; ++count, root.context.now += 80ms) estimator.record_report({}, to_set({3, 4}));
  EXPECT_FALSE(estimator.make_cluster_health().are_levels_current);
}

TEST(CapacityEstimatorTest, WeightFollowsTheWritesAndSharersOfAShard) {
  constexpr size_t kShardCount = 100;
  const struct {
    const char* name;
    int writes_per_second;
    size_t sharer_count;
    uint64_t mean_load;
    double expected_weight;
  } cases[] = {
      {"the mean load", 100, 4, 500, 1},
      {"many writes", 600, 4, 500, 6},
      {"many sharers", 110, 400, 500, 5},
      {"three times the mean is not reported", 300, 4, 500, 1},
      {"at most the shards of two nodes", 6000, 4, 500, 40},
  };
  for (const auto& row : cases) {
    NullEnvironment environment;
    Context context({.id = NodeId{1}}, environment, Time(1h));
    context.map.set_shard_listener([](ShardId, const ShardRecord&) {});
    context.map.apply_nodes(make_node_records(5, 5));
    context.map.apply_cluster({1, {.shard_count = kShardCount}, place_initial_members(context.map, kShardCount)});
    CapacityEstimator estimator(context);
    const auto run_for = [&](Duration duration, int writes_per_second) {
      for (const Time end_time = context.now + duration; context.now < end_time; context.now += 100ms) {
        for (int count = 0; count < writes_per_second / 10; ++count)
          context.shard_loads.record_write(kShard, row.sharer_count);
        HealthReport report;
        context.shard_loads.add_to_report(report, {.shard_load_sum = kShardCount * row.mean_load}, kShardCount,
                                          context.now);
        estimator.record_report(report, context.map.get_roster());
      }
      return estimator.get_shard_weights().contains(kShard) ? estimator.get_shard_weights().at(kShard) : 1;
    };
    EXPECT_NEAR(run_for(20s, row.writes_per_second), row.expected_weight, 0.2) << row.name;
    EXPECT_EQ(run_for(40s, 0), 1) << row.name;
  }
}

TEST(CapacityEstimatorTest, NewRootContinuesWithThePublishedLevels) {
  TestNode root(1);
  ClusterHealth published;
  published.levels.raise_level(NodeId{2}, CapacityLevel::kSlow);
  root.context.health.record_cluster_health(NodeId{3}, published);
  CapacityEstimator estimator(root.context);
  run_phase({1s}, root.context, estimator);
  EXPECT_EQ(format_levels(estimator.make_cluster_health(), root.context.map.get_roster()), "-S---");
  run_phase({10s}, root.context, estimator);
  EXPECT_EQ(format_levels(estimator.make_cluster_health(), root.context.map.get_roster()), "-----");
}

}  // namespace
}  // namespace coblob::protocol
