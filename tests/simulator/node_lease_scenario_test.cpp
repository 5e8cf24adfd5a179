// The node lease of reader_, and the proofs of its lapse. mutations.toml names the rules that each scenario tests.
#include <gtest/gtest-spi.h>

#include "protocol/runtime/context.h"
#include "scenario.h"
#include "simulator/lapse_monitor.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class NodeLeaseScenario : public Scenario {
 protected:
  void SetUp() override {
    start_with_cached_value();
    start_lapse_monitor(*cluster_);
    const ClusterMap& map = get_state(reader_).map;
    grantors_ = find_grantors(map, reader_, map.get_roster(), kGrantorCount).to_vector();
  }

  const protocol::Context& get_state(NodeId node) { return get_daemon(node).get_node().get_context(); }
  bool has_node_lease() { return get_daemon(reader_).read_clock() < get_state(reader_).node_lease.get_deadline(); }
  bool keeps_node_lease(Duration duration) {
    return !cluster_->context.run_until([this] { return !has_node_lease(); }, duration);
  }

  // reader_ chooses the other four nodes after about 600 ms.
  void make_grantors_unresponsive() {
    for (const NodeId grantor : grantors_) hold_lease_cycles(grantor, kAnyNode);
  }
  void hold_heartbeats(NodeId first, NodeId second) {
    hold_messages<Heartbeat>(first, second);
    hold_messages<Heartbeat>(second, first);
  }
  MessageHold& hold_requests() {
    return hold_matching_messages([this](const RoutedMessage& routed) { return is_request(routed); });
  }
  bool is_request(const RoutedMessage& routed) const {
    return std::holds_alternative<Heartbeat>(routed.message) && routed.origin == reader_ &&
           is_grantor(routed.destination);
  }
  bool is_grantor(NodeId node) const { return std::ranges::count(grantors_, node) != 0; }

  void stop_node(NodeId node) {
    Daemon& daemon = get_daemon(node);
    daemon.get_loop().post_handler([&daemon](Time now) { daemon.get_node().stop(now); });
  }
  // Leaves reader_, owner_ and first_backup_.
  void shrink_to_three_nodes() {
    for (const NodeId node : spares_) stop_node(node);
    for (const NodeId node : {writer_, second_backup_}) stop_node(node);
    run_for(8s);
  }

  // reader_ requests 5 * node_lease from its grantors. Its delay ends 100 ms after this returns.
  void request_longest_node_lease() {
    cluster_->network.delay_host(get_daemon(reader_).get_host(), 1200ms, 6s);
    run_for(5900ms);
  }
  // Expects the node lease to lapse, and to be valid again after ownership_lease and the message delays.
  void expect_bounded_lapse() {
    ASSERT_FALSE(keeps_node_lease(5 * config_.node.node_lease + 1s));
    run_for(config_.node.cluster.ownership_lease + 2s);
    EXPECT_TRUE(keeps_node_lease(2s));
  }

  // Runs for duration, and expects that no grant of the node lease of reader_ is much longer than node_lease.
  void expect_short_grants(Duration duration) {
    const auto has_long_grant = [this](NodeId grantor) {
      const std::optional<LapseAnswer> answer = get_state(grantor).node_lease_grantor.answer_query({reader_});
      return answer && answer->time_to_expiry > config_.node.node_lease + 100ms;
    };
    EXPECT_FALSE(cluster_->context.run_until([&] { return std::ranges::any_of(grantors_, has_long_grant); }, duration));
  }

  Duration measure_write() {
    const TrueTime start_time = get_time();
    write_key(writer_);
    return get_time() - start_time;
  }

  std::vector<NodeId> grantors_;
};

TEST_F(NodeLeaseScenario, LostGrantorsStopAttestingBeforeTheNextLease) {
  hold_requests();
  make_grantors_unresponsive();
  run_for(2s);
  EXPECT_FALSE(has_node_lease());
  run_for(2s);
  EXPECT_TRUE(keeps_node_lease(1s));
}

