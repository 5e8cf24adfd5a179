// Changes of a time to live, evictions and quotas.
#include "protocol/leases/copy_expiry.h"
#include "scenario.h"
#include "simulator/child_daemon.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class SetTtlScenario : public Scenario {
 protected:
  void SetUp() override {
    config_.node.refill = true;
    config_.node.max_inline_value_size = 100;
    config_.child_count = config_.max_host_count;
    start_cluster();
  }

  static ClientWrite make_ttl_change(Version version, Duration time_to_live = 1h) {
    return {.condition = WriteCondition::kIfVersion,
            .expected_version = version,
            .time_to_live = time_to_live,
            .keeps_value = true};
  }
  static Version get_readable_version(DaemonProcess& process) {
    const CacheEntry* entry = process.get_cache().find_readable_entry(0);
    return entry != nullptr ? entry->version : 0;
  }

  ChildDaemon& start_child_with_copy() {
    const HostIndex parent_host = get_daemon(reader_).get_host();
    ChildDaemon& child = cluster_->start_child(config_.max_host_count + parent_host);
    child.forced_parent_host = parent_host;
    run_for(1s);
    Client client(*cluster_, child.get_host());
    const Future<ReadOutcome> read(cluster_->context);
    client.read_key({}, read.get_callback());
    EXPECT_EQ(read.wait_for_outcome().status, Status::kOk);
    return child;
  }

  uint64_t count_transferred_bytes() {
    uint64_t byte_count = 0;
    for (Daemon* daemon : cluster_->get_running_daemons()) byte_count += daemon->get_transfer_totals().sent_bytes;
    return byte_count;
  }
};

TEST_F(SetTtlScenario, NoMessageCarriesTheValue) {
  write_key(writer_);
  ChildDaemon& child = start_child_with_copy();
  size_t payload_count = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* append = std::get_if<Append>(&routed.message))
      payload_count +=
          std::ranges::count_if(append->entries, [](const LogEntry& entry) { return entry.payload.is_present(); });
    if (const auto* invalidation = std::get_if<Invalidation>(&routed.message))
      payload_count += invalidation->successor ? 1 : 0;
    return false;
  });
  for (const uint32_t size : {50, 5000}) {
    Version version = write_key(writer_, {.value_size = size});
    read_version(spares_[0]);
    run_for(100ms);
    // Only the child has the copy then.
    get_daemon(reader_).get_cache().evict_entry(0);
    payload_count = 0;
    const uint64_t transferred_bytes = count_transferred_bytes();
    for (int count = 0; count < 3; ++count) {
      version = write_key(writer_, make_ttl_change(version));
      EXPECT_EQ(get_readable_version(get_daemon(spares_[0])), version);
      EXPECT_EQ(get_readable_version(child), version);
    }
    EXPECT_EQ(payload_count, 0);
    EXPECT_EQ(count_transferred_bytes(), transferred_bytes);
  }
}

TEST_F(SetTtlScenario, CopiesEndAfterAShortenedTimeToLiveWithoutADelete) {
  const Version version = write_key(writer_);
  ChildDaemon& child = start_child_with_copy();
  set_etcd_reachable(false);
  write_key(writer_, make_ttl_change(version, 1s));
  change_members({owner_, second_backup_});
  run_for(900ms);
  EXPECT_NE(get_readable_version(child), 0);
  run_for(2 * kExpiryTolerance);
  EXPECT_TRUE(child.get_cache().has_lease(kShard));
  EXPECT_EQ(get_readable_version(child), 0);
  EXPECT_EQ(get_readable_version(get_daemon(reader_)), 0);
}

TEST_F(SetTtlScenario, JoinerGetsTheValueWithTheEntry) {
  Version version = write_key(writer_);
  set_etcd_reachable(false);
  hold_messages<BackfillPage>(kAnyNode, spares_[0]);
  change_members({owner_, first_backup_, spares_[0]});
  run_for(100ms);
  const TrueTime start_time = get_time();
  version = write_key(writer_, make_ttl_change(version));
  EXPECT_LT(get_time() - start_time, 50ms);
  EXPECT_EQ(get_daemon(spares_[0]).get_status().replica_blob_count, 1);
}

