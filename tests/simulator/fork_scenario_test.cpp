// Three of nine nodes are cut off, and follow an etcd that was restored to a snapshot from before that.
#include "etcd_error_scenario.h"

namespace coblob::simulator {
namespace {

class ForkScenario : public EtcdErrorScenario {
 protected:
  // With has_late_node, spares_[2] is in neither group, and reaches no node and no etcd.
  void partition_cluster(bool has_late_node = false) {
    start_monitored_cluster();
    snapshot_ = cluster_->metadata.get_data();
    forked_nodes_ = {second_backup_, spares_[0], spares_[1]};
    current_nodes_ = {owner_, first_backup_, writer_, reader_, spares_[2], spares_[3]};
    for (const NodeId node : forked_nodes_) EXPECT_EQ(read_version(node), version_);
    if (has_late_node) std::erase(current_nodes_, spares_[2]);
    cut_links(has_late_node);
    set_outages(forked_nodes_, 1h);
    run_for(10s);
    version_ = write_key(writer_);
  }

  void cut_links(bool isolates_late_node) {
    cluster_->network.restore_links();
    partition_nodes(forked_nodes_);
    if (!isolates_late_node) return;
    partition_nodes({spares_[2]});
    set_outages({spares_[2]}, 1h);
  }

  // Returns with etcd holding the other branch, which only forked_nodes_ reach.
  void restore_snapshot(bool do_current_nodes_read_snapshot = false, size_t epoch_count = 1) {
    if (!do_current_nodes_read_snapshot) set_outages(current_nodes_, 1h);
    run_for(4s);
    load_wrong_data(snapshot_);
    for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard)
      forge_records(shard, forked_nodes_, epoch_count);
    run_for(4s);
    set_outages(current_nodes_, 1h);
    set_outages(forked_nodes_, {});
    run_for(14s);
    for (const NodeId node : forked_nodes_) ASSERT_TRUE(is_on_other_branch(node));
    expect_no_service(forked_nodes_);
    expect_readable_version(reader_, version_);
  }

  // Only current_nodes_ reach etcd afterwards.
  void replace_forked_data() {
    set_outages(forked_nodes_, 1h);
    cluster_->metadata.replace_data(current_data_);
    set_outages(current_nodes_, {});
    has_current_data_ = true;
  }

  bool is_on_other_branch(NodeId node) {
    const protocol::RecordLog& effective_log = cluster_->log_monitor.get_log();
    return effective_log.contradicts(get_log(node).get_newest_position()) ||
           get_log(node).contradicts(effective_log.get_effective_position());
  }

  void end_partition(bool do_connections_survive = false) {
    cluster_->network.restore_links();
    if (!do_connections_survive) cluster_->close_connections();
    run_for(6s);
  }

  void expect_fork_ends() {
    // A shard that has lost a member waits for etcd.
    if (get_daemon(first_backup_).is_running()) {
      for (const NodeId node : current_nodes_) expect_readable_version(node, version_);
    }
    set_etcd_reachable(true);
    if (!has_current_data_) {
      EXPECT_EQ(repair_etcd(owner_), Status::kOk);
    }
    run_for(10s);
    for (const NodeId node : forked_nodes_) EXPECT_FALSE(is_on_other_branch(node));
    for (const NodeId node : current_nodes_) EXPECT_FALSE(get_status(node).has_etcd_regressed);
    expect_recovery();
  }

