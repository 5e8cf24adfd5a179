#include "protocol/failover/record_planner.h"

#include <absl/strings/str_join.h>

#include "test_context.h"

namespace coblob::protocol {
namespace {

// A fully replicated shard without any fault, which each row changes.
struct Situation : TestNode {
  explicit Situation(uint32_t self) : TestNode(self) {}

  void suspect(const Numbers& nodes) { shard.suspected_members = to_set(nodes); }
  void set_slow(uint32_t node) {
    Numbers nodes = to_numbers(context.health.get_slow_nodes());
    nodes.push_back(node);
    context.health.record_cluster_health(NodeId{5}, {make_levels(nodes)});
  }
  void set_complete(const Numbers& nodes) {
    shard.complete_members = to_set(nodes);
    shard.complete_replica_count = nodes.size();
    shard.is_complete = shard.complete_members.contains(context.config.id);
  }
  void set_draining(uint32_t node) {
    set_node_state(node, NodeState::kDraining);
    shard.is_draining = node == context.config.id;
  }
  void announce_restart(uint32_t node, NodeState state) {
    NodeRecord record = *context.map.find_node(NodeId{node});
    record.state = state;
    record.is_restarting = true;
    context.map.apply_nodes({record});
  }
  void propose_move(uint32_t from, uint32_t to) { shard.move = {kShard, kFirstEpoch, NodeId{from}, NodeId{to}}; }
  // Node 4 has replaced node 3 and has not copied the shard.
  void await_third_member(Duration wait) {
    change_members({1, 2, 4});
    set_complete({1, 2});
    shard.awaited_replica = {NodeId{3}, context.now - wait};
  }
  void await_slow_member(CapacityLevel level) {
    change_members({1, 2, 4});
    set_complete({1, 2});
    shard.byte_count = 64 << 20;
    shard.slow_holders = {kFirstEpoch, to_set({3}), context.now - 5s};
    context.health.record_cluster_health(NodeId{5}, {make_levels({3}, level)});
  }
  // Node 1 has taken over without the data, and no holder has it.
  void exhaust_sources() {
    change_members({1, 4, 5});
    set_complete({});
    shard.has_exhausted_sources = true;
  }
  void record_loss(bool is_accepted) {
    exhaust_sources();
    ShardRecord record = get_record().make_successor(get_record().get_nodes());
    record.is_lost = true;
    record.is_loss_accepted = is_accepted;
    context.map.apply_shard({kShard, 0, record});
  }
  void record_salvage() {
    record_loss(true);
    context.map.apply_shard({kShard, 0, get_record().make_salvage_reset({})});
  }
  void store_intent(Duration age) {
    context.map.apply_shard({kShard, 0, get_record().make_intent()});
    shard.change_age = age;
  }

