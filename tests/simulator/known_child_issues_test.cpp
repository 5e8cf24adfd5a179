// The open bugs of docs/known-issues.md that involve cache-only nodes. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"
#include "simulator/host_control.h"
#include "simulator/subscriber.h"

namespace coblob::simulator {
namespace {

class KnownChildIssue : public LossScenario {
 protected:
  static constexpr uint32_t kLargeValueSize = 200'000;

  KnownChildIssue() {
    config_.child_count = 2;
    config_.node.refill = true;
  }

  void add_keys(const std::string& prefix, KeyIndex count) {
    for (KeyIndex index = 0; index < count; ++index) config_.keys.push_back(fmt::format("{}{}", prefix, index));
  }

  // parent is only the first one.
  ChildDaemon& start_child(NodeId parent) {
    ChildDaemon& child = cluster_->start_child(config_.max_host_count + child_count_++);
    child.forced_parent_host = get_daemon(parent).get_host();
    wait_until([&] { return child.get_cache().has_lease(kShard); });
    child.forced_parent_host.reset();
    return child;
  }

  Client& get_client(const DaemonProcess& daemon) {
    return clients_by_host_.try_emplace(daemon.get_host(), *cluster_, daemon.get_host()).first->second;
  }
  Future<ReadOutcome> submit_read(const DaemonProcess& daemon, const ClientRead& request = {}) {
    Future<ReadOutcome> future(cluster_->context);
    get_client(daemon).read_key(request, future.get_callback());
    return future;
  }
  Future<WriteOutcome> submit_write(const DaemonProcess& daemon, const ClientWrite& request = {}) {
    Future<WriteOutcome> future(cluster_->context);
    get_client(daemon).write_key(request, future.get_callback());
    return future;
  }

  // The call must succeed.
  template <typename Outcome>
  int64_t measure_milliseconds(const Future<Outcome>& call) {
    const TrueTime start_time = get_time();
    EXPECT_STREQ(get_status_name(call.wait_for_outcome().status), "ok");
    return (get_time() - start_time) / 1ms;
  }

