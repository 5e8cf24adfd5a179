#include "protocol/gateway/large_write_scheduler.h"

namespace coblob::protocol {
namespace {

constexpr uint32_t kLargeWriteCost = congestion::SendWindow::kMinSize / 16;

}  // namespace

void LargeWriteScheduler::queue_write(ShardId shard, uint64_t sequence) {
  Lane& lane = lanes_[shard];
  if (lane.sequences.empty()) waiting_shards_.push_back(shard);
  lane.sequences.push_back(sequence);
}

// A shard that must wait keeps its turn.
void LargeWriteScheduler::send_queued_writes() {
  for (size_t index = 0; index < waiting_shards_.size();) {
    if (!first_write_window_.has_room(context_.now) && !further_write_window_.has_room(context_.now)) return;
    const ShardId shard = waiting_shards_[index];
    Lane& lane = lanes_.at(shard);
    if (!send_next_write(lane)) {
      ++index;
      continue;
    }
    waiting_shards_.erase(waiting_shards_.begin() + static_cast<ptrdiff_t>(index));
    if (!lane.sequences.empty()) {
      waiting_shards_.push_back(shard);
    } else if (lane.admitted_count == 0) {
      lanes_.erase(shard);
    }
  }
}

bool LargeWriteScheduler::send_next_write(Lane& lane) {
  const bool is_first = lane.admitted_count == 0 && first_write_window_.has_room(context_.now);
  if (!is_first && !(lane.window.has_room(context_.now) && further_write_window_.has_room(context_.now))) return false;
  const uint64_t sequence = lane.sequences.front();
  lane.sequences.pop_front();
  if (Ticket* ticket = find_ticket_(sequence)) {
    ++lane.admitted_count;
    ticket->is_first = is_first;
    ticket->shard_range = lane.window.add_bytes(kLargeWriteCost);
    ticket->shared_range = get_shared_window(*ticket).add_bytes(kLargeWriteCost);
    send_write_(sequence);
  }
  return true;
}

void LargeWriteScheduler::record_answer(ShardId shard, const Ticket& ticket) {
  if (ticket.shard_range.size == 0) return;
  const Duration round_trip = context_.health.get_round_trip();
  lanes_.at(shard).window.record_answer(ticket.shard_range, round_trip, context_.now);
  get_shared_window(ticket).record_answer(ticket.shared_range, round_trip, context_.now);
}

void LargeWriteScheduler::release_ticket(ShardId shard, const Ticket& ticket) {
  if (ticket.shard_range.size == 0) return;
  release_shared_window(ticket);
  Lane& lane = lanes_.at(shard);
  lane.window.release_range(ticket.shard_range);
  if (--lane.admitted_count == 0 && lane.sequences.empty()) lanes_.erase(shard);
}

}  // namespace coblob::protocol
