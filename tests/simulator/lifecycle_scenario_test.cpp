// Starts, stops and repairs that depend on the counting of voters.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>

#include "loss_scenario.h"
#include "protocol/metadata/etcd_log.h"
#include "protocol/metadata/greeting.h"
#include "protocol/quorum/operator_entries.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/record_forger.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LifecycleScenario : public Scenario {
 protected:
  using Hosts = std::vector<HostIndex>;

  // Starts a cluster with one value on host_count hosts.
  void start_hosts(HostIndex host_count, HostIndex unused_host_count = 2) {
    config_.initial_host_count = config_.node.expected_node_count = host_count;
    config_.max_host_count = config_.failure_domain_count = host_count + unused_host_count;
    cluster_ =
        std::make_unique<Cluster>(config_, std::getenv("COBLOB_SIMULATOR_TRACE") ? print_trace_line : TraceSink());
    operator_.emplace(*cluster_);
    all_hosts_.resize(host_count);
    std::iota(all_hosts_.begin(), all_hosts_.end(), 0);
    start_daemons(all_hosts_);
    expect_recovery();
    write_value(0);
    run_for(6s);
  }
  void start_daemons(const Hosts& hosts) {
    for (const HostIndex host : hosts) cluster_->start_daemon(host);
  }
  Hosts get_spare_hosts() {
    const Hosts members = get_member_hosts(*cluster_, kShard);
    Hosts spares = all_hosts_;
    std::erase_if(spares, [&](HostIndex host) { return std::ranges::count(members, host) != 0; });
    return spares;
  }
  void crash_daemons(const Hosts& hosts) { crash_hosts(*cluster_, hosts, CrashKind::kProcess); }
  void replace_etcd_data(EtcdData data = {}) {
    cluster_->has_wrong_metadata = true;
    cluster_->metadata.replace_data(std::move(data));
  }
  protocol::NodeStatus get_status(HostIndex host) { return cluster_->find_running_daemon(host)->get_status(); }
  bool has_joined(HostIndex host) { return get_status(host).phase == protocol::NodePhase::kServing; }

  void write_value(HostIndex host) {
    const Future<WriteOutcome> future(cluster_->context);
    Client client(*cluster_, host);
    client.write_key({}, future.get_callback());
    version_ = finish_write(future);
  }
  ReadOutcome read_value(HostIndex host) {
    const Future<ReadOutcome> future(cluster_->context);
    Client client(*cluster_, host);
    client.read_key({}, future.get_callback());
    return future.wait_for_outcome();
  }
  void expect_recovery() { RecoveryChecks(*cluster_).wait_for_full_replication(); }
  void expect_value(HostIndex host) {
    const ReadOutcome outcome = read_value(host);
    EXPECT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(outcome.version, version_);
  }
  void expect_salvaged_value(HostIndex host) {
    run_for(10s);
    EXPECT_STREQ(get_status_name(read_value(host).status), "data_lost");
    RecoveryChecks(*cluster_).accept_data_loss({});
    const ReadOutcome outcome = read_value(host);
    ASSERT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(cluster_->checker.find_write(0, *outcome.value), cluster_->checker.find_write(kShard, version_));
  }
  // Takes a snapshot, changes the records, crashes all nodes and starts them on the snapshot.
  void expect_refusal_of_a_snapshot() {
    const EtcdData snapshot = cluster_->metadata.get_data();
    crash_daemons({0});
    start_daemons({0});
    expect_recovery();
    run_for(10s);
    crash_daemons(all_hosts_);
    replace_etcd_data(snapshot);
    start_daemons(all_hosts_);
    run_for(10s);
    for (const HostIndex host : all_hosts_) EXPECT_THAT(get_status(host).wait_reason, HasSubstr("lacks entry"));
  }
  // h0 has stopped and misses an entry. h1 and h2 crash as soon as it has taken effect, and etcd is restored to before
  // it.
  void restart_majority_on_a_snapshot(const std::function<void(HostIndex)>& change_disk,
                                      const Hosts& failing_hosts = {}) {
    start_hosts(3);
    for (const HostIndex host : failing_hosts) {
      cluster_->find_running_daemon(host)->is_disk_full = true;
      run_for(2s);
    }
    stop_hosts(*cluster_, {0});
    run_for(3s);
    const EtcdData snapshot = cluster_->metadata.get_data();
    disks_at_snapshot_ = {cluster_->get_disk(0), cluster_->get_disk(1), cluster_->get_disk(2)};
    const uint64_t index = cluster_->log_monitor.get_log().get_effective_position().index;
    start_daemons({3});
    ASSERT_TRUE(cluster_->context.run_until(
        [&] { return cluster_->log_monitor.get_log().get_effective_position().index > index; }, 5s));
    crash_daemons({1, 2, 3});
    for (const HostIndex host : {1, 2}) change_disk(host);
    replace_etcd_data(snapshot);
    start_daemons(all_hosts_);
    run_for(10s);
  }
  void expect_no_service() {
    for (const HostIndex host : all_hosts_) EXPECT_FALSE(get_status(host).quorum.has_quorum_lease) << host;
  }
  void restart_with_empty_disks(const Hosts& hosts) {
    crash_daemons(hosts);
    for (const HostIndex host : hosts) cluster_->get_disk(host) = {};
    start_daemons(hosts);
  }
  // Returns the epoch of kShard after a forced repair from disk that finds no trace of earlier ones.
  Epoch force_repair_from_disk(const Disk& disk, Duration wall_clock_error = {}) {
    crash_daemons({0});
    replace_etcd_data();
    cluster_->get_disk(0) = disk;
    Daemon& daemon = cluster_->start_daemon(0);
    daemon.wall_clock_error = wall_clock_error;
    cluster_->log_monitor.discard_missing_entries(daemon.get_node().get_context().log);
    EXPECT_EQ(repair_etcd(0, {.is_forced = true, .absent_names = {"h1", "h2"}}), Status::kOk);
    return get_record().epoch;
  }
  // Follows the advice to run the command on a node with a longer log.
  Status repair_etcd(HostIndex host, const protocol::RepairOptions& options = {}) {
    const Status status = operator_->repair_etcd(host, options);
    const std::string output = operator_->get_last_output();
    if (output.find("has a longer record log") == std::string::npos) return status;
    return operator_->repair_etcd(parse_host_name(output.substr(output.find('\'') + 1)), options);
  }

  std::optional<ClusterOperator> operator_;
  Hosts all_hosts_;
  std::vector<Disk> disks_at_snapshot_;
  Version version_ = 0;
};