 private:
  uint32_t child_count_ = 0;
  std::map<HostIndex, Client> clients_by_host_;
};

// The parent forwards no StageCancellation, so the preloaded value keeps the child's staging_bytes.
TEST_F(KnownChildIssue, FailedConditionalPutStallsLargeReadsOfAChild) {
  config_.node.staging_bytes = kLargeValueSize;
  add_keys("uncached", 1);
  start_cluster();
  for (const KeyIndex key : {0, 1}) write_key(writer_, {.key = key, .value_size = kLargeValueSize});
  ChildDaemon& child = start_child(reader_);
  measure_milliseconds(submit_read(child));
  run_for(5s);
  const ClientWrite put{.value_size = kLargeValueSize, .condition = WriteCondition::kIfAbsent};
  ASSERT_EQ(start_write(writer_, put).wait_for_outcome().status, Status::kVersionMismatch);
  const int64_t read_ms = measure_milliseconds(submit_read(child, {.key = 1}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_ms, 500), "read_ms");
}

// A child that drops its copy gets no CopyUpdate for the other writes in flight, so it keeps their preloaded values.
TEST_F(KnownChildIssue, ConcurrentLargeOverwritesStallBehindAChild) {
  constexpr ClientWrite kLargePut{.value_size = kLargeValueSize};
  constexpr uint32_t kWriterCount = 16;
  config_.node.staging_bytes = 2 * kWriterCount * kLargeValueSize;
  start_cluster();
  write_key(writer_, kLargePut);
  ChildDaemon& child = start_child(reader_);
  cluster_->context.rates.refill_refusal_probability = 1;  // As for a copy that changes more often than it is read.
  int64_t max_round_ms = 0;
  for (int round = 0; round < 10; ++round) {
    const TrueTime start_time = get_time();
    measure_milliseconds(submit_read(child));
    std::vector<Future<WriteOutcome>> writes;
    for (uint32_t count = 0; count < kWriterCount; ++count)
      writes.push_back(submit_write(get_daemon(writer_), kLargePut));
    for (const Future<WriteOutcome>& write : writes) finish_write(write);
    max_round_ms = std::max<int64_t>(max_round_ms, (get_time() - start_time) / 1ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_round_ms, 1000), "max_round_ms");
}

// Each waiting read takes a slot of the ReadForwarder's window again and again, ahead of newer reads.
TEST_F(KnownChildIssue, WaitingReadsStarveOtherMissesOfAChild) {
  add_keys("uncached", 1);
  start_cluster();
  write_key(writer_, {.key = 1});
  const Version version = write_key(writer_);
  ChildDaemon& child = start_child(reader_);
  for (int count = 0; count < 1500; ++count) submit_read(child, {.min_version = version + 1, .timeout = 60s});
  run_for(500ms);
  const Status status = submit_read(child, {.key = 1}).wait_for_outcome().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_STREQ(get_status_name(status), "ok"), "unavailable");
}

// The parent counts the whole size of an unfinished upload against one budget for all its children.
TEST_F(KnownChildIssue, PausedUploadBlocksWritesOfSiblings) {
  constexpr uint32_t kUploadSize = 8 << 20;
  config_.node.staging_bytes = kUploadSize;
  add_keys("small", 1);
  start_cluster();
  ChildDaemon& uploader = start_child(reader_);
  ChildDaemon& sibling = start_child(reader_);
  const Future<WriteOutcome> upload = submit_write(uploader, {.value_size = kUploadSize});
  run_for(1ms);
  ASSERT_FALSE(upload.is_ready());
  uploader.isolation_end = get_time() + 1h;
  const int64_t write_ms = measure_milliseconds(submit_write(sibling, {.key = 1}));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(write_ms, config_.node.node_lease / 1ms), "write_ms");
}

// Unlike the stalled writes of a storage node's workers, those of children have no budget of their own.
TEST_F(KnownChildIssue, WritesToASilentShardBlockAllWritesOfChildren) {
  constexpr uint32_t kWriteCount = 8;
  config_.node.cluster.shard_count = 9;
  config_.node.staging_bytes = kWriteCount * kLargeValueSize;
  add_keys("k", 100);
  start_cluster();
  const protocol::NodeSet silent_nodes(get_record().get_nodes());
  ShardId healthy_shard{};
  while (std::ranges::any_of(cluster_->get_assignment(healthy_shard).update.record.get_nodes(),
                             [&](NodeId node) { return silent_nodes.contains(node); }))
    ASSERT_LT(++healthy_shard, config_.node.cluster.shard_count);
  ChildDaemon& bulk_writer = start_child(reader_);
  ChildDaemon& sibling = start_child(reader_);
  for (const NodeId node : silent_nodes.to_vector()) get_daemon(node).get_loop().pause_now(1h);
  run_for(8s);
  const ClientWrite healthy_put{.key = cluster_->context.get_shard_keys(healthy_shard).at(0)};
  finish_write(submit_write(sibling, healthy_put));

  const KeyIndex silent_key = cluster_->context.get_shard_keys(kShard).at(0);
  for (uint32_t count = 0; count < kWriteCount; ++count)
    submit_write(bulk_writer, {.key = silent_key, .value_size = kLargeValueSize, .timeout = 15s});
  run_for(1s);
  const Status status = submit_write(sibling, healthy_put).wait_for_outcome().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_STREQ(get_status_name(status), "ok"), "resource_exhausted");
}

