// Long leases, late messages and load must not prolong a time to live.
#include "protocol/leases/copy_expiry.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class LateExpiryScenario : public Scenario {
 protected:
  static constexpr Duration kTimeToLive = 100ms;

  LateExpiryScenario() { config_.node.refill = true; }

  bool is_readable(KeyIndex key = 0) {
    const CacheEntry* entry = get_daemon(reader_).get_cache().find_readable_entry(key);
    return entry != nullptr && entry->value != nullptr;
  }

  // The read lease is then 3.5 s, and the workers get deadlines that far ahead.
  void start_with_long_node_lease() {
    config_.node.node_lease = 8750ms;
    config_.node.cluster.ownership_lease = 16s;
    config_.keys = {"cached", "uncached"};
    start_with_cached_value();
  }

  void expect_expiry_during_pause(KeyIndex key) {
    ASSERT_TRUE(is_readable(key));
    get_daemon(reader_).get_loop().pause_now(10s);
    run_for(kTimeToLive + kMaxExpiryDelay);
    EXPECT_FALSE(is_readable(key));
  }
};

TEST_F(LateExpiryScenario, FetchedCopyShortensThePublishedLease) {
  start_with_long_node_lease();
  write_key(writer_, {.key = 1, .time_to_live = kTimeToLive});
  MessageHold& replies = hold_messages<FetchReply>(owner_, reader_);
  start_read(reader_, {.key = 1});
  replies.release_messages();
  ASSERT_TRUE(cluster_->context.run_until([this] { return is_readable(1); }, 1s));
  expect_expiry_during_pause(1);
}

TEST_F(LateExpiryScenario, RefilledCopyShortensThePublishedLease) {
  start_with_long_node_lease();
  write_key(writer_, {.time_to_live = kTimeToLive});
  expect_expiry_during_pause(0);
}

TEST_F(LateExpiryScenario, LateCommitRefillsNoExpiredValue) {
  start_with_cached_value();
  set_etcd_reachable(false);
  MessageHold& replies = hold_messages<AppendReply>(first_backup_, owner_);
  start_write(writer_, {.time_to_live = kTimeToLive, .timeout = 1s});
  run_for(kTimeToLive + 2 * kMaxExpiryDelay);
  hold_messages<Append>(owner_, kAnyNode);  // The delete does not commit.
  replies.release_messages();
  run_for(kStepDuration);
  EXPECT_FALSE(is_readable());
}

TEST_F(LateExpiryScenario, DelayedRefillDoesNotProlongTheTimeToLive) {
  constexpr Duration kLongTimeToLive = 6s;
  start_with_cached_value();
  set_etcd_reachable(false);
  MessageHold& invalidations = hold_messages<Invalidation>(owner_, reader_);
  const TrueTime expiry = get_time() + kLongTimeToLive;
  start_write(writer_, {.time_to_live = kLongTimeToLive, .timeout = 100ms});
  hold_messages<Append>(owner_, kAnyNode);  // The delete does not commit.
  run_for(3s);
  invalidations.release_messages();
  run_for(expiry + 100ms + kMaxExpiryDelay - get_time());
  EXPECT_FALSE(is_readable());
}

TEST_F(LateExpiryScenario, PutsDoNotStarveExpiries) {
  constexpr KeyIndex kKeyCount = 20'000;
  config_.keys.clear();
  for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{:05}", key));
  start_cluster();
  cluster_->network.delay_host(get_daemon(owner_).get_host(), 20ms, 1h);
  Client client(*cluster_, get_daemon(owner_).get_host());
  KeyIndex next_key = 0;
  KeyIndex finished_count = 0;
  std::function<void()> write_next_key = [&] {
    if (next_key == kKeyCount) return;
    client.write_key({.key = next_key++, .time_to_live = kTimeToLive}, [&](const WriteOutcome& outcome) {
      EXPECT_EQ(outcome.status, Status::kOk);
      ++finished_count;
      write_next_key();
    });
  };
  for (int count = 0; count < 1000; ++count) write_next_key();
  ASSERT_TRUE(cluster_->context.run_until([&] { return finished_count == kKeyCount; }, 60s));
  EXPECT_LT(get_daemon(owner_).get_status().replica_blob_count, kKeyCount / 3);
  run_for(4s);
  EXPECT_EQ(get_daemon(owner_).get_status().replica_blob_count, 0);
}

}  // namespace
}  // namespace coblob::simulator
