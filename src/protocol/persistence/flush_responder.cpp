#include "protocol/persistence/flush_responder.h"

namespace coblob::protocol {

Replica* FlushResponder::find_replica(ShardId id, Epoch epoch) {
  const LocalShard* shard = context_.map.get_record(id).epoch == epoch ? table_.find_shard(id) : nullptr;
  Replica* replica = shard != nullptr ? shard->get_replica() : nullptr;
  return replica != nullptr && replica->get_log_epoch() == epoch ? replica : nullptr;
}

void FlushResponder::handle_request(NodeId sender, const FlushRequest& request) {
  Replica* replica = find_replica(request.shard, request.epoch);
  if (replica == nullptr || sender != context_.map.get_record(request.shard).get_owner()) return;
  if (sender != context_.config.id) replica->commit_through(request.index);
  if (request.is_awaited) log_.request_flush(request.shard, request.index);
  OpenRequest& open_request = requests_[request.shard];
  if (open_request.epoch != request.epoch) open_request = {request.epoch};
  open_request.index = std::max(open_request.index, request.index);
  const FlushReport report = log_.make_report(request.shard);
  // The report after the flush suffices if that is imminent, or if the last one is current.
  const bool awaits_flush = report.state == DiskState::kCounted && report.flushed_index < request.index &&
                            !report.is_backlogged &&
                            (request.is_awaited || report.flushed_index == open_request.last_report.flushed_index);
  if (!awaits_flush) send_report(open_request, report);
  if (report.flushed_index >= open_request.index) requests_.erase(request.shard);
}

void FlushResponder::send_changed_reports() {
  for (auto next = requests_.begin(); next != requests_.end();) {
    auto& [id, request] = *next;
    bool is_finished = find_replica(id, request.epoch) == nullptr;
    if (!is_finished) {
      const FlushReport report = log_.make_report(id);
      const auto get_fields = [](const FlushReport& any) {
        return std::tuple(any.state, any.flushed_index, any.is_backlogged);
      };
      if (get_fields(report) != get_fields(request.last_report)) send_report(request, report);
      is_finished = report.flushed_index >= request.index;
    }
    next = is_finished ? requests_.erase(next) : std::next(next);
  }
}

void FlushResponder::send_checkpoint_progress() {
  const NodeSet& draining_nodes = context_.map.get_draining_nodes();
  if (draining_nodes.empty() || context_.now < next_progress_time_ || log_.is_failing()) return;
  next_progress_time_ = context_.now + context_.get_retry_timeout(0);
  const uint64_t written_bytes = log_.get_status().written_bytes;
  if (std::exchange(reported_written_bytes_, written_bytes) == written_bytes) return;
  NodeSet holders;
  for (const auto& [id, shard] : table_.get_shards()) {
    if (shard.is_complete() && !log_.make_report(id).flushed_index)
      holders |= NodeSet(context_.map.get_data_sources(id));
  }
  holders.erase(context_.config.id);
  for (const NodeId node : (holders & draining_nodes).to_vector()) router_.send_message(node, BackfillProgress());
}

void FlushResponder::send_report(OpenRequest& request, FlushReport report) {
  report.epoch = request.epoch;
  request.last_report = report;
  router_.send_message(context_.map.get_record(report.shard).get_owner(), report);
}

}  // namespace coblob::protocol
