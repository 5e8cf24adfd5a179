// Transfers of large values with slow and failed nodes. Sizes and rates are scaled down together.
#include <list>

#include "scenario.h"

namespace coblob::simulator {
namespace {

class LargeValueScenario : public Scenario {
 protected:
  static constexpr uint32_t kValueSize = 200'000;
  static constexpr ClientWrite kLargeWrite{.value_size = kValueSize};

  // A node then needs transfer_time to send or to receive the value once.
  void set_transfer_time(NodeId node, Duration transfer_time) {
    get_daemon(node).transfers.bytes_per_second = kValueSize * 1s / transfer_time;
  }

  // As with 64 MiB at 1 Gbit/s.
  void start_limited_cluster(uint32_t node_count = 9) {
    config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = node_count;
    config_.node.expected_node_count = node_count;
    config_.node.refill = true;
    start_cluster();
    for (const Daemon* daemon : cluster_->get_running_daemons()) set_transfer_time(daemon->get_id(), 500ms);
  }

  // Caches a large value on all nodes. sharers_ gets those that are no members, from the top of the tree.
  void start_with_sharers(uint32_t node_count) {
    start_limited_cluster(node_count);
    write_key(writer_, kLargeWrite);
    std::vector<Future<ReadOutcome>> reads;
    for (const Daemon* daemon : cluster_->get_running_daemons()) {
      reads.push_back(start_read(daemon->get_id()));
      if (!get_record().has_member(daemon->get_id())) sharers_.push_back(daemon->get_id());
    }
    for (const auto& read : reads) ASSERT_EQ(read.wait_for_outcome().status, Status::kOk);
    writer_ = sharers_.back();
  }

  int64_t count_nodes_without_copy() {
    return std::ranges::count_if(cluster_->get_running_daemons(),
                                 [](Daemon* daemon) { return !daemon->get_cache().find_entry("k"); });
  }

  uint64_t count_transferred_bytes() {
    uint64_t byte_count = 0;
    for (Daemon* daemon : cluster_->get_running_daemons()) byte_count += daemon->get_transfer_totals().received_bytes;
    return byte_count;
  }

  uint64_t measure_transferred_bytes(Duration duration) {
    const uint64_t initial_count = count_transferred_bytes();
    run_for(duration);
    return count_transferred_bytes() - initial_count;
  }

  // Expects success, and returns the seconds from now until then.
  template <typename Outcome>
  double measure_completion(const Future<Outcome>& operation) {
    const TrueTime start_time = get_time();
    EXPECT_STREQ(get_status_name(operation.wait_for_outcome().status), "ok");
    return to_seconds(get_time() - start_time);
  }

  // Starts concurrent writes, in which the writers and the keys take turns.
  int64_t count_successful_writes(const std::vector<NodeId>& writers, size_t write_count) {
    std::vector<Future<WriteOutcome>> writes;
    writes.reserve(write_count);
    for (KeyIndex index = 0; index < write_count; ++index) {
      const auto key = static_cast<KeyIndex>(index % config_.keys.size());
      writes.push_back(start_write(writers[index % writers.size()], {.key = key, .value_size = kValueSize}));
    }
    return std::ranges::count_if(writes,
                                 [](const auto& write) { return write.wait_for_outcome().status == Status::kOk; });
  }

  std::vector<NodeId> sharers_;
};

// A node with memory for only two versions could not take the next one.
TEST_F(LargeValueScenario, JoinerFreesReplacedValues) {
  start_cluster();
  std::set<ValueId> ids;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* request = std::get_if<protocol::StageRequest>(&routed.message)) ids.insert(request->payload.id);
    return false;
  });
  // The joiner gets the first value from its backfill, and the second one from an append.
  write_key(writer_, kLargeWrite);
  hold_messages<protocol::AppendReply>(second_backup_, owner_);
  const auto write = start_write(writer_, kLargeWrite);
  run_for(100ms);
  const NodeId joiner = spares_.front();
  MessageHold& replies = hold_messages<protocol::AppendReply>(first_backup_, owner_);
  change_members({owner_, first_backup_, joiner});
  run_for(500ms);
  const std::set<ValueId> replaced_ids = ids;
  ASSERT_EQ(replaced_ids.size(), 2);
  for (const ValueId id : replaced_ids) ASSERT_TRUE(get_daemon(joiner).find_shared_value(id));
  replies.release_messages();
  finish_write(write);
  write_key(writer_, kDelete);
  for (const ValueId id : replaced_ids) EXPECT_FALSE(get_daemon(joiner).find_shared_value(id)) << id.sequence;
}

