// Whom a new owner awaits. In most scenarios reader_ has a copy and misses the new term, so the Checker reports a write
// that settles too early. mutations.toml names the rules that each scenario tests.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using namespace protocol;

class TermBarrierScenario : public Scenario {
 protected:
  // Long enough for a proof of the lapse.
  static constexpr Duration kPauseDuration = 1200ms;

  void start_without_etcd() {
    start_with_cached_value();
    set_etcd_reachable(false);
  }
  void promote_first_backup() { change_members({first_backup_, spares_[0], spares_[1]}); }
  bool is_copy_readable() { return get_daemon(reader_).get_cache().find_readable_entry(0) != nullptr; }

  void lapse_and_recover(NodeId node) {
    get_daemon(node).get_loop().pause_now(kPauseDuration);
    run_for(kPauseDuration + 600ms);
  }

  // Returns the nodes from the slowest clock to the fastest. The lease is so long that drift outweighs message delays.
  std::vector<NodeId> start_with_drift() {
    config_.max_drift_ppm = 4950;
    config_.node.cluster.cache_lease = 40s;
    start_without_etcd();
    std::vector<NodeId> nodes;
    for (const Daemon* daemon : cluster_->get_running_daemons()) nodes.push_back(daemon->get_id());
    std::ranges::stable_sort(
        nodes, {}, [this](NodeId node) { return get_daemon(node).get_true_time(get_daemon(node).read_clock() - 1s); });
    return nodes;
  }

  // A root that resumes from a pause announces the request that it had received from reader_ before.
  void announce_delayed_request(NodeId destination, uint64_t cycle = 1000) {
    LeaseAnnouncement announcement{writer_, cycle};
    announcement.summaries.push_back({.cycle = cycle - 1, .reporters = NodeSet(std::vector{reader_})});
    deliver_message(*cluster_, {writer_, destination, announcement});
  }

  void expect_no_read_at(NodeId node) {
    EXPECT_EQ(start_read(node, {.timeout = 100ms}).wait_for_outcome().status, Status::kUnavailable);
  }

  void depose_uninformed_owner() {
    for (const NodeId node : {owner_, second_backup_, reader_}) hold_records(node);
    promote_first_backup();
    EXPECT_TRUE(is_copy_readable());
    write_key(first_backup_);
    expect_no_read_at(owner_);
  }

  // reader_ lapses after the takeover, and then gets a new lease from owner_. Returns the hold of the owner's records.
  MessageHold& renew_lease_after_takeover() {
    config_.node.cluster.ownership_lease = 4s;
    start_without_etcd();
    hold_records(reader_);
    MessageHold& records = hold_records(owner_);
    MessageHold& lapses = hide_read_lapses(owner_);  // So reader_ stays listed.
    promote_first_backup();
    lapse_and_recover(reader_);
    lapses.stop_holding();
    EXPECT_TRUE(is_copy_readable());
    hold_lease_cycles(reader_, kAnyNode);
    return records;
  }

  // second_backup_ leaves while reader_ is not listed, and returns after it has a lease again. Returns the heartbeats
  // that it has missed.
  MessageHold& rejoin_with_an_old_list() {
    start_without_etcd();
    get_daemon(reader_).get_loop().pause_now(kPauseDuration + 200ms);
    run_for(kPauseDuration);
    MessageHold& heartbeats = hold_messages<Heartbeat>(owner_, second_backup_);
    heartbeats.wait_for_message();
    const ShardUpdate removal = store_record(get_record().make_successor({owner_, first_backup_, spares_[0]}));
    deliver_message(*cluster_, {owner_, second_backup_, removal});
    run_for(1s);
    change_members({owner_, first_backup_, second_backup_});
    run_for(100ms);
    hold_records(reader_);
    EXPECT_TRUE(is_copy_readable());
    return heartbeats;
  }
};

TEST_F(TermBarrierScenario, FirstHeartbeatThatListsASharerPermitsItsLease) {
  start_with_cached_value();
  const HostIndex host = get_daemon(spares_[3]).get_host();
  restart_node(spares_[3]);
  Daemon& sharer = *cluster_->find_running_daemon(host);
  const auto informed_backups = std::make_shared<NodeSet>();
  hold_matching_messages([this, informed_backups, node = sharer.get_id()](const RoutedMessage& routed) {
    const auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    if (heartbeat == nullptr || routed.origin != owner_ || !heartbeat->listed_sharers.contains(node)) return false;
    const bool is_informed = informed_backups->contains(routed.destination);
    informed_backups->insert(routed.destination);
    return is_informed;
  });
  EXPECT_TRUE(cluster_->context.poll_until([&] { return sharer.get_cache().has_lease(kShard); }, 600ms));
}

