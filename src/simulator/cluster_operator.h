#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

// Runs `coblob create` on the running daemons, in the background, until the cluster exists.
void start_cluster_creation(Cluster& cluster);

// The commands of the CLI. Each runs the simulation until the command ends or has timed out.
class ClusterOperator {
 public:
  static constexpr Duration kCommandTimeout = 30s;

  explicit ClusterOperator(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  // These return kOk, kTimeout, kUnavailable if host has no daemon, or the error of the command.
  Status create_cluster(HostIndex host, Duration timeout = kCommandTimeout);
  Status declare_destroyed(HostIndex host, const std::vector<HostIndex>& destroyed_hosts, bool is_forced,
                           Duration timeout = kCommandTimeout);
  Status repair_etcd(HostIndex host, const protocol::RepairOptions& options = {}, Duration timeout = kCommandTimeout);
  Status finalize_upgrade(HostIndex host, Duration timeout = kCommandTimeout);
  // Repeats repair_etcd on the node that it names for a longer log.
  Status repair_etcd_from_longest_log(HostIndex host, const protocol::RepairOptions& options = {},
                                      Duration timeout = kCommandTimeout);

  // Returns the hosts without a daemon that the status of a running one lists as missing voters.
  std::vector<HostIndex> find_missing_voters();
  // The last progress text or error message of a command.
  const std::string& get_last_output() const { return last_output_; }

 private:
  using Command = std::function<Result<protocol::CommandProgress>(protocol::Node&, Time)>;

  Status run_command(HostIndex host, const Command& command, Duration timeout);

  Cluster& cluster_;
  Context& context_;
  std::string last_output_;
};

std::vector<std::string> get_host_names(const std::vector<HostIndex>& hosts);

}  // namespace coblob::simulator
