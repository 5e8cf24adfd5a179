#include "protocol/coherence/relay_planner.h"

#include <algorithm>
#include <utility>

namespace coblob::protocol {
namespace {

// Shorter and unknown round trips count as this one, so that all rounds on a fast network use the same connections.
constexpr uint16_t kMinRoundTripMilliseconds = 4;

}  // namespace

NodeRoundTrip make_node_round_trip(NodeId node, Duration round_trip) {
  return {node, static_cast<uint16_t>(std::clamp<int64_t>(round_trip / 1ms, 0, UINT16_MAX))};
}

size_t get_chain_length(size_t target_count, size_t max_length) {
  constexpr size_t kChainCount = 4;
  return std::min(max_length, std::max<size_t>(2, (target_count + kChainCount - 1) / kChainCount));
}

void RelayPlanner::record_round_trips(const std::vector<NodeRoundTrip>& round_trips, const NodeSet& roster) {
  if (round_trips.empty()) return;
  for (const auto& [node, milliseconds] : round_trips) round_trip_milliseconds_[node] = milliseconds;
  if (round_trip_milliseconds_.size() > roster.size())
    absl::erase_if(round_trip_milliseconds_, [&](const auto& entry) { return !roster.contains(entry.first); });
}

NodeId RelayPlanner::choose_relay(const std::vector<NodeId>& candidates, size_t max_relay_count, size_t owner_index,
                                  const DomainRanking& ranking) const {
  std::vector<NodeRoundTrip> sorted = sort_nodes(candidates);
  const size_t relay_count = std::min(max_relay_count, sorted.size());
  const size_t relay_index = owner_index % relay_count;
  const int max_milliseconds = sorted[relay_count - 1].milliseconds * 5 / 4;
  NodeSet used_domains;
  for (auto relay = sorted.begin();; ++relay) {
    const auto next = std::find_if(relay, sorted.end(), [&](const NodeRoundTrip& entry) {
      return entry.milliseconds <= max_milliseconds && !used_domains.contains(entry.node);
    });
    if (next != sorted.end()) {
      std::rotate(relay, next, next + 1);
    } else {
      used_domains = {};
    }
    if (std::cmp_equal(relay - sorted.begin(), relay_index)) return relay->node;
    used_domains |= ranking.get_domain_nodes(relay->node);
  }
}

std::vector<std::vector<NodeId>> RelayPlanner::make_chains(const std::vector<NodeId>& nodes, size_t max_length) const {
  const std::vector<NodeRoundTrip> sorted = sort_nodes(nodes);
  std::vector<std::vector<NodeId>> chains;
  for (const auto& [node, milliseconds] : sorted) {
    const bool is_outlier = 4 * milliseconds > 5 * sorted[sorted.size() / 2].milliseconds;
    if (chains.empty() || chains.back().size() >= max_length || is_outlier) chains.emplace_back();
    chains.back().push_back(node);
  }
  return chains;
}

std::vector<NodeRoundTrip> RelayPlanner::sort_nodes(const std::vector<NodeId>& nodes) const {
  std::vector<NodeRoundTrip> sorted;
  sorted.reserve(nodes.size());
  for (const NodeId node : nodes) {
    const auto found = round_trip_milliseconds_.find(node);
    const uint16_t milliseconds = found == round_trip_milliseconds_.end() ? 0 : found->second;
    sorted.push_back({node, std::max(milliseconds, kMinRoundTripMilliseconds)});
  }
  std::ranges::sort(sorted, {}, [](const NodeRoundTrip& entry) { return std::pair(entry.milliseconds, entry.node); });
  return sorted;
}

}  // namespace coblob::protocol
