#pragma once

#include <array>

#include "protocol/common/node_set.h"

namespace coblob::protocol {

// What one node knows about the liveness of another.
enum class PeerState : uint8_t {
  kUnknown,
  kResponsive,    // It takes part in the lease cycles.
  kSilent,        // It did so recently.
  kPresumedDead,  // It has been silent for the fallback timeout, while half of the nodes were responsive.
  kRefusing,      // Its port refuses connections, so its process has exited.
};

enum class PeerEvent : uint8_t {
  kLeaseRequest,
  kMissedLeaseRequest,
  kSilenceTimeout,
  kMajorityLost,  // This node may be the one that is cut off.
  kRefusal,
  kRefusalDisproved,  // By a frame, or by a lease request long after the last refusal.
  kForgotten,         // It has left the roster, or its ID can belong to another daemon.
};

inline constexpr size_t kPeerStateCount = static_cast<size_t>(PeerState::kRefusing) + 1;
inline constexpr size_t kPeerEventCount = static_cast<size_t>(PeerEvent::kForgotten) + 1;

constexpr PeerState get_next_state(PeerState state, PeerEvent event) {
  using enum PeerState;
  // One row for each PeerEvent, and one column for each PeerState.
  constexpr std::array<std::array<PeerState, kPeerStateCount>, kPeerEventCount> kTransitions{{
      {kResponsive, kResponsive, kResponsive, kResponsive, kRefusing},
      {kUnknown, kSilent, kSilent, kPresumedDead, kRefusing},
      {kPresumedDead, kResponsive, kPresumedDead, kPresumedDead, kRefusing},
      {kUnknown, kResponsive, kSilent, kUnknown, kRefusing},
      {kRefusing, kRefusing, kRefusing, kRefusing, kRefusing},
      {kUnknown, kResponsive, kSilent, kPresumedDead, kSilent},
      {kUnknown, kUnknown, kUnknown, kUnknown, kUnknown},
  }};
  return kTransitions.at(static_cast<size_t>(event)).at(static_cast<size_t>(state));
}

// The PeerState of all nodes, as one set for each state.
class PeerStates {
 public:
  // state is not kUnknown, which is that of all other nodes.
  const NodeSet& get_nodes(PeerState state) const { return nodes_.at(static_cast<size_t>(state)); }

  PeerState get_state(NodeId node) const {
    for (size_t index = 1; index < kPeerStateCount; ++index) {
      if (nodes_[index].contains(node)) return PeerState(index);
    }
    return PeerState::kUnknown;
  }

  void apply_event(PeerEvent event, NodeSet nodes) {
    std::array<NodeSet, kPeerStateCount> targets;
    for (size_t index = kPeerStateCount; index-- > 0 && !nodes.empty();) {
      const NodeSet affected_nodes = index > 0 ? nodes & nodes_[index] : nodes;
      nodes -= affected_nodes;
      const auto next_index = static_cast<size_t>(get_next_state(PeerState(index), event));
      if (next_index == index) continue;
      nodes_[index] -= affected_nodes;
      targets[next_index] |= affected_nodes;
    }
    for (size_t index = 1; index < kPeerStateCount; ++index) nodes_[index] |= targets[index];
  }

 private:
  std::array<NodeSet, kPeerStateCount> nodes_;
};

}  // namespace coblob::protocol