TEST_F(LifecycleScenario, CreationWaitsForTheExpectedNodes) {
  config_.initial_host_count = config_.node.expected_node_count = 4;
  cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  start_daemons({0, 1, 2});
  run_for(10s);
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("3 of 4 expected nodes are registered"));
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("`coblob create`"));
  start_daemons({3});
  expect_recovery();
  EXPECT_EQ(get_status(0).quorum.voter_count, 4U);
}

// The simulator runs `coblob create` only until the first cluster exists.
TEST_F(LifecycleScenario, NodesWithoutFilesCreateNoClusterInAnEmptyEtcd) {
  start_hosts(3);
  crash_daemons(all_hosts_);
  for (const HostIndex host : all_hosts_) cluster_->get_disk(host) = {};
  replace_etcd_data();
  start_daemons(all_hosts_);
  EXPECT_STREQ(get_status_name(read_value(0).status), "unavailable");
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("etcd holds no cluster"));
}

TEST_F(LifecycleScenario, CreationIsRefusedOnANodeThatRanInAnotherCluster) {
  start_hosts(3);
  crash_daemons(all_hosts_);
  replace_etcd_data();
  start_daemons(all_hosts_);
  EXPECT_EQ(operator_->create_cluster(0), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("this node last ran in cluster"));
}

TEST_F(LifecycleScenario, RestartWaitsForOverThreeQuartersOfTheVoters) {
  start_hosts(4);
  stop_hosts(*cluster_, all_hosts_);
  start_daemons({0, 1, 2});
  run_for(20s);
  EXPECT_FALSE(has_joined(0));
  EXPECT_THAT(get_status(0).quorum.missing_voters, ElementsAre("h3"));
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("These do not answer: h3."));
  start_daemons({3});
  expect_value(0);
}

TEST_F(LifecycleScenario, EitherHalfOfFourVotersNeedsTheFirstName) {
  start_hosts(4);
  for (const HostIndex host : all_hosts_) cluster_->metadata.set_outage(host, 1h);
  separate_hosts(*cluster_, {0, 3}, 1h);
  run_for(10s);
  EXPECT_TRUE(get_status(3).quorum.has_quorum_lease);
  EXPECT_FALSE(get_status(1).quorum.has_quorum_lease);
}

TEST_F(LifecycleScenario, LossIsAcceptedOnlyAfterTheLeasesOfDeclaredNodes) {
  start_hosts(7);
  const Hosts members = get_member_hosts(*cluster_, kShard);
  const HostIndex spare = get_spare_hosts().front();
  separate_hosts(*cluster_, members, 1h);
  for (const HostIndex host : members) {
    cluster_->metadata.set_outage(host, 1h);
    cluster_->expect_declaration(host);
  }
  run_for(1s);
  ASSERT_EQ(operator_->declare_destroyed(spare, members, /*is_forced=*/false), Status::kOk);
  cluster_->checker.allow_loss(0, {});
  Daemon& daemon = *cluster_->find_running_daemon(spare);
  const auto is_accepted = [&] {
    const Result<uint32_t> count = daemon.get_node().accept_data_loss(daemon.read_clock());
    return count && *count == 0;
  };
  ASSERT_TRUE(cluster_->context.poll_until(is_accepted, 20s));
  for (const HostIndex host : members) EXPECT_FALSE(get_status(host).quorum.has_quorum_lease);
}

TEST_F(LifecycleScenario, DeclarationCoversAnIsolatedDaemonThatRegistersDuringTheCommand) {
  start_hosts(7);
  const Hosts spares = get_spare_hosts();
  const HostIndex host = spares.front();
  crash_daemons({host});
  separate_hosts(*cluster_, {host}, 1h);
  run_for(1s);
  cluster_->expect_declaration(host);
  cluster_->context.scheduler.schedule_action(100ms, [&] { start_daemons({host}); });
  ASSERT_EQ(operator_->declare_destroyed(spares.back(), {host}, /*is_forced=*/true), Status::kOk);
  cluster_->network.restore_links();
  run_for(5s);
  EXPECT_EQ(cluster_->find_running_daemon(host), nullptr);
}

