// Failures in a cluster whose remaining nodes have no memory for three copies.
#include <gtest/gtest-spi.h>

#include "scenario.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

struct FullClusterCase {
  uint32_t node_count = 0;
  uint32_t fill_percent = 0;
  std::array<HostIndex, 2> failed_hosts{};
  CrashKind crash_kind = CrashKind::kProcess;
  bool has_memory_for_second_copies = false;
};

class FullMemoryScenario : public testing::TestWithParam<FullClusterCase> {
 protected:
  static constexpr KeyIndex kKeyCount = 1500;
  static constexpr uint32_t kValueSize = 676;
  static constexpr uint64_t kBlobBytes = 1000;  // With its key and overhead.

  static SimulationConfig make_config() {
    SimulationConfig config;
    config.initial_host_count = config.max_host_count = config.failure_domain_count = GetParam().node_count;
    config.node.expected_node_count = GetParam().node_count;
    config.node.replica_bytes =
        protocol::kReplicaCount * kKeyCount * kBlobBytes * 100 / GetParam().fill_percent / GetParam().node_count;
    config.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config.keys.push_back(fmt::format("{:04}", key));
    return config;
  }

  void SetUp() override {
    for (HostIndex host = 0; host < GetParam().node_count; ++host) cluster_.start_daemon(host);
    recovery_.wait_for_full_replication();
    for (KeyIndex key = 0; key < kKeyCount; ++key) {
      const Future<WriteOutcome> write(cluster_.context);
      client_.write_key({.key = key, .value_size = kValueSize}, write.get_callback());
      if (write.wait_for_outcome().status == Status::kOk) stored_keys_.push_back(key);
    }
    ASSERT_GT(stored_keys_.size(), kKeyCount * 95 / 100);
    // The backups learn of the last commits.
    cluster_.context.run_for(1s);
    for (const HostIndex host : GetParam().failed_hosts)
      cluster_.crash_daemon(*cluster_.find_running_daemon(host), GetParam().crash_kind);
    cluster_.context.run_for(5s);
  }

  void TearDown() override {
    cluster_.checker.check_histories();
    EXPECT_EQ(cluster_.context.get_violation().value_or(Violation()).description, "");
  }

  // Returns how many blobs of each shard the running nodes hold together.
  std::map<ShardId, size_t> count_stored_copies() {
    std::map<ShardId, size_t> counts;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      for (const protocol::SavedReplica& replica : daemon->get_node().export_state(daemon->read_clock()).replicas) {
        if (replica.blobs.empty()) continue;
        counts[cluster_.context.get_shard(cluster_.context.get_key_index(replica.blobs.front().key))] +=
            replica.blobs.size();
      }
    }
    return counts;
  }

  Cluster cluster_{make_config(), TraceSink()};
  RecoveryChecks recovery_{cluster_};
  Client client_{cluster_, 0};
  std::vector<KeyIndex> stored_keys_;
};

using ShardSizeScenario = Scenario;

// The two remaining members cannot commit the overwrite, so a spare that refused its size would do so forever.
TEST_F(ShardSizeScenario, UncommittedOverwriteDoesNotEnlargeTheShard) {
  start_cluster();
  write_key(writer_, {.value_size = 1000});
  run_for(1s);
  const uint64_t stored_bytes = get_daemon(owner_).get_status().replica_bytes;
  uint64_t max_requested_bytes = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* request = std::get_if<protocol::SpareRequest>(&routed.message))
      max_requested_bytes = std::max(max_requested_bytes, request->shard_bytes);
    return false;
  });
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  const Future<WriteOutcome> write = start_write(writer_, {.value_size = 1000});
  appends.wait_for_message();
  crash_node(second_backup_);
  finish_write(write);
  EXPECT_EQ(max_requested_bytes, stored_bytes);
}

class ReplicaBudgetScenario : public Scenario {
 protected:
  static constexpr KeyIndex kKeyCount = 200;
  static constexpr uint32_t kValueSize = 676;
  static constexpr uint64_t kBlobBytes = 1000;  // With its key and overhead.
  static constexpr KeyIndex kMaxBlobCount = 8;