TEST_F(TermBarrierScenario, EarlierHeartbeatWithTheSameSendTimeConfirmsNoListing) {
  start_without_etcd();
  get_daemon(reader_).get_loop().pause_now(1h);
  run_for(kPauseDuration);
  const auto has_announced = std::make_shared<bool>(false);
  MessageHold& heartbeats = hold_matching_messages([this, has_announced](const RoutedMessage& routed) {
    const auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    if (heartbeat == nullptr || routed.origin != owner_ || routed.destination != second_backup_) return false;
    if (!std::exchange(*has_announced, true))
      cluster_->context.scheduler.schedule_action({}, [this] { announce_delayed_request(owner_); });
    return heartbeat->listed_sharers.contains(reader_);
  });
  heartbeats.wait_for_message();
  run_for(150ms);
  const auto is_excluded = std::make_shared<bool>(false);
  hold_matching_messages([this, is_excluded](const RoutedMessage& routed) {
    const auto* report = std::get_if<LeaseReport>(&routed.message);
    if (report == nullptr || routed.origin != owner_) return false;
    for (const LeaseExclusion& exclusion : report->summary.exclusions)
      *is_excluded = *is_excluded || (exclusion.owner == owner_ && exclusion.sharers.contains(reader_));
    return false;
  });
  announce_delayed_request(owner_, /*cycle=*/1001);
  run_for(kStepDuration);
  EXPECT_TRUE(*is_excluded);
}

TEST_F(TermBarrierScenario, UninformedOwnerIsOutwaited) {
  start_without_etcd();
  depose_uninformed_owner();
}

TEST_F(TermBarrierScenario, LapseOfTheOwnerBeforeItsLastGrantDoesNotCount) {
  start_without_etcd();
  lapse_and_recover(owner_);
  depose_uninformed_owner();
}

TEST_F(TermBarrierScenario, LapseEndsTheOwnershipLease) {
  start_without_etcd();
  hold_records(owner_);
  get_daemon(owner_).get_loop().pause_now(kPauseDuration);
  promote_first_backup();
  write_key(first_backup_);
  run_for(1s);
  expect_no_read_at(owner_);
}

TEST_F(TermBarrierScenario, LateOwnershipGrantCountsFromItsRequest) {
  start_without_etcd();
  MessageHold& grants = hold_messages<Heartbeat>(first_backup_, owner_);
  grants.wait_for_message();
  depose_uninformed_owner();
  grants.deliver_first_message();
  expect_no_read_at(owner_);
}

TEST_F(TermBarrierScenario, FastOwnerOutwaitsASlowSharer) {
  const std::vector<NodeId> nodes = start_with_drift();
  change_members({nodes.back(), nodes[1], nodes[2]});
  run_for(2 * config_.node.cluster.cache_lease);
  read_version(nodes.front());
  hold_lease_cycles(nodes.front(), kAnyNode);
  hold_messages<Invalidation>(kAnyNode, nodes.front());
  run_for(config_.node.cluster.cache_lease - 1s);
  write_key(nodes.back());
}

TEST_F(TermBarrierScenario, FastSuccessorOutwaitsASlowOwner) {
  const std::vector<NodeId> nodes = start_with_drift();
  change_members({nodes.front(), nodes.back(), nodes[1]});
  run_for(2 * config_.node.cluster.cache_lease);
  hold_records(nodes.front());
  change_members({nodes.back(), nodes[1], nodes[2]});
  run_for(config_.node.cluster.cache_lease);
  write_key(nodes.back());
  expect_no_read_at(nodes.front());
}

TEST_F(TermBarrierScenario, OwnerWithoutACacheLeaseIsAwaited) {
  start_without_etcd();
  hold_matching_messages([this](RoutedMessage routed) {
    auto* heartbeat = std::get_if<Heartbeat>(&routed.message);
    if (heartbeat == nullptr || routed.origin != owner_) return false;
    heartbeat->listed_sharers.erase(owner_);
    deliver_message(*cluster_, routed);
    return true;
  });
  run_for(200ms);
  hold_records(owner_);
  promote_first_backup();
  write_key(first_backup_);
  expect_no_read_at(owner_);
}

