// The open bugs of docs/known-issues.md. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

using KnownIssueScenario = LossScenario;

// Both backups restart during their takeover, so neither knows that a third node has held the last entry.
TEST_F(KnownIssueScenario, TwoMembersServeAKeyAfterAnInterruptedTakeover) {
  config_.initial_host_count = config_.node.expected_node_count = 5;
  start_cluster();
  drain_nodes({writer_, reader_});
  hold_messages<protocol::Heartbeat>(owner_, kAnyNode);
  const Version version = write_key(owner_);
  hold_messages<protocol::Append>(first_backup_, kAnyNode);
  stop_node(owner_);
  change_members({first_backup_, second_backup_});
  for (const NodeId node : get_record().get_nodes()) stop_node(node);
  restart_from_saved_file(first_backup_);
  const NodeId node = restart_from_saved_file(second_backup_);
  run_for(15s);
  const Version served_version = start_read(node).wait_for_outcome().version;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served_version, version), "served_version");
}

// An owner grants a first lease only after both backups have confirmed that they know of the sharer.
TEST_F(KnownIssueScenario, SilentBackupDelaysTheFirstLeaseOfANewNode) {
  config_.max_host_count = config_.failure_domain_count = 10;
  start_cluster();
  Daemon& daemon = cluster_->start_daemon(9);
  const TrueTime deadline = get_time() + 1s;
  // The owner names the sharer to its backups as soon as it holds this entry.
  const protocol::RecordLog& log = daemon.get_node().get_context().log;
  wait_until([&] {
    const protocol::RecordEntry* entry = log.find_entry(log.get_newest_position().index);
    return entry != nullptr && entry->kind == protocol::EntryKind::kReadmission;
  });
  partition_nodes({first_backup_});
  wait_until([&] { return daemon.get_status().quorum.is_voter; });
  ASSERT_LT(get_time(), deadline);
  run_for(deadline - get_time());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(daemon.get_cache().has_lease(kShard)), "has_lease");
  wait_until([&] { return daemon.get_cache().has_lease(kShard); });
}

}  // namespace
}  // namespace coblob::simulator
