// The rules of docs/persistence.md.
#include "loss_scenario.h"
#include "simulator/durability_checks.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class PersistenceScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kFillerKey = 7;
  static constexpr ClientWrite kDurablePut{.is_durable = true};

  PersistenceScenario() {
    config_.node.persistence = {.is_enabled = true, .segment_bytes = 4000};
    config_.keys = {"k0", "k1", "k2", "k3", "k4", "k5", "k6", "k7"};
  }

  // Returns the ID of the write.
  uint32_t store_value(const ClientWrite& request = {}) {
    write_key(writer_, request);
    return cluster_->checker.get_writes().back().id;
  }

  void expect_value(uint32_t write_id) {
    const KeyIndex key = cluster_->checker.get_writes()[write_id].request.key;
    const ReadOutcome outcome = start_read(reader_, {.key = key}).wait_for_outcome();
    ASSERT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(cluster_->checker.find_write(key, *outcome.value)->id, write_id);
  }

  // The disks of nodes store no later write for duration.
  void stall_disks(const std::vector<NodeId>& nodes, Duration duration = 1h) {
    for (const NodeId node : nodes) get_daemon(node).log_disk_delay = duration;
    store_value({.key = kFillerKey});
    run_for(2 * config_.node.persistence.flush_interval);
    for (const NodeId node : nodes) get_daemon(node).log_disk_delay = {};
  }

  SimulatedDiskLog& get_log(NodeId node) { return cluster_->get_disk(get_daemon(node).get_host()).log; }
  std::vector<NodeId> get_members() const { return {owner_, first_backup_, second_backup_}; }

  void cut_power(const std::vector<NodeId>& destroyed_disks = {}) {
    crash_hosts(*cluster_, get_running_hosts(*cluster_), CrashKind::kHost);
    for (const NodeId node : destroyed_disks) cluster_->get_disk(get_daemon(node).get_host()) = {};
  }

  void accept_loss(bool has_all_disks = true) {
    run_for(15s);
    EXPECT_EQ(read_status(), "data_lost");
    RecoveryChecks(*cluster_).accept_data_loss(find_durable_floors(*cluster_, has_all_disks), &get_running_reader(),
                                               [this] { return !get_record().is_lost; });
  }

  void recover_from_power_loss(const std::vector<NodeId>& destroyed_disks = {}) {
    cut_power(destroyed_disks);
    start_stopped_hosts(*cluster_);
    accept_loss(destroyed_disks.empty());
  }

  Daemon& get_running_reader() { return *cluster_->find_running_daemon(get_daemon(reader_).get_host()); }

  Future<ListOutcome> start_sync() {
    Future<ListOutcome> future(cluster_->context);
    sync_client_.emplace(*cluster_, get_daemon(writer_).get_host()).sync_writes(kDefaultTimeout, future.get_callback());
    return future;
  }

  // Returns the IDs of the last writes of all keys.
  std::vector<uint32_t> overwrite_keys(int round_count) {
    std::vector<uint32_t> ids(kFillerKey);
    for (int round = 0; round < round_count; ++round) {
      for (KeyIndex key = 0; key < kFillerKey; ++key) ids[key] = store_value({.key = key, .value_size = 200});
      run_for(50ms);
    }
    return ids;
  }

 private:
  std::optional<Client> sync_client_;
};

TEST_F(PersistenceScenario, PowerLossServesNoOlderValueBeforeItIsAccepted) {
  start_cluster();
  const uint32_t durable_write = store_value(kDurablePut);
  stall_disks(get_members());
  store_value();
  recover_from_power_loss();
  expect_value(durable_write);
  EXPECT_NE(get_record().salvaged_write_time, WallTime::zero());
}

TEST_F(PersistenceScenario, DiskLogIsNoProofThatItsWriterHasStoppedServing) {
  start_with_cached_value();
  restart_node(reader_);
  write_key(writer_);
  run_for(1s);
}

