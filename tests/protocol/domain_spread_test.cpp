// How roots, group leaders, grantors and relays are spread over failure domains.
#include "protocol/coherence/relay_planner.h"
#include "protocol/leases/leader_reservation.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

ClusterMap make_map_with_domains(uint32_t node_count, uint32_t domain_count) {
  ClusterMap map;
  map.apply_nodes(make_node_records(node_count, domain_count));
  return map;
}

// Returns the highest number of nodes in one domain of make_node_records.
size_t count_largest_share(const std::vector<NodeId>& nodes, uint32_t domain_count) {
  std::vector<size_t> counts(domain_count);
  for (const NodeId node : nodes) ++counts[node % domain_count];
  return std::ranges::max(counts);
}

TEST(DomainSpreadTest, FirstRootsAreInDistinctDomains) {
  for (uint32_t domain_count = 2; domain_count <= 6; ++domain_count) {
    const ClusterMap map = make_map_with_domains(39, domain_count);
    const std::vector<NodeId>& order = map.get_domain_ranking().get_order();
    EXPECT_THAT(order, testing::UnorderedElementsAreArray(map.get_grantor_cycle()));
    EXPECT_EQ(count_largest_share({order.begin(), order.begin() + domain_count}, domain_count), 1) << domain_count;
    for (size_t rank = 0; rank < order.size(); ++rank) EXPECT_EQ(map.get_domain_ranking().get_rank(order[rank]), rank);
  }
}

TEST(DomainSpreadTest, GrantorsSurviveTheLossOfAnyDomain) {
  const struct {
    uint32_t domain_count;
    size_t max_share;
    size_t own_domain_count;
  } cases[] = {{1, 4, 4}, {2, 2, 2}, {3, 2, 0}, {4, 2, 0}, {13, 2, 0}};
  for (const auto& row : cases) {
    const ClusterMap map = make_map_with_domains(39, row.domain_count);
    for (const NodeId node : map.get_grantor_cycle()) {
      SCOPED_TRACE(absl::StrCat(row.domain_count, " domains, node ", node));
      const NodeSet grantors = find_grantors(map, node, map.get_roster(), kGrantorCount);
      EXPECT_EQ(grantors.size(), kGrantorCount);
      EXPECT_LE(count_largest_share(grantors.to_vector(), row.domain_count), row.max_share);
      EXPECT_EQ((grantors & map.get_domain_ranking().get_domain_nodes(node)).size(), row.own_domain_count);
      EXPECT_TRUE(find_grantors(map, node, map.get_roster(), kGrantorCount + 2).contains_all(grantors));
    }
  }
}

TEST(DomainSpreadTest, GrantorsOfAReplacedIncarnationAreStillFound) {
  for (NodeRecord record : make_node_records(12, 3)) {
    ClusterMap map = make_map_with_domains(12, 3);
    const NodeId node = std::exchange(record.id, NodeId{13});
    const NodeSet grantors = find_grantors(map, node, map.get_roster(), kGrantorCount);
    map.apply_nodes({record});
    EXPECT_EQ(to_numbers(find_grantors(map, node, map.get_roster(), kGrantorCount)), to_numbers(grantors));
  }
}

TEST(DomainSpreadTest, SilentGrantorIsNotReplacedFromItsFullDomain) {
  const struct {
    uint32_t domain_count;
    Numbers peers;
    Numbers expected_candidates;
  } cases[] = {{3, {1, 2, 4, 5}, {2, 3, 4, 5, 6, 8, 9}},
               {3, {1, 2, 3, 5}, {2, 3, 4, 5, 6, 7, 8, 9}},
               {1, {1, 2, 4, 5}, {2, 3, 4, 5, 6, 7, 8, 9}}};
  for (const auto& row : cases) {
    const ClusterMap map = make_map_with_domains(9, row.domain_count);
    EXPECT_EQ(to_numbers(exclude_failing_domains(map, map.get_roster() - to_set({1}), to_set(row.peers))),
              row.expected_candidates);
  }
}

TEST(DomainSpreadTest, ResponsiveGrantorsPrecedeThoseOfOtherDomains) {
  const ClusterMap map = make_map_with_domains(15, 3);
  const NodeSet& own_domain = map.get_domain_ranking().get_domain_nodes(NodeId{3});
  EXPECT_EQ(to_numbers(find_grantors(map, NodeId{3}, own_domain, kGrantorCount)), Numbers({6, 9, 12, 15}));
}

TEST(DomainSpreadTest, TreesHaveSeparateLeaders) {
  const struct {
    const char* name;
    std::string domains;  // One letter for each node.
    std::vector<Numbers> expected_leaders;
  } cases[] = {
      {"one domain", "aaaaaa", {{1, 4}, {2, 5}, {3, 6}}},
      {"two domains", "abaabb", {{1, 4}, {2, 5, 6}, {3}}},
      {"three domains", "abcbba", {{1, 6}, {2, 4, 5}, {3}}},
      {"a domain for each node", "abcdef", {{1, 4}, {2, 5}, {3, 6}}},
      {"one candidate", "a", {{1}, {}, {}}},
      {"no candidate", "", {{}, {}, {}}},
  };
  for (const auto& row : cases) {
    std::vector<NodeId> nodes;
    for (NodeId node{1}; node <= row.domains.size(); ++node) nodes.push_back(node);
    const DomainRanking ranking(nodes, [&](NodeId node) { return std::string_view(row.domains).substr(node - 1, 1); });
    for (size_t rank = 0; rank < kRootCount; ++rank)
      EXPECT_EQ(to_numbers(reserve_leaders(ranking, nodes, rank)), row.expected_leaders[rank]) << row.name;
  }
}

TEST(DomainSpreadTest, LeadersAreInTheDomainOfTheirRoot) {
  const ClusterMap map = make_map_with_domains(39, 3);
  const DomainRanking& ranking = map.get_domain_ranking();
  for (size_t rank = 0; rank < kRootCount; ++rank) {
    const NodeSet leaders = reserve_leaders(ranking, to_nodes({8, 9, 10, 11, 12, 13}), rank);
    EXPECT_EQ((leaders & ranking.get_domain_nodes(ranking.get_order()[rank])).size(), 2);
  }
}

TEST(DomainSpreadTest, RelaysAreInDistinctDomainsUnlessThoseAreSlower) {
  const std::vector<NodeId> nodes = to_nodes({1, 2, 3, 4, 5});
  const DomainRanking ranking(nodes, [](NodeId node) { return std::string_view("aaabc").substr(node - 1, 1); });
  const struct {
    std::vector<uint16_t> milliseconds;
    Numbers expected_relays;
  } cases[] = {{{8, 8, 8, 8, 8}, {1, 4, 5}}, {{8, 8, 8, 10, 11}, {1, 4, 2}}, {{8, 8, 8, 50, 50}, {1, 2, 3}}};
  for (const auto& row : cases) {
    RelayPlanner planner;
    for (const NodeId node : nodes) planner.record_round_trips({{node, row.milliseconds[node - 1]}}, NodeSet(nodes));
    for (size_t index = 0; index < row.expected_relays.size(); ++index)
      EXPECT_EQ(planner.choose_relay(nodes, 3, index, ranking), NodeId{row.expected_relays[index]});
  }
}

}  // namespace
}  // namespace coblob::protocol
