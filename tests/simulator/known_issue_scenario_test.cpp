// Open bugs of the README. Each test fails once its bug is fixed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"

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

// A firewall rejects the connections to one member, and drops the other packets of a minority that reaches etcd.
TEST_F(KnownIssueScenario, MinorityWithOneRefusingMemberTakesNoShard) {
  start_with_cached_value();
  // A shard that is being repaired needs no intent, so one entry replaces the member.
  MessageHold& pages = replace_second_backup();
  const std::vector<NodeId> minority{owner_, first_backup_, spares_[1], spares_[2]};
  refuse_spare_requests({writer_, reader_, second_backup_, spares_[3]});
  partition_nodes(minority, 10s);
  get_daemon(owner_).deliver_refusal(spares_[0]);
  const auto write = start_write(owner_, {.timeout = 30s});
  run_for(2s);
  const bool is_shard_in_minority =
      protocol::NodeSet(minority).contains_all(protocol::NodeSet(get_record().get_nodes()));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_shard_in_minority), "is_shard_in_minority");

  // P1 still holds.
  const Version version = finish_write(write);
  crash_node(owner_);
  crash_node(first_backup_);
  pages.stop_holding();
  run_for(15s);
  expect_readable_version(reader_, version);
}

}  // namespace
}  // namespace coblob::simulator