// The parent fetches all values at once, and discards those beyond staging_bytes before the child has pulled them.
TEST_F(KnownChildIssue, BatchOfLargeReadsStallsOnAChild) {
  constexpr KeyIndex kKeyCount = 64;
  config_.node.staging_bytes = 4 * kLargeValueSize;
  add_keys("table", kKeyCount);
  start_cluster();
  for (KeyIndex key = 1; key <= kKeyCount; ++key) write_key(writer_, {.key = key, .value_size = kLargeValueSize});
  ChildDaemon& child = start_child(reader_);
  run_for(5s);
  cluster_->context.rates.cache_refusal_probability = 1;  // The batch exceeds memory.cache.
  const TrueTime start_time = get_time();
  std::vector<Future<ReadOutcome>> reads;
  for (KeyIndex key = 1; key <= kKeyCount; ++key) reads.push_back(submit_read(child, {.key = key}));
  for (const Future<ReadOutcome>& read : reads) read.wait_for_outcome();
  const int64_t batch_ms = (get_time() - start_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(batch_ms, 1000), "batch_ms");
}

// A full ChildDirectory evicts its oldest entry, even if newer ones are unread pushes.
TEST_F(KnownChildIssue, UnreadPushesEvictReadCopiesOfASibling) {
  constexpr KeyIndex kPushCount = 200;
  config_.node.total_bytes = 1 << 20;  // For about 160 entries.
  add_keys("log/", kPushCount);
  start_cluster();
  write_key(writer_);
  ChildDaemon& reading_child = start_child(reader_);
  const auto subscriber = Subscriber::subscribe(*cluster_, start_child(reader_), "log/");
  wait_until([&] { return subscriber->get_status() == Status::kOk; });
  measure_milliseconds(submit_read(reading_child));
  ASSERT_TRUE(reading_child.get_cache().has_entry(0));
  for (KeyIndex key = 1; key <= kPushCount; ++key) write_key(writer_, {.key = key});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reading_child.get_cache().has_entry(0)), "has_entry");
}

// A child learns the addresses of storage nodes only from its seeds and from an AdmissionReply.
TEST_F(KnownChildIssue, ChildFindsNoParentAfterAllKnownNodesAreReplaced) {
  constexpr HostIndex kSeedCount = 64;  // The hosts with a lower index are the seeds of a ChildDaemon.
  config_.initial_host_count = config_.node.expected_node_count = 5;
  config_.max_host_count = config_.failure_domain_count = kSeedCount + 4;
  start_cluster();
  write_key(writer_);
  ChildDaemon& child = start_child(reader_);
  for (HostIndex host = kSeedCount; host < config_.max_host_count; ++host) cluster_->start_daemon(host);
  run_for(10s);
  for (const NodeId node : {owner_, first_backup_, second_backup_, writer_}) {
    drain_nodes({node});
    run_for(5s);
  }
  ASSERT_EQ(child.find_parent(), &get_daemon(reader_));
  crash_node(reader_);
  run_for(10s);
  finish_write(submit_write(*cluster_->find_running_daemon(kSeedCount)));
  const Status status = submit_read(child).wait_for_outcome().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_STREQ(get_status_name(status), "ok"), "unavailable");
}

// The ParentSelector tries all candidates of the child's failure domain first, at most four at a time.
TEST_F(KnownChildIssue, ChildLeavesASilentFailureDomainLate) {
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 24;
  config_.failure_domain_count = 3;
  start_cluster();
  write_key(writer_);
  ChildDaemon& child = start_child(cluster_->find_running_daemon(0)->get_id());
  std::vector<HostIndex> silent_hosts;
  for (HostIndex host = 0; host < config_.max_host_count; host += config_.failure_domain_count)
    silent_hosts.push_back(host);
  crash_hosts(*cluster_, silent_hosts, CrashKind::kHost);
  finish_write(submit_write(*cluster_->find_running_daemon(1)));
  const TrueTime write_time = get_time();
  wait_until([&] { return child.find_parent()->is_running() && child.get_cache().has_lease(kShard); });
  const int64_t move_ms = (get_time() - write_time) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(move_ms, 3000), "move_ms");
}

}  // namespace
}  // namespace coblob::simulator
