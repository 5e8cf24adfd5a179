// An etcd that is emptied or restored gives out used node IDs and revisions.
#include <gtest/gtest-spi.h>

#include "protocol/cluster/lineage.h"
#include "protocol/cluster/record_restore.h"
#include "protocol/format/record_format.h"
#include "protocol/metadata/greeting.h"
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

class HistoryScenario : public Scenario {
 protected:
  void load_wrong_data(MetadataStore::Data data) {
    cluster_->are_failures_expected = cluster_->has_wrong_metadata = true;
    current_data_ = cluster_->metadata.get_data();
    cluster_->metadata.replace_data(std::move(data));
  }

  void put_current_data_back() {
    cluster_->has_wrong_metadata = false;
    cluster_->metadata.replace_data(current_data_);
    set_etcd_reachable(true);
  }

  // Returns a snapshot that lacks a record which all nodes know.
  MetadataStore::Data take_outdated_snapshot() {
    MetadataStore::Data snapshot = cluster_->metadata.get_data();
    change_members({first_backup_, owner_, second_backup_});
    run_for(5s);
    return snapshot;
  }

  // Gives a member's ID to another daemon on its host, which saves a file because it cannot record its stop. That file
  // meets the current records while the other members are silent.
  void expect_no_answer_for_reused_id(const MetadataStore::Data& data, NodeId reused_id, Version version) {
    const HostIndex host = get_daemon(reused_id).get_host();
    set_etcd_reachable(false);
    for (const NodeId node : get_record().get_nodes()) get_daemon(node).get_loop().pause_now(50s);
    crash_node(cluster_->find_running_daemon(host)->get_id());
    load_wrong_data(data);
    cluster_->metadata.set_last_node_id(NodeId{reused_id - 1});
    cluster_->metadata.set_outage(host, {});
    cluster_->network.isolate_host(host, 20s);
    Daemon& foreign_daemon = cluster_->start_daemon(host);
    run_for(5s);
    set_etcd_reachable(false);
    cluster_->drain_daemon(foreign_daemon);
    run_for(15s);
    ASSERT_EQ(cluster_->get_saved_file(host).incarnations, std::vector{reused_id});

    put_current_data_back();
    Daemon& daemon = cluster_->start_daemon(host);
    run_for(40s);
    ASSERT_TRUE(daemon.is_running());
    EXPECT_FALSE(daemon.get_node().get_context().incarnations.contains(reused_id));
    EXPECT_EQ(read_version(writer_), version);
  }

  void expect_failover_only_on_current_data(const MetadataStore::Data& data) {
    const Version version = write_key(writer_);
    load_wrong_data(data);
    crash_node(second_backup_);
    run_for(5s);
    EXPECT_EQ(cluster_->metadata.get_revision(), data.revision);
    put_current_data_back();
    run_for(5s);
    EXPECT_GT(write_key(writer_), version);
  }

  MetadataStore::Data current_data_;
};

TEST_F(HistoryScenario, FileFromAnEmptyEtcdAnswersForNoOtherIncarnation) {
  const Version version = start_with_cached_value();
  expect_no_answer_for_reused_id({}, owner_, version);
}

TEST_F(HistoryScenario, FileFromARestoredEtcdAnswersForNoOtherIncarnation) {
  start_cluster();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  crash_node(spares_[0]);
  const NodeId reused_id = cluster_->start_daemon(get_daemon(spares_[0]).get_host()).get_id();
  run_for(1s);
  change_members({owner_, first_backup_, reused_id});
  const Version version = write_key(writer_);
  restart_node(reused_id);
  run_for(kStepDuration);
  expect_no_answer_for_reused_id(snapshot, reused_id, version);
}

TEST_F(HistoryScenario, FailoverChangesNoEmptyEtcd) {
  start_cluster();
  expect_failover_only_on_current_data({});
}

TEST_F(HistoryScenario, FailoverChangesNoRestoredEtcd) {
  start_cluster();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  restart_node(spares_[0]);
  run_for(2s);
  expect_failover_only_on_current_data(snapshot);
}

TEST_F(HistoryScenario, NodeChangesNoRestoredEtcdThatHasOvertakenItsWitness) {
  start_cluster();
  MetadataStore::Data snapshot = cluster_->metadata.get_data();
  // In the other branch, all nodes have restarted and every record has a later revision.
  for (auto& [key, history] : snapshot.histories) {
    MetadataItem& item = history.back();
    if (std::optional<protocol::NodeRecord> node = protocol::decode_node_record(item)) {
      ++node->token;
      item.value = protocol::encode_record(*node).value;
    }
    if (item.revision != 0) item.revision = ++snapshot.revision;
  }
  expect_failover_only_on_current_data(snapshot);
}

TEST_F(HistoryScenario, FailoverReplacesNoRecordOfAnotherBranchWithTheSameRevision) {
  start_cluster();
  take_outdated_snapshot();
  MetadataStore::Data data = cluster_->metadata.get_data();
  protocol::ShardUpdate update = cluster_->get_assignment(kShard).update;
  update.record.proposal_times.back() += 1ms;
  data.histories.at(protocol::get_shard_key(kShard)).back() = protocol::encode_record(update);
  load_wrong_data(data);
  cluster_->has_wrong_metadata = false;  // The guard passes, and only the swap fails.
  crash_node(second_backup_);
  run_for(5s);
  EXPECT_EQ(cluster_->metadata.get_revision(), data.revision);
}