TEST_F(PersistenceScenario, CopyOfADiskLogDoesNotReplaceItsSilentNode) {
  config_.max_host_count = config_.initial_host_count + 1;
  start_cluster();
  store_value(kDurablePut);
  const HostIndex host = get_daemon(owner_).get_host();
  cluster_->get_disk(config_.initial_host_count) = cluster_->get_disk(host);
  store_value();
  cluster_->crash_daemon(get_daemon(owner_), CrashKind::kHost);
  restart_node(first_backup_);
  restart_node(second_backup_);
  cluster_->start_daemon(config_.initial_host_count, host);
  run_for(20s);
  EXPECT_EQ(read_status(), "unavailable");
  EXPECT_EQ(accept_data_loss(), Status::kPermissionDenied);
}

TEST_F(PersistenceScenario, DurableWriteWaitsForEachCountedDisk) {
  start_cluster();
  stall_disks({second_backup_}, 3s);
  const uint32_t put = store_value(kDurablePut);
  recover_from_power_loss({owner_, first_backup_});
  expect_value(put);
}

TEST_F(PersistenceScenario, DurableDeleteSurvives) {
  start_cluster();
  store_value(kDurablePut);
  store_value({.value_size = std::nullopt, .is_durable = true});
  recover_from_power_loss();
  EXPECT_EQ(read_status(), "not_found");
}

TEST_F(PersistenceScenario, DurableWriteNeedsOneDisk) {
  start_cluster();
  for (const NodeId node : get_members()) get_daemon(node).is_log_disk_failing = true;
  EXPECT_EQ(start_write(writer_, kDurablePut).wait_for_outcome().status, Status::kOutcomeUnknown);
  const WriteOutcome refusal = start_write(writer_).wait_for_outcome();
  EXPECT_EQ(refusal.status, Status::kResourceExhausted);
  EXPECT_TRUE(refusal.is_limited_by_disks);
  EXPECT_EQ(start_sync().wait_for_outcome().status, Status::kResourceExhausted);
  get_daemon(first_backup_).is_log_disk_failing = false;
  run_for(10s);
  const uint32_t put = store_value(kDurablePut);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, StalledDiskDelaysOnlyDurableWritesAndAtMostForMaxLag) {
  start_cluster();
  stall_disks({owner_});
  const TrueTime start_time = get_time();
  store_value(kDurablePut);
  EXPECT_LT(get_time() - start_time, config_.node.persistence.max_lag);
  for (int count = 0; count < 100; ++count, run_for(100ms)) EXPECT_TRUE(start_write(writer_).is_ready());
}

TEST_F(PersistenceScenario, StallOfAnIdleDiskEndsWithoutAWrite) {
  start_cluster();
  store_value(kDurablePut);
  run_for(5s);
  const Duration max_lag = config_.node.persistence.max_lag;
  get_daemon(owner_).log_disk_delay = max_lag + 3s;
  run_for(2s);
  get_daemon(owner_).log_disk_delay = {};
  run_for(max_lag);
  EXPECT_NE(get_daemon(owner_).get_status().persistence.failure, "");
  const uint64_t written_bytes = get_daemon(owner_).get_status().persistence.written_bytes;
  run_for(5s);
  EXPECT_EQ(get_daemon(owner_).get_status().persistence.failure, "");
  EXPECT_EQ(get_daemon(owner_).get_status().persistence.written_bytes, written_bytes);
}

TEST_F(PersistenceScenario, MemberWithoutACheckpointMustKnowOfADurableCommit) {
  start_cluster();
  store_value();
  MessageHold& pages = replace_second_backup();
  run_for(1s);
  hold_messages<protocol::FlushRequest>(owner_, spares_[0]);
  const Future<WriteOutcome> write = start_write(writer_, kDurablePut);
  run_for(50ms);
  EXPECT_FALSE(write.is_ready());
  pages.stop_holding();
}

