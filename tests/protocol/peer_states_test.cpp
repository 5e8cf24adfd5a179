#include "protocol/detector/peer_states.h"

#include <gtest/gtest.h>

#include <map>

namespace coblob::protocol {
namespace {

using enum PeerEvent;
using enum PeerState;

// All other pairs keep their state.
const std::map<std::pair<PeerState, PeerEvent>, PeerState> kExpectedChanges{
    {{kUnknown, kLeaseRequest}, kResponsive},
    {{kUnknown, kSilenceTimeout}, kPresumedDead},
    {{kUnknown, kRefusal}, kRefusing},
    {{kResponsive, kMissedLeaseRequest}, kSilent},
    {{kResponsive, kRefusal}, kRefusing},
    {{kResponsive, kForgotten}, kUnknown},
    {{kSilent, kLeaseRequest}, kResponsive},
    {{kSilent, kSilenceTimeout}, kPresumedDead},
    {{kSilent, kRefusal}, kRefusing},
    {{kSilent, kForgotten}, kUnknown},
    {{kPresumedDead, kLeaseRequest}, kResponsive},
    {{kPresumedDead, kMajorityLost}, kUnknown},
    {{kPresumedDead, kRefusal}, kRefusing},
    {{kPresumedDead, kForgotten}, kUnknown},
    {{kRefusing, kRefusalDisproved}, kSilent},
    {{kRefusing, kForgotten}, kUnknown},
};

// Node i + 1 has PeerState i, and so has node i + 101.
PeerStates make_all_peer_states() {
  const std::array<std::vector<PeerEvent>, kPeerStateCount> histories{
      {{}, {kLeaseRequest}, {kLeaseRequest, kMissedLeaseRequest}, {kSilenceTimeout}, {kRefusal}}};
  PeerStates states;
  for (uint32_t index = 0; index < kPeerStateCount; ++index) {
    for (const PeerEvent event : histories.at(index))
      states.apply_event(event, NodeSet({NodeId{index + 1}, NodeId{index + 101}}));
  }
  return states;
}

TEST(PeerStatesTest, EachEventChangesOnlyTheListedStatesOfItsNodes) {
  for (size_t event_index = 0; event_index < kPeerEventCount; ++event_index) {
    const auto event = PeerEvent(event_index);
    PeerStates states = make_all_peer_states();
    states.apply_event(event, NodeSet({NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}}));
    for (uint32_t index = 0; index < kPeerStateCount; ++index) {
      SCOPED_TRACE(testing::Message() << "event " << event_index << ", state " << index);
      const auto state = PeerState(index);
      const auto change = kExpectedChanges.find({state, event});
      EXPECT_EQ(states.get_state(NodeId{index + 1}), change != kExpectedChanges.end() ? change->second : state);
      EXPECT_EQ(states.get_state(NodeId{index + 101}), state);
    }
  }
}

}  // namespace
}  // namespace coblob::protocol
