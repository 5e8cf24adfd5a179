// Confirmation rounds, the quorum lease, expulsions and readmissions.
#include "protocol/runtime/context.h"
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class VotingScenario : public Scenario {
 protected:
  const protocol::Context& get_state(NodeId node) { return get_daemon(node).get_node().get_context(); }
  const VoterSet& get_effective_voters(NodeId node) {
    return get_state(node).log.get_voters_after(get_state(node).log.get_effective_position().index);
  }
  bool wait_until(const std::function<bool()>& condition, Duration timeout) {
    return cluster_->context.run_until(condition, timeout);
  }
  void set_node_count(uint32_t count) {
    config_.initial_host_count = config_.max_host_count = config_.failure_domain_count =
        config_.node.expected_node_count = count;
  }
  bool has_readable_copy(NodeId node) { return get_daemon(node).get_cache().find_readable_entry(0) != nullptr; }

  // node keeps its heartbeats, and still answers the roots.
  MessageHold& hold_quorum_grants(NodeId node) {
    return hold_matching_messages([node](const RoutedMessage& routed) {
      return routed.destination == node && (std::holds_alternative<LeaseAnnouncement>(routed.message) ||
                                            std::holds_alternative<LeaseReport>(routed.message));
    });
  }
  // node keeps its node lease, but learns nothing and answers nothing.
  MessageHold& hold_all_but_heartbeats(NodeId node) {
    cluster_->metadata.set_outage(get_daemon(node).get_host(), 1h);
    return hold_matching_messages([node](const RoutedMessage& routed) {
      return (routed.destination == node || routed.origin == node) &&
             !std::holds_alternative<Heartbeat>(routed.message);
    });
  }
};

// The quorum lease ends long before all other leases, and the heartbeat peers of a node are no majority.
class QuorumLeaseScenario : public VotingScenario {
 protected:
  void SetUp() override {
    config_.node.quorum_lease = 1s;
    set_node_count(25);
    version_ = start_with_cached_value();
    set_etcd_reachable(false);
  }

  Version version_ = 0;
};

TEST_F(QuorumLeaseScenario, SharerWithoutAMajorityForwardsItsReads) {
  MessageHold& grants = hold_quorum_grants(reader_);
  run_for(1s);
  EXPECT_EQ(read_version(reader_), version_);
  EXPECT_FALSE(has_readable_copy(reader_));
  grants.stop_holding();
  EXPECT_TRUE(wait_until([&] { return has_readable_copy(reader_); }, 250ms));
}

TEST_F(QuorumLeaseScenario, RenewalRevivesNoLeaseOfAnEarlierTerm) {
  MessageHold& grants = hold_quorum_grants(reader_);
  hold_messages<RevalidationRequest>(reader_, kAnyNode);
  run_for(1s);
  change_members({first_backup_, owner_, second_backup_});
  write_key(writer_, {.timeout = 200ms});
  grants.stop_holding();
  EXPECT_TRUE(wait_until([&] { return get_state(reader_).quorum_lease.is_valid(); }, 500ms));
  run_for(100ms);
  EXPECT_FALSE(has_readable_copy(reader_));
}

TEST_F(QuorumLeaseScenario, OwnerWithoutAMajorityServesNoRead) {
  hold_quorum_grants(owner_);
  run_for(1s);
  EXPECT_EQ(start_read(writer_, {.is_linearizable = true, .timeout = 200ms}).wait_for_outcome().status,
            Status::kUnavailable);
}

TEST_F(QuorumLeaseScenario, OwnerWithoutAMajorityOrdersNoWrite) {
  hold_quorum_grants(owner_);
  run_for(1s);
  EXPECT_EQ(start_write(writer_, {.timeout = 200ms}).wait_for_outcome().status, Status::kUnavailable);
}

TEST_F(QuorumLeaseScenario, OwnerWithoutAMajorityCommitsNoWrite) {
  MessageHold& grants = hold_quorum_grants(owner_);
  MessageHold& replies = hold_messages<AppendReply>(kAnyNode, owner_);
  const Future<WriteOutcome> write = start_write(writer_);
  run_for(1s);
  replies.release_messages();
  run_for(200ms);
  EXPECT_FALSE(write.is_ready());
  grants.stop_holding();
  finish_write(write);
}

TEST_F(QuorumLeaseScenario, BackupWithoutAMajorityAnswersNoMiss) {
  hold_messages<FetchRequest>(writer_, kAnyNode);
  hold_messages<BackupReadRequest>(writer_, second_backup_);
  EXPECT_EQ(read_version(writer_, {.timeout = 200ms}), version_);
  hold_quorum_grants(first_backup_);
  run_for(1s);
  EXPECT_EQ(start_read(writer_, {.timeout = 200ms}).wait_for_outcome().status, Status::kUnavailable);
}

