// An etcd that is emptied or restored gives out used node IDs and revisions, and nodes start from outdated files.
#include "etcd_error_scenario.h"
#include "protocol/format/node_allocation.h"

namespace coblob::simulator {
namespace {

class HistoryScenario : public EtcdErrorScenario {
 protected:
  // Returns a snapshot that lacks a record which all nodes know.
  EtcdData take_outdated_snapshot() {
    EtcdData snapshot = cluster_->metadata.get_data();
    change_members({first_backup_, owner_, second_backup_});
    run_for(5s);
    return snapshot;
  }

  // Gives a member's ID to another daemon on its host, which saves a file because it cannot record its stop. That file
  // meets the current records while the other members are silent.
  void expect_no_answer_for_reused_id(const EtcdData& data, NodeId reused_id) {
    const HostIndex host = get_host(reused_id);
    set_etcd_reachable(false);
    for (const NodeId node : get_record().get_nodes()) get_daemon(node).get_loop().pause_now(50s);
    crash_hosts(*cluster_, {host}, CrashKind::kProcess);
    cluster_->get_disk(host) = {};
    load_wrong_data(data);
    cluster_->metadata.get_data().apply_transaction(
        {.on_success = protocol::make_allocation_reset(NodeId{reused_id - 1})});
    cluster_->metadata.set_outage(host, {});
    cluster_->network.isolate_host(host, 20s);
    Daemon& foreign_daemon = cluster_->start_daemon(host);
    ASSERT_EQ(foreign_daemon.get_id(), reused_id);
    run_for(5s);
    set_etcd_reachable(false);
    cluster_->drain_daemon(foreign_daemon);
    run_for(15s);
    ASSERT_EQ(cluster_->get_saved_file(host).incarnations, std::vector{reused_id});

    put_current_data_back();
    cluster_->start_daemon(host);
    run_for(40s);
    EXPECT_FALSE(get_running_daemon(reused_id).get_node().get_context().incarnations.contains(reused_id));
    expect_recovery();
  }

  void expect_failover_only_on_current_data(const EtcdData& data) {
    load_wrong_data(data);
    crash_node(second_backup_);
    run_for(5s);
    EXPECT_EQ(cluster_->metadata.get_revision(), data.get_revision());
    put_current_data_back();
    expect_recovery();
  }

  void expect_refusal_of_etcd(NodeId node) {
    const protocol::RecordPositions positions = get_log(node).get_positions();
    run_for(20s);
    EXPECT_TRUE(get_status(node).has_etcd_regressed);
    EXPECT_EQ(get_log(node).get_positions(), positions);
  }

