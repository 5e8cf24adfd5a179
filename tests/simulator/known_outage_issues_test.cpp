// The open bugs of docs/known-issues.md that cause outages. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "etcd_error_scenario.h"

namespace coblob::simulator {
namespace {

class KnownOutageScenario : public EtcdErrorScenario {
 protected:
  void set_node_count(uint32_t node_count) {
    config_.initial_host_count = config_.node.expected_node_count = node_count;
  }

  bool is_running(NodeId node) { return get_daemon(node).is_running(); }

  bool is_write_successful(NodeId node, const ClientWrite& request = {}) {
    return start_write(node, request).wait_for_outcome().status == Status::kOk;
  }

  // Returns the four nodes of a cluster of seven that are not members of the shard.
  std::vector<NodeId> start_seven_nodes() {
    set_node_count(7);
    start_with_cached_value();
    return {writer_, reader_, spares_.at(0), spares_.at(1)};
  }

  void start_drains(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster_->drain_daemon(get_daemon(node));
  }
};

// A drained node waits only 1 s for etcd to store its stop, and then exits as a voter.
TEST_F(KnownOutageScenario, ShortEtcdOutageInAScaleInEndsTheQuorum) {
  const std::vector<NodeId> nodes = start_seven_nodes();
  start_drains(nodes);
  run_for(500ms);
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) cluster_->metadata.set_outage(host, 2500ms);
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_write_successful(owner_)), "is_write_successful");
}

// A drain with fewer than three available targets ends at once instead of after drain_timeout.
TEST_F(KnownOutageScenario, ShortPauseOfARemainingNodeEndsADrain) {
  start_seven_nodes();
  get_daemon(spares_[1]).get_loop().pause_now(4500ms);
  run_for(1500ms);
  const std::vector<NodeId> members = get_record().get_nodes();
  start_drains(members);
  start_drains({writer_});
  const auto has_exited = [this](NodeId node) { return !is_running(node); };
  wait_until([&] { return std::ranges::any_of(members, has_exited); });
  const bool has_exited_member = std::ranges::any_of(get_record().get_nodes(), has_exited);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_exited_member), "has_exited_member");
}

// Each expulsion is planned for four voters, and neither transaction conflicts with the other.
TEST_F(KnownOutageScenario, LateExpulsionsLeaveTwoVoters) {
  set_node_count(5);
  start_with_cached_value();
  drain_nodes({writer_});
  run_for(2s);
  ASSERT_EQ(get_status(owner_).quorum.voter_count, 4);
  std::vector<MetadataCall> calls;
  cluster_->metadata.set_failure_listener([&calls](const MetadataCall& call) { calls.push_back(call); });
  set_etcd_reachable(false);
  get_daemon(reader_).get_loop().pause_now(4s);
  run_for(6s);
  get_daemon(second_backup_).get_loop().pause_now(20s);
  run_for(5s);
  cluster_->metadata.set_failure_listener(nullptr);
  for (const MetadataCall& call : calls) cluster_->metadata.apply_call(call);
  set_etcd_reachable(true);
  uint32_t min_voter_count = 4;
  for (const TrueTime end_time = get_time() + 6s; get_time() < end_time; run_for(1ms))
    min_voter_count = std::min(min_voter_count, get_status(owner_).quorum.voter_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_voter_count, 3), "min_voter_count");
}

// A drain has a deadline for the writes of its workers, but none for those of its children.
TEST_F(KnownOutageScenario, WriteOfAChildDelaysTheStopOfItsParent) {
  set_node_count(5);
  config_.child_count = 1;
  start_with_cached_value();
  drain_nodes({writer_, reader_});
  ChildDaemon& child = cluster_->start_child(cluster_->get_child_hosts().front());
  child.forced_parent_host = get_host(owner_);
  wait_until([&] { return child.get_cache().has_lease(kShard); });
  drain_nodes({second_backup_});
  Client client(*cluster_, child.get_host());
  const Future<WriteOutcome> write(cluster_->context);
  client.write_key({.timeout = 300s}, write.get_callback());
  run_for(1s);
  ASSERT_FALSE(write.is_ready());
  start_drains({owner_});
  run_for(config_.node.drain_timeout + 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_running(owner_)), "is_running");
}

// The daemon at the new address neither succeeds the earlier one as a voter nor stores its removal.
TEST_F(KnownOutageScenario, EarlierDaemonOfAMovedDiskCannotBeDeclared) {
  set_node_count(5);
  config_.node.persistence.is_enabled = true;
  start_with_cached_value();
  drain_nodes({writer_, reader_});
  write_key(owner_, {.is_durable = true});
  run_for(3s);
  crash_hosts(*cluster_, get_running_hosts(*cluster_), CrashKind::kProcess);
  const HostIndex former_host = get_host(second_backup_);
  const HostIndex host = config_.initial_host_count;
  std::swap(cluster_->get_disk(host), cluster_->get_disk(former_host));
  start_successor(owner_);
  start_successor(first_backup_);
  cluster_->start_daemon(host, former_host);
  run_for(15s);
  if (!get_status(owner_).quorum.has_quorum_lease) {
    ClusterOperator(*cluster_).declare_destroyed(get_host(owner_), {former_host}, /*is_forced=*/true);
    run_for(15s);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_status(owner_).quorum.has_quorum_lease), "has_quorum_lease");
}