TEST_F(LifecycleScenario, TwoOfThreeNodesReturnAfterACrash) {
  start_hosts(3);
  crash_daemons({0, 1});
  start_daemons({0, 1});
  expect_value(0);
  expect_recovery();
}

TEST_F(LifecycleScenario, SuccessorThatCrashesBeforeItJoinsHasASuccessor) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  cluster_->get_disk(3) = std::exchange(cluster_->get_disk(0), {});
  cluster_->start_daemon(3, /*name_host=*/0);
  run_for(2s);
  crash_daemons({3});
  cluster_->start_daemon(3, /*name_host=*/0);
  start_daemons({1, 2});
  expect_value(1);
}

TEST_F(LifecycleScenario, DaemonAtAnotherAddressWithoutTheFileIsNoSuccessor) {
  start_hosts(3);
  crash_daemons({0, 1});
  cluster_->start_daemon(3, /*name_host=*/0);
  cluster_->start_daemon(4, /*name_host=*/1);
  run_for(20s);
  EXPECT_FALSE(has_joined(3));
  EXPECT_THAT(get_status(3).quorum.missing_voters, ElementsAre("h0", "h1"));
  EXPECT_THAT(get_status(3).wait_reason, HasSubstr("h0 (the earlier daemon at h0)"));
  EXPECT_EQ(operator_->declare_destroyed(3, {0, 1}, /*is_forced=*/true), Status::kOk);
  expect_value(3);
}

TEST_F(LifecycleScenario, NewNodesThatReachOnlyEtcdDoNotVote) {
  start_hosts(3, /*unused_host_count=*/4);
  separate_hosts(*cluster_, {3, 4, 5, 6}, 30s);
  start_daemons({3, 4, 5, 6});
  run_for(20s);
  EXPECT_EQ(get_status(0).quorum.voter_count, 3U);
  write_value(0);
  run_for(20s);
  EXPECT_EQ(get_status(0).quorum.voter_count, 7U);
}

TEST_F(LifecycleScenario, RepairReplacesALogWithoutAnOldEntry) {
  start_hosts(3);
  const MetadataOperation read{.range = get_prefix_range("log/")};
  const std::string key =
      cluster_->metadata.apply_call(protocol::make_fixed_call({.on_success = {read}})).ranges[0].keys.at(1).key;
  cluster_->metadata.apply_call(protocol::make_fixed_call({.on_success = {{MetadataOperation::Type::kDelete, {key}}}}));
  EXPECT_EQ(repair_etcd(0), Status::kOk);
  start_daemons({3});
  expect_value(3);
}

TEST_F(LifecycleScenario, MajorityDrainsAtOnce) {
  start_hosts(10);
  const Hosts members = get_member_hosts(*cluster_, kShard);
  const Hosts spares = get_spare_hosts();
  // The entries of the stops reach the other voters only after those nodes would have exited.
  MessageHold& requests = hold_messages<protocol::ConfirmationRequest>(kAnyNode, kAnyNode);
  cluster_->set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    return requests.intercept_message(decode_frame(sender, receiver, frame));
  });
  cluster_->context.scheduler.schedule_action(2500ms, [&] { requests.stop_holding(); });
  stop_hosts(*cluster_, spares);
  for (const HostIndex host : spares) EXPECT_FALSE(cluster_->has_saved_file(host));
  run_for(10s);
  EXPECT_EQ(get_status(members[0]).quorum.voter_count, 3U);
  write_value(members[0]);
}

TEST_F(LifecycleScenario, LastThreeVotersSaveTheirLogsWithoutReplicas) {
  start_hosts(7);
  const Hosts members = get_member_hosts(*cluster_, kShard);
  const Hosts spares = get_spare_hosts();
  crash_daemons(members);
  run_for(10s);
  stop_hosts(*cluster_, {spares[0]});
  EXPECT_FALSE(cluster_->has_saved_file(spares[0]));
  stop_hosts(*cluster_, {spares[1]});
  EXPECT_TRUE(cluster_->has_saved_file(spares[1]));
  EXPECT_EQ(get_status(spares[2]).quorum.voter_count, 3U);
}

TEST_F(LifecycleScenario, SimultaneousDrainsLeaveThreeVoters) {
  start_hosts(7);
  const Hosts spares = get_spare_hosts();
  crash_daemons(get_member_hosts(*cluster_, kShard));
  run_for(10s);
  // Each decides before etcd has the stop of another.
  cluster_->context.rates.max_metadata_delay = 100ms;
  stop_hosts(*cluster_, {spares[0], spares[1], spares[2]});
  EXPECT_EQ(read_etcd_log(cluster_->metadata)->get_voter_sets().rbegin()->second.size(), 3U);
}

