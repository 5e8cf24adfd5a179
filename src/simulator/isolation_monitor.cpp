#include "simulator/isolation_monitor.h"

#include <algorithm>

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

// Returns the hosts, origin included, that can have exchanged data with origin in both directions since start.
std::vector<HostIndex> find_reachable_hosts(Cluster& cluster, Daemon& origin, TrueTime start) {
  if (origin.get_loop().is_frozen_since(start)) return {};
  const std::vector<bool> can_send = find_connected_hosts(cluster, origin.get_host(), start, true);
  const std::vector<bool> can_receive = find_connected_hosts(cluster, origin.get_host(), start, false);
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < can_send.size(); ++host) {
    if (can_send[host] && can_receive[host]) hosts.push_back(host);
  }
  return hosts;
}

bool is_isolated_since(Cluster& cluster, Daemon& daemon, TrueTime start) {
  if (daemon.get_loop().is_frozen_since(start)) return true;
  for (HostIndex other = 0; other < cluster.context.config.max_host_count; ++other) {
    if (other != daemon.get_host() && !cluster.network.is_cut_since(daemon.get_host(), other, start)) return false;
  }
  return true;
}

// Returns the hosts to which owner can have granted a cache lease since start.
std::vector<HostIndex> find_possible_lease_holders(Cluster& cluster, ShardId shard, NodeId owner, TrueTime start) {
  if (!cluster.has_daemon(owner)) return {};
  Daemon& daemon = cluster.get_daemon(owner);
  const TrueTime ownership_lease_start =
      start - protocol::add_drift(cluster.context.config.node.cluster.ownership_lease);
  const ShardAssignment& assignment = cluster.get_assignment(shard);
  // The takeover delay of a joiner counts as its first grant.
  const bool has_new_members =
      owner == assignment.members.front() && assignment.membership_start > ownership_lease_start;
  const bool can_hold_ownership_lease =
      has_new_members || find_reachable_hosts(cluster, daemon, ownership_lease_start).size() > 1;
  return can_hold_ownership_lease ? find_reachable_hosts(cluster, daemon, start) : std::vector<HostIndex>();
}

// Only a node that was late asks for a longer node lease, of up to five times the configured one.
void check_node_leases(Cluster& cluster, ShardId shard) {
  Context& context = cluster.context;
  const Duration node_lease = context.config.node.node_lease;
  const bool has_late_nodes = context.config.profile != Profile::kNodeFaults;
  const TrueTime start =
      context.get_time() - (has_late_nodes ? protocol::add_drift(5 * node_lease) : node_lease + 100ms);
  for (Daemon* daemon : cluster.get_running_daemons()) {
    if (!daemon->get_cache().has_lease(shard) || !is_isolated_since(cluster, *daemon, start)) continue;
    context.report_violation("lease_without_grantor",
                             "n{} has a lease on shard={}, but has been cut off since {:.6f} s", daemon->get_id(),
                             shard, to_seconds(start));
  }
}

// The reports behind a quorum lease come from a majority of the voters at the time of its request.
void check_quorum_leases(Cluster& cluster, ShardId shard) {
  Context& context = cluster.context;
  const TrueTime start = context.get_time() - protocol::add_drift(context.config.node.quorum_lease);
  const std::vector<protocol::NodeSet> voter_sets = cluster.log_monitor.get_voters_since(start);
  const std::vector<Daemon*> daemons = cluster.get_running_daemons();
  if (daemons.empty()) return;
  Daemon& daemon = *context.random.draw_element(daemons);
  if (!daemon.get_cache().has_lease(shard)) return;
  const std::vector<HostIndex> hosts = find_reachable_hosts(cluster, daemon, start);
  const auto is_reachable = [&](NodeId voter) {
    return std::ranges::binary_search(hosts, cluster.get_daemon(voter).get_host()) &&
           !cluster.get_daemon(voter).get_loop().is_frozen_since(start);
  };
  const auto is_half_reachable = [&](const protocol::NodeSet& voters) {
    return 2 * static_cast<size_t>(std::ranges::count_if(voters.to_vector(), is_reachable)) >= voters.size();
  };
  if (std::ranges::any_of(voter_sets, is_half_reachable)) return;
  context.report_violation("lease_without_quorum",
                           "n{} has a lease on shard={}, but has reached no majority since {:.6f} s", daemon.get_id(),
                           shard, to_seconds(start));
}

void check_shard(Cluster& cluster, ShardId shard) {
  Context& context = cluster.context;
  const protocol::ClusterSettings& settings = context.config.node.cluster;
  const ShardAssignment& assignment = cluster.get_assignment(shard);
  const TrueTime start = context.get_time() - protocol::add_drift(settings.cache_lease);
  // The previous owner may grant leases until its ownership lease ends.
  if (assignment.members.empty() || assignment.ownership_start + 2 * settings.ownership_lease > start) return;

  const std::vector<HostIndex> holders = find_possible_lease_holders(cluster, shard, assignment.members.front(), start);
  for (Daemon* daemon : cluster.get_running_daemons()) {
    if (std::ranges::binary_search(holders, daemon->get_host())) continue;
    // A lease from the previous owner lasts for one lease duration at most.
    if (daemon->get_cache().has_inherited_lease_since(shard, start)) continue;
    // After a swap with an unknown outcome, the previous owner continues until one of its members reads the record.
    const std::vector<protocol::ShardStatus> known_shards = daemon->get_status().shards;
    const NodeId owner = (known_shards.empty() ? assignment.members : known_shards[shard].members).front();
    const std::vector<HostIndex> known_holders = find_possible_lease_holders(cluster, shard, owner, start);
    if (std::ranges::binary_search(known_holders, daemon->get_host())) continue;
    for (KeyIndex key = 0; key < context.get_key_count(); ++key) {
      if (context.get_shard(key) != shard || daemon->get_cache().find_readable_entry(key) == nullptr) continue;
      context.report_violation("lease_without_owner",
                               "n{} serves key={:?}, but owner n{} cannot have granted it a lease since {:.6f} s",
                               daemon->get_id(), context.config.keys[key], owner, to_seconds(start));
    }
  }
}

}  // namespace

void start_isolation_monitor(Cluster& cluster) {
  cluster.context.scheduler.schedule_action(kCheckInterval, [&cluster] {
    const auto shard =
        static_cast<ShardId>(cluster.context.random.draw_index(cluster.context.config.node.cluster.shard_count));
    check_shard(cluster, shard);
    check_node_leases(cluster, shard);
    check_quorum_leases(cluster, shard);
    cluster.log_monitor.check_daemons();
    start_isolation_monitor(cluster);
  });
}

}  // namespace coblob::simulator
