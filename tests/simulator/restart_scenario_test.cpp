// The rolling restarts of docs/operations.md.
#include <gmock/gmock.h>

#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

class RestartScenario : public Scenario {
 protected:
  static constexpr HostIndex kHostCount = 5;
  static constexpr KeyIndex kKeyCount = 60;

  RestartScenario() {
    config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = kHostCount;
    config_.node.expected_node_count = kHostCount;
    config_.node.cluster.shard_count = 8 * kHostCount;
    config_.node.refill = true;
    for (KeyIndex key = 1; key < kKeyCount; ++key) config_.keys.push_back('k' + std::to_string(key));
  }

  Daemon& get_host_daemon(HostIndex host) { return *cluster_->find_latest_daemon(host % kHostCount); }

  // Writes the keys in turn on another host, while the workers of restarted_host keep reading them.
  void write_until(HostIndex restarted_host, const std::function<bool()>& is_complete) {
    for (const TrueTime deadline = get_time() + 20s; !is_complete(); next_key_ = (next_key_ + 1) % kKeyCount) {
      const TrueTime start_time = get_time();
      ASSERT_LT(start_time, deadline);
      write_key(get_host_daemon(restarted_host + 2).get_id(), {.key = next_key_});
      longest_write_ = std::max(longest_write_, get_time() - start_time);
      if (Daemon& daemon = get_host_daemon(restarted_host); daemon.is_running())
        start_read(daemon.get_id(), {.key = next_key_});
    }
  }

  KeyIndex next_key_ = 0;
  Duration longest_write_{};
};

TEST_F(RestartScenario, NoWriteStallsIfEachNodeIsSafeToStop) {
  start_cluster();
  for (HostIndex index = 0; index < 3 * kHostCount; ++index) {
    const HostIndex host = index % kHostCount;
    write_until(host, [&] { return get_host_daemon(host).get_status().is_safe_to_stop; });
    cluster_->drain_daemon(get_host_daemon(host));
    write_until(host, [&] { return !get_host_daemon(host).is_running(); });
    Daemon& daemon = cluster_->start_daemon(host);
    write_until(host, [&] { return daemon.get_status().leased_shard_count == config_.node.cluster.shard_count; });
  }
  EXPECT_LT(longest_write_ / 1ms, 300);
}

// Three failure domains of three nodes. Host N is in domain N % 3.
class DomainRestartScenario : public Scenario {
 protected:
  static constexpr HostIndex kHostCount = 9;
  static constexpr KeyIndex kKeyCount = 180;
  static constexpr KeyIndex kHotKeyCount = 6;
  static constexpr uint32_t kValueSize = 4000;
  static constexpr uint64_t kDomainBytes = uint64_t{kKeyCount} * kValueSize;

  DomainRestartScenario() {
    config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = kHostCount;
    config_.failure_domain_count = 3;
    config_.node.cluster.shard_count = 2 * kHostCount;
    for (KeyIndex key = 1; key < kKeyCount; ++key) config_.keys.push_back('k' + std::to_string(key));
  }

  Daemon& get_host_daemon(HostIndex host) { return *cluster_->find_latest_daemon(host); }
  NodeId get_node(HostIndex host) { return get_host_daemon(host).get_id(); }
  static std::vector<HostIndex> get_domain_hosts(HostIndex domain) {
    std::vector<HostIndex> hosts;
    for (HostIndex host = domain; host < kHostCount; host += 3) hosts.push_back(host);
    return hosts;
  }