// Only the nodes that exit know that their removals have taken effect.
TEST_F(LifecycleScenario, MajorityDrainsWhileItIsCutOff) {
  start_hosts(10);
  const Hosts members = get_member_hosts(*cluster_, kShard);
  const Hosts spares = get_spare_hosts();
  for (const HostIndex host : spares) cluster_->drain_daemon(*cluster_->find_running_daemon(host));
  run_for(200ms);
  separate_hosts(*cluster_, spares, 1h);
  for (const HostIndex host : spares) {
    Daemon& daemon = *cluster_->find_running_daemon(host);
    daemon.get_loop().post_handler([&daemon](Time now) { daemon.get_node().stop(now); });
  }
  run_for(20s);
  EXPECT_EQ(get_status(members[0]).quorum.voter_count, 3U);
  write_value(members[0]);
}

TEST_F(LifecycleScenario, DeclarationOfAMajorityNeedsForce) {
  start_hosts(3);
  crash_daemons({0, 1});
  run_for(10s);
  EXPECT_THAT(get_status(2).wait_reason, HasSubstr("These do not answer: h0 h1."));
  EXPECT_EQ(operator_->declare_destroyed(2, {0, 1}, /*is_forced=*/false), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("--force"));
  EXPECT_EQ(operator_->declare_destroyed(2, {0}, /*is_forced=*/true, 5s), Status::kTimeout);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("Missing voters: h1."));
  EXPECT_EQ(operator_->declare_destroyed(2, {1}, /*is_forced=*/true), Status::kOk);
  start_daemons({3, 4});
  expect_value(3);
}

TEST_F(LifecycleScenario, ForcedDeclarationRefusesAWaitingDaemon) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  start_daemons({0, 1});
  run_for(2s);
  EXPECT_EQ(operator_->declare_destroyed(0, {1, 2}, /*is_forced=*/true), Status::kInvalidArgument);
  EXPECT_EQ(operator_->declare_destroyed(0, {2}, /*is_forced=*/true), Status::kOk);
  expect_value(0);
}

TEST_F(LifecycleScenario, StopIsUnsafeIfNoMajorityWouldRemain) {
  start_hosts(7);
  const Hosts spares = get_spare_hosts();
  EXPECT_TRUE(get_status(spares[3]).is_safe_to_stop);
  for (const HostIndex host : all_hosts_) cluster_->metadata.set_outage(host, 1h);
  crash_daemons({spares[0], spares[1], spares[2]});
  run_for(3s);
  EXPECT_FALSE(get_status(spares[3]).is_safe_to_stop);
  EXPECT_THAT(get_status(spares[3]).stop_consequence, HasSubstr("only 3 of the 7 voters would remain"));
}

TEST_F(LifecycleScenario, RepairOfACurrentEtcdChangesNothing) {
  start_hosts(3);
  const Revision revision = cluster_->metadata.get_revision();
  for (const bool is_forced : {false, true}) {
    EXPECT_EQ(repair_etcd(0, {.is_forced = is_forced}), Status::kOk);
    EXPECT_THAT(operator_->get_last_output(), HasSubstr("needs no repair"));
  }
  EXPECT_EQ(cluster_->metadata.get_revision(), revision);
}

TEST_F(LifecycleScenario, RepairReplacesNoOtherCluster) {
  start_hosts(3);
  Cluster other_cluster(
      [this] {
        SimulationConfig config = config_;
        ++config.seed;
        return config;
      }(),
      TraceSink());
  start_stopped_hosts(other_cluster);
  other_cluster.context.run_for(1s);
  replace_etcd_data(other_cluster.metadata.get_data());
  EXPECT_EQ(repair_etcd(0), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("whose records a repair of cluster"));
  expect_value(0);
}

TEST_F(LifecycleScenario, StoppedClusterRepairsAnEmptyEtcd) {
  start_hosts(5);
  stop_hosts(*cluster_, all_hosts_);
  replace_etcd_data();
  start_daemons({0, 1, 2});
  EXPECT_EQ(repair_etcd(0), Status::kPermissionDenied);
  start_daemons({3, 4});
  EXPECT_EQ(repair_etcd(0), Status::kOk);
  expect_value(0);
  expect_recovery();
}

TEST_F(LifecycleScenario, RepairFindsFilesThatHaveMovedToOtherAddresses) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  replace_etcd_data();
  for (const HostIndex host : {0, 1}) {
    cluster_->get_disk(host + 3) = std::exchange(cluster_->get_disk(host), {});
    cluster_->start_daemon(host + 3, /*name_host=*/host);
  }
  start_daemons({2});
  run_for(2s);
  const auto repair_on = [this](HostIndex host) { return operator_->repair_etcd(host) == Status::kOk; };
  EXPECT_TRUE(std::ranges::any_of(Hosts{2, 3, 4}, repair_on));
  expect_value(3);
}

// The daemon between the two starts has confirmed entries that its file lacks.
TEST_F(LifecycleScenario, FileCountsOnlyOnceForARepair) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  start_daemons({0});
  run_for(2s);
  crash_daemons({0});
  replace_etcd_data();
  start_daemons(all_hosts_);
  EXPECT_EQ(repair_etcd(1), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("Without a log: h0."));
  cluster_->log_monitor.discard_missing_entries(cluster_->find_running_daemon(1)->get_node().get_context().log);
  EXPECT_EQ(repair_etcd(1, {.is_forced = true}), Status::kOk);
  expect_salvaged_value(1);
}

