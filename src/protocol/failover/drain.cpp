#include "protocol/failover/drain.h"

namespace coblob::protocol {

void Drain::run_timers() {
  if (finish_time_ != kDistantFuture) return;
  if (table_.is_file_active()) {
    progress_time_ = context_.now;
    return;
  }
  // Until etcd says that this node is draining, the balancer returns each shard that it hands over.
  if (context_.map.get_draining_nodes().contains(context_.config.id) &&
      std::exchange(seen_change_count_, table_.get_change_count()) != table_.get_change_count())
    progress_time_ = context_.now;
  seen_targets_ |= context_.detector.get_available_nodes();
  seen_targets_.erase(context_.config.id);
  const Duration idle_time = context_.now - progress_time_;
  const bool is_stalled =
      context_.now - std::max(progress_time_, backfill_time_.value_or(progress_time_)) >= context_.config.drain_timeout;

  // With fewer than three other nodes only ownership can move, and that is quick.
  if (!context_.has_joined || context_.has_etcd_regressed || is_stalled ||
      (idle_time >= context_.config.node_lease && !has_enough_targets())) {
    finish_time_ = context_.now;
  } else if (idle_time >= context_.get_retry_timeout(0) &&
             std::ranges::all_of(table_.get_shards(),
                                 [this](const auto& entry) { return can_keep_replica(entry.first); })) {
    table_.get_shards().empty() ? leave_cluster() : table_.start_saving();
  }
}

bool Drain::can_keep_replica(ShardId id) const {
  const ShardRecord& record = context_.map.get_record(id);
  return purpose_ == DrainPurpose::kRestart && record.find_replaced_member() == context_.config.id &&
         context_.detector.get_available_nodes().contains_all(NodeSet(record.get_nodes()));
}

// The node answers invalidations until the others have proved its lapse, so that no write waits for it later.
void Drain::leave_cluster() {
  lease_tree_.leave_trees();
  context_.node_lease.stop_renewing();
  finish_time_ = context_.now + context_.config.node_lease * 3 / 2;
}

// Once copies have begun, they continue on any remaining node, and a silent or restarting one has drain_timeout to
// return. A node that never had enough targets does not wait, because it may be the one whose restart the others await.
bool Drain::has_enough_targets() const {
  const bool is_copying = backfill_time_ && seen_targets_.size() >= kReplicaCount;
  const NodeSet nodes = is_copying ? (seen_targets_ & context_.map.get_roster()) - context_.map.get_draining_nodes()
                                   : context_.detector.get_available_nodes();
  const auto is_target = [this](NodeId node) {
    return node != context_.config.id && !context_.detector.has_exited(node);
  };
  return std::cmp_greater_equal(std::ranges::count_if(nodes.to_vector(), is_target), is_copying ? 1 : kReplicaCount);
}

void Drain::log_remaining_shards(bool has_saved_state) const {
  if (!context_.has_joined && has_saved_state) {
    context_.write_log(LogLevel::kWarning,
                       "this node has not joined, and may have the only copy of some data: "
                       "keep the saved file and the disk log, and start this node again");
  }
  if (!context_.has_joined || table_.get_file_activity() == FileActivity::kSaving) return;
  const NodeSet remaining_nodes = context_.detector.get_available_nodes() - context_.incarnations;
  size_t shard_count = 0;
  size_t last_copy_count = 0;
  for (const auto& [id, shard] : table_.get_shards()) {
    if (shard.get_replicas().empty()) continue;
    const ShardRecord& record = context_.map.get_record(id);
    const auto has_all_data = [&](const ShardMember& member) {
      return member.join_epoch <= record.get_oldest_needed_epoch() && remaining_nodes.contains(member.node);
    };
    ++shard_count;
    if (std::ranges::none_of(record.members, has_all_data)) ++last_copy_count;
  }
  if (shard_count == 0) return;
  context_.write_log(LogLevel::kWarning, "the drain did not move ", shard_count, " shards to other nodes",
                     last_copy_count == 0
                         ? ""
                         : absl::StrCat(", and the saved file may have the only copy of ", last_copy_count, " of them"),
                     ": keep the saved file, and start this node again");
}

}  // namespace coblob::protocol
