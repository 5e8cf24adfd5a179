#pragma once

#include "protocol/coherence/direct_round_budget.h"
#include "protocol/coherence/relay_planner.h"
#include "protocol/messaging/router.h"

namespace coblob::protocol {

// Spreads wide invalidations through relays and merges the answers on the way back. With depth 1 the roster is a grid:
// the owner sends to one target in each row, which reaches the other targets of that row through short chains. A chain
// collects its answers as it goes, so k nodes cost k + 1 messages instead of 2k. RelayPlanner assigns the roles.
//
// A relay is only an optimization: it passes on partial answers after a timeout, and the owner resends directly to
// whoever is late.
class InvalidationRelay {
 public:
  InvalidationRelay(Context& context, Router& router) : context_(context), router_(router) {}

  // Sends a new round of this node, and returns the targets to which it has sent the round directly. A relay passes on
  // a partial answer after relay_timeout.
  NodeSet start_round(Invalidation invalidation, const NodeSet& targets, Duration relay_timeout);
  // Sends invalidation on to its subtree, and own_answer to sender together with the subtree's answers.
  void relay_invalidation(NodeId sender, Invalidation invalidation, InvalidationAnswer own_answer);
  // Handles an answer to another owner.
  void handle_answer(const InvalidationAnswer& answer);
  // Call for every answer that this node receives, as an owner or as a relay.
  void record_round_trips(const std::vector<NodeRoundTrip>& round_trips);
  void record_takeover() { direct_budget_.record_takeover(context_.now); }
  void run_timers();

 private:
  using RoundId = std::pair<NodeId, uint64_t>;  // The owner and its round number.
  struct RelayedRound {
    NodeId parent = kNoNode;
    NodeSet awaited_nodes;
    InvalidationAnswer answer;
    Time deadline;
    NodeSet unchained_nodes;  // Those to which this node has sent the round because they are not prompt.
  };

  // Returns true, and charges the round, if this node can send a wide round to its targets itself.
  bool admit_direct_round(const Invalidation& invalidation, size_t target_count);
  // Sends invalidation to the weak ones of targets through their rows' relays, and returns the remaining targets.
  NodeSet relay_to_weak_nodes(Invalidation invalidation, NodeSet targets);
  // Sends invalidation to targets through invalidation.relay_depth levels of relays, which is not zero.
  void send_to_relays(Invalidation invalidation, const NodeSet& targets);
  // Sends answer separately once the children of this node have applied invalidation, and leaves an empty one.
  void withhold_answer(NodeId sender, const Invalidation& invalidation, InvalidationAnswer& answer);
  void send_answer(NodeId destination, InvalidationAnswer answer);
  // Any other node would hold up its row or its chain.
  NodeSet get_prompt_nodes() const;
  void start_chains(Invalidation invalidation, const NodeSet& targets);
  void continue_chain(Invalidation invalidation, InvalidationAnswer own_answer);
  std::vector<std::vector<NodeId>> split_targets(const NodeSet& targets, uint32_t relay_depth) const;
  NodeId choose_relay(std::vector<NodeId> group, NodeId owner) const;

  Context& context_;
  Router& router_;
  std::map<RoundId, RelayedRound> rounds_;
  RelayPlanner planner_;
  DirectRoundBudget direct_budget_{context_.config.direct_round_bytes_per_second};
};

}  // namespace coblob::protocol