TEST_F(LifecycleScenario, DaemonConfirmsNothingUntilItsFileIsMarked) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  start_daemons(all_hosts_);
  cluster_->find_running_daemon(0)->is_disk_full = true;
  run_for(10s);
  EXPECT_FALSE(has_joined(1));
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("last-record.bin: No space left on device"));
  cluster_->find_running_daemon(0)->is_disk_full = false;
  expect_value(0);
}

TEST_F(LifecycleScenario, BlankDaemonDoesNotConfirmARepair) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  std::vector<HostIndex> hosts = all_hosts_;
  std::ranges::sort(hosts, {}, [this](HostIndex host) {
    return protocol::decode_log_image(cluster_->get_saved_file(host).record_log)->get_newest_position().index;
  });
  const HostIndex blank_host = hosts.front();
  const HostIndex repairing_host = hosts.back();
  replace_etcd_data();
  start_daemons(all_hosts_);
  // That host answers the survey, but loses its disk before it has confirmed the repair.
  cluster_->metadata.set_outage(blank_host, 1h);
  ASSERT_EQ(operator_->repair_etcd(repairing_host, {}, 3s), Status::kTimeout);
  crash_daemons({blank_host});
  cluster_->get_disk(blank_host) = {};
  cluster_->metadata.set_outage(blank_host, 0h);
  start_daemons({blank_host});
  EXPECT_EQ(repair_etcd(repairing_host), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("Without a log: " + get_host_name(blank_host) + "."));
  EXPECT_THAT(get_status(blank_host).wait_reason, HasSubstr("has lost its record log"));
  EXPECT_EQ(repair_etcd(repairing_host, {.is_forced = true}), Status::kOk);
  expect_salvaged_value(blank_host);
}

TEST_F(LifecycleScenario, CrashedNodesRefuseAnOlderSnapshot) {
  start_hosts(4);
  expect_refusal_of_a_snapshot();
}

TEST_F(LifecycleScenario, CrashedNodesRefuseASnapshotFromAfterAForcedRepair) {
  start_hosts(4);
  stop_hosts(*cluster_, all_hosts_);
  replace_etcd_data();
  start_daemons(all_hosts_);
  ASSERT_EQ(repair_etcd(0, {.is_forced = true}), Status::kOk);
  expect_salvaged_value(0);
  expect_refusal_of_a_snapshot();
}

TEST_F(LifecycleScenario, ForcedRepairDeclaresTheAbsentVoters) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  replace_etcd_data();
  start_daemons({0, 1});
  EXPECT_EQ(repair_etcd(0, {.is_forced = true}), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("Not answering: h2."));
  EXPECT_EQ(repair_etcd(0, {.is_forced = true, .absent_names = {"h1", "h2"}}), Status::kInvalidArgument);
  EXPECT_EQ(repair_etcd(0, {.is_forced = true, .absent_names = {"h2"}}), Status::kOk);
  start_daemons({3});
  expect_salvaged_value(3);
}

TEST_F(LifecycleScenario, RepairReplacesNoBranchThatHasTakenEffect) {
  start_hosts(6);
  const Hosts later_hosts{1, 2, 3, 4, 5};
  cluster_->metadata.set_outage(0, 1h);
  stop_hosts(*cluster_, {0});
  cluster_->metadata.set_outage(0, 0h);
  run_for(10s);
  stop_hosts(*cluster_, later_hosts);
  replace_etcd_data();
  start_daemons({0});
  run_for(1s);
  cluster_->log_monitor.discard_missing_entries(cluster_->find_running_daemon(0)->get_node().get_context().log);
  ASSERT_EQ(repair_etcd(0, {.is_forced = true, .absent_names = get_host_names(later_hosts)}), Status::kOk);
  run_for(3s);
  for (const HostIndex host : later_hosts) cluster_->log_monitor.ignore_host(host);
  start_daemons(later_hosts);
  EXPECT_EQ(repair_etcd(1), Status::kPermissionDenied);
  EXPECT_THAT(operator_->get_last_output(), HasSubstr("have taken effect and contradict"));

  // The operator follows the advice. No node of the first repair answers the second.
  const Epoch first_epoch = get_record().epoch;
  stop_hosts(*cluster_, {0});
  replace_etcd_data();
  ASSERT_EQ(repair_etcd(1, {.is_forced = true}), Status::kOk);
  const protocol::ClusterMap map = protocol::build_newest_map(read_etcd_log(cluster_->metadata).value());
  EXPECT_GT(map.get_record(kShard).epoch, first_epoch + protocol::kRestoreMargin);
}

// The second repair has the same inputs as the first, and its wall clock is before the time of the file.
TEST_F(LifecycleScenario, ForcedRepairsFromOneFileChooseDifferentEpochs) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  const Disk disk = cluster_->get_disk(0);
  const TrueTime start_time = cluster_->context.get_time();
  const Epoch first_epoch = force_repair_from_disk(disk, -24h);
  EXPECT_NE(force_repair_from_disk(disk, -24h - (cluster_->context.get_time() - start_time)), first_epoch);
}