TEST_F(HistoryScenario, ForkEndsIfEtcdFailedBetweenASwapAndTheNextRead) {
  start_with_cached_value();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  const std::vector<NodeId> cut_nodes{second_backup_, spares_[0], spares_[1]};
  const std::vector<NodeId> other_nodes{owner_, first_backup_, writer_, reader_, spares_[2], spares_[3]};
  const auto set_outages = [&](const std::vector<NodeId>& nodes, Duration duration) {
    for (const NodeId node : nodes) cluster_->metadata.set_outage(get_daemon(node).get_host(), duration);
  };
  set_outages(cut_nodes, 15s);
  partition_nodes(cut_nodes, 45s);
  const protocol::ClusterMap& map = get_daemon(owner_).get_node().get_context().map;
  const auto is_repaired = [&] {
    return !map.get_record(kShard).has_member(second_backup_) && map.get_record(kShard).is_fully_replicated();
  };
  Duration elapsed_time{};
  for (; elapsed_time < 10s && !is_repaired(); elapsed_time += 100us) run_for(100us);
  set_outages(other_nodes, 1h);
  run_for(10s - elapsed_time);
  ASSERT_GT(map.get_update(kShard).revision, map.get_revision());

  load_wrong_data(snapshot);
  set_outages(other_nodes, {});
  run_for(4s);
  set_outages(other_nodes, 1h);
  cluster_->has_wrong_metadata = false;  // The three nodes cannot detect this restore.
  run_for(14s);
  ASSERT_EQ(get_daemon(spares_[0]).get_node().get_context().map.get_record(kShard).get_owner(), second_backup_);
  set_outages(cut_nodes, 1h);
  cluster_->metadata.replace_data(current_data_);
  set_outages(other_nodes, {});
  run_for(7s);
  set_etcd_reachable(false);
  run_for(10s);
  // The partition ends, and its connections have timed out.
  for (const std::vector<NodeId>& nodes : {cut_nodes, other_nodes}) {
    for (const NodeId node : nodes) get_daemon(node).greeted_peers.clear();
  }
  run_for(10s);
  for (const NodeId node : cut_nodes) EXPECT_FALSE(get_daemon(node).is_running());
  for (const NodeId node : other_nodes) EXPECT_TRUE(get_daemon(node).is_running());
}

// The simulator's connections outlast any partition.
TEST_F(HistoryScenario, ForkEndsOnTheConnectionsFromBeforeThePartition) {
  start_with_cached_value();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  const std::vector<NodeId> cut_nodes{second_backup_, spares_[0], spares_[1]};
  const std::vector<NodeId> other_nodes{owner_, first_backup_, writer_, reader_, spares_[2], spares_[3]};
  for (const NodeId cut_node : cut_nodes) {
    for (const NodeId node : other_nodes) {
      get_daemon(node).greeted_peers.insert(&get_daemon(cut_node));
      get_daemon(cut_node).greeted_peers.insert(&get_daemon(node));
    }
    cluster_->metadata.set_outage(get_daemon(cut_node).get_host(), 15s);
  }
  partition_nodes(cut_nodes, 30s);
  run_for(10s);
  load_wrong_data(snapshot);
  run_for(4s);
  for (const NodeId node : other_nodes) cluster_->metadata.set_outage(get_daemon(node).get_host(), 1h);
  // The three nodes cannot detect this restore.
  cluster_->has_wrong_metadata = false;
  run_for(14s);
  ASSERT_EQ(get_daemon(spares_[0]).get_node().get_context().map.get_record(kShard).get_owner(), second_backup_);
  set_etcd_reachable(false);
  run_for(10s);
  for (const NodeId node : cut_nodes) EXPECT_FALSE(get_daemon(node).is_running());
  for (const NodeId node : other_nodes) EXPECT_TRUE(get_daemon(node).is_running());
}

// Neither group reads the other's etcd data, so each learns its last shard record during an etcd outage of the other.
class UnobservedRestoreScenario : public HistoryScenario {
 protected:
  // Returns with etcd holding the forked data, which only forked_nodes_ reach.
  void start_fork(Duration forked_wall_clock_error = {}) {
    partition_cluster();
    for (const NodeId node : forked_nodes_) get_daemon(node).wall_clock_error = forked_wall_clock_error;
    restore_snapshot();
  }

  // With has_late_node, spares_[2] is in neither group and never reaches etcd. The caller cuts its links.
  void partition_cluster(bool has_late_node = false) {
    start_with_cached_value();
    snapshot_ = cluster_->metadata.get_data();
    forked_nodes_ = {second_backup_, spares_[0], spares_[1]};
    current_nodes_ = {owner_, first_backup_, writer_, reader_, spares_[2], spares_[3]};
    if (has_late_node) {
      std::erase(current_nodes_, spares_[2]);
      set_outages({spares_[2]}, 1h);
      suppress_handshakes({spares_[2]}, current_nodes_);
      suppress_handshakes({spares_[2]}, forked_nodes_);
    }
    set_outages(forked_nodes_, 1h);
    partition_end_time_ = get_time() + partition_duration_;
    for (const NodeId node : forked_nodes_) cut_links(node, current_nodes_, partition_duration_);
  }

  void restore_snapshot(bool do_current_nodes_read_snapshot = false) {
    run_on_snapshot(do_current_nodes_read_snapshot);
    ASSERT_EQ(get_known_record(spares_[0]).get_owner(), second_backup_);
  }

  void run_on_snapshot(bool do_current_nodes_read_snapshot) {
    run_for(10s);
    if (do_current_nodes_read_snapshot) {
      load_wrong_data(snapshot_);
      run_for(4s);
      set_outages(current_nodes_, 1h);
    } else {
      set_outages(current_nodes_, 1h);
      run_for(4s);
      load_wrong_data(snapshot_);
    }
    cluster_->has_wrong_metadata = false;  // forked_nodes_ cannot detect this restore.
    set_outages(forked_nodes_, 1s);
    run_for(14s);
  }

