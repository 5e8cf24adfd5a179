// The deletion of the records of nodes that have left the cluster.
#include <gmock/gmock.h>

#include "loss_scenario.h"
#include "protocol/quorum/newest_records.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

class DepartedNodeScenario : public LossScenario {
 protected:
  static constexpr Duration kRetention = 8s;
  // Includes the expulsion and the end of the quorum lease.
  static constexpr Duration kDeletionDelay = 2 * kRetention;

  DepartedNodeScenario() { config_.node.departed_node_retention = kRetention; }

  const protocol::ClusterMap& get_map(NodeId node) { return get_daemon(node).get_node().get_context().map; }
  bool has_record(NodeId node) const { return cluster_->log_monitor.get_log().find_node(node) != nullptr; }

  // Returns the keys in etcd other than the entries and the shard records.
  std::vector<std::string> get_etcd_keys() {
    std::vector<std::string> keys;
    for (const auto& [key, state] : cluster_->metadata.get_data().get_keys()) {
      if (key.find("log/") == std::string::npos && key.find("shards/") == std::string::npos) keys.push_back(key);
    }
    return keys;
  }

  // The owner proposes spares_[1] as a member while etcd is down. Returns the epoch that the proposal would replace.
  Epoch propose_spare_without_etcd() {
    backfill_pages_ = &replace_second_backup();
    refuse_spare_requests({writer_, reader_, second_backup_, spares_[2], spares_[3]});
    run_for(2s);
    const Epoch epoch = get_record().epoch;
    set_etcd_reachable(false);
    partition_nodes({spares_[0]}, 1500ms);
    run_for(20s);
    return epoch;
  }

  // The proposed node crashes, and loses its records.
  void delete_node_of_failed_proposal() {
    const Epoch epoch = propose_spare_without_etcd();
    cluster_->crash_daemon(get_daemon(spares_[1]), CrashKind::kHost);
    set_etcd_reachable(true);
    run_for(kDeletionDelay);
    ASSERT_FALSE(has_record(spares_[1]));
    ASSERT_EQ(get_record().epoch, epoch);
  }

  MessageHold* backfill_pages_ = nullptr;
};

TEST_F(DepartedNodeScenario, StateDoesNotGrowWithTheNodesThatEverJoined) {
  constexpr HostIndex kJoinCount = 60;
  constexpr HostIndex kRunningCount = 9;
  config_.max_host_count = config_.failure_domain_count = kRunningCount + kJoinCount;
  config_.node.cluster.shard_count = 4;
  const Version version = start_with_cached_value();
  for (HostIndex host = 0; host < kJoinCount; ++host) {
    cluster_->start_daemon(kRunningCount + host);
    run_for(1s);
    Daemon& daemon = *cluster_->find_running_daemon(host);
    if (host % 3 == 0) {
      drain_nodes({daemon.get_id()});
    } else {
      cluster_->crash_daemon(daemon, host % 3 == 1 ? CrashKind::kHost : CrashKind::kProcess);
    }
    wait_until([&] { return cluster_->reports_full_replication(*cluster_->find_running_daemon(host + 1)); });
    if (host % 6 == 1) {
      run_for(1s);
      ASSERT_EQ(ClusterOperator(*cluster_).declare_destroyed(host + 1, {host}, /*is_forced=*/false), Status::kOk);
    }
  }
  run_for(2 * kDeletionDelay);

  // For each name the node record, the expulsion record and the allocation; the cluster, its version and the deletion
  // record, the head and the counter.
  EXPECT_THAT(get_etcd_keys(), testing::SizeIs(3 * kRunningCount + 5));
  for (Daemon* daemon : cluster_->get_running_daemons()) {
    EXPECT_EQ(daemon->get_status().nodes.size(), kRunningCount);
    EXPECT_THAT(get_map(daemon->get_id()).get_ended_nodes().to_vector(), testing::IsEmpty());
    EXPECT_TRUE(get_map(daemon->get_id()).has_ended(owner_));
  }
  const Future<ReadOutcome> read(cluster_->context);
  Client client(*cluster_, kJoinCount);
  client.read_key({}, read.get_callback());
  EXPECT_EQ(read.wait_for_outcome().version, version);
}

TEST_F(DepartedNodeScenario, RestartsUnderOneNameLeaveNoState) {
  start_cluster();
  NodeId node = spares_[0];
  for (int count = 0; count < 20; ++count) {
    // A silent predecessor gets a removal record.
    cluster_->crash_daemon(get_daemon(node), count % 2 == 0 ? CrashKind::kHost : CrashKind::kProcess);
    node = start_successor(node);
    run_for(3s);
  }
  run_for(2 * kDeletionDelay);
  EXPECT_THAT(get_etcd_keys(), testing::Each(testing::Not(testing::HasSubstr("removals/"))));
  EXPECT_THAT(get_map(owner_).get_ended_nodes().to_vector(), testing::IsEmpty());
  EXPECT_TRUE(get_daemon(node).get_status().quorum.has_quorum_lease);
}

TEST_F(DepartedNodeScenario, PausedNodeReturnsAsANewIncarnation) {
  start_with_cached_value();
  get_daemon(reader_).get_loop().pause_now(kDeletionDelay + 1s);
  run_for(kDeletionDelay);
  EXPECT_FALSE(has_record(reader_));
  const Version version = write_key(writer_);
  run_for(5s);
  Daemon* successor = cluster_->find_running_daemon(get_daemon(reader_).get_host());
  ASSERT_NE(successor, nullptr);
  EXPECT_GT(successor->get_id(), reader_);
  EXPECT_TRUE(successor->get_status().quorum.is_voter);
  expect_readable_version(successor->get_id(), version);
}

