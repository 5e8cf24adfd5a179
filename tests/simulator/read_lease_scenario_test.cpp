// How long writes wait for a silent or late sharer, and how that sharer returns. mutations/ names the rules that each
// scenario tests.
#include "protocol/runtime/context.h"
#include "scenario.h"
#include "simulator/lapse_monitor.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class ReadLeaseScenario : public Scenario {
 protected:
  static constexpr Duration kMaxStall = 400ms;

  void SetUp() override {
    config_.node.refill = true;
    config_.keys = {"written", "constant"};
    start_with_cached_value();
    read_version(reader_, {.key = 1});
    start_lapse_monitor(*cluster_);
  }

  const protocol::Context& get_state(NodeId node) { return get_daemon(node).get_node().get_context(); }
  bool can_read(KeyIndex key = 0) { return get_daemon(reader_).get_cache().find_readable_entry(key) != nullptr; }
  bool regains_copy_within(Duration timeout) {
    return cluster_->context.run_until([this] { return can_read(); }, timeout);
  }
  bool keeps_copy_for(Duration duration) {
    return !cluster_->context.run_until([this] { return !can_read(); }, duration);
  }
  void pause_reader(Duration duration) { get_daemon(reader_).get_loop().pause_now(duration); }
  void delay_node(NodeId node, Duration lateness, Duration duration = 1h) {
    cluster_->network.delay_host(get_daemon(node).get_host(), lateness, duration);
  }
  Duration time_write() {
    const TrueTime start_time = get_time();
    write_key(writer_);
    return get_time() - start_time;
  }
};

// The isolation is too short for a failover, and ends between two resends of the round.
TEST_F(ReadLeaseScenario, BrieflyIsolatedOwnerRevokesNoReadLease) {
  for (const Duration isolation : {350ms, 450ms, 550ms, 600ms}) {
    MessageHold& invalidations = hold_messages<Invalidation>(owner_, kAnyNode);
    const auto write = start_write(writer_);
    invalidations.stop_holding();
    partition_nodes({owner_}, isolation);
    EXPECT_FALSE(cluster_->context.run_until([this] { return !can_read(1); }, 3s)) << isolation / 1ms;
    finish_write(write);
    ASSERT_EQ(get_record().get_owner(), owner_);
    run_for(5s);
    read_version(reader_);
  }
}

TEST_F(ReadLeaseScenario, PausedSharerDelaysOneWriteByItsReadLease) {
  hold_messages<LapseQuery>(kAnyNode, kAnyNode);
  // Each pause begins in another phase of the heartbeats and of the lease cycles.
  for (int count = 0; count < 8; ++count) {
    pause_reader(1s);
    EXPECT_LT(time_write(), kMaxStall);
    EXPECT_LT(time_write(), 10ms);
    run_for(3013ms);
    ASSERT_TRUE(can_read());
  }
}

TEST_F(ReadLeaseScenario, ReturningSharerGetsTheMissedRoundWithoutARevalidation) {
  hold_messages<RevalidationRequest>(reader_, kAnyNode);
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  pause_reader(1s);
  const Version version = write_key(writer_);
  run_for(1500ms);
  EXPECT_FALSE(can_read(1));
  invalidations.stop_holding();
  ASSERT_TRUE(regains_copy_within(500ms));
  EXPECT_EQ(get_daemon(reader_).get_cache().find_readable_entry(0)->version, version);
  EXPECT_TRUE(can_read(1));
}

TEST_F(ReadLeaseScenario, SharerReturnsAlthoughItAnswersEachRoundAfterTheNextWrite) {
  pause_reader(600ms);
  delay_node(reader_, 60ms);
  for (int count = 0; count < 150; ++count) {
    start_write(writer_);
    run_for(5ms);
  }
  EXPECT_TRUE(can_read());
}

TEST_F(ReadLeaseScenario, WritesStopWaitingForASharerThatStaysLate) {
  delay_node(reader_, 900ms);
  EXPECT_LT(time_write(), 700ms);
  run_for(1s);
  for (int count = 0; count < 100; ++count) {
    EXPECT_LT(time_write(), 10ms);
    run_for(100ms);
  }
  EXPECT_FALSE(can_read());
  EXPECT_TRUE(get_state(reader_).node_lease.is_valid());
  delay_node(reader_, 0ms);
  EXPECT_TRUE(regains_copy_within(2s));
}

// The grant of that grantor expires, although the sharer keeps asking for it. The grantors prove a lapse only within
// one generation.
TEST_F(ReadLeaseScenario, StalledGrantorStartsNoGenerationWhileItIsAsked) {
  const std::vector<NodeId> grantors = get_state(reader_).node_lease.get_peers().to_vector();
  const auto get_generation = [&] {
    return get_state(grantors.back()).node_lease_grantor.get_read_attestation(reader_).value().generation;
  };
  const uint64_t generation = get_generation();
  hold_messages<Heartbeat>(reader_, grantors.front());
  run_for(1500ms);
  EXPECT_EQ(get_generation(), generation);
}