TEST_F(SetTtlScenario, SharerThatMissedThePutDoesNotRenewItsOlderValue) {
  write_key(writer_);
  read_version(reader_);
  MessageHold& invalidations = hold_messages<Invalidation>(owner_, reader_);
  const Future<WriteOutcome> put = start_write(writer_);
  const Version version = read_version(spares_[0]);
  invalidations.stop_holding();
  const Version last_version = write_key(writer_, make_ttl_change(version));
  EXPECT_EQ(finish_write(put), version);
  EXPECT_EQ(get_readable_version(get_daemon(reader_)), last_version);
}

// The owner delays a round while kMaxSentRoundsPerKey rounds of the key are open.
TEST_F(SetTtlScenario, RoundThatMergesAPutAndAChangeBringsTheValue) {
  constexpr Version kOpenRoundCount = 16;
  write_key(writer_);
  for (const NodeId node : {reader_, spares_[1], spares_[2], spares_[3], first_backup_, second_backup_})
    read_version(node);
  MessageHold& answers = hold_messages<InvalidationAnswer>(spares_[1], owner_);
  Client client(*cluster_, get_daemon(owner_).get_host());
  const auto ignore_outcome = [](const auto& /*outcome*/) {};
  const Version put_version = cluster_->checker.get_highest_version(0) + kOpenRoundCount + 1;
  for (Version count = 0; count < kOpenRoundCount; ++count) start_write(owner_);
  client.write_key({}, ignore_outcome);
  // The Checker takes a change only of a version that it knows.
  const auto& put = cluster_->checker.get_writes().back();
  cluster_->checker.check_read(get_daemon(spares_[0]).get_index(), {}, {},
                               {Status::kOk, put_version, Checker::make_value(put)});
  client.write_key(make_ttl_change(put_version), ignore_outcome);
  run_for(kStepDuration);
  ASSERT_EQ(get_readable_version(get_daemon(reader_)), put_version - 1);
  answers.release_messages();
  run_for(50ms);
  EXPECT_EQ(get_readable_version(get_daemon(reader_)), put_version + 1);
  read_version(reader_);  // The Checker compares the bytes.
}

class EvictionScenario : public Scenario {
 protected:
  static constexpr ClientWrite kEvictablePut{.is_evictable = true};

  EvictionScenario() { config_.keys = {"k0", "k1", "k2", "k3", "k4"}; }

  void set_policy(const Policy& policy) {
    Client client(*cluster_, get_daemon(writer_).get_host());
    const Future<WriteOutcome> future(cluster_->context);
    client.update_policy("k", policy, kDefaultTimeout, future.get_callback());
    ASSERT_EQ(future.wait_for_outcome().status, Status::kOk);
  }
  Status get_read_status(KeyIndex key) {
    return start_read(reader_, {.key = key, .is_linearizable = true}).wait_for_outcome().status;
  }
  Status get_write_status(const ClientWrite& write) { return start_write(writer_, write).wait_for_outcome().status; }
  void request_eviction(Version max_version) {
    deliver_message(*cluster_, {first_backup_, owner_, EvictionRequest{.targets = {{kShard, 0, max_version}}}});
    run_for(kStepDuration);
  }
};

TEST_F(EvictionScenario, EvictionSparesAnUncommittedPutOfTheSameKey) {
  start_cluster();
  write_key(writer_, kEvictablePut);
  const Version last_version = write_key(writer_, {.key = 1, .is_evictable = true});
  MessageHold& replies = hold_messages<AppendReply>(first_backup_, owner_);
  const Future<WriteOutcome> put = start_write(writer_);
  request_eviction(last_version);
  replies.release_messages();
  finish_write(put);
  EXPECT_EQ(get_read_status(0), Status::kOk);
  EXPECT_EQ(get_read_status(1), Status::kNotFound);
}

TEST_F(EvictionScenario, LateRequestEvictsNoLaterBlob) {
  start_cluster();
  const Version version = write_key(writer_, kEvictablePut);
  write_key(writer_, {.key = 1, .is_evictable = true});
  request_eviction(version);
  EXPECT_EQ(get_read_status(0), Status::kNotFound);
  EXPECT_EQ(get_read_status(1), Status::kOk);
}

TEST_F(EvictionScenario, PutWaitsForTheEvictionsThatMakeItsRoom) {
  config_.node.replica_bytes = 10'000;
  start_cluster();
  write_key(writer_, {.key = 0, .value_size = 1000});
  write_key(writer_, {.key = 1, .value_size = 3000, .is_evictable = true});
  write_key(writer_, {.key = 2, .value_size = 3000, .is_evictable = true});
  EXPECT_EQ(get_write_status({.key = 3, .value_size = 9000}), Status::kOutOfMemory);
  EXPECT_EQ(get_read_status(1), Status::kOk);
  const TrueTime start_time = get_time();
  EXPECT_EQ(get_write_status({.key = 3, .value_size = 8000}), Status::kOk);
  EXPECT_LT(get_time() - start_time, 20ms);
  EXPECT_EQ(get_read_status(0), Status::kOk);
}

