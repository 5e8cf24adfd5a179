#pragma once

#include "loss_scenario.h"
#include "protocol/quorum/newest_records.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/isolation_monitor.h"
#include "simulator/record_forger.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {

// A Scenario in which etcd is restored, copied or emptied. No daemon may exit because of that.
class EtcdErrorScenario : public LossScenario {
 protected:
  // Like start_with_cached_value, and starts the monitors of the quorum.
  void start_monitored_cluster() {
    version_ = start_with_cached_value();
    start_isolation_monitor(*cluster_);
  }

  void load_wrong_data(EtcdData data) {
    cluster_->has_wrong_metadata = true;
    current_data_ = cluster_->metadata.get_data();
    cluster_->metadata.replace_data(std::move(data));
  }

  void put_current_data_back() {
    cluster_->metadata.replace_data(current_data_);
    set_etcd_reachable(true);
  }

  void set_outages(const std::vector<NodeId>& nodes, Duration duration) {
    for (const NodeId node : nodes) cluster_->metadata.set_outage(get_host(node), duration);
  }

  // Appends epoch_count records with members to the log in etcd, whichever branch that has.
  void forge_records(ShardId shard, const std::vector<NodeId>& members, size_t epoch_count) {
    for (size_t count = 0; count < epoch_count; ++count) {
      const protocol::RecordLog log = read_etcd_log(cluster_->metadata).value();
      protocol::ShardRecord record = protocol::build_newest_map(log).get_record(shard).make_successor(members);
      record.clear_history();
      append_to_etcd_log(cluster_->metadata, protocol::encode_record(protocol::ShardUpdate{shard, 0, record}));
    }
  }

  HostIndex get_host(NodeId node) { return get_daemon(node).get_host(); }
  // These refer to the daemon that runs on the host of node now.
  const protocol::RecordLog& get_log(NodeId node) { return get_running_daemon(node).get_node().get_context().log; }
  protocol::NodeStatus get_status(NodeId node) { return get_running_daemon(node).get_status(); }
  Daemon& get_running_daemon(NodeId node) {
    Daemon* daemon = cluster_->find_running_daemon(get_host(node));
    if (daemon == nullptr) throw std::logic_error(fmt::format("no daemon runs on the host of n{}", node));
    return *daemon;
  }

  Status repair_etcd(NodeId node, const protocol::RepairOptions& options = {}) {
    return ClusterOperator(*cluster_).repair_etcd(get_host(node), options);
  }

  void expect_no_service(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      const auto read = start_read(node, {.timeout = 300ms});
      const auto write = start_write(node, {.timeout = 300ms});
      EXPECT_STREQ(get_status_name(read.wait_for_outcome().status), "unavailable") << node;
      EXPECT_NE(write.wait_for_outcome().status, Status::kOk) << node;
    }
  }

  // Expects that all running nodes serve version_, and that a failover works, which needs etcd.
  void expect_recovery() {
    RecoveryChecks(*cluster_).wait_for_full_replication();
    for (const Daemon* daemon : cluster_->get_running_daemons()) expect_readable_version(daemon->get_id(), version_);
    const ShardId shard = cluster_->context.get_shard(0);
    const NodeId owner = cluster_->get_assignment(shard).members.front();
    crash_node(owner);
    EXPECT_GT(write_key(cluster_->get_assignment(shard).members.back()), version_);
  }

  Version version_ = 0;  // Of the last acknowledged write.
  EtcdData current_data_;
};

}  // namespace coblob::simulator