TEST_F(PersistenceScenario, InheritedDurableWriteWaitsForTheDisks) {
  start_cluster();
  stall_disks(get_members(), 2s);
  MessageHold& replies = hold_messages<protocol::AppendReply>(kAnyNode, owner_);
  const Future<WriteOutcome> write = start_write(writer_, kDurablePut);
  const uint32_t put = cluster_->checker.get_writes().back().id;
  change_members({first_backup_, owner_, second_backup_});
  replies.stop_holding();
  finish_write(write);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, SyncCoversAcknowledgedWrites) {
  start_cluster();
  const uint32_t put = store_value();
  EXPECT_EQ(start_sync().wait_for_outcome().status, Status::kOk);
  recover_from_power_loss({owner_, first_backup_});
  expect_value(put);
}

TEST_F(PersistenceScenario, OwnerRefusesWritesBeyondMaxLag) {
  start_cluster();
  // Only the owner's own disk can tell it of the lag.
  hold_messages<protocol::FlushReport>(kAnyNode, owner_);
  stall_disks(get_members());
  run_for(config_.node.persistence.max_lag);
  EXPECT_EQ(start_write(writer_).wait_for_outcome().status, Status::kResourceExhausted);
}

TEST_F(PersistenceScenario, MaxLagIncludesASuspensionOfTheOwner) {
  start_cluster();
  stall_disks(get_members());
  const TrueTime end_time = cluster_->checker.get_writes().back().end_time + config_.node.persistence.max_lag;
  run_for(end_time - 400ms - get_time());
  get_daemon(owner_).suspend_host(450ms);
  run_for(450ms);
  EXPECT_NE(start_write(writer_).wait_for_outcome().status, Status::kOk);
}

TEST_F(PersistenceScenario, NewOwnerAdmitsNoWriteBeforeADiskHasTheEarlierTerm) {
  start_cluster();
  hold_messages<protocol::FlushReport>(kAnyNode, kAnyNode);
  stall_disks(get_members());
  store_value();
  run_for(config_.node.persistence.max_lag - 1s);
  change_members({first_backup_, owner_, second_backup_});
  run_for(2s);
  EXPECT_NE(start_write(writer_).wait_for_outcome().status, Status::kOk);
}

TEST_F(PersistenceScenario, WriteReportsTheDisksAlsoIfANewOwnerRefusesItsLastAttempt) {
  start_cluster();
  stall_disks(get_members());
  run_for(config_.node.persistence.max_lag);
  hold_messages<protocol::FlushReport>(kAnyNode, first_backup_);
  auto write = start_write(writer_);
  run_for(100ms);
  change_members({first_backup_, owner_, second_backup_});
  EXPECT_STREQ(get_status_name(write.wait_for_outcome().status), "resource_exhausted");
}

TEST_F(PersistenceScenario, RemovedMembersKeepTheirCheckpointsUntilTheJoinersHaveSome) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  for (size_t index = 0; index < protocol::kReplicaCount; ++index) {
    get_daemon(spares_[index]).log_disk_delay = 1h;
    std::vector<NodeId> members = get_record().get_nodes();
    members = {members[1], members[2], spares_[index]};
    change_members(members);
    run_for(1s);
  }
  EXPECT_FALSE(get_record().history.empty());
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, SalvageTakesTheNewestDisk) {
  start_cluster();
  stall_disks({owner_, second_backup_});
  const uint32_t put = store_value(kDurablePut);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, SalvagePrefersADiskToAnOlderReplicaInMemory) {
  start_cluster();
  store_value(kDurablePut);
  // The removed member keeps an uncommitted put of key 1.
  MessageHold& replies = hold_messages<protocol::AppendReply>(second_backup_, owner_);
  const Future<WriteOutcome> write = start_write(writer_, {.key = 1});
  hold_messages<protocol::SpareRequest>(kAnyNode, second_backup_);
  MessageHold& pages = replace_second_backup();
  finish_write(write);
  replies.stop_holding();
  store_value({.key = 1, .value_size = std::nullopt, .is_durable = true});
  const uint32_t put = store_value(kDurablePut);
  for (const NodeId node : {owner_, first_backup_, spares_[0]}) restart_node(node);
  pages.stop_holding();
  accept_loss();
  expect_value(put);
  EXPECT_EQ(read_status(1), "not_found");
}

