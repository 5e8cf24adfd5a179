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

TEST(PlacementTest, Conflicts) {
  const struct {
    const char* name;
    uint32_t node_count, domain_count, candidate;
    Numbers members;
    PlacementConflicts expected;
  } cases[] = {
      {"small clusters have no neighbors", 7, 7, 1, {2, 3}, {0, 0}},
      {"same domain", 6, 3, 1, {4, 2}, {1, 0}},
      {"both neighbors", 16, 1, 5, {4, 6}, {2, 2}},
      {"the order is a cycle", 16, 1, 1, {16, 8}, {2, 1}},
      {"the distance grows with the cluster", 80, 1, 1, {10, 11}, {2, 1}},
      {"unknown member", 16, 1, 1, {99}, {0, 0}},
  };
  for (const auto& row : cases) {
    const ClusterMap map = make_map(row.node_count, row.domain_count);
    EXPECT_EQ(get_placement_conflicts(map, NodeId{row.candidate}, to_nodes(row.members)), row.expected) << row.name;
  }
}

TEST(PlacementTest, SpareForMembersOneAndTwo) {
  const struct {
    const char* name;
    uint32_t node_count, domain_count;
    Numbers all_members;  // Three for each shard. The spare is for the first shard.
    Numbers candidates;
    uint32_t expected;
  } cases[] = {
      {"another domain", 7, 3, {1, 2, 3}, {4, 5, 6, 7}, 6},
      {"a node that has the data", 7, 7, {1, 2, 7}, {3, 4, 5, 6, 7}, 7},
      {"the domain counts more than the data", 7, 3, {1, 2, 7}, {6, 7}, 6},
      {"no neighbor", 16, 1, {1, 2, 8}, {3, 9, 16}, 9},
      {"a load below the mean", 6, 6, {1, 2, 3, 4, 6, 1, 4, 6, 2, 4, 6, 3, 4, 6, 3}, {4, 5, 6}, 5},
      {"the only candidate", 4, 1, {1, 2, 3}, {4}, 4},
  };
  for (const auto& row : cases) {
    ClusterMap map = make_map(row.node_count, row.domain_count);
    add_shards(map, to_nodes(row.all_members));
    EXPECT_EQ(choose_spare(map, kShard, to_nodes({1, 2}), to_set(row.candidates)), row.expected) << row.name;
  }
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
    for (const NodeId failed_node : map.get_lease_tree_members()) {
      std::map<NodeId, NodeSet> spares_by_member;
      std::map<NodeId, uint32_t> new_replica_counts;
      for (const auto& [shard, revision, record] : map.get_shards()) {
        std::vector<NodeId> members = record.get_nodes();
        if (std::erase(members, failed_node) == 0) continue;
        const NodeId spare = choose_spare(map, shard, members, map.get_roster() - NodeSet(record.get_nodes()));
        ASSERT_EQ(get_placement_conflicts(map, spare, members), get_placement_conflicts(map, failed_node, members));
        ASSERT_LE(++new_replica_counts[spare], 3 * row.shards_per_node / 4) << "a quarter of the failed replicas";
        for (const NodeId member : members) spares_by_member[member].insert(spare);
      }
      for (const auto& [member, spares] : spares_by_member) ASSERT_LE(spares.size(), 8);
    }
  }
}

}  // namespace
}  // namespace coblob::protocol
