#include <gtest/gtest.h>

#include "protocol/format/record_format.h"
#include "protocol/policies/quota_ledger.h"
#include "protocol/replication/replica.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

PolicyTable make_policy_table(const std::vector<std::string>& prefixes) {
  PolicyTable table;
  for (const std::string& prefix : prefixes) table = table.make_successor(prefix, Policy()).value();
  return table;
}

TEST(PolicyTableTest, LongestPrefixApplies) {
  const PolicyTable table = make_policy_table({"b", "ab/c", "a", "ab/a", "ab", "\xff"});
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"a", "a"},     {"aa", "a"}, {"ab/", "ab"}, {"ab/a1", "ab/a"}, {"ab/b", "ab"},
      {"ab/d", "ab"}, {"ac", "a"}, {"A", ""},     {"c", ""},         {"\xff\x01", "\xff"}};
  for (const auto& [key, prefix] : cases) {
    const PolicyIndex index = table.find_policy(key);
    EXPECT_EQ(index == kNoPolicy ? "" : table.get_policies()[index].prefix, prefix) << key;
  }
}

TEST(PolicyTableTest, RecordKeepsItsBytesAndRejectsInvalidTables) {
  const MetadataItem item = encode_record(*PolicyTable().make_successor("p", Policy{1024, true}));
  EXPECT_EQ(item.value, std::string("\2\1\0\0\0\0\0\0\0\1\0\0\0\1\0\0\0p\0\4\0\0\0\0\0\0\1", 27));
  EXPECT_EQ(std::get<PolicyTable>(decode_record(item)).get_policies().at(0), (PrefixPolicy{"p", {1024, true}}));
  EXPECT_FALSE(PolicyTable::create_table(1, {{"b"}, {"a"}}));
  EXPECT_FALSE(PolicyTable::create_table(1, {{"a"}, {"a"}}));
  EXPECT_FALSE(PolicyTable::create_table(1, {{""}}));
  EXPECT_FALSE(PolicyTable::create_table(1, {{"a", {1023}}}));
}

TEST(EvictionPlanTest, RemovesTheOldestBlobsDownToTheLowerMark) {
  struct Case {
    const char* name;
    std::vector<EvictableBlobs> shards;
    uint64_t room_bytes;
    std::vector<std::pair<uint32_t, uint64_t>> remaining_bytes;
  };
  const std::vector<Case> cases = {
      {"at the upper mark", {{450, 1, 1s}, {450, 1, 2s}}, 1000, {}},
      {"many blobs", {{600, 1, 1s}, {400, 1, 2s}}, 1000, {{1, 340}, {0, 510}}},
      {"few blobs", {{250, 250, 1s}, {250, 250, 3s}, {500, 250, 2s}}, 1000, {{1, 0}}},
      {"one blob that fits", {{950, 950, 1s}}, 1000, {}},
      {"one blob that must go", {{950, 950, 1s}}, 949, {{0, 0}}},
      {"no room", {{10, 5, 2s}, {}, {20, 5, 1s}}, 0, {{0, 0}, {2, 0}}},
  };
  for (const auto& [name, blobs, room_bytes, expected] : cases) {
    std::vector<EvictableShard> shards;
    shards.reserve(blobs.size());
    for (const EvictableBlobs& shard : blobs)
      shards.push_back({ShardId{static_cast<uint32_t>(shards.size())}, 0, shard});
    std::vector<std::pair<uint32_t, uint64_t>> remaining_bytes;
    for (const EvictionTarget& target : plan_evictions(shards, room_bytes))
      remaining_bytes.emplace_back(target.shard, target.remaining_bytes);
    EXPECT_EQ(remaining_bytes, expected) << name;
  }
}

class QuotaLedgerTest : public testing::Test {
 protected:
  // Node 1 owns shard 0, and node 2 the empty shard 1.
  uint64_t report(uint32_t node, PolicyReport policy = {}) {
    if (node == 1) {
      policy.shards = first_report_.shards;
      first_report_ = policy;
    }
    record_report(node, ShardId{node - 1}, policy);
    return ledger_.grant_credit(NodeId{node}, 2);
  }
  void record_report(uint32_t node, ShardId shard, const PolicyReport& policy) {
    const UsageReport report{.id = ++last_id_, .shards = {{shard, 7}}};
    ledger_.record_report(
        NodeId{node}, report, policy, [](const ReportedShard& /*shard*/) { return true; }, now_);
  }
  void set_usage(uint64_t used_bytes, uint32_t evictable_bytes) {
    first_report_.shards = {{0, used_bytes, {evictable_bytes, evictable_bytes != 0 ? 100U : 0U}}};
    record_report(1, ShardId{0}, first_report_);
    record_report(2, ShardId{1}, {});
  }
  std::vector<EvictionTarget> plan_evictions() const {
    return ledger_.plan_evictions([](ShardId /*shard*/) { return true; }, now_);
  }

  QuotaLedger ledger_{1000, 2};
  PolicyReport first_report_;  // The last one of node 1.
  uint64_t last_id_ = 0;
  const Time now_{1h};
};

TEST_F(QuotaLedgerTest, CreditsAndReservationsStayWithinTheQuota) {
  set_usage(200, 0);
  EXPECT_EQ(report(1), 200);
  EXPECT_TRUE(ledger_.take_recalled_nodes().empty());
  EXPECT_EQ(report(2, {.reserved_bytes = 100, .demanded_bytes = 700}), 500);
  EXPECT_EQ(ledger_.take_recalled_nodes().to_vector(), std::vector{NodeId{1}});
  EXPECT_EQ(report(1), 0);
  EXPECT_EQ(report(2, {.reserved_bytes = 100, .demanded_bytes = 700}), 700);
  ledger_.remove_node(NodeId{2});
  EXPECT_EQ(report(1), 0);
  record_report(3, ShardId{1}, {});
  EXPECT_EQ(report(1), 200);
}