TEST_F(PersistenceScenario, CheckpointOfAnIdleShardOutlastsItsEpochs) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  change_members({owner_, first_backup_, spares_[0]});
  wait_until([this] { return get_record().is_fully_replicated(); });
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, FailedSyncIsFollowedByNewCheckpoints) {
  start_cluster();
  for (int count = 0; count < 5; ++count) {
    for (const NodeId node : get_members()) get_daemon(node).is_log_disk_failing = true;
    store_value({.key = 1});
    run_for(300ms);
    for (const NodeId node : get_members()) get_daemon(node).is_log_disk_failing = false;
    run_for(1s);
  }
  const uint32_t put = store_value(kDurablePut);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, CheckpointsBoundTheLogAndSurviveAPowerLossAtAnyTime) {
  config_.node.max_backfill_page_bytes = 1;
  start_cluster();
  for (int count = 0; count < 8; ++count) {
    const std::vector<uint32_t> puts = overwrite_keys(20 + count);
    EXPECT_EQ(start_sync().wait_for_outcome().status, Status::kOk);
    for (const NodeId node : get_record().get_nodes()) {
      EXPECT_LT(get_log(node).count_bytes(), 12 * config_.node.persistence.segment_bytes);
      get_daemon(node).log_disk_delay = 20ms;
    }
    for (int filler = 0; filler < 10 + 7 * count; ++filler) store_value({.key = kFillerKey, .value_size = 1500});
    recover_from_power_loss();
    for (const uint32_t put : puts) expect_value(put);
    wait_until([this] { return get_record().is_fully_replicated(); });
  }
}

TEST_F(PersistenceScenario, SecondPowerLossFindsTheCheckpointsFromBeforeTheSalvage) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  start_stopped_hosts(*cluster_);
  run_for(15s);
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->is_log_disk_failing = true;
  accept_loss();
  expect_value(put);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, LaterDiskLogIsLoadedBesideASavedFile) {
  start_cluster();
  const uint32_t saved_put = store_value({.key = 1});
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  std::vector<protocol::SavedState> files(config_.initial_host_count);
  for (HostIndex host = 0; host < files.size(); ++host) files[host] = cluster_->get_saved_file(host);
  start_stopped_hosts(*cluster_);
  run_for(10s);
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  for (HostIndex host = 0; host < files.size(); ++host) cluster_->set_saved_file(host, files[host]);
  start_stopped_hosts(*cluster_);
  accept_loss();
  expect_value(saved_put);
  expect_value(put);
}

TEST_F(PersistenceScenario, SavedFileOfARunWithoutTheDiskLogDoesNotHideIt) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  std::vector<SimulatedDiskLog> logs(config_.initial_host_count);
  for (HostIndex host = 0; host < logs.size(); ++host) std::swap(logs[host], cluster_->get_disk(host).log);
  start_stopped_hosts(*cluster_);
  run_for(15s);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  for (HostIndex host = 0; host < logs.size(); ++host) {
    // The other logs stay lost, because they would be loaded in any case.
    if (cluster_->has_saved_file(host)) std::swap(logs[host], cluster_->get_disk(host).log);
  }
  start_stopped_hosts(*cluster_);
  accept_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, PlannedStopKeepsUnsalvagedCheckpoints) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  start_stopped_hosts(*cluster_);
  run_for(15s);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  start_stopped_hosts(*cluster_);
  accept_loss();
  expect_value(put);
  EXPECT_NE(get_record().salvaged_write_time, WallTime::zero());
}