  void SetUp() override {
    config_.node.replica_bytes = kMaxBlobCount * kBlobBytes;
    config_.node.rebalance_delay = 1h;
    config_.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
  }

  static ClientWrite make_put(KeyIndex key) { return {.key = key, .value_size = kValueSize}; }
  void put_blobs(ShardId shard, size_t blob_count) {
    for (const KeyIndex key : std::span(cluster_->context.get_shard_keys(shard)).first(blob_count))
      write_key(writer_, make_put(key));
    run_for(1s);
  }
  // The shards share only second_backup_.
  void start_with_two_shards(ShardId other_shard) {
    config_.initial_host_count = config_.node.expected_node_count = 5;
    config_.node.cluster.shard_count = 2;
    start_cluster();
    const protocol::ShardRecord record = cluster_->get_assignment(other_shard).update.record;
    cluster_->store_record(other_shard, record.make_successor({writer_, reader_, second_backup_}));
    wait_for_full_replication();
  }
  uint64_t get_used_bytes(NodeId node) { return get_daemon(node).get_status().replica_bytes; }
  void wait_for_full_replication() { RecoveryChecks(*cluster_).wait_for_full_replication(); }
};

TEST_F(ReplicaBudgetScenario, PutWaitsForTheMemoryOfExcessViews) {
  start_cluster();
  Daemon& daemon = get_daemon(first_backup_);
  daemon.free_memory_bytes = 0;
  run_for(1s);
  EXPECT_EQ(start_write(writer_, make_put(0)).wait_for_outcome().status, Status::kOutOfMemory);
  daemon.are_views_excessive = true;
  const Future<WriteOutcome> write = start_write(writer_, make_put(0));
  run_for(500ms);
  EXPECT_FALSE(write.is_ready());
  daemon.free_memory_bytes = UINT64_MAX;
  finish_write(write);
}

TEST_F(ReplicaBudgetScenario, OwnersDoNotSpendTheSameFreeMemory) {
  config_.node.cluster.shard_count = 18;
  start_cluster();
  std::vector<Future<WriteOutcome>> writes;
  Client client(*cluster_, 0);
  for (KeyIndex key = 0; key < kKeyCount; ++key)
    client.write_key(make_put(key), writes.emplace_back(cluster_->context).get_callback());
  for (const Future<WriteOutcome>& write : writes) write.wait_for_outcome();
  run_for(1s);
  for (Daemon* daemon : cluster_->get_running_daemons())
    EXPECT_LE(get_used_bytes(daemon->get_id()), config_.node.replica_bytes * 9 / 8);
  // No write fails because of the reservation of another one that failed.
  for (KeyIndex key = 0; key < kKeyCount; ++key) {
    const Status status = writes[key].wait_for_outcome().status;
    if (status == Status::kOk) continue;
    ASSERT_STREQ(get_status_name(status), "out_of_memory");
    ASSERT_STREQ(get_status_name(start_write(writer_, make_put(key)).wait_for_outcome().status), "out_of_memory");
  }
}

TEST_F(ReplicaBudgetScenario, ConsentToASmallWriteReservesItsMemory) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount - 2);
  write_key(writer_, {.key = 10, .value_size = kValueSize / 2});
  MessageHold& replies = hold_messages<protocol::StageReply>(second_backup_, owner_);
  // Each is above the write allowance, and the members have room for one.
  const auto first_write = start_write(writer_, {.key = 11, .value_size = kValueSize + 100});
  const auto second_write = start_write(writer_, {.key = 12, .value_size = kValueSize + 100});
  replies.release_messages();
  finish_write(first_write);
  EXPECT_STREQ(get_status_name(second_write.wait_for_outcome().status), "out_of_memory");
}

TEST_F(ReplicaBudgetScenario, ReservationEndsWithItsWrite) {
  start_cluster();
  // Both are above the write allowance, and the second one fails.
  write_key(writer_, {.key = 0, .value_size = kValueSize + kBlobBytes});
  const auto write = start_write(
      writer_,
      {.key = 1, .value_size = 2 * kBlobBytes, .condition = WriteCondition::kIfVersion, .expected_version = 1});
  EXPECT_STREQ(get_status_name(write.wait_for_outcome().status), "version_mismatch");
  for (const NodeId member : get_record().get_nodes()) EXPECT_EQ(get_used_bytes(member), 2 * kBlobBytes);
}