TEST_F(NodeLeaseScenario, LateNodeRegainsItsLeaseAfterThreeGrantorsCrash) {
  request_longest_node_lease();
  for (const size_t index : {0, 1, 2}) cluster_->crash_daemon(get_daemon(grantors_[index]), CrashKind::kHost);
  expect_bounded_lapse();
}

// A known issue. Without its node lease, a node serves neither its shards nor its cached copies.
TEST_F(NodeLeaseScenario, LateNodeServesNoReadsAfterThreeGrantorsCrash) {
  request_longest_node_lease();
  for (const size_t index : {0, 1, 2}) cluster_->crash_daemon(get_daemon(grantors_[index]), CrashKind::kHost);
  constexpr Duration kSampleInterval = 50ms;
  Duration lapse_duration{};
  for (Duration elapsed{}; elapsed < 12s; elapsed += kSampleInterval) {
    run_for(kSampleInterval);
    if (!has_node_lease()) lapse_duration += kSampleInterval;
  }
  fmt::print("no node lease for {} ms\n", lapse_duration / 1ms);
  EXPECT_TRUE(has_node_lease());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lapse_duration / 1ms, config_.node.node_lease / 1ms), "lapse_duration");
}

// The lapse monitor fails this test if the grantors can still attest when the next lease starts.
TEST_F(NodeLeaseScenario, LostGrantorsOfALateNodeStopAttestingAsSoonAsAnyOthers) {
  request_longest_node_lease();
  hold_requests();
  make_grantors_unresponsive();
  expect_bounded_lapse();
}

TEST_F(NodeLeaseScenario, ReleasedGrantorsIgnoreADelayedRequest) {
  MessageHold& requests = hold_requests();
  run_for(100ms);
  requests.stop_holding();
  make_grantors_unresponsive();
  EXPECT_TRUE(keeps_node_lease(1s));
  hold_requests();
  run_for(kStepDuration);
  requests.release_messages();
  EXPECT_TRUE(keeps_node_lease(2s));
}

TEST_F(NodeLeaseScenario, NewGrantorsCountBeforeTheirFirstGrant) {
  hold_matching_messages([this](const RoutedMessage& routed) {
    const auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    return heartbeat != nullptr && routed.destination == reader_ && !is_grantor(routed.origin) &&
           heartbeat->node_lease_grant.duration > 0s;
  });
  make_grantors_unresponsive();
  run_for(1s);
  for (const NodeId node : (get_state(reader_).map.get_roster() - NodeSet(grantors_)).to_vector())
    hold_heartbeats(reader_, node);
  EXPECT_FALSE(keeps_node_lease(2s));
}

TEST_F(NodeLeaseScenario, FormerGrantorsStayUntilTheNewOnesGrant) {
  for (const NodeId node : (get_state(reader_).map.get_roster() - NodeSet(grantors_)).to_vector())
    hold_heartbeats(reader_, node);
  make_grantors_unresponsive();
  EXPECT_TRUE(keeps_node_lease(3s));
}

TEST_F(NodeLeaseScenario, GrantsOfNewGrantorsOutlastALongLease) {
  cluster_->network.delay_host(get_daemon(reader_).get_host(), 1200ms, 6s);
  run_for(6300ms);
  make_grantors_unresponsive();
  run_for(1100ms);
  partition_nodes({reader_});
  EXPECT_TRUE(keeps_node_lease(1s));
}

// A node that has not yet received a long grant can ask for a shorter one.
TEST_F(NodeLeaseScenario, ShorterRequestDoesNotShortenAGrant) {
  hold_matching_messages([this](RoutedMessage routed) {
    if (!is_request(routed)) return false;
    if (auto& request = std::get<Heartbeat>(routed.message).node_lease_request) request->duration = 1ms;
    deliver_message(*cluster_, routed);
    return true;
  });
  run_for(100ms);
  partition_nodes({reader_});
  EXPECT_TRUE(keeps_node_lease(400ms));
}

