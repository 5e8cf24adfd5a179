// How moves, drains and restarts treat the disk copies of a shard.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"
#include "simulator/host_control.h"
#include "simulator/redundancy_monitor.h"

namespace coblob::simulator {
namespace {

using testing::HasSubstr;

class DiskPlacementScenario : public LossScenario {
 protected:
  static constexpr ClientWrite kDurablePut{.is_durable = true};
  static constexpr KeyIndex kKeyCount = 24;

  DiskPlacementScenario() {
    config_.node.persistence = {.is_enabled = true, .segment_bytes = 64'000};
    config_.node.max_backfill_page_bytes = 1;
    config_.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{}", key));
  }

  void start_filled_cluster() {
    start_cluster();
    start_redundancy_monitor(*cluster_);
    fill_shard();
  }

  void fill_shard() {
    // A page of a checkpoint has one such value, and fills a batch.
    for (KeyIndex key = 1; key < kKeyCount; ++key) write_key(writer_, {.key = key, .value_size = 33'000});
    write_key(writer_, {.is_durable = config_.node.persistence.is_enabled});
  }

  // A checkpoint then takes over twice drain_timeout, and no batch waits for max_lag.
  static void slow_down_disk(Daemon& daemon) { daemon.log_disk_delay = 1s; }

  std::vector<NodeId> get_other_nodes() {
    std::vector<NodeId> nodes;
    for (const Daemon* daemon : cluster_->get_running_daemons()) {
      if (!get_record().has_member(daemon->get_id())) nodes.push_back(daemon->get_id());
    }
    return nodes;
  }

  int count_members_with_persistence() {
    return static_cast<int>(std::ranges::count_if(
        get_record().get_nodes(), [&](NodeId node) { return get_daemon(node).get_status().persistence.is_enabled; }));
  }

  // Follows the steps of a rolling restart for one node, and returns its successor.
  NodeId restart_with_persistence(NodeId node, bool is_enabled) {
    wait_until([&] { return get_record().is_fully_replicated(); });
    cluster_->drain_daemon(get_daemon(node), protocol::DrainPurpose::kRestart);
    cluster_->set_persistence(get_daemon(node).get_host(), is_enabled);
    const NodeId successor = restart_from_saved_file(node);
    run_for(2s);
    return successor;
  }

  void disable_persistence_of_other_nodes() {
    // The balancer can move the shard meanwhile.
    for (bool has_restarted = true; std::exchange(has_restarted, false);) {
      for (const NodeId node : get_other_nodes()) {
        if (get_record().has_member(node) || !get_daemon(node).get_status().persistence.is_enabled) continue;
        restart_with_persistence(node, false);
        has_restarted = true;
      }
    }
    ASSERT_EQ(count_members_with_persistence(), 3);
    owner_ = get_record().get_owner();
    second_backup_ = get_record().members.back().node;
  }

  // Expects that each put until condition holds takes less than a write of a slow disk.
  void write_until(const std::function<bool()>& condition) {
    for (const TrueTime deadline = get_time() + 200s; !condition() && !HasFailure(); run_for(100ms)) {
      ASSERT_LT(get_time(), deadline);
      const TrueTime start_time = get_time();
      write_key(writer_);
      ASSERT_LT(get_time() - start_time, 900ms);
    }
  }
};

TEST_F(DiskPlacementScenario, DiskCountsAsFailingAfterAStallUntilItHasItsCheckpoints) {
  start_filled_cluster();
  Daemon& joiner = get_daemon(spares_[0]);
  joiner.log_disk_delay = config_.node.persistence.max_lag + 1s;
  change_members({owner_, first_backup_, spares_[0]});
  wait_until([&] { return get_record().is_fully_replicated(); });
  slow_down_disk(joiner);
  run_for(8s);
  ASSERT_EQ(joiner.get_status().persistence.unlogged_replica_count, 1U);
  EXPECT_THAT(joiner.get_status().persistence.failure, HasSubstr("stalled"));
  write_key(writer_, kDurablePut);
  wait_until([&] { return joiner.get_status().persistence.failure.empty(); });
  EXPECT_EQ(joiner.get_status().persistence.unlogged_replica_count, 0U);
}

TEST_F(DiskPlacementScenario, DurableWriteWaitsForAPendingMemberOfAFullyReplicatedShard) {
  start_cluster();
  fill_shard();
  Daemon& joiner = get_daemon(spares_[0]);
  joiner.log_disk_delay = 200ms;
  // As after a report of a stall that has ended before the joiner was complete.
  change_members({owner_, first_backup_, spares_[0]});
  run_for(1s);
  ASSERT_EQ(joiner.get_status().persistence.unlogged_replica_count, 1U);
  protocol::ShardRecord record = get_record().make_successor(get_record().get_nodes());
  record.clear_history();
  store_record(record);
  write_key(writer_, kDurablePut);
  EXPECT_EQ(joiner.get_status().persistence.unlogged_replica_count, 0U);
}

TEST_F(DiskPlacementScenario, WritesContinueWhileAllMembersDrainToSlowDisks) {
  start_filled_cluster();
  for (const NodeId node : get_other_nodes()) slow_down_disk(get_daemon(node));
  const std::vector<NodeId> members = get_record().get_nodes();
  for (const NodeId node : members) cluster_->drain_daemon(get_daemon(node));
  write_until(
      [&] { return std::ranges::none_of(members, [&](NodeId node) { return get_daemon(node).is_running(); }); });
  EXPECT_TRUE(get_record().is_fully_replicated());
  for (const NodeId node : members) EXPECT_FALSE(cluster_->has_saved_file(get_daemon(node).get_host()));
}

TEST_F(DiskPlacementScenario, DrainSkipsASpareWhoseDiskIsFailing) {
  start_filled_cluster();
  for (const NodeId node : get_other_nodes()) get_daemon(node).is_log_disk_failing = node != writer_ && node != reader_;
  // Each node logs the new record.
  change_members(get_record().get_nodes());
  run_for(2s);
  drain_nodes({first_backup_, second_backup_});
  EXPECT_THAT(get_record().get_nodes(), testing::UnorderedElementsAre(owner_, writer_, reader_));
}

TEST_F(DiskPlacementScenario, WeakBackupWithTheLastWorkingDiskStays) {
  start_filled_cluster();
  get_daemon(owner_).is_log_disk_failing = get_daemon(first_backup_).is_log_disk_failing = true;
  write_key(writer_);
  run_for(2s);
  deliver_message(*cluster_, {reader_, owner_, protocol::MoveProposal{kShard, get_record().epoch, second_backup_}});
  run_for(2s);
  EXPECT_TRUE(get_record().has_member(second_backup_));
}

TEST_F(DiskPlacementScenario, NodesWithoutPersistenceTakeNoDiskCopyInADrain) {
  start_filled_cluster();
  disable_persistence_of_other_nodes();
  const protocol::NodeStatus status = get_daemon(second_backup_).get_status();
  EXPECT_EQ(status.nodes_without_persistence.size(), 6U);
  EXPECT_FALSE(status.is_safe_to_stop);
  EXPECT_THAT(status.stop_consequence, HasSubstr("disk log"));
  drain_nodes({second_backup_});
  EXPECT_TRUE(cluster_->has_saved_file(get_daemon(second_backup_).get_host()));
  // The repair takes a node without persistence, until the stopped one returns.
  run_for(60s);
  EXPECT_FALSE(get_record().is_fully_replicated());
  write_key(owner_, kDurablePut);
  start_successor(second_backup_);
  wait_until([&] { return get_record().is_fully_replicated(); });
  EXPECT_EQ(count_members_with_persistence(), 3);
}

TEST_F(DiskPlacementScenario, DrainKeepsASecondFailureDomainThatOnlyANodeWithoutPersistenceOffers) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  config_.max_host_count = 6;
  config_.failure_domain_count = 2;
  config_.hosts_without_persistence = {5};
  start_cluster();
  start_redundancy_monitor(*cluster_);
  write_key(writer_);
  cluster_->start_daemon(5);
  run_for(10s);
  stop_hosts(*cluster_, {1});
  run_for(10s);
  EXPECT_THAT(cluster_->find_running_daemon(3)->get_status().stop_consequence, HasSubstr("second failure domain"));
  stop_hosts(*cluster_, {3});
  run_for(60s);
  EXPECT_THAT(get_member_hosts(*cluster_, kShard), testing::Contains(5));
  const Epoch epoch = get_record().epoch;
  write_key(get_record().get_owner());
  run_for(60s);
  EXPECT_EQ(get_record().epoch, epoch);
  cluster_->start_daemon(3);
  wait_until([&] { return get_record().is_fully_replicated(); });
  EXPECT_THAT(get_member_hosts(*cluster_, kShard), testing::Contains(3));
}

TEST_F(DiskPlacementScenario, OwnerWithoutPersistenceAwaitsTheCheckpointsOfTheJoiners) {
  start_filled_cluster();
  const NodeId owner = restart_with_persistence(owner_, false);
  wait_until([&] { return get_record().is_fully_replicated() && get_record().has_member(owner); });
  std::vector<NodeId> members = get_record().get_nodes();
  std::erase(members, owner);
  slow_down_disk(get_daemon(spares_[0]));
  change_members({owner, members[0], spares_[0]});
  run_for(10s);
  EXPECT_FALSE(get_record().is_fully_replicated());
  wait_until([&] { return get_record().is_fully_replicated(); });
  EXPECT_EQ(get_daemon(spares_[0]).get_status().persistence.unlogged_replica_count, 0U);
}

// The maintenance of a dataset continues after invalid_argument.
TEST_F(DiskPlacementScenario, SyncBesideANodeWithoutPersistenceAwaitsTheOtherDisks) {
  start_filled_cluster();
  const NodeId node = restart_with_persistence(owner_, false);
  wait_until([&] { return get_record().is_fully_replicated() && get_record().has_member(node); });
  std::vector<NodeId> members = get_record().get_nodes();
  std::erase(members, node);
  for (const bool is_owner : {true, false}) {
    change_members(is_owner ? std::vector{node, members[0], members[1]} : std::vector{members[0], members[1], node});
    run_for(3s);
    for (const NodeId member : members) slow_down_disk(get_daemon(member));
    write_key(writer_);
    ASSERT_EQ(get_record().get_owner() == node, is_owner);
    const TrueTime start_time = get_time();
    const Future<ListOutcome> sync(cluster_->context);
    get_daemon(is_owner ? members[0] : node)
        .submit_list({.limit = 1, .timeout = 10s, .is_sync = {true}}, sync.get_callback());
    EXPECT_EQ(sync.wait_for_outcome().status, Status::kInvalidArgument);
    EXPECT_GT(get_time() - start_time, 900ms) << "is_owner " << is_owner;
  }
}

TEST_F(DiskPlacementScenario, NewOwnerReplacesTheDiskCopyOfAMemberThatItHasNeverHeard) {
  start_filled_cluster();
  const NodeId diskless_node = restart_with_persistence(spares_[0], false);
  MessageHold& pages = hold_messages<protocol::BackfillPage>(kAnyNode, diskless_node);
  change_members({owner_, first_backup_, diskless_node});
  partition_nodes({second_backup_});
  drain_nodes({spares_[1]});
  const NodeId new_owner = start_successor(spares_[1]);
  run_for(2s);
  change_members({owner_, new_owner, diskless_node});
  run_for(1s);
  change_members({new_owner, owner_, diskless_node});
  run_for(1s);
  pages.stop_holding();
  wait_until([&] { return get_record().is_fully_replicated(); });
  EXPECT_EQ(count_members_with_persistence(), 3);
}

// A known issue: the only node of the second failure domain has no persistence, so the repair gives up a disk copy. The
// owner neither accepts that, nor gives up the domain for a spare with a disk.
TEST_F(DiskPlacementScenario, ShardStaysUnderReplicatedBetweenADiskCopyAndAFailureDomain) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  config_.max_host_count = 6;
  config_.failure_domain_count = 2;
  config_.hosts_without_persistence = {5};
  start_cluster();
  stop_hosts(*cluster_, {1, 3});
  wait_until([&] { return get_record().is_fully_replicated(); });
  cluster_->start_daemon(5);
  run_for(5s);
  const NodeId backup = get_record().members.back().node;
  partition_nodes({backup}, 10s);
  run_for(70s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_record().is_fully_replicated()), "is_fully_replicated");
}

TEST_F(DiskPlacementScenario, StopIsUnsafeWithTheLastWorkingDisk) {
  start_filled_cluster();
  EXPECT_TRUE(get_daemon(second_backup_).get_status().is_safe_to_stop);
  get_daemon(owner_).is_log_disk_failing = get_daemon(first_backup_).is_log_disk_failing = true;
  write_key(writer_, kDurablePut);
  run_for(2s);
  EXPECT_FALSE(get_daemon(second_backup_).get_status().is_safe_to_stop);
  EXPECT_TRUE(get_daemon(owner_).get_status().is_safe_to_stop);
}

TEST_F(DiskPlacementScenario, HandoverAvoidsAMemberWithoutItsCheckpoint) {
  config_.node.persistence.is_enabled = false;
  start_filled_cluster();
  const NodeId joiner = restart_with_persistence(spares_[0], true);
  slow_down_disk(get_daemon(joiner));
  change_members({owner_, first_backup_, joiner});
  wait_until([&] { return get_record().is_fully_replicated(); });
  run_for(1s);
  deliver_message(*cluster_, {reader_, owner_, protocol::MoveProposal{kShard, get_record().epoch, owner_, joiner}});
  run_for(2s);
  EXPECT_EQ(get_record().get_owner(), owner_);
  // The other backup is weaker, which would decide between equal ones.
  get_daemon(first_backup_).cpu_loss = 0.25;
  run_for(5s);
  cluster_->drain_daemon(get_daemon(owner_), protocol::DrainPurpose::kRestart);
  write_until([&] { return !get_daemon(owner_).is_running(); });
  EXPECT_EQ(get_daemon(joiner).get_status().persistence.unlogged_replica_count, 1U);
}

TEST_F(DiskPlacementScenario, AllNodesKnowThatAShardAwaitsItsFirstCheckpoint) {
  start_filled_cluster();
  const std::vector<HostIndex> hosts = get_running_hosts(*cluster_);
  stop_hosts(*cluster_, hosts);
  for (const HostIndex host : hosts) slow_down_disk(cluster_->start_daemon(host));
  int ready_count = 0;
  for (int count = 0; count < 400; ++count, run_for(100ms)) {
    Daemon& daemon = *cluster_->find_running_daemon(hosts[count % hosts.size()]);
    const protocol::NodeStatus status = daemon.get_status();
    if (status.leased_shard_count == 0 || status.read_only_shard_count + status.unlogged_shard_count > 0) continue;
    ++ready_count;
    ASSERT_EQ(start_write(daemon.get_id(), {.timeout = 1s}).wait_for_outcome().status, Status::kOk);
  }
  EXPECT_GT(ready_count, 0);
}

class RollingPersistenceScenario : public DiskPlacementScenario, public testing::WithParamInterface<bool> {};

TEST_P(RollingPersistenceScenario, RollingRestartChangesTheSettingOfAllNodes) {
  const bool is_enabled = GetParam();
  config_.node.persistence.is_enabled = !is_enabled;
  start_cluster();
  write_key(writer_);
  for (const HostIndex host : get_running_hosts(*cluster_))
    restart_with_persistence(cluster_->find_running_daemon(host)->get_id(), is_enabled);
  wait_until([&] { return get_record().is_fully_replicated(); });
  EXPECT_EQ(count_members_with_persistence(), is_enabled ? 3 : 0);
  write_key(writer_, {.is_durable = is_enabled});
}

INSTANTIATE_TEST_SUITE_P(IsEnabled, RollingPersistenceScenario, testing::Bool());

}  // namespace
}  // namespace coblob::simulator
