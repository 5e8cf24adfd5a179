// The owner of a dataset's head merges commits. These writes bypass the Checker, which knows only plain values.
#include "dataset_format/format.h"
#include "loss_scenario.h"
#include "simulator/host_control.h"

namespace coblob::simulator {
namespace {

class DatasetScenario : public Scenario {
 protected:
  static constexpr uint64_t kDatasetId = 7;

  void start_with_head() {
    start_cluster();
    const std::string head = dataset::encode_stored_object(dataset::Head{kDatasetId});
    ASSERT_EQ(start_raw_write(writer_, head, WriteCondition::kIfAbsent).wait_for_outcome().status, Status::kOk);
  }

  Future<WriteOutcome> start_raw_write(NodeId node, const std::optional<std::string>& bytes,
                                       WriteCondition condition = WriteCondition::kDatasetUpdate) {
    const MutableValue value = bytes ? std::make_shared<HeapBuffer>(bytes->size()) : nullptr;
    if (bytes) std::ranges::copy(as_byte_span(*bytes), value->data());
    Future<WriteOutcome> future(cluster_->context);
    get_daemon(node).submit_write({.key = "k", .value = value, .condition = condition, .timeout = kDefaultTimeout},
                                  future.get_callback());
    return future;
  }

  // The ID of the attempt is its index in commits_.
  Future<WriteOutcome> start_commit(NodeId node, std::optional<uint64_t> if_generation = std::nullopt) {
    const dataset::CommitUpdate update{{{0, commits_.size()}}, if_generation};
    return commits_.emplace_back(
        start_raw_write(node, dataset::encode_stored_object(dataset::HeadUpdate{kDatasetId, update})));
  }

  // Returns the generation of the head.
  size_t check_head() {
    for (const Future<WriteOutcome>& commit : commits_) commit.wait_for_outcome();
    Future<ReadOutcome> read(cluster_->context);
    get_daemon(reader_).submit_read({"k", true, 0, kDefaultTimeout, /*bypasses_cache=*/true}, read.get_callback());
    const ReadOutcome outcome = read.wait_for_outcome();
    EXPECT_STREQ(get_status_name(outcome.status), "ok");
    if (!outcome.value) return 0;
    const dataset::Head head = dataset::decode_stored_object<dataset::Head>(outcome.value->get_bytes()).value();
    std::vector<uint64_t> generations(commits_.size());
    for (size_t index = 0; index < head.log.commits.size(); ++index)
      EXPECT_EQ(std::exchange(generations.at(head.log.commits[index].attempt.random_id), index + 1), 0);
    for (size_t index = 0; index < commits_.size(); ++index) {
      const WriteOutcome commit = commits_[index].wait_for_outcome();
      if (commit.status == Status::kOutcomeUnknown) continue;
      EXPECT_EQ(generations[index], commit.generation) << "commit " << index;
      EXPECT_EQ(generations[index] != 0, commit.status == Status::kOk) << "commit " << index;
    }
    return head.log.commits.size();
  }