  // Only current_nodes_ reach etcd afterwards.
  void replace_forked_data() {
    set_outages(forked_nodes_, 1h);
    cluster_->metadata.replace_data(current_data_);
    set_outages(current_nodes_, {});
  }

  void cut_links(NodeId node, const std::vector<NodeId>& peers, Duration duration) {
    for (const NodeId peer : peers) {
      cluster_->network.cut_link(get_daemon(node).get_host(), get_daemon(peer).get_host(), duration);
      cluster_->network.cut_link(get_daemon(peer).get_host(), get_daemon(node).get_host(), duration);
    }
  }

  void set_outages(const std::vector<NodeId>& nodes, Duration duration) {
    for (const NodeId node : nodes) cluster_->metadata.set_outage(get_daemon(node).get_host(), duration);
  }

  void run_past_partition() {
    run_for(partition_end_time_ - get_time() - 1s);
    ASSERT_EQ(count_running_nodes(forked_nodes_), forked_nodes_.size());
    ASSERT_EQ(count_running_nodes(current_nodes_), current_nodes_.size());
    // The connections have timed out.
    for (Daemon* daemon : cluster_->get_running_daemons()) daemon->greeted_peers.clear();
    run_for(15s);
  }

  // The simulator exchanges greetings also over cut links.
  void suppress_handshakes(const std::vector<NodeId>& nodes, const std::vector<NodeId>& peers) {
    for (const NodeId node : nodes) {
      for (const NodeId peer : peers) {
        get_daemon(node).greeted_peers.insert(&get_daemon(peer));
        get_daemon(peer).greeted_peers.insert(&get_daemon(node));
      }
    }
  }

  void expect_only_current_nodes_running() {
    EXPECT_EQ(count_running_nodes(forked_nodes_), 0);
    EXPECT_EQ(count_running_nodes(current_nodes_), current_nodes_.size());
  }

  size_t count_running_nodes(const std::vector<NodeId>& nodes) {
    return std::ranges::count_if(nodes, [this](NodeId node) { return get_daemon(node).is_running(); });
  }

  const protocol::ShardRecord& get_known_record(NodeId node) {
    return get_daemon(node).get_node().get_context().map.get_record(kShard);
  }

  Duration partition_duration_ = 35s;
  TrueTime partition_end_time_;
  MetadataStore::Data snapshot_;
  std::vector<NodeId> forked_nodes_;
  std::vector<NodeId> current_nodes_;
};

TEST_F(UnobservedRestoreScenario, ForkEndsIfOnlyItsNodesUseEtcd) {
  start_fork();
  run_past_partition();
  expect_only_current_nodes_running();
}

// Its proposal times precede those of the current records.
TEST_F(UnobservedRestoreScenario, ForkWithASlowWallClockEndsIfOnlyItsNodesUseEtcd) {
  start_fork(/*forked_wall_clock_error=*/-1h);
  run_past_partition();
  EXPECT_EQ(count_running_nodes(forked_nodes_), 0);
}

TEST_F(UnobservedRestoreScenario, CurrentNodesOutlastTheFork) {
  start_fork();
  replace_forked_data();
  run_past_partition();
  expect_only_current_nodes_running();
}

// A known issue: the proposal times contradict the order in which the nodes learned their records.
TEST_F(UnobservedRestoreScenario, CurrentNodesOutlastAForkWithASlowWallClock) {
  start_fork(/*forked_wall_clock_error=*/-1h);
  replace_forked_data();
  run_past_partition();
  EXPECT_EQ(count_running_nodes(forked_nodes_), 0);
  const size_t running_node_count = count_running_nodes(current_nodes_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(running_node_count, current_nodes_.size()), "running_node_count");
}

TEST_F(UnobservedRestoreScenario, CurrentNodeEndsTheForkOnAConnectionFromBeforeThePartition) {
  start_fork();
  suppress_handshakes(forked_nodes_, current_nodes_);
  replace_forked_data();
  run_for(15s);
  for (const NodeId node : forked_nodes_)
    get_daemon(node).deliver_frame(owner_, encode_object(protocol::Message(protocol::MetadataRequest())));
  run_for(5s);
  expect_only_current_nodes_running();
}

// The new incarnations have had no etcd outage, and have a higher revision than the current nodes.
TEST_F(UnobservedRestoreScenario, CurrentNodesOutlastAForkWhoseNodesRestarted) {
  partition_duration_ = 90s;
  start_fork();
  for (NodeId& node : forked_nodes_) {
    const HostIndex host = get_daemon(node).get_host();
    crash_node(node);
    node = cluster_->start_daemon(host).get_id();
    suppress_handshakes({node}, current_nodes_);
    run_for(15s);
  }
  replace_forked_data();
  run_past_partition();
  expect_only_current_nodes_running();
}

TEST_F(UnobservedRestoreScenario, ForkedRecordThatIsLearnedDuringALaterOutageStopsNoCurrentNode) {
  partition_duration_ = 90s;
  partition_cluster(/*has_late_node=*/true);
  const NodeId late_node = spares_[2];
  cut_links(late_node, current_nodes_, partition_duration_);
  cut_links(late_node, forked_nodes_, 40s);
  restore_snapshot(/*do_current_nodes_read_snapshot=*/true);
  replace_forked_data();
  run_for(8s);
  set_outages(current_nodes_, 1h);
  ASSERT_EQ(get_known_record(late_node).get_owner(), owner_);
  ASSERT_TRUE(
      cluster_->context.poll_until([&] { return get_known_record(late_node).get_owner() == second_backup_; }, 45s));
  set_outages(current_nodes_, 1s);
  forked_nodes_.push_back(late_node);
  run_past_partition();
  expect_only_current_nodes_running();
}

