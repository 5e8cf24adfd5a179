// A time to live counts from the append, and each cached copy ends without a message from its owner.
#include "protocol/leases/copy_expiry.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class ExpiryScenario : public Scenario {
 protected:
  static constexpr Duration kTimeToLive = 10s;
  static constexpr ClientWrite kExpiringPut{.time_to_live = kTimeToLive};

  void SetUp() override {
    config_.node.refill = true;
    start_cluster();
    set_etcd_reachable(false);
  }

  bool is_copy_readable() { return get_daemon(reader_).get_cache().find_readable_entry(0) != nullptr; }
  Status get_read_status() { return start_read(reader_, {.timeout = 1s}).wait_for_outcome().status; }

  void announce_members(const std::vector<NodeId>& members) {
    deliver_message(*cluster_, {members.front(), reader_, store_record(get_record().make_successor(members))});
  }

  // The shard commits no delete and the sharer gets no invalidation, but its leases continue.
  void expect_copy_until(TrueTime expiry) {
    change_members({get_record().get_owner(), second_backup_});
    hold_messages<Invalidation>(kAnyNode, reader_);
    run_for(expiry - get_time() - 100ms);
    EXPECT_TRUE(is_copy_readable());
    run_for(2 * kExpiryTolerance);
    EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
    EXPECT_FALSE(is_copy_readable());
    EXPECT_EQ(get_read_status(), Status::kUnavailable);
  }

  void expect_expiry_of_late_refill(Duration delay) {
    write_key(writer_);
    read_version(reader_);
    MessageHold& invalidations = hold_messages<Invalidation>(owner_, reader_);
    partition_nodes({reader_});
    write_key(writer_, kExpiringPut);
    crash_node(owner_);
    const ShardUpdate update = store_record(get_record().make_successor({first_backup_, second_backup_, spares_[0]}));
    run_for(delay);
    invalidations.deliver_first_message();
    deliver_message(*cluster_, {first_backup_, reader_, update});
    cluster_->network.restore_links();
    change_members({first_backup_, second_backup_});
    run_for(kTimeToLive - delay + kMaxExpiryDelay);
    EXPECT_FALSE(get_daemon(reader_).get_cache().find_entry(config_.keys[0]));
  }

  // The backups have not learned of the commit.
  void crash_owner_after_put() {
    hold_messages<Heartbeat>(owner_, kAnyNode);
    write_key(writer_, kExpiringPut);
    crash_node(owner_);
  }
};

TEST_F(ExpiryScenario, FailoverDoesNotRestartTheTimeToLive) {
  crash_owner_after_put();
  run_for(2 * kTimeToLive);
  set_etcd_reachable(true);
  run_for(kTimeToLive / 2);
  EXPECT_EQ(get_read_status(), Status::kNotFound);
}

TEST_F(ExpiryScenario, JoinerGetsTheRemainingTimeOfAnUncommittedEntry) {
  crash_owner_after_put();
  run_for(kTimeToLive - 3s);
  change_members({first_backup_, second_backup_, spares_[0]});
  run_for(1s);
  announce_members({spares_[0], first_backup_, second_backup_});
  run_for(1s);
  EXPECT_EQ(get_read_status(), Status::kOk);
  run_for(2s);
  EXPECT_EQ(get_read_status(), Status::kNotFound);
}

TEST_F(ExpiryScenario, ConditionIgnoresAnExpiredUncommittedEntry) {
  crash_owner_after_put();
  run_for(2 * kTimeToLive);
  MessageHold& replies = hold_messages<AppendReply>(kAnyNode, first_backup_);
  announce_members({first_backup_, second_backup_, spares_[0]});
  run_for(kStepDuration);
  const auto write = start_write(first_backup_, {.condition = WriteCondition::kIfAbsent});
  replies.release_messages();
  const Version version = finish_write(write);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(ExpiryScenario, FetchedCopyExpiresWithoutAMessage) {
  const TrueTime expiry = get_time() + kTimeToLive;
  write_key(writer_, kExpiringPut);
  run_for(kTimeToLive / 2);
  read_version(reader_);
  expect_copy_until(expiry);
}

TEST_F(ExpiryScenario, RefilledCopyExpiresWithoutAMessage) {
  write_key(writer_);
  read_version(reader_);
  const TrueTime expiry = get_time() + kTimeToLive;
  write_key(writer_, kExpiringPut);
  expect_copy_until(expiry);
}

TEST_F(ExpiryScenario, RevalidatedCopyKeepsItsExpiry) {
  const TrueTime expiry = get_time() + kTimeToLive;
  write_key(writer_, kExpiringPut);
  read_version(reader_);
  announce_members({first_backup_, second_backup_, owner_});
  run_for(1s);
  expect_copy_until(expiry);
}

TEST_F(ExpiryScenario, NewOwnerRejectsTheExpiryOfALateRefill) { expect_expiry_of_late_refill(kTimeToLive / 2); }

// The sharer itself accounts for a delay of at most both leases.
TEST_F(ExpiryScenario, NewOwnerRejectsARefillThatOutlastedBothLeases) {
  expect_expiry_of_late_refill(kTimeToLive - 2s);
}

TEST_F(ExpiryScenario, PausedDaemonServesNoExpiredCopy) {
  const TrueTime expiry = get_time() + kTimeToLive;
  write_key(writer_, kExpiringPut);
  read_version(reader_);
  change_members({owner_, second_backup_});
  run_for(expiry + kExpiryTolerance - get_time());
  ASSERT_TRUE(is_copy_readable());
  get_daemon(reader_).get_loop().pause_now(kMaxExpiryDelay);
  run_for(kMaxExpiryDelay - kExpiryTolerance);
  for (const TrueTime end_time = get_time() + 2s; get_time() < end_time; run_for(100us))
    ASSERT_FALSE(is_copy_readable());
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
}

TEST_F(ExpiryScenario, DeleteWithATimeToLiveIsRefused) {
  const Version version = write_key(writer_);
  const auto write = start_write(writer_, {.value_size = std::nullopt, .time_to_live = 100ms});
  EXPECT_EQ(write.wait_for_outcome().status, Status::kInvalidArgument);
  run_for(1s);
  EXPECT_EQ(read_version(reader_), version);
}

using ExpiringListScenario = Scenario;

TEST_F(ExpiringListScenario, ContinuousExpiriesDoNotStarveAList) {
  constexpr KeyIndex kKeyCount = 3000;
  constexpr Duration kWriteInterval = 200us;
  config_.keys.clear();
  for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{:04}", key));
  config_.rates.max_network_delay = 2ms;
  start_cluster();
  Client client(*cluster_, get_daemon(writer_).get_host());
  const TrueTime first_expiry = get_time() + 2s;
  for (KeyIndex key = 0; key < kKeyCount; ++key) {
    client.write_key({.key = key, .time_to_live = 2s}, [](const WriteOutcome&) {});
    run_for(kWriteInterval);
  }
  run_for(first_expiry + 500 * kWriteInterval - get_time());

  std::optional<ListOutcome> outcome;
  get_daemon(reader_).submit_list({.limit = kKeyCount, .timeout = 50ms},
                                  [&](const ListOutcome& result) { outcome = result; });
  run_for(200ms);
  ASSERT_TRUE(outcome);
  EXPECT_EQ(outcome->status, Status::kOk);
  EXPECT_NEAR(outcome->keys.size(), kKeyCount - 500, 150);
}

}  // namespace
}  // namespace coblob::simulator