  ShardObservation shard{
      .complete_replica_count = 3, .has_replica = true, .is_complete = true, .complete_members = to_set({1, 2, 3})};
};

struct PlanCase {
  const char* name;
  uint32_t self;
  void (*arrange)(Situation&);
  const char* expected_plan;
};

std::string describe_plan(const RecordPlan& plan) {
  const auto join = [](const auto& nodes) { return absl::StrJoin(to_numbers(nodes), " "); };
  std::vector<std::string> parts;
  if (plan.is_delayed) parts.emplace_back("wait");
  if (const auto& search = plan.search) {
    parts.push_back(absl::StrCat("keep ", join(search->kept_members), ", ask ",
                                 join(search->candidates - NodeSet(search->kept_members))));
    if (search->is_for_substitute) parts.emplace_back("substitute");
    if (search->accepts_two_members) parts.emplace_back("else two members");
  }
  if (const auto& record = plan.record) {
    parts.push_back(absl::StrCat("propose ", join(record->get_nodes()), record->is_lost ? " lost" : "",
                                 record->is_fully_replicated() ? " replicated" : ""));
  }
  if (plan.new_awaited_node != kNoNode) parts.push_back(absl::StrCat("await ", plan.new_awaited_node));
  if (plan.delays_backfill) parts.emplace_back("delay backfill");
  if (plan.ends_replica_wait) parts.emplace_back("end wait");
  return absl::StrJoin(parts, "; ");
}

void check_plans(std::initializer_list<PlanCase> cases) {
  for (const PlanCase& row : cases) {
    SCOPED_TRACE(row.name);
    Situation situation(row.self);
    row.arrange(situation);
    const RecordPlan plan = plan_next_record(situation.context, situation.shard);
    EXPECT_EQ(describe_plan(plan), row.expected_plan);
    EXPECT_TRUE(!plan.record || plan.record->epoch == situation.get_record().epoch + 1);
  }
}

// In each table, `s` is the Situation. The members start as 1, 2 and 3, and 4 and 5 are spares.
// clang-format off
TEST(RecordPlannerTest, OwnerReplacesBackups) {
  check_plans({
      {"no fault", 1, [](Situation&) {},
       ""},
      {"suspected backup", 1, [](Situation& s) { s.suspect({3}); s.set_exited({3}); },
       "keep 1 2, ask 4 5; else two members"},
      {"both backups", 1, [](Situation& s) { s.suspect({2, 3}); s.set_exited({2, 3}); },
       "keep 1, ask 4 5; else two members"},
      {"minority side of a partition", 1, [](Situation& s) { s.suspect({3}); s.set_responsive({1, 2}); },
       "keep 1 2, ask "},
      {"two members", 1, [](Situation& s) { s.change_members({1, 2}); s.set_complete({1, 2}); },
       "keep 1 2, ask 3 4 5; else two members"},
      {"joiner without memory", 1,
       [](Situation& s) { s.change_members({1, 4, 2}); s.set_complete({1, 2}); s.shard.member_without_memory = NodeId{4}; s.set_responsive({1, 2, 5}); },
       "keep 1 2, ask 5"},
      {"large shard", 1, [](Situation& s) { s.suspect({3}); s.set_responsive({1, 2, 4}); s.shard.byte_count = 1 << 30; },
       "keep 1 2, ask 4; else two members; await 3"},
      {"slow backup", 1, [](Situation& s) { s.set_slow(2); s.propose_move(2, 0); },
       "keep 1 3, ask 4 5"},
      {"two slow backups", 1, [](Situation& s) { s.set_slow(2); s.set_slow(3); s.propose_move(2, 0); },
       "keep 1 3, ask 4 5"},
      {"slow backup before its turn", 1, [](Situation& s) { s.set_slow(2); },
       ""},
      {"slow backup with a needed replica", 1, [](Situation& s) { s.set_slow(2); s.propose_move(2, 0); s.set_complete({1, 2}); },
       ""},
  });
}

TEST(RecordPlannerTest, BackupsTakeOverInOrder) {
  check_plans({
      {"no fault", 2, [](Situation&) {},
       ""},
      {"only the other backup is suspected", 2, [](Situation& s) { s.suspect({3}); },
       ""},
      {"first backup", 2, [](Situation& s) { s.suspect({1}); s.set_exited({1}); },
       "keep 2 3, ask 4 5; else two members"},
      {"second backup at once", 3, [](Situation& s) { s.suspect({1}); s.set_exited({1}); },
       "wait"},
      {"second backup later", 3, [](Situation& s) { s.suspect({1}); s.set_exited({1}); s.shard.change_age = 63ms; },
       "keep 3 2, ask 4 5; else two members"},
      {"last member", 3, [](Situation& s) { s.suspect({1, 2}); s.set_exited({1, 2}); },
       "keep 3, ask 4 5; else two members"},
      {"incomplete first backup", 2,
       [](Situation& s) { s.suspect({1}); s.set_exited({1}); s.set_complete({1, 3}); s.shard.change_age = 63ms; },
       "wait"},
      {"incomplete backup of a responsive owner", 2,
       [](Situation& s) { s.suspect({1}); s.set_complete({1, 3}); s.shard.change_age = 1s; },
       "wait"},
      {"slow owner", 2, [](Situation& s) { s.set_slow(1); s.shard.change_age = 1h; },
       ""},
  });
}

TEST(RecordPlannerTest, OtherHoldersTakeOverOnlyIfTheyCanRecover) {
  check_plans({
      {"three members may have committed more", 4, [](Situation& s) { s.set_exited({1, 2, 3}); s.shard.change_age = 9s; },
       ""},
      {"three members are gone", 3,
       [](Situation& s) { s.change_members({1, 2, 4}); s.declare_destroyed({1, 2, 4}); s.shard.change_age = 63ms; },
       "keep 3, ask 5; else two members"},
      {"two members committed nothing", 3,
       [](Situation& s) { s.change_members({1, 2}); s.set_exited({1, 2}); s.shard.change_age = 63ms; },
       "keep 3, ask 4 5; else two members"},
      {"one of two members runs", 3,
       [](Situation& s) { s.change_members({1, 2}); s.set_exited({1}); s.shard.change_age = 9s; },
       ""},
      {"a restarted member waits for the others", 4,
       [](Situation& s) { s.context.incarnations.insert(NodeId{1}); s.set_exited({1, 2, 3}); s.shard.change_age = 2s; },
       "wait"},
      {"a restarted member after that wait", 4,
       [](Situation& s) { s.context.incarnations.insert(NodeId{1}); s.set_exited({1, 2, 3}); s.shard.change_age = 3s; },
       "keep 4, ask 5; else two members"},
  });
}

TEST(RecordPlannerTest, OwnerRecordsTheStateOfReplication) {
  check_plans({
      {"backfill in progress", 1, [](Situation& s) { s.change_members({1, 2, 4}); s.set_complete({1, 2}); },
       ""},
      {"backfill finished", 1, [](Situation& s) { s.change_members({1, 2, 4}); s.set_complete({1, 2, 4}); },
       "propose 1 2 4 replicated"},
      {"half of the sequence numbers used", 1,
       [](Situation& s) { s.shard.commit_version = make_version(kFirstEpoch, kMaxVersionSequence / 2 + 1); },
       "propose 1 2 3 replicated"},
      {"a holder has not answered", 1, [](Situation& s) { s.exhaust_sources(); s.shard.has_exhausted_sources = false; },
       ""},
      {"no holder has the data", 1, [](Situation& s) { s.exhaust_sources(); },
       "propose 1 4 5 lost"},
      {"a holder has returned", 1, [](Situation& s) { s.record_loss(false); s.shard.has_exhausted_sources = false; },
       "propose 1 4 5"},
      {"salvage in progress", 1, [](Situation& s) { s.record_loss(true); s.shard.has_exhausted_sources = false; },
       ""},
      {"salvage finished", 1, [](Situation& s) { s.record_loss(true); s.set_complete({1}); },
       "propose 1 4 5 lost"},
      {"a backup copies the salvage", 1, [](Situation& s) { s.record_salvage(); s.set_complete({1, 4}); },
       ""},
      {"both have copied it", 1, [](Situation& s) { s.record_salvage(); s.set_complete({1, 4, 5}); },
       "propose 1 4 5"},
      {"recent intent", 1, [](Situation& s) { s.store_intent(0s); },
       "wait"},
      {"abandoned intent", 1, [](Situation& s) { s.store_intent(1s); },
       "propose 1 2 3 replicated"},
      {"awaited member is silent", 1, [](Situation& s) { s.await_third_member(5s); s.set_responsive({1, 2, 4, 5}); },
       "delay backfill"},
      {"awaited member has returned", 1, [](Situation& s) { s.await_third_member(5s); },
       "keep 1 2, ask 3; delay backfill"},
      {"awaited member has exited", 1, [](Situation& s) { s.await_third_member(5s); s.set_exited({3}); },
       "end wait"},
      {"backfill delay is over", 1, [](Situation& s) { s.await_third_member(30s); },
       "end wait"},
  });
}

TEST(RecordPlannerTest, OwnerAwaitsASlowMember) {
  check_plans({
      {"slow backup of a large shard", 1,
       [](Situation& s) { s.shard.byte_count = 64 << 20; s.set_slow(3); s.propose_move(3, 0); s.store_intent(0s); s.shard.slow_holders.nodes = to_set({3}); },
       "wait; keep 1 2, ask 4 5; delay backfill"},
      {"slow owner of a large shard", 2,
       [](Situation& s) { s.shard.byte_count = 64 << 20; s.set_slow(1); s.propose_move(1, 0); },
       "keep 2 3, ask 4 5"},
      {"it is still slow", 1, [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); },
       "delay backfill"},
      {"it is still weak", 1, [](Situation& s) { s.await_slow_member(CapacityLevel::kWeak); },
       "delay backfill"},
      {"it is only strained", 1, [](Situation& s) { s.await_slow_member(CapacityLevel::kStrained); },
       "keep 1 2, ask 3; delay backfill"},
      {"it is still slow, and so is a second member", 1,
       [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); s.set_slow(2); },
       ""},
      {"that member leaves", 1,
       [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); s.set_slow(2); s.propose_move(2, 0); },
       "keep 1 4, ask 5"},
      {"it stays until the joiner has a checkpoint", 1,
       [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); s.set_slow(2); s.propose_move(2, 0); s.shard.pending_members = to_set({4}); },
       ""},
      {"it stays beside a slow owner", 1,
       [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); s.set_slow(1); s.set_slow(2); s.propose_move(2, 0); },
       ""},
      {"no member is complete", 4,
       [](Situation& s) { s.await_slow_member(CapacityLevel::kSlow); s.change_members({4, 5, 6}); s.set_complete({}); s.set_exited({1, 2}); },
       "keep 4 6, ask 3"},
      {"it is weak, and a second slow member cannot leave", 1,
       [](Situation& s) {
         s.shard.pending_members = to_set({4});
         s.await_slow_member(CapacityLevel::kWeak);
         CapacityLevels levels = make_levels({2});
         levels.raise_level(NodeId{3}, CapacityLevel::kWeak);
         s.context.health.record_cluster_health(NodeId{5}, {levels});
       },
       "keep 1 2, ask 3; delay backfill"},
  });
}