  EtcdData snapshot_;
  bool has_current_data_ = false;
  std::vector<NodeId> forked_nodes_;
  std::vector<NodeId> current_nodes_;
};

enum class EtcdUsers : uint8_t { kForkedNodes, kCurrentNodes, kNobody };

// The parameters are the shard count, who reaches etcd when the partition ends, whether current_nodes_ have read the
// snapshot, and whether the connections outlast the partition.
class PartitionAcrossRestoreScenario : public ForkScenario,
                                       public testing::WithParamInterface<std::tuple<uint32_t, EtcdUsers, bool, bool>> {
};

TEST_P(PartitionAcrossRestoreScenario, ForkedNodesServeNothingAndReturn) {
  const auto [shard_count, etcd_users, do_current_nodes_read_snapshot, do_connections_survive] = GetParam();
  config_.node.cluster.shard_count = shard_count;
  partition_cluster();
  restore_snapshot(do_current_nodes_read_snapshot);
  if (etcd_users == EtcdUsers::kCurrentNodes) replace_forked_data();
  if (etcd_users == EtcdUsers::kNobody) set_etcd_reachable(false);
  end_partition(do_connections_survive);
  for (const NodeId node : forked_nodes_) EXPECT_FALSE(is_on_other_branch(node));
  expect_fork_ends();
}

INSTANTIATE_TEST_SUITE_P(Variants, PartitionAcrossRestoreScenario,
                         testing::Combine(testing::Values(1, 4, 16),
                                          testing::Values(EtcdUsers::kForkedNodes, EtcdUsers::kCurrentNodes,
                                                          EtcdUsers::kNobody),
                                          testing::Bool(), testing::Bool()));

// The parameter says whether the current data is put back.
class ForkEndScenario : public ForkScenario, public testing::WithParamInterface<bool> {
 protected:
  void finish_scenario() {
    if (GetParam()) replace_forked_data();
    end_partition();
    expect_fork_ends();
  }
};

TEST_P(ForkEndScenario, SlowWallClockOfTheForkChangesNothing) {
  partition_cluster();
  for (const NodeId node : forked_nodes_) get_daemon(node).wall_clock_error = -1h;
  restore_snapshot();
  finish_scenario();
}

TEST_P(ForkEndScenario, LongForkIsNotAdopted) {
  partition_cluster();
  restore_snapshot(/*do_current_nodes_read_snapshot=*/true, /*epoch_count=*/40);
  set_outages(current_nodes_, {});
  run_for(10s);
  for (const NodeId node : current_nodes_) EXPECT_TRUE(get_status(node).has_etcd_regressed);
  finish_scenario();
}

TEST_P(ForkEndScenario, LongForkIsNotMergedAfterACrash) {
  partition_cluster();
  restore_snapshot(/*do_current_nodes_read_snapshot=*/false, /*epoch_count=*/40);
  crash_node(first_backup_);
  std::erase(current_nodes_, first_backup_);
  repair_etcd(second_backup_);
  expect_no_service(forked_nodes_);
  finish_scenario();
}

TEST_P(ForkEndScenario, ForkedNodesThatRestartServeNothing) {
  partition_cluster();
  restore_snapshot();
  for (const NodeId node : forked_nodes_) {
    restart_node(node);
    run_for(15s);
  }
  expect_no_service(forked_nodes_);
  finish_scenario();
}

INSTANTIATE_TEST_SUITE_P(IsCurrentDataPutBack, ForkEndScenario, testing::Bool());

TEST_F(ForkScenario, NodeThatLearnsTheForkLateReturnsToo) {
  partition_cluster(/*has_late_node=*/true);
  const NodeId late_node = spares_[2];
  restore_snapshot(/*do_current_nodes_read_snapshot=*/true);
  replace_forked_data();
  run_for(8s);
  set_outages(current_nodes_, 1h);
  forked_nodes_.push_back(late_node);
  cut_links(/*isolates_late_node=*/false);
  ASSERT_TRUE(cluster_->context.poll_until([&] { return is_on_other_branch(late_node); }, 45s));
  expect_no_service(forked_nodes_);
  end_partition();
  expect_fork_ends();
}

TEST_F(ForkScenario, NodeThatLearnsTheCurrentRecordsLatePassesThemToTheFork) {
  partition_cluster(/*has_late_node=*/true);
  restore_snapshot();
  set_outages(forked_nodes_, 20s);
  cut_links(/*isolates_late_node=*/false);
  run_for(18s);
  // Only the late node reaches the forked nodes.
  cluster_->network.restore_links();
  for (const NodeId node : current_nodes_) {
    for (const NodeId forked_node : forked_nodes_) {
      cluster_->network.cut_link(get_host(node), get_host(forked_node), 1h);
      cluster_->network.cut_link(get_host(forked_node), get_host(node), 1h);
    }
  }
  run_for(15s);
  for (const NodeId node : forked_nodes_) EXPECT_FALSE(is_on_other_branch(node));
  end_partition();
  expect_fork_ends();
}

// The records of a failover overtake all other messages.
TEST_F(ForkScenario, FailoverAtTheEndOfThePartitionHidesNoFork) {
  config_.node.cluster.shard_count = 4;
  partition_cluster();
  restore_snapshot(/*do_current_nodes_read_snapshot=*/true);
  replace_forked_data();
  run_for(5s);
  crash_node(writer_);
  std::erase(current_nodes_, writer_);
  run_for(500ms);
  for (const protocol::ShardUpdate& update : get_daemon(owner_).get_node().get_context().map.get_shards()) {
    for (const NodeId node : forked_nodes_) deliver_message(*cluster_, {owner_, node, update});
  }
  expect_no_service(forked_nodes_);
  end_partition(/*do_connections_survive=*/true);
  expect_fork_ends();
}

TEST_F(ForkScenario, EntriesAndSwapsOfAForkedPeerAreIgnored) {
  partition_cluster();
  restore_snapshot(/*do_current_nodes_read_snapshot=*/false, /*epoch_count=*/40);
  replace_forked_data();
  run_for(5s);
  const protocol::RecordPositions positions = get_log(reader_).get_positions();
  const protocol::RecordLog& forked_log = get_log(second_backup_);
  for (const uint64_t start_index : {uint64_t{0}, positions.newest.index}) {
    const protocol::RecordReply reply{forked_log.get_positions(), forked_log.make_segment(start_index).value()};
    deliver_message(*cluster_, {second_backup_, reader_, reply});
  }
  // The change would apply to the current record too.
  const protocol::ShardUpdate update{kShard, 0, get_record().make_successor(forked_nodes_)};
  const protocol::SwapRequest request{.sender_positions = forked_log.get_positions(),
                                      .kind = protocol::EntryKind::kShardChange,
                                      .changes = {get_log(reader_).make_change(protocol::encode_record(update))}};
  deliver_message(*cluster_, {second_backup_, reader_, request});
  run_for(2s);
  EXPECT_EQ(get_log(reader_).get_positions(), positions);
  end_partition();
  expect_fork_ends();
}

// The operator repairs etcd on the wrong side first.
TEST_F(ForkScenario, RepairFromTheForkTakesNoEffect) {
  partition_cluster();
  restore_snapshot();
  cluster_->metadata.replace_data({});
  EXPECT_EQ(repair_etcd(second_backup_), Status::kPermissionDenied);
  expect_no_service(forked_nodes_);
  end_partition();
  expect_fork_ends();
}

}  // namespace
}  // namespace coblob::simulator