TEST_F(LifecycleScenario, LaterForcedRepairFromOneFileHasHigherEpochs) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  const Disk disk = cluster_->get_disk(0);
  for (int count = 0; count < 8; ++count) {
    run_for(5s);
    const Epoch previous_epoch = get_record().epoch;
    EXPECT_GT(force_repair_from_disk(disk), previous_epoch);
  }
}

// The inputs of the second repair are those of a first one.
TEST_F(LifecycleScenario, ForcedRepairFromANewerFileLowersTheEpochs) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  const Disk old_disk = cluster_->get_disk(0);
  run_for(10min);
  start_daemons(all_hosts_);
  expect_recovery();
  stop_hosts(*cluster_, all_hosts_);
  const Disk new_disk = cluster_->get_disk(0);
  const Epoch first_epoch = force_repair_from_disk(old_disk);
  crash_daemons({0});
  replace_etcd_data();
  cluster_->get_disk(0) = new_disk;
  cluster_->log_monitor.ignore_host(0);
  start_daemons({0});
  ASSERT_EQ(repair_etcd(0, {.is_forced = true, .absent_names = {"h1", "h2"}}), Status::kOk);
  const Epoch second_epoch =
      protocol::build_newest_map(read_etcd_log(cluster_->metadata).value()).get_record(kShard).epoch;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(second_epoch, first_epoch), "second_epoch");
}

TEST_F(LifecycleScenario, CrashedMajorityRemembersItsLastVote) {
  restart_majority_on_a_snapshot([](HostIndex /*host*/) {});
  expect_no_service();
}

TEST_F(LifecycleScenario, MajorityWithEmptyDisksConfirmsNoSnapshot) {
  restart_majority_on_a_snapshot([this](HostIndex host) { cluster_->get_disk(host) = {}; });
  expect_no_service();
  EXPECT_THAT(get_status(0).wait_reason, HasSubstr("lacks the entries: h1 h2."));
  // The files that these daemons have written are no better than none.
  crash_daemons({1, 2});
  start_daemons({1, 2});
  run_for(10s);
  expect_no_service();

  cluster_->log_monitor.discard_missing_entries(cluster_->find_running_daemon(0)->get_node().get_context().log);
  ASSERT_EQ(repair_etcd(0, {.is_forced = true}), Status::kOk);
  expect_salvaged_value(1);
}

// h0 is one of two remaining voters, and has stopped before it could learn that its registration had taken effect.
TEST_F(LifecycleScenario, SuccessorOfARegistrationThatHasTakenEffectHasItsVotes) {
  start_hosts(5);
  crash_daemons({0, 2, 3, 4});
  restart_with_empty_disks({0});
  run_for(3s);
  stop_hosts(*cluster_, {0});
  ASSERT_EQ(operator_->declare_destroyed(1, {2, 3, 4}, /*is_forced=*/true), Status::kOk);
  run_for(3s);
  start_daemons({0});
  run_for(10s);
  EXPECT_TRUE(has_joined(0)) << get_status(0).wait_reason;
}

// All inputs are those of a cluster in which h1 and h2 have crashed at the time of the snapshot.
TEST_F(LifecycleScenario, MajorityWithDisksFromABackupConfirmsASnapshot) {
  restart_majority_on_a_snapshot([this](HostIndex host) {
    cluster_->get_disk(host) = disks_at_snapshot_[host];
    for (const HostIndex ignored_host : all_hosts_) cluster_->log_monitor.ignore_host(ignored_host);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_status(0).quorum.has_quorum_lease), "has_quorum_lease");
}

TEST_F(LifecycleScenario, MajorityWithEmptyDisksConfirmsASnapshotOfTheEarlierClusterVersion) {
  config_.node.max_cluster_version = protocol::kFirstClusterVersion;
  restart_majority_on_a_snapshot([this](HostIndex host) {
    cluster_->get_disk(host) = {};
    for (const HostIndex ignored_host : all_hosts_) cluster_->log_monitor.ignore_host(ignored_host);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_status(0).quorum.has_quorum_lease), "has_quorum_lease");
}

TEST_F(LifecycleScenario, MajorityWithEmptyDisksWaitsForAnOperator) {
  start_hosts(3);
  restart_with_empty_disks({1, 2});
  run_for(10s);
  expect_no_service();
  EXPECT_THAT(get_status(1).wait_reason, HasSubstr("`coblob declare-destroyed NAME... --force`"));
  EXPECT_THAT(get_status(1).quorum.missing_voters, ElementsAre("h1", "h2"));
  EXPECT_EQ(operator_->declare_destroyed(1, {1, 2}, /*is_forced=*/true), Status::kOk);
  expect_recovery();
  expect_value(1);
  EXPECT_EQ(operator_->declare_destroyed(0, {1}, /*is_forced=*/true), Status::kInvalidArgument);

  // They have caught up, so their successors count.
  crash_daemons({1, 2});
  start_daemons({1, 2});
  expect_recovery();
  expect_value(2);
}

