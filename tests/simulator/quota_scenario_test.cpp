// Quotas and their evictions in a cluster with many owners.
#include <gtest/gtest-spi.h>

#include "scenario.h"
#include "simulator/quota_monitor.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class QuotaScenario : public Scenario {
 protected:
  static constexpr KeyIndex kKeyCount = 400;
  static constexpr uint32_t kOverheadBytes = 324;  // With the key.

  QuotaScenario() {
    config_.node.cluster.shard_count = 18;
    config_.keys.clear();
    for (KeyIndex key = 0; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("k{:03}", key));
  }

  void start_with_policy(const Policy& policy) {
    start_cluster();
    start_quota_monitor(*cluster_);
    hold_matching_messages([this](const RoutedMessage& routed) {
      if (std::holds_alternative<UsageReport>(routed.message)) coordinator_ = routed.destination;
      return false;
    });
    update_policy("k", policy);
    run_for(1s);
  }
  void update_policy(const std::string& prefix, const std::optional<Policy>& policy) {
    Client client(*cluster_, get_daemon(writer_).get_host());
    const Future<WriteOutcome> future(cluster_->context);
    client.update_policy(prefix, policy, kDefaultTimeout, future.get_callback());
    ASSERT_EQ(future.wait_for_outcome().status, Status::kOk);
  }

  Status put_blob(KeyIndex key, uint32_t footprint, Duration timeout = kDefaultTimeout) {
    return start_write(writer_, {.key = key, .value_size = footprint - kOverheadBytes, .timeout = timeout})
        .wait_for_outcome()
        .status;
  }
  bool is_present(KeyIndex key) {
    return start_read(reader_, {.key = key, .is_linearizable = true}).wait_for_outcome().status == Status::kOk;
  }
  uint32_t count_blobs(KeyIndex first_key, KeyIndex end_key) {
    uint32_t blob_count = 0;
    for (KeyIndex key = first_key; key < end_key; ++key) blob_count += is_present(key) ? 1 : 0;
    return blob_count;
  }

  const ShardRecord& get_key_record(KeyIndex key) {
    return cluster_->get_assignment(cluster_->context.get_shard(key)).update.record;
  }
  KeyIndex find_key(const std::function<bool(const ShardRecord&)>& matches, KeyIndex first_key = 0) {
    for (KeyIndex key = first_key; key < kKeyCount; ++key) {
      if (matches(get_key_record(key))) return key;
    }
    ADD_FAILURE() << "no key matches";
    return 0;
  }
  // Returns a key whose owner exchanges its reports over the network.
  KeyIndex find_remote_key(KeyIndex first_key = 0) {
    return find_key([this](const ShardRecord& record) { return record.get_owner() != coordinator_; }, first_key);
  }

  // Pauses the members of the shard of key, among which is the coordinator. Returns a key of another shard.
  KeyIndex pause_shard_with_coordinator(KeyIndex key) {
    const std::vector<NodeId> members = get_key_record(key).get_nodes();
    for (Daemon* daemon : cluster_->get_running_daemons()) {
      if (std::ranges::count(members, daemon->get_id()) == 0) writer_ = daemon->get_id();
    }
    const KeyIndex other_key = find_key(
        [&](const ShardRecord& record) { return (NodeSet(record.get_nodes()) & NodeSet(members)).size() < 2; });
    for (const NodeId member : members) get_daemon(member).get_loop().pause_now(1h);
    run_for(8s);
    return other_key;
  }

  NodeId coordinator_ = kNoNode;
};