// The second load omits the blobs of the saved checkpoints, because the disk log has later ones.
TEST_F(PersistenceScenario, SupersededCheckpointOfASavedFileLeavesTheNextFileReadable) {
  start_cluster();
  store_value(kDurablePut);
  cut_power();
  start_stopped_hosts(*cluster_);
  run_for(15s);
  stop_hosts(*cluster_, get_running_hosts(*cluster_));
  std::vector<protocol::SavedState> files(config_.initial_host_count);
  for (HostIndex host = 0; host < files.size(); ++host) files[host] = cluster_->get_saved_file(host);
  start_stopped_hosts(*cluster_);
  accept_loss();
  run_for(10s);
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  for (HostIndex host = 0; host < files.size(); ++host) cluster_->set_saved_file(host, files[host]);
  cluster_->context.rates.max_file_delay = 100ms;
  // Without a quorum, the node cannot learn that the checkpoint is obsolete.
  const HostIndex host = get_daemon(owner_).get_host();
  cluster_->start_daemon(host);
  run_for(5s);
  stop_hosts(*cluster_, {host});
  start_stopped_hosts(*cluster_);
  accept_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, RestartBeforeTheAcceptanceKeepsTheCheckpointsInTheLog) {
  start_cluster();
  const uint32_t put = store_value(kDurablePut);
  cut_power();
  for (int count = 0; count < 3; ++count) {
    start_stopped_hosts(*cluster_);
    run_for(15s);
    stop_hosts(*cluster_, get_running_hosts(*cluster_));
  }
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) cluster_->set_saved_file(host, {});
  start_stopped_hosts(*cluster_);
  accept_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, RetryAfterASalvageGetsTheFirstResult) {
  start_cluster();
  MessageHold& replies = hold_messages<protocol::WriteReply>(kAnyNode, writer_);
  MessageHold& refusals = hold_messages<protocol::WriteRefusal>(kAnyNode, writer_);
  const Future<WriteOutcome> write = start_write(writer_, {.condition = WriteCondition::kIfAbsent, .timeout = 50s});
  run_for(1s);
  for (const NodeId node : get_members()) restart_node(node);
  accept_loss();
  replies.stop_holding();
  refusals.stop_holding();
  finish_write(write);
}

TEST_F(PersistenceScenario, RetryAfterASalvageDoesNotRepeatALostWrite) {
  start_cluster();
  const uint32_t durable_write = store_value(kDurablePut);
  stall_disks(get_members());
  MessageHold& replies = hold_messages<protocol::WriteReply>(kAnyNode, writer_);
  const Future<WriteOutcome> write = start_write(writer_, {.timeout = 50s});
  read_version(reader_);
  for (const NodeId node : get_members()) cluster_->crash_daemon(get_daemon(node), CrashKind::kHost);
  replies.stop_holding();
  start_stopped_hosts(*cluster_);
  accept_loss();
  EXPECT_EQ(write.wait_for_outcome().status, Status::kOutcomeUnknown);
  expect_value(durable_write);
}

TEST_F(PersistenceScenario, SyncReportsAnEarlierAcceptedLossOnce) {
  start_cluster();
  Client client(*cluster_, get_daemon(writer_).get_host());
  const auto sync_writes = [&] {
    const Future<ListOutcome> future(cluster_->context);
    client.sync_writes(kDefaultTimeout, future.get_callback());
    return future.wait_for_outcome().status;
  };
  EXPECT_EQ(sync_writes(), Status::kOk);
  stall_disks(get_members());
  recover_from_power_loss();
  EXPECT_EQ(sync_writes(), Status::kDataLost);
  EXPECT_EQ(sync_writes(), Status::kOk);
}

// A worker of release 0.5.0 sends no history ID.
TEST_F(PersistenceScenario, SyncWithoutAHistoryIdFailsAcrossAnAcceptedLoss) {
  config_.child_count = 1;
  start_cluster();
  ChildDaemon& child = cluster_->start_child(config_.max_host_count);
  stall_disks(get_members());
  ASSERT_TRUE(child.get_cache().has_lease(kShard));
  child.isolation_end = get_time() + 1h;
  MessageHold& requests = hold_messages<protocol::SyncRequest>(writer_, kAnyNode);
  const std::array syncs{Future<ListOutcome>(cluster_->context), Future<ListOutcome>(cluster_->context)};
  const ListOperation operation{.limit = 1, .timeout = 1h, .is_sync = {true}};
  child.submit_list(operation, syncs[0].get_callback());
  get_daemon(writer_).submit_list(operation, syncs[1].get_callback());
  for (const NodeId node : get_members()) restart_node(node);
  accept_loss();
  child.isolation_end = get_time();
  requests.stop_holding();
  for (const Future<ListOutcome>& sync : syncs) EXPECT_EQ(sync.wait_for_outcome().status, Status::kDataLost);
}