TEST_F(LifecycleScenario, MajorityReturnsOnceItHasItsDisksAgain) {
  start_hosts(3);
  const std::array disks{cluster_->get_disk(1), cluster_->get_disk(2)};
  restart_with_empty_disks({1, 2});
  run_for(10s);
  crash_daemons({1, 2});
  for (const HostIndex host : {1, 2}) cluster_->get_disk(host) = disks[host - 1];
  start_daemons({1, 2});
  expect_recovery();
  expect_value(1);
}

TEST_F(LifecycleScenario, MinorityWithAnEmptyDiskNeedsNoOperator) {
  start_hosts(3);
  crash_daemons({1});
  restart_with_empty_disks({2});
  start_daemons({1});
  expect_recovery();
  expect_value(2);
}

TEST_F(LifecycleScenario, FullDisksOfAMajorityDelayOnlyChangesOfRecords) {
  start_hosts(3);
  for (const HostIndex host : {1, 2}) cluster_->find_running_daemon(host)->is_disk_full = true;
  start_daemons({3});
  run_for(20s);
  EXPECT_FALSE(has_joined(3));
  EXPECT_THAT(get_status(3).wait_reason, HasSubstr("waiting for a quorum"));
  EXPECT_EQ(get_status(0).quorum.voter_count, 3U);
  write_value(1);
  expect_value(2);
  cluster_->find_running_daemon(1)->is_disk_full = false;
  run_for(5s);
  EXPECT_TRUE(has_joined(3));
}

TEST_F(LifecycleScenario, VoterWithAFailedDiskCountsAsMissingUntilItsRecordSaysSo) {
  start_hosts(4);
  ASSERT_TRUE(get_status(3).is_safe_to_stop);
  for (const HostIndex host : all_hosts_) cluster_->metadata.set_outage(host, 2s);
  cluster_->find_running_daemon(0)->is_disk_full = true;
  run_for(1s);
  EXPECT_THAT(get_status(3).quorum.missing_voters, ElementsAre("h0"));
  EXPECT_FALSE(get_status(3).is_safe_to_stop);
  EXPECT_THAT(get_status(3).stop_consequence, HasSubstr("cannot write last-record.bin: h0"));
  EXPECT_TRUE(get_status(0).is_safe_to_stop);
  run_for(5s);
  EXPECT_THAT(get_status(3).quorum.missing_voters, ElementsAre());
  EXPECT_TRUE(get_status(3).is_safe_to_stop);
}

TEST_F(LifecycleScenario, FailedDiskAndOneCrashPermitAFailover) {
  start_hosts(4);
  const HostIndex owner = get_member_hosts(*cluster_, kShard).front();
  Daemon& failing_daemon = *cluster_->find_running_daemon(owner == 0 ? 1 : 0);
  const HostIndex observer = owner == 3 ? 2 : 3;
  failing_daemon.is_disk_full = true;
  run_for(20s);
  crash_daemons({owner});
  run_for(10s);
  const auto has_failed_over = [&] {
    return get_status(observer).leased_shard_count == config_.node.cluster.shard_count;
  };
  EXPECT_TRUE(has_failed_over());
  failing_daemon.is_disk_full = false;
  run_for(5s);
  EXPECT_TRUE(has_failed_over());
  expect_value(observer);
}

TEST_F(LifecycleScenario, FailedDiskAmongThreeVotersPermitsTheRestartOfAnother) {
  start_hosts(3);
  cluster_->find_running_daemon(0)->is_disk_full = true;
  run_for(2s);
  crash_daemons({1});
  start_daemons({1});
  expect_recovery();
  expect_value(1);
}

// h1 has confirmed the entry that the snapshot lacks only from memory, and h2 has lost its disk.
TEST_F(LifecycleScenario, SuccessorOfAVoterWithAFailedDiskConfirmsNoSnapshot) {
  restart_majority_on_a_snapshot(
      [this](HostIndex host) {
        if (host == 2) cluster_->get_disk(host) = {};
      },
      /*failing_hosts=*/{1});
  expect_no_service();
  crash_daemons({1, 2});
  start_daemons({1, 2});
  run_for(10s);
  expect_no_service();
}

TEST_F(LifecycleScenario, VotersWhoseDisksHaveRecoveredKeepTheirVotes) {
  start_hosts(3);
  for (const HostIndex host : all_hosts_) {
    cluster_->find_running_daemon(host)->is_disk_full = true;
    run_for(2s);
  }
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->is_disk_full = false;
  run_for(5s);
  crash_daemons({1, 2});
  start_daemons({1, 2});
  expect_recovery();
  expect_value(1);
}

// A later repair continues above the epochs of each node that answers it.
TEST_F(LifecycleScenario, GreetingHasTheEpochsOfAForcedRepair) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  replace_etcd_data();
  start_daemons(all_hosts_);
  ASSERT_EQ(repair_etcd(0, {.is_forced = true}), Status::kOk);
  run_for(5s);
  const protocol::Greeting greeting = make_greeting(cluster_->find_running_daemon(1)->get_node().get_context());
  EXPECT_EQ(greeting.last_run_numbers.epoch, get_record().epoch);
}