TEST_F(EvictionScenario, OverwriteThatCannotFitTheMemoryEvictsNothing) {
  config_.node.replica_bytes = 10'000;
  start_cluster();
  write_key(writer_, {.key = 0, .value_size = 5000});
  write_key(writer_, {.key = 1, .value_size = 2500, .is_evictable = true});
  write_key(writer_, {.key = 2, .is_evictable = true});
  run_for(100ms);
  EXPECT_EQ(get_write_status({.key = 1, .value_size = 6000, .is_evictable = true}), Status::kOutOfMemory);
  EXPECT_EQ(get_read_status(1), Status::kOk);
  EXPECT_EQ(get_read_status(2), Status::kOk);
  EXPECT_EQ(get_write_status({.key = 1, .value_size = 4200, .is_evictable = true}), Status::kOk);
}

TEST_F(EvictionScenario, OnlyEvictablePutsWaitBehindOneThatNeedsEvictions) {
  config_.node.replica_bytes = 10'000;
  start_cluster();
  write_key(writer_, {.key = 0, .value_size = 6000, .is_evictable = true});
  run_for(100ms);
  // No eviction commits.
  MessageHold& appends = hold_messages<Append>(owner_, first_backup_);
  const Future<WriteOutcome> large_put = start_write(writer_, {.key = 1, .value_size = 5000});
  std::set<std::string> reserved_keys;
  std::map<ValueId, std::string> keys;
  hold_matching_messages([&](const RoutedMessage& routed) {
    if (const auto* request = std::get_if<StageRequest>(&routed.message)) keys[request->payload.id] = request->blob_key;
    if (const auto* reply = std::get_if<StageReply>(&routed.message);
        reply != nullptr && routed.origin == first_backup_)
      reserved_keys.insert(keys[reply->id]);
    return false;
  });
  const Future<WriteOutcome> evictable_put = start_write(writer_, {.key = 2, .is_evictable = true});
  const Future<WriteOutcome> small_put = start_write(writer_, {.key = 3});
  EXPECT_EQ(reserved_keys, std::set<std::string>{"k3"});
  appends.release_messages();
  for (const auto* put : {&large_put, &evictable_put, &small_put}) finish_write(*put);
}

TEST_F(EvictionScenario, RetryOfTheWriteThatFilledTheQuotaIsNotRefused) {
  start_cluster();
  set_policy({.quota_bytes = 2000});
  hold_messages<WriteReply>(owner_, writer_);
  const Future<WriteOutcome> put = start_write(writer_, {.value_size = 1500});
  run_for(20ms);
  crash_node(owner_);
  finish_write(put);
  EXPECT_EQ(get_write_status({.key = 1, .value_size = 1500}), Status::kQuotaExceeded);
}