TEST_F(QuotaLedgerTest, CreditStaysTakenUntilItsNodeReportsLess) {
  set_usage(200, 0);
  report(1, {.credit_bytes = {500}});
  EXPECT_EQ(report(2, {.demanded_bytes = 700}), 300);
  EXPECT_EQ(report(1), 100);
  EXPECT_EQ(report(2, {.demanded_bytes = 700}), 700);
}

TEST_F(QuotaLedgerTest, OlderDemandGetsTheEvictedRoomFirst) {
  set_usage(800, 800);
  EXPECT_TRUE(plan_evictions().empty());
  EXPECT_EQ(report(1, {.demanded_bytes = 600, .demand_age = 2s}), 200);
  EXPECT_EQ(plan_evictions(), (std::vector{EvictionTarget{ShardId{0}, 300, 7, {499}}}));
  set_usage(400, 400);
  EXPECT_EQ(report(2, {.demanded_bytes = 100, .demand_age = 1s}), 0);
  EXPECT_EQ(report(1, {.demanded_bytes = 600, .demand_age = 2s}), 600);
}

TEST_F(QuotaLedgerTest, HeldCreditCausesEvictionsOnlyForADemand) {
  set_usage(800, 800);
  report(2, {.credit_bytes = {200}});
  ledger_.remove_node(NodeId{2});
  EXPECT_TRUE(plan_evictions().empty());
  EXPECT_EQ(report(1, {.demanded_bytes = 50, .required_room_bytes = {50}}), 0);
  EXPECT_FALSE(plan_evictions().empty());
  EXPECT_EQ(report(1, {.demanded_bytes = 801, .required_room_bytes = {801}}), 0);
  EXPECT_TRUE(plan_evictions().empty());
}

class ReplicaUsageTest : public testing::Test {
 protected:
  void write_blob(const std::string& key, bool is_evictable, bool is_present = true) {
    Payload payload = make_payload(is_present ? HeapAllocator().allocate_value(680 - key.size()) : nullptr);
    payload.is_evictable = is_evictable;
    replica_.append_entry({.version = ++version_, .key = key, .payload = payload});
    replica_.commit_next_entry();
  }

  std::string list_victims(std::optional<PolicyIndex> policy, const std::string& cached_keys = "",
                           Version max_version = UINT64_MAX) {
    std::string keys;
    const auto is_cached = [&](const std::string& key) { return cached_keys.find(key) != std::string::npos; };
    replica_.get_usage().visit_victims(policy, max_version, is_cached, [&](const ReplicaUsage::Victim& victim) {
      keys += victim.key;
      return true;
    });
    return keys;
  }

  NullEnvironment environment_;
  Context context_{NodeConfig(), environment_, Time()};
  Replica replica_{context_, {}};
  Version version_ = 0;
};

TEST_F(ReplicaUsageTest, ScanCountsEachBlobOnceWhileKeysChange) {
  for (const char* key : {"a1", "a3", "a5", "a7", "b"}) write_blob(key, /*is_evictable=*/true);
  context_.map.apply_policies(make_policy_table({"a"}));
  EXPECT_EQ(replica_.count_next_blobs(2), 2);
  EXPECT_FALSE(replica_.get_usage().is_counted());
  write_blob("a2", false);
  write_blob("a6", true);
  write_blob("a1", false, /*is_present=*/false);
  write_blob("a5", false, /*is_present=*/false);
  EXPECT_EQ(replica_.count_next_blobs(10), 3);
  ASSERT_TRUE(replica_.get_usage().is_counted());
  EXPECT_EQ(replica_.get_usage().get_used_bytes(0), 4000);
  EXPECT_EQ(replica_.get_usage().describe_evictable_blobs(0).byte_count, 3000);
  EXPECT_EQ(context_.evictable_bytes, 4000);
  EXPECT_EQ(list_victims(0), "a3a7a6");
  EXPECT_EQ(list_victims(std::nullopt), "a3a7ba6");
  EXPECT_EQ(list_victims(std::nullopt, "", 4), "a3a7");
}

TEST_F(ReplicaUsageTest, ChangeKeepsTheCountsOfPoliciesWithTheSameKeys) {
  for (const char* key : {"a1", "b1", "b2", "c1"}) write_blob(key, /*is_evictable=*/true);
  const PolicyTable table = make_policy_table({"b", "c"});
  context_.map.apply_policies(table);
  replica_.count_next_blobs(10);
  context_.map.apply_policies(table.make_successor("b2", Policy()).value());
  replica_.count_next_blobs(1);
  const ReplicaUsage& usage = replica_.get_usage();
  EXPECT_FALSE(usage.is_counted(0) || usage.is_counted(1));
  ASSERT_TRUE(usage.is_counted(2));
  write_blob("c2", true);
  EXPECT_EQ(usage.get_used_bytes(2), 2000);
  replica_.count_next_blobs(10);
  ASSERT_TRUE(usage.is_counted());
  EXPECT_EQ(usage.get_used_bytes(0), 1000);
  EXPECT_EQ(usage.get_used_bytes(1), 1000);
  EXPECT_EQ(list_victims(std::nullopt), "a1b1b2c1c2");
}

TEST_F(ReplicaUsageTest, CachedBlobsStayLongerButDoNotDisplaceTheNewest) {
  for (const char* key : {"a", "b", "c", "d", "e", "f"}) write_blob(key, /*is_evictable=*/true);
  EXPECT_EQ(list_victims(std::nullopt, "a"), "bcdeaf");
  EXPECT_EQ(list_victims(std::nullopt, "abcde"), "abcdef");
}

}  // namespace
}  // namespace coblob::protocol