TEST_F(ReplicaBudgetScenario, OverwriteOfAKeyThatIsDeletedMeanwhileNeedsMemory) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  std::optional<ValueId> overwrite_id;
  MessageHold& replies = hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* reply = std::get_if<protocol::StageReply>(&routed.message);
    if (reply != nullptr && !overwrite_id) overwrite_id = reply->id;
    return reply != nullptr && reply->id == overwrite_id;
  });
  const Future<WriteOutcome> overwrite = start_write(writer_, make_put(0));
  write_key(reader_, kDelete);
  write_key(reader_, make_put(kMaxBlobCount));
  replies.release_messages();
  EXPECT_STREQ(get_status_name(overwrite.wait_for_outcome().status), "out_of_memory");
}

TEST_F(ReplicaBudgetScenario, OverwriteOfAKeyThatShrinksMeanwhileNeedsOnlyTheDifference) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  std::optional<ValueId> overwrite_id;
  MessageHold& replies = hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* reply = std::get_if<protocol::StageReply>(&routed.message);
    if (reply != nullptr && !overwrite_id) overwrite_id = reply->id;
    return reply != nullptr && reply->id == overwrite_id;
  });
  const Future<WriteOutcome> overwrite = start_write(writer_, make_put(0));
  write_key(reader_, {.key = 0, .value_size = kValueSize - 100});
  replies.release_messages();
  EXPECT_STREQ(get_status_name(overwrite.wait_for_outcome().status), "ok");
}

TEST_F(ReplicaBudgetScenario, PutFitsAfterADeleteThatAMemberHasNotReceived) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  const Future<WriteOutcome> removal = start_write(reader_, kDelete);
  const Future<WriteOutcome> put = start_write(writer_, make_put(0));
  appends.release_messages();
  finish_write(removal);
  EXPECT_STREQ(get_status_name(put.wait_for_outcome().status), "ok");
}

TEST_F(ReplicaBudgetScenario, PutThatDoesNotFitAfterAnUncommittedDeleteFails) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  const Future<WriteOutcome> removal = start_write(reader_, kDelete);
  const Future<WriteOutcome> put = start_write(writer_, {.key = 0, .value_size = kValueSize + 1});
  appends.release_messages();
  finish_write(removal);
  EXPECT_STREQ(get_status_name(put.wait_for_outcome().status), "out_of_memory");
}

// A key that is written all the time always has an uncommitted entry.
TEST_F(ReplicaBudgetScenario, PutThatFitsBesideNoVersionOfItsKeyFailsWithoutWaitingForACommit) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  const Future<WriteOutcome> removal = start_write(reader_, kDelete);
  const Future<WriteOutcome> put = start_write(writer_, {.key = 0, .value_size = 4 * kValueSize});
  run_for(50ms);
  EXPECT_TRUE(put.is_ready());
  appends.release_messages();
  finish_write(removal);
  EXPECT_STREQ(get_status_name(put.wait_for_outcome().status), "out_of_memory");
}

TEST_F(ReplicaBudgetScenario, UncommittedOverwritesOfOneKeyCountOnce) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  MessageHold& replies = hold_messages<protocol::AppendReply>(second_backup_, owner_);
  std::vector<Future<WriteOutcome>> writes;
  for (const uint32_t value_size : {kValueSize, kValueSize - 4, kValueSize})
    writes.push_back(start_write(writer_, {.key = 0, .value_size = value_size}));
  replies.release_messages();
  for (const Future<WriteOutcome>& write : writes) EXPECT_STREQ(get_status_name(write.wait_for_outcome().status), "ok");
}

TEST_F(ReplicaBudgetScenario, AcknowledgedDeleteMakesRoomInAnotherShard) {
  constexpr ShardId kOtherShard{1};
  start_with_two_shards(kOtherShard);
  put_blobs(kShard, kMaxBlobCount);
  hold_messages<protocol::Heartbeat>(owner_, kAnyNode);
  write_key(writer_, {.key = cluster_->context.get_shard_keys(kShard).front(), .value_size = std::nullopt});
  write_key(writer_, make_put(cluster_->context.get_shard_keys(kOtherShard).front()));
}

