// The rules of docs/upgrades.md. VersionMonitor checks each frame and saved file.
#include <gmock/gmock.h>

#include "protocol/metadata/etcd_log.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/runtime/context.h"
#include "scenario.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/record_forger.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class UpgradeScenario : public Scenario {
 protected:
  UpgradeScenario() {
    config_.initial_host_count = config_.node.expected_node_count = 6;
    config_.max_host_count = config_.failure_domain_count = 7;
    config_.node.max_cluster_version = kEarlierRelease;
  }

  HostIndex get_host(NodeId node) { return get_daemon(node).get_host(); }
  Daemon& get_latest_daemon(HostIndex host) { return *cluster_->find_latest_daemon(host); }
  const protocol::Context& get_node_context(HostIndex host) { return get_latest_daemon(host).get_node().get_context(); }
  protocol::ClusterVersion get_etcd_version() { return get_newest_version(read_etcd_log(cluster_->metadata).value()); }

  void wait_until_quiet() {
    RecoveryChecks(*cluster_).wait_for_full_replication();
    run_for(6s);
  }

  void restart_with_release(const std::vector<HostIndex>& hosts, protocol::ClusterVersion release) {
    stop_hosts(*cluster_, hosts);
    for (const HostIndex host : hosts) {
      cluster_->install_release(host, release);
      cluster_->start_daemon(host);
    }
    wait_until_quiet();
  }

  void start_unfinalized_cluster() {
    start_cluster();
    write_key(writer_);
    restart_with_release(get_running_hosts(*cluster_), kNextRelease);
  }

  std::string finalize_upgrade(HostIndex host, Status expected_status = Status::kOk, Duration timeout = 5s) {
    ClusterOperator cluster_operator(*cluster_);
    EXPECT_EQ(cluster_operator.finalize_upgrade(host, timeout), expected_status) << cluster_operator.get_last_output();
    return cluster_operator.get_last_output();
  }

  // Keeps each transaction that would raise the version in version_call_, if it fails to reach etcd.
  void capture_version_calls() {
    cluster_->metadata.set_failure_listener([this](const MetadataCall& call) {
      if (std::ranges::any_of(call.make_transaction(1).on_success, [](const MetadataOperation& operation) {
            return operation.type == MetadataOperation::Type::kPut &&
                   operation.range.key.ends_with(protocol::kVersionKey);
          }))
        version_call_ = call;
    });
  }

  // Returns the transaction of a finalization, which has not reached etcd.
  MetadataCall capture_finalization() {
    capture_version_calls();
    set_etcd_reachable(false);
    finalize_upgrade(0, Status::kTimeout, 100ms);
    run_for(10s);
    set_etcd_reachable(true);
    run_for(3s);
    EXPECT_EQ(get_etcd_version(), kEarlierRelease);
    return version_call_;
  }

  // The new daemon must exit, and is not replaced.
  void expect_refusal(Daemon& daemon) {
    const uint64_t refusal_count = cluster_->context.coverage.refused_releases;
    daemon.has_stop_signal = true;
    run_for(2s);
    EXPECT_EQ(cluster_->context.coverage.refused_releases, refusal_count + 1);
    const std::string key = get_etcd_record_key(cluster_->metadata, protocol::get_node_key(daemon.get_name()));
    const auto record = protocol::decode_node_record(
        {protocol::get_node_key(daemon.get_name()), cluster_->metadata.get_data().get_key(key).value});
    EXPECT_TRUE(!record || record->token != daemon.get_token()) << "it has registered";
  }

  // Finalizes the upgrade while a backup gets no record. Returns its host.
  HostIndex finalize_without_backup() {
    const NodeId backup = get_record().members.back().node;
    cluster_->metadata.set_outage(get_host(backup), 1h);
    hold_records(backup);
    finalize_upgrade(get_host(get_record().get_owner()));
    run_for(200ms);
    EXPECT_EQ(get_newest_version(get_node_context(get_host(backup)).log), kEarlierRelease);
    return get_host(backup);
  }

  MetadataCall version_call_;
};

TEST_F(UpgradeScenario, NodesChangeTheirReleaseUntilTheFinalization) {
  const Version version = start_with_cached_value();
  EXPECT_THAT(finalize_upgrade(0), testing::HasSubstr("version is 6"));
  for (HostIndex host = 0; host < 5; ++host) restart_with_release({host}, kNextRelease);
  restart_with_release({2}, kEarlierRelease);
  EXPECT_THAT(finalize_upgrade(0, Status::kPermissionDenied), testing::HasSubstr("support version 7: h2 h5."));
  restart_with_release({2, 5}, kNextRelease);
  EXPECT_FALSE(get_node_context(0).is_feature_enabled(kNextRelease));

  EXPECT_THAT(finalize_upgrade(0), testing::HasSubstr("version is 7"));
  run_for(200ms);
  for (Daemon* daemon : cluster_->get_running_daemons()) EXPECT_EQ(daemon->get_status().cluster_version, kNextRelease);
  EXPECT_EQ(read_version(reader_), version);
  expect_refusal(cluster_->start_daemon(6));
}

