#include "protocol/shards/staged_values.h"

#include "protocol/coherence/preloaded_values.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

// A backup whose pulls never complete.
struct StagingHarness : TestNode {
  static constexpr NodeId kOwner{1};
  static constexpr uint32_t kValueSize = 64 << 20;

  StagingHarness() : TestNode(2) {}

  void request_stage(uint64_t sequence, uint32_t size = kValueSize, NodeId origin = kOwner) {
    staged_values.handle_request(kOwner, {{nullptr, {origin, sequence}, size}, kOwner});
  }
  void request_preload(uint64_t sequence) {
    preloaded_values.handle_request(kOwner,
                                    {absl::StrCat(sequence), {nullptr, {kOwner, sequence}, kValueSize}, kOwner});
  }
  size_t get_pull_count() const { return environment.pull_callbacks.size(); }

  HeapAllocator allocator;
  Router router{context, allocator};
  LeaseGrantor grantor{context};
  InvalidationRelay relay{context, router};
  RoundMonitor monitor{context};
  ValueResolver resolver{context, router};
  SubscriberIndex subscribers{context, router};
  ByteBudget reply_budget{context.config.staging_bytes};
  ShardTable table{{context, router, grantor, relay, monitor, resolver, subscribers, reply_budget}};
  SpareMemory spare_memory{context, router, table};
  StagedValues staged_values{context, router, resolver, table, spare_memory};
  PreloadedValues preloaded_values{context, router, resolver};
};

TEST(StagedValuesTest, CancellationStopsThePullAndFreesItsBudget) {
  StagingHarness harness;
  for (uint64_t sequence = 1; sequence <= 20; ++sequence) {
    harness.request_stage(sequence);
    ASSERT_EQ(harness.get_pull_count(), 1);
    harness.staged_values.release_value({StagingHarness::kOwner, sequence});
    harness.staged_values.release_reservation({StagingHarness::kOwner, sequence});
    ASSERT_EQ(harness.get_pull_count(), 0);
  }
}

TEST(StagedValuesTest, BoundsTheBytesAndTheCountOfPulls) {
  for (const auto& [size, expected_count] : {std::pair(64 << 20, 8), {200'000, 256}, {1 << 30, 1}}) {
    StagingHarness harness;
    for (NodeId origin{1}; origin <= 1000; ++origin) harness.request_stage(1, size, origin);
    EXPECT_EQ(harness.get_pull_count(), expected_count) << "size " << size;
  }
}

TEST(PreloadedValuesTest, PullBeyondTheBudgetStartsOnlyInPlaceOfACompleteValue) {
  StagingHarness harness;
  for (uint64_t sequence = 1; sequence <= 20; ++sequence) harness.request_preload(sequence);
  ASSERT_EQ(harness.get_pull_count(), 8);

  const Value value = harness.allocator.allocate_value(StagingHarness::kValueSize);
  harness.environment.pull_callbacks.begin()->second(value, harness.context.now);
  harness.request_preload(9);
  EXPECT_GT(value.use_count(), 1) << "its owner must first get time to order the write";
  harness.context.now += 1s;
  for (uint64_t sequence = 2; sequence <= 20; ++sequence) harness.request_preload(sequence);
  EXPECT_EQ(harness.get_pull_count(), 9);
  EXPECT_EQ(value.use_count(), 1);
}

}  // namespace
}  // namespace coblob::protocol