TEST_F(PersistenceScenario, FailedConditionOfADurableWriteWaitsForTheDisks) {
  start_cluster();
  stall_disks(get_members(), 2s);
  const uint32_t put = store_value();
  const ClientWrite request{.condition = WriteCondition::kIfAbsent, .is_durable = true};
  EXPECT_EQ(start_write(writer_, request).wait_for_outcome().status, Status::kVersionMismatch);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, InheritedFailedConditionOfADurableWriteWaitsForTheDisks) {
  start_cluster();
  stall_disks(get_members(), 2s);
  const uint32_t put = store_value();
  MessageHold& replies = hold_messages<protocol::AppendReply>(kAnyNode, owner_);
  const Future<WriteOutcome> write = start_write(writer_, {.condition = WriteCondition::kIfAbsent, .is_durable = true});
  change_members({first_backup_, owner_, second_backup_});
  replies.stop_holding();
  EXPECT_EQ(write.wait_for_outcome().status, Status::kVersionMismatch);
  recover_from_power_loss();
  expect_value(put);
}

TEST_F(PersistenceScenario, SecondRecoveryWithoutAWriteReportsTheSameWriteTime) {
  start_cluster();
  store_value(kDurablePut);
  recover_from_power_loss();
  const WallTime write_time = get_record().salvaged_write_time;
  wait_until([this] { return get_record().is_fully_replicated(); });
  recover_from_power_loss();
  EXPECT_EQ(get_record().salvaged_write_time, write_time);
  store_value(kDurablePut);
  recover_from_power_loss();
  EXPECT_GT(get_record().salvaged_write_time, write_time);
}

TEST_F(PersistenceScenario, SalvagesKeepTheOrderOfEvictableBlobs) {
  start_cluster();
  for (const KeyIndex key : {2, 0, 1}) store_value({.key = key, .is_durable = true, .is_evictable = true});
  for (int count = 0; count < 2; ++count) {
    recover_from_power_loss();
    EXPECT_GE(read_version(reader_, {.key = 2}), make_version(get_record().reset_epoch, 0));
    EXPECT_LT(read_version(reader_, {.key = 2}), read_version(reader_, {.key = 0}));
    EXPECT_LT(read_version(reader_, {.key = 0}), read_version(reader_, {.key = 1}));
    wait_until([this] { return get_record().is_fully_replicated(); });
  }
}

TEST_F(PersistenceScenario, RestartedMemberCopiesNoSalvagedValue) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  start_cluster();
  const uint32_t put = store_value();
  store_value({.key = 1, .is_durable = true, .is_evictable = true});
  recover_from_power_loss();
  wait_until([this] { return get_record().is_fully_replicated(); });
  const protocol::NodeSet members(get_record().get_nodes());
  std::vector<NodeId> other_nodes;
  for (const Daemon* daemon : cluster_->get_running_daemons()) {
    if (!members.contains(daemon->get_id())) other_nodes.push_back(daemon->get_id());
  }
  refuse_spare_requests(other_nodes);
  std::vector<bool> has_values;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* page = std::get_if<protocol::BackfillPage>(&routed.message)) {
      for (const protocol::BlobState& blob : page->blobs) has_values.push_back(blob.payload.is_present());
    }
    return false;
  });
  const NodeId backup = get_record().members.back().node;
  stall_disks({backup});
  cluster_->crash_daemon(get_daemon(backup), CrashKind::kHost);
  const NodeId successor = start_successor(backup);
  wait_until([&] { return get_record().is_fully_replicated() && get_record().has_member(successor); });
  EXPECT_EQ(has_values, std::vector({false, false, true}));  // The last is kFillerKey.
  change_members({successor, get_record().members[0].node, get_record().members[1].node});
  expect_value(put);
}

TEST_F(PersistenceScenario, TimeToLiveCountsTheDowntime) {
  start_cluster();
  store_value({.key = 1, .time_to_live = 100s, .is_durable = true});
  const uint32_t put = store_value({.time_to_live = 150s, .is_durable = true});
  cut_power();
  run_for(100s);
  start_stopped_hosts(*cluster_);
  accept_loss();
  EXPECT_EQ(read_status(1), "not_found");
  expect_value(put);
}

