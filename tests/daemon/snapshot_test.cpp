#include <gmock/gmock.h>

#include <boost/pfr/core.hpp>
#include <nlohmann/json.hpp>

#include "daemon/metrics.h"
#include "daemon/status_document.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SnapshotTest : public testing::Test {
 protected:
  DaemonConfig config_;
  Snapshot snapshot_{config_};
};

TEST_F(SnapshotTest, EveryCounterIsOneMeasurement) {
  constexpr uint64_t kFirstValue = 1000;
  uint64_t end_value = kFirstValue;
  const auto assign_value = [&](uint64_t& field) { field = end_value++; };
  boost::pfr::for_each_field(snapshot_.node.counters, assign_value);
  boost::pfr::for_each_field(snapshot_.transport, assign_value);
  boost::pfr::for_each_field(snapshot_.worker_server, assign_value);
  const std::vector<Measurement> measurements = list_measurements(snapshot_);
  for (uint64_t value = kFirstValue; value < end_value; ++value) {
    EXPECT_EQ(std::ranges::count(measurements, value, &Measurement::value), 1) << "field " << value - kFirstValue;
  }
}

TEST_F(SnapshotTest, DocumentEscapesKeysAndSortsWorkers) {
  snapshot_.node.hot_keys = {{"a\xff\x1b\n", 7}};
  snapshot_.node.shards = {{.epoch = Epoch{2}, .members = {NodeId{3}, NodeId{4}}, .is_lost = true}, {}};
  snapshot_.node.nodes = {{.id = NodeId{3}, .name = "\"", .write_delay = 1500us}};
  snapshot_.mirror.workers = {{.process_id = 1, .pinned_bytes = 5}, {.process_id = 2, .pinned_bytes = 9}};
  const auto document = nlohmann::json::parse(format_status_document(snapshot_));
  EXPECT_EQ(document["most_invalidated_keys"][0]["key"], R"(a\xff\x1b\n)");
  EXPECT_EQ(document["shards"][0],
            R"({"epoch":2, "members":[3,4], "is_under_replicated":false, "is_lost":true, "holders":[]})"_json);
  EXPECT_EQ(document["nodes"][0]["name"], "\"");
  EXPECT_EQ(document["nodes"][0]["write_delay_ms"], 1.5);
  EXPECT_EQ(document["workers"][0]["pid"], 2);
  EXPECT_FALSE(nlohmann::json::parse(format_status_summary(snapshot_)).contains("shards"));
}

TEST_F(SnapshotTest, HistogramBucketsAreCumulativeAndIncludeTheirBound) {
  for (const Duration latency : {0us, 32us, 33us, 60'000'000us}) snapshot_.writes.latencies.record_duration(latency);
  const std::string metrics = format_metrics(snapshot_);
  EXPECT_THAT(metrics, HasSubstr("coblob_write_duration_seconds_bucket{le=\"3.2e-05\"} 2\n"));
  EXPECT_THAT(metrics, HasSubstr("coblob_write_duration_seconds_bucket{le=\"6.4e-05\"} 3\n"));
  EXPECT_THAT(metrics, HasSubstr("coblob_write_duration_seconds_bucket{le=\"+Inf\"} 4\n"));
}

TEST_F(SnapshotTest, ReadinessNeedsALeaseOnEveryShardAndNoLostShard) {
  protocol::NodeStatus status{.phase = protocol::NodePhase::kServing,
                              .leased_shard_count = config_.node.cluster.shard_count - 1};
  EXPECT_TRUE(find_readiness_failure(status, config_.node, {}));
  ++status.leased_shard_count;
  EXPECT_FALSE(find_readiness_failure(status, config_.node, {}));
  status.lost_shard_count = status.read_only_shard_count = 1;
  EXPECT_THAT(find_readiness_failure(status, config_.node, {}).value_or(""), HasSubstr("data_lost"));
  status.phase = protocol::NodePhase::kDraining;
  EXPECT_EQ(find_readiness_failure(status, config_.node, {}), "draining");
}

TEST_F(SnapshotTest, ReadinessNamesEveryCause) {
  protocol::NodeStatus status{.phase = protocol::NodePhase::kServing,
                              .leased_shard_count = config_.node.cluster.shard_count};
  const auto get_failure = [&](const DaemonProblems& problems) {
    return find_readiness_failure(status, config_.node, problems).value_or("");
  };
  EXPECT_THAT(get_failure({.has_etcd_space_alarm = true}), HasSubstr("NOSPACE"));
  status.quorum.ignored_branch = "another log";
  EXPECT_EQ(get_failure({}), "another log");
  status.wait_reason = "no quorum";
  EXPECT_THAT(get_failure({.has_etcd_space_alarm = true}),
              testing::MatchesRegex("no quorum; another log; .*NOSPACE.*"));
  status.phase = protocol::NodePhase::kStarting;
  EXPECT_EQ(get_failure({}), "starting: no quorum; another log");
}

TEST_F(SnapshotTest, ReadinessNeedsACheckpointOfEveryShard) {
  const protocol::NodeStatus status{.phase = protocol::NodePhase::kServing,
                                    .leased_shard_count = config_.node.cluster.shard_count,
                                    .unlogged_shard_count = 2};
  EXPECT_THAT(find_readiness_failure(status, config_.node, {}).value_or(""), HasSubstr("2 shards refuse writes"));
}

TEST_F(SnapshotTest, MixedPersistenceIsNamedAndPermitsARollingRestart) {
  const protocol::NodeStatus status{.phase = protocol::NodePhase::kServing,
                                    .leased_shard_count = config_.node.cluster.shard_count,
                                    .nodes_without_persistence = {"node7"}};
  EXPECT_FALSE(find_readiness_failure(status, config_.node, {}));
  EXPECT_THAT(describe_readiness(status), testing::MatchesRegex("ready, .*persistence.enabled.*node7.*"));
}

TEST_F(SnapshotTest, MetricsOmitTheClusterWhileItIsUnknown) {
  for (const bool is_known : {false, true}) {
    snapshot_.node.is_cluster_state_known = is_known;
    const std::string metrics = format_metrics(snapshot_);
    for (const char* name : {"coblob_awaited_nodes", "coblob_lost_shards", "coblob_under_replicated_shards"})
      EXPECT_EQ(metrics.find(name) != std::string::npos, is_known) << name;
    EXPECT_THAT(metrics, HasSubstr("coblob_record_problems"));
  }
}

TEST_F(SnapshotTest, SpaceAlarmDoesNotHideARiskToTheData) {
  snapshot_.problems.has_etcd_space_alarm = true;
  EXPECT_THAT(describe_stop_consequence(snapshot_.problems, /*is_safe_to_stop=*/true, ""), HasSubstr("NOSPACE"));
  EXPECT_EQ(describe_stop_consequence(snapshot_.problems, /*is_safe_to_stop=*/false, "it has the last replica"),
            "it has the last replica");
}

}  // namespace
}  // namespace coblob::daemon