// The acceptance of a loss proposes nothing with fewer than two available nodes, and reports no error.
TEST_F(KnownOutageScenario, OneSavedFileCannotBeOpened) {
  set_node_count(5);
  start_with_cached_value();
  drain_nodes({writer_, reader_});
  run_for(3s);
  drain_nodes({owner_, first_backup_, second_backup_});
  load_wrong_data({});
  const std::vector<std::string> absent_names = get_host_names({get_host(first_backup_), get_host(second_backup_)});
  start_successor(owner_);
  run_for(2s);
  cluster_->log_monitor.discard_missing_entries(get_log(owner_));
  ASSERT_EQ(repair_etcd(owner_, {.is_forced = true, .absent_names = absent_names}), Status::kOk);
  run_for(15s);
  ASSERT_EQ(get_status(owner_).lost_shard_count, 1);
  const auto is_recovered = [this] {
    Daemon& daemon = get_running_daemon(owner_);
    return daemon.get_node().accept_data_loss(daemon.read_clock()).get_status() == Status::kOk &&
           daemon.get_status().lost_shard_count == 0;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_->context.poll_until(is_recovered, 30s)), "is_recovered");
}

// A repair cannot fetch the longer log of a waiting daemon.
TEST_F(KnownOutageScenario, RepairAfterAFullStopNeedsAnotherNode) {
  set_node_count(5);
  start_with_cached_value();
  stop_node(owner_);
  run_for(1s);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  load_wrong_data({});
  start_stopped_hosts(*cluster_);
  run_for(2s);
  ClusterOperator command(*cluster_);
  const Status status = command.repair_etcd(get_host(owner_));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, Status::kOk) << command.get_last_output(), "has a longer record log");
}

// A voter leaves its branch only for one that has taken effect.
TEST_F(KnownOutageScenario, BranchesWithoutAQuorumDivideTheVoters) {
  set_node_count(6);
  start_monitored_cluster();
  const std::vector<std::vector<NodeId>> groups{
      {owner_, first_backup_}, {second_backup_, writer_}, {reader_, spares_.at(0)}};
  const EtcdData snapshot = cluster_->metadata.get_data();
  set_etcd_reachable(false);
  for (const std::vector<NodeId>& group : groups) partition_nodes(group);
  for (const std::vector<NodeId>& group : groups) {
    load_wrong_data(snapshot);
    forge_records(kShard, {owner_, second_backup_, first_backup_}, 1);
    set_outages(group, {});
    run_for(15s);
    set_outages(group, 1h);
    run_for(4s);
  }
  cluster_->network.restore_links();
  set_etcd_reachable(true);
  run_for(15s);
  ClusterOperator(*cluster_).repair_etcd_from_longest_log(get_host(owner_));
  run_for(15s);
  crash_node(owner_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_write_successful(writer_)), "is_write_successful");
}

// A real etcd slows down further with each request. The simulated one does not, so these tests count requests.
class KnownEtcdLoadScenario : public KnownOutageScenario {
 protected:
  static constexpr HostIndex kHostCount = 30;

  void SetUp() override {
    config_.max_host_count = kHostCount;
    set_node_count(kHostCount);
    config_.failure_domain_count = 3;
    config_.node.cluster.shard_count = 2 * kHostCount;
    config_.node.rebalance_delay = 1h;
    start_cluster();
    for (HostIndex host = 1; host < kHostCount; host += config_.failure_domain_count) domain_hosts_.push_back(host);
  }

  uint64_t get_transaction_count() { return cluster_->metadata.get_usage().transaction_count; }
  uint32_t get_voter_count() { return cluster_->find_running_daemon(0)->get_status().quorum.voter_count; }

  std::vector<HostIndex> domain_hosts_;
};

// A proposer without an answer asks another proxy every 125 ms, and each proxy sends its own copy.
TEST_F(KnownEtcdLoadScenario, ReadmissionsMultiplyTheRequestsToAStalledEtcd) {
  constexpr Duration kPartitionDuration = 8s;
  constexpr Duration kStallDuration = 4s;
  separate_hosts(*cluster_, domain_hosts_, kPartitionDuration);
  for (const HostIndex host : domain_hosts_) cluster_->metadata.set_outage(host, kPartitionDuration);
  run_for(kPartitionDuration - 1ms);
  ASSERT_EQ(get_voter_count(), kHostCount - domain_hosts_.size());
  size_t append_count = 0;
  cluster_->metadata.set_failure_listener([&append_count](const MetadataCall& call) {
    append_count += std::ranges::any_of(call.make_transaction(1).on_success, [](const MetadataOperation& operation) {
      return operation.type == MetadataOperation::Type::kPut;
    });
  });
  for (HostIndex host = 0; host < kHostCount; ++host) cluster_->metadata.set_outage(host, kStallDuration);
  run_for(kStallDuration);
  cluster_->metadata.set_failure_listener(nullptr);
  ASSERT_TRUE(cluster_->context.poll_until([this] { return get_voter_count() == kHostCount; }, 30s));
  // One per second for each readmission.
  const size_t max_append_count = domain_hosts_.size() * (kStallDuration / 1s);
  fmt::print("{} appends\n", append_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(append_count, max_append_count), "append_count");
}

// After 125 ms without a new entry, each proposer leaves the batch of the root and sends its own transactions.
TEST_F(KnownEtcdLoadScenario, LateAnswersEndTheBatchingOfAFailover) {
  constexpr uint64_t kMaxTransactionCount = 100;
  cluster_->context.rates.max_metadata_delay = 500ms;
  const uint64_t first_count = get_transaction_count();
  crash_hosts(*cluster_, domain_hosts_, CrashKind::kHost);
  ASSERT_TRUE(cluster_->context.poll_until(
      [this] { return cluster_->reports_full_replication(*cluster_->find_running_daemon(0)); }, 60s));
  const uint64_t transaction_count = get_transaction_count() - first_count;
  fmt::print("{} transactions\n", transaction_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(transaction_count, kMaxTransactionCount), "transaction_count");
}

}  // namespace
}  // namespace coblob::simulator