  void stop_all_nodes() { stop_hosts(*cluster_, get_running_hosts(*cluster_)); }
};

TEST_F(HistoryScenario, FileFromAnEmptyEtcdAnswersForNoOtherIncarnation) {
  start_monitored_cluster();
  expect_no_answer_for_reused_id({}, owner_);
}

TEST_F(HistoryScenario, FileFromARestoredEtcdAnswersForNoOtherIncarnation) {
  start_monitored_cluster();
  const EtcdData snapshot = cluster_->metadata.get_data();
  crash_node(spares_[0]);
  const NodeId reused_id = start_successor(spares_[0]);
  run_for(1s);
  change_members({owner_, first_backup_, reused_id});
  version_ = write_key(writer_);
  restart_node(reused_id);
  run_for(kStepDuration);
  expect_no_answer_for_reused_id(snapshot, reused_id);
}

// Such a file has no record log, and its node had an ID that etcd has also given to another name.
TEST_F(HistoryScenario, FileOfAnEarlierReleaseAnswersForNoOtherName) {
  start_monitored_cluster();
  crash_node(spares_[0]);
  cluster_->get_disk(get_host(spares_[0])) = {{.cluster_id = get_status(owner_).cluster_id, .incarnations = {owner_}}};
  start_successor(spares_[0]);
  run_for(2s);
  EXPECT_FALSE(get_running_daemon(spares_[0]).get_node().get_context().incarnations.contains(owner_));
  expect_recovery();
}

TEST_F(HistoryScenario, FailoverChangesNoEmptyEtcd) {
  start_monitored_cluster();
  expect_failover_only_on_current_data({});
}

TEST_F(HistoryScenario, FailoverChangesNoRestoredEtcd) {
  start_monitored_cluster();
  const EtcdData snapshot = cluster_->metadata.get_data();
  restart_node(spares_[0]);
  run_for(2s);
  expect_failover_only_on_current_data(snapshot);
}

// The other branch has the same revisions, indexes and shard record. Only its entry IDs differ.
TEST_F(HistoryScenario, FailoverChangesNoOtherBranchWithTheSameRecords) {
  start_monitored_cluster();
  const EtcdData snapshot = take_outdated_snapshot();
  const protocol::RecordLog& log = cluster_->log_monitor.get_log();
  load_wrong_data(snapshot);
  for (uint64_t index = read_etcd_log(cluster_->metadata)->get_newest_position().index + 1;
       index <= log.get_effective_position().index; ++index) {
    // A change to the same value stands for an empty entry.
    const std::string key = protocol::get_node_key(get_daemon(owner_).get_name());
    const std::vector<protocol::RecordChange>& changes = log.find_entry(index)->changes;
    append_to_etcd_log(cluster_->metadata, changes.empty() ? MetadataItem{key, log.get_effective_value(key)}
                                                           : MetadataItem{changes[0].key, changes[0].value});
  }
  const EtcdData other_branch = std::exchange(cluster_->metadata.get_data(), current_data_);
  expect_failover_only_on_current_data(other_branch);
}

TEST_F(HistoryScenario, NodeRefusesABranchThatHasOvertakenIt) {
  start_monitored_cluster();
  const EtcdData snapshot = cluster_->metadata.get_data();
  crash_node(spares_[3]);
  const NodeId restarted_node = start_successor(spares_[3]);
  run_for(2s);
  take_outdated_snapshot();
  load_wrong_data(snapshot);
  expect_refusal_of_etcd(owner_);
  cluster_->metadata.get_data().bump_revision(100);
  forge_records(kShard, {spares_[0], spares_[1], spares_[2]}, 20);
  expect_refusal_of_etcd(owner_);
  expect_refusal_of_etcd(restarted_node);
  EXPECT_EQ(repair_etcd(owner_), Status::kOk);
  expect_recovery();
}

TEST_F(HistoryScenario, NodeOfARestoredEtcdServesNothingUntilTheRepair) {
  start_monitored_cluster();
  load_wrong_data(take_outdated_snapshot());
  crash_node(spares_[0]);
  cluster_->get_disk(get_host(spares_[0])) = {};
  cluster_->network.isolate_host(get_host(spares_[0]), 3s);
  start_successor(spares_[0]);
  run_for(10s);
  expect_no_service({spares_[0]});
  expect_readable_version(reader_, version_);
  EXPECT_EQ(repair_etcd(owner_), Status::kOk);
  expect_recovery();
}

TEST_F(HistoryScenario, IdFromARestoredEtcdIsNotRegisteredInTheCurrentOne) {
  start_monitored_cluster();
  const EtcdData snapshot = cluster_->metadata.get_data();
  // This daemon has an ID that no record names yet.
  cluster_->metadata.set_outage(get_host(reader_), 5s);
  restart_node(reader_);
  crash_node(spares_[0]);
  load_wrong_data(snapshot);
  const Daemon& daemon = cluster_->start_daemon(get_host(spares_[0]));
  ASSERT_EQ(daemon.get_id(), get_running_daemon(reader_).get_id());
  cluster_->metadata.replace_data(current_data_);
  run_for(10s);
  EXPECT_FALSE(daemon.is_registered);
  expect_recovery();
}

// The parameter is the number of IDs that the snapshot has given to names which never started again.
class FullStopScenario : public HistoryScenario, public testing::WithParamInterface<uint32_t> {};

TEST_P(FullStopScenario, NodeOnTheSnapshotOfAFullStopServesNothingWhileOthersRun) {
  start_monitored_cluster();
  stop_all_nodes();
  const EtcdData snapshot = cluster_->metadata.get_data();
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) {
    if (host != get_host(owner_)) cluster_->start_daemon(host);
  }
  run_for(30s);
  // The others are no quorum if owner_ was one of the last three voters.
  if (!get_status(writer_).quorum.has_quorum_lease) {
    ASSERT_EQ(ClusterOperator(*cluster_).declare_destroyed(get_host(writer_), {get_host(owner_)}, /*is_forced=*/true),
              Status::kOk);
  }
  version_ = write_key(writer_);
  load_wrong_data(snapshot);
  for (uint32_t index = 0; index < GetParam(); ++index)
    cluster_->metadata.allocate_node_id(0, absl::StrCat("retired", index));
  start_successor(owner_);
  run_for(10s);
  expect_no_service({owner_});
  EXPECT_EQ(repair_etcd(writer_), Status::kOk);
  expect_recovery();
}

INSTANTIATE_TEST_SUITE_P(RetiredNodes, FullStopScenario, testing::Values(0, 2000));

TEST_F(HistoryScenario, NodesThatWereStoppedSinceTheSnapshotServeNothingAlone) {
  start_monitored_cluster();
  const std::vector<NodeId> old_nodes{second_backup_, spares_[0], spares_[1]};
  const EtcdData snapshot = cluster_->metadata.get_data();
  set_outages(old_nodes, 1h);
  partition_nodes(old_nodes);
  drain_nodes(old_nodes);
  version_ = write_key(writer_);
  stop_all_nodes();
  cluster_->network.restore_links();
  load_wrong_data(snapshot);
  set_etcd_reachable(true);
  for (const NodeId node : old_nodes) start_successor(node);
  run_for(20s);
  expect_no_service(old_nodes);

  start_stopped_hosts(*cluster_);
  run_for(10s);
  expect_no_service(old_nodes);
  EXPECT_NE(repair_etcd(second_backup_), Status::kOk);
  EXPECT_EQ(ClusterOperator(*cluster_).repair_etcd_from_longest_log(get_host(writer_)), Status::kOk);
  expect_recovery();
}

TEST_F(HistoryScenario, BlankNodesOnAnEmptiedEtcdCreateNoCluster) {
  config_.node.expected_node_count = protocol::kReplicaCount;
  start_monitored_cluster();
  const std::vector<NodeId> blank_nodes{writer_, reader_, spares_[0]};
  drain_nodes(blank_nodes);
  stop_all_nodes();
  load_wrong_data({});
  for (const NodeId node : blank_nodes) {
    cluster_->get_disk(get_host(node)) = {};
    start_successor(node);
  }
  run_for(20s);
  expect_no_service(blank_nodes);

  start_stopped_hosts(*cluster_);
  run_for(2s);
  EXPECT_EQ(ClusterOperator(*cluster_).repair_etcd_from_longest_log(get_host(writer_)), Status::kOk);
  expect_recovery();
}

// The parameter says whether the crashed nodes start again before the repair.
class OutdatedFileScenario : public HistoryScenario, public testing::WithParamInterface<bool> {};

TEST_P(OutdatedFileScenario, RepairServesNoOlderValue) {
  start_monitored_cluster();
  const std::vector<NodeId> old_nodes{second_backup_, spares_[0], spares_[1]};
  set_outages(old_nodes, 1h);
  partition_nodes(old_nodes);
  drain_nodes(old_nodes);
  write_key(writer_);
  const std::vector<HostIndex> crashed_hosts = get_running_hosts(*cluster_);
  crash_hosts(*cluster_, crashed_hosts, CrashKind::kProcess);
  for (const HostIndex host : crashed_hosts) cluster_->get_disk(host) = {};
  cluster_->network.restore_links();
  load_wrong_data({});
  set_etcd_reachable(true);
  for (const NodeId node : old_nodes) start_successor(node);
  if (GetParam()) start_stopped_hosts(*cluster_);
  run_for(5s);
  EXPECT_EQ(repair_etcd(second_backup_), Status::kPermissionDenied);
  expect_no_service(old_nodes);

  cluster_->log_monitor.discard_missing_entries(get_log(second_backup_));
  const std::vector<HostIndex> absent_hosts = GetParam() ? std::vector<HostIndex>() : crashed_hosts;
  ASSERT_EQ(repair_etcd(second_backup_, {.is_forced = true, .absent_names = get_host_names(absent_hosts)}),
            Status::kOk);
  start_stopped_hosts(*cluster_);
  run_for(15s);
  EXPECT_EQ(read_status(), "data_lost");
  RecoveryChecks(*cluster_).accept_data_loss();
  expect_salvaged_write(version_);
}

INSTANTIATE_TEST_SUITE_P(DoCrashedNodesStart, OutdatedFileScenario, testing::Bool());

TEST_F(HistoryScenario, LogMonitorRecordsNoFormerVoterWhenItDiscardsEntries) {
  start_cluster();
  drain_nodes({spares_[0]});
  run_for(10s);
  partition_nodes({reader_});
  cluster_->metadata.set_outage(get_host(reader_), 1h);
  drain_nodes({spares_[1]});
  run_for(1s);
  cluster_->log_monitor.discard_missing_entries(get_log(reader_));
  protocol::NodeSet recent_voters;
  for (const protocol::NodeSet& voters : cluster_->log_monitor.get_voters_since(get_time())) recent_voters |= voters;
  EXPECT_FALSE(recent_voters.contains(spares_[0]));
  EXPECT_TRUE(recent_voters.contains(spares_[1]));
}

TEST_F(HistoryScenario, FalselyDeclaredMembersStopServingBeforeTheirLossIsAccepted) {
  start_monitored_cluster();
  const std::vector<NodeId> members = get_record().get_nodes();
  const std::vector<HostIndex> hosts = get_member_hosts(*cluster_, kShard);
  for (const NodeId member : members) EXPECT_EQ(read_version(member), version_);
  for (const HostIndex host : hosts) cluster_->expect_declaration(host);
  set_outages(members, 1h);
  partition_nodes(members);
  run_for(1s);
  ASSERT_EQ(ClusterOperator(*cluster_).declare_destroyed(get_host(reader_), hosts, /*is_forced=*/false), Status::kOk);
  const Epoch reset_epoch = get_record().reset_epoch;
  const auto is_loss_accepted = [&] {
    accept_data_loss();
    return get_record().reset_epoch > reset_epoch;
  };
  cluster_->checker.allow_loss(0);
  ASSERT_TRUE(cluster_->context.poll_until(is_loss_accepted, 20s));
  expect_no_service(members);
  version_ = write_key(writer_);
  expect_no_service(members);

  cluster_->network.restore_links();
  set_etcd_reachable(true);
  run_for(10s);
  for (const NodeId member : members) EXPECT_FALSE(get_daemon(member).is_running());
  expect_recovery();
}

TEST_F(HistoryScenario, CopyOfTheClusterAtTheAddressesOfFormerNodesStopsNoStart) {
  start_monitored_cluster();
  const std::vector<NodeId> former_nodes{spares_[0], spares_[1], spares_[2]};
  drain_nodes({spares_[0], spares_[1], spares_[2], spares_[3], writer_, reader_});
  stop_all_nodes();
  cluster_->has_wrong_metadata = true;
  const std::vector<HostIndex> member_hosts = get_member_hosts(*cluster_, kShard);
  for (size_t index = 0; index < former_nodes.size(); ++index) {
    const HostIndex host = get_host(former_nodes[index]);
    cluster_->get_disk(host) = cluster_->get_disk(member_hosts[index]);
    cluster_->metadata.set_endpoints(host, {kSecondEtcd});
    cluster_->log_monitor.ignore_host(host);
    cluster_->start_daemon(host, member_hosts[index]);
  }
  run_for(2s);
  const auto open_copy = [this](NodeId node) {
    return repair_etcd(node, {.is_forced = true, .is_new_cluster = true}) == Status::kOk;
  };
  ASSERT_TRUE(std::ranges::any_of(former_nodes, open_copy));

  start_stopped_hosts(*cluster_);
  run_for(20s);
  for (const NodeId node : {owner_, writer_, reader_}) expect_readable_version(node, version_);
  EXPECT_GT(write_key(writer_), version_);
  for (const NodeId node : former_nodes) {
    EXPECT_TRUE(get_status(node).quorum.has_quorum_lease);
    EXPECT_NE(get_status(node).cluster_id, get_status(owner_).cluster_id);
  }
}

TEST_F(HistoryScenario, EarlierReleaseThatRegistersDuringTheAdmissionIsDetected) {
  start_cluster();
  const auto register_without_token = [this](NodeId node) {
    const std::string name = get_host_name(get_host(node));
    const MetadataItem item = protocol::encode_record(protocol::NodeRecord{node, name, name});
    cluster_->metadata.get_data().put_value(get_etcd_record_key(cluster_->metadata, item.key), item.value);
  };
  set_etcd_reachable(false);
  load_wrong_data({});
  cluster_->are_failures_expected = true;
  cluster_->metadata.get_data().apply_transaction(
      {.on_success = protocol::make_allocation_reset(NodeId{config_.initial_host_count})});
  // The probe of this silent node prolongs the admission.
  partition_nodes({reader_});
  register_without_token(reader_);
  const HostIndex host = get_host(spares_[0]);
  crash_node(spares_[0]);
  cluster_->get_disk(host) = {};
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
  crash_node(spares_[0]);
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->wire_version = 4;
  start_successor(spares_[0]);
  run_for(2s);
  EXPECT_EQ(get_status(spares_[0]).phase, protocol::NodePhase::kServing);
}

// The retry of the first record has another state, and fails because of the record itself.
TEST_F(HistoryScenario, InitialMemberStopsBeforeItLearnsOfItsRegistration) {
  config_.initial_host_count = config_.node.expected_node_count = protocol::kReplicaCount;
  cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  Daemon& daemon = cluster_->start_daemon(0);
  const std::string key = get_etcd_record_key(cluster_->metadata, protocol::get_node_key(daemon.get_name()));
  wait_until([&] { return cluster_->metadata.get_data().get_key(key).revision != 0; });
  // The reply of etcd is in transit, and the daemon handles it only after its stop.
  daemon.get_loop().pause_now(10s);
  for (const HostIndex host : {1, 2}) cluster_->start_daemon(host);
  run_for(9s);
  ASSERT_TRUE(get_record().has_member(daemon.get_id()));
  crash_hosts(*cluster_, {1, 2}, CrashKind::kProcess);
  daemon.get_node().start_drain(daemon.read_clock());
  run_for(5s);
  start_stopped_hosts(*cluster_);
  run_for(20s);
  EXPECT_TRUE(cluster_->reports_full_replication(*cluster_->find_running_daemon(0)));
}

}  // namespace
}  // namespace coblob::simulator
