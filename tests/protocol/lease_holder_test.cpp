#include "protocol/leases/lease_holder.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

// Has no entries, and keeps the deadline of the only shard.
class DeadlineCache final : public CacheStore {
 public:
  std::optional<CacheEntry> find_entry(std::string_view) override { return std::nullopt; }
  bool store_entry(std::string_view, const CacheEntry&) override { return false; }
  void erase_entry(std::string_view) override {}
  void mark_shard_entries(ShardId) override {}
  std::vector<KeyedEntry> take_marked_entries(ShardId, size_t) override { return {}; }
  bool should_refill(std::string_view) override { return false; }
  Time get_earliest_expiry() const override { return earliest_expiry; }
  void erase_earliest_entry() override {}
  void extend_all_leases(Time time) override { deadline = std::max(deadline, time); }
  void extend_shard_lease(ShardId, Time time) override { extend_all_leases(time); }
  void shorten_leases(Time /*max_deadline*/) override { ADD_FAILURE() << "no copy has a time to live"; }
  void cancel_leases() override { deadline = kDistantPast; }

  Time deadline = kDistantPast;
  Time earliest_expiry = kDistantFuture;
};

// Node 5, which shares the shard of node 1.
struct HolderHarness : TestNode {
  static constexpr NodeId kGrantor{4};

  HolderHarness() : TestNode(5) {
    context.node_lease.set_grantors(to_set({kGrantor}), {});
    run_with_node_lease(100ms);
  }

  void run_with_node_lease(Duration duration) {
    for (const Time end_time = context.now + duration; context.now < end_time;) {
      context.now += 100ms;
      if (has_majority) renew_quorum_lease();
      const NodeLeaseRequest request = *context.node_lease.make_request(kGrantor, context.now, {});
      context.node_lease.record_echo(kGrantor, context.now, {request.duration, get_read_lease(context.config)});
      holder.publish_deadlines();
    }
  }
  void receive_grant(Time request_time) {
    holder.record_grants({.reporters = to_set({1})}, request_time);
    holder.publish_deadlines();
  }
  bool can_workers_read() const { return context.now < cache.deadline; }

  bool has_majority = true;
  DeadlineCache cache;
  int revalidation_count = 0;
  LeaseHolder holder{context, cache, [this](ShardId shard) {
                       ++revalidation_count;
                       holder.suspend_shard(shard);
                     }};
};

TEST(LeaseHolderTest, GrantAfterAGapCausesARevalidation) {
  const struct {
    const char* name;
    Duration time_with_node_lease;
    Duration time_without_renewal;
    bool is_readable;
    bool needs_revalidation;
  } cases[] = {
      {"late grant", 3500ms, 0s, true, false},      {"short pause", 0s, 500ms, true, false},
      {"expired cache lease", 4s, 0s, false, true}, {"lapsed node lease", 0s, 700ms, false, false},
      {"long pause", 0s, 4s, false, true},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    HolderHarness harness;
    harness.receive_grant(harness.context.now);
    harness.holder.resume_shard(kShard);
    harness.context.now += row.time_without_renewal;
    harness.run_with_node_lease(row.time_with_node_lease + 100ms);
    EXPECT_EQ(harness.can_workers_read(), row.is_readable);
    harness.receive_grant(harness.context.now);
    EXPECT_EQ(harness.revalidation_count, row.needs_revalidation ? 2 : 1);
    EXPECT_EQ(harness.can_workers_read(), !row.needs_revalidation);
  }
}

TEST(LeaseHolderTest, GrantForARequestFromBeforeALapseIsVoid) {
  HolderHarness harness;
  const Time request_time = harness.context.now;
  harness.receive_grant(request_time);
  harness.holder.resume_shard(kShard);
  harness.context.now += 1s;
  harness.run_with_node_lease(100ms);
  harness.receive_grant(request_time);
  EXPECT_FALSE(harness.can_workers_read());
  harness.receive_grant(harness.context.now);
  EXPECT_TRUE(harness.can_workers_read());
}

TEST(LeaseHolderTest, DeadlineEndsWithTheQuorumLease) {
  HolderHarness harness;
  harness.receive_grant(harness.context.now);
  harness.holder.resume_shard(kShard);
  harness.has_majority = false;
  for (int second = 1; second <= 6; ++second) {
    harness.run_with_node_lease(1s);
    harness.receive_grant(harness.context.now);
    EXPECT_EQ(harness.can_workers_read(), second < 5) << second;
    EXPECT_EQ(harness.holder.has_lease(kShard), second < 5) << second;
  }
  // The owner has kept invalidating the copies.
  harness.has_majority = true;
  harness.run_with_node_lease(100ms);
  EXPECT_TRUE(harness.can_workers_read());
  EXPECT_EQ(harness.revalidation_count, 1);
}

TEST(LeaseHolderTest, NoLeaseIsPublishedWhileALongExpiredCopyRemains) {
  HolderHarness harness;
  harness.cache.earliest_expiry = harness.context.now - 2s;
  harness.receive_grant(harness.context.now);
  harness.holder.resume_shard(kShard);
  harness.run_with_node_lease(100ms);
  EXPECT_FALSE(harness.can_workers_read());
  harness.cache.earliest_expiry = kDistantFuture;
  harness.run_with_node_lease(100ms);
  EXPECT_TRUE(harness.can_workers_read());
}

}  // namespace
}  // namespace coblob::protocol