TEST_F(DepartedNodeScenario, NodeWithTheLastReplicaKeepsItsRecords) {
  const Version version = start_with_cached_value();
  stop_node(owner_);
  restart_node(first_backup_);
  restart_node(second_backup_);
  run_for(2 * kDeletionDelay);
  EXPECT_TRUE(has_record(owner_));
  EXPECT_EQ(read_status(), "unavailable");
  restart_from_saved_file(owner_);
  run_for(5s);
  expect_readable_version(reader_, version);
}

TEST_F(DepartedNodeScenario, RecordsOutlastTheQuorumLease) {
  config_.node.departed_node_retention = 100ms;
  start_with_cached_value();
  partition_nodes({reader_});
  cluster_->metadata.set_outage(get_daemon(reader_).get_host(), 1h);
  wait_until([&] { return !has_record(reader_); });
  EXPECT_FALSE(get_daemon(reader_).get_status().quorum.has_quorum_lease);
}

TEST_F(DepartedNodeScenario, NewNodeKeepsItsRecordsForOneNodeLease) {
  config_.node.departed_node_retention = 100ms;
  config_.max_host_count = config_.failure_domain_count = 10;
  start_cluster();
  const NodeId node = cluster_->start_daemon(9).get_id();
  wait_until([&] { return has_record(node); });
  partition_nodes({node}, 400ms);
  run_for(2s);
  EXPECT_EQ(cluster_->find_running_daemon(9)->get_id(), node);
}

TEST_F(DepartedNodeScenario, SavedFileOfADeletedNodeIsHarmless) {
  start_with_cached_value();
  stop_node(second_backup_);
  run_for(kDeletionDelay);
  ASSERT_FALSE(has_record(second_backup_));
  const Version version = write_key(writer_);
  const NodeId successor = restart_from_saved_file(second_backup_);
  run_for(5s);
  expect_readable_version(successor, version);
  EXPECT_FALSE(cluster_->has_saved_file(get_daemon(successor).get_host()));
}

TEST_F(DepartedNodeScenario, LateTransactionNamesNoDeletedNode) {
  config_.node.rebalance_delay = 1h;
  start_with_cached_value();
  std::vector<MetadataCall> calls;
  cluster_->metadata.set_failure_listener([&calls](const MetadataCall& call) { calls.push_back(call); });
  delete_node_of_failed_proposal();
  cluster_->metadata.set_failure_listener(nullptr);
  for (const MetadataCall& call : calls) cluster_->metadata.apply_call(call);
  run_for(2s);
  EXPECT_FALSE(protocol::get_shard_nodes(get_map(owner_)).contains(spares_[1]));
}

// A successor answers recoveries for only kMaxUnnamedIncarnations predecessors that no shard record names.
TEST_F(DepartedNodeScenario, LateTransactionNamesNoForgottenIncarnation) {
  config_.node.departed_node_retention = 1h;
  config_.node.rebalance_delay = 1h;
  const Version version = start_with_cached_value();
  std::vector<MetadataCall> calls;
  cluster_->metadata.set_failure_listener([&calls](const MetadataCall& call) { calls.push_back(call); });
  const Epoch epoch = propose_spare_without_etcd();
  cluster_->metadata.set_failure_listener(nullptr);
  set_etcd_reachable(true);
  NodeId spare = spares_[1];
  for (int count = 0; count < 12; ++count) {
    drain_nodes({spare});
    spare = start_successor(spare);
    run_for(200ms);
  }
  ASSERT_EQ(get_record().epoch, epoch);
  crash_node(owner_);
  crash_node(first_backup_);
  for (const MetadataCall& call : calls) cluster_->metadata.apply_call(call);
  backfill_pages_->stop_holding();
  run_for(30s);
  EXPECT_FALSE(protocol::get_shard_nodes(get_map(reader_)).contains(spares_[1]));
  expect_readable_version(reader_, version);
}

TEST_F(DepartedNodeScenario, LateRequestNamesNoDeletedNode) {
  config_.node.rebalance_delay = 1h;
  start_with_cached_value();
  MessageHold& requests = hold_messages<protocol::SwapRequest>(owner_, kAnyNode);
  delete_node_of_failed_proposal();
  requests.release_messages();
  run_for(2s);
  EXPECT_FALSE(protocol::get_shard_nodes(get_map(owner_)).contains(spares_[1]));
}

TEST_F(DepartedNodeScenario, DaemonWithAnOlderIdThanADeletedNodeGetsAnother) {
  config_.max_host_count = config_.failure_domain_count = 11;
  start_cluster();
  Daemon& paused_daemon = cluster_->start_daemon(9);
  paused_daemon.get_loop().pause_now(2 * kDeletionDelay);
  const NodeId later_node = cluster_->start_daemon(10).get_id();
  run_for(1s);
  crash_node(later_node);
  run_for(2 * kDeletionDelay + 5s);
  EXPECT_GT(cluster_->find_running_daemon(9)->get_id(), later_node);
  EXPECT_TRUE(cluster_->find_running_daemon(9)->get_status().quorum.has_quorum_lease);
}

TEST_F(DepartedNodeScenario, RepairOfEtcdRestoresNoDeletedRecord) {
  const Version version = start_with_cached_value();
  const EtcdData snapshot = cluster_->metadata.get_data();
  crash_node(spares_[0]);
  run_for(kDeletionDelay);
  cluster_->has_wrong_metadata = true;
  cluster_->metadata.replace_data(snapshot);
  run_for(5s);
  ASSERT_EQ(ClusterOperator(*cluster_).repair_etcd(get_daemon(owner_).get_host(), {}), Status::kOk);
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->find_node(spares_[0]), nullptr);
  const NodeId successor = start_successor(spares_[0]);
  run_for(5s);
  expect_readable_version(successor, version);
}

}  // namespace
}  // namespace coblob::simulator
