#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "simulator/client.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {

inline constexpr ShardId kShard{0};

// Keeps the messages of one type between two nodes off the network.
class MessageHold {
 public:
  using Predicate = std::function<bool(const RoutedMessage&)>;

  MessageHold(Cluster& cluster, Predicate predicate) : cluster_(cluster), predicate_(std::move(predicate)) {}

  bool intercept_message(const RoutedMessage& message);
  void wait_for_message();
  // Later messages pass. The held ones are lost unless they are delivered.
  void stop_holding() { predicate_ = nullptr; }
  // Deliveries ignore cut links, and keep the message for another delivery.
  void deliver_first_message();
  void release_messages();

 private:
  Cluster& cluster_;
  Predicate predicate_;
  std::vector<RoutedMessage> messages_;
};

// A healthy cluster with one shard, under the control of a script. The test fails if the Checker finds a violation.
// Set COBLOB_SIMULATOR_TRACE=1 to print the trace.
class Scenario : public testing::Test {
 protected:
  static constexpr NodeId kAnyNode = kNoNode;
  static constexpr ClientWrite kDelete{.value_size = std::nullopt};
  // Longer than a few round trips, and shorter than every timeout of the protocol.
  static constexpr Duration kStepDuration = 5ms;

  Scenario();
  void TearDown() override;

  // Starts the cluster from config_ and sets the node IDs.
  void start_cluster();
  // Also writes a first value and caches it on reader_. Returns its version.
  Version start_with_cached_value();
  void run_for(Duration duration) { cluster_->context.run_for(duration); }
  TrueTime get_time() const { return cluster_->context.get_time(); }
  Daemon& get_daemon(NodeId node) { return cluster_->get_daemon(node); }

  // An operation runs on the host of node. Each start_ function then runs the simulation for kStepDuration.
  Future<WriteOutcome> start_write(NodeId node, const ClientWrite& request = {});
  Future<ReadOutcome> start_read(NodeId node, const ClientRead& request = {});
  // These expect success and return the version.
  static Version finish_write(const Future<WriteOutcome>& write);
  Version write_key(NodeId node, const ClientWrite& request = {}) { return finish_write(start_write(node, request)); }
  Version read_version(NodeId node, const ClientRead& request = {});

  MessageHold& hold_matching_messages(MessageHold::Predicate predicate) {
    return holds_.emplace_back(*cluster_, std::move(predicate));
  }
  template <typename MessageType>
  MessageHold& hold_messages(NodeId origin, NodeId destination) {
    return hold_matching_messages([=](const RoutedMessage& routed) {
      return std::holds_alternative<MessageType>(routed.message) && (origin == kAnyNode || origin == routed.origin) &&
             (destination == kAnyNode || destination == routed.destination);
    });
  }
  // Holds the messages from which node could learn a newer shard record, unless it is a member.
  MessageHold& hold_records(NodeId node);
  // Holds the messages of the lease trees. If they come from origin, it soon counts as unresponsive.
  void hold_lease_cycles(NodeId origin, NodeId destination);
  // Keeps node from learning that read leases have lapsed.
  MessageHold& hide_read_lapses(NodeId node);
  // Keeps the grantors from learning that an owner revokes a read lease.
  MessageHold& hide_revocations();

  void crash_node(NodeId node) { cluster_->crash_daemon(get_daemon(node), CrashKind::kProcess); }
  void restart_node(NodeId node);
  // Cuts the links between the hosts of nodes and all other hosts.
  void partition_nodes(const std::vector<NodeId>& nodes, Duration duration = 1h);
  // While etcd is unreachable, the shard's record changes only by the script, and no node gets the entry of a change.
  // The rules of a takeover do not depend on who has confirmed it, and holders would soon tell all nodes.
  void set_etcd_reachable(bool is_reachable);
  // Lets the record of the next epoch take effect, and tells only its owner. See confirm_record. A new term is a
  // takeover, whose owner does not get the previous directory, unless transfers_directories_ is set.
  protocol::ShardUpdate store_record(const protocol::ShardRecord& record);
  // The same, but tells no node.
  protocol::ShardUpdate store_members_silently(const std::vector<NodeId>& members);
  void change_members(const std::vector<NodeId>& members) { store_record(get_record().make_successor(members)); }
  const protocol::ShardRecord& get_record() const { return cluster_->get_assignment(kShard).update.record; }

  SimulationConfig config_;
  std::string expected_violation_kind_;
  bool transfers_directories_ = false;
  std::unique_ptr<Cluster> cluster_;
  NodeId owner_ = kNoNode;
  NodeId first_backup_ = kNoNode;
  NodeId second_backup_ = kNoNode;
  NodeId writer_ = kNoNode;
  NodeId reader_ = kNoNode;
  std::vector<NodeId> spares_;  // Four more nodes.

 private:
  protocol::ShardUpdate store_record_silently(const protocol::ShardRecord& record);

  std::vector<Client> clients_;
  std::deque<MessageHold> holds_;
  bool is_etcd_reachable_ = true;
};

void deliver_message(Cluster& cluster, const RoutedMessage& routed);

}  // namespace coblob::simulator
