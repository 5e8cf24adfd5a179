#include "simulator/write_backlog.h"

#include "protocol/runtime/context.h"

namespace coblob::simulator {
namespace {

// Shorter than the tick of a Node, in which PeerHealth expects each report of a wait.
constexpr Duration kBacklogTickInterval = 25ms;
// An owner refuses a write that has waited for this long.
constexpr Duration kMaxAdmissionWait = kDefaultTimeout * 3 / 4;

}  // namespace

WriteBacklog::WriteBacklog(Cluster& cluster, MachineModel& machines)
    : cluster_(cluster),
      context_(cluster.context),
      machines_(machines),
      shards_(context_.config.node.cluster.shard_count) {
  run_tick();
}

void WriteBacklog::queue_write(ShardId shard, Callback callback) {
  const auto& [wait, supply] = shards_[shard];
  if (wait == Duration::zero()) return callback(wait);
  const bool is_excess = wait == kMaxAdmissionWait && context_.random.draw_bool(1 - supply);
  queued_writes_.push_back({shard, context_.get_time(), is_excess, std::move(callback)});
}

void WriteBacklog::update_shard(ShardId id) {
  const std::vector<NodeId>& members = cluster_.get_assignment(id).members;
  const auto get_supply = [this](NodeId node) {
    return machines_.get_replication_supply(cluster_.get_daemon(node).get_host());
  };
  const NodeId slowest_member = std::ranges::min(members, {}, get_supply);
  auto& [wait, supply] = shards_[id];
  supply = get_supply(slowest_member);
  wait = std::clamp(wait + std::chrono::duration_cast<Duration>(kBacklogTickInterval * (1 - supply)), Duration::zero(),
                    kMaxAdmissionWait);
  Daemon& owner = cluster_.get_daemon(members.front());
  if (wait == Duration::zero() || !owner.is_running()) return;
  auto& health = const_cast<protocol::PeerHealth&>(owner.get_node().get_context().health);
  // A slow owner finds the windows of both backups full.
  for (size_t index = 1; index < members.size(); ++index) {
    if (slowest_member == members.front() || slowest_member == members[index])
      health.record_write_wait(members[index], wait);
  }
}

void WriteBacklog::run_tick() {
  for (ShardId shard{}; shard < shards_.size(); ++shard) update_shard(shard);
  std::erase_if(queued_writes_, [this](const QueuedWrite& write) {
    const Duration wait = context_.get_time() - write.start_time;
    if (wait < shards_[write.shard].wait) return false;
    write.callback(write.is_excess && wait >= kMaxAdmissionWait ? std::nullopt : std::optional(wait));
    return true;
  });
  context_.scheduler.schedule_action(kBacklogTickInterval, [this] { run_tick(); });
}

}  // namespace coblob::simulator