// The forked nodes learned their records before late_node learned the current one.
TEST_F(UnobservedRestoreScenario, CurrentRecordThatIsLearnedLateDoesNotReverseTheOrder) {
  partition_duration_ = 60s;
  partition_cluster(/*has_late_node=*/true);
  const NodeId late_node = spares_[2];
  cut_links(late_node, current_nodes_, 34s);
  cut_links(late_node, forked_nodes_, partition_duration_);
  // Only late_node reaches the forked nodes when the partition ends.
  for (const NodeId node : current_nodes_) cut_links(node, forked_nodes_, 1h);
  restore_snapshot();
  set_outages(forked_nodes_, 20s);
  ASSERT_TRUE(get_known_record(late_node).has_member(second_backup_));
  run_for(18s);
  ASSERT_FALSE(get_known_record(late_node).has_member(second_backup_));
  current_nodes_.push_back(late_node);
  run_past_partition();
  expect_only_current_nodes_running();
}

// No handshake follows the partition. The parameter is the shard count. With one shard, both branches reach the same
// revision, so that no node requests records.
class SurvivingConnectionScenario : public UnobservedRestoreScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  void start_fork_with_open_connections(bool do_current_nodes_read_snapshot) {
    config_.node.cluster.shard_count = GetParam();
    partition_cluster();
    suppress_handshakes(forked_nodes_, current_nodes_);
    run_on_snapshot(do_current_nodes_read_snapshot);
  }

  void expect_fork_ends_with_partition() {
    run_for(partition_end_time_ - get_time() - 1s);
    ASSERT_EQ(count_running_nodes(forked_nodes_), forked_nodes_.size());
    run_for(6s);
    expect_only_current_nodes_running();
  }
};

TEST_P(SurvivingConnectionScenario, ForkEndsIfOnlyItsNodesUseEtcd) {
  start_fork_with_open_connections(/*do_current_nodes_read_snapshot=*/false);
  expect_fork_ends_with_partition();
}

TEST_P(SurvivingConnectionScenario, ForkEndsIfOnlyTheCurrentNodesUseEtcd) {
  start_fork_with_open_connections(/*do_current_nodes_read_snapshot=*/true);
  replace_forked_data();
  expect_fork_ends_with_partition();
}

TEST_P(SurvivingConnectionScenario, ForkEndsIfNoNodeUsesEtcd) {
  start_fork_with_open_connections(/*do_current_nodes_read_snapshot=*/false);
  set_etcd_reachable(false);
  expect_fork_ends_with_partition();
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, SurvivingConnectionScenario, testing::Values(1, 4, 16));

// Known issues of the README. The adopted record of another shard replaces the shard mark that showed the fork.
class HiddenForkScenario : public UnobservedRestoreScenario {
 protected:
  void end_partition_during_failover() {
    config_.node.cluster.shard_count = 4;
    partition_cluster();
    suppress_handshakes(forked_nodes_, current_nodes_);
    run_on_snapshot(/*do_current_nodes_read_snapshot=*/true);
    replace_forked_data();
    run_for(partition_end_time_ - get_time() - 500ms);
    const NodeId crashed_node = writer_;
    crash_node(crashed_node);
    std::erase(current_nodes_, crashed_node);
    run_for(partition_end_time_ - get_time());
    ASSERT_EQ(count_running_nodes(forked_nodes_), forked_nodes_.size());
    // These messages overtake the first greetings.
    const NodeId sender = current_nodes_.front();
    for (const protocol::ShardUpdate& update : get_daemon(sender).get_node().get_context().map.get_shards()) {
      for (const NodeId node : forked_nodes_) deliver_message(*cluster_, {sender, node, update});
    }
    run_for(15s);
  }
};

TEST_F(HiddenForkScenario, ForkEndsDespiteAFailover) {
  end_partition_during_failover();
  EXPECT_EQ(count_running_nodes(current_nodes_), current_nodes_.size());
  const size_t forked_node_count = count_running_nodes(forked_nodes_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(forked_node_count, 0), "forked_node_count");
}

TEST_F(HiddenForkScenario, CurrentNodesUseEtcdAfterAHiddenForkHasEnded) {
  end_partition_during_failover();
  set_outages(forked_nodes_, {});
  run_for(30s);
  expect_only_current_nodes_running();
  const auto refusing_node_count = std::ranges::count_if(
      current_nodes_, [this](NodeId node) { return get_daemon(node).get_status().has_etcd_regressed; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusing_node_count, 0), "refusing_node_count");
}

// The parameter is the number of drained nodes that never started again.
class FullStopScenario : public HistoryScenario, public testing::WithParamInterface<uint32_t> {};

TEST_P(FullStopScenario, NodeRefusesTheSnapshotOfAFullStopWhileOthersRun) {
  start_cluster();
  const std::vector<Daemon*> daemons = cluster_->get_running_daemons();
  for (Daemon* daemon : daemons) cluster_->drain_daemon(*daemon);
  run_for(30s);
  ASSERT_TRUE(cluster_->get_running_daemons().empty());
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  const HostIndex late_host = get_daemon(owner_).get_host();
  for (const Daemon* daemon : daemons) {
    if (daemon->get_host() != late_host) cluster_->start_daemon(daemon->get_host());
  }
  run_for(30s);
  load_wrong_data(snapshot);
  for (uint32_t index = 0; index < GetParam(); ++index) {
    const NodeId id{snapshot.last_node_id + 1 + index};
    cluster_->metadata.set_last_node_id(id);
    cluster_->metadata.apply_swap(protocol::encode_record(protocol::NodeRecord{.id = id,
                                                                               .name = absl::StrCat("retired", index),
                                                                               .address = get_host_name(late_host),
                                                                               .state = protocol::NodeState::kStopped,
                                                                               .token = 1}));
  }
  const Daemon& late_daemon = cluster_->start_daemon(late_host);
  run_for(5s);
  ASSERT_FALSE(late_daemon.is_running());
}