TEST_F(PersistenceScenario, RestartedMemberCopiesOnlyWhatChanged) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  start_cluster();
  refuse_spare_requests({writer_, reader_});
  overwrite_keys(1);
  EXPECT_EQ(start_sync().wait_for_outcome().status, Status::kOk);
  size_t blob_count = 0;
  size_t value_count = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* page = std::get_if<protocol::BackfillPage>(&routed.message)) {
      for (const protocol::BlobState& blob : page->blobs) value_count += blob.payload.is_present() ? 1 : 0;
      blob_count += page->blobs.size();
    }
    return false;
  });
  stall_disks({second_backup_});
  store_value();
  cluster_->crash_daemon(get_daemon(second_backup_), CrashKind::kHost);
  const NodeId successor = start_successor(second_backup_);
  wait_until([&] { return get_record().is_fully_replicated() && get_record().has_member(successor); });
  EXPECT_EQ(blob_count, config_.keys.size());
  EXPECT_LE(value_count, 2);
}

// The first checkpoints of all shards of a node are in its first segment.
class LogSpaceScenario : public PersistenceScenario {
 protected:
  static constexpr KeyIndex kKeyCount = 200;
  static constexpr uint32_t kValueSize = 8000;
  static constexpr uint64_t kLiveBytes = kKeyCount * kValueSize * 3 / 5;  // Of the average node.

