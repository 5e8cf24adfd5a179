#include "protocol/cluster/move_planner.h"

#include <set>

#include "test_context.h"

namespace coblob::protocol {
namespace {

// A cluster with the initial placement, in which each planned move takes effect at once.
class PlannedCluster {
 public:
  PlannedCluster(uint32_t node_count, uint32_t shard_count, const Numbers& members = {}) {
    map_.set_shard_listener([](ShardId, const ShardRecord&) {});
    map_.apply_nodes(make_node_records(node_count, node_count));
    map_.apply_cluster({1,
                        {.shard_count = shard_count},
                        members.empty() ? place_initial_members(map_, shard_count) : to_nodes(members)});
  }

  Moves make_plan(const Moves& pending_moves = {}) {
    MemoryTable memory;
    CapacityLevels levels;
    MoveRequest request{map_.get_shards(), shard_weights, pending_moves};
    for (const NodeId node : map_.get_name_order()) {
      memory[node] = {node, 1, 1'000'000};
      const auto level = static_cast<CapacityLevel>(static_cast<int>(scores[node]));
      levels.raise_level(node, level);
      if (level != CapacityLevel::kSlow)
        request.allowances[node] = level == CapacityLevel::kFull ? Allowance{4, 1} : Allowance{};
    }
    PlacementTable table(map_, map_.get_shards().size(), memory, map_.get_roster(), levels);
    for (const NodeId node : map_.get_name_order()) {
      table.get_node(node).score = scores[node];
      table.get_node(node).round_trip = round_trips[node];
    }
    request.first_shard = hash_node(kNoNode, ++plan_count_) % request.shards.size();
    last_table_ = table;
    return plan_moves(std::move(table), std::move(request));
  }

  // Returns the number of copied replicas.
  size_t apply_all_plans() {
    size_t copy_count = 0;
    for (int count = 0; count < 100; ++count) {
      const Moves moves = make_plan();
      if (moves.empty()) return copy_count;
      for (auto [shard, move] : moves) {
        std::vector<NodeId> nodes = map_.get_record(shard).get_nodes();
        if (move.kind == MoveKind::kSuccession || move.kind == MoveKind::kHandover) {
          std::swap(nodes.front(), *std::ranges::find(nodes, move.to));
        } else {
          std::erase(nodes, move.from);
          const MemberRequest request{shard, 0, nodes, map_.get_roster() - NodeSet({move.from})};
          nodes.push_back(move.to != kNoNode ? move.to
                                             : choose_member(*last_table_, request).value_or(MemberChoice()).node);
          ++copy_count;
        }
        change_members(shard, nodes, /*is_complete=*/true);
      }
    }
    ADD_FAILURE() << "the moves did not end within 100 plans";
    return copy_count;
  }

  void change_members(ShardId shard, const std::vector<NodeId>& nodes, bool is_complete) {
    ShardRecord record = map_.get_record(shard).make_successor(nodes);
    if (is_complete) record.clear_history();
    map_.apply_shard({shard, 0, record});
  }

  NodeLoad get_load(uint32_t node) const { return map_.get_load(NodeId{node}); }
  size_t count_heartbeat_pairs() const {
    std::set<std::pair<NodeId, NodeId>> pairs;
    for (const ShardUpdate& update : map_.get_shards()) {
      const std::vector<NodeId> nodes = update.record.get_nodes();
      for (size_t index = 0; index < nodes.size(); ++index)
        pairs.insert(std::minmax(nodes[index], nodes[(index + 1) % nodes.size()]));
    }
    return pairs.size();
  }

  std::map<uint32_t, double> scores;  // The integer part is the level.
  std::map<uint32_t, Duration> round_trips;
  std::map<ShardId, double> shard_weights;