TEST_F(NodeLeaseScenario, SuccessiveGrantorFailuresDoNotAddUp) {
  hold_lease_cycles(reader_, kAnyNode);
  hold_heartbeats(reader_, grantors_[0]);
  run_for(1200ms);
  hold_heartbeats(reader_, grantors_[1]);
  hold_heartbeats(reader_, grantors_[2]);
  EXPECT_TRUE(keeps_node_lease(2s));
}

TEST_F(NodeLeaseScenario, GrantorsThatMissANewGenerationCountInTheOldOne) {
  hold_heartbeats(reader_, grantors_[0]);
  run_for(500ms);
  hold_messages<Heartbeat>(reader_, grantors_[1]);
  hold_messages<Heartbeat>(reader_, grantors_[2]);
  EXPECT_FALSE(keeps_node_lease(1s));
}

TEST_F(NodeLeaseScenario, EarlierAnswersDoNotCompleteAProof) {
  hold_lease_cycles(reader_, kAnyNode);
  run_for(1s);
  for (const size_t index : {0, 1}) {
    hold_messages<LapseAnswer>(grantors_[index], kAnyNode);
    hold_heartbeats(reader_, grantors_[index + 2]);
  }
  EXPECT_TRUE(keeps_node_lease(2s));
}

TEST_F(NodeLeaseScenario, GrantorsThatAreDeclaredDestroyedStillCount) {
  partition_nodes(grantors_);
  std::vector<std::string> names;
  for (const NodeId grantor : grantors_) {
    cluster_->metadata.set_outage(get_daemon(grantor).get_host(), 1h);
    names.push_back(get_host_name(get_daemon(grantor).get_host()));
  }
  run_for(1500ms);
  EXPECT_TRUE(
      get_daemon(reader_).get_node().declare_destroyed(names, /*is_forced=*/false, get_daemon(reader_).read_clock()));
  run_for(1s);
  EXPECT_TRUE(get_state(reader_).map.get_ended_nodes().contains_all(NodeSet(grantors_)));
  EXPECT_FALSE(has_node_lease());
}

TEST_F(NodeLeaseScenario, TwoGrantorsProveALapseInAClusterOfThree) {
  shrink_to_three_nodes();
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(1s);
  EXPECT_GT(get_state(owner_).proofs.get_lapse_time(reader_), kDistantPast);
}

TEST_F(NodeLeaseScenario, FourthNodeDoesNotOutvoteTwoGrantors) {
  shrink_to_three_nodes();
  for (const NodeId grantor : {owner_, first_backup_}) hold_messages<Heartbeat>(reader_, grantor);
  cluster_->start_daemon(get_daemon(writer_).get_host());
  run_for(2500ms);
  EXPECT_EQ(get_state(reader_).map.get_roster().size(), 4);
  EXPECT_FALSE(has_node_lease());
}

TEST_F(NodeLeaseScenario, SuspendedNodeUsesNoEarlierGrant) {
  get_daemon(reader_).suspend_host(2s);
  run_for(100ms);
  partition_nodes({reader_});
  run_for(2100ms);
  EXPECT_FALSE(has_node_lease());
}