INSTANTIATE_TEST_SUITE_P(RetiredNodes, FullStopScenario, testing::Values(0, 2000));

class OvertakenHistoryScenario : public HistoryScenario {
 protected:
  // Loads snapshot, after other nodes have replaced the shard's members and overtaken each record except that of
  // unchanged_key.
  void load_overtaking_data(MetadataStore::Data snapshot, const std::string& unchanged_key) {
    snapshot.revision = cluster_->metadata.get_revision() + 100;
    protocol::ShardRecord record = get_record().make_successor({spares_[0], spares_[1], spares_[2]});
    record.clear_history();
    MetadataItem item = protocol::encode_record(protocol::ShardUpdate{kShard, ++snapshot.revision, record});
    snapshot.histories[item.key].push_back(item);
    for (const auto& [key, history] : cluster_->metadata.get_data().histories) {
      if (key == unchanged_key || key == item.key || history.back() == snapshot.histories[key].back()) continue;
      snapshot.histories[key].push_back({key, history.back().value, ++snapshot.revision});
    }
    cluster_->metadata.replace_data(std::move(snapshot));
  }

  void expect_refusal(NodeId node, Epoch epoch) {
    run_for(20s);
    EXPECT_TRUE(get_daemon(node).get_status().has_etcd_regressed);
    EXPECT_EQ(get_daemon(node).get_node().get_context().map.get_record(kShard).epoch, epoch);
  }

  // Returns the new incarnation, and the key of its record.
  std::pair<NodeId, std::string> restart_spare() {
    const HostIndex host = get_daemon(spares_[3]).get_host();
    crash_node(spares_[3]);
    const NodeId node = cluster_->start_daemon(host).get_id();
    run_for(2s);
    return {node, protocol::get_node_key(get_host_name(host))};
  }
};

TEST_F(OvertakenHistoryScenario, NodeReadsNothingFromAnEtcdWithoutItsRegistration) {
  start_cluster();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  const auto [node, key] = restart_spare();
  take_outdated_snapshot();
  const Epoch epoch = get_record().epoch;
  set_etcd_reachable(false);
  cluster_->metadata.set_outage(get_daemon(node).get_host(), {});
  load_wrong_data(cluster_->metadata.get_data());
  load_overtaking_data(snapshot, key);
  expect_refusal(node, epoch);
}

TEST_F(OvertakenHistoryScenario, NodeKeepsRefusingAnEtcdThatLacksAnyRecord) {
  start_cluster();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  const std::string key = restart_spare().second;
  take_outdated_snapshot();
  const Epoch epoch = get_record().epoch;
  set_etcd_reachable(false);
  cluster_->metadata.set_outage(get_daemon(owner_).get_host(), {});
  load_wrong_data(snapshot);
  expect_refusal(owner_, epoch);
  cluster_->metadata.replace_data(current_data_);
  load_overtaking_data(snapshot, key);
  expect_refusal(owner_, epoch);
}

// The branches differ only in the shard's record.
class ShardForkScenario : public OvertakenHistoryScenario {
 protected:
  // Replaces second_backup_, and returns a record with a higher epoch from a branch in which that did not happen.
  MetadataItem fork_shard_record(bool keeps_replaced_member, size_t extra_epoch_count = 0) {
    start_cluster();
    snapshot_ = cluster_->metadata.get_data();
    protocol::ShardRecord record = get_record();
    change_members({owner_, first_backup_, spares_[0]});
    run_for(5s);
    const auto change_fork = [&](const std::vector<NodeId>& members) {
      record = record.make_successor(members);
      record.proposal_times.back() = get_daemon(owner_).read_wall_clock();
    };
    while (record.epoch <= get_record().epoch + 1 + extra_epoch_count)
      change_fork({second_backup_, spares_[1], spares_[2]});
    if (!keeps_replaced_member) {
      change_fork({spares_[1], spares_[2], spares_[3]});
      change_fork({spares_[1], spares_[3], reader_});
      change_fork({spares_[3], reader_, writer_});
    }
    record.clear_history();
    return protocol::encode_record(protocol::ShardUpdate{kShard, cluster_->metadata.get_revision() + 1, record});
  }

  bool is_fork_adopted(const MetadataItem& item) {
    const Epoch epoch = get_record().epoch;
    set_etcd_reachable(false);
    cluster_->metadata.set_outage(get_daemon(owner_).get_host(), {});
    load_wrong_data(snapshot_);
    expect_refusal(owner_, epoch);
    snapshot_.revision = item.revision;
    snapshot_.histories[item.key].push_back(item);
    cluster_->metadata.replace_data(snapshot_);
    return cluster_->context.poll_until(
        [&] {
          Daemon& daemon = get_daemon(owner_);
          return !daemon.is_running() || daemon.get_node().get_context().map.get_record(kShard).epoch != epoch;
        },
        20s);
  }