TEST_F(QuorumLeaseScenario, LateQuorumGrantsCountFromTheirRequest) {
  MessageHold& grants = hold_quorum_grants(reader_);
  run_for(1100ms);
  hold_quorum_grants(reader_);
  grants.release_messages();
  run_for(kStepDuration);
  EXPECT_FALSE(get_state(reader_).quorum_lease.is_valid());
}

TEST_F(QuorumLeaseScenario, ClockDisruptionEndsTheQuorumLease) {
  hold_quorum_grants(reader_);
  get_daemon(reader_).get_node().report_clock_disruption(get_daemon(reader_).read_clock());
  run_for(200ms);
  EXPECT_TRUE(get_state(reader_).node_lease.is_valid());
  EXPECT_FALSE(get_state(reader_).quorum_lease.is_valid());
}

TEST_F(VotingScenario, HeartbeatsOfAMajorityRenewWithoutLeaseTrees) {
  start_cluster();
  hold_lease_cycles(kAnyNode, kAnyNode);
  EXPECT_FALSE(wait_until([&] { return !get_state(reader_).quorum_lease.is_valid(); }, 10s));
}

TEST_F(QuorumLeaseScenario, MinorityWithAWholeShardStopsServing) {
  partition_nodes({owner_, first_backup_, second_backup_, reader_});
  run_for(1s);
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(start_read(reader_, {.timeout = 500ms}).wait_for_outcome().status, Status::kUnavailable);
    EXPECT_EQ(start_write(reader_, {.timeout = 500ms}).wait_for_outcome().status, Status::kUnavailable);
  }
}

TEST_F(QuorumLeaseScenario, RequestThatNamesItsReceiverAsAChildIsAnswered) {
  MessageHold& replies = hold_messages<ConfirmationReply>(reader_, writer_);
  deliver_message(*cluster_,
                  {writer_, reader_, ConfirmationRequest{.collector = writer_, .children = NodeSet({reader_})}});
  replies.wait_for_message();
}

using ExpulsionScenario = VotingScenario;

TEST_F(ExpulsionScenario, PausedVoterIsExpelledAndReadmitted) {
  const Version version = start_with_cached_value();
  const RecordLog& log = get_state(writer_).log;
  get_daemon(reader_).get_loop().pause_now(4s);
  run_for(1900ms);
  EXPECT_TRUE(get_effective_voters(writer_).contains(reader_));
  run_for(500ms);
  EXPECT_FALSE(get_effective_voters(writer_).contains(reader_));
  EXPECT_GE(log.get_recorded_effective_index(), log.get_last_voter_change_index());
  run_for(2s);
  EXPECT_TRUE(get_effective_voters(writer_).contains(reader_));
  EXPECT_EQ(read_version(reader_), version);
  EXPECT_TRUE(has_readable_copy(reader_));
}

TEST_F(ExpulsionScenario, SuccessiveCrashesLeaveThreeVoters) {
  const Version version = start_with_cached_value();
  std::vector<NodeId> nodes = spares_;
  nodes.insert(nodes.end(), {writer_, reader_, second_backup_});
  for (const NodeId node : nodes) {
    cluster_->crash_daemon(get_daemon(node), CrashKind::kHost);
    run_for(4s);
  }
  run_for(2 * config_.node.quorum_lease);
  EXPECT_EQ(get_effective_voters(owner_).get_nodes().to_vector(),
            NodeSet({owner_, first_backup_, second_backup_}).to_vector());
  EXPECT_EQ(read_version(first_backup_), version);
}

TEST_F(ExpulsionScenario, NodeOutsideTheLeaseTreesIsNotExpelled) {
  start_cluster();
  hold_lease_cycles(reader_, kAnyNode);
  EXPECT_FALSE(wait_until([&] { return !get_state(reader_).quorum_lease.is_voter(); }, 10s));
}

TEST_F(ExpulsionScenario, NodeThatReachesOnlyEtcdStaysExpelled) {
  config_.node.quorum_lease = 10s;  // The grants from before the partition outlast the expulsion.
  start_cluster();
  partition_nodes({reader_}, 15s);
  EXPECT_TRUE(wait_until([&] { return !get_effective_voters(writer_).contains(reader_); }, 3s));
  EXPECT_FALSE(wait_until([&] { return get_effective_voters(writer_).contains(reader_); }, 11s));
  EXPECT_FALSE(get_state(reader_).quorum_lease.is_voter());
  EXPECT_TRUE(wait_until([&] { return get_state(reader_).quorum_lease.is_valid(); }, 5s));
}