TEST_F(UpgradeScenario, NewClusterHasTheHighestVersionThatAllNodesSupport) {
  config_.node.max_cluster_version = kNextRelease;
  start_cluster();
  EXPECT_EQ(get_etcd_version(), kNextRelease);
}

TEST_F(UpgradeScenario, CreationAtTheNextVersionFailsIfADaemonOfTheEarlierReleaseRegistersFirst) {
  config_.node.max_cluster_version = kNextRelease;
  cluster_ = std::make_unique<Cluster>(config_, TraceSink());
  start_stopped_hosts(*cluster_);
  const auto are_all_registered = [this] { return get_node_context(0).log.get_newest_roster().size() == 6; };
  ASSERT_TRUE(cluster_->context.run_until(are_all_registered, 2s));
  capture_version_calls();
  cluster_->metadata.set_outage(0, 1h);
  ASSERT_TRUE(cluster_->context.run_until([this] { return version_call_.make_transaction != nullptr; }, 1s));
  cluster_->install_release(6, kEarlierRelease);
  cluster_->start_daemon(6);
  run_for(200ms);
  EXPECT_FALSE(cluster_->metadata.apply_call(version_call_).has_succeeded);
}

TEST_F(UpgradeScenario, BothSidesRefuseAHandshakeWithTheEarlierReleaseAfterTheFinalization) {
  start_unfinalized_cluster();
  cluster_->metadata.set_outage(6, 1h);
  Daemon& old_daemon = cluster_->start_daemon(6);
  const auto find_fault = [](Daemon& receiver, Daemon& peer) {
    return receiver.get_node().find_peer_fault(peer.get_id(), as_byte_span(peer.get_node().get_greeting()));
  };
  EXPECT_EQ(find_fault(old_daemon, get_latest_daemon(0)) + find_fault(get_latest_daemon(0), old_daemon), "");
  finalize_upgrade(0);
  EXPECT_THAT(find_fault(old_daemon, get_latest_daemon(0)), testing::HasSubstr("has cluster version 7"));
  EXPECT_THAT(find_fault(get_latest_daemon(0), old_daemon), testing::HasSubstr("at most cluster version 6"));
}

TEST_F(UpgradeScenario, SilentDaemonOfTheEarlierReleasePreventsTheFinalizationUntilItIsDeclared) {
  start_unfinalized_cluster();
  restart_with_release({5}, kEarlierRelease);
  get_latest_daemon(5).get_loop().pause_now(20s);
  cluster_->network.isolate_host(5, 1h);  // Its peers would send it the declaration.
  run_for(10s);
  ASSERT_FALSE(cluster_->log_monitor.get_voters().get_nodes().contains(get_latest_daemon(5).get_id()));
  finalize_upgrade(0, Status::kPermissionDenied);
  cluster_->expect_declaration(5);
  ASSERT_EQ(ClusterOperator(*cluster_).declare_destroyed(0, {5}, /*is_forced=*/false), Status::kOk);
  finalize_upgrade(0);
  cluster_->metadata.get_data().apply_transaction(
      {.on_success = {{MetadataOperation::Type::kPut, {"log/later"}, "an entry of the next release"}}});
  get_latest_daemon(5).has_stop_signal = true;
  run_for(20s);
  EXPECT_FALSE(get_latest_daemon(5).is_running());
}

TEST_F(UpgradeScenario, ReplacedOwnerOfTheEarlierReleaseExitsWhenItResumesAfterTheFinalization) {
  start_cluster();
  std::vector<HostIndex> hosts = get_running_hosts(*cluster_);
  std::erase(hosts, get_host(owner_));
  for (const HostIndex host : hosts) restart_with_release({host}, kNextRelease);
  Daemon& old_daemon = get_daemon(owner_);
  write_key(writer_);
  read_version(owner_);
  old_daemon.get_loop().pause_now(15s);
  old_daemon.has_stop_signal = cluster_->are_failures_expected = true;
  cluster_->install_release(6, kNextRelease);
  cluster_->start_daemon(6, old_daemon.get_host());
  run_for(10s);
  finalize_upgrade(hosts.front());
  write_key(writer_);
  run_for(15s);
  EXPECT_FALSE(old_daemon.is_running());
}

