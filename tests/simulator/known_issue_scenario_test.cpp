// The open bugs of docs/known-issues.md. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "etcd_error_scenario.h"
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

// A salvage drops the entries after the last commit that its source knows of, except for unconditional puts.
class KnownSalvageScenario : public EtcdErrorScenario {
 protected:
  // second_backup_ gets the entry of the delete, but not its commit.
  Future<WriteOutcome> start_delete() {
    start_with_cached_value();
    run_for(1s);
    hold_matching_messages([this](const RoutedMessage& routed) {
      const auto* append = std::get_if<protocol::Append>(&routed.message);
      return append != nullptr && append->entries.empty() && routed.destination == second_backup_;
    });
    return start_write(writer_, kDelete);
  }

  // etcd and all other nodes lose their data. second_backup_ must be stopping.
  void salvage_second_backup() {
    std::vector<HostIndex> crashed_hosts = get_running_hosts(*cluster_);
    std::erase(crashed_hosts, get_host(second_backup_));
    crash_hosts(*cluster_, crashed_hosts, CrashKind::kProcess);
    for (const HostIndex host : crashed_hosts) cluster_->get_disk(host) = {};
    load_wrong_data({});
    restart_from_saved_file(second_backup_);
    start_stopped_hosts(*cluster_);
    run_for(5s);
    cluster_->log_monitor.discard_missing_entries(get_log(second_backup_));
    ASSERT_EQ(repair_etcd(second_backup_, {.is_forced = true}), Status::kOk);
    start_stopped_hosts(*cluster_);
    run_for(15s);
    ASSERT_EQ(read_status(), "data_lost");
    RecoveryChecks(*cluster_).accept_data_loss();
  }
};

TEST_F(KnownSalvageScenario, ForcedRepairUndoesAnUnacknowledgedDeleteThatWasRead) {
  const Future<WriteOutcome> write = start_delete();
  ASSERT_EQ(start_read(reader_, {.is_linearizable = true}).wait_for_outcome().status, Status::kNotFound);
  ASSERT_FALSE(write.is_ready());
  stop_node(second_backup_);
  salvage_second_backup();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_status(), "not_found"), "\"ok\"");
}

// The owner acknowledges the delete once it has removed the stopped backup.
TEST_F(KnownSalvageScenario, ForcedRepairUndoesAnAcknowledgedDeleteThatItsSourceHas) {
  const Future<WriteOutcome> write = start_delete();
  refuse_spare_requests(spares_);
  refuse_spare_requests({writer_, reader_});
  stop_node(second_backup_);
  finish_write(write);
  ASSERT_EQ(get_record().members.size(), 2);
  salvage_second_backup();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_status(), "not_found"), "\"ok\"");
}

}  // namespace
}  // namespace coblob::simulator
