#include "protocol/coherence/invalidation_relay.h"

#include <cmath>

namespace coblob::protocol {

NodeSet InvalidationRelay::start_round(Invalidation invalidation, const NodeSet& targets, Duration relay_timeout) {
  NodeSet direct_targets = targets;
  if (targets.size() >= context_.config.relay_min_sharers && context_.config.relay_depth > 0) {
    invalidation.relay_timeout = relay_timeout;
    if (!admit_direct_round(invalidation, targets.size())) {
      invalidation.relay_depth = context_.config.relay_depth;
      send_to_relays(std::move(invalidation), targets);
      return {};
    }
    direct_targets = relay_to_weak_nodes(invalidation, targets);
    invalidation.relay_timeout = {};
  }
  router_.multicast_message(direct_targets.to_vector(), std::move(invalidation));
  return direct_targets;
}

bool InvalidationRelay::admit_direct_round(const Invalidation& invalidation, size_t target_count) {
  const std::optional<Payload>& successor = invalidation.successor;
  const uint64_t value_bytes = successor && !successor->is_large() ? successor->size : 0;
  return !context_.congestion.is_limiting() &&
         direct_budget_.admit_round(target_count, value_bytes, context_.health.get_mean_round_trip(),
                                    context_.health.get_typical_link_delay(), context_.now);
}

// A weak node then gets the rounds of all owners on a few connections, on which they and its answers share packets.
NodeSet InvalidationRelay::relay_to_weak_nodes(Invalidation invalidation, NodeSet targets) {
  NodeSet weak_targets = targets & context_.health.get_weak_nodes();
  weak_targets.erase(context_.config.id);
  if (weak_targets.empty()) return targets;
  NodeSet remote_targets = targets;
  remote_targets.erase(context_.config.id);
  for (const std::vector<NodeId>& group : split_targets(remote_targets, context_.config.relay_depth)) {
    invalidation.subtree = NodeSet(group) & weak_targets;
    if (invalidation.subtree.empty()) continue;
    const NodeId relay = choose_relay(group, invalidation.owner);
    if (weak_targets.contains(relay)) continue;
    router_.send_message(relay, invalidation);
    targets -= invalidation.subtree;
    targets.erase(relay);
  }
  return targets;
}

void InvalidationRelay::send_to_relays(Invalidation invalidation, const NodeSet& targets) {
  NodeSet remote_targets = targets;
  remote_targets.erase(context_.config.id);
  if (targets.contains(context_.config.id)) router_.send_message(context_.config.id, invalidation);
  const uint32_t relay_depth = invalidation.relay_depth--;
  for (const std::vector<NodeId>& group : split_targets(remote_targets, relay_depth)) {
    const NodeId relay = choose_relay(group, invalidation.owner);
    invalidation.subtree = NodeSet(group);
    invalidation.subtree.erase(relay);
    router_.send_message(relay, invalidation);
  }
}

void InvalidationRelay::relay_invalidation(NodeId sender, Invalidation invalidation, InvalidationAnswer own_answer) {
  if (invalidation.relay_timeout != Duration::zero())
    own_answer.round_trips = {make_node_round_trip(context_.config.id, context_.health.get_mean_round_trip())};
  NodeSet awaited_nodes = invalidation.subtree;
  if (!awaited_nodes.empty()) awaited_nodes -= context_.proofs.get_lapsed_readers();
  if (context_.child_barrier.has_pending_change(invalidation.key)) {
    withhold_answer(sender, invalidation, own_answer);
    awaited_nodes.insert(context_.config.id);
  }
  if (invalidation.chain_head != kNoNode) return continue_chain(std::move(invalidation), std::move(own_answer));
  const NodeSet subtree = std::exchange(invalidation.subtree, {});
  if (subtree.empty()) return send_answer(sender, std::move(own_answer));
  rounds_[{invalidation.owner, invalidation.round}] = {
      sender, awaited_nodes, std::move(own_answer), context_.get_deadline(invalidation.relay_timeout),
      invalidation.relay_depth == 0 ? subtree - get_prompt_nodes() : NodeSet()};
  if (invalidation.relay_depth == 0) return start_chains(std::move(invalidation), subtree);
  invalidation.relay_timeout -= invalidation.relay_timeout / 4;
  send_to_relays(std::move(invalidation), subtree);
}

void InvalidationRelay::withhold_answer(NodeId sender, const Invalidation& invalidation, InvalidationAnswer& answer) {
  NodeId collector = invalidation.subtree.empty() ? sender : context_.config.id;
  if (invalidation.chain_head != kNoNode) collector = invalidation.chain_head;
  context_.child_barrier.run_after_key_changes(invalidation.key,
                                               [this, collector, answer] { router_.send_message(collector, answer); });
  answer = {.owner = answer.owner, .shard = answer.shard, .round = answer.round};
}

void InvalidationRelay::send_answer(NodeId destination, InvalidationAnswer answer) {
  if (!answer.answered.empty()) router_.send_message(destination, std::move(answer));
}

NodeSet InvalidationRelay::get_prompt_nodes() const {
  return context_.detector.get_responsive_nodes() - context_.health.get_weak_nodes() -
         context_.proofs.get_lapsed_readers();
}

void InvalidationRelay::start_chains(Invalidation invalidation, const NodeSet& targets) {
  const NodeSet healthy_nodes = get_prompt_nodes();
  router_.multicast_message((targets - healthy_nodes).to_vector(), invalidation);

  invalidation.chain_head = context_.config.id;
  for (const std::vector<NodeId>& chain :
       planner_.make_chains((targets & healthy_nodes).to_vector(),
                            get_chain_length(targets.size(), context_.config.relay_chain_length))) {
    invalidation.subtree = NodeSet(chain);
    invalidation.subtree.erase(chain.front());
    router_.send_message(chain.front(), invalidation);
  }
}

void InvalidationRelay::continue_chain(Invalidation invalidation, InvalidationAnswer own_answer) {
  own_answer.answered |= invalidation.chain_answered;
  own_answer.kept |= invalidation.chain_kept;
  std::ranges::copy(invalidation.chain_round_trips, std::back_inserter(own_answer.round_trips));
  if (invalidation.subtree.empty()) return send_answer(invalidation.chain_head, std::move(own_answer));
  const NodeId next_node = invalidation.subtree.to_vector().front();
  invalidation.subtree.erase(next_node);
  invalidation.chain_answered = std::move(own_answer.answered);
  invalidation.chain_kept = std::move(own_answer.kept);
  invalidation.chain_round_trips = std::move(own_answer.round_trips);
  router_.send_message(next_node, std::move(invalidation));
}

void InvalidationRelay::handle_answer(const InvalidationAnswer& answer) {
  const auto found = rounds_.find({answer.owner, answer.round});
  if (found == rounds_.end()) return router_.send_message(answer.owner, answer);
  RelayedRound& round = found->second;
  round.answer.answered |= answer.answered;
  round.answer.kept |= answer.kept;
  std::ranges::copy(answer.round_trips, std::back_inserter(round.answer.round_trips));
  round.awaited_nodes -= answer.answered;
  if (!round.awaited_nodes.empty()) return;
  router_.send_message(round.parent, std::move(round.answer));
  rounds_.erase(found);
}

void InvalidationRelay::record_round_trips(const std::vector<NodeRoundTrip>& round_trips) {
  planner_.record_round_trips(round_trips, context_.map.get_roster());
}

void InvalidationRelay::run_timers() {
  std::erase_if(rounds_, [this](const auto& entry) {
    const RelayedRound& round = entry.second;
    if (context_.now < round.deadline) return false;
    InvalidationAnswer answer = round.answer;
    answer.queued = round.awaited_nodes & round.unchained_nodes;
    router_.send_message(round.parent, std::move(answer));
    return true;
  });
}

// Groups are ranges of the roster, not of targets, so that rounds with different targets use the same connections.
std::vector<std::vector<NodeId>> InvalidationRelay::split_targets(const NodeSet& targets, uint32_t relay_depth) const {
  const std::vector<NodeId>& roster = context_.map.get_relay_candidates();
  const double exponent = relay_depth / (std::max(relay_depth, context_.config.relay_depth) + 1.0);
  const ptrdiff_t range_size = std::max(1L, std::lround(std::pow(static_cast<double>(roster.size()), exponent)));
  std::vector<std::vector<NodeId>> groups;
  ptrdiff_t last_range_index = -1;
  for (const NodeId target : targets.to_vector()) {
    const ptrdiff_t range_index = (std::ranges::lower_bound(roster, target) - roster.begin()) / range_size;
    if (std::exchange(last_range_index, range_index) != range_index) groups.emplace_back();
    groups.back().push_back(target);
  }
  return groups;
}

NodeId InvalidationRelay::choose_relay(std::vector<NodeId> group, NodeId owner) const {
  const NodeId first_node = group.front();
  std::erase_if(group, [prompt_nodes = get_prompt_nodes()](NodeId node) { return !prompt_nodes.contains(node); });
  if (group.empty()) return first_node;
  const std::vector<NodeId>& roster = context_.map.get_relay_candidates();
  const size_t owner_index = std::ranges::lower_bound(roster, owner) - roster.begin();
  return planner_.choose_relay(group, context_.config.relays_per_group, owner_index, context_.map.get_domain_ranking());
}

}  // namespace coblob::protocol
