// Starts, stops and separates hosts, for the phases that FaultInjector does not supervise.
#pragma once

#include "simulator/cluster.h"

namespace coblob::simulator {

inline constexpr Duration kExitTimeout = 60s;

// True for an initial host, and for another one that has run a daemon with its own name.
bool is_cluster_host(Cluster& cluster, HostIndex host);
std::vector<HostIndex> get_running_hosts(Cluster& cluster);
// Returns the hosts of the first count members of shard.
std::vector<HostIndex> get_member_hosts(Cluster& cluster, ShardId shard, size_t count = protocol::kReplicaCount);

// Drains the daemons of hosts, and runs the simulation until they have exited.
void stop_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts);
// Starts a daemon on each host of the cluster that has none.
void start_stopped_hosts(Cluster& cluster);
// Skips the hosts without a daemon.
void crash_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts, CrashKind kind);
// Cuts the links between hosts and all others, in both directions.
void separate_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts, Duration duration);

}  // namespace coblob::simulator
