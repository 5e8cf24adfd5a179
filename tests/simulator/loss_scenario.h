#pragma once

#include "scenario.h"

namespace coblob::simulator {

// A Scenario in which a shard loses members or replicas.
class LossScenario : public Scenario {
 protected:
  void expect_readable_version(NodeId node, Version version, KeyIndex key = 0) {
    const ReadOutcome outcome = start_read(node, {.key = key}).wait_for_outcome();
    EXPECT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(outcome.version, version);
  }

  // Expects the value of the write with write_version, under the version of the last salvage.
  void expect_salvaged_write(Version write_version, KeyIndex key = 0) {
    const ReadOutcome outcome = start_read(reader_, {.key = key}).wait_for_outcome();
    ASSERT_STREQ(get_status_name(outcome.status), "ok");
    EXPECT_EQ(outcome.version, make_version(get_record().reset_epoch, 0));
    EXPECT_EQ(cluster_->checker.find_write(key, *outcome.value), cluster_->checker.find_write(kShard, write_version));
  }

  std::string read_status(KeyIndex key = 0) {
    return get_status_name(start_read(reader_, {.key = key}).wait_for_outcome().status);
  }

  Status accept_data_loss() {
    Daemon& daemon = get_daemon(reader_);
    return daemon.get_node().accept_data_loss(daemon.read_clock()).get_status();
  }

  void wait_until(const std::function<bool()>& condition) { ASSERT_TRUE(cluster_->context.run_until(condition, 60s)); }

  void drain_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster_->drain_daemon(get_daemon(node));
    for (const NodeId node : nodes) wait_until([&] { return !get_daemon(node).is_running(); });
  }

  // nodes keep running as voters, so that faults of the members leave a quorum, but the shard has no spare.
  void refuse_spare_requests(const std::vector<NodeId>& nodes) {
    hold_matching_messages([this, refusers = protocol::NodeSet(nodes)](const RoutedMessage& routed) {
      const auto* request = std::get_if<protocol::SpareRequest>(&routed.message);
      if (request == nullptr || !refusers.contains(routed.destination)) return false;
      const protocol::SpareReply refusal{.shard = request->shard, .epoch = request->epoch, .purpose = request->purpose};
      cluster_->context.scheduler.schedule_action(
          100us, [this, refusal, origin = routed.destination, destination = routed.origin] {
            if (get_daemon(destination).is_running()) deliver_message(*cluster_, {origin, destination, refusal});
          });
      return true;
    });
  }

  NodeId start_successor(NodeId node) { return cluster_->start_daemon(get_daemon(node).get_host()).get_id(); }

  // Saves the replicas of node without a drain, so that it handles no further message.
  void stop_node(NodeId node) {
    Daemon& daemon = get_daemon(node);
    daemon.get_loop().post_handler([&daemon](Time now) { daemon.get_node().stop(now); });
  }

  NodeId restart_from_saved_file(NodeId node) {
    wait_until([&] { return !get_daemon(node).is_running(); });
    return start_successor(node);
  }

  // The joiner takes new entries, and copies nothing until the returned hold ends.
  MessageHold& replace_second_backup() {
    MessageHold& pages = hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
    change_members({owner_, first_backup_, spares_[0]});
    return pages;
  }

  // Restarts nodes without their data, expects data_lost, and accepts the loss.
  void lose_nodes_and_salvage(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) restart_node(node);
    run_for(10s);
    EXPECT_EQ(read_status(), "data_lost");
    EXPECT_EQ(accept_data_loss(), Status::kOk);
    run_for(10s);
    EXPECT_TRUE(get_record().is_fully_replicated());
  }
};

}  // namespace coblob::simulator
