// Large writes that wait for a slow member, and those to the shards without it.
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

class LargeWriteQueueScenario : public Scenario {
 protected:
  static constexpr uint32_t kValueSize = 256 << 10;
  static constexpr ShardId kOtherShard{1};

  // The two shards have the owner owner_, and no other common member.
  void start_with_two_shards() {
    config_.node.cluster.shard_count = 2;
    config_.node.rebalance_delay = 1h;
    for (KeyIndex index = 0; index < 1000; ++index) config_.keys.push_back(fmt::format("k{}", index));
    start_cluster();
    const std::vector<NodeId> members = cluster_->get_assignment(kOtherShard).update.record.get_nodes();
    for (const NodeId member : members) ASSERT_FALSE(get_record().has_member(member));
    change_other_members({members[0], members[1], owner_});
    change_other_members({owner_, members[0], members[1]});
  }

  void change_other_members(const std::vector<NodeId>& members) {
    cluster_->store_record(kOtherShard, cluster_->get_assignment(kOtherShard).update.record.make_successor(members));
    run_for(2s);
  }

  // The shards then have only second_backup_ in common.
  void separate_owners() {
    const std::vector<NodeId> members = cluster_->get_assignment(kOtherShard).members;
    change_other_members({members[1], members[2], owner_});
    change_other_members({members[1], members[2], second_backup_});
  }

  void set_values_per_second(NodeId node, uint64_t value_count) {
    get_daemon(node).transfers.bytes_per_second = value_count * kValueSize;
  }

  Future<WriteOutcome> start_large_write(NodeId writer, ShardId shard, size_t key_index = 0) {
    return start_write(writer,
                       {.key = cluster_->context.get_shard_keys(shard).at(key_index), .value_size = kValueSize});
  }

  // The writers take turns.
  std::vector<Future<WriteOutcome>> start_large_writes(const std::vector<NodeId>& writers, size_t write_count) {
    std::vector<Future<WriteOutcome>> writes;
    writes.reserve(write_count);
    for (size_t index = 0; index < write_count; ++index)
      writes.push_back(start_large_write(writers[index % writers.size()], kShard, index));
    return writes;
  }

  int64_t measure_other_write_milliseconds(NodeId writer) {
    const TrueTime start_time = get_time();
    finish_write(start_large_write(writer, kOtherShard));
    return (get_time() - start_time) / 1ms;
  }
};

TEST_F(LargeWriteQueueScenario, SlowBackupDelaysNoLargeWriteToOtherShards) {
  start_with_two_shards();
  set_values_per_second(second_backup_, 20);
  start_large_writes(spares_, 120);
  EXPECT_LT(measure_other_write_milliseconds(writer_), 100);
}

TEST_F(LargeWriteQueueScenario, SlowBackupDelaysNoLargeWriteOfTheSameWriter) {
  start_with_two_shards();
  set_values_per_second(second_backup_, 20);
  start_large_writes({writer_}, 120);
  EXPECT_LT(measure_other_write_milliseconds(writer_), 100);
}

// The worker server gives the writes to such a shard a budget of their own.
TEST_F(LargeWriteQueueScenario, ShardWithASlowBackupIsUnavailableButNotOneBehindASlowWriter) {
  start_cluster();
  const auto is_available_during_write = [this] {
    const auto write = start_write(writer_, {.value_size = kValueSize});
    run_for(850ms);
    const bool is_available = get_daemon(writer_).get_node().is_shard_available("k");
    finish_write(write);
    return is_available;
  };
  set_values_per_second(second_backup_, 1);
  EXPECT_FALSE(is_available_during_write());
  set_values_per_second(writer_, 1);
  EXPECT_TRUE(is_available_during_write());
}

TEST_F(LargeWriteQueueScenario, SlowBackupLeavesStagingMemoryForOtherShards) {
  config_.node.staging_bytes = uint64_t{16} * kValueSize;
  start_with_two_shards();
  set_values_per_second(first_backup_, 5);
  start_large_writes(spares_, 30);
  EXPECT_LT(measure_other_write_milliseconds(writer_), 100);
}

