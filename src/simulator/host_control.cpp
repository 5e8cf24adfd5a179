#include "simulator/host_control.h"

#include <algorithm>

namespace coblob::simulator {

bool is_cluster_host(Cluster& cluster, HostIndex host) {
  const Daemon* daemon = cluster.find_latest_daemon(host);
  return host < cluster.context.config.initial_host_count ||
         (daemon != nullptr && daemon->get_name() == get_host_name(host));
}

std::vector<HostIndex> get_running_hosts(Cluster& cluster) {
  std::vector<HostIndex> hosts;
  for (const Daemon* daemon : cluster.get_running_daemons()) hosts.push_back(daemon->get_host());
  return hosts;
}

std::vector<HostIndex> get_member_hosts(Cluster& cluster, ShardId shard, size_t count) {
  std::vector<HostIndex> hosts;
  for (const NodeId node : cluster.get_assignment(shard).members) hosts.push_back(cluster.get_daemon(node).get_host());
  hosts.resize(std::min(hosts.size(), count));
  return hosts;
}

void stop_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts) {
  const auto is_running = [&cluster](HostIndex host) { return cluster.find_running_daemon(host) != nullptr; };
  for (const HostIndex host : hosts) {
    if (is_running(host)) cluster.drain_daemon(*cluster.find_running_daemon(host));
  }
  if (!cluster.context.poll_until([&] { return std::ranges::none_of(hosts, is_running); }, kExitTimeout))
    cluster.context.report_violation("no_progress", "a drain does not end");
}

void start_stopped_hosts(Cluster& cluster) {
  for (HostIndex host = 0; host < cluster.context.config.max_host_count; ++host) {
    if (is_cluster_host(cluster, host) && cluster.find_running_daemon(host) == nullptr) cluster.start_daemon(host);
  }
}

void crash_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts, CrashKind kind) {
  for (const HostIndex host : hosts) {
    if (Daemon* daemon = cluster.find_running_daemon(host)) cluster.crash_daemon(*daemon, kind);
  }
}

void separate_hosts(Cluster& cluster, const std::vector<HostIndex>& hosts, Duration duration) {
  cluster.context.write_trace("cluster: hosts [{}] are separated from the others for {:.3f} s", fmt::join(hosts, " "),
                              to_seconds(duration));
  for (HostIndex other = 0; other < cluster.context.config.max_host_count; ++other) {
    if (std::ranges::count(hosts, other) != 0) continue;
    for (const HostIndex host : hosts) {
      cluster.network.cut_link(host, other, duration);
      cluster.network.cut_link(other, host, duration);
    }
  }
}

}  // namespace coblob::simulator
