#include "protocol/detector/lapse_proofs.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {

Time LapseProofs::get_lapse_time(NodeId node) const {
  // A node cancels its leases before it records its stop or saves its replicas.
  if (map_.get_stopped_nodes().contains(node)) return now_;
  const auto found = inquiries_.find(node);
  return std::max(found != inquiries_.end() ? found->second.attestations.get_lapse_time() : kDistantPast,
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
  std::ranges::sort(requests);
  std::vector<NodeId> nodes;
  for (const auto& [purpose, query_time, node] : requests) {
    if (!query_budget_.try_take_tokens(1, now_)) break;
    nodes.push_back(node);
    inquiries_[node].query_time = now_;
    inquiries_[node].next_query_time = now_ + config_.node_lease / 4;
  }
  return nodes;
}

NodeSet LapseProofs::get_attesting_nodes(NodeId node) const {
  const auto found = inquiries_.find(node);
  return found != inquiries_.end() ? found->second.attestations.get_grantors() : NodeSet();
}

bool LapseProofs::record_answer(NodeId grantor, const LapseAnswer& answer) {
  const auto found = inquiries_.find(answer.query.node);
  const Time query_time(answer.query.send_time);
  if (found == inquiries_.end() || !is_query_valid(query_time)) return false;
  AttestationSet& attestations = found->second.attestations;
  const Time min_query_time = attestations.get_min_query_time();
  const bool is_proved = attestations.add_attestation(
      {answer.query.node, grantor, answer.time_to_expiry, answer.proof_size, answer.generation}, query_time, now_);
  if (attestations.get_min_query_time() != min_query_time)
    found->second.next_query_time = attestations.get_min_query_time();
  return is_proved;
}

void LapseProofs::record_read_lapses(const NodeSet& nodes, Time lapse_time) {
  read_lapse_times_.raise_times(nodes, lapse_time);
  read_proof_times_.raise_times(nodes, now_);
  for (NodeTimes* times : {&read_lapse_times_, &read_proof_times_})
    times->erase_times_before(now_ - config_.cluster.cache_lease);
}

}  // namespace coblob::protocol
