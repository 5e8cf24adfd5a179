// The open bugs of docs/known-issues.md that stall or fail writes of storage nodes. Each test fails once its bug is
// fixed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"
#include "simulator/host_control.h"

namespace coblob::simulator {
namespace {

class KnownStallIssue : public LossScenario {
 protected:
  void add_numbered_keys(KeyIndex count) {
    for (KeyIndex index = 0; index < count; ++index) config_.keys.push_back(fmt::format("k{}", index));
  }

  // The write must succeed.
  int64_t measure_write_milliseconds(NodeId node, const ClientWrite& request = {}) {
    const TrueTime start_time = get_time();
    write_key(node, request);
    return (get_time() - start_time) / 1ms;
  }

  // Stops all running nodes together, and returns their successors.
  std::vector<Daemon*> restart_cluster() {
    const std::vector<HostIndex> hosts = get_running_hosts(*cluster_);
    stop_hosts(*cluster_, hosts);
    for (const HostIndex host : hosts) cluster_->start_daemon(host);
    return cluster_->get_running_daemons();
  }
};

// The term barrier awaits the crashed node's quorum lease from the restart on, however old its expulsion is.
TEST_F(KnownStallIssue, EarlierCrashStallsWritesAfterAClusterRestart) {
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 5;
  start_cluster();
  write_key(writer_);
  crash_node(second_backup_);
  run_for(20s);
  ASSERT_TRUE(cluster_->reports_full_replication(get_daemon(owner_)));
  const std::vector<Daemon*> daemons = restart_cluster();
  wait_until([&] {
    return std::ranges::all_of(daemons, [](Daemon* daemon) { return daemon->get_cache().has_lease(kShard); });
  });
  const int64_t write_ms = measure_write_milliseconds(daemons.front()->get_id());
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(write_ms, 1000), "write_ms");
}

// The members write a new checkpoint of the shard before it takes a write, although their disk logs are complete.
TEST_F(KnownStallIssue, WritesAwaitNewCheckpointsAfterAPlannedClusterRestart) {
  constexpr KeyIndex kKeyCount = 240;
  config_.node.persistence = {.is_enabled = true, .segment_bytes = 64'000};
  config_.node.max_backfill_page_bytes = 1;
  add_numbered_keys(kKeyCount);
  start_cluster();
  // A page of a checkpoint has one such value, and fills a batch.
  for (KeyIndex key = 1; key <= kKeyCount; ++key) write_key(writer_, {.key = key, .value_size = 33'000});
  write_key(writer_, {.is_durable = true});
  const std::vector<Daemon*> daemons = restart_cluster();
  for (Daemon* daemon : daemons) daemon->log_disk_delay = 50ms;
  wait_until([&] { return daemons.front()->get_cache().has_lease(kShard); });
  read_version(daemons.front()->get_id(), {.is_linearizable = true});
  const int64_t write_ms = measure_write_milliseconds(daemons.front()->get_id(), {.timeout = 19s});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(write_ms, 1000), "write_ms");
}

// The substitutes of a restarting node store a further copy of each overwritten value.
TEST_F(KnownStallIssue, OverwritesDuringARestartLeaveNoMemoryForANewKey) {
  constexpr KeyIndex kKeyCount = 400;
  constexpr uint32_t kValueSize = 2000;
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 5;
  config_.node.cluster.shard_count = 16;
  config_.node.replica_bytes = 650'000;
  config_.node.backfill_delay_min_bytes = 0;
  add_numbered_keys(kKeyCount);
  start_cluster();
  for (KeyIndex key = 1; key <= kKeyCount; ++key) write_key(owner_, {.key = key, .value_size = kValueSize});
  cluster_->drain_daemon(get_daemon(second_backup_), protocol::DrainPurpose::kRestart);
  wait_until([&] { return !get_daemon(second_backup_).is_running(); });
  for (KeyIndex key = 1; key <= kKeyCount; ++key)
    start_write(owner_, {.key = key, .value_size = kValueSize}).wait_for_outcome();
  const Status status = start_write(owner_, {.value_size = kValueSize}).wait_for_outcome().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_STREQ(get_status_name(status), "ok"), "out_of_memory");
}

}  // namespace
}  // namespace coblob::simulator