TEST_F(UpgradeScenario, FinalizationFailsIfADaemonOfTheEarlierReleaseRegistersFirst) {
  start_unfinalized_cluster();
  const MetadataCall finalization = capture_finalization();
  cluster_->start_daemon(6);
  run_for(1s);
  EXPECT_FALSE(cluster_->metadata.apply_call(finalization).has_succeeded);
  run_for(3s);
}

TEST_F(UpgradeScenario, RegistrationOfTheEarlierReleaseFailsIfTheFinalizationComesFirst) {
  start_unfinalized_cluster();
  const MetadataCall finalization = capture_finalization();
  Daemon& daemon = cluster_->start_daemon(6);
  const auto has_proposed = [&] { return daemon.get_node().export_state(daemon.read_clock()).node_id != kNoNode; };
  ASSERT_TRUE(cluster_->context.run_until(has_proposed, 1s));
  ASSERT_TRUE(cluster_->metadata.apply_call(finalization).has_succeeded);
  expect_refusal(daemon);
}

TEST_F(UpgradeScenario, PendingFinalizationKeepsOutTheEarlierRelease) {
  start_cluster();
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  append_to_etcd_log(cluster_->metadata, protocol::encode_record(protocol::VersionRecord{kNextRelease}));
  ASSERT_TRUE(cluster_->has_saved_file(get_host(owner_)));
  expect_refusal(cluster_->start_daemon(get_host(owner_)));
  EXPECT_TRUE(cluster_->has_saved_file(get_host(owner_)));
}

TEST_F(UpgradeScenario, PendingFinalizationEnablesNothing) {
  start_unfinalized_cluster();
  separate_hosts(*cluster_, {0}, 1s);
  for (HostIndex host = 1; host < 6; ++host) cluster_->metadata.set_outage(host, 1s);
  finalize_upgrade(0, Status::kTimeout, 500ms);
  ASSERT_EQ(get_newest_version(get_node_context(0).log), kNextRelease);
  EXPECT_FALSE(get_node_context(0).is_feature_enabled(kNextRelease));
  finalize_upgrade(0);
}

TEST_F(UpgradeScenario, EarlierReleaseNeitherAwaitsNorRepairsALogThatItCannotRead) {
  start_cluster();
  cluster_->has_wrong_metadata = true;
  cluster_->metadata.replace_data({});
  const std::string version = protocol::encode_record(protocol::VersionRecord{kNextRelease}).value;
  cluster_->metadata.get_data().apply_transaction(
      {.on_success = {
           {MetadataOperation::Type::kPut, {protocol::get_etcd_record_key({}, protocol::kVersionKey)}, version},
           {MetadataOperation::Type::kPut, {"log/later"}, "an entry of the next release"}}});
  expect_refusal(cluster_->start_daemon(6));
  ClusterOperator cluster_operator(*cluster_);
  EXPECT_EQ(cluster_operator.repair_etcd(0), Status::kPermissionDenied);
  EXPECT_THAT(cluster_operator.get_last_output(), testing::HasSubstr("upgraded to cluster version 7"));
  write_key(writer_);
}

TEST_F(UpgradeScenario, ReleaseThatHasDroppedTheClusterVersionIsRefused) {
  start_cluster();
  const protocol::NodeConfig config{.min_cluster_version = kNextRelease, .max_cluster_version = kNextRelease + 1};
  EXPECT_THAT(find_version_mismatch(config, get_node_context(0).log), testing::HasSubstr("at least version 7"));
  EXPECT_EQ(find_version_mismatch(config, protocol::RecordLog()), "");
}

TEST_F(UpgradeScenario, FrameRaisesTheVersionOfANodeWhoseLogIsBehind) {
  start_unfinalized_cluster();
  EXPECT_TRUE(get_node_context(finalize_without_backup()).is_feature_enabled(kNextRelease));
}

TEST_F(UpgradeScenario, RepairKeepsTheVersion) {
  start_unfinalized_cluster();
  finalize_upgrade(0);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  cluster_->has_wrong_metadata = true;
  cluster_->metadata.replace_data({});
  start_stopped_hosts(*cluster_);
  ASSERT_EQ(ClusterOperator(*cluster_).repair_etcd_from_longest_log(get_host(get_record().get_owner())), Status::kOk);
  EXPECT_EQ(get_etcd_version(), kNextRelease);
  wait_until_quiet();
  write_key(writer_);
}

