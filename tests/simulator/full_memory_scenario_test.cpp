// Failures in a cluster whose remaining nodes have no memory for three copies.
#include <gtest/gtest-spi.h>

#include "scenario.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

struct FullClusterCase {
  uint32_t node_count = 0;
  uint32_t fill_percent = 0;
  std::array<HostIndex, 2> failed_hosts{};
  CrashKind crash_kind = CrashKind::kProcess;
  bool has_memory_for_second_copies = false;
};

class FullMemoryScenario : public testing::TestWithParam<FullClusterCase> {
 protected:
  static constexpr KeyIndex kKeyCount = 1500;
  static constexpr uint32_t kValueSize = 676;
  static constexpr uint64_t kBlobBytes = 1000;  // With its key and overhead.

  static SimulationConfig make_config() {
    SimulationConfig config;
    config.initial_host_count = config.max_host_count = config.failure_domain_count = GetParam().node_count;
    config.node.expected_node_count = GetParam().node_count;
    config.node.replica_bytes =
        protocol::kReplicaCount * kKeyCount * kBlobBytes * 100 / GetParam().fill_percent / GetParam().node_count;
    config.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config.keys.push_back(fmt::format("{:04}", key));
    return config;
  }

  void SetUp() override {
    for (HostIndex host = 0; host < GetParam().node_count; ++host) cluster_.start_daemon(host);
    recovery_.wait_for_full_replication();
    for (KeyIndex key = 0; key < kKeyCount; ++key) {
      const Future<WriteOutcome> write(cluster_.context);
      client_.write_key({.key = key, .value_size = kValueSize}, write.get_callback());
      if (write.wait_for_outcome().status == Status::kOk) stored_keys_.push_back(key);
    }
    ASSERT_GT(stored_keys_.size(), kKeyCount * 95 / 100);
    // The backups learn of the last commits.
    cluster_.context.run_for(1s);
    for (const HostIndex host : GetParam().failed_hosts)
      cluster_.crash_daemon(*cluster_.find_running_daemon(host), GetParam().crash_kind);
    cluster_.context.run_for(5s);
  }

  void TearDown() override {
    cluster_.checker.check_histories();
    EXPECT_EQ(cluster_.context.get_violation().value_or(Violation()).description, "");
  }

  // Returns how many blobs of each shard the running nodes hold together.
  std::map<ShardId, size_t> count_stored_copies() {
    std::map<ShardId, size_t> counts;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      for (const protocol::SavedReplica& replica : daemon->get_node().export_state(daemon->read_clock()).replicas) {
        if (replica.blobs.empty()) continue;
        counts[cluster_.context.get_shard(cluster_.context.get_key_index(replica.blobs.front().key))] +=
            replica.blobs.size();
      }
    }
    return counts;
  }

  Cluster cluster_{make_config(), TraceSink()};
  RecoveryChecks recovery_{cluster_};
  Client client_{cluster_, 0};
  std::vector<KeyIndex> stored_keys_;
};

using ShardSizeScenario = Scenario;

// The two remaining members cannot commit the overwrite, so a spare that refused its size would do so forever.
TEST_F(ShardSizeScenario, UncommittedOverwriteDoesNotEnlargeTheShard) {
  start_cluster();
  write_key(writer_, {.value_size = 1000});
  run_for(1s);
  const uint64_t stored_bytes = get_daemon(owner_).get_status().replica_bytes;
  uint64_t max_requested_bytes = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* request = std::get_if<protocol::SpareRequest>(&routed.message))
      max_requested_bytes = std::max(max_requested_bytes, request->shard_bytes);
    return false;
  });
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  const Future<WriteOutcome> write = start_write(writer_, {.value_size = 1000});
  appends.wait_for_message();
  crash_node(second_backup_);
  finish_write(write);
  EXPECT_EQ(max_requested_bytes, stored_bytes);
}

TEST_P(FullMemoryScenario, AllBlobsStayReadable) {
  std::map<ShardId, size_t> blob_counts;
  for (const KeyIndex key : stored_keys_) {
    const Future<ReadOutcome> read(cluster_.context);
    client_.read_key({.key = key}, read.get_callback());
    ASSERT_STREQ(get_status_name(read.wait_for_outcome().status), "ok") << "key " << key;
    ++blob_counts[cluster_.context.get_shard(key)];
  }
  for (Daemon* daemon : cluster_.get_running_daemons())
    EXPECT_LE(daemon->get_status().replica_bytes, cluster_.context.config.node.replica_bytes * 9 / 8);
  if (!GetParam().has_memory_for_second_copies) return;
  for (const auto& [shard, copy_count] : count_stored_copies())
    EXPECT_GE(copy_count, 2 * blob_counts[shard]) << "shard " << shard;
}

TEST_P(FullMemoryScenario, ReplicationReturnsWithTheNodes) {
  for (const HostIndex host : GetParam().failed_hosts) {
    cluster_.start_daemon(host);
    cluster_.context.run_for(3s);
  }
  recovery_.wait_for_full_replication();
}

INSTANTIATE_TEST_SUITE_P(TwoCrashes, FullMemoryScenario,
                         testing::Values(FullClusterCase{5, 80, {3, 4}, CrashKind::kProcess, true},
                                         FullClusterCase{5, 80, {2, 4}, CrashKind::kProcess, true},
                                         FullClusterCase{5, 80, {2, 4}, CrashKind::kHost, true},
                                         FullClusterCase{5, 96, {3, 4}, CrashKind::kProcess, false},
                                         FullClusterCase{4, 96, {1, 2}, CrashKind::kProcess, false}));

// A known issue of the README.
using FullMemoryIssue = FullMemoryScenario;

TEST_P(FullMemoryIssue, DeletesFreeTheMemoryForARepair) {
  int refused_delete_count = 0;
  for (const KeyIndex key : std::span(stored_keys_).first(20)) {
    const Future<WriteOutcome> write(cluster_.context);
    client_.write_key({.key = key, .value_size = std::nullopt}, write.get_callback());
    if (write.wait_for_outcome().status != Status::kOk) ++refused_delete_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_delete_count, 0), "refused_delete_count");
}

INSTANTIATE_TEST_SUITE_P(TwoCrashes, FullMemoryIssue, testing::Values(FullClusterCase{5, 80, {3, 4}}));

}  // namespace
}  // namespace coblob::simulator