// A starting node learns only from etcd that another branch than that of its file has taken effect.
TEST_F(LifecycleScenario, EtcdNamesTheLastChangeOfAShardAsEffective) {
  start_hosts(4);
  change_members(get_record().get_nodes());
  const uint64_t index = cluster_->log_monitor.get_log().get_effective_position().index;
  run_for(3s);
  EXPECT_GE(read_etcd_log(cluster_->metadata)->get_effective_position().index, index);
  const Revision revision = cluster_->metadata.get_revision();
  run_for(10s);
  EXPECT_EQ(cluster_->metadata.get_revision(), revision);
}

TEST_F(LifecycleScenario, FileSurvivesAStartOnABranchThatTookNoEffect) {
  start_hosts(3);
  stop_hosts(*cluster_, all_hosts_);
  const EtcdData snapshot = cluster_->metadata.get_data();
  start_daemons({0});
  run_for(2s);
  stop_hosts(*cluster_, {0});
  replace_etcd_data(snapshot);
  start_daemons({1, 2});
  run_for(2s);
  EXPECT_EQ(operator_->declare_destroyed(1, {0}, /*is_forced=*/true), Status::kOk);
  run_for(5s);
  start_daemons({0});
  expect_recovery();
  expect_value(0);
}

// No entry follows the empty one, so etcd does not show that it has taken effect. The saved file has the other branch.
TEST_F(LifecycleScenario, StartingNodeLeavesABranchThatPartsAtTheLastEntry) {
  constexpr HostIndex kNewHost = 3;
  start_hosts(3);
  cluster_->has_wrong_metadata = true;
  const std::string key = protocol::get_node_key(get_host_name(0));
  append_to_etcd_log(cluster_->metadata, {key, read_etcd_log(cluster_->metadata)->get_newest_value(key)});
  cluster_->metadata.replace_data(cluster_->metadata.get_data(), kSecondEtcd);
  run_for(5s);
  cluster_->metadata.set_endpoints(kNewHost, {kSecondEtcd});
  separate_hosts(*cluster_, {kNewHost}, 1h);
  start_daemons({kNewHost});
  run_for(2s);
  stop_hosts(*cluster_, {kNewHost});
  const protocol::RecordLog log = read_etcd_log(cluster_->metadata).value();
  const protocol::RecordLog other_log = read_etcd_log(cluster_->metadata, kSecondEtcd).value();
  ASSERT_TRUE(other_log.contradicts(log.get_newest_position()));
  ASSERT_TRUE(other_log.contains(log.get_effective_position()));

  cluster_->metadata.set_endpoints(kNewHost, {kMainEtcd});
  cluster_->network.restore_links();
  start_daemons({kNewHost});
  run_for(15s);
  ASSERT_TRUE(has_joined(kNewHost));
  expect_value(kNewHost);
}

class LostVoteScenario : public LossScenario {
 protected:
  void SetUp() override {
    config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 3;
    cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  }

  static const protocol::RecordLog& get_log(Daemon& daemon) { return daemon.get_node().get_context().log; }
};

// An open bug: a daemon first writes last-record.bin after its registration.
TEST_F(LostVoteScenario, CreationWithTwoCrashedVotersNeedsAForcedDeclaration) {
  for (const HostIndex host : {1, 2}) {
    Daemon& daemon = cluster_->start_daemon(host);
    wait_until([&] { return get_log(daemon).find_node(daemon.get_id()) != nullptr; });
    cluster_->crash_daemon(daemon, CrashKind::kProcess);
  }
  Daemon& creator = cluster_->start_daemon(0);
  wait_until([&] { return get_log(creator).get_cluster_id() != 0; });
  start_stopped_hosts(*cluster_);
  RecoveryChecks recovery(*cluster_);
  const bool is_replicated = recovery.poll_full_replication(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_replicated), "is_replicated");
  EXPECT_EQ(ClusterOperator(*cluster_).declare_destroyed(0, {1, 2}, /*is_forced=*/true), Status::kOk);
  wait_until([&] { return creator.get_status().quorum.has_quorum_lease; });
}

// The greetings say only that their daemons have saved logs.
TEST_F(LostVoteScenario, RepairIsRefusedIfAMajorityInheritsLostVotes) {
  start_stopped_hosts(*cluster_);
  RecoveryChecks(*cluster_).wait_for_full_replication();
  run_for(6s);
  crash_hosts(*cluster_, {1, 2}, CrashKind::kProcess);
  for (const HostIndex host : {1, 2}) cluster_->get_disk(host) = {};
  start_stopped_hosts(*cluster_);
  run_for(6s);
  stop_hosts(*cluster_, {1, 2});
  cluster_->has_wrong_metadata = true;
  cluster_->metadata.replace_data({});
  start_stopped_hosts(*cluster_);
  run_for(6s);
  const protocol::RecordLog& log = get_log(*cluster_->find_running_daemon(0));
  const uint64_t index_before_repair = log.get_newest_position().index;
  ClusterOperator cluster_operator(*cluster_);
  ASSERT_NE(cluster_operator.repair_etcd_from_longest_log(0), Status::kOk);
  EXPECT_EQ(log.get_newest_position().index, index_before_repair);
}

}  // namespace
}  // namespace coblob::simulator