// The second backup waits for the first, which must not count against its other shards.
TEST_F(LargeWriteQueueScenario, BackupBehindASlowOneDelaysNoLargeWrite) {
  start_with_two_shards();
  change_other_members({owner_, cluster_->get_assignment(kOtherShard).members[1], second_backup_});
  set_values_per_second(first_backup_, 20);
  start_large_writes(spares_, 120);
  EXPECT_LT(measure_other_write_milliseconds(writer_), 100);
}

TEST_F(LargeWriteQueueScenario, SlowOwnerDelaysNoLargeWriteOfTheSameWriter) {
  start_with_two_shards();
  const std::vector<NodeId> members = cluster_->get_assignment(kOtherShard).members;
  change_other_members({members[1], members[2], owner_});
  change_other_members({members[1], members[2], first_backup_});
  set_values_per_second(owner_, 10);
  start_large_writes({writer_}, 60);
  EXPECT_LT(measure_other_write_milliseconds(writer_), 100);
}

TEST_F(LargeWriteQueueScenario, WaitingWritesKeepTheirOrderAndAreNotRefused) {
  config_.node.staging_bytes = uint64_t{2} * kValueSize;
  start_with_two_shards();
  set_values_per_second(second_backup_, 20);
  std::vector<Version> versions;
  const auto writes = start_large_writes(spares_, 30);
  std::ranges::transform(writes, std::back_inserter(versions), finish_write);
  EXPECT_EQ(get_daemon(owner_).get_node().get_context().counters.writes_refused, 0);
  // Two values are copied at once.
  for (size_t index = 2; index < versions.size(); ++index) EXPECT_LT(versions[index - 2], versions[index]) << index;
}

// The backup is the bottleneck of two owners, but less than kSlownessFactor times as slow as its peers.
TEST_F(LargeWriteQueueScenario, BackupWithABacklogOfLargeWritesIsReplacedBeforeTheyFail) {
  config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = 24;
  config_.node.expected_node_count = 24;
  start_with_two_shards();
  separate_owners();
  for (const Daemon* daemon : cluster_->get_running_daemons()) set_values_per_second(daemon->get_id(), 120);
  set_values_per_second(second_backup_, 40);
  std::vector<Future<WriteOutcome>> writes;
  const std::vector<Daemon*> writers = cluster_->get_running_daemons();
  for (size_t index = 0; index < 1500; ++index) {
    writes.push_back(start_large_write(writers[index / 2 % writers.size()]->get_id(), ShardId(index % 2), index % 8));
    run_for(5ms);
  }
  const auto has_failed = [](const auto& write) { return write.wait_for_outcome().status != Status::kOk; };
  EXPECT_EQ(std::ranges::count_if(writes, has_failed), 0);
}

// The parameter is the number of nodes without replicas.
class EmptyNodeScenario : public LargeWriteQueueScenario, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(, EmptyNodeScenario, testing::Values(0, 2));

TEST_P(EmptyNodeScenario, BacklogOfLargeWritesEmptiesOnlyFewNodes) {
  config_.node.cluster.shard_count = 18;
  config_.node.rebalance_delay = 1h;
  config_.max_host_count = config_.initial_host_count + 2;
  for (KeyIndex index = 0; index < 200; ++index) config_.keys.push_back(fmt::format("k{}", index));
  start_cluster();
  const std::vector<Daemon*> writers = cluster_->get_running_daemons();
  for (uint32_t index = 0; index < GetParam(); ++index) cluster_->start_daemon(config_.initial_host_count + index);
  run_for(2s);
  std::vector<ShardId> shards;
  for (ShardId shard{}; shard < config_.node.cluster.shard_count; ++shard) {
    const std::vector<NodeId>& members = cluster_->get_assignment(shard).members;
    if (members[1] == second_backup_ || members[2] == second_backup_) shards.push_back(shard);
  }
  for (const Daemon* daemon : writers) set_values_per_second(daemon->get_id(), 120);
  set_values_per_second(second_backup_, 40);
  bool was_slow = false;
  for (size_t index = 0; index < 1000; ++index) {
    start_large_write(writers[index / shards.size() % writers.size()]->get_id(), shards[index % shards.size()]);
    run_for(5ms);
    was_slow = was_slow || get_daemon(owner_).get_node().get_context().health.is_slow(second_backup_);
  }
  EXPECT_EQ(was_slow, GetParam() == 0);
}