TEST_F(ReplicaBudgetScenario, DeleteAboveTheBudgetMakesRoomOnlyBelowIt) {
  constexpr ShardId kOtherShard{1};
  config_.node.cluster.shard_count = 2;
  start_cluster();
  const protocol::ShardRecord other_record = cluster_->get_assignment(kOtherShard).update.record;
  cluster_->store_record(kOtherShard, other_record.make_successor({writer_, reader_, spares_.front()}));
  wait_for_full_replication();
  put_blobs(kShard, kMaxBlobCount);
  put_blobs(kOtherShard, 1);
  // As after a repair, writer_ exceeds its budget by an eighth.
  change_members({owner_, first_backup_, writer_});
  wait_for_full_replication();
  const auto& keys = cluster_->context.get_shard_keys(kShard);
  write_key(owner_, {.key = keys[0], .value_size = std::nullopt});
  EXPECT_EQ(get_used_bytes(writer_), config_.node.replica_bytes);
  EXPECT_STREQ(get_status_name(start_write(owner_, make_put(keys[0])).wait_for_outcome().status), "out_of_memory");
  write_key(owner_, {.key = keys[1], .value_size = std::nullopt});
  write_key(owner_, make_put(keys[0]));
}

TEST_F(ReplicaBudgetScenario, PutWaitsUntilTheDeleteWhoseMemoryItNeedsHasCommitted) {
  constexpr ShardId kOtherShard{1};
  constexpr uint32_t kLargeSize = kValueSize + 5 * kBlobBytes;
  start_with_two_shards(kOtherShard);
  const KeyIndex key = cluster_->context.get_shard_keys(kShard).front();
  write_key(writer_, {.key = key, .value_size = kLargeSize});
  MessageHold& replies = hold_messages<protocol::AppendReply>(first_backup_, owner_);
  start_write(writer_, {.key = key, .value_size = std::nullopt});
  const auto put =
      start_write(writer_, {.key = cluster_->context.get_shard_keys(kOtherShard).front(), .value_size = kLargeSize});
  run_for(500ms);
  EXPECT_LE(get_used_bytes(second_backup_), config_.node.replica_bytes * 9 / 8);
  replies.release_messages();
  finish_write(put);
}

TEST_F(ReplicaBudgetScenario, ShardThatGrowsDuringAMoveFitsOnItsNewMember) {
  constexpr ShardId kOtherShard{1};
  config_.node.cluster.shard_count = 2;
  start_cluster();
  const protocol::ShardRecord other_record = cluster_->get_assignment(kOtherShard).update.record;
  cluster_->store_record(kOtherShard, other_record.make_successor({writer_, reader_, spares_.front()}));
  wait_for_full_replication();
  put_blobs(kOtherShard, 5);
  // writer_ gives the deciding consent while kShard is empty.
  MessageHold& replies = hold_matching_messages([this](const RoutedMessage& routed) {
    return std::holds_alternative<protocol::SpareReply>(routed.message) && get_record().is_intent();
  });
  deliver_message(*cluster_, {.origin = writer_,
                              .destination = owner_,
                              .message = protocol::MoveProposal{kShard, get_record().epoch, second_backup_, writer_}});
  replies.wait_for_message();
  write_key(owner_,
            {.key = cluster_->context.get_shard_keys(kShard).front(), .value_size = kValueSize + 5 * kBlobBytes});
  replies.release_messages();
  run_for(2s);
  EXPECT_LE(get_used_bytes(writer_), config_.node.replica_bytes * 9 / 8);
  wait_for_full_replication();
  EXPECT_FALSE(get_record().has_member(writer_));
}

