// Failovers that must end within a few node leases although a member lacks etcd, the data or the list of sharers.
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class StalledFailoverScenario : public Scenario {
 protected:
  void SetUp() override { start_with_cached_value(); }

  void disconnect_etcd(NodeId node) { cluster_->metadata.set_outage(get_daemon(node).get_host(), 1h); }

  void expect_write_within(Duration max_delay) {
    const TrueTime start_time = get_time();
    write_key(writer_);
    EXPECT_LE((get_time() - start_time) / 1ms, max_delay / 1ms);
  }

  void expect_full_replication() {
    EXPECT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 5s));
  }
};

TEST_F(StalledFailoverScenario, OwnerWithoutEtcdReplacesACrashedBackup) {
  disconnect_etcd(owner_);
  crash_node(first_backup_);
  expect_write_within(2 * config_.node.node_lease);
  expect_full_replication();
}

TEST_F(StalledFailoverScenario, PeerStoresTheRecordIfNoRootReachesEtcd) {
  disconnect_etcd(owner_);
  disconnect_etcd(second_backup_);
  const std::vector<NodeId> roots = get_daemon(owner_).get_node().get_context().map.get_root_candidates();
  for (size_t rank = 0; rank < 3; ++rank) disconnect_etcd(roots[rank]);
  crash_node(first_backup_);
  write_key(writer_);
  expect_full_replication();
}

TEST_F(StalledFailoverScenario, BackupsWithoutEtcdReplaceACrashedOwner) {
  disconnect_etcd(first_backup_);
  disconnect_etcd(second_backup_);
  crash_node(owner_);
  expect_write_within(4 * config_.node.node_lease);
  expect_full_replication();
}

TEST_F(StalledFailoverScenario, JoinerWithoutAListAwaitsOnlyTheLapses) {
  store_members_silently({owner_, first_backup_, spares_[0]});
  crash_node(owner_);
  crash_node(first_backup_);
  expect_write_within(3 * config_.node.node_lease);
}

TEST_F(StalledFailoverScenario, JoinerWithoutAListAwaitsTheWorkersOfAReplacedDaemon) {
  hold_messages<Heartbeat>(owner_, spares_[0]);
  change_members({owner_, first_backup_, spares_[0]});
  restart_node(reader_);
  run_for(50ms);
  change_members({spares_[0], first_backup_, spares_[1]});
  write_key(spares_[0]);
}

TEST_F(StalledFailoverScenario, IncompleteOwnerHandsOverToACompleteBackup) {
  hold_messages<BackfillPage>(kAnyNode, kAnyNode);
  change_members({owner_, first_backup_, spares_[0]});
  run_for(100ms);
  crash_node(owner_);
  change_members({spares_[0], first_backup_, spares_[1]});
  expect_write_within(2 * config_.node.node_lease);
}

using UnannouncedDrainScenario = Scenario;

TEST_F(UnannouncedDrainScenario, DrainWithoutEtcdEnds) {
  config_.node.cluster.shard_count = 64;
  start_cluster();
  cluster_->metadata.set_outage(get_daemon(owner_).get_host(), 1h);
  cluster_->drain_daemon(get_daemon(owner_));
  run_for(2 * config_.node.drain_timeout);
  EXPECT_FALSE(get_daemon(owner_).is_running());
}

}  // namespace
}  // namespace coblob::simulator
