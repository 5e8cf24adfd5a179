#include <gtest/gtest.h>

#include <list>
#include <map>
#include <random>

#include "protocol/common/linked_hash_map.h"
#include "protocol/replication/sorted_hash_map.h"

namespace coblob::protocol {
namespace {

// Half of the keys are too long for the inline storage of a SharedKey.
std::string make_map_key(uint64_t number) { return (number % 2 == 0 ? "" : "a/long/prefix/") + std::to_string(number); }

// Calls change_key(key, is_insertion) so that a map grows, shrinks and grows again.
void run_random_changes(const auto& change_key) {
  std::mt19937_64 random(1);
  for (const uint64_t insertion_percentage : {90, 2, 70}) {
    for (int count = 0; count < 60'000; ++count)
      change_key(make_map_key(random() % 12'000), random() % 100 < insertion_percentage);
  }
}

TEST(HashIndexTest, EachChangeMovesAFewBuckets) {
  struct Node {
    Node* next_in_bucket = nullptr;
    uint32_t hash = 0;
  };
  std::vector<Node> nodes(50'000);
  HashIndex<Node> index;
  for (size_t count = 0; count < nodes.size(); ++count) {
    const size_t previous_count = std::max<size_t>(index.get_bucket_count(), 8);
    nodes[count].hash = get_index_hash(uint64_t{count});
    index.insert_node(nodes[count]);
    ASSERT_LE(index.get_bucket_count(), previous_count + 2);
    ASSERT_GT(index.get_bucket_count(), count);
  }
  for (const Node& node : nodes) {
    const auto is_node = [&node](const Node& other) { return &other == &node; };
    const size_t previous_count = index.get_bucket_count();
    ASSERT_EQ(index.find_node(node.hash, is_node), &node);
    index.erase_node(node);
    ASSERT_EQ(index.find_node(node.hash, is_node), nullptr);
    ASSERT_GE(index.get_bucket_count() + 4, previous_count);
  }
  EXPECT_LE(index.get_bucket_count(), 2048);
}

TEST(SortedHashMapTest, MatchesAnOrderedMap) {
  SortedHashMap<int> map;
  std::map<std::string, int> expected;
  run_random_changes([&](const std::string& key, bool is_insertion) {
    const auto* entry = map.find_entry(key);
    ASSERT_EQ(entry != nullptr, expected.contains(key));
    if (is_insertion) {
      ASSERT_EQ(++map.find_or_insert_entry(key)->second, ++expected[key]);
    } else if (expected.erase(key) != 0) {
      map.erase_entry(entry);
    }
  });
  std::vector<std::pair<std::string, int>> entries;
  for (auto next = map.upper_bound("5"); next != map.end(); ++next)
    entries.emplace_back(next->first.get_text(), next->second);
  EXPECT_EQ(entries, decltype(entries)(expected.upper_bound("5"), expected.end()));
  EXPECT_EQ(map.release_entries().size(), expected.size());
  EXPECT_EQ(map.find_entry(expected.begin()->first), nullptr);
}

TEST(LinkedHashMapTest, KeepsTheInsertionOrderAndItsIterators) {
  using Map = LinkedHashMap<std::string, int>;
  Map map;
  std::list<std::string> expected_keys;
  std::map<std::string, std::pair<Map::iterator, std::list<std::string>::iterator>> positions;
  run_random_changes([&](const std::string& key, bool is_insertion) {
    const auto known = positions.find(key);
    ASSERT_TRUE(map.find(key) == (known != positions.end() ? known->second.first : map.end()));
    if (is_insertion) {
      const auto [position, is_new] = map.try_emplace(key);
      ASSERT_EQ(is_new, known == positions.end());
      if (is_new) positions[key] = {position, expected_keys.insert(expected_keys.end(), key)};
    } else if (known != positions.end()) {
      map.erase(known->second.first);
      expected_keys.erase(known->second.second);
      positions.erase(known);
    }
  });
  std::list<std::string> keys;
  for (const auto& [key, value] : std::exchange(map, {})) keys.push_back(key);
  EXPECT_EQ(keys, expected_keys);
  EXPECT_TRUE(map.find(keys.front()) == map.end());
}

TEST(LinkedHashMapTest, VisitsEachEntryInTurnWithBoundedWork) {
  LinkedHashMap<uint64_t, int> map;
  for (uint64_t id = 0; id < 2 * kMaxEntriesPerEvent; ++id) map.try_emplace(id);
  uint64_t expected_id = 0;
  for (const uint64_t call_count : {1, 2}) {
    map.visit_next_entries([&](auto position) {
      EXPECT_EQ(position->first, expected_id++);
      if (position->first % 2 != 0) map.erase(position);
    });
    EXPECT_EQ(expected_id, call_count * kMaxEntriesPerEvent);
  }
  EXPECT_EQ(map.size(), kMaxEntriesPerEvent);
  Reclaimer reclaimer;
  map.try_emplace(1);
  reclaimer.discard_container(std::move(map));
  EXPECT_TRUE(reclaimer.free_next_entries());
  EXPECT_FALSE(reclaimer.free_next_entries());
}

}  // namespace
}  // namespace coblob::protocol
