#include "protocol/detector/lapse_proofs.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {

Time LapseProofs::get_lapse_time(NodeId node) const {
  // A node cancels its leases before it records its stop or saves its replicas.
  if (map_.get_stopped_nodes().contains(node)) return now_;
  const auto found = inquiries_.find(node);
  return std::max(found != inquiries_.end() ? found->second.lapse_time : kDistantPast,
                  quorum_lease_.get_lapse_time(node));
}

bool LapseProofs::prove_lapse(NodeId node, Time min_time, Purpose purpose) {
  Inquiry& inquiry = inquiries_[node];
  inquiry.use_time = now_;
  if (get_lapse_time(node) > min_time) return true;
  inquiry.request = std::min(purpose, inquiry.request.value_or(purpose));
  return false;
}

std::vector<NodeId> LapseProofs::take_due_queries() {
  std::erase_if(inquiries_,
                [this](const auto& entry) { return entry.second.use_time + config_.cluster.cache_lease < now_; });
  std::vector<std::tuple<Purpose, Time, NodeId>> requests;
  for (auto& [node, inquiry] : inquiries_) {
    const std::optional<Purpose> purpose = std::exchange(inquiry.request, std::nullopt);
    if (purpose && now_ >= inquiry.next_query_time) requests.emplace_back(*purpose, inquiry.query_time, node);
  }
  // If more sharers are silent than a full budget can query, the cause is this node or the network, or some of them
  // have also lost their grantors. Writes then wait for the cache leases in any case.
  if (requests.size() > size_t{4} * kQueriesPerNodeLease)
    std::erase_if(requests, [](const auto& request) { return std::get<Purpose>(request) == Purpose::kSettlement; });
  std::ranges::sort(requests);
  std::vector<NodeId> nodes;
  for (const auto& [purpose, query_time, node] : requests) {
    if (!query_budget_.try_take_tokens(1, now_)) break;
    nodes.push_back(node);
    inquiries_[node].query_time = now_;
    // Every owner asks the same grantors about a sharer, so their answers take longer the more nodes there are.
    const int64_t asker_count = purpose == Purpose::kSettlement ? static_cast<int64_t>(map_.get_node_count()) : 0;
    inquiries_[node].next_query_time =
        now_ + config_.node_lease / 4 * std::max<int64_t>(asker_count / kAskersPerInterval, 1);
  }
  return nodes;
}

NodeSet LapseProofs::get_attesting_nodes(NodeId node) const {
  NodeSet nodes;
  if (const auto found = inquiries_.find(node); found != inquiries_.end()) {
    for (const auto& [grantor, attestation] : found->second.attestations) nodes.insert(grantor);
  }
  return nodes;
}

bool LapseProofs::record_answer(NodeId grantor, const LapseAnswer& answer) {
  const auto found = inquiries_.find(answer.query.node);
  const Time query_time(answer.query.send_time);
  if (found == inquiries_.end() || query_time <= cancellation_time_ || query_time > now_) return false;
  Inquiry& inquiry = found->second;
  if (query_time <= std::max(inquiry.lapse_time, inquiry.attestations[grantor].end_time)) return false;
  // The grantor answered at an unknown time between query_time and now.
  const Time expiry = now_ + std::max(add_drift(answer.time_to_expiry), subtract_drift(answer.time_to_expiry));
  inquiry.attestations[grantor] = {expiry, query_time, answer.generation};

  std::vector<Time> start_times;
  for (const auto& [node, attestation] : inquiry.attestations) {
    if (attestation.end_time >= query_time && attestation.generation == answer.generation)
      start_times.push_back(attestation.start_time);
  }
  if (start_times.size() < answer.proof_size) return false;
  std::ranges::sort(start_times);
  inquiry.next_query_time = start_times[answer.proof_size - 1];
  if (inquiry.next_query_time > query_time) return false;
  inquiry.lapse_time = query_time;
  return true;
}

}  // namespace coblob::protocol