TEST_F(TermBarrierScenario, LapseOfASharerBeforeTheOwnersAnswerDoesNotCount) {
  renew_lease_after_takeover().release_messages();
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, LapseOfASharerBeforeTheOwnersLapseDoesNotCount) {
  renew_lease_after_takeover();
  get_daemon(owner_).get_loop().pause_now(1h);
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, LapseOfASharerWithinTheOwnershipLeaseDoesNotCount) {
  renew_lease_after_takeover();
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, SharerGetsNoLeaseUntilTheBackupsKnowIt) {
  start_without_etcd();
  get_daemon(reader_).get_loop().pause_now(kPauseDuration + kStepDuration);
  run_for(kPauseDuration);
  hold_messages<Heartbeat>(owner_, first_backup_);
  run_for(600ms);
  hold_records(reader_);
  promote_first_backup();
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, SecondSuccessorAwaitsTheSharersOfTheFirstTerm) {
  start_without_etcd();
  // The first successor then has no sharer of its own to list.
  hold_lease_cycles(kAnyNode, first_backup_);
  run_for(2 * config_.node.cluster.cache_lease);
  hold_records(reader_);
  change_members({first_backup_, second_backup_, spares_[0]});
  run_for(200ms);
  change_members({second_backup_, spares_[0], spares_[1]});
  EXPECT_TRUE(is_copy_readable());
  write_key(second_backup_);
}

TEST_F(TermBarrierScenario, ListFromAnEarlierMembershipIsForgotten) {
  rejoin_with_an_old_list();
  change_members({second_backup_, first_backup_, spares_[1]});
  write_key(second_backup_);
}

TEST_F(TermBarrierScenario, DelayedListFromAnEarlierMembershipIsIgnored) {
  rejoin_with_an_old_list().deliver_first_message();
  change_members({second_backup_, first_backup_, spares_[1]});
  write_key(second_backup_);
}

TEST_F(TermBarrierScenario, ReturningOwnerAwaitsItsOwnSharers) {
  start_without_etcd();
  hold_records(reader_);
  hold_messages<Heartbeat>(first_backup_, owner_);
  change_members({first_backup_, owner_, second_backup_});
  change_members({owner_, second_backup_, spares_[0]});
  EXPECT_TRUE(is_copy_readable());
  write_key(owner_);
}

TEST_F(TermBarrierScenario, AnswerForAnEarlierTermDoesNotCount) {
  start_without_etcd();
  MessageHold& answers = hold_messages<TermNoticeAnswer>(reader_, first_backup_);
  change_members({first_backup_, owner_, second_backup_});
  answers.wait_for_message();
  change_members({owner_, first_backup_, second_backup_});
  run_for(500ms);
  hold_records(reader_);
  promote_first_backup();
  answers.deliver_first_message();
  EXPECT_TRUE(is_copy_readable());
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, LateRecordWithNewBackupsGivesNoOwnershipLease) {
  start_without_etcd();
  hold_records(owner_);
  hold_messages<LogRequest>(kAnyNode, owner_);
  const ShardUpdate replacement = store_members_silently({owner_, spares_[0], spares_[1]});
  change_members({spares_[0], spares_[1], first_backup_});
  write_key(spares_[0]);
  run_for(config_.node.cluster.ownership_lease + config_.node.cluster.cache_lease);
  deliver_message(*cluster_, {writer_, owner_, replacement});
  expect_no_read_at(owner_);
}

// A recovering owner replaces its backups and loses the reply. It repeats that proposal long after it was deposed.
TEST_F(TermBarrierScenario, ProposalThatIsRepeatedAfterARecoveryGivesNoOwnershipLease) {
  start_cluster();
  set_etcd_reachable(false);
  const NodeId recovering_owner = spares_[0];
  MessageHold& logs = hold_messages<LogReply>(kAnyNode, recovering_owner);
  hold_messages<LogRequest>(kAnyNode, recovering_owner);
  hold_records(recovering_owner);
  change_members({recovering_owner, spares_[1], spares_[2]});
  run_for(100ms);
  for (const NodeId backup : {spares_[1], spares_[2]}) crash_node(backup);
  const ShardUpdate replacement = store_members_silently({recovering_owner, first_backup_, second_backup_});
  store_record(get_record().make_reset({first_backup_, second_backup_, owner_}));
  write_key(first_backup_);
  logs.release_messages();
  run_for(1s);
  deliver_message(*cluster_, {writer_, recovering_owner, replacement});
  expect_no_read_at(recovering_owner);
}