  void start_with_values() {
    start_cluster();
    cluster_->context.rates.max_file_delay = 4s;
    for (KeyIndex key = 0; key < kKeyCount; ++key)
      versions_.push_back(write_key(writer_, {.key = key, .value_size = kValueSize}));
    run_for(10s);
    hold_matching_messages([this](const RoutedMessage& routed) {
      if (const auto* page = std::get_if<protocol::BackfillPage>(&routed.message)) {
        for (const protocol::BlobState& blob : page->blobs) copied_bytes_ += blob.payload.size;
      }
      return false;
    });
  }
  // Writes the hot keys on writer_host, and reads them on each other host that admits operations.
  void run_load_until(HostIndex writer_host, const std::function<bool()>& is_complete, Duration timeout = 30s) {
    for (const TrueTime deadline = get_time() + timeout; !is_complete(); run_for(20ms)) {
      const TrueTime start_time = get_time();
      ASSERT_LT(start_time, deadline);
      const KeyIndex key = write_count_++ % kHotKeyCount;
      versions_[key] = write_key(get_node(writer_host), {.key = key, .value_size = kValueSize});
      longest_write_ = std::max(longest_write_, get_time() - start_time);
      Daemon& reader = get_host_daemon(write_count_ % kHostCount);
      if (!reader.is_running() || reader.get_status().leased_shard_count == 0) continue;
      loading_read_count_ += reader.get_status().is_loading_replicas ? 1 : 0;
      saving_read_count_ += reader.get_node().is_save_due() ? 1 : 0;
      if (!reader.has_stop_signal || reader.get_node().is_save_due()) {
        ASSERT_EQ(read_version(reader.get_id(), {.key = key}), versions_[key]);
      }
    }
  }
  protocol::DomainStatus get_domain_status(HostIndex host, HostIndex domain) {
    return get_host_daemon(host).get_status().failure_domains.at(domain);
  }
  void stop_for_restart(HostIndex writer_host, const std::vector<HostIndex>& hosts) {
    for (const HostIndex host : hosts) cluster_->drain_daemon(get_host_daemon(host), protocol::DrainPurpose::kRestart);
    run_load_until(writer_host, [&] {
      return std::ranges::none_of(hosts, [this](HostIndex host) { return get_host_daemon(host).is_running(); });
    });
  }
  void wait_for_full_replication(HostIndex writer_host, Duration timeout = 30s) {
    run_load_until(
        writer_host, [&] { return cluster_->reports_full_replication(get_host_daemon(writer_host)); }, timeout);
  }
  void check_values(HostIndex host) {
    for (KeyIndex key = 0; key < kKeyCount; ++key)
      EXPECT_EQ(read_version(get_node(host), {.key = key}), versions_[key]);
  }
  void restart_each_domain() {
    for (HostIndex domain = 0; domain < 3; ++domain) {
      const HostIndex writer_host = (domain + 1) % 3;
      run_load_until(writer_host, [&] { return get_domain_status(writer_host, domain).is_safe_to_stop; });
      stop_for_restart(writer_host, get_domain_hosts(domain));
      EXPECT_FALSE(get_domain_status(writer_host, writer_host).is_safe_to_stop);
      for (const HostIndex host : get_domain_hosts(domain)) cluster_->start_daemon(host);
      wait_for_full_replication(writer_host);
      for (const HostIndex host : get_domain_hosts(domain))
        EXPECT_EQ(get_host_daemon(writer_host).get_node().get_context().map.get_load(get_node(host)).replica_count, 6);
    }
    check_values(0);
    EXPECT_LE(copied_bytes_, 3 * kHotKeyCount * kValueSize);
    EXPECT_LT(longest_write_ / 1ms, 300);
    EXPECT_GT(loading_read_count_, 0U);
    EXPECT_GT(saving_read_count_, 0U);
  }

  std::vector<Version> versions_;
  uint64_t copied_bytes_ = 0;
  uint32_t write_count_ = 0;
  uint32_t loading_read_count_ = 0;
  uint32_t saving_read_count_ = 0;
  Duration longest_write_{};
};

TEST_F(DomainRestartScenario, CopiesOnlyTheChangedValues) {
  start_with_values();
  restart_each_domain();
}

TEST_F(DomainRestartScenario, CopiesOnlyTheChangedValuesWithPersistence) {
  config_.node.persistence.is_enabled = true;
  start_with_values();
  restart_each_domain();
}

TEST_F(DomainRestartScenario, NeedsNoMemoryForTheReplicasOfTheDomain) {
  config_.node.replica_bytes = kDomainBytes / 3 * 3 / 2;
  start_with_values();
  restart_each_domain();
}

TEST_F(DomainRestartScenario, OthersCopyTheShardsOfANodeThatDoesNotReturn) {
  config_.node.backfill_delay = 2s;
  start_with_values();
  const TrueTime start_time = get_time();
  stop_for_restart(1, {0});
  wait_for_full_replication(1);
  EXPECT_GT(get_time() - start_time, protocol::get_restart_timeout(config_.node));
  check_values(1);
}

TEST_F(DomainRestartScenario, RebootMayTakeLongerThanTheBackfillDelay) {
  config_.node.backfill_delay = 2s;
  start_with_values();
  stop_for_restart(1, get_domain_hosts(0));
  run_for(5s);
  for (const HostIndex host : get_domain_hosts(0)) cluster_->start_daemon(host);
  wait_for_full_replication(1);
  EXPECT_LE(copied_bytes_, kHotKeyCount * kValueSize);
}

TEST_F(DomainRestartScenario, OthersCopyAtOnceIfTheNodeReturnsWithoutItsFile) {
  start_with_values();
  stop_for_restart(1, {0});
  cluster_->delete_saved_file(0);
  cluster_->start_daemon(0);
  wait_for_full_replication(1, 5s);
  check_values(0);
}