 private:
  ClusterMap map_;
  std::optional<PlacementTable> last_table_;
  uint64_t plan_count_ = 0;
};

std::string describe_move(const Moves& moves, ShardId shard) {
  if (!moves.contains(shard)) return "";
  const Move& move = moves.at(shard);
  constexpr std::array kNames{"succession", "replacement", "handover", "copy"};
  return absl::StrCat(kNames.at(static_cast<size_t>(move.kind)), " ", uint32_t{move.from}, " ", uint32_t{move.to});
}

TEST(MovePlannerTest, ReliefOfOneShard) {
  // Each node owns one shard, and has the next two nodes as its backups.
  const Numbers members{1, 2, 3, 2, 3, 4, 3, 4, 5, 4, 5, 6, 5, 6, 1, 6, 1, 2};
  const struct {
    const char* name;
    std::map<uint32_t, double> scores;
    const char* expected_move;  // Of shard 0.
    std::map<uint32_t, Duration> round_trips;
    std::map<ShardId, double> shard_weights;
    Numbers members_with_joiner;
    Moves pending_moves;
  } cases[] = {
      {"full capacity", {}, ""},
      {"a weak backup keeps its replica", {{2, 2}}, ""},
      {"so do two", {{2, 2}, {3, 2}}, ""},
      {"unless the shard is heavy", {{3, 2}}, "replacement 3 0", {}, {{kShard, 5}}},
      {"a slow backup", {{2, 2}, {3, 3}}, "replacement 3 0"},
      {"the successor with the lower score", {{1, 2}, {2, 0.5}}, "succession 1 3"},
      {"the successor without a heavy shard", {{1, 2}, {2, 0.5}}, "succession 1 2", {}, {{ShardId{2}, 3}}},
      {"a loaded successor before a copy", {{1, 2}, {2, 2}, {3, 1.9}}, "succession 1 3", {}, {{ShardId{2}, 3}}},
      {"the ownership before a slow backup", {{1, 2}, {2, 3}}, "succession 1 3"},
      {"three weak members", {{1, 2}, {2, 2}, {3, 2}}, "replacement 2 0"},
      {"a weak successor of a slow owner", {{1, 3}, {2, 3}, {3, 2}}, "succession 1 3"},
      {"the least late of three slow members",
       {{1, 3}, {2, 3}, {3, 3}},
       "succession 1 3",
       {{1, 700ms}, {2, 500ms}, {3, 200ms}}},
      {"similar round trips", {{1, 3}, {2, 3}, {3, 3}}, "replacement 2 0", {{1, 400ms}, {2, 300ms}, {3, 200ms}}},
      {"no handover that would wait for a late backup", {{1, 2}, {2, 1}}, "", {{2, 700ms}}},
      {"a weak one is replaced first", {{1, 2}, {2, 2}}, "replacement 2 0", {{2, 700ms}}},
      {"a complete successor before a joiner", {{1, 3}, {2, 2}}, "succession 1 2", {}, {}, {1, 2, 4}},
      {"otherwise the joiner", {{1, 3}, {2, 3}}, "succession 1 4", {}, {}, {1, 2, 4}},
      {.name = "a pending successor stays",
       .scores = {{1, 2}, {2, 0.5}},
       .expected_move = "succession 1 2",
       .pending_moves = {{kShard, {MoveKind::kSuccession, NodeId{1}, NodeId{2}}}}},
      {.name = "unless it has become weak",
       .scores = {{1, 2}, {2, 2}},
       .expected_move = "succession 1 3",
       .pending_moves = {{kShard, {MoveKind::kSuccession, NodeId{1}, NodeId{2}}}}},
  };
  for (const auto& row : cases) {
    PlannedCluster cluster(6, 6, members);
    cluster.scores = row.scores;
    cluster.round_trips = row.round_trips;
    cluster.shard_weights = row.shard_weights;
    if (!row.members_with_joiner.empty())
      cluster.change_members(kShard, to_nodes(row.members_with_joiner), /*is_complete=*/false);
    EXPECT_EQ(describe_move(cluster.make_plan(row.pending_moves), kShard), row.expected_move) << row.name;
  }
}

TEST(MovePlannerTest, OwnershipFollowsCapacityAndLoad) {
  const struct {
    const char* name;
    double score;   // Of node 40.
    double weight;  // Of shard 0, which node 40 owns at first.
    bool has_weak_node;
    int min_owned_count, max_owned_count;
  } cases[] = {
      {"no node is weak", 1.9, 10, false, 8, 8},
      {"full capacity", 0.5, 1, true, 8, 8},
      {"nearly weak", 1.9, 1, true, 3, 5},
      {"weak", 2, 1, true, 0, 0},
      {"a heavy shard that causes no backlog", 0, 10, true, 8, 8},
      {"a heavy shard stays, and the others go", 0.5, 10, true, 1, 5},
      {"a strained node gives up its heavy shard first", 1.2, 3, true, 7, 7},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    PlannedCluster cluster(40, 320);
    cluster.scores = {{40, row.score}, {20, row.has_weak_node ? 2 : 0}};
    cluster.shard_weights[kShard] = row.weight;
    EXPECT_EQ(cluster.apply_all_plans(), 0);
    EXPECT_THAT(cluster.get_load(40).owned_shard_count,
                testing::AllOf(testing::Ge(row.min_owned_count), testing::Le(row.max_owned_count)));
    for (uint32_t node = 1; node < 40; ++node) EXPECT_LE(cluster.get_load(node).owned_shard_count, 12) << node;
  }
}

TEST(MovePlannerTest, PendingMovesLeaveTheBudgetToOthers) {
  PlannedCluster cluster(40, 320);
  for (const uint32_t node : {1, 5, 9, 13}) cluster.scores[node] = 2;
  const auto count_successions = [](const Moves& moves) {
    return std::ranges::count(moves, MoveKind::kSuccession, [](const auto& entry) { return entry.second.kind; });
  };
  const Moves first_moves = cluster.make_plan();
  EXPECT_EQ(count_successions(first_moves), 10);
  EXPECT_EQ(count_successions(cluster.make_plan(first_moves)), 20);
}

TEST(MovePlannerTest, ReturningNodeEndsMostHeartbeatPairsOfItsRepair) {
  for (const uint32_t node_count : {40, 64, 100}) {
    SCOPED_TRACE(absl::StrCat(node_count, " nodes"));
    PlannedCluster cluster(node_count, 8 * node_count);
    for (const uint32_t node : {1, 7, 12}) {
      const size_t initial_pair_count = cluster.count_heartbeat_pairs();
      cluster.scores[node] = 3;
      cluster.apply_all_plans();
      EXPECT_EQ(cluster.get_load(node).replica_count, 0);
      EXPECT_GT(cluster.count_heartbeat_pairs(), initial_pair_count + 12);
      cluster.scores[node] = 0;
      EXPECT_EQ(cluster.apply_all_plans(), 24);
      EXPECT_LE(cluster.count_heartbeat_pairs(), initial_pair_count + 8);
    }
  }
}

}  // namespace
}  // namespace coblob::protocol