TEST_F(LargeValueScenario, RefusedWriteStopsItsTransfersAndDelaysNoOtherWrite) {
  config_.node.staging_bytes = kValueSize;
  start_limited_cluster();
  write_key(writer_);
  read_version(reader_);
  set_transfer_time(writer_, 60s);
  EXPECT_EQ(start_write(writer_, kLargeWrite).wait_for_outcome().status, Status::kResourceExhausted);
  run_for(100ms);
  EXPECT_EQ(measure_transferred_bytes(1s), 0);
  EXPECT_LT(measure_completion(start_write(spares_.front(), kLargeWrite)), 1.5);
}

TEST_F(LargeValueScenario, SlowWriterLeavesStagingMemoryForOthers) {
  config_.node.staging_bytes = uint64_t{4} * kValueSize;
  start_limited_cluster();
  set_transfer_time(writer_, 60s);
  for (int index = 0; index < 4; ++index) start_write(writer_, kLargeWrite);
  EXPECT_LT(measure_completion(start_write(reader_, kLargeWrite)), 3);
}

// The owner can receive 150 values before their deadlines.
TEST_F(LargeValueScenario, OverloadedOwnerKeepsCompletingWrites) {
  start_limited_cluster(45);
  set_transfer_time(owner_, 50ms);
  for (const NodeId node : {first_backup_, second_backup_}) set_transfer_time(node, 5ms);
  EXPECT_GE(count_successful_writes(spares_, 400), 120);
}

TEST_F(LargeValueScenario, SlowSharerFailsNoWriteThatWaitsForStagingMemory) {
  config_.node.staging_bytes = kValueSize;
  while (config_.keys.size() < 8) config_.keys.push_back(std::to_string(config_.keys.size()));
  start_limited_cluster(20);
  for (const Daemon* daemon : cluster_->get_running_daemons()) set_transfer_time(daemon->get_id(), 10ms);
  for (KeyIndex key = 0; key < 8; ++key) read_version(reader_, {.key = key});
  set_transfer_time(reader_, 60s);
  EXPECT_EQ(count_successful_writes(spares_, 8), 8);
}

TEST_F(LargeValueScenario, SlowWriterSendsItsValueAboutOnce) {
  start_limited_cluster();
  set_transfer_time(writer_, 5s);
  EXPECT_LT(measure_completion(start_write(writer_, kLargeWrite)), 5.5);
}

TEST_F(LargeValueScenario, ReadLeavesASlowOwner) {
  start_limited_cluster();
  write_key(writer_, kLargeWrite);
  set_transfer_time(owner_, 60s);
  EXPECT_LT(measure_completion(start_read(reader_)), 1);
}

TEST_F(LargeValueScenario, ReadKeepsItsBytesWhenTheOwnerCrashes) {
  start_limited_cluster();
  write_key(writer_, kLargeWrite);
  set_transfer_time(reader_, 6s);
  const auto read = start_read(reader_);
  run_for(5s);
  crash_node(owner_);
  EXPECT_LT(measure_completion(read), 2);
  EXPECT_EQ(get_daemon(reader_).get_transfer_totals().received_bytes, kValueSize);
}

TEST_F(LargeValueScenario, ReadEndsWhenTheKeyIsOverwritten) {
  start_limited_cluster();
  write_key(writer_, kLargeWrite);
  set_transfer_time(reader_, 60s);
  const auto read = start_read(reader_);
  run_for(1s);
  const Version version = write_key(writer_);
  EXPECT_LT(measure_completion(read), 0.1);
  EXPECT_EQ(read.wait_for_outcome().version, version);
  run_for(100ms);
  EXPECT_EQ(measure_transferred_bytes(1s), 0);
}