TEST_F(QuotaScenario, PutAfterDeletesGetsTheirRoom) {
  start_with_policy({.quota_bytes = 100'000});
  for (int trial = 0; trial < 3; ++trial) {
    for (KeyIndex key = 0; key < 8; ++key) ASSERT_EQ(put_blob(key, 400), Status::kOk);
    run_for(1s + trial * 80ms);
    for (KeyIndex key = 0; key < 8; ++key) write_key(writer_, {.key = key, .value_size = std::nullopt});
    ASSERT_EQ(put_blob(8, 100'000), Status::kOk);
    EXPECT_EQ(put_blob(9, 400), Status::kQuotaExceeded);
    write_key(writer_, {.key = 8, .value_size = std::nullopt});
  }
}

TEST_F(QuotaScenario, ChangeThatAddsBlobsToAQuotaEndsItsCredit) {
  start_with_policy({.quota_bytes = 50'000});
  update_policy("k3", Policy());
  ASSERT_EQ(put_blob(300, 60'000), Status::kOk);
  run_for(1s);
  const KeyIndex key = find_key([this](const ShardRecord& record) {
    return record.get_owner() != coordinator_ && record.get_owner() != writer_;
  });
  MessageHold& replies = hold_messages<UsageReply>(kAnyNode, get_key_record(key).get_owner());
  update_policy("k3", std::nullopt);
  const Future<WriteOutcome> put = start_write(writer_, {.key = key});
  run_for(1s);
  replies.stop_holding();
  EXPECT_EQ(put.wait_for_outcome().status, Status::kQuotaExceeded);
}

TEST_F(QuotaScenario, ChangeOfAnotherPolicyKeepsTheCredit) {
  start_with_policy({.quota_bytes = 50'000});
  const KeyIndex key = find_key([this](const ShardRecord& record) {
    return record.get_owner() != coordinator_ && record.get_owner() != writer_;
  });
  hold_messages<UsageReply>(kAnyNode, get_key_record(key).get_owner());
  update_policy("other", Policy{.quota_bytes = 2000});
  EXPECT_EQ(put_blob(key, 1000, 20ms), Status::kOk);
}

class SilentCoordinatorScenario : public QuotaScenario, public testing::WithParamInterface<bool> {};

TEST_P(SilentCoordinatorScenario, OwnersSpendOnlyTheirCredit) {
  start_with_policy({.quota_bytes = 36'000, .is_evictable = GetParam()});
  MessageHold& reports = hold_messages<UsageReport>(kAnyNode, kAnyNode);
  run_for(2s);
  const KeyIndex key = find_remote_key();
  EXPECT_EQ(put_blob(key, 1000, 20ms), Status::kOk);
  for (KeyIndex other_key = 100; other_key < 120; ++other_key) put_blob(other_key, 5000, 1s);
  EXPECT_LE(count_blobs(100, 120), 7);
  reports.stop_holding();
  for (KeyIndex other_key = 120; other_key < 130; ++other_key) put_blob(other_key, 5000);
  EXPECT_GE(count_blobs(100, 130), GetParam() ? 5 : 7);
}

INSTANTIATE_TEST_SUITE_P(IsEvictable, SilentCoordinatorScenario, testing::Bool());

TEST_F(QuotaScenario, WriteThatWaitsForASilentCoordinatorDelaysNoneWithinTheCredit) {
  start_with_policy({.quota_bytes = 36'000});
  hold_messages<UsageReport>(kAnyNode, kAnyNode);
  const KeyIndex key = find_remote_key();
  const NodeId owner = get_key_record(key).get_owner();
  start_write(writer_, {.key = key, .value_size = 30'000});
  const KeyIndex other_key = find_key([&](const ShardRecord& record) { return record.get_owner() == owner; }, key + 1);
  const TrueTime start_time = get_time();
  EXPECT_EQ(put_blob(other_key, 1000), Status::kOk);
  EXPECT_LT(get_time() - start_time, 250ms);
}

// The coordinator's own node gets its grant and the recall for the later write in one event.
TEST_F(QuotaScenario, RecallLeavesAWaitingWriteItsCredit) {
  start_with_policy({.quota_bytes = 10'000});
  const KeyIndex first_key = find_key([this](const ShardRecord& record) { return record.get_owner() == coordinator_; });
  const KeyIndex second_key = find_remote_key();
  const KeyIndex silent_key = find_key([&](const ShardRecord& record) {
    return record.get_owner() != coordinator_ && record.get_owner() != get_key_record(second_key).get_owner();
  });
  MessageHold& reports = hold_messages<UsageReport>(get_key_record(silent_key).get_owner(), kAnyNode);
  const Future<WriteOutcome> first_put = start_write(writer_, {.key = first_key, .value_size = 9500});
  const Future<WriteOutcome> second_put = start_write(writer_, {.key = second_key, .value_size = 9500});
  reports.stop_holding();
  EXPECT_EQ(first_put.wait_for_outcome().status, Status::kOk);
  EXPECT_EQ(second_put.wait_for_outcome().status, Status::kQuotaExceeded);
}

TEST_F(QuotaScenario, CreditOfASilentOwnerIsNotGrantedAgain) {
  start_with_policy({.quota_bytes = 36'000});
  const KeyIndex key = find_remote_key();
  const NodeId owner = get_key_record(key).get_owner();
  MessageHold& reports = hold_messages<UsageReport>(owner, kAnyNode);
  run_for(2s);
  const KeyIndex other_key = find_key([&](const ShardRecord& record) { return record.get_owner() != owner; });
  EXPECT_NE(put_blob(other_key, 35'500, 1s), Status::kOk);
  EXPECT_EQ(put_blob(key, 1500, 20ms), Status::kOk);
  EXPECT_EQ(put_blob(other_key, 30'000, 100ms), Status::kOk);
  reports.stop_holding();
  EXPECT_EQ(put_blob(other_key, 34'501), Status::kQuotaExceeded);
  EXPECT_EQ(put_blob(other_key, 34'500), Status::kOk);
}

// Both blobs fit in the quota, but not beside the held credit.
TEST_F(QuotaScenario, PutEvictsBlobsBesideTheCreditOfASilentOwner) {
  start_with_policy({.quota_bytes = 100'000, .is_evictable = true});
  const NodeId silent_owner = get_key_record(find_remote_key()).get_owner();
  hold_messages<UsageReport>(silent_owner, kAnyNode);
  run_for(2s);
  const auto has_other_owner = [&](const ShardRecord& record) { return record.get_owner() != silent_owner; };
  const KeyIndex first_key = find_key(has_other_owner);
  ASSERT_EQ(put_blob(first_key, 49'500), Status::kOk);
  run_for(1s);
  EXPECT_EQ(put_blob(find_key(has_other_owner, first_key + 1), 49'500), Status::kOk);
  EXPECT_FALSE(is_present(first_key));
}

TEST_F(QuotaScenario, NewCoordinatorDoesNotTakeAnUnheardShardForEmpty) {
  start_with_policy({.quota_bytes = 50'000});
  const KeyIndex key = find_key([this](const ShardRecord& record) { return record.has_member(coordinator_); });
  ASSERT_EQ(put_blob(key, 49'000), Status::kOk);
  run_for(1s);
  EXPECT_NE(put_blob(pause_shard_with_coordinator(key), 5000), Status::kOk);
}

TEST_F(QuotaScenario, DelayedReportOfASilentOwnerHidesNoBlob) {
  start_with_policy({.quota_bytes = 50'000});
  const KeyIndex key = find_remote_key();
  const NodeId owner = get_key_record(key).get_owner();
  MessageHold& old_report = hold_messages<UsageReport>(owner, coordinator_);
  old_report.wait_for_message();
  old_report.stop_holding();
  ASSERT_EQ(put_blob(key, 30'000), Status::kOk);
  run_for(1s);
  hold_messages<UsageReport>(owner, kAnyNode);
  run_for(2s);
  old_report.deliver_first_message();
  const KeyIndex other_key = find_key([&](const ShardRecord& record) { return record.get_owner() != owner; });
  EXPECT_NE(put_blob(other_key, 30'000, 2s), Status::kOk);
}

TEST_F(QuotaScenario, DelayedReportDoesNotCompleteANewCoordinator) {
  start_with_policy({.quota_bytes = 50'000});
  const NodeId first_coordinator = coordinator_;
  const KeyIndex key = find_key([&](const ShardRecord& record) { return !record.has_member(first_coordinator); });
  const NodeId owner = get_key_record(key).get_owner();
  std::optional<UsageReport> old_report;
  hold_matching_messages([&](const RoutedMessage& routed) {
    const auto* report = std::get_if<UsageReport>(&routed.message);
    if (report != nullptr && routed.origin == owner && !old_report) old_report = *report;
    return false;
  });
  run_for(1s);
  ASSERT_EQ(put_blob(key, 30'000), Status::kOk);
  hold_messages<UsageReport>(owner, kAnyNode);
  crash_node(first_coordinator);
  run_for(5s);
  ASSERT_TRUE(coordinator_ != first_coordinator && coordinator_ != owner && writer_ != first_coordinator);
  // The owner can have taken the second coordinator for the first root before.
  old_report.value().sequence.value = 0;
  deliver_message(*cluster_, {owner, coordinator_, old_report.value()});
  const KeyIndex other_key = find_key([&](const ShardRecord& record) { return record.get_owner() != owner; });
  EXPECT_NE(put_blob(other_key, 30'000, 2s), Status::kOk);
}

TEST_F(QuotaScenario, OwnersKeepTheirCreditWhileANewCoordinatorLacksAShard) {
  start_with_policy({.quota_bytes = 500'000});
  const KeyIndex key = find_key([this](const ShardRecord& record) { return record.has_member(coordinator_); });
  ASSERT_EQ(put_blob(key, 2000), Status::kOk);
  run_for(1s);
  EXPECT_EQ(put_blob(pause_shard_with_coordinator(key), 20'000, 100ms), Status::kOk);
}

// A known issue: a new coordinator has no upper bound on the use of a shard without an owner, so it adds no credit.
TEST_F(QuotaScenario, EmptyPrefixAcceptsAPutWhileANewCoordinatorLacksAShard) {
  start_with_policy({.quota_bytes = 100'000});
  const KeyIndex key = find_key([this](const ShardRecord& record) { return record.has_member(coordinator_); });
  const KeyIndex healthy_key = pause_shard_with_coordinator(key);
  ASSERT_EQ(put_blob(healthy_key, 1000), Status::kOk);
  const Status put_status = put_blob(healthy_key, 30'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(put_status, Status::kOk), "put_status");
}

TEST_F(QuotaScenario, StagedOverwriteOfADeletedKeyNeedsRoom) {
  config_.node.max_inline_value_size = 100;
  start_with_policy({.quota_bytes = 20'000});
  ASSERT_EQ(put_blob(0, 16'000), Status::kOk);
  const NodeId owner = get_key_record(0).get_owner();
  MessageHold& replies = hold_messages<StageReply>(kAnyNode, owner);
  const Future<WriteOutcome> overwrite = start_write(writer_, {.key = 0, .value_size = 15'000});
  write_key(reader_, kDelete);
  const KeyIndex key = find_key([&](const ShardRecord& record) { return record.get_owner() != owner; });
  ASSERT_EQ(put_blob(key, 16'000), Status::kOk);
  replies.release_messages();
  EXPECT_EQ(overwrite.wait_for_outcome().status, Status::kQuotaExceeded);
}

TEST_F(QuotaScenario, OverwriteThatCannotFitEvictsNothing) {
  start_with_policy({.quota_bytes = 10'000, .is_evictable = true});
  write_key(writer_, {.key = 0, .value_size = 5000 - kOverheadBytes, .is_evictable = false});
  ASSERT_EQ(put_blob(1, 3000), Status::kOk);
  ASSERT_EQ(put_blob(2, 500), Status::kOk);
  run_for(1s);
  EXPECT_EQ(put_blob(1, 7000), Status::kQuotaExceeded);
  EXPECT_EQ(count_blobs(0, 3), 3);
  EXPECT_EQ(put_blob(1, 5000), Status::kOk);
}

TEST_F(QuotaScenario, PutThatCannotFitBesideUnreportedBlobsEvictsNothing) {
  start_with_policy({.quota_bytes = 100'000, .is_evictable = true});
  ASSERT_EQ(put_blob(0, 3000), Status::kOk);
  run_for(1s);
  for (KeyIndex key = 1; key < 5; ++key) write_key(writer_, {.key = key, .is_evictable = false});
  EXPECT_EQ(put_blob(5, 99'900), Status::kQuotaExceeded);
  EXPECT_TRUE(is_present(0));
}

TEST_F(QuotaScenario, SmallOldBlobsDoNotMakeEachShardEvictALargeOne) {
  start_with_policy({.quota_bytes = 2'000'000, .is_evictable = true});
  for (KeyIndex key = 100; key < 200; ++key) ASSERT_EQ(put_blob(key, 350), Status::kOk);
  // The last one passes 90% of the quota.
  for (KeyIndex key = 0; key < 23; ++key) ASSERT_EQ(put_blob(key, 80'000), Status::kOk);
  run_for(2s);
  const uint32_t blob_count = count_blobs(0, 23);
  EXPECT_TRUE(blob_count == 21 || blob_count == 22) << blob_count;
  EXPECT_EQ(count_blobs(8, 23), 15);
}

TEST_F(QuotaScenario, PutThatAnotherMemberRefusesEvictsNothing) {
  config_.node.replica_bytes = 10'000;
  start_cluster();
  const NodeId full_member = get_key_record(0).members[1].node;
  const NodeId evicting_member = get_key_record(0).members[2].node;
  const auto find_key_of_one = [this](NodeId member, NodeId other) {
    return find_key([&](const ShardRecord& record) { return record.has_member(member) && !record.has_member(other); });
  };
  const KeyIndex evictable_key = find_key_of_one(evicting_member, full_member);
  write_key(writer_, {.key = find_key_of_one(full_member, evicting_member), .value_size = 3000});
  write_key(writer_, {.key = evictable_key, .value_size = 3000, .is_evictable = true});
  run_for(1s);
  ASSERT_TRUE(is_present(evictable_key));
  ASSERT_EQ(put_blob(0, 8000), Status::kOutOfMemory);
  run_for(1s);
  EXPECT_TRUE(is_present(evictable_key));
}

// Each delay is just beyond a timeout of the reports, of the coordinator or of a lease.
class DelayedNodeScenario : public QuotaScenario, public testing::WithParamInterface<Duration> {};

TEST_P(DelayedNodeScenario, QuotaIsExact) {
  constexpr KeyIndex kBlobCount = 10;
  start_with_policy({.quota_bytes = kBlobCount * 1000});
  // After the last node, etcd is delayed.
  for (HostIndex host = 0; host <= config_.initial_host_count; ++host) {
    if (host < config_.initial_host_count) {
      cluster_->find_running_daemon(host)->get_loop().pause_now(GetParam());
    } else {
      for (HostIndex other = 0; other < host; ++other) cluster_->metadata.set_outage(other, GetParam());
    }
    writer_ = cluster_->find_running_daemon((host + 1) % config_.initial_host_count)->get_id();
    std::vector<Future<WriteOutcome>> puts;
    for (KeyIndex key = 0; key < 3 * kBlobCount; ++key) {
      puts.push_back(start_write(writer_, {.key = key, .value_size = 1000 - kOverheadBytes}));
      run_for(GetParam() / (2 * kBlobCount));
    }
    std::map<Status, KeyIndex> status_counts;
    for (const Future<WriteOutcome>& put : puts) ++status_counts[put.wait_for_outcome().status];
    ASSERT_EQ(status_counts,
              (std::map<Status, KeyIndex>{{Status::kOk, kBlobCount}, {Status::kQuotaExceeded, 2 * kBlobCount}}))
        << "host " << host;
    for (KeyIndex key = 0; key < 3 * kBlobCount; ++key)
      start_write(writer_, {.key = key, .value_size = std::nullopt}).wait_for_outcome();
    run_for(3s);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, DelayedNodeScenario, testing::Values(135ms, 260ms, 760ms, 2010ms, 3010ms, 5010ms));

}  // namespace
}  // namespace coblob::simulator
