#include "simulator/isolation_monitor.h"

namespace coblob::simulator {
namespace {

constexpr Duration kCheckInterval = 50ms;

// Returns, for each host, whether data can have moved from it to origin (or the reverse) at some time since start.
std::vector<bool> find_connected_hosts(Cluster& cluster, HostIndex origin, TrueTime start, bool is_toward_origin) {
  std::vector<bool> is_connected(cluster.context.config.max_host_count);
  is_connected[origin] = true;
  for (std::vector<HostIndex> stack{origin}; !stack.empty();) {
    const HostIndex host = stack.back();
    stack.pop_back();
    Daemon* daemon = cluster.find_latest_daemon(host);
    if (daemon == nullptr || daemon->get_loop().is_frozen_since(start)) continue;
    for (HostIndex other = 0; other < is_connected.size(); ++other) {
      if (is_connected[other] || (is_toward_origin ? cluster.network.is_cut_since(other, host, start)
                                                   : cluster.network.is_cut_since(host, other, start))) {
        continue;
      }
      is_connected[other] = true;
      stack.push_back(other);
    }
  }
  return is_connected;
}

void check_shard(Cluster& cluster, ShardId shard) {
  Context& context = cluster.context;
  const protocol::ClusterSettings& settings = context.config.node.cluster;
  const ShardAssignment& assignment = cluster.get_assignment(shard);
  const TrueTime start =
      context.get_time() - settings.cache_lease - settings.cache_lease / protocol::kClockDriftDivisor;
  // The previous owner may grant leases until its ownership lease ends.
  if (assignment.members.empty() || assignment.ownership_start + 2 * settings.ownership_lease > start) return;

  Daemon& owner = cluster.get_daemon(assignment.members.front());
  const bool is_owner_frozen = owner.get_loop().is_frozen_since(start);
  const std::vector<bool> can_send = find_connected_hosts(cluster, owner.get_host(), start, true);
  const std::vector<bool> can_receive = find_connected_hosts(cluster, owner.get_host(), start, false);
  for (Daemon* daemon : cluster.get_running_daemons()) {
    if (!is_owner_frozen && can_send[daemon->get_host()] && can_receive[daemon->get_host()]) continue;
    // After a swap with an unknown outcome, the previous owner continues until one of its members reads the record.
    const std::vector<protocol::ShardStatus> known_shards = daemon->get_status().shards;
    if (known_shards.empty() || known_shards[shard].members.front() != owner.get_id()) continue;
    for (KeyIndex key = 0; key < context.get_key_count(); ++key) {
      if (context.get_shard(key) != shard || daemon->get_cache().find_readable_entry(key) == nullptr) continue;
      context.report_violation("lease_without_owner", "n{} serves key={:?} without a path to owner n{} since {:.6f} s",
                               daemon->get_id(), context.config.keys[key], owner.get_id(), to_seconds(start));
    }
  }
}

}  // namespace

void start_isolation_monitor(Cluster& cluster) {
  cluster.context.scheduler.schedule_action(kCheckInterval, [&cluster] {
    check_shard(cluster, cluster.context.random.draw_index(cluster.context.config.node.cluster.shard_count));
    start_isolation_monitor(cluster);
  });
}

}  // namespace coblob::simulator