  // The states of spares_[1] and of informed_node have item. crashed_node has no state.
  // edit_states can change the states before the rebuild.
  bool is_fork_merged(const MetadataItem& item, NodeId informed_node = kNoNode, NodeId crashed_node = kNoNode,
                      const std::function<void(std::vector<protocol::NamedState>&)>& edit_states = nullptr) {
    std::vector<protocol::NamedState> states;
    std::vector<std::string> destroyed_names;
    for (Daemon* daemon : cluster_->get_running_daemons()) {
      if (daemon->get_id() == crashed_node) {
        destroyed_names.push_back(get_host_name(daemon->get_host()));
        continue;
      }
      const bool has_item = daemon->get_id() == spares_[1] || daemon->get_id() == informed_node;
      protocol::SavedState state{.cluster_id = daemon->get_node().get_cluster_id(), .node_id = daemon->get_id()};
      for (const auto& [key, history] : cluster_->metadata.get_data().histories)
        state.records.push_back(key == item.key && has_item ? item : history.back());
      states.push_back({get_host_name(daemon->get_host()), std::move(state)});
    }
    if (edit_states) edit_states(states);
    try {
      protocol::restore_records(states, destroyed_names);
      return true;
    } catch (const std::runtime_error& error) {
      EXPECT_TRUE(std::string_view(error.what()).find("different versions of record") != std::string_view::npos)
          << error.what();
      return false;
    }
  }

  MetadataStore::Data snapshot_;
};

TEST_F(ShardForkScenario, ForkWithAReplacedMemberIsRefused) {
  const MetadataItem item = fork_shard_record(/*keeps_replaced_member=*/true);
  EXPECT_FALSE(is_fork_merged(item));
  EXPECT_FALSE(is_fork_adopted(item));
}

TEST_F(ShardForkScenario, ForkWithOnlyNewMembersIsRefused) {
  const MetadataItem item = fork_shard_record(/*keeps_replaced_member=*/false);
  EXPECT_FALSE(is_fork_merged(item));
  EXPECT_FALSE(is_fork_adopted(item));
}

// A connection that has outlasted a partition has no handshake.
TEST_F(ShardForkScenario, ForkFromAConnectedPeerIsIgnored) {
  const protocol::Record record = protocol::decode_record(fork_shard_record(/*keeps_replaced_member=*/false));
  set_etcd_reachable(false);
  get_daemon(owner_).deliver_frame(reader_, encode_object(protocol::Message(std::get<protocol::ShardUpdate>(record))));
  run_for(kStepDuration);
  EXPECT_EQ(get_daemon(owner_).get_node().get_context().map.get_record(kShard).epoch, get_record().epoch);
}

// The reply omits the contradictory record, because its revision is not above since_revision.
TEST_F(ShardForkScenario, RecordsOfARejectedPeerAreIgnored) {
  MetadataItem forked_item = fork_shard_record(/*keeps_replaced_member=*/false);
  const protocol::ClusterMap& map = get_daemon(owner_).get_node().get_context().map;
  const Revision revision = forked_item.revision = map.get_revision();
  auto greeting =
      decode_object<protocol::Greeting>(as_byte_span(get_daemon(reader_).get_node().get_greeting())).value();
  greeting.branch.shard_mark = protocol::get_record_mark(forked_item);
  protocol::NodeRecord node = *map.find_node(spares_[3]);
  node.state = protocol::NodeState::kStopped;
  MetadataItem node_item = protocol::encode_record(node);
  node_item.revision = greeting.revision = revision + 1;
  const protocol::MetadataReply reply{.since_revision = revision,
                                      .changes = {.revision = node_item.revision, .items = {node_item}},
                                      .greeting = encode_object(greeting)};
  get_daemon(owner_).deliver_frame(reader_, encode_object(protocol::Message(reply)));
  run_for(5s);
  EXPECT_EQ(map.get_revision(), revision);
  EXPECT_FALSE(get_daemon(owner_).get_status().has_etcd_regressed);
}

// The later record contradicts no known one, but its branch lacks the last record of owner_.
TEST_F(ShardForkScenario, LaterRecordOfAnotherBranchIsIgnored) {
  fork_shard_record(/*keeps_replaced_member=*/false);
  const protocol::ClusterMap& map = get_daemon(owner_).get_node().get_context().map;
  const Revision revision = map.get_revision();
  protocol::NodeRecord node = *map.find_node(spares_[3]);
  node.state = protocol::NodeState::kStopped;
  MetadataItem node_item = protocol::encode_record(node);
  node_item.revision = revision + 1;
  const protocol::MetadataReply reply{.since_revision = revision - 1,
                                      .changes = {.revision = node_item.revision, .items = {node_item}}};
  get_daemon(owner_).deliver_frame(reader_, encode_object(protocol::Message(reply)));
  run_for(5s);
  EXPECT_EQ(map.get_revision(), revision);
  EXPECT_FALSE(get_daemon(owner_).get_status().has_etcd_regressed);
}

// A forked node can request records before any of its reads from etcd has failed.
TEST_F(ShardForkScenario, ReplyCoversTheNewestRecordOfARequesterThatCanUseEtcd) {
  start_cluster();
  std::map<NodeId, Revision> earlier_revisions;
  for (Daemon* daemon : cluster_->get_running_daemons())
    earlier_revisions[daemon->get_id()] = daemon->get_node().get_context().map.get_revision();
  std::map<NodeId, Revision> first_reply_starts;
  MessageHold& observer = hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* reply = std::get_if<protocol::MetadataReply>(&routed.message))
      first_reply_starts.try_emplace(routed.destination, reply->since_revision);
    return false;
  });
  change_members({owner_, first_backup_, spares_[0]});
  cluster_->context.run_until([&] { return !first_reply_starts.empty(); }, 5s);
  observer.stop_holding();
  ASSERT_FALSE(first_reply_starts.empty());
  for (const auto& [node, start] : first_reply_starts) EXPECT_LT(start, earlier_revisions.at(node));
}