TEST_F(LargeValueScenario, LatePullFindsTheOverwrittenValue) {
  start_cluster();
  const Version version = write_key(writer_, kLargeWrite);
  MessageHold& replies = hold_messages<protocol::FetchReply>(kAnyNode, reader_);
  const auto read = start_read(reader_);
  hold_messages<protocol::FetchRequest>(reader_, kAnyNode);
  write_key(writer_, kLargeWrite);
  run_for(600ms);
  replies.deliver_first_message();
  EXPECT_LT(measure_completion(read), 0.1);
  EXPECT_EQ(read.wait_for_outcome().version, version);
}

TEST_F(LargeValueScenario, ReplyThatAwaitedARoundKeepsItsOverwrittenValue) {
  start_cluster();
  write_key(writer_);
  for (const NodeId sharer : spares_) read_version(sharer);
  // Four late sharers are too many for a revocation.
  MessageHold& answers = hold_messages<protocol::InvalidationAnswer>(kAnyNode, owner_);
  start_write(writer_, kLargeWrite);
  run_for(50ms);
  MessageHold& replies = hold_messages<protocol::FetchReply>(kAnyNode, reader_);
  const auto read = start_read(reader_, {.is_linearizable = true});
  hold_messages<protocol::FetchRequest>(reader_, kAnyNode);
  start_write(writer_, kLargeWrite);
  run_for(1500ms);
  replies.stop_holding();
  answers.release_messages();
  EXPECT_LT(measure_completion(read), 0.1);
  EXPECT_EQ(read.wait_for_outcome().status, Status::kOk);
}

TEST_F(LargeValueScenario, RepeatedReadContinuesThePullOfOneThatTimedOut) {
  start_limited_cluster();
  write_key(writer_, kLargeWrite);
  set_transfer_time(reader_, 15s);
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kTimeout);
  run_for(200ms);
  EXPECT_LT(measure_completion(start_read(reader_)), 5.5);
}

TEST_F(LargeValueScenario, PullStopsAfterItsReadTimesOut) {
  start_limited_cluster();
  write_key(writer_, kLargeWrite);
  set_transfer_time(reader_, 60s);
  EXPECT_EQ(start_read(reader_).wait_for_outcome().status, Status::kTimeout);
  run_for(2s);
  EXPECT_EQ(measure_transferred_bytes(1s), 0);
}

// Without a fault, the binary tree takes twice the transfer time: 1 s.
TEST_F(LargeValueScenario, SlowParentDelaysNoSubtree) {
  start_with_sharers(std::getenv("COBLOB_LONG_TESTS") != nullptr ? 400 : 100);
  set_transfer_time(sharers_.front(), 60s);
  const auto write = start_write(writer_, kLargeWrite);
  run_for(1600ms);
  EXPECT_LE(measure_transferred_bytes(1s), kValueSize / 60) << "only the slow node may still receive";
  EXPECT_LT(measure_completion(write), 3);
  EXPECT_EQ(count_nodes_without_copy(), 1);
}

TEST_F(LargeValueScenario, CrashedAndPausedParentsCostNoOtherCopy) {
  start_with_sharers(40);
  const auto write = start_write(writer_, kLargeWrite);
  run_for(300ms);
  crash_node(sharers_[0]);
  get_daemon(sharers_[1]).get_loop().pause_now(1h);
  EXPECT_LT(measure_completion(write), 3);
  EXPECT_EQ(count_nodes_without_copy(), 0);
}

TEST_F(LargeValueScenario, WriteWaitsForSharersThatAreMuchSlowerThanTheMembers) {
  start_with_sharers(20);
  for (const NodeId node : sharers_) set_transfer_time(node, 2s);
  for (const NodeId node : {writer_, owner_, first_backup_, second_backup_}) set_transfer_time(node, 10ms);
  write_key(writer_, kLargeWrite);
  EXPECT_EQ(count_nodes_without_copy(), 0);
}

