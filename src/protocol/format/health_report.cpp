#include "protocol/format/health_report.h"

namespace coblob::protocol {
namespace {

void merge_durations(LongestDurations& target, const LongestDurations& source) {
  target.second = std::max({target.second, source.second, std::min(target.first, source.first)});
  target.first = std::max(target.first, source.first);
}

}  // namespace

void HealthReport::merge_report(const HealthReport& other) {
  for (const NodeDelays& source : other.delays) {
    auto target = std::ranges::lower_bound(delays, source.node, {}, &NodeDelays::node);
    if (target == delays.end() || target->node != source.node) target = delays.insert(target, NodeDelays{source.node});
    target->is_answering = target->is_answering || source.is_answering;
    merge_durations(target->round_trips, source.round_trips);
    merge_durations(target->write_waits, source.write_waits);
    target->min_round_trip = std::min(target->min_round_trip, source.min_round_trip);
    target->full_queue_count += source.full_queue_count;
    target->lossy_path_count += source.lossy_path_count;
    target->own_round_trip = std::max(target->own_round_trip, source.own_round_trip);
    target->excess_cpu_loss_percent = std::max(target->excess_cpu_loss_percent, source.excess_cpu_loss_percent);
  }
  capacity.used_bytes += other.capacity.used_bytes;
  capacity.limit_bytes += other.capacity.limit_bytes;
  capacity.congested_link_count += other.capacity.congested_link_count;
  capacity.reporter_count += other.capacity.reporter_count;
  capacity.cpu_loss_percent_sum += other.capacity.cpu_loss_percent_sum;
  capacity.shard_load_sum += other.capacity.shard_load_sum;
  capacity.unlogged_shard_count.value += other.capacity.unlogged_shard_count.value;
  capacity.draining_limit_bytes += other.capacity.draining_limit_bytes;
  capacity.min_free_bytes_per_replica =
      std::min(capacity.min_free_bytes_per_replica, other.capacity.min_free_bytes_per_replica);
  node_memory.insert(node_memory.end(), other.node_memory.begin(), other.node_memory.end());
  heavy_shards.insert(heavy_shards.end(), other.heavy_shards.begin(), other.heavy_shards.end());
  if (other.capacity.etcd_read_age < capacity.etcd_read_age) {
    capacity.etcd_read_age = other.capacity.etcd_read_age;
    capacity.has_etcd_read_failed = other.capacity.has_etcd_read_failed;
  }
  if (capacity.fullest_node == kNoNode || other.capacity.min_free_bytes < capacity.min_free_bytes) {
    capacity.fullest_node = other.capacity.fullest_node;
    capacity.min_free_bytes = other.capacity.min_free_bytes;
  }
}

CapacityLevel CapacityLevels::get_level(NodeId node) const {
  if (!strained_nodes.contains(node)) return CapacityLevel::kFull;
  if (!weak_nodes.contains(node)) return CapacityLevel::kStrained;
  return slow_nodes.contains(node) ? CapacityLevel::kSlow : CapacityLevel::kWeak;
}

void CapacityLevels::raise_level(NodeId node, CapacityLevel level) {
  if (level >= CapacityLevel::kStrained) strained_nodes.insert(node);
  if (level >= CapacityLevel::kWeak) weak_nodes.insert(node);
  if (level >= CapacityLevel::kSlow) slow_nodes.insert(node);
}

}  // namespace coblob::protocol