TEST_F(UpgradeScenario, ForcedRepairFromALogWithoutTheFinalizationKeepsTheVersionOfTheReplicas) {
  start_unfinalized_cluster();
  const HostIndex host = finalize_without_backup();
  write_key(writer_);
  std::vector<HostIndex> lost_hosts = get_running_hosts(*cluster_);
  std::erase(lost_hosts, host);
  crash_hosts(*cluster_, lost_hosts, CrashKind::kProcess);
  stop_hosts(*cluster_, {host});
  ASSERT_EQ(cluster_->get_saved_file(host).cluster_version, kNextRelease);

  cluster_->has_wrong_metadata = true;
  cluster_->metadata.replace_data({});
  cluster_->metadata.set_outage(host, {});
  cluster_->start_daemon(host);
  cluster_->log_monitor.discard_missing_entries(get_node_context(host).log);
  const protocol::RepairOptions options{.is_forced = true, .absent_names = get_host_names(lost_hosts)};
  EXPECT_EQ(ClusterOperator(*cluster_).repair_etcd(host, options), Status::kOk);
  EXPECT_EQ(get_etcd_version(), kNextRelease);
}

TEST_F(UpgradeScenario, FileWithALaterVersionThanEtcdIsNotUsed) {
  start_unfinalized_cluster();
  const HostIndex host = get_host(get_record().members.back().node);
  cluster_->metadata.set_outage(host, 1h);
  stop_hosts(*cluster_, {host});
  cluster_->metadata.set_outage(host, {});
  cluster_->get_disk(host).saved_file.cluster_version = kNextRelease;
  Daemon& daemon = cluster_->start_daemon(host);
  run_for(3s);
  EXPECT_THAT(daemon.get_status().wait_reason,
              testing::HasSubstr("files have cluster version 7, but etcd has version 6"));
}

TEST_F(UpgradeScenario, DiskLogChangesItsFormatWithTheClusterVersion) {
  config_.node.persistence.is_enabled = true;
  start_unfinalized_cluster();
  const HostIndex host = get_host(get_record().get_owner());
  const auto load_log = [&](protocol::ClusterVersion release) {
    protocol::SavedState state;
    protocol::load_disk_log(cluster_->get_disk(host).log, get_host_name(host), state, release);
    return state;
  };
  write_key(writer_, {.is_durable = true});
  EXPECT_EQ(load_log(kEarlierRelease).replicas.size(), 1);
  finalize_upgrade(host);
  const Version version = write_key(writer_, {.is_durable = true});
  EXPECT_THROW(load_log(kEarlierRelease), std::runtime_error);
  const protocol::SavedState state = load_log(kNextRelease);
  EXPECT_EQ(state.cluster_version, kNextRelease);
  EXPECT_EQ(state.replicas.at(0).blobs.at(0).version, version);
}

TEST_F(UpgradeScenario, EachChildTalksAtTheHighestVersionThatItSharesWithItsParent) {
  config_.child_count = 2;
  config_.node.refill = true;
  start_cluster();
  const auto check_children = [this](const std::vector<int>& expected_versions) {
    run_for(2s);
    for (const HostIndex host : cluster_->get_child_hosts()) {
      const Future<ReadOutcome> read(cluster_->context);
      Client client(*cluster_, host);
      client.read_key({}, read.get_callback());
      read.wait_for_outcome();
    }
    const Version version = write_key(writer_);
    for (const HostIndex host : cluster_->get_child_hosts()) {
      const CacheEntry* entry = cluster_->find_latest_child(host)->get_cache().find_readable_entry(0);
      EXPECT_TRUE(entry != nullptr && entry->version == version);
    }
    std::vector<int> versions;
    for (const protocol::ChildStatus& child : get_latest_daemon(0).get_status().children)
      versions.push_back(child.stream_version);
    EXPECT_THAT(versions, testing::UnorderedElementsAreArray(expected_versions));
  };
  cluster_->install_release(cluster_->get_child_hosts().front(), kNextRelease);
  for (const HostIndex host : cluster_->get_child_hosts()) cluster_->start_child(host).forced_parent_host = 0;
  check_children({kEarlierRelease, kEarlierRelease});
  restart_with_release(get_running_hosts(*cluster_), kNextRelease);
  finalize_upgrade(0);
  check_children({kEarlierRelease, kNextRelease});
}

TEST_F(UpgradeScenario, ChildKeepsNoHistoryIdUnderAParentThatAnnouncesNone) {
  config_.child_count = 1;
  start_cluster();
  restart_with_release({0}, kNextRelease);
  const HostIndex host = cluster_->get_child_hosts().front();
  cluster_->install_release(host, kNextRelease);
  ChildDaemon& child = cluster_->start_child(host);
  child.forced_parent_host = 0;
  run_for(2s);
  ASSERT_NE(child.get_node().get_history_id(), 0U);
  restart_with_release({0}, kEarlierRelease);
  EXPECT_EQ(child.get_node().get_history_id(), 0U);
}

}  // namespace
}  // namespace coblob::simulator