TEST_F(TermBarrierScenario, SharerThatStoppedRenewingItsLeaseIsAwaited) {
  start_without_etcd();
  hold_lease_cycles(reader_, kAnyNode);
  hold_records(reader_);
  run_for(1s);
  promote_first_backup();
  EXPECT_TRUE(is_copy_readable());
  write_key(first_backup_);
}

TEST_F(TermBarrierScenario, DelayedRequestOfALongFailedNodeDelaysNoLaterTakeover) {
  start_without_etcd();
  crash_node(reader_);
  run_for(2 * config_.node.cluster.cache_lease);
  announce_delayed_request(owner_);
  run_for(config_.node.node_lease);
  promote_first_backup();
  const TrueTime start_time = get_time();
  write_key(first_backup_);
  EXPECT_LT(get_time() - start_time, 200ms);
}

TEST_F(TermBarrierScenario, RequestThatWasQueuedDuringAPauseDelaysNoLaterTakeover) {
  start_without_etcd();
  const Duration pause_duration = config_.node.cluster.cache_lease - 400ms;
  get_daemon(owner_).get_loop().pause_now(pause_duration);
  announce_delayed_request(owner_);
  cluster_->crash_daemon(get_daemon(reader_), CrashKind::kHost);
  run_for(pause_duration + 2s);
  promote_first_backup();
  const TrueTime start_time = get_time();
  write_key(first_backup_);
  EXPECT_LT(get_time() - start_time, 200ms);
}

// reader_ looks responsive when the proof of its lapse arrives.
TEST_F(TermBarrierScenario, ProvedLapseCountsDespiteADelayedRequest) {
  start_without_etcd();
  get_daemon(reader_).get_loop().pause_now(1h);
  promote_first_backup();
  const auto write = start_write(first_backup_);
  MessageHold& lapses = hide_read_lapses(first_backup_);
  run_for(kPauseDuration);
  announce_delayed_request(first_backup_);
  run_for(kStepDuration);
  ASSERT_FALSE(write.is_ready());
  lapses.stop_holding();
  const TrueTime proof_time = get_time();
  finish_write(write);
  EXPECT_LT(get_time() - proof_time, 200ms);
}

TEST_F(TermBarrierScenario, InheritedLeaseLastsUntilALapse) {
  start_without_etcd();
  hold_messages<TermNotice>(kAnyNode, reader_);
  hold_messages<RevalidationRequest>(reader_, kAnyNode);
  promote_first_backup();
  deliver_message(*cluster_, {writer_, reader_, cluster_->get_assignment(kShard).update});
  const auto write = start_write(first_backup_);
  run_for(1s);
  EXPECT_TRUE(is_copy_readable());
  lapse_and_recover(reader_);
  EXPECT_FALSE(is_copy_readable());
  finish_write(write);
}

TEST_F(TermBarrierScenario, UrgentNoticeEndsTheInheritedLease) {
  start_without_etcd();
  hold_messages<RevalidationRequest>(reader_, kAnyNode);
  promote_first_backup();
  const TrueTime start_time = get_time();
  write_key(first_backup_);
  EXPECT_LT(get_time() - start_time, 1300ms);
}

// The replies about another shard also carry a lease on kShard, but for a term that reader_ does not know.
TEST_F(TermBarrierScenario, DirectLeaseOfAnUnknownTermRenewsNothing) {
  constexpr ShardId kOtherShard{1};
  config_.node.cluster.shard_count = 2;
  config_.keys = {"a", "b", "c", "d", "e", "f"};
  start_cluster();
  const KeyIndex key = cluster_->context.get_shard_keys(kShard).at(0);
  const KeyIndex other_key = cluster_->context.get_shard_keys(kOtherShard).at(0);
  set_etcd_reachable(false);
  const ShardRecord& other_record = cluster_->get_assignment(kOtherShard).update.record;
  cluster_->store_record(kOtherShard, other_record.make_successor({owner_, first_backup_, second_backup_}));
  for (const KeyIndex index : {other_key, key}) {
    write_key(owner_, {.key = index});
    read_version(reader_, {.key = index});
  }
  hold_records(reader_);
  hold_lease_cycles(reader_, kAnyNode);
  change_members({first_backup_, owner_, second_backup_});
  change_members({owner_, first_backup_, second_backup_});
  const auto write = start_write(owner_, {.key = key});
  for (int count = 0; count < 14; ++count) {
    get_daemon(reader_).get_cache().evict_entry(other_key);
    read_version(reader_, {.key = other_key});
    run_for(500ms);
  }
  finish_write(write);
}

}  // namespace
}  // namespace coblob::simulator