// By the clock of reader_, its cache lease outlasts the time for which the owner tracks its copies.
TEST_F(NodeLeaseScenario, SuspendedSharerRevalidatesItsCopies) {
  const Duration duration = config_.node.cluster.cache_lease + 2s;
  set_etcd_reachable(false);  // So reader_ stays a voter.
  get_daemon(reader_).suspend_host(duration);
  partition_nodes({reader_}, duration);
  const Version version = write_key(writer_);
  run_for(duration + 1s);
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(NodeLeaseScenario, SuspendedGrantorsDoNotAttestLater) {
  for (const NodeId grantor : grantors_) get_daemon(grantor).suspend_host(5s);
  run_for(100ms);
  hold_requests();
  make_grantors_unresponsive();
  run_for(4s);
  EXPECT_TRUE(keeps_node_lease(3s));
}

TEST_F(NodeLeaseScenario, QueryFromBeforeASuspensionProvesNothing) {
  const NodeId observer = first_backup_;
  set_etcd_reachable(false);
  MessageHold& queries = hold_messages<LapseQuery>(observer, kAnyNode);
  hold_messages<Heartbeat>(second_backup_, observer);
  queries.wait_for_message();
  run_for(kStepDuration);
  get_daemon(observer).suspend_host(2s);
  get_daemon(second_backup_).get_loop().pause_now(1h);
  run_for(1500ms);
  queries.release_messages();
  hold_messages<LapseQuery>(observer, kAnyNode);
  run_for(1s);
  EXPECT_EQ(get_state(observer).proofs.get_lapse_time(second_backup_), kDistantPast);
}

TEST_F(NodeLeaseScenario, NodeHasNoLeaseOnceEtcdCanSayThatItStopped) {
  stop_node(reader_);
  get_daemon(reader_).get_loop().pause_now(1h);
  EXPECT_FALSE(get_daemon(reader_).get_cache().has_lease(kShard));
  write_key(writer_);
}

TEST_F(NodeLeaseScenario, LapseMonitorAllowsALeaseThatStartedJustBeforeACrash) {
  get_daemon(reader_).get_loop().pause_now(1010ms);
  run_for(1s);
  EXPECT_TRUE(cluster_->context.run_until([this] { return has_node_lease(); }, 30ms));
  get_daemon(reader_).get_cache().extend_all_leases(get_state(reader_).node_lease.get_deadline());
  crash_node(reader_);
  run_for(2s);
  EXPECT_FALSE(cluster_->context.get_violation());
}

TEST_F(NodeLeaseScenario, LeaseCyclesContinueWhenTwoRootsFail) {
  const std::vector<NodeId> roster = get_state(reader_).map.get_grantor_cycle();
  for (const NodeId root : {roster[0], roster[1]}) get_daemon(root).get_loop().pause_now(1h);
  EXPECT_FALSE(cluster_->context.run_until([this] { return !get_state(reader_).detector.is_responsive(writer_); }, 2s));
}

TEST_F(NodeLeaseScenario, LateNodeKeepsItsNodeLease) {
  for (const Duration lateness : {400ms, 800ms}) {
    cluster_->network.delay_host(get_daemon(reader_).get_host(), lateness, 1h);
    EXPECT_TRUE(keeps_node_lease(5s));
  }
}

TEST_F(NodeLeaseScenario, OneLateAnswerDoesNotLengthenTheLease) {
  std::vector<MessageHold*> answers;
  for (const size_t index : {0, 1}) answers.push_back(&hold_messages<Heartbeat>(grantors_[index], reader_));
  run_for(1s);
  for (MessageHold* answer : answers) answer->deliver_first_message();
  expect_short_grants(70ms);
  for (MessageHold* answer : answers) answer->stop_holding();
  expect_short_grants(200ms);
  partition_nodes({reader_});
  EXPECT_FALSE(keeps_node_lease(config_.node.node_lease + 100ms));
}

TEST_F(NodeLeaseScenario, LapseOfANodeThatOnlySendsIsProved) {
  // The grants of two grantors expire while reader_ still sends requests to the others.
  for (const size_t index : {0, 1}) hold_messages<Heartbeat>(grantors_[index], reader_);
  run_for(70ms);
  hold_matching_messages([this](const RoutedMessage& routed) { return routed.destination == reader_; });
  EXPECT_LT(measure_write(), 2 * config_.node.node_lease + 200ms);
}

// reader_ stops asking two grantors shortly before the other two.
TEST_F(NodeLeaseScenario, GrantorsKeepOneGenerationWhileAllGrantsExpire) {
  for (const NodeId grantor : {grantors_[0], grantors_[1]}) hold_messages<Heartbeat>(grantor, reader_);
  run_for(200ms);
  const uint64_t generation = get_state(grantors_[0]).node_lease_grantor.answer_query({reader_}).value().generation;
  hold_messages<Heartbeat>(kAnyNode, reader_);
  run_for(2 * config_.node.node_lease);
  for (const NodeId grantor : grantors_)
    EXPECT_EQ(get_state(grantor).node_lease_grantor.answer_query({reader_}).value().generation, generation);
}

TEST_F(NodeLeaseScenario, LapseOfARootThatOnlySendsIsProved) {
  const NodeId root = spares_.back();
  const std::vector<NodeId>& roster = get_state(root).map.get_grantor_cycle();
  ASSERT_LT(std::ranges::find(roster, root) - roster.begin(), 3);
  read_version(root);
  hold_matching_messages([root](const RoutedMessage& routed) { return routed.destination == root; });
  EXPECT_LT(measure_write(), 2 * config_.node.node_lease + 200ms);
}

// Its own announcements would otherwise keep it a voter, a grantor and a spare.
TEST_F(NodeLeaseScenario, RootThatOnlySendsIsExpelled) {
  const NodeId root = get_state(reader_).map.get_root_candidates().front();
  hold_matching_messages([root](const RoutedMessage& routed) { return routed.destination == root; });
  run_for(5s);
  EXPECT_FALSE(get_state(reader_).detector.is_responsive(root));
  EXPECT_FALSE(cluster_->log_monitor.get_voters().contains(root));
}

TEST_F(NodeLeaseScenario, LapseEndsACacheLeaseThatHasNotExpired) {
  hold_messages<Invalidation>(kAnyNode, reader_);
  get_daemon(reader_).get_loop().pause_now(1200ms);
  const Version version = write_key(writer_);
  run_for(1s);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(NodeLeaseScenario, GrantThatArrivesAfterALapseIsVoid) {
  get_daemon(reader_).get_cache().evict_entry(0);
  MessageHold& grants = hold_messages<LeaseAnnouncement>(kAnyNode, reader_);
  hold_lease_cycles(reader_, kAnyNode);
  get_daemon(reader_).get_loop().pause_now(1s);
  run_for(1200ms);
  EXPECT_TRUE(has_node_lease());
  grants.release_messages();
  read_version(reader_);
  hold_messages<Invalidation>(kAnyNode, reader_);
  write_key(writer_);
}

// The proof needs the resumed grantor, because another one fails together with reader_.
TEST_F(NodeLeaseScenario, BurstFromAResumedGrantorDelaysNoLaterProof) {
  std::erase(grantors_, owner_);
  MessageHold& heartbeats = hold_messages<Heartbeat>(reader_, grantors_[0]);
  run_for(1200ms);
  // The grantor answers each queued heartbeat, and asks for replies as a node without a lease does.
  MessageHold& replies = hold_matching_messages([&, remaining_count = 6](RoutedMessage routed) mutable {
    auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    if (heartbeat == nullptr || routed.origin != grantors_[0] || routed.destination != reader_) return false;
    heartbeat->hold_time = {};
    heartbeat->needs_reply = true;
    for (; remaining_count > 0; --remaining_count) deliver_message(*cluster_, routed);
    return true;
  });
  replies.wait_for_message();
  replies.stop_holding();
  heartbeats.release_messages();
  expect_short_grants(700ms);
  for (const NodeId node : {reader_, grantors_[1]}) cluster_->crash_daemon(get_daemon(node), CrashKind::kHost);
  const TrueTime crash_time = get_time();
  write_key(owner_);
  EXPECT_LT((get_time() - crash_time) / 1ms, 1300);
}

TEST_F(NodeLeaseScenario, ReadDuringARevalidationReplacesTheOldCopy) {
  MessageHold& replies = hold_messages<RevalidationReply>(owner_, reader_);
  set_etcd_reachable(false);  // So reader_ stays a voter.
  get_daemon(reader_).get_loop().pause_now(config_.node.cluster.cache_lease);
  run_for(config_.node.cluster.cache_lease + 1s);
  hold_messages<Invalidation>(kAnyNode, reader_);
  start_write(writer_);
  const Version version = read_version(reader_);
  replies.release_messages();
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(NodeLeaseScenario, ProofDoesNotEndALaterLease) {
  get_daemon(reader_).get_loop().pause_now(1s);
  run_for(2s);
  hold_lease_cycles(reader_, kAnyNode);
  hold_lease_cycles(kAnyNode, reader_);
  hide_revocations();
  hold_messages<Invalidation>(kAnyNode, reader_);
  EXPECT_GT(measure_write(), config_.node.cluster.cache_lease);
}

TEST_F(NodeLeaseScenario, LateGrantCountsFromItsRequest) {
  MessageHold& grants = hold_messages<LeaseAnnouncement>(kAnyNode, reader_);
  hold_lease_cycles(reader_, kAnyNode);
  hold_messages<Invalidation>(kAnyNode, reader_);
  run_for(config_.node.cluster.cache_lease / 2);
  grants.release_messages();
  hide_revocations();
  EXPECT_LT(measure_write(), config_.node.cluster.cache_lease / 2 + 300ms);
}

TEST_F(NodeLeaseScenario, FetchesObtainALeaseWithoutTheLeaseTrees) {
  hold_lease_cycles(reader_, kAnyNode);
  run_for(2 * config_.node.cluster.cache_lease);
  EXPECT_FALSE(get_daemon(reader_).get_cache().has_lease(kShard));
  read_version(reader_);
  run_for(200ms);  // The backups learn of reader_.
  read_version(reader_);
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
}

TEST_F(NodeLeaseScenario, LateDirectLeaseCountsFromItsFetch) {
  const Duration lease = config_.node.cluster.cache_lease;
  hold_lease_cycles(reader_, kAnyNode);
  run_for(2 * lease);
  read_version(reader_);
  run_for(200ms);  // The backups learn of reader_.
  read_version(reader_);
  run_for(lease * 5 / 8);
  write_key(writer_);
  hold_messages<BackupReadRequest>(reader_, kAnyNode);
  MessageHold& replies = hold_messages<FetchReply>(owner_, reader_);
  start_read(reader_);
  hold_messages<FetchRequest>(reader_, owner_);
  run_for(lease / 4);
  replies.release_messages();
  run_for(lease / 2);
  EXPECT_TRUE(get_daemon(reader_).get_cache().has_lease(kShard));
  run_for(lease / 4);
  EXPECT_FALSE(get_daemon(reader_).get_cache().has_lease(kShard));
}

TEST_F(NodeLeaseScenario, SuspensionEndsADirectLease) {
  const Duration duration = config_.node.cluster.cache_lease + 2s;
  set_etcd_reachable(false);  // So reader_ stays a voter.
  MessageHold& reports = hold_messages<LeaseReport>(reader_, kAnyNode);
  run_for(duration);
  read_version(reader_);
  run_for(200ms);  // The backups learn of reader_.
  read_version(reader_);
  run_for(100ms);
  ASSERT_NE(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
  get_daemon(reader_).suspend_host(duration);
  partition_nodes({reader_}, duration);
  reports.stop_holding();
  const Version version = write_key(writer_);
  run_for(duration + 1s);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(NodeLeaseScenario, DrainedNodeLapsesBeforeItStops) {
  set_etcd_reachable(false);
  cluster_->drain_daemon(get_daemon(reader_));
  EXPECT_TRUE(cluster_->context.run_until([this] { return get_daemon(reader_).get_node().is_drain_finished(); }, 5s));
  EXPECT_LT(measure_write(), 100ms);
}

TEST_F(NodeLeaseScenario, MemberWithANodeLeaseIsReplacedAfterTheFallbackTimeout) {
  const Epoch epoch = get_record().epoch;
  hold_heartbeats(owner_, first_backup_);
  run_for(4 * config_.node.node_lease - 250ms);
  EXPECT_EQ(get_record().epoch, epoch);
  EXPECT_EQ(start_read(writer_, {.timeout = kStepDuration}).wait_for_outcome().status, Status::kOk);
  run_for(500ms);
  EXPECT_GT(get_record().epoch, epoch);
}

TEST_F(NodeLeaseScenario, MemberThatRefusesConnectionsIsReplacedBeforeItsLapse) {
  crash_node(first_backup_);
  run_for(config_.node.node_lease / 3);
  EXPECT_FALSE(get_record().has_member(first_backup_));
}

}  // namespace
}  // namespace coblob::simulator