TEST_F(LargeWriteQueueScenario, FailedWriteNamesTheMemberThatBlocksTheChain) {
  start_cluster();
  change_members({owner_, std::max(first_backup_, second_backup_), std::min(first_backup_, second_backup_)});
  const NodeId slow_backup = get_record().members[1].node;
  set_values_per_second(slow_backup, 1);
  const auto write = start_write(writer_, {.value_size = kValueSize, .timeout = 500ms});
  EXPECT_EQ(write.wait_for_outcome().limiting_node, slow_backup);
}

// The values of other owners leave the backup room for only eight.
TEST_F(LargeWriteQueueScenario, BackupWithoutStagingRoomRefusesFewWrites) {
  start_with_two_shards();
  set_values_per_second(second_backup_, 40);
  std::set<ValueId> pulled_ids;
  size_t refusal_count = 0;
  MessageHold& requests = hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* request = std::get_if<protocol::StageRequest>(&routed.message);
    if (request == nullptr || routed.destination != second_backup_) return false;
    std::erase_if(pulled_ids,
                  [this](ValueId id) { return get_daemon(second_backup_).find_shared_value(id) != nullptr; });
    if (pulled_ids.size() < 8) pulled_ids.insert(request->payload.id);
    if (pulled_ids.contains(request->payload.id)) return false;
    ++refusal_count;
    const protocol::StageReply refusal{request->payload.id, Status::kResourceExhausted};
    cluster_->context.scheduler.schedule_action(1ms, [=, this] {
      deliver_message(*cluster_, {second_backup_, owner_, refusal});
    });
    return true;
  });
  for (const auto& write : start_large_writes(spares_, 120)) finish_write(write);
  requests.stop_holding();
  EXPECT_LT(refusal_count, 40);
}

TEST_F(LargeWriteQueueScenario, NoValueIsStagedWhileABackupIsBehindTheLog) {
  start_cluster();
  MessageHold& appends = hold_messages<protocol::Append>(owner_, second_backup_);
  set_etcd_reachable(false);
  const auto first_write = start_write(writer_, {.value_size = kValueSize});
  run_for(1200ms);
  const auto second_write = start_write(writer_, {.value_size = kValueSize});
  run_for(500ms);
  EXPECT_EQ(get_daemon(second_backup_).get_transfer_totals().received_bytes, kValueSize);
  appends.release_messages();
  set_etcd_reachable(true);
  finish_write(first_write);
  finish_write(second_write);
}

TEST_F(LargeWriteQueueScenario, WeakBackupPassesNoValueOn) {
  start_cluster();
  get_daemon(first_backup_).cpu_loss = 0.6;
  const auto& health = get_daemon(owner_).get_node().get_context().health;
  ASSERT_TRUE(cluster_->context.run_until([&] { return health.is_weak(first_backup_); }, 10s));
  read_version(reader_);
  ASSERT_TRUE(get_record().has_member(first_backup_));
  write_key(writer_, {.value_size = kValueSize});
  EXPECT_EQ(get_daemon(first_backup_).get_transfer_totals().received_bytes, kValueSize);
  EXPECT_EQ(get_daemon(first_backup_).get_transfer_totals().sent_bytes, 0);
}

TEST_F(LargeWriteQueueScenario, OwnerAndWriterLogASlowWrite) {
  start_cluster();
  std::vector<std::string> lines;
  for (const NodeId node : {owner_, writer_}) {
    get_daemon(node).log_observer = [&lines](std::string_view line) {
      if (line.find("write of key 'k'") != std::string_view::npos) lines.emplace_back(line);
    };
  }
  get_daemon(second_backup_).transfers.bytes_per_second = kValueSize * 2 / 3;
  write_key(writer_, {.value_size = kValueSize});
  for (const NodeId node : {owner_, writer_}) get_daemon(node).log_observer = nullptr;
  ASSERT_EQ(lines.size(), 2);
  const std::string backup_name = get_daemon(owner_).get_node().get_node_name(second_backup_);
  EXPECT_TRUE(lines[0].ends_with("ms in stage staging for 1 nodes: " + backup_name)) << lines[0];
  EXPECT_TRUE(lines[1].starts_with("slow write")) << lines[1];
}

}  // namespace
}  // namespace coblob::simulator