TEST(RecordPlannerTest, OwnerAwaitsARestartingMember) {
  constexpr NodeState kSaved = NodeState::kStoppedWithSavedState;
  check_plans({
      {"restarting backup", 1, [](Situation& s) { s.announce_restart(3, NodeState::kDraining); },
       "keep 1 2, ask 4 5; substitute; await 3"},
      {"both backups restart", 1,
       [](Situation& s) { s.announce_restart(2, NodeState::kDraining); s.announce_restart(3, NodeState::kDraining); },
       "keep 1, ask 4 5"},
      {"it has stopped", 1, [](Situation& s) { s.await_third_member(299s); s.announce_restart(3, kSaved); },
       "delay backfill"},
      {"it stays away", 1, [](Situation& s) { s.await_third_member(300s); s.announce_restart(3, kSaved); },
       ""},
      {"another owner has replaced it", 1,
       [](Situation& s) { s.await_third_member(0s); s.shard.awaited_replica.reset(); s.announce_restart(3, kSaved); },
       "await 3; delay backfill"},
      {"another member drains", 1,
       [](Situation& s) { s.await_third_member(1s); s.announce_restart(3, kSaved); s.set_draining(2); },
       ""},
      {"its successor has the replica", 1,
       [](Situation& s) { s.await_third_member(60s); s.register_successor(3, 6, {3}); s.set_responsive({1, 2, 4, 6}); },
       "keep 1 2, ask 6; delay backfill"},
      {"its successor has just registered", 1,
       [](Situation& s) { s.await_third_member(60s); s.register_successor(3, 6, {3}); },
       "delay backfill"},
      {"its successor is empty", 1, [](Situation& s) { s.await_third_member(1s); s.register_successor(3, 6, {}); },
       "end wait"},
  });
}

