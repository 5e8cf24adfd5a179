#include "protocol/health/holder_states.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

struct HolderCase {
  const char* name;
  void (*arrange)(TestNode&);
  const char* expected_state;     // Of node 1.
  bool expects_ended_membership;  // Of the nodes 1 and 2.
};

// In each row, `n` is the view of node 5.
// clang-format off
constexpr auto kHolderCases = std::to_array<HolderCase>({
    {"no fault", [](TestNode&) {},
     "responsive", false},
    {"no lease request", [](TestNode& n) { n.set_responsive({2, 3, 4, 5}); },
     "silent", false},
    {"refused connection", [](TestNode& n) { n.set_exited({1, 2}); },
     "exited", false},
    {"exit during a drain", [](TestNode& n) { n.set_node_state(1, NodeState::kDraining); n.set_exited({1}); },
     "exited", false},
    {"stop with a saved file", [](TestNode& n) { n.set_node_state(1, NodeState::kStoppedWithSavedState); },
     "saved", true},
    {"complete drain", [](TestNode& n) { n.set_node_state(1, NodeState::kStopped); },
     "drained", true},
    {"restart without the file", [](TestNode& n) { n.register_successor(1, 6, {}); },
     "gone", true},
    {"restart with the file", [](TestNode& n) { n.register_successor(1, 6, {1}); n.set_responsive({5, 6}); },
     "responsive", true},
    {"silent successor", [](TestNode& n) { n.register_successor(1, 6, {1}); },
     "silent", true},
    {"crashed successor", [](TestNode& n) { n.register_successor(1, 6, {1}); n.set_exited({6}); },
     "exited", true},
    {"drained successor", [](TestNode& n) { n.register_successor(1, 6, {1}); n.set_node_state(6, NodeState::kStopped); },
     "drained", true},
    {"declared successor", [](TestNode& n) { n.register_successor(1, 6, {1}); n.declare_destroyed({6}); },
     "gone", true},
    {"second restart without the file", [](TestNode& n) { n.register_successor(1, 6, {1}); n.register_successor(6, 7, {}); },
     "gone", true},
    {"name taken during silence", [](TestNode& n) { n.record_removal(1, false); n.register_successor(1, 6, {}); },
     "silent", false},
    {"name of a saved node taken", [](TestNode& n) { n.set_node_state(1, NodeState::kStoppedWithSavedState); n.record_removal(1, false); n.register_successor(1, 6, {}); },
     "saved", false},
    {"one declaration", [](TestNode& n) { n.declare_destroyed({1}); },
     "gone", false},
    {"two declarations", [](TestNode& n) { n.declare_destroyed({1, 2}); },
     "gone", false},
    {"declared saved file", [](TestNode& n) { n.set_node_state(1, NodeState::kStoppedWithSavedState); n.declare_destroyed({1}); },
     "gone", false},
    {"return after a declaration", [](TestNode& n) { n.declare_destroyed({1}); n.register_successor(1, 6, {1}); n.set_responsive({5, 6}); },
     "responsive", false},
});
// clang-format on

TEST(HolderStatesTest, OnlyRecordsMakeAHolderGone) {
  for (const HolderCase& row : kHolderCases) {
    SCOPED_TRACE(row.name);
    TestNode node(5);
    row.arrange(node);
    const HolderStates& holders = node.context.holders;
    EXPECT_STREQ(get_holder_state_name(holders.get_holder_state(NodeId{1})), row.expected_state);
    EXPECT_EQ(holders.has_membership_ended({kFirstEpoch, to_nodes({1, 2})}, /*is_loss_accepted=*/false),
              row.expects_ended_membership);
  }
}

TEST(HolderStatesTest, AcceptedLossEndsAMembershipOnceAllItsMembersAreDeclared) {
  TestNode node(5);
  const Membership membership{kFirstEpoch, to_nodes({1, 2})};
  node.declare_destroyed({1});
  EXPECT_FALSE(node.context.holders.has_membership_ended(membership, /*is_loss_accepted=*/true));
  node.declare_destroyed({2});
  EXPECT_TRUE(node.context.holders.has_membership_ended(membership, /*is_loss_accepted=*/true));
}

TEST(HolderStatesTest, ShardIsOrphanedOnlyWhenRemovedMembersAreGoneToo) {
  for (const Numbers& members : {Numbers{1, 2}, Numbers{1, 2, 4}}) {
    TestNode node(5);
    node.change_members(members);
    node.declare_destroyed(members);
    EXPECT_FALSE(node.context.holders.is_orphaned(node.get_record()));
    node.set_exited({3});
    EXPECT_FALSE(node.context.holders.is_orphaned(node.get_record()));
    node.declare_destroyed({3});
    EXPECT_TRUE(node.context.holders.is_orphaned(node.get_record()));
  }
}

}  // namespace
}  // namespace coblob::protocol
