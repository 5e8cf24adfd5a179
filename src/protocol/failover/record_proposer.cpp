#include "protocol/failover/record_proposer.h"

namespace coblob::protocol {

void RecordProposer::propose_record(ShardId shard, const ShardRecord& record, Callback on_completion) {
  const uint64_t id = context_.allocate_id();
  proposals_[shard] = {id, record, std::move(on_completion), context_.now + context_.get_retry_timeout(0)};
  metadata_.swap_shard_record(shard, record,
                              std::bind_front(&RecordProposer::handle_result, this, shard, id, record.epoch));
}

void RecordProposer::handle_result(ShardId shard, uint64_t id, Epoch epoch, bool is_stored) {
  if (is_stored) last_store_time_ = context_.now;
  const auto found = proposals_.find(shard);
  if (found == proposals_.end() || found->second.id != id) return;
  if (context_.map.get_record(shard).epoch >= epoch) return complete_proposal(shard, is_stored);
  found->second.has_failed = true;
}

void RecordProposer::run_timers() {
  // An etcd that is only busy gets no copies of the swaps.
  const bool is_etcd_answering = context_.now < last_store_time_ + kMaxRetryTimeout;
  for (auto next = proposals_.begin(); next != proposals_.end();) {
    auto& [shard, proposal] = *next++;
    const ShardRecord& record = context_.map.get_record(shard);
    if (record.epoch >= proposal.record.epoch) {
      complete_proposal(shard, is_same_proposal(record, proposal.record));
    } else if (context_.now < proposal.request_time &&
               (proposal.request_count == 0 || context_.now < proxy_deadline_)) {
      continue;  // One proposal at a time tries further proxies, so that a stalled etcd gets few copies.
    } else if (context_.has_etcd_regressed || (proposal.has_failed && proposal.request_count >= kMaxRequestCount)) {
      complete_proposal(shard, false);
    } else if (proposal.has_failed || !is_etcd_answering) {
      send_request(shard, proposal);
    }
  }
}

void RecordProposer::send_request(ShardId shard, Proposal& proposal) {
  proposal.request_time = context_.now + context_.get_retry_timeout(proposal.request_count++);
  if (!context_.detector.is_responsive(proxy_) || context_.now >= proxy_deadline_) choose_next_proxy();
  if (proxy_ == kNoNode) return;
  proxy_deadline_ = std::min(proxy_deadline_, context_.now + context_.get_retry_timeout(0));
  router_.send_urgent_message(proxy_, SwapRequest{context_.map.get_update(shard), proposal.record});
}

void RecordProposer::choose_next_proxy() {
  NodeSet peers = context_.detector.get_responsive_nodes();
  peers.erase(context_.config.id);
  if (tried_proxies_.contains_all(peers)) tried_proxies_ = {};
  const std::vector<NodeId> candidates = (peers - tried_proxies_).to_vector();
  proxy_ = candidates.empty() ? kNoNode : candidates[random_() % candidates.size()];
  if (proxy_ != kNoNode) tried_proxies_.insert(proxy_);
  proxy_deadline_ = kDistantFuture;
}

void RecordProposer::record_update(NodeId sender, const ShardUpdate& update) {
  const auto found = proposals_.find(update.shard);
  if (found == proposals_.end() || found->second.request_count == 0 ||
      update.record.epoch < found->second.record.epoch || !tried_proxies_.contains(sender)) {
    return;
  }
  proxy_ = sender;
  proxy_deadline_ = kDistantFuture;
}

void RecordProposer::handle_request(NodeId sender, const SwapRequest& request) {
  const ShardId shard = request.current.shard;
  // The swap is guarded by this node's record, so a sender on another branch of etcd must not get it stored.
  if (const ShardRecord& known = context_.map.get_record(shard);
      known.epoch == request.current.record.epoch && encode_object(known) != encode_object(request.current.record)) {
    return;
  }
  context_.map.apply_shard(request.current);
  if (request.successor.epoch != context_.map.get_record(shard).epoch + 1)
    return router_.send_urgent_message(sender, context_.map.get_update(shard));
  if (context_.has_etcd_regressed || !request.successor.is_valid() || !requested_shards_.insert(shard).second) return;
  metadata_.swap_shard_record(shard, request.successor, [this, sender, shard](bool /*is_stored*/) {
    requested_shards_.erase(shard);
    router_.send_urgent_message(sender, context_.map.get_update(shard));
  });
}

}  // namespace coblob::protocol