TEST_F(EvictionScenario, RefusalOfANewOwnerEndsAWriteThatTheFailedOwnerDidNotAnswer) {
  config_.node.replica_bytes = 10'000;
  start_cluster();
  set_policy({.quota_bytes = 50'000});
  hold_messages<WriteRequest>(writer_, owner_);
  const Future<WriteOutcome> beyond_memory = start_write(writer_, {.key = 0, .value_size = 20'000});
  const Future<WriteOutcome> beyond_quota = start_write(writer_, {.key = 1, .value_size = 60'000});
  crash_node(owner_);
  EXPECT_EQ(beyond_memory.wait_for_outcome().status, Status::kOutOfMemory);
  EXPECT_EQ(beyond_quota.wait_for_outcome().status, Status::kQuotaExceeded);
  EXPECT_EQ(get_read_status(0), Status::kNotFound);
}

TEST_F(EvictionScenario, OwnerThatHasNeverHadTheTotalsDoesNotDecideAlone) {
  start_cluster();
  write_key(writer_, {.value_size = 1500});
  MessageHold& replies = hold_messages<UsageReply>(kAnyNode, owner_);
  set_policy({.quota_bytes = 2000});
  const Future<WriteOutcome> put = start_write(writer_, {.key = 1, .value_size = 1500});
  run_for(1s);
  replies.stop_holding();
  EXPECT_EQ(put.wait_for_outcome().status, Status::kQuotaExceeded);
}

TEST_F(EvictionScenario, NoMessageIsSentAfterTheLastPolicyIsDeleted) {
  start_cluster();
  set_policy({});
  Client client(*cluster_, get_daemon(writer_).get_host());
  client.update_policy("k", std::nullopt, kDefaultTimeout, [](const WriteOutcome& /*outcome*/) {});
  run_for(1s);
  size_t report_count = 0;
  hold_matching_messages([&](const RoutedMessage& routed) {
    report_count += std::holds_alternative<UsageReport>(routed.message) ? 1 : 0;
    return false;
  });
  write_key(writer_);
  run_for(2s);
  EXPECT_EQ(report_count, 0);
}

struct QuotaCase {
  uint32_t blob_count = 0;  // That the quota holds.
  bool is_evictable = false;
};

// Each node writes new keys as fast as it can.
class ManyOwnersScenario : public testing::TestWithParam<QuotaCase> {
 protected:
  static constexpr HostIndex kHostCount = 32;
  static constexpr KeyIndex kKeyCount = 4000;
  static constexpr uint32_t kValueSize = 675;
  static constexpr uint64_t kBlobBytes = 1000;

  static SimulationConfig make_config() {
    SimulationConfig config;
    config.initial_host_count = config.max_host_count = config.failure_domain_count = kHostCount;
    config.node.expected_node_count = kHostCount;
    for (KeyIndex key = 0; key < kKeyCount; ++key) config.keys.push_back(fmt::format("k{:04}", key));
    return config;
  }

  void write_next_key(Client& client) {
    if (next_key_ == kKeyCount) return;
    client.write_key({.key = next_key_++, .value_size = kValueSize}, [this, &client](const WriteOutcome& outcome) {
      ++status_counts_[outcome.status];
      ++finished_count_;
      write_next_key(client);
    });
  }

  uint64_t count_stored_blobs() {
    uint64_t byte_count = 0;
    for (Daemon* daemon : cluster_.get_running_daemons()) byte_count += daemon->get_node().get_context().blob_bytes;
    return byte_count / kBlobBytes / kReplicaCount;
  }

  Cluster cluster_{make_config(), {}};
  std::deque<Client> clients_;
  KeyIndex next_key_ = 0;
  KeyIndex finished_count_ = 0;
  std::map<Status, uint32_t> status_counts_;
};

TEST_P(ManyOwnersScenario, UseStaysAtTheQuota) {
  const auto [blob_count, is_evictable] = GetParam();
  for (HostIndex host = 0; host < kHostCount; ++host) {
    cluster_.start_daemon(host);
    clients_.emplace_back(cluster_, host);
  }
  RecoveryChecks(cluster_).wait_for_full_replication();
  cluster_.context.run_for(2s);
  const Future<WriteOutcome> update(cluster_.context);
  clients_[0].update_policy("k", Policy{blob_count * kBlobBytes, is_evictable}, kDefaultTimeout, update.get_callback());
  ASSERT_EQ(update.wait_for_outcome().status, Status::kOk);

  const TrueTime start_time = cluster_.context.get_time();
  for (Client& client : clients_) write_next_key(client);
  uint64_t max_count = 0;
  while (finished_count_ < kKeyCount && !cluster_.context.get_violation()) {
    cluster_.context.run_for(1ms);
    max_count = std::max(max_count, count_stored_blobs());
  }
  fmt::print("at most {} of {} blobs, {} writes in {} ms\n", max_count, blob_count, status_counts_[Status::kOk],
             (cluster_.context.get_time() - start_time) / 1ms);
  EXPECT_FALSE(cluster_.context.get_violation());
  EXPECT_LE(max_count, blob_count + blob_count / 20);
  EXPECT_EQ(status_counts_[Status::kOk] + status_counts_[Status::kQuotaExceeded], kKeyCount);
  EXPECT_GE(status_counts_[Status::kOk], is_evictable ? kKeyCount : blob_count);
  cluster_.context.run_for(1s);
  EXPECT_GE(count_stored_blobs(), blob_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Quotas, ManyOwnersScenario,
                         testing::Values(QuotaCase{20}, QuotaCase{1000}, QuotaCase{100, true}, QuotaCase{1000, true}));

}  // namespace
}  // namespace coblob::simulator
