// Expected failures for the limits of P6 and P7 in docs/guarantees.md. Each test fails once its limit is removed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

class KnownDelayScenario : public LossScenario {
 protected:
  // N and a few round trips.
  static constexpr int64_t kMaxWriteMilliseconds = 1000;

  void expect_delayed_write(NodeId node) {
    const TrueTime start_time = get_time();
    write_key(node);
    const int64_t write_milliseconds = (get_time() - start_time) / 1ms;
    fmt::print("the write took {} ms\n", write_milliseconds);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(write_milliseconds, kMaxWriteMilliseconds), "write_milliseconds");
  }

  bool has_readable_copy() { return get_daemon(reader_).get_cache().find_readable_entry(0) != nullptr; }

  void expect_lost_copy() {
    const bool is_copy_lost = cluster_->context.run_until([this] { return !has_readable_copy(); }, 2s);
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_copy_lost), "is_copy_lost");
  }
};

TEST_F(KnownDelayScenario, FullRestartDelaysAWriteByOneNodeLease) {
  start_with_cached_value();
  std::vector<NodeId> nodes;
  for (const Daemon* daemon : cluster_->get_running_daemons()) nodes.push_back(daemon->get_id());
  drain_nodes(nodes);
  for (NodeId& node : nodes) node = start_successor(node);
  wait_until([&] { return get_daemon(nodes.front()).get_status().leased_shard_count > 0; });
  expect_delayed_write(nodes.front());
}

TEST_F(KnownDelayScenario, CrashAfterAPartitionDelaysAWriteByOneNodeLease) {
  constexpr Duration kPartitionDuration = 1s;
  start_with_cached_value();
  for (const Daemon* daemon : cluster_->get_running_daemons())
    cluster_->network.isolate_host(daemon->get_host(), kPartitionDuration);
  run_for(kPartitionDuration + 500ms);
  write_key(writer_);
  cluster_->crash_daemon(get_daemon(get_record().get_owner()), CrashKind::kHost);
  expect_delayed_write(writer_);
}

TEST_F(KnownDelayScenario, LargeValueReplacesAnUncheckedCopy) {
  config_.node.refill = true;
  start_with_cached_value();
  MessageHold& requests = hold_messages<protocol::RevalidationRequest>(reader_, kAnyNode);
  change_members({first_backup_, owner_, second_backup_});
  requests.wait_for_message();
  const auto count_commits = [this] { return get_daemon(first_backup_).get_status().counters.writes_committed; };
  const uint64_t commit_count = count_commits();
  // The write awaits the revalidation for less than half of its timeout, so the old lease of reader_ outlasts it.
  const auto write = start_write(
      writer_, {.value_size = static_cast<uint32_t>(config_.node.max_inline_value_size + 1), .timeout = 2s});
  wait_until([&] { return count_commits() > commit_count; });
  ASSERT_TRUE(has_readable_copy());
  requests.release_messages();
  expect_lost_copy();
  finish_write(write);
}

TEST_F(KnownDelayScenario, AbsenceStaysCachedWithoutRefills) {
  config_.node.refill = false;
  config_.keys = {"absent", "other"};
  start_cluster();
  ASSERT_EQ(read_status(), "not_found");
  write_key(writer_, {.key = 1});
  run_for(1s);
  ASSERT_TRUE(has_readable_copy());
  crash_node(owner_);
  expect_lost_copy();
}

}  // namespace
}  // namespace coblob::simulator