TEST(RecordPlannerTest, OwnerMovesOnlyCompleteShards) {
  check_plans({
      {"draining backup", 1, [](Situation& s) { s.set_draining(3); },
       "keep 1 2, ask 4 5"},
      {"draining backup, incomplete shard", 1, [](Situation& s) { s.set_draining(3); s.set_complete({1, 3}); },
       ""},
      {"draining spare", 1, [](Situation& s) { s.set_draining(5); },
       ""},
      {"draining owner", 1, [](Situation& s) { s.set_draining(2); s.set_draining(1); },
       "propose 3 2 1 replicated"},
      {"draining owner with a slow first backup", 1, [](Situation& s) { s.set_slow(2); s.set_draining(1); },
       "propose 3 2 1 replicated"},
      {"draining owner with a slow second backup", 1, [](Situation& s) { s.set_slow(3); s.set_draining(1); },
       "propose 2 1 3 replicated"},
      {"move of a backup", 1, [](Situation& s) { s.propose_move(2, 5); },
       "keep 1 3, ask 5"},
      {"handover", 1, [](Situation& s) { s.propose_move(1, 2); s.shard.can_release_term = true; },
       "propose 2 1 3 replicated"},
      {"slow owner", 3, [](Situation& s) { s.set_slow(1); s.propose_move(1, 0); },
       "keep 3 2, ask 4 5"},
      {"slow owner without a spare", 3, [](Situation& s) { s.set_slow(1); s.propose_move(1, 0); s.shard.change_age = 1s; },
       "propose 3 2 1 replicated"},
      {"slow owner with a suspected backup", 3,
       [](Situation& s) { s.set_slow(1); s.propose_move(1, 0); s.suspect({2}); s.set_exited({2}); },
       "keep 3 1, ask 4 5; else two members"},
      {"slow owner with a suspected backup, after the search for a spare", 3,
       [](Situation& s) { s.set_slow(1); s.propose_move(1, 0); s.suspect({2}); s.set_exited({2}); s.shard.change_age = 1s; },
       "keep 3 1, ask 4 5; else two members"},
      {"slow owner, on the slow backup", 2, [](Situation& s) { s.set_slow(1); s.set_slow(2); s.propose_move(1, 0); },
       ""},
      {"slow owner, on the other backup", 3, [](Situation& s) { s.set_slow(1); s.set_slow(2); s.propose_move(1, 0); },
       "keep 3 2, ask 4 5"},
      {"three slow members", 3, [](Situation& s) { s.set_slow(1); s.set_slow(2); s.set_slow(3); s.propose_move(1, 0); },
       "keep 3 2, ask 4 5"},
      {"slow owner with the only replica", 3, [](Situation& s) { s.set_complete({1}); s.propose_move(1, 0); },
       ""},
      {"slow owner with slow backups", 3, [](Situation& s) { s.set_slow(2); s.set_slow(3); s.propose_move(1, 0); },
       ""},
      {"handover that a reader cannot confirm", 1, [](Situation& s) { s.propose_move(1, 2); },
       ""},
  });
}
// clang-format on

}  // namespace
}  // namespace coblob::protocol
