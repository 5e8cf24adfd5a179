// The accounting of the time that reads wait.
#include <gmock/gmock.h>

#include "protocol/coherence/read_monitor.h"
#include "scenario.h"
#include "simulator/load_simulation.h"

namespace coblob::simulator {
namespace {

class ReadWaitScenario : public Scenario {
 protected:
  protocol::CauseWait get_wait(ReadWaitCause cause) {
    return get_daemon(reader_).get_status().read_waits.by_cause[static_cast<size_t>(cause)];
  }

  void wait_for_lease_expiry() {
    ASSERT_TRUE(
        cluster_->context.poll_until([this] { return !get_daemon(reader_).get_cache().has_lease(kShard); }, 10s));
  }

  void record_read_log() {
    get_daemon(reader_).log_observer = [this](std::string_view line) {
      if (line.find("read of key") != std::string_view::npos) log_lines_.emplace_back(line);
    };
  }

  std::vector<std::string> log_lines_;
};

TEST_F(ReadWaitScenario, FirstReadCountsAsNewKeyForItsOwner) {
  start_cluster();
  write_key(writer_);
  cluster_->network.delay_host(get_daemon(reader_).get_host(), 20ms, 1h);
  read_version(reader_);
  read_version(reader_);
  const protocol::CauseWait wait = get_wait(ReadWaitCause::kNewKey);
  EXPECT_EQ(wait.read_count, 1);
  EXPECT_EQ(wait.wait / 1ms, 20);
  EXPECT_THAT(get_daemon(reader_).get_status().read_waits.by_owner,
              testing::ElementsAre(testing::FieldsAre(get_host_name(get_daemon(owner_).get_host()), wait.wait)));
}

TEST_F(ReadWaitScenario, MissesOfAKnownKeyCountByCause) {
  start_with_cached_value();
  write_key(writer_);
  const Version version = read_version(reader_);
  EXPECT_EQ(get_wait(ReadWaitCause::kDroppedCopy).read_count, 1);

  start_read(reader_, {.min_version = version + 1, .timeout = 100ms}).wait_for_outcome();
  EXPECT_GE(get_wait(ReadWaitCause::kConsistency).wait, 100ms);

  write_key(writer_, {.value_size = config_.node.max_inline_value_size + 1});
  read_version(reader_);
  EXPECT_EQ(get_wait(ReadWaitCause::kLargeValue).read_count, 1);
  EXPECT_EQ(get_wait(ReadWaitCause::kDroppedCopy).read_count, 1);
}

TEST_F(ReadWaitScenario, ReadDuringAnUnfinishedRevalidationCountsAsRevalidation) {
  start_with_cached_value();
  hold_messages<protocol::RevalidationReply>(kAnyNode, reader_);
  crash_node(owner_);
  wait_for_lease_expiry();
  read_version(reader_);
  EXPECT_EQ(get_wait(ReadWaitCause::kRevalidation).read_count, 1);
}

TEST_F(ReadWaitScenario, RefillOfAnEarlierTermReplacesACopyThatAwaitsRevalidation) {
  config_.node.refill = true;
  const Version old_version = start_with_cached_value();
  MessageHold& invalidations = hold_messages<protocol::Invalidation>(kAnyNode, reader_);
  MessageHold& replies = hold_messages<protocol::RevalidationReply>(kAnyNode, reader_);
  start_write(writer_);
  invalidations.wait_for_message();
  crash_node(owner_);
  replies.wait_for_message();
  invalidations.release_messages();
  EXPECT_GT(read_version(reader_), old_version);
  replies.release_messages();
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), version);
  EXPECT_EQ(get_wait(ReadWaitCause::kDroppedCopy).read_count, 0);
}

TEST_F(ReadWaitScenario, FailedReadsWithoutALeaseAreLoggedWithARateLimit) {
  config_.keys = {"k\n"};
  start_with_cached_value();
  record_read_log();
  set_etcd_reachable(false);
  partition_nodes({reader_});
  wait_for_lease_expiry();
  for (int index = 0; index < 30; ++index) start_read(reader_, {.timeout = 500ms}).wait_for_outcome();
  EXPECT_GE(get_wait(ReadWaitCause::kNoLease).wait, 15s);
  EXPECT_EQ(get_daemon(reader_).get_status().counters.failed_reads, 30);
  ASSERT_EQ(log_lines_.size(), 2);
  EXPECT_THAT(log_lines_[0], testing::StartsWith("failed read of key 'k\\n': unavailable"));
  EXPECT_THAT(log_lines_[0],
              testing::HasSubstr(fmt::format("owner 'h{}', cause no_lease", get_daemon(owner_).get_host())));
}

TEST_F(ReadWaitScenario, OnlyASlowReadIsLogged) {
  Version version = start_with_cached_value();
  record_read_log();
  for (const Duration delay : {500ms, 1100ms}) {
    const Future<ReadOutcome> read = start_read(reader_, {.min_version = version + 1});
    run_for(delay);
    version = write_key(writer_);
    EXPECT_EQ(read.wait_for_outcome().version, version);
  }
  EXPECT_EQ(get_daemon(reader_).get_status().counters.slow_reads, 1);
  EXPECT_THAT(log_lines_, testing::ElementsAre(testing::StartsWith("slow read of key 'k': ok after waiting 1")));
}

TEST(ReadWaitTest, BoundedOwnerListKeepsTheLateOwner) {
  LoadSimulation simulation({.node_count = 24, .groups = {{"created", 480, 16, 16, 24, 100'000, 300, 0, true}}});
  simulation.get_cluster().network.delay_host(5, 50ms, 1s);
  // Otherwise its backups would answer.
  const TypeMask type_mask = TypeMask(1) << protocol::Message(protocol::BackupReadRequest()).index();
  simulation.get_cluster().network.add_filter({.type_mask = type_mask, .is_lossy = true, .end_time = TrueTime::max()});
  simulation.run_for(2s);
  const std::vector<protocol::OwnerWait> owners = simulation.get_daemon(0).get_status().read_waits.by_owner;
  ASSERT_EQ(owners.size(), protocol::ReadMonitor::kMaxOwnerCount);
  EXPECT_EQ(owners[0].name, "h5");
}

}  // namespace
}  // namespace coblob::simulator