TEST_F(ReplicaBudgetScenario, ConsentEndsWithItsReservation) {
  constexpr ShardId kOtherShard{1};
  start_with_two_shards(kOtherShard);
  MessageHold& replies = hold_messages<protocol::StageReply>(first_backup_, owner_);
  const auto write = start_write(writer_, {.key = cluster_->context.get_shard_keys(kShard).front(),
                                           .value_size = kValueSize + 5 * kBlobBytes,
                                           .timeout = 10s});
  hold_messages<protocol::StageRequest>(owner_, second_backup_);
  run_for(3s);
  put_blobs(kOtherShard, 6);
  replies.release_messages();
  write.wait_for_outcome();
  EXPECT_LE(get_used_bytes(second_backup_), config_.node.replica_bytes * 9 / 8);
}

TEST_F(ReplicaBudgetScenario, SpareCountsTheWritesThatItHasConsentedTo) {
  start_cluster();
  std::vector<bool> answers;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* reply = std::get_if<protocol::SpareReply>(&routed.message)) answers.push_back(reply->is_accepted);
    return false;
  });
  const auto send_to_spare = [this](protocol::Message message) {
    deliver_message(*cluster_, {.origin = owner_, .destination = spares_.front(), .message = std::move(message)});
    run_for(kStepDuration);
  };
  const ValueId id{writer_, 1};
  const protocol::SpareRequest request{kShard, get_record().epoch, 5 * kBlobBytes, protocol::SparePurpose::kThirdCopy};
  send_to_spare(protocol::StageRequest{{nullptr, id, 5 * kBlobBytes}, kNoNode, 5 * kBlobBytes});
  send_to_spare(request);
  send_to_spare(protocol::StageCancellation{id});
  send_to_spare(request);
  EXPECT_EQ(answers, (std::vector{false, true}));
}

TEST_F(ReplicaBudgetScenario, RemovedMemberRejoinsAShardThatItStillHolds) {
  constexpr ShardId kOtherShard{1};
  start_with_two_shards(kOtherShard);
  put_blobs(kShard, 4);
  MessageHold& requests = hold_messages<protocol::SpareRequest>(owner_, kAnyNode);
  change_members({owner_, first_backup_});
  run_for(1s);
  // Now no node has room for another copy of kShard.
  put_blobs(kOtherShard, kMaxBlobCount);
  requests.stop_holding();
  wait_for_full_replication();
  EXPECT_TRUE(get_record().has_member(second_backup_));
  write_key(writer_, {.key = cluster_->context.get_shard_keys(kShard).front(), .value_size = std::nullopt});
}

class JoinerMemoryScenario : public ReplicaBudgetScenario {
 protected:
  static constexpr ShardId kOtherShard{1};

  // Makes writer_, which has other_blob_count blobs of kOtherShard, a member of kShard that copies nothing.
  void start_with_joiner(size_t other_blob_count) {
    config_.node.cluster.shard_count = 2;
    start_cluster();
    const protocol::ShardRecord other_record = cluster_->get_assignment(kOtherShard).update.record;
    cluster_->store_record(kOtherShard, other_record.make_successor({writer_, reader_, spares_.front()}));
    wait_for_full_replication();
    put_blobs(kShard, kMaxBlobCount);
    put_blobs(kOtherShard, other_blob_count);
    hold_messages<protocol::BackfillRequest>(writer_, kAnyNode);
    change_members({owner_, first_backup_, writer_});
    run_for(1s);
  }
  ClientWrite make_renewal(size_t index) const {
    const KeyIndex key = cluster_->context.get_shard_keys(kShard)[index];
    return {.key = key,
            .value_size = kValueSize,
            .condition = WriteCondition::kIfVersion,
            .expected_version = cluster_->checker.get_highest_version(key),
            .time_to_live = 1h,
            .keeps_value = true};
  }
  // Returns the number of successful renewals.
  size_t renew_all_blobs_concurrently() {
    // The owner orders all of them before it learns of their effect on the joiner.
    MessageHold& appends = hold_messages<protocol::Append>(owner_, writer_);
    std::vector<Future<WriteOutcome>> writes;
    writes.reserve(kMaxBlobCount);
    for (size_t index = 0; index < kMaxBlobCount; ++index) writes.push_back(start_write(reader_, make_renewal(index)));
    appends.release_messages();
    size_t success_count = 0;
    for (const Future<WriteOutcome>& write : writes) {
      const Status status = write.wait_for_outcome().status;
      EXPECT_TRUE(status == Status::kOk || status == Status::kOutOfMemory) << get_status_name(status);
      success_count += status == Status::kOk ? 1 : 0;
    }
    run_for(1s);
    return success_count;
  }
};

