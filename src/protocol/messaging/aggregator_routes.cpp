#include "protocol/messaging/aggregator_routes.h"

namespace coblob::protocol {
namespace {

constexpr size_t kAggregatorCount = 2;
// A route without replies is tried again after this long.
constexpr Duration kRouteLifetime = 8s;

bool is_relayed_round(const Message& message) {
  if (const auto* invalidation = std::get_if<Invalidation>(&message))
    return invalidation->relay_timeout != Duration::zero();
  const auto* answer = std::get_if<InvalidationAnswer>(&message);
  return answer != nullptr && !answer->round_trips.empty();
}

bool is_aggregatable_request(const Message& message) {
  return std::holds_alternative<WriteRequest>(message) ||
         (std::holds_alternative<Invalidation>(message) && !is_relayed_round(message));
}

bool is_aggregatable_reply(const Message& message) {
  return std::holds_alternative<WriteReply>(message) ||
         (std::holds_alternative<InvalidationAnswer>(message) && !is_relayed_round(message));
}

}  // namespace

AggregatorRoutes::Choice AggregatorRoutes::route_message(NodeId peer, const Message& message, bool is_retry) {
  if (is_aggregatable_request(message)) return {is_retry ? kNoNode : route_request(peer)};
  return is_aggregatable_reply(message) ? route_reply(peer, std::holds_alternative<WriteReply>(message)) : Choice();
}

NodeId AggregatorRoutes::route_request(NodeId peer) {
  const NodeId own_id = context_.config.id;
  const auto [weak_node, other_node] = weak_nodes_.contains(peer) ? std::pair(peer, own_id) : std::pair(own_id, peer);
  if (!weak_nodes_.contains(weak_node)) return kNoNode;
  const std::vector<NodeId>& aggregators = get_aggregators(weak_node);
  if (aggregators.empty() || std::ranges::count(aggregators, other_node) != 0) return kNoNode;
  const NodeId aggregator = aggregators[hash_node(other_node, weak_node) % aggregators.size()];
  Route& route = unanswered_routes_[peer];
  if (route.aggregator != aggregator) route = {aggregator, context_.now};
  // The aggregator or one of its links may have failed. If the reply is only late, it restores the route.
  return context_.now - route.time < context_.get_retry_timeout(1) ? aggregator : kNoNode;
}

AggregatorRoutes::Choice AggregatorRoutes::route_reply(NodeId peer, bool is_write_reply) {
  const auto position = incoming_routes_.find(peer);
  if (position == incoming_routes_.end()) return {};
  const Route route = position->second;
  // A write can take long enough for its aggregator to fail.
  if (!context_.detector.is_responsive(route.aggregator)) return {};
  if (!route.has_direct_request) return {route.aggregator};
  if (!is_write_reply) return {};
  // Each slow write causes a direct inquiry. The aggregated copy of its reply shows peer that the route works.
  incoming_routes_.erase(position);
  return {route.aggregator, /*uses_direct_link=*/true};
}

const std::vector<NodeId>& AggregatorRoutes::get_aggregators(NodeId weak_node) {
  const auto [position, is_new] = aggregators_.try_emplace(weak_node);
  if (is_new) {
    std::vector<NodeId>& aggregators = position->second;
    aggregators.resize(std::min(kAggregatorCount, candidates_.size()));
    const auto get_rank = [weak_node](NodeId node) { return hash_node(node, weak_node); };
    std::ranges::partial_sort_copy(candidates_.to_vector(), aggregators, {}, get_rank, get_rank);
  }
  return position->second;
}

void AggregatorRoutes::record_message(NodeId sender, NodeId aggregator, const Message& message) {
  if (!is_aggregatable_request(message)) {
    if (aggregator != kNoNode) unanswered_routes_.erase(sender);
  } else if (aggregator != kNoNode) {
    incoming_routes_[sender] = {aggregator, context_.now};
  } else if (const auto route = incoming_routes_.find(sender); route != incoming_routes_.end()) {
    route->second.has_direct_request = true;
  }
}

void AggregatorRoutes::run_timers() {
  // In a small cluster, each connection is busy enough for its frames to share packets.
  const bool is_enabled =
      context_.is_feature_enabled(7) && context_.map.get_node_count() >= context_.config.relay_min_sharers;
  weak_nodes_ = is_enabled ? context_.health.get_weak_nodes() : NodeSet();
  for (auto* routes : {&incoming_routes_, &unanswered_routes_})
    absl::erase_if(*routes, [this](const auto& entry) { return entry.second.time < context_.now - kRouteLifetime; });
  if (weak_nodes_.empty()) return;
  NodeSet candidates =
      context_.detector.get_available_nodes() - context_.health.get_levels().strained_nodes - weak_nodes_;
  if (!candidates.contains_all(candidates_) || !candidates_.contains_all(candidates)) aggregators_.clear();
  candidates_ = std::move(candidates);
}

}  // namespace coblob::protocol
