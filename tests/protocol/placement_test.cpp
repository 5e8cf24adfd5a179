#include "protocol/cluster/placement.h"

#include <set>

#include "test_context.h"

namespace coblob::protocol {
namespace {

ClusterMap make_map(uint32_t node_count, uint32_t domain_count) {
  ClusterMap map;
  map.set_shard_listener([](ShardId, const ShardRecord&) {});
  map.apply_nodes(make_node_records(node_count, domain_count));
  return map;
}

void add_shards(ClusterMap& map, const std::vector<NodeId>& members) {
  map.apply_cluster({1, {.shard_count = static_cast<uint32_t>(members.size() / kReplicaCount)}, members});
}

TEST(PlacementTest, InitialMembersAreEvenAndInDistinctDomains) {
  const struct {
    uint32_t node_count, domain_count, shard_count;
    size_t domains_per_shard, max_peer_count;
    int max_replica_spread;  // Between the fullest and the emptiest node.
  } cases[] = {
      {3, 3, 64, 3, 2, 0},      {4, 4, 64, 3, 3, 0},     {5, 1, 64, 1, 4, 1},
      {6, 2, 60, 2, 5, 2},      {9, 9, 63, 3, 4, 0},     {12, 3, 72, 3, 11, 4},
      {100, 100, 800, 3, 4, 0}, {100, 10, 800, 3, 4, 0}, {1000, 1, 1000, 1, 4, 0},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(absl::StrCat(row.node_count, " nodes in ", row.domain_count, " domains"));
    ClusterMap map = make_map(row.node_count, row.domain_count);
    add_shards(map, place_initial_members(map, row.shard_count));
    ASSERT_EQ(map.get_shards().size(), row.shard_count);
    std::map<NodeId, NodeSet> fellow_members;
    for (const ShardUpdate& update : map.get_shards()) {
      ASSERT_TRUE(update.record.is_fully_replicated());
      std::set<std::string> domains;
      for (const NodeId node : update.record.get_nodes()) {
        domains.insert(map.find_node(node)->failure_domain);
        fellow_members[node] |= NodeSet(update.record.get_nodes());
      }
      EXPECT_EQ(domains.size(), row.domains_per_shard);
    }
    std::set<int> owned_counts;
    std::set<int> replica_counts;
    for (const NodeId node : map.get_lease_tree_members()) {
      owned_counts.insert(map.get_load(node).owned_shard_count);
      replica_counts.insert(map.get_load(node).replica_count);
      EXPECT_LE(fellow_members[node].size() - 1, row.max_peer_count);
    }
    EXPECT_LE(*owned_counts.rbegin() - *owned_counts.begin(), 1);
    EXPECT_LE(*replica_counts.rbegin() - *replica_counts.begin(), row.max_replica_spread);
  }
}

// The members 1 and 2 need a third. Node N is in domain N % domain_count, and by default half full.
struct MemberCase {
  const char* name = "";
  uint32_t node_count = 0, domain_count = 0;
  Numbers candidates;
  uint32_t expected = 0;  // 0 if no node may be chosen.
  std::map<uint32_t, uint64_t> used_bytes;
  std::map<uint32_t, uint64_t> limit_bytes;
  Numbers members = {1, 2};
  Numbers alternatives, slow_nodes, data_sources, reserved_nodes;
  std::map<NodeId, MemoryFit> known_fits;
  std::map<uint32_t, int> replica_counts;
  uint64_t shard_bytes = 100;
};

constexpr uint64_t kLimitBytes = 10'000;
constexpr int kReplicasPerNode = 24;

PlacementTable make_table(const MemberCase& row) {
  const auto get_value = [](const auto& values, uint32_t node, auto default_value) {
    return values.contains(node) ? values.at(node) : default_value;
  };
  const ClusterMap map = make_map(row.node_count, row.domain_count);
  MemoryTable memory;
  size_t replica_count = 0;
  for (NodeId node{1}; node <= row.node_count; ++node) {
    replica_count += get_value(row.replica_counts, node, kReplicasPerNode);
    const uint64_t limit_bytes = get_value(row.limit_bytes, node, kLimitBytes);
    memory[node] = {node, 1, limit_bytes, get_value(row.used_bytes, node, limit_bytes / 2)};
  }
  PlacementTable table(map, replica_count / kReplicaCount, memory, map.get_roster(), make_levels(row.slow_nodes));
  for (NodeId node{1}; node <= row.node_count; ++node)
    table.get_node(node).load.replica_count = get_value(row.replica_counts, node, kReplicasPerNode);
  return table;
}

MemberRequest make_request(const MemberCase& row, ShardId shard) {
  return {.shard = shard,
          .shard_bytes = row.shard_bytes,
          .members = to_nodes(row.members),
          .candidates = to_set(row.candidates),
          .alternatives = to_set(row.alternatives),
          .known_fits = row.known_fits,
          .reserved_nodes = to_set(row.reserved_nodes),
          .data_sources = to_set(row.data_sources)};
}

// Each shard ranks equal nodes differently, so no case passes by chance.
constexpr uint32_t kCheckedShardCount = 16;

TEST(PlacementTest, ChoiceOfAMember) {
  const MemberCase cases[] = {
      {"the only candidate", 4, 1, {4}, 4},
      {"a third domain", 7, 3, {4, 5, 6, 7}, 6},
      {"no neighbor", 16, 1, {3, 9, 16}, 9},
      {"the distance grows with the cluster", 80, 1, {11, 12}, 12},
      {.name = "a member that has ended",
       .node_count = 6,
       .domain_count = 3,
       .candidates = {4, 5},
       .expected = 5,
       .members = {1, 99}},
      {.name = "the order of neighbors is a cycle",
       .node_count = 16,
       .domain_count = 1,
       .candidates = {9, 16},
       .expected = 9},
      {.name = "a node that has the data",
       .node_count = 7,
       .domain_count = 7,
       .candidates = {3, 4, 7},
       .expected = 7,
       .data_sources = {7}},
      {.name = "the domain before the data",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {6, 7},
       .expected = 6,
       .data_sources = {7}},
      {.name = "a reservation before a third domain",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {6, 7},
       .expected = 7,
       .reserved_nodes = {7}},
      {.name = "at most its share of replicas",
       .node_count = 6,
       .domain_count = 6,
       .candidates = {4, 5},
       .expected = 5,
       .replica_counts = {{4, 26}}},
      {.name = "shares follow the memory",
       .node_count = 6,
       .domain_count = 6,
       .candidates = {4, 5},
       .expected = 4,
       .limit_bytes = {{4, 2 * kLimitBytes}},
       .replica_counts = {{4, 30}}},
      {.name = "ample before tight memory",
       .node_count = 6,
       .domain_count = 6,
       .candidates = {4, 5},
       .expected = 5,
       .used_bytes = {{4, 8500}}},
      {.name = "a third domain with tight memory",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {6, 7},
       .expected = 6,
       .used_bytes = {{6, 9000}}},
      {.name = "no third domain that becomes full",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {6, 7},
       .expected = 7,
       .used_bytes = {{6, 9800}}},
      {.name = "no slow node for a third domain",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {6, 7},
       .expected = 7,
       .slow_nodes = {6}},
      {.name = "a slow node for the second domain",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5, 6},
       .expected = 6,
       .members = {1, 3},
       .slow_nodes = {6}},
      {.name = "the last bytes of the second domain",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5, 6},
       .expected = 6,
       .used_bytes = {{6, 9900}},
       .members = {1, 3}},
      {.name = "the second domain before a reservation",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5, 6},
       .expected = 6,
       .members = {1, 3},
       .reserved_nodes = {5}},
      {.name = "one domain if the second has no room",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5, 6},
       .expected = 5,
       .used_bytes = {{6, 9901}},
       .members = {1, 3}},
      {.name = "none while the second domain may answer",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5},
       .expected = 0,
       .members = {1, 3},
       .alternatives = {6}},
      {.name = "one domain after the second has refused",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5},
       .expected = 5,
       .members = {1, 3},
       .alternatives = {6},
       .known_fits = {{NodeId{6}, MemoryFit::kNone}}},
      {.name = "no wait for a third domain",
       .node_count = 7,
       .domain_count = 3,
       .candidates = {7},
       .expected = 7,
       .alternatives = {6}},
      {.name = "none while a node with room may answer",
       .node_count = 6,
       .domain_count = 6,
       .candidates = {4},
       .expected = 0,
       .used_bytes = {{4, kLimitBytes}},
       .alternatives = {5}},
      {.name = "the smaller excess if none has room",
       .node_count = 6,
       .domain_count = 6,
       .candidates = {4, 5},
       .expected = 5,
       .used_bytes = {{4, 11'200}, {5, kLimitBytes}}},
      {.name = "no node without memory for an empty shard",
       .node_count = 6,
       .domain_count = 2,
       .candidates = {5, 6},
       .expected = 5,
       .limit_bytes = {{6, 1}},
       .members = {1, 3},
       .replica_counts = {{6, 0}},
       .shard_bytes = 0},
      {.name = "no fourth member",
       .node_count = 4,
       .domain_count = 4,
       .candidates = {4},
       .expected = 0,
       .members = {1, 2, 3}},
  };
  for (const MemberCase& row : cases) {
    for (ShardId shard{}; shard < kCheckedShardCount; ++shard) {
      EXPECT_EQ(choose_member(make_table(row), make_request(row, shard)).value_or(MemberChoice()).node, row.expected)
          << row.name;
    }
  }
}

TEST(PlacementTest, ChoiceOfAMove) {
  using enum MemoryFit;
  const struct {
    uint32_t source;
    MemoryFit expected_fit;
    MemberCase row;
  } cases[] = {
      {3, kNone, {"even counts", 6, 6, {4, 5, 6}, 0}},
      {3,
       kNone,
       {.name = "a difference of one",
        .node_count = 6,
        .domain_count = 6,
        .candidates = {4},
        .replica_counts = {{4, 23}}}},
      {3,
       kAmple,
       {.name = "the emptiest node",
        .node_count = 6,
        .domain_count = 6,
        .candidates = {4, 5},
        .expected = 5,
        .replica_counts = {{4, 22}, {5, 21}}}},
      {3,
       kAmple,
       {.name = "a node with more memory",
        .node_count = 6,
        .domain_count = 6,
        .candidates = {4, 5},
        .expected = 5,
        .limit_bytes = {{5, 2 * kLimitBytes}}}},
      {3,
       kNone,
       {.name = "no balance that fills a node",
        .node_count = 6,
        .domain_count = 6,
        .candidates = {4},
        .used_bytes = {{4, 9000}},
        .replica_counts = {{4, 20}}}},
      {3,
       kAmple,
       {.name = "balance keeps the domains",
        .node_count = 6,
        .domain_count = 3,
        .candidates = {4, 6},
        .expected = 6,
        .replica_counts = {{4, 0}, {6, 22}}}},
      {4,
       kTight,
       {.name = "a third domain, whatever the counts",
        .node_count = 6,
        .domain_count = 3,
        .candidates = {5, 6},
        .expected = 6,
        .replica_counts = {{6, 40}}}},
      {5,
       kFull,
       {.name = "a second domain, whatever the headroom",
        .node_count = 6,
        .domain_count = 2,
        .candidates = {6},
        .expected = 6,
        .used_bytes = {{6, 9950}},
        .members = {1, 3}}},
      {3,
       kTight,
       {.name = "a nearly full node gives up the third domain",
        .node_count = 6,
        .domain_count = 3,
        .candidates = {4},
        .expected = 4,
        .used_bytes = {{3, 9900}}}},
      {3,
       kTight,
       {.name = "unless its domain has room",
        .node_count = 6,
        .domain_count = 3,
        .candidates = {4, 6},
        .expected = 6,
        .used_bytes = {{3, 9900}}}},
      {2,
       kNone,
       {.name = "a nearly full node keeps the second domain",
        .node_count = 6,
        .domain_count = 2,
        .candidates = {5},
        .used_bytes = {{2, 9900}},
        .members = {1, 3}}},
      {2,
       kTight,
       {.name = "a node without memory keeps nothing",
        .node_count = 6,
        .domain_count = 2,
        .candidates = {5},
        .expected = 5,
        .limit_bytes = {{2, 1}},
        .members = {1, 3}}},
      {2,
       kAmple,
       {.name = "neighbors",
        .node_count = 16,
        .domain_count = 1,
        .candidates = {5, 16},
        .expected = 5,
        .members = {1, 9}}},
  };
  for (const auto& [source, expected_fit, row] : cases) {
    const PlacementTable table = make_table(row);
    for (ShardId shard{}; shard < kCheckedShardCount; ++shard) {
      const MemberChoice choice =
          choose_move(table, NodeId{source}, make_request(row, shard)).value_or(MemberChoice{kNoNode, kNone});
      EXPECT_EQ(choice.node, row.expected) << row.name;
      EXPECT_EQ(choice.fit, expected_fit) << row.name;
    }
    if (row.expected == 0) continue;
    EXPECT_TRUE(may_need_move(table, *table.find_node(NodeId{source}), to_nodes(row.members),
                              *table.find_node(NodeId{row.expected})))
        << row.name;
  }
}

NodeId choose_spare(const ClusterMap& map, ShardId shard, const std::vector<NodeId>& members,
                    const NodeSet& candidates) {
  const PlacementTable table(map, map.get_shards().size(), {}, map.get_roster(), {});
  return choose_member(table, {.shard = shard, .members = members, .candidates = candidates})
      .value_or(MemberChoice())
      .node;
}

TEST(PlacementTest, ConcurrentFailoversChooseDifferentSpares) {
  ClusterMap map = make_map(7, 7);
  Numbers members;
  for (int shard = 0; shard < 64; ++shard) members.insert(members.end(), {1, 2, 3});
  add_shards(map, to_nodes(members));
  NodeSet spares;
  for (ShardId shard{}; shard < 64; ++shard)
    spares.insert(choose_spare(map, shard, to_nodes({1, 2}), to_set({4, 5, 6, 7})));
  EXPECT_EQ(to_numbers(spares), (Numbers{4, 5, 6, 7}));
}

// A failed node had three pairs of fellow members, and two nodes are in two of these pairs.
TEST(PlacementTest, FailoverInALargeClusterAddsFewPeersAndSpreadsTheReplicas) {
  const struct {
    uint32_t node_count, domain_count, shards_per_node;
  } cases[] = {{32, 32, 8}, {100, 100, 8}, {100, 10, 8}, {100, 1, 40}};
  for (const auto& row : cases) {
    SCOPED_TRACE(absl::StrCat(row.node_count, " nodes in ", row.domain_count, " domains"));
    ClusterMap map = make_map(row.node_count, row.domain_count);
    add_shards(map, place_initial_members(map, row.shards_per_node * row.node_count));
    const PlacementTable table(map, map.get_shards().size(), {}, {}, {});
    for (const NodeId failed_node : map.get_lease_tree_members()) {
      std::map<NodeId, NodeSet> spares_by_member;
      std::map<NodeId, uint32_t> new_replica_counts;
      for (const auto& [shard, revision, record] : map.get_shards()) {
        std::vector<NodeId> members = record.get_nodes();
        if (std::erase(members, failed_node) == 0) continue;
        const NodeId spare = choose_spare(map, shard, members, map.get_roster() - NodeSet(record.get_nodes()));
        for (const NodeId member : members) {
          ASSERT_FALSE(table.are_neighbors(*table.find_node(spare), *table.find_node(member)));
          ASSERT_TRUE(row.domain_count == 1 || spare % row.domain_count != member % row.domain_count);
        }
        ASSERT_LE(++new_replica_counts[spare], 3 * row.shards_per_node / 4) << "a quarter of the failed replicas";
        for (const NodeId member : members) spares_by_member[member].insert(spare);
      }
      for (const auto& [member, spares] : spares_by_member) ASSERT_LE(spares.size(), 8);
    }
  }
}

}  // namespace
}  // namespace coblob::protocol