TEST_F(ReadLeaseScenario, SharerDeclaresALapseThatItsGrantorsDoNotAttest) {
  hide_revocations();
  hold_messages<Invalidation>(kAnyNode, reader_);
  MessageHold& read_grants = hold_matching_messages([this](RoutedMessage routed) {
    auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    if (heartbeat == nullptr || routed.destination != reader_) return false;
    heartbeat->node_lease_grant.read_duration = {};
    deliver_message(*cluster_, routed);
    return true;
  });
  EXPECT_LT(time_write(), 3 * get_read_lease(config_.node));
  read_grants.stop_holding();
  EXPECT_FALSE(regains_copy_within(1s));
  EXPECT_TRUE(get_state(reader_).node_lease.has_read_lease());
}

TEST_F(ReadLeaseScenario, RepeatedRevocationsLastLonger) {
  const auto measure_lapse = [this] {
    MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
    write_key(writer_);
    invalidations.release_messages();
    const TrueTime start_time = get_time();
    EXPECT_TRUE(regains_copy_within(5s));
    return get_time() - start_time;
  };
  EXPECT_LT(measure_lapse(), 1s);
  for (int count = 0; count < 4; ++count) measure_lapse();
  EXPECT_GT(measure_lapse(), 2s);
  run_for(config_.node.cluster.cache_lease);
  EXPECT_LT(measure_lapse(), 1s);
}

TEST_F(ReadLeaseScenario, RevokedSharerReturnsUnderContinuousWrites) {
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  write_key(writer_);
  invalidations.stop_holding();
  delay_node(reader_, 60ms);
  for (int count = 0; count < 200; ++count) {
    start_write(writer_);
    run_for(5ms);
  }
  EXPECT_TRUE(can_read());
}

TEST_F(ReadLeaseScenario, WritesStopWaitingForALateSharer) {
  cluster_->network.delay_host(get_daemon(reader_).get_host(), 300ms, 1h);
  const auto count_delayed_writes = [this](Duration duration) {
    int count = 0;
    for (const TrueTime end_time = get_time() + duration; get_time() < end_time; run_for(100ms)) {
      start_read(reader_);
      const TrueTime start_time = get_time();
      write_key(writer_);
      count += get_time() - start_time > 100ms ? 1 : 0;
    }
    return count;
  };
  count_delayed_writes(20s);
  const int delayed_write_count = count_delayed_writes(20s);
  EXPECT_EQ(delayed_write_count, 0);
}

TEST_F(ReadLeaseScenario, SlightlyLateSharerKeepsReading) {
  for (const Duration lateness : {100ms, 200ms}) {
    delay_node(reader_, lateness);
    EXPECT_TRUE(keeps_copy_for(2s)) << lateness / 1ms;
  }
}

TEST_F(ReadLeaseScenario, ReadLeasesGrowOnASlowNetwork) {
  for (const Daemon* daemon : cluster_->get_running_daemons()) delay_node(daemon->get_id(), 300ms);
  run_for(4s);
  EXPECT_TRUE(keeps_copy_for(5s));
}

TEST_F(ReadLeaseScenario, GapWithoutAttestationsNeedsNoNewCacheLease) {
  hold_lease_cycles(kAnyNode, reader_);
  MessageHold& grants = hold_messages<Heartbeat>(kAnyNode, reader_);
  ASSERT_FALSE(keeps_copy_for(kMaxStall));
  grants.release_messages();
  EXPECT_TRUE(regains_copy_within(70ms));
}

TEST_F(ReadLeaseScenario, ProvedLapseVoidsTheCacheLeases) {
  hold_messages<Invalidation>(kAnyNode, reader_);
  // The node lease survives this.
  MessageHold& requests = hold_messages<Heartbeat>(reader_, kAnyNode);
  EXPECT_LT(time_write(), 600ms);
  requests.stop_holding();
  EXPECT_FALSE(regains_copy_within(1s));
}

TEST_F(ReadLeaseScenario, DelayedProofDoesNotEndALaterGrant) {
  MessageHold& proofs = hold_messages<LeaseAnnouncement>(kAnyNode, owner_);
  pause_reader(600ms);
  run_for(900ms);
  read_version(reader_);
  ASSERT_TRUE(regains_copy_within(100ms));
  hold_lease_cycles(reader_, kAnyNode);
  hold_messages<Invalidation>(kAnyNode, reader_);
  const auto write = start_write(writer_);
  proofs.release_messages();
  run_for(500ms);
  EXPECT_FALSE(write.is_ready());
}

TEST_F(ReadLeaseScenario, RevokedSharerReturnsOnceItAnswers) {
  MessageHold& invalidations = hold_messages<Invalidation>(kAnyNode, reader_);
  EXPECT_LT(time_write(), config_.node.cluster.ownership_lease + config_.node.node_lease);
  run_for(500ms);
  EXPECT_LT(time_write(), 10ms);
  invalidations.stop_holding();
  EXPECT_TRUE(regains_copy_within(1s));
}

TEST_F(ReadLeaseScenario, OwnerThatReachesNoSharerRevokesNone) {
  std::vector<NodeId> sharers = spares_;
  sharers.push_back(reader_);
  for (const NodeId sharer : spares_) read_version(sharer);
  hold_messages<InvalidationAnswer>(kAnyNode, owner_);
  const auto write = start_write(writer_, {.timeout = 10s});
  const auto has_lapsed = [this](NodeId node) { return !get_state(node).node_lease.has_read_lease(); };
  EXPECT_FALSE(cluster_->context.run_until([&] { return std::ranges::any_of(sharers, has_lapsed); }, 5s));
  finish_write(write);
}

}  // namespace
}  // namespace coblob::simulator