TEST_F(JoinerMemoryScenario, RenewalsStayWithinTheMemoryOfAJoiner) {
  start_with_joiner(5);
  EXPECT_EQ(renew_all_blobs_concurrently(), 3U);
  EXPECT_EQ(get_used_bytes(writer_), kMaxBlobCount * kBlobBytes);
  // The joiner has this value already.
  write_key(reader_, make_renewal(0));
}

TEST_F(JoinerMemoryScenario, UncommittedRenewalsShareTheWriteAllowance) {
  // The allowance of a node with two replicas is a 16th of this, which is between two and three blobs.
  config_.node.replica_bytes = 40 * kBlobBytes;
  start_with_joiner(0);
  hold_messages<protocol::AppendReply>(first_backup_, owner_);
  hold_messages<protocol::StageRequest>(owner_, writer_);
  for (size_t index = 0; index < kMaxBlobCount; ++index) start_write(reader_, make_renewal(index));
  EXPECT_EQ(get_used_bytes(writer_), 2 * kBlobBytes);
}

TEST_F(JoinerMemoryScenario, UncommittedRenewalCountsOnlyOnTheJoiner) {
  start_with_joiner(0);
  hold_messages<protocol::AppendReply>(first_backup_, owner_);
  start_write(reader_, make_renewal(0));
  EXPECT_EQ(get_used_bytes(writer_), kBlobBytes);
  EXPECT_EQ(get_used_bytes(first_backup_), kMaxBlobCount * kBlobBytes);
}

TEST_F(JoinerMemoryScenario, TombstonesCountUntilTheirKeysReturn) {
  start_with_joiner(0);
  const KeyIndex key = cluster_->context.get_shard_keys(kShard).front();
  write_key(reader_, {.key = key, .value_size = std::nullopt});
  run_for(1s);
  EXPECT_GT(get_used_bytes(writer_), 0U);
  write_key(reader_, make_put(key));
  run_for(1s);
  EXPECT_EQ(get_used_bytes(writer_), kBlobBytes);
}

TEST_F(JoinerMemoryScenario, RenewalOfAFullyReplicatedBlobNeedsNoConsent) {
  start_cluster();
  put_blobs(kShard, kMaxBlobCount);
  hold_messages<protocol::StageRequest>(owner_, kAnyNode);
  write_key(writer_, make_renewal(0));
}

TEST_F(ReplicaBudgetScenario, ShortLivedKeysEndTheDelayOfASubstitute) {
  start_cluster();
  put_blobs(kShard, 2);
  cluster_->drain_daemon(get_daemon(second_backup_), protocol::DrainPurpose::kRestart);
  run_for(2s);
  ASSERT_FALSE(get_record().has_member(second_backup_));
  ASSERT_FALSE(get_record().is_fully_replicated());
  for (KeyIndex key = 2; key < kKeyCount; ++key) {
    write_key(owner_, make_put(key));
    write_key(owner_, {.key = key, .value_size = std::nullopt});
  }
  run_for(1s);
  EXPECT_TRUE(get_record().is_fully_replicated());
  for (const NodeId member : get_record().get_nodes()) EXPECT_EQ(get_used_bytes(member), 2 * kBlobBytes);
}

