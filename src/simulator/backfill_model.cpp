#include "simulator/backfill_model.h"

#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kBackfillTick = 100ms;
constexpr double kJoinerBytesPerSecond = 25e6;
constexpr size_t kTransfersPerJoiner = 4;
// Of a shard, for a joiner with a retired replica. A node that had been paused for 10 s completed 25 shards in 3 s.
constexpr double kChangedFraction = 0.01;

}  // namespace

BackfillModel::BackfillModel(Cluster& cluster, double shard_bytes) : cluster_(cluster), shard_bytes_(shard_bytes) {
  cluster.set_frame_interceptor(std::bind_front(&BackfillModel::intercept_frame, this));
  run_tick();
}

bool BackfillModel::intercept_frame(NodeId sender, NodeId receiver, const std::string& frame) {
  static const TypeMask type_mask = get_type_mask<protocol::BackfillRequest, protocol::Forwarded>();
  if (!type_mask[get_message_index(frame)]) return false;
  const RoutedMessage routed = decode_frame(sender, receiver, frame);
  const auto* request = std::get_if<protocol::BackfillRequest>(&routed.message);
  if (request == nullptr) return false;
  std::vector<Transfer>& transfers = transfers_[routed.origin];
  const auto found = std::ranges::find(transfers, request->shard, &Transfer::shard);
  if (found != transfers.end()) return found->missing_bytes > 0;
  transfers.push_back({request->shard, get_record(request->shard).get_join_epoch(routed.origin),
                       shard_bytes_ * (request->known_version != 0 ? kChangedFraction : 1)});
  return true;
}

void BackfillModel::run_tick() {
  for (auto& [joiner, transfers] : transfers_) {
    std::erase_if(transfers, [this, node = joiner](const Transfer& transfer) {
      return transfer.join_epoch == kNoEpoch || get_record(transfer.shard).get_join_epoch(node) != transfer.join_epoch;
    });
    std::vector<Transfer*> active_transfers;
    for (Transfer& transfer : transfers) {
      if (transfer.missing_bytes > 0 && active_transfers.size() < kTransfersPerJoiner)
        active_transfers.push_back(&transfer);
    }
    const double tick_bytes = kJoinerBytesPerSecond * to_seconds(kBackfillTick);
    for (Transfer* transfer : active_transfers) {
      const double bytes = std::min(transfer->missing_bytes, tick_bytes / static_cast<double>(active_transfers.size()));
      transfer->missing_bytes -= bytes;
      totals_.copied_bytes += bytes;
    }
  }
  for (ShardId shard{}; shard < cluster_.context.config.node.cluster.shard_count; ++shard) {
    if (!get_record(shard).is_fully_replicated()) totals_.incomplete_time += kBackfillTick;
  }
  cluster_.context.scheduler.schedule_action(kBackfillTick, [this] { run_tick(); });
}

BackfillTotals BackfillModel::take_totals() {
  for (ShardId shard{}; shard < cluster_.context.config.node.cluster.shard_count; ++shard) {
    const protocol::ShardRecord& record = get_record(shard);
    if (record.is_fully_replicated()) continue;
    for (const protocol::ShardMember& member : record.members) {
      if (member.join_epoch != record.membership_epoch) continue;
      const std::vector<Transfer>& transfers = transfers_[member.node];
      const auto found = std::ranges::find(transfers, shard, &Transfer::shard);
      totals_.pending_bytes += found != transfers.end() ? found->missing_bytes : shard_bytes_;
    }
  }
  return std::exchange(totals_, {});
}

}  // namespace coblob::simulator