TEST_F(DomainRestartScenario, SecondMemberOfAShardWaitsUntilItHasTwoOtherCopies) {
  start_with_values();
  stop_for_restart(2, get_domain_hosts(0));
  stop_for_restart(2, {1});
  for (const HostIndex host : {0, 1, 3, 6}) cluster_->get_disk(host) = {};
  crash_node(get_node(5));
  for (const HostIndex host : {0, 1, 3, 5, 6}) cluster_->start_daemon(host);
  ASSERT_TRUE(
      cluster_->context.poll_until([&] { return cluster_->reports_full_replication(get_host_daemon(2)); }, 30s));
  check_values(2);
}

TEST_F(DomainRestartScenario, SecondMemberOfAShardSavesNothingBeforeABackfill) {
  config_.node.cluster.shard_count = 1;
  start_with_values();
  MessageHold& pages = hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
  stop_for_restart(get_daemon(writer_).get_host(), {get_daemon(first_backup_).get_host()});
  Daemon& daemon = get_daemon(second_backup_);
  cluster_->drain_daemon(daemon, protocol::DrainPurpose::kRestart);
  const auto is_saving = [&] { return !daemon.is_running() || daemon.get_node().is_save_due(); };
  EXPECT_FALSE(cluster_->context.run_until(is_saving, config_.node.drain_timeout / 2));
  pages.stop_holding();
  EXPECT_TRUE(cluster_->context.run_until(is_saving, 30s));
}

TEST_F(DomainRestartScenario, CrashedNodeWithADiskLogCopiesOnlyTheChangedValues) {
  config_.node.persistence.is_enabled = true;
  config_.node.backfill_delay_min_bytes = 1;
  start_with_values();
  for (const HostIndex host : get_domain_hosts(0)) crash_node(get_node(host));
  const TrueTime start_time = get_time() + 5s;
  run_load_until(1, [&] { return get_time() > start_time; });
  for (const HostIndex host : get_domain_hosts(0)) cluster_->start_daemon(host);
  wait_for_full_replication(1);
  EXPECT_LE(copied_bytes_, kHotKeyCount * kValueSize);
  EXPECT_GT(loading_read_count_, 0U);
  check_values(0);
}

TEST_F(DomainRestartScenario, LoadingNodesDoNotReportTheirShardsAsEmpty) {
  start_with_values();
  for (Daemon* daemon : cluster_->get_running_daemons()) cluster_->drain_daemon(*daemon);
  ASSERT_TRUE(cluster_->context.run_until([&] { return cluster_->get_running_daemons().empty(); }, 30s));
  cluster_->is_loss_impossible = true;
  cluster_->context.rates.max_file_delay = 20s;
  for (HostIndex host = 0; host < kHostCount; ++host) cluster_->start_daemon(host);
  ASSERT_TRUE(
      cluster_->context.poll_until([&] { return cluster_->reports_full_replication(get_host_daemon(0)); }, 60s));
  check_values(0);
}

// A refusal would count toward data_lost.
TEST_F(DomainRestartScenario, LoadingNodeRefusesNoBackfill) {
  config_.node.cluster.shard_count = 1;
  start_with_values();
  const HostIndex host = get_daemon(first_backup_).get_host();
  stop_for_restart(get_daemon(writer_).get_host(), {host});
  Daemon& daemon = cluster_->start_daemon(host);
  run_for(1s);
  ASSERT_TRUE(daemon.get_status().is_loading_replicas);
  bool has_answered = false;
  hold_matching_messages([&](const RoutedMessage& routed) {
    has_answered |= routed.origin == daemon.get_id() && std::holds_alternative<protocol::BackfillPage>(routed.message);
    return false;
  });
  protocol::BackfillRequest request;
  request.shard = kShard;
  request.epoch = get_record().epoch;
  deliver_message(*cluster_, {get_record().members.back().node, daemon.get_id(), request});
  run_for(100ms);
  EXPECT_FALSE(has_answered);
}

TEST_F(DomainRestartScenario, DomainWithHalfOfTheVotersIsNotSafeToStop) {
  config_.failure_domain_count = 2;
  start_with_values();
  const protocol::DomainStatus status = get_domain_status(1, 0);
  EXPECT_FALSE(status.is_safe_to_stop);
  EXPECT_THAT(status.stop_consequence, testing::HasSubstr("only 4 of the 9 voters would remain"));
}

}  // namespace
}  // namespace coblob::simulator