// The proxy's own record and revision would pass the guard of the swap.
TEST_F(ShardForkScenario, ProxyStoresNoSuccessorOfAnotherBranch) {
  start_cluster();
  protocol::ShardUpdate forked{kShard, cluster_->metadata.get_revision() + 1, get_record()};
  change_members({owner_, first_backup_, spares_[0]});
  run_for(5s);
  const protocol::ShardRecord current = get_record();
  while (forked.record.epoch < current.epoch) {
    forked.record = forked.record.make_successor({second_backup_, spares_[1], spares_[2]});
    forked.record.proposal_times.back() = get_daemon(owner_).read_wall_clock();
  }
  const protocol::SwapRequest request{forked, forked.record.make_successor({second_backup_, spares_[1], spares_[3]})};
  get_daemon(writer_).deliver_frame(second_backup_, encode_object(protocol::Message(request)));
  run_for(1s);
  EXPECT_EQ(get_record().epoch, current.epoch);
  EXPECT_EQ(get_record().get_owner(), owner_);
}

// A known issue of the README. Only the other branch has changed the shard, so its record follows that of reader_.
TEST_F(ShardForkScenario, ShardUpdateOfAnotherBranchIsIgnored) {
  start_cluster();
  const protocol::ShardUpdate forked{kShard, cluster_->metadata.get_revision() + 1,
                                     get_record().make_successor({second_backup_, spares_[1], spares_[2]})};
  Daemon& daemon = get_daemon(reader_);
  daemon.deliver_frame(second_backup_, encode_object(protocol::Message(forked)));
  run_for(kStepDuration);
  const Epoch known_epoch = daemon.get_node().get_context().map.get_record(kShard).epoch;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(known_epoch, get_record().epoch), "known_epoch");
}

TEST_F(ShardForkScenario, LongForkWithAReplacedMemberIsNotMerged) {
  EXPECT_FALSE(is_fork_merged(fork_shard_record(/*keeps_replaced_member=*/true, protocol::kMaxProposalTimeCount)));
}

TEST_F(ShardForkScenario, LongForkIsNotAdopted) {
  EXPECT_FALSE(is_fork_adopted(fork_shard_record(/*keeps_replaced_member=*/false, protocol::kMaxProposalTimeCount)));
}

TEST_F(ShardForkScenario, LongForkIsNotMerged) {
  EXPECT_FALSE(is_fork_merged(fork_shard_record(/*keeps_replaced_member=*/false, protocol::kMaxProposalTimeCount)));
}

TEST_F(ShardForkScenario, DistantSuccessorIsMergedIfTheShardCanHaveReachedItsMembers) {
  const MetadataItem item = fork_shard_record(/*keeps_replaced_member=*/false, protocol::kMaxProposalTimeCount);
  for (const NodeId member : get_record().get_nodes()) EXPECT_TRUE(is_fork_merged(item, /*informed_node=*/member));

  const auto successor = std::get<protocol::ShardUpdate>(protocol::decode_record(item));
  protocol::ShardUpdate reset = successor;
  reset.record.reset_epoch = reset.record.membership_epoch;
  EXPECT_TRUE(is_fork_merged(protocol::encode_record(reset)));
  protocol::ShardUpdate unrecovered = successor;
  unrecovered.record.history = {{get_record().membership_epoch, get_record().get_nodes()}};
  EXPECT_TRUE(is_fork_merged(protocol::encode_record(unrecovered)));
}

// The second incarnation of owner_ has handed the shard over and drained. The third has loaded the file of the first,
// and has stopped before its first read.
TEST_F(ShardForkScenario, DistantSuccessorIsMergedAfterAnUnjoinedStartFromARolledBackFile) {
  const MetadataItem item = fork_shard_record(/*keeps_replaced_member=*/false, protocol::kMaxProposalTimeCount);
  const auto make_successor = [](protocol::NodeRecord node, protocol::NodeState state) {
    node.ancestors = protocol::get_lineage(node);
    node.id = NodeId{node.id + 100};
    ++node.token;
    node.state = state;
    return node;
  };
  const protocol::NodeRecord second =
      make_successor(*get_daemon(owner_).get_node().get_context().map.find_node(owner_), protocol::NodeState::kStopped);
  protocol::NodeRecord third = make_successor(second, protocol::NodeState::kStoppedWithSavedState);
  third.predecessors = {owner_};
  EXPECT_TRUE(is_fork_merged(item, kNoNode, kNoNode, [&](std::vector<protocol::NamedState>& states) {
    for (auto& [name, state] : states) {
      if (state.node_id == owner_) {
        state.node_id = third.id;
        state.records.push_back(protocol::encode_record(third));
      } else if (state.node_id == spares_[1]) {
        const MetadataItem node_item = protocol::encode_record(second);
        *std::ranges::find(state.records, node_item.key, &MetadataItem::key) = node_item;
      }
    }
  }));
}

// A known issue: the crashed member can also have handed the shard over.
TEST_F(ShardForkScenario, LongForkIsNotMergedAfterACrash) {
  const MetadataItem item = fork_shard_record(/*keeps_replaced_member=*/false, protocol::kMaxProposalTimeCount);
  const bool is_merged = is_fork_merged(item, /*informed_node=*/kNoNode, /*crashed_node=*/first_backup_);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_merged), "is_merged");
}

