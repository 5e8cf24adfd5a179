#include "protocol/shards/local_shard.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

// One LocalShard that follows the records of its node.
struct ShardHarness : TestNode {
  explicit ShardHarness(uint32_t self) : TestNode(self) {
    shard.apply_record(ShardRecord());
    context.map.set_shard_listener([this](ShardId, const ShardRecord& previous) { shard.apply_record(previous); });
  }

  void receive_log() { ASSERT_TRUE(shard.accept_append({kShard, get_record().epoch, context.map.get_update(kShard)})); }

  std::string_view get_role_name() const {
    if (shard.has_role<LocalShard::Owner>()) return "owner";
    if (shard.has_role<LocalShard::Recovering>()) return "recovering";
    return shard.has_role<LocalShard::Backup>() ? "backup" : "former member";
  }

  // Returns false while the owner must assume that a copy from an earlier term is readable.
  bool has_outwaited_leases() const {
    shard.borrow_owner()->run_timers();
    return shard.borrow_owner()->get_directory().get_barrier().is_open();
  }

  HeapAllocator allocator;
  Router router{context, allocator};
  LeaseGrantor grantor{context};
  InvalidationRelay relay{context, router};
  RoundMonitor monitor{context};
  ValueResolver resolver{context, router};
  SubscriberIndex subscribers{context, router};
  ByteBudget reply_budget{context.config.staging_bytes};
  const OwnerServices services{context, router, grantor, relay, monitor, resolver, subscribers, reply_budget};
  LocalShard shard{services, kShard};
};

TEST(LocalShardTest, RecordsDecideTheRole) {
  const struct {
    const char* name;
    uint32_t self;
    bool receives_log;
    std::vector<Numbers> memberships;
    std::string_view expected_role;
    bool has_replica;
    size_t retired_count;
  } cases[] = {
      {"first owner", 1, false, {}, "owner", true, 0},
      {"backup without a log", 2, false, {}, "backup", false, 0},
      {"owner replaces a backup", 1, false, {{1, 2, 4}}, "owner", true, 0},
      {"handover", 1, false, {{2, 1, 3}}, "backup", true, 0},
      {"owner is removed", 1, false, {{2, 3, 4}}, "former member", false, 1},
      {"takeover with a log", 2, true, {{2, 3, 4}}, "owner", true, 0},
      {"takeover without a log", 2, false, {{2, 3, 4}}, "recovering", false, 0},
      {"removed backup returns", 2, true, {{1, 3, 4}, {1, 3, 2}}, "backup", false, 1},
      {"removed backup returns as owner", 2, true, {{1, 3}, {2, 4, 5}}, "recovering", false, 1},
  };
  for (const auto& row : cases) {
    SCOPED_TRACE(row.name);
    ShardHarness harness(row.self);
    if (row.receives_log) harness.receive_log();
    for (const Numbers& members : row.memberships) harness.change_members(members);
    EXPECT_EQ(harness.get_role_name(), row.expected_role);
    EXPECT_EQ(harness.shard.get_replica() != nullptr, row.has_replica);
    EXPECT_EQ(harness.shard.get_retired_replicas().size(), row.retired_count);
  }
}

TEST(LocalShardTest, NewOwnerOutwaitsItsLastGrantAndOneCacheLease) {
  ShardHarness harness(2);
  harness.receive_log();
  harness.context.now += 10s;
  harness.shard.grant_ownership_lease({kShard, kFirstEpoch, kFirstEpoch}, {});
  harness.change_members({2, 3, 4});
  harness.context.now += add_drift(2s) + add_drift(4s) - 1ns;
  EXPECT_FALSE(harness.has_outwaited_leases());
  harness.context.now += 1ns;
  EXPECT_TRUE(harness.has_outwaited_leases());
}

TEST(LocalShardTest, RecordUnderAnOwnerHandleFailsACheck) {
  ShardHarness harness(1);
  const OwnerHandle owner = harness.shard.borrow_owner();
  EXPECT_THAT(
      [&] {
        harness.change_members({2, 3, 4});
      },
      testing::ThrowsMessage<CheckFailure>(testing::HasSubstr("handle_count_ == 0 (shard 0, epoch 2)")));
  EXPECT_TRUE(harness.shard.has_role<LocalShard::Owner>());
}

}  // namespace
}  // namespace coblob::protocol