// The grantors of the silent node no longer attest, but its quorum lease has ended.
TEST_F(ExpulsionScenario, JoinerWithoutAListDoesNotAwaitALongSilentNode) {
  start_with_cached_value();
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(10s);
  store_members_silently({owner_, first_backup_, spares_[0]});
  crash_node(owner_);
  crash_node(first_backup_);
  const TrueTime start_time = get_time();
  write_key(writer_);
  const int64_t write_milliseconds = (get_time() - start_time) / 1ms;
  EXPECT_LE(write_milliseconds, 3 * config_.node.node_lease / 1ms);
}

// The sharer keeps its node lease and a long cache lease, so only the end of its quorum lease stops it.
class LongCacheLeaseScenario : public VotingScenario {
 protected:
  void SetUp() override {
    config_.node.cluster.cache_lease = 30s;
    start_with_cached_value();
  }
};

TEST_F(LongCacheLeaseScenario, WriteOutwaitsTheQuorumLeaseOfAnExpelledSharer) {
  hold_all_but_heartbeats(reader_);
  hide_revocations();
  const TrueTime start_time = get_time();
  write_key(writer_);
  EXPECT_LT((get_time() - start_time) / 1ms,
            (config_.node.cluster.ownership_lease + config_.node.quorum_lease + 1s) / 1ms);
}

TEST_F(LongCacheLeaseScenario, ReadmissionRevivesNoCacheLease) {
  MessageHold& messages = hold_all_but_heartbeats(reader_);
  MessageHold& revocations = hide_revocations();
  const Version version = write_key(writer_);
  revocations.stop_holding();
  hold_messages<Invalidation>(kAnyNode, reader_);
  messages.stop_holding();
  EXPECT_TRUE(wait_until([&] { return get_state(reader_).quorum_lease.is_valid(); }, 2s));
  run_for(100ms);
  EXPECT_EQ(read_version(reader_), version);
}

TEST_F(LongCacheLeaseScenario, ExpelledSharerGetsNoLeaseUntilItsReadmission) {
  MessageHold& messages = hold_all_but_heartbeats(reader_);
  MessageHold& revocations = hide_revocations();
  const Version version = write_key(writer_);
  revocations.stop_holding();
  set_etcd_reachable(false);
  messages.stop_holding();
  run_for(1s);
  EXPECT_EQ(read_version(reader_), version);
  EXPECT_FALSE(has_readable_copy(reader_));
  // The owner does not count it as a lease holder.
  hold_messages<Invalidation>(kAnyNode, reader_);
  write_key(writer_, {.timeout = 100ms});
}

// The sharer takes part in the lease trees again, but does not get the entry that has expelled it.
TEST_F(LongCacheLeaseScenario, GrantOfANodeThatIsAheadDoesNotCount) {
  hold_records(reader_);
  cluster_->metadata.set_outage(get_daemon(reader_).get_host(), 1h);
  get_daemon(reader_).get_loop().pause_now(3s);
  run_for(3s + config_.node.quorum_lease);
  EXPECT_TRUE(get_state(reader_).quorum_lease.is_voter());
  EXPECT_FALSE(get_state(reader_).quorum_lease.is_valid());
}

class ConfirmationScenario : public VotingScenario, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    set_node_count(GetParam());
    start_with_cached_value();
  }
};

// A lease cycle takes 94 ms.
TEST_P(ConfirmationScenario, RecordTakesEffectWithinRoundTrips) {
  const std::vector<NodeId> roots = get_state(writer_).map.get_root_candidates();
  for (const NodeId node : {roots[0], spares_[0], spares_[1]}) {
    if (!get_record().has_member(node)) get_daemon(node).get_loop().pause_now(300ms);
  }
  const RecordLog& log = get_state(owner_).log;
  const uint64_t index = log.get_newest_position().index;
  crash_node(second_backup_);
  ASSERT_TRUE(wait_until([&] { return log.get_newest_position().index > index; }, 1s));
  EXPECT_TRUE(wait_until([&] { return log.get_effective_position().index > index; }, 30ms));
}

TEST_P(ConfirmationScenario, LeaseReportsAloneMakeARecordTakeEffect) {
  hold_messages<ConfirmationRequest>(kAnyNode, kAnyNode);
  crash_node(second_backup_);
  write_key(writer_, {.timeout = 2s});
}

INSTANTIATE_TEST_SUITE_P(Nodes, ConfirmationScenario, testing::Values(9, 49));

}  // namespace
}  // namespace coblob::simulator