TEST_F(HistoryScenario, StartThatDidNotJoinHidesNoCrashFromTheRebuild) {
  start_cluster();
  protocol::SavedState state{.cluster_id = get_daemon(owner_).get_node().get_cluster_id()};
  for (const auto& [key, history] : cluster_->metadata.get_data().histories) state.records.push_back(history.back());
  const auto get_name = [this](NodeId node) { return get_host_name(get_daemon(node).get_host()); };
  std::vector<protocol::NamedState> states;
  for (const Daemon* daemon : cluster_->get_running_daemons()) {
    state.node_id = daemon->get_id();
    if (!get_record().has_member(state.node_id)) states.push_back({get_name(state.node_id), state});
  }
  // All members have crashed. The owner has then registered again, and stopped before its first read.
  protocol::NodeRecord node = protocol::find_registration(state, get_name(owner_)).value();
  node.ancestors = protocol::get_lineage(node);
  node.id = NodeId{cluster_->metadata.get_data().last_node_id + 1};
  ++node.token;
  states.push_back(
      {node.name, {.cluster_id = state.cluster_id, .node_id = node.id, .records = {protocol::encode_record(node)}}});
  const protocol::RestoredRecords restored =
      protocol::restore_records(states, {get_name(first_backup_), get_name(second_backup_)});
  EXPECT_EQ(std::ranges::count(restored.lost_shards, kShard), 1);
}

TEST_F(HistoryScenario, NodeOfARestoredEtcdIsRejected) {
  const Version version = start_with_cached_value();
  load_wrong_data(take_outdated_snapshot());
  const HostIndex host = get_daemon(spares_[0]).get_host();
  crash_node(spares_[0]);
  cluster_->network.isolate_host(host, 3s);
  Daemon& foreign_daemon = cluster_->start_daemon(host);
  run_for(10s);
  ASSERT_TRUE(foreign_daemon.is_running());
  EXPECT_TRUE(foreign_daemon.greeted_peers.empty());
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(HistoryScenario, IdFromARestoredEtcdIsNotRegisteredInTheCurrentOne) {
  start_cluster();
  const MetadataStore::Data snapshot = cluster_->metadata.get_data();
  restart_node(reader_);
  run_for(2s);
  const HostIndex host = get_daemon(spares_[0]).get_host();
  const std::string key = protocol::get_node_key(get_host_name(host));
  crash_node(spares_[0]);
  load_wrong_data(snapshot);
  // The current data returns while the probes of the admission get no answer.
  cluster_->network.isolate_host(host, 20s);
  const Daemon& daemon = cluster_->start_daemon(host);
  run_for(100ms);
  put_current_data_back();
  run_for(10s);
  EXPECT_FALSE(daemon.is_running());
  EXPECT_EQ(protocol::decode_node_record(cluster_->metadata.get_data().histories.at(key).back()).value().id,
            spares_[0]);
}

TEST_F(HistoryScenario, EarlierReleaseThatRegistersDuringTheAdmissionIsDetected) {
  start_cluster();
  const auto register_without_token = [this](NodeId node) {
    const std::string name = get_host_name(get_daemon(node).get_host());
    cluster_->metadata.apply_swap(protocol::encode_record(protocol::NodeRecord{node, name, name}));
  };
  set_etcd_reachable(false);
  load_wrong_data({.last_node_id = cluster_->metadata.get_data().last_node_id});
  // The probe of this silent node prolongs the admission.
  partition_nodes({reader_});
  register_without_token(reader_);
  const HostIndex host = get_daemon(spares_[0]).get_host();
  crash_node(spares_[0]);
  cluster_->metadata.set_outage(host, {});
  const Daemon& daemon = cluster_->start_daemon(host);
  run_for(100ms);
  --get_daemon(writer_).wire_version;
  register_without_token(writer_);
  const Revision revision = cluster_->metadata.get_revision();
  run_for(2s);
  EXPECT_FALSE(daemon.is_running());
  EXPECT_EQ(cluster_->metadata.get_revision(), revision);
}

TEST_F(HistoryScenario, StartIgnoresAnEarlierReleaseAtTheAddressOfANodeWithAToken) {
  start_cluster();
  const HostIndex host = get_daemon(spares_[0]).get_host();
  crash_node(spares_[0]);
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->wire_version = 4;
  Daemon& daemon = cluster_->start_daemon(host);
  run_for(2s);
  ASSERT_TRUE(daemon.is_running());
  EXPECT_EQ(daemon.get_node().get_phase(), protocol::NodePhase::kServing);
}

// The retry of the first record has another state, and fails its guard because of the record itself.
TEST_F(HistoryScenario, InitialMemberStopsBeforeItLearnsOfItsRegistration) {
  config_.node.expected_node_count = protocol::kReplicaCount;
  cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  Daemon& daemon = cluster_->start_daemon(0);
  run_for(150us);  // The snapshot is in transit.
  cluster_->metadata.set_outage(0, 1h);
  cluster_->network.isolate_host(0, 5s);
  run_for(10ms);
  const std::vector<MetadataItem> records = daemon.get_node().export_state(daemon.read_clock()).records;
  ASSERT_EQ(records.size(), 1);
  const protocol::NodeConfig& config = daemon.get_node().get_context().config;
  cluster_->metadata.apply_swap(
      protocol::encode_record(protocol::NodeRecord{.id = config.id,
                                                   .name = config.name,
                                                   .address = config.address,
                                                   .failure_domain = config.failure_domain,
                                                   .token = protocol::get_incarnation_token(config)}));
  for (const HostIndex host : {1, 2}) cluster_->start_daemon(host);
  run_for(5s);
  ASSERT_TRUE(get_record().has_member(daemon.get_id()));
  for (const HostIndex host : {1, 2}) crash_node(cluster_->find_running_daemon(host)->get_id());
  cluster_->metadata.set_outage(0, {});
  cluster_->drain_daemon(daemon);
  run_for(3s);
  for (const HostIndex host : {0, 1, 2}) cluster_->start_daemon(host);
  run_for(20s);
  EXPECT_TRUE(cluster_->reports_full_replication(*cluster_->find_running_daemon(0)));
}

}  // namespace
}  // namespace coblob::simulator
