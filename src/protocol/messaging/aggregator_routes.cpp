#include "protocol/messaging/aggregator_routes.h"

namespace coblob::protocol {
namespace {

constexpr size_t kAggregatorCount = 2;
// A route without replies is tried again after this long.
constexpr Duration kRouteRetryInterval = 8s;

bool is_aggregatable_request(const Message& message) {
  return std::holds_alternative<WriteRequest>(message) ||
         (std::holds_alternative<Invalidation>(message) && !is_relayed_round(message));
}

bool is_aggregatable_reply(const Message& message) {
  return std::holds_alternative<WriteReply>(message) ||
         (std::holds_alternative<InvalidationAnswer>(message) && !is_relayed_round(message));
}

}  // namespace

bool is_relayed_round(const Message& message) {
  if (const auto* invalidation = std::get_if<Invalidation>(&message))
    return invalidation->relay_timeout != Duration::zero();
  const auto* answer = std::get_if<InvalidationAnswer>(&message);
  return answer != nullptr && !answer->round_trips.empty();
}

NodeId AggregatorRoutes::route_message(NodeId peer, const Message& message, bool is_retry) {
  if (is_aggregatable_request(message)) return is_retry ? kNoNode : route_request(peer);
  if (routes_.empty() || !is_aggregatable_reply(message)) return kNoNode;
  const auto route = routes_.find(peer);
  // A write can take long enough for its aggregator to fail.
  const bool has_aggregator = route != routes_.end() && candidates_.contains(route->second.reply_aggregator);
  return has_aggregator ? route->second.reply_aggregator : kNoNode;
}

NodeId AggregatorRoutes::route_request(NodeId peer) {
  const NodeId own_id = context_.config.id;
  const auto [weak_node, other_node] = weak_nodes_.contains(peer) ? std::pair(peer, own_id) : std::pair(own_id, peer);
  if (!weak_nodes_.contains(weak_node)) return kNoNode;
  const std::vector<NodeId>& aggregators = get_aggregators(weak_node);
  if (aggregators.empty() || std::ranges::count(aggregators, other_node) != 0) return kNoNode;
  Time& request_time = routes_[peer].unanswered_request_time;
  // The aggregator or one of its links may have failed. If the reply is only late, it restores the route.
  if (request_time < context_.now - context_.get_retry_timeout(1)) return kNoNode;
  request_time = std::min(request_time, context_.now);
  return aggregators[hash_node(other_node, weak_node) % aggregators.size()];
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
  if (aggregator == kNoNode && routes_.empty()) return;
  if (is_aggregatable_request(message)) {
    if (aggregator != kNoNode || routes_.contains(sender)) routes_[sender].reply_aggregator = aggregator;
  } else if (aggregator != kNoNode) {
    routes_[sender].unanswered_request_time = kDistantFuture;
  }
}

void AggregatorRoutes::run_timers() {
  // In a small cluster, each connection is busy enough for its frames to share packets.
  const bool is_enabled =
      context_.is_feature_enabled(7) && context_.map.get_node_count() >= context_.config.relay_min_sharers;
  weak_nodes_ = is_enabled ? context_.health.get_weak_nodes() : NodeSet();
  if (weak_nodes_.empty() && routes_.empty()) return;
  NodeSet candidates =
      context_.detector.get_available_nodes() - context_.health.get_levels().strained_nodes - weak_nodes_;
  if (!candidates.contains_all(candidates_) || !candidates_.contains_all(candidates)) aggregators_.clear();
  candidates_ = std::move(candidates);
  absl::erase_if(routes_, [this](auto& entry) {
    auto& [peer, route] = entry;
    if (route.unanswered_request_time < context_.now - kRouteRetryInterval)
      route.unanswered_request_time = kDistantFuture;
    return (route.reply_aggregator == kNoNode && route.unanswered_request_time == kDistantFuture) ||
           !context_.map.get_roster().contains(peer);
  });
}

}  // namespace coblob::protocol