// The members have the value long before the sharers, and the new owner at first knows no sharer.
TEST_F(LargeValueScenario, WriteWaitsForItsSharersAcrossAHandover) {
  start_with_sharers(20);
  for (const NodeId node : {writer_, owner_, first_backup_, second_backup_}) set_transfer_time(node, 10ms);
  const auto write = start_write(writer_, kLargeWrite);
  run_for(100ms);
  MessageHold& pages = hold_messages<protocol::DirectoryPage>(kAnyNode, kAnyNode);
  deliver_message(*cluster_,
                  {writer_, owner_, protocol::MoveProposal{kShard, get_record().epoch, owner_, first_backup_}});
  run_for(200ms);
  ASSERT_EQ(get_record().get_owner(), first_backup_);
  pages.release_messages();
  EXPECT_LT(measure_completion(write), 1);
  EXPECT_EQ(count_nodes_without_copy(), 0);
}

TEST_F(LargeValueScenario, WriteIsRefusedIfManySharersCannotReceiveItInTime) {
  start_with_sharers(20);
  for (const NodeId node : sharers_) set_transfer_time(node, 60s);
  EXPECT_EQ(start_write(owner_, kLargeWrite).wait_for_outcome().status, Status::kResourceExhausted);
  EXPECT_EQ(count_nodes_without_copy(), 0);
}

// The parameter is the index of a member.
class SlowMemberScenario : public LargeValueScenario, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, SlowMemberScenario, testing::Range<size_t>(0, 3));

TEST_P(SlowMemberScenario, LargeWritesSucceedWhileItStaysSlow) {
  config_.node.cluster.shard_count = 18;
  start_limited_cluster();
  const protocol::ShardRecord& record = cluster_->get_assignment(cluster_->context.get_shard(0)).update.record;
  const NodeId slow_member = record.members[GetParam()].node;
  const NodeId writer = slow_member == writer_ ? reader_ : writer_;
  set_transfer_time(slow_member, 15s);
  for (int index = 0; index < 20; ++index) {
    write_key(writer, {.value_size = kValueSize, .timeout = 10s});
    run_for(3s);
  }
}

TEST_P(SlowMemberScenario, SomewhatSlowerMemberStays) {
  start_limited_cluster();
  set_transfer_time(get_record().members[GetParam()].node, 2s);
  const Epoch epoch = get_record().epoch;
  for (int index = 0; index < 5; ++index) write_key(writer_, kLargeWrite);
  EXPECT_EQ(get_record().epoch, epoch);
}

TEST_F(LargeValueScenario, RefusedAppendKeepsItsStagedValue) {
  start_limited_cluster();
  const uint64_t initial_byte_count = count_transferred_bytes();
  const auto first_write = start_write(writer_, kLargeWrite);
  MessageHold& appends = hold_matching_messages([this](const RoutedMessage& routed) {
    const auto* append = std::get_if<protocol::Append>(&routed.message);
    return append != nullptr && routed.destination == first_backup_ && append->first_index == 1;
  });
  const auto second_write = start_write(writer_, kLargeWrite);
  run_for(3s);
  appends.stop_holding();
  finish_write(first_write);
  finish_write(second_write);
  EXPECT_EQ(count_transferred_bytes() - initial_byte_count, 2 * protocol::kReplicaCount * kValueSize);
}

TEST_F(LargeValueScenario, FirstReadOfARewrittenValueEnds) {
  for (KeyIndex key = 1; key < 12; ++key) config_.keys.push_back('k' + std::to_string(key));
  start_limited_cluster();
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    const ClientWrite request{.key = key, .value_size = kValueSize};
    write_key(owner_, request);
    std::list<Future<WriteOutcome>> writes;
    const auto rewrite_until = [&](const std::function<bool()>& is_complete) {
      for (; !is_complete(); run_for(kStepDuration)) {
        std::erase_if(writes, [](const auto& write) { return write.is_ready(); });
        if (writes.size() < 3) writes.push_back(start_write(owner_, request));
      }
    };
    const TrueTime read_time = get_time() + (key + 1) * 300ms;
    rewrite_until([&] { return get_time() >= read_time; });
    const auto read = start_read(reader_, {.key = key});
    rewrite_until([&] { return read.is_ready(); });
    // One pull takes 2 s beside three preloads.
    EXPECT_LT((get_time() - read_time) / 1ms, 2500) << key;
    for (const auto& write : writes) finish_write(write);
  }
}