  std::vector<Future<WriteOutcome>> commits_;
};

TEST_F(DatasetScenario, CommitsBuildOnUncommittedHeads) {
  config_.node.max_inline_value_size = 4;
  start_with_head();
  MessageHold& appends = hold_messages<protocol::AppendReply>(first_backup_, owner_);
  for (const NodeId node : {writer_, reader_, owner_, first_backup_, writer_}) start_commit(node);
  run_for(kStepDuration);
  const auto stale_commit = start_commit(writer_, 0);
  const auto current_commit = start_commit(writer_, 5);
  run_for(kStepDuration);
  appends.release_messages();
  EXPECT_EQ(stale_commit.wait_for_outcome().status, Status::kVersionMismatch);
  EXPECT_EQ(current_commit.wait_for_outcome().generation, 6);
  EXPECT_EQ(check_head(), 6);
}

TEST_F(DatasetScenario, RetryAtANewOwnerGetsTheFirstGeneration) {
  start_with_head();
  hold_messages<protocol::WriteReply>(owner_, writer_);
  const auto unanswered_commit = start_commit(writer_);
  run_for(kStepDuration);
  EXPECT_EQ(start_commit(reader_).wait_for_outcome().generation, 2);
  crash_node(owner_);
  EXPECT_EQ(unanswered_commit.wait_for_outcome().generation, 1);
  EXPECT_EQ(check_head(), 2);
}

TEST_F(DatasetScenario, MalformedInputFailsTheCondition) {
  start_cluster();
  const auto expect_mismatch = [](const Future<WriteOutcome>& write) {
    EXPECT_STREQ(get_status_name(write.wait_for_outcome().status), "version_mismatch");
  };
  expect_mismatch(start_commit(writer_));
  for (const size_t size : {size_t{0}, size_t{100}, size_t{1} << 20}) {
    finish_write(start_raw_write(writer_, std::string(size, 'x'), WriteCondition::kNone));
    expect_mismatch(start_commit(writer_));
  }
  finish_write(
      start_raw_write(writer_, dataset::encode_stored_object(dataset::Head{kDatasetId}), WriteCondition::kNone));
  expect_mismatch(start_raw_write(writer_, std::nullopt));
  for (const size_t size : {size_t{0}, size_t{100}, size_t{100} << 10, size_t{1} << 20})
    expect_mismatch(start_raw_write(writer_, std::string(size, 'x')));
  start_commit(writer_);
  EXPECT_EQ(check_head(), 1);
}

TEST_F(DatasetScenario, GrowthOfTheHeadNeedsMemory) {
  config_.node.replica_bytes = 2000;
  start_with_head();
  while (start_commit(writer_).wait_for_outcome().status == Status::kOk) ASSERT_LT(commits_.size(), 100);
  EXPECT_EQ(commits_.back().wait_for_outcome().status, Status::kOutOfMemory);
  EXPECT_EQ(check_head(), commits_.size() - 1);
  // A collection must run on a full node, to free memory.
  const dataset::HeadUpdate collection{kDatasetId, dataset::CollectionUpdate{}};
  finish_write(start_raw_write(writer_, dataset::encode_stored_object(collection)));
}

class DatasetFaultScenario : public DatasetScenario, public testing::WithParamInterface<uint64_t> {};

TEST_P(DatasetFaultScenario, NoCommitIsLostOrRepeated) {
  config_.seed = GetParam();
  start_with_head();
  Random& random = cluster_->context.random;
  for (int round = 0; round < 3; ++round) {
    const std::vector<NodeId> members = get_record().get_nodes();
    for (int step = 0; step < 100; ++step) {
      const std::vector<Daemon*> daemons = cluster_->get_running_daemons();
      start_commit(daemons[random.draw_integer(size_t{0}, daemons.size() - 1)]->get_id());
      run_for(random.draw_skewed_duration(step < 20 ? 1ms : 100ms));
      const NodeId member = members[step % 2 == 0 ? 0 : random.draw_integer(size_t{1}, members.size() - 1)];
      if ((step != 10 && step != 15) || member == reader_) continue;
      random.draw_bool(0.5) ? restart_node(member) : partition_nodes({member}, random.draw_skewed_duration(3s));
    }
    ASSERT_TRUE(
        cluster_->context.poll_until([this] { return cluster_->reports_full_replication(get_daemon(reader_)); }, 60s));
  }
  EXPECT_GT(check_head(), commits_.size() / 2);
}

// Commits, deletions and re-creations of one head among crashes and power losses. Parts and clients are not simulated.
class DatasetGenerationScenario : public LossScenario, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr const char* kHeadKey = "market/.dataset/head";

  Daemon& draw_daemon() { return *cluster_->context.random.draw_element(cluster_->get_running_daemons()); }

  WriteOutcome write_head(const std::optional<std::string>& bytes, WriteCondition condition, HistoryId history_id = 0) {
    const MutableValue value = bytes ? std::make_shared<HeapBuffer>(bytes->size()) : nullptr;
    if (bytes) std::ranges::copy(as_byte_span(*bytes), value->data());
    Future<WriteOutcome> future(cluster_->context);
    draw_daemon().submit_write({kHeadKey, value, condition, history_id, {}, kDefaultTimeout}, future.get_callback());
    return future.wait_for_outcome();
  }