// A known issue: only a backfill frees tombstones, and the substitute has no memory for one.
TEST_F(ReplicaBudgetScenario, SubstituteWithoutMemoryForItsBackfillAcceptsShortLivedKeys) {
  constexpr ShardId kOtherShard{1};
  constexpr size_t kBlobCount = 6;
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 6;
  config_.node.cluster.shard_count = 2;
  start_cluster();
  std::vector<NodeId> other_nodes;
  for (Daemon* daemon : cluster_->get_running_daemons()) {
    if (!get_record().has_member(daemon->get_id())) other_nodes.push_back(daemon->get_id());
  }
  cluster_->store_record(kOtherShard, cluster_->get_assignment(kOtherShard).update.record.make_successor(other_nodes));
  wait_for_full_replication();
  put_blobs(kShard, kBlobCount);
  put_blobs(kOtherShard, kBlobCount);
  cluster_->drain_daemon(get_daemon(second_backup_), protocol::DrainPurpose::kRestart);
  run_for(2s);
  ASSERT_FALSE(get_record().has_member(second_backup_));
  size_t accepted_count = 0;
  Status put_status = Status::kOk;
  for (const KeyIndex key : std::span(cluster_->context.get_shard_keys(kShard)).subspan(kBlobCount)) {
    put_status = start_write(owner_, make_put(key)).wait_for_outcome().status;
    if (put_status != Status::kOk) break;
    ++accepted_count;
    write_key(owner_, {.key = key, .value_size = std::nullopt});
  }
  ASSERT_GT(accepted_count, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(put_status, Status::kOutOfMemory), "put_status");
}

TEST_P(FullMemoryScenario, AllBlobsStayReadable) {
  std::map<ShardId, size_t> blob_counts;
  for (const KeyIndex key : stored_keys_) {
    const Future<ReadOutcome> read(cluster_.context);
    client_.read_key({.key = key}, read.get_callback());
    ASSERT_STREQ(get_status_name(read.wait_for_outcome().status), "ok") << "key " << key;
    ++blob_counts[cluster_.context.get_shard(key)];
  }
  for (Daemon* daemon : cluster_.get_running_daemons())
    EXPECT_LE(daemon->get_status().replica_bytes, cluster_.context.config.node.replica_bytes * 9 / 8);
  if (!GetParam().has_memory_for_second_copies) return;
  for (const auto& [shard, copy_count] : count_stored_copies())
    EXPECT_GE(copy_count, 2 * blob_counts[shard]) << "shard " << shard;
}

TEST_P(FullMemoryScenario, ReplicationReturnsWithTheNodes) {
  for (const HostIndex host : GetParam().failed_hosts) {
    cluster_.start_daemon(host);
    cluster_.context.run_for(3s);
  }
  recovery_.wait_for_full_replication();
}

INSTANTIATE_TEST_SUITE_P(TwoCrashes, FullMemoryScenario,
                         testing::Values(FullClusterCase{5, 80, {3, 4}, CrashKind::kProcess, true},
                                         FullClusterCase{5, 80, {2, 4}, CrashKind::kProcess, true},
                                         FullClusterCase{5, 80, {2, 4}, CrashKind::kHost, true},
                                         FullClusterCase{5, 96, {3, 4}, CrashKind::kProcess, false},
                                         FullClusterCase{4, 96, {1, 2}, CrashKind::kProcess, false}));

// Three nodes remain, so each shard can have three members.
class FullWritableScenario : public FullMemoryScenario {
 protected:
  Status write_key(KeyIndex key, std::optional<uint32_t> value_size) {
    const Future<WriteOutcome> write(cluster_.context);
    client_.write_key({.key = key, .value_size = value_size}, write.get_callback());
    return write.wait_for_outcome().status;
  }
};

TEST_P(FullWritableScenario, DeletesFreeTheMemoryForARepair) {
  for (const KeyIndex key : std::span(stored_keys_).first(kKeyCount / 2))
    ASSERT_STREQ(get_status_name(write_key(key, std::nullopt)), "ok") << "key " << key;
  recovery_.wait_for_full_replication();
}

TEST_P(FullWritableScenario, OverwritesStayWithinTheMemoryOfMembersWithoutACopy) {
  for (const KeyIndex key : stored_keys_) {
    const Status status = write_key(key, kValueSize);
    ASSERT_TRUE(status == Status::kOk || status == Status::kOutOfMemory) << get_status_name(status);
  }
  cluster_.context.run_for(1s);
  for (Daemon* daemon : cluster_.get_running_daemons())
    EXPECT_LE(daemon->get_status().replica_bytes, cluster_.context.config.node.replica_bytes * 9 / 8);
}

INSTANTIATE_TEST_SUITE_P(TwoCrashes, FullWritableScenario,
                         testing::Values(FullClusterCase{5, 80, {3, 4}}, FullClusterCase{5, 96, {3, 4}}));

}  // namespace
}  // namespace coblob::simulator