  void start_full_cluster(uint64_t replica_bytes) {
    config_.initial_host_count = config_.node.expected_node_count = 5;
    config_.node.cluster.shard_count = 20;
    config_.node.replica_bytes = replica_bytes;
    config_.node.persistence.segment_bytes = kLiveBytes / 16;
    for (KeyIndex key = config_.keys.size(); key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{}", key));
    start_cluster();
    for (KeyIndex key = 0; key < kKeyCount; ++key) puts_.push_back(store_value({.key = key, .value_size = kValueSize}));
    run_for(1s);
  }

  void limit_free_bytes(std::optional<uint64_t> free_bytes) {
    for (Daemon* daemon : cluster_->get_running_daemons()) get_log(daemon->get_id()).limit_free_bytes(free_bytes);
  }

  // Overwrites the first key_count keys in turn, concurrent_count at a time.
  void overwrite_durably(KeyIndex key_count, size_t write_count, size_t concurrent_count = 25) {
    for (size_t index = 0; index < write_count;) {
      std::vector<Future<WriteOutcome>> writes;
      for (; writes.size() < concurrent_count; ++index) {
        const auto key = static_cast<KeyIndex>(index % key_count);
        writes.push_back(start_write(writer_, {.key = key, .value_size = kValueSize, .is_durable = true}));
        puts_[key] = cluster_->checker.get_writes().back().id;
      }
      for (auto& write : writes) ASSERT_STREQ(get_status_name(write.wait_for_outcome().status), "ok") << index;
    }
  }

  protocol::PersistenceStatus get_log_status() { return get_running_reader().get_status().persistence; }

  void expect_values_after_power_loss() {
    cut_power();
    start_stopped_hosts(*cluster_);
    run_for(15s);
    RecoveryChecks(*cluster_).accept_data_loss(find_durable_floors(*cluster_, true), &get_running_reader(), [this] {
      return get_running_reader().get_status().lost_shard_count == 0;
    });
    for (const uint32_t put : puts_) expect_value(put);
  }

  std::vector<uint32_t> puts_;
};

// The simulated disk reports a violation once the log exceeds get_max_log_bytes.
TEST_F(LogSpaceScenario, CheckpointsKeepUpWithOverwritesOfAFullNode) {
  start_full_cluster(kLiveBytes + kLiveBytes / 4);
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->log_disk_delay = 100ms;
  overwrite_durably(25, 5 * kKeyCount);
  overwrite_durably(kKeyCount, 5 * kKeyCount);
  for (Daemon* daemon : cluster_->get_running_daemons()) EXPECT_EQ(daemon->get_status().persistence.failure_count, 0);
  expect_values_after_power_loss();
}

// A known issue: the results of all writes since the oldest pending one of their node are part of each checkpoint, but
// count neither in memory.replicas nor in the room that the log reserves.
TEST_F(PersistenceScenario, ResultsBehindAPendingWriteExceedTheSizeOfTheLog) {
  config_.node.replica_bytes = 2000;
  config_.node.persistence.segment_bytes = 1000;
  start_cluster();
  hold_matching_messages([](const RoutedMessage& routed) {
    const auto* request = std::get_if<protocol::WriteRequest>(&routed.message);
    return request != nullptr && !request->payload.is_present();
  });
  start_write(writer_, {.value_size = std::nullopt, .timeout = 1h});
  for (int count = 0; count < 1000 && !cluster_->context.get_violation(); ++count) start_write(writer_);
  expected_violation_kind_ = "oversized_disk_log";
}

// All keys are overwritten at once, which takes a log from below its soft limit to its hard limit.
TEST_F(LogSpaceScenario, DurableWritesAtTheBudgetWaitInsteadOfFailingTheDisk) {
  start_full_cluster(kLiveBytes + kLiveBytes / 4);
  for (Daemon* daemon : cluster_->get_running_daemons()) daemon->log_disk_delay = 10ms;
  overwrite_durably(kKeyCount, 5 * kKeyCount, kKeyCount);
  for (Daemon* daemon : cluster_->get_running_daemons()) EXPECT_EQ(daemon->get_status().persistence.failure_count, 0);
  expect_values_after_power_loss();
}

// Owners admit ordinary writes unless all members are backlogged, so they keep one slow disk at its budget.
TEST_F(LogSpaceScenario, DiskThatStaysAtTheBudgetFailsAfterMaxLag) {
  start_full_cluster(kLiveBytes + kLiveBytes / 4);
  Daemon& slow_daemon = get_daemon(owner_);
  slow_daemon.log_disk_delay = 50ms;
  const auto overwrite_keys_once = [this] {
    std::vector<Future<WriteOutcome>> writes;
    for (KeyIndex key = 0; key < 50; ++key)
      writes.push_back(start_write(writer_, {.key = key, .value_size = kValueSize}));
    for (auto& write : writes) EXPECT_STREQ(get_status_name(write.wait_for_outcome().status), "ok");
    run_for(50ms);
  };
  for (int round = 0; round < 200; ++round) overwrite_keys_once();
  EXPECT_NE(slow_daemon.get_status().persistence.failure.find("for further commits"), std::string::npos);
  overwrite_durably(kKeyCount, kKeyCount);
  run_for(30s);
  EXPECT_EQ(slow_daemon.get_status().persistence.failure, "");
  expect_values_after_power_loss();
}

TEST_F(LogSpaceScenario, FullDiskRecoversWithRoomForOneCheckpoint) {
  start_full_cluster(4 * kLiveBytes);
  limit_free_bytes(0);
  start_write(writer_, {.key = 0, .value_size = kValueSize}).wait_for_outcome();
  run_for(5s);
  EXPECT_EQ(start_write(writer_).wait_for_outcome().status, Status::kResourceExhausted);
  EXPECT_NE(get_log_status().failure, "");
  limit_free_bytes(kLiveBytes / 2);
  run_for(30s);
  EXPECT_EQ(get_log_status().failure, "");
  overwrite_durably(kKeyCount, 2 * kKeyCount);
  expect_values_after_power_loss();
}

TEST_F(LogSpaceScenario, RecoveryFromAPowerLossNeedsNoRoomForASecondCopyOfAllShards) {
  start_full_cluster(4 * kLiveBytes);
  limit_free_bytes(kLiveBytes / 2);
  expect_values_after_power_loss();
  writer_ = get_running_reader().get_id();
  overwrite_durably(kKeyCount, kKeyCount);
  expect_values_after_power_loss();
}

}  // namespace
}  // namespace coblob::simulator