  WriteOutcome commit_in_history(HistoryId history_id) {
    const dataset::HeadUpdate update{dataset_id_, dataset::CommitUpdate{{{0, ++commit_count_}}}};
    return write_head(dataset::encode_stored_object(update), WriteCondition::kDatasetUpdate, history_id);
  }

  // Creates the head if it is absent, and checks that each of its generation numbers has the commit that it had before.
  void check_generations() {
    const dataset::Head empty_head{++commit_count_};
    std::ignore = write_head(dataset::encode_stored_object(empty_head), WriteCondition::kIfAbsent);
    Future<ReadOutcome> read(cluster_->context);
    draw_daemon().submit_read({kHeadKey, true, 0, kDefaultTimeout, /*bypasses_cache=*/true}, read.get_callback());
    const ReadOutcome outcome = read.wait_for_outcome();
    ASSERT_STREQ(get_status_name(outcome.status), "ok");
    const dataset::Head head = dataset::decode_stored_object<dataset::Head>(outcome.value->get_bytes()).value();
    dataset_id_ = head.dataset_id;
    for (size_t index = 1; index <= head.log.commits.size(); ++index) {
      const uint64_t commit = head.log.commits[index - 1].attempt.random_id;
      const uint64_t number = dataset::get_generation_number(head, index);
      ASSERT_EQ(commits_.try_emplace(number, commit).first->second, commit) << "generation " << number;
    }
  }

  void recover_from_power_loss() {
    crash_hosts(*cluster_, get_running_hosts(*cluster_), CrashKind::kHost);
    for (const HostIndex host : hosts_) cluster_->get_disk(host).log.lose_power(cluster_->context.random);
    start_stopped_hosts(*cluster_);
    run_for(15s);
    Daemon& daemon = draw_daemon();
    EXPECT_EQ(daemon.get_node().accept_data_loss(daemon.read_clock()).get_status(), Status::kOk);
  }

  std::vector<HostIndex> hosts_;
  uint64_t dataset_id_ = 0;
  uint64_t commit_count_ = 0;
  std::map<uint64_t, uint64_t> commits_;  // The random ID of the commit of each generation number.
};

TEST_P(DatasetGenerationScenario, NoGenerationNumberIsReused) {
  config_.seed = GetParam();
  config_.node.persistence.is_enabled = true;
  config_.keys = {kHeadKey};
  start_cluster();
  hosts_ = get_running_hosts(*cluster_);
  Random& random = cluster_->context.random;
  for (int round = 0; round < 4; ++round) {
    const HistoryId history_id = draw_daemon().get_node().get_history_id();
    for (int step = 0; step < 8; ++step) {
      if (random.draw_bool(0.2)) std::ignore = write_head(std::nullopt, WriteCondition::kNone);
      ASSERT_NO_FATAL_FAILURE(check_generations());
      const WriteOutcome outcome = commit_in_history(history_id);
      ASSERT_STREQ(get_status_name(outcome.status), "ok");
      ASSERT_GT(outcome.generation, commits_.empty() ? 0 : commits_.rbegin()->first);
      commits_[outcome.generation] = commit_count_;
      run_for(random.draw_skewed_duration(300ms));
    }
    if (random.draw_bool(0.5)) std::ignore = write_head(std::nullopt, WriteCondition::kNone);
    const bool loses_power = random.draw_bool(0.6);
    loses_power ? recover_from_power_loss() : restart_node(get_record().get_owner());
    run_for(10s);
    ASSERT_NO_FATAL_FAILURE(check_generations());
    if (!loses_power) continue;
    const WriteOutcome late_outcome = commit_in_history(history_id);
    EXPECT_EQ(std::pair(late_outcome.status, late_outcome.version), std::pair(Status::kVersionMismatch, Version{0}));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DatasetGenerationScenario,
                         testing::Range<uint64_t>(0, std::getenv("COBLOB_LONG_TESTS") != nullptr ? 1000 : 12));

INSTANTIATE_TEST_SUITE_P(Seeds, DatasetFaultScenario,
                         testing::Range<uint64_t>(0, std::getenv("COBLOB_LONG_TESTS") != nullptr ? 4000 : 16));

}  // namespace
}  // namespace coblob::simulator