TEST_F(LargeValueScenario, ValueAboveTheStagingLimitDoesNotStarve) {
  config_.node.staging_bytes = uint64_t{8} * kValueSize;
  config_.keys = {"a", "b"};
  start_limited_cluster();
  for (const Daemon* daemon : cluster_->get_running_daemons()) set_transfer_time(daemon->get_id(), 50ms);
  const auto start_smaller_write = [this] {
    start_write(reader_, kLargeWrite);
    run_for(140ms);
  };
  set_transfer_time(reader_, 150ms);
  for (int count = 0; count < 3; ++count) start_smaller_write();
  const auto write = start_write(writer_, {.key = 1, .value_size = 10 * kValueSize});
  while (!write.is_ready()) start_smaller_write();
  finish_write(write);
}

TEST_F(LargeValueScenario, AbandonedWriteIsNotOrderedAfterALaterOne) {
  start_cluster();
  MessageHold& requests = hold_messages<protocol::WriteRequest>(writer_, owner_);
  MessageHold& stage_replies = hold_messages<protocol::StageReply>(first_backup_, owner_);
  const auto abandoned_write = start_write(writer_, {.value_size = kValueSize, .timeout = 2s});
  run_for(1500ms);
  requests.stop_holding();
  requests.deliver_first_message();
  ASSERT_EQ(abandoned_write.wait_for_outcome().status, Status::kOutcomeUnknown);
  const Version later_version = write_key(writer_);
  stage_replies.release_messages();
  run_for(kStepDuration);
  EXPECT_EQ(read_version(reader_), later_version);
}

TEST_F(LargeValueScenario, AbandonedPullReturnsItsBudgetWhenItEnds) {
  config_.node.staging_bytes = kValueSize;
  config_.keys = {"a", "b"};
  start_limited_cluster();
  for (const KeyIndex key : {0, 1}) write_key(writer_, {.key = key, .value_size = kValueSize});
  EXPECT_EQ(start_read(reader_, {.timeout = 400ms}).wait_for_outcome().status, Status::kTimeout);
  run_for(200ms);
  EXPECT_LT(measure_completion(start_read(reader_, {.key = 1})), 0.6);
}

TEST_F(LargeValueScenario, ReadsOfADeadOwnerLeaveTheBudgetToOthers) {
  config_.node.staging_bytes = kValueSize;
  config_.node.cluster.shard_count = 2;
  for (KeyIndex key = 1; key < 20; ++key) config_.keys.push_back('k' + std::to_string(key));
  start_limited_cluster();
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) write_key(writer_, {.key = key, .value_size = kValueSize});
  const auto& other_members = cluster_->get_assignment(ShardId{1}).members;
  const NodeId reader = (protocol::NodeSet(spares_) - protocol::NodeSet(other_members)).to_vector().front();
  KeyIndex other_key = 0;
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) {
    if (cluster_->context.get_shard(key) == kShard) {
      start_read(reader, {.key = key, .timeout = 60s});
    } else {
      other_key = key;
    }
  }
  set_etcd_reachable(false);
  crash_node(owner_);
  EXPECT_LT(measure_completion(start_read(reader, {.key = other_key})), 3);
}

TEST_F(LargeValueScenario, ReadsBeyondTheBudgetPullInTurn) {
  config_.node.staging_bytes = kValueSize;
  config_.keys = {"a", "b", "c"};
  start_limited_cluster();
  std::vector<Future<ReadOutcome>> reads;
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) write_key(writer_, {.key = key, .value_size = kValueSize});
  reads.reserve(config_.keys.size());
  for (KeyIndex key = 0; key < config_.keys.size(); ++key) reads.push_back(start_read(reader_, {.key = key}));
  for (const auto& read : reads) EXPECT_NEAR(measure_completion(read), 0.5, 0.1);
}

}  // namespace
}  // namespace coblob::simulator
