// Faults during and after widespread silence.
#include "scenario.h"
#include "simulator/cluster_operator.h"

namespace coblob::simulator {
namespace {

using RecoveryScenario = Scenario;

TEST_F(RecoveryScenario, CrashOfAlmostHalfTheHostsDelaysAWriteAtMostForTheLongLeases) {
  config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = 16;
  config_.node.expected_node_count = config_.initial_host_count;
  start_with_cached_value();
  cluster_->crash_daemon(get_daemon(first_backup_), CrashKind::kHost);
  for (size_t index = 0; index < 6; ++index) cluster_->crash_daemon(get_daemon(spares_[index]), CrashKind::kHost);
  const TrueTime crash_time = get_time();
  write_key(writer_);
  const Duration max_delay = config_.node.cluster.ownership_lease + config_.node.cluster.cache_lease + 100ms;
  EXPECT_LE((get_time() - crash_time) / 1ms, max_delay / 1ms);
}

TEST_F(RecoveryScenario, CrashOfMostHostsBlocksWritesUntilTheyAreDeclared) {
  config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = 16;
  config_.node.expected_node_count = config_.initial_host_count;
  start_with_cached_value();
  cluster_->crash_daemon(get_daemon(first_backup_), CrashKind::kHost);
  for (size_t index = 0; index < 8; ++index) cluster_->crash_daemon(get_daemon(spares_[index]), CrashKind::kHost);
  EXPECT_NE(start_write(writer_).wait_for_outcome().status, Status::kOk);
  ClusterOperator cluster_operator(*cluster_);
  const std::vector<HostIndex> missing_hosts = cluster_operator.find_missing_voters();
  EXPECT_EQ(missing_hosts.size(), 9);
  ASSERT_EQ(cluster_operator.declare_destroyed(get_daemon(writer_).get_host(), missing_hosts, /*is_forced=*/true),
            Status::kOk);
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), version);
}

// first_backup_ takes over kShard but cannot serve it: a backup has crashed and etcd is unreachable.
TEST_F(RecoveryScenario, RefusedRevalidationDoesNotBlockAnotherShardOfItsOwner) {
  config_.node.cluster.shard_count = 2;
  config_.node.rebalance_delay = 1h;
  config_.keys = {"a", "b", "c", "d", "e", "f"};
  start_cluster();
  const ShardId other_shard{1};
  cluster_->store_record(
      other_shard,
      cluster_->get_assignment(other_shard).update.record.make_successor({first_backup_, owner_, second_backup_}));
  run_for(5s);
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    write_key(writer_, {.key = key});
    read_version(reader_, {.key = key});
  }
  partition_nodes({reader_}, 4s);
  run_for(1s);
  set_etcd_reachable(false);
  cluster_->metadata.set_outage(get_daemon(reader_).get_host(), 0h);
  cluster_->crash_daemon(get_daemon(spares_[0]), CrashKind::kHost);
  change_members({first_backup_, spares_[0], second_backup_});
  run_for(60s);
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    if (cluster_->context.get_shard(key) == other_shard) read_version(reader_, {.key = key});
  }
  run_for(1s);
  EXPECT_TRUE(get_daemon(writer_).get_cache().has_lease(other_shard));
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(other_shard));
}

}  // namespace
}  // namespace coblob::simulator
