#include "protocol/coherence/fetch_hedger.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

// Node 1 is the owner, and nodes 2 and 3 are the backups.
TEST(FetchHedgerTest, AsksTheFastestBackupAtOnceOnlyIfItIsClearlyFasterThanTheOwner) {
  const struct {
    const char* name;
    uint32_t reader;
    std::array<Duration, 3> round_trips;
    bool is_asked_at_once;
    uint32_t expected_backup;
  } cases[] = {
      {"similar replicas", 4, {20ms, 18ms, 16ms}, false, 3},   {"a slow owner", 4, {40ms, 16ms, 18ms}, true, 2},
      {"a gain below 2 ms", 4, {1ms, 300us, 100us}, false, 3}, {"the owner is fastest", 4, {5ms, 90ms, 30ms}, false, 3},
      {"a local backup", 2, {20ms, 20ms, 1ms}, true, 2},       {"a local owner", 1, {20ms, 1ms, 2ms}, false, 2},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(row.reader);
    HeapAllocator allocator;
    Router router(node.context, allocator);
    FetchHedger hedger(node.context, router);
    for (uint32_t count = 0; count < 60; ++count)
      hedger.record_round_trip(NodeId{count % 3 + 1}, row.round_trips.at(count % 3));
    FetchHedger::Hedge hedge = hedger.start_hedge(node.get_record());
    EXPECT_EQ(hedge.send_time == node.context.now, row.is_asked_at_once);
    node.context.now = hedge.send_time;
    hedger.send_due_request(hedge, kShard, "k");
    EXPECT_EQ(hedge.backup, NodeId{row.expected_backup});
    node.context.now = hedge.send_time;
    hedger.send_due_request(hedge, kShard, "k");
    EXPECT_EQ(hedge.backup, NodeId{5 - row.expected_backup}) << "an unanswered request goes to the other backup";
  }
}

TEST(FetchHedgerTest, WeakNodeAsksAnotherNodeAtOnceOnlyIfTheOwnerIsStrainedOrSilent) {
  const struct {
    const char* name;
    uint32_t reader;
    CapacityLevel owner_level;
    bool is_owner_responsive;
    bool is_asked_at_once;
  } cases[] = {{"a healthy owner", 4, CapacityLevel::kFull, true, false},
               {"a strained owner", 4, CapacityLevel::kStrained, true, true},
               {"a silent owner", 4, CapacityLevel::kFull, false, true},
               {"a local backup", 2, CapacityLevel::kFull, true, true}};
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    TestNode node(row.reader);
    CapacityLevels levels = make_levels({row.reader}, CapacityLevel::kWeak);
    levels.raise_level(NodeId{1}, row.owner_level);
    node.context.health.record_cluster_health(NodeId{5}, {levels});
    if (!row.is_owner_responsive) node.set_responsive({2, 3, 4, 5});
    HeapAllocator allocator;
    Router router(node.context, allocator);
    FetchHedger hedger(node.context, router);
    for (uint32_t count = 0; count < 60; ++count)
      hedger.record_round_trip(NodeId{count % 3 + 1}, count % 3 == 0 ? 90ms : 30ms);
    EXPECT_EQ(hedger.start_hedge(node.get_record()).send_time == node.context.now, row.is_asked_at_once);
  }
}

TEST(FetchHedgerTest, OwnerThatStopsAnsweringLosesItsEstimate) {
  TestNode node(4);
  HeapAllocator allocator;
  Router router(node.context, allocator);
  FetchHedger hedger(node.context, router);
  for (uint32_t count = 0; count < 300; ++count) hedger.record_round_trip(NodeId{count % 3 + 1}, 20ms);
  FetchHedger::Hedge hedge = hedger.start_hedge(node.get_record());
  ASSERT_GT(hedge.send_time, node.context.now);
  node.context.now = hedge.send_time;
  hedger.send_due_request(hedge, kShard, "k");
  EXPECT_EQ(hedger.start_hedge(node.get_record()).send_time, node.context.now);
}

}  // namespace
}  // namespace coblob::protocol
