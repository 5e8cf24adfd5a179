// Nodes crash during a voluntary move, before its joiners have copied anything.
#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

class MoveScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kKeyCount = 3;

  void SetUp() override {
    config_.keys = {"a", "b", "c"};
    start_cluster();
    for (KeyIndex key = 0; key < kKeyCount; ++key) overwrite_key(key);
    backfill_pages_ = &hold_messages<protocol::BackfillPage>(kAnyNode, kAnyNode);
  }

  void overwrite_key(KeyIndex key) { versions_.at(key) = write_key(writer_, {.key = key}); }

  void expect_all_writes() {
    for (KeyIndex key = 0; key < kKeyCount; ++key) expect_readable_version(reader_, versions_.at(key), key);
  }

  // Delays slow_nodes, and writes until the cluster has removed all that it can remove without a backfill.
  void delay_members(const std::vector<NodeId>& slow_nodes) {
    for (const NodeId node : slow_nodes) cluster_->network.delay_host(get_daemon(node).get_host(), 300ms, 1h);
    for (const TrueTime end_time = get_time() + 15s; get_time() < end_time && !HasFailure(); run_for(50ms))
      overwrite_key(1);
    ASSERT_FALSE(protocol::NodeSet(get_record().get_nodes()).contains_all(protocol::NodeSet(slow_nodes)));
    overwrite_key(2);
  }

  void expect_service_after_owner_crash() {
    crash_node(get_record().get_owner());
    overwrite_key(2);
    expect_all_writes();
  }

  void expect_repair_after_crashes(NodeId first_node, NodeId second_node) {
    crash_node(first_node);
    crash_node(second_node);
    run_for(3s);
    backfill_pages_->stop_holding();
    wait_until([this] { return get_record().is_fully_replicated(); });
    expect_all_writes();
  }

  std::array<Version, kKeyCount> versions_{};
  MessageHold* backfill_pages_ = nullptr;
};

TEST_F(MoveScenario, ShardWithTwoSlowBackupsServesAfterItsOwnerCrashes) {
  delay_members({first_backup_, second_backup_});
  expect_service_after_owner_crash();
}

TEST_F(MoveScenario, ShardWithASlowOwnerAndBackupServesAfterTheSuccessorCrashes) {
  delay_members({owner_, first_backup_});
  expect_service_after_owner_crash();
}

TEST_F(MoveScenario, WritesSurviveTheCrashOfBothCompleteMembers) {
  delay_members({second_backup_});
  expect_repair_after_crashes(owner_, first_backup_);
}

// Each key then has its newest version on a different set of nodes.
TEST_F(MoveScenario, WritesSurviveTwoCrashesAfterAJoinerIsReplaced) {
  change_members({owner_, first_backup_, spares_[0]});
  overwrite_key(1);
  change_members({owner_, first_backup_, spares_[1]});
  overwrite_key(2);
  expect_repair_after_crashes(owner_, first_backup_);
}

using RejoinScenario = LossScenario;

// A repair has put it above the limit.
TEST_F(RejoinScenario, NodeAboveItsReplicaLimitRejoinsAfterARestart) {
  constexpr KeyIndex kKeyCount = 400;
  constexpr uint32_t kValueSize = 2000;
  config_.initial_host_count = config_.max_host_count = config_.node.expected_node_count = 5;
  config_.node.cluster.shard_count = 16;
  config_.node.rebalance_delay = 1h;
  config_.node.replica_bytes = 650'000;
  config_.node.backfill_delay = 3s;
  for (KeyIndex key = 1; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
  start_cluster();
  for (KeyIndex key = 0; key < kKeyCount; ++key) write_key(owner_, {.key = key, .value_size = kValueSize});
  const auto is_replicated = [this] { return cluster_->reports_full_replication(get_daemon(owner_)); };
  crash_node(second_backup_);
  run_for(10s);
  start_successor(second_backup_);
  run_for(10s);
  ASSERT_TRUE(is_replicated());
  ASSERT_GT(get_daemon(first_backup_).get_status().replica_bytes, config_.node.replica_bytes);

  cluster_->drain_daemon(get_daemon(first_backup_), protocol::DrainPurpose::kRestart);
  restart_from_saved_file(first_backup_);
  run_for(20s);
  EXPECT_TRUE(is_replicated());
}

// No joiner gets a page before the crashes. After them, a copy of the shard from a slow node takes 27 s.
class LargeShardMoveScenario : public LossScenario {
 protected:
  static constexpr KeyIndex kKeyCount = 200;
  static constexpr uint32_t kValueSize = 4000;

  void SetUp() override {
    config_.node.backfill_delay_min_bytes = 100'000;
    config_.node.max_backfill_page_bytes = 8000;
    for (KeyIndex key = 1; key < kKeyCount; ++key) config_.keys.push_back(fmt::format("{:04}", key));
    start_cluster();
    for (KeyIndex key = 0; key < kKeyCount; ++key) overwrite_key(key);
    hold_matching_messages([this](const RoutedMessage& routed) {
      if (!std::holds_alternative<protocol::BackfillRequest>(routed.message)) return false;
      requesters_.insert(routed.origin);
      return !slow_nodes_.contains(routed.origin) && !has_crashes_;
    });
  }

  void overwrite_key(KeyIndex key) { versions_[key] = write_key(writer_, {.key = key, .value_size = kValueSize}); }
  void set_delay(NodeId node, Duration delay) { cluster_->network.delay_host(get_daemon(node).get_host(), delay, 1h); }

  // Then writes a key that node lacks.
  void remove_slow_member(NodeId node) {
    slow_nodes_.insert(node);
    set_delay(node, 300ms);
    for (const TrueTime end_time = get_time() + 15s; get_time() < end_time && get_record().has_member(node);
         run_for(50ms))
      start_write(writer_);
    ASSERT_FALSE(get_record().has_member(node));
    overwrite_key(slow_nodes_.size());
    run_for(2s);
  }

  void expect_service_after_crashes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : slow_nodes_.to_vector())
      cluster_->network.limit_bandwidth(get_daemon(node).get_host(), {30'000, 100ms, get_time() + 1h});
    for (const NodeId node : nodes) crash_node(node);
    has_crashes_ = true;
    overwrite_key(0);
    for (KeyIndex key = 0; key < 4; ++key) EXPECT_EQ(read_version(reader_, {.key = key}), versions_[key]);
  }

  bool has_crashes_ = false;
  protocol::NodeSet slow_nodes_;
  protocol::NodeSet requesters_;  // Of backfills.
  std::map<KeyIndex, Version> versions_;
};

TEST_F(LargeShardMoveScenario, SlowHolderServesAfterBothCompleteMembersCrash) {
  remove_slow_member(second_backup_);
  expect_service_after_crashes({owner_, first_backup_});
}

TEST_F(LargeShardMoveScenario, SecondSlowBackupLeavesBeforeTheJoinerIsComplete) {
  remove_slow_member(second_backup_);
  remove_slow_member(first_backup_);
  expect_service_after_crashes({owner_});
}

TEST_F(LargeShardMoveScenario, BackfillDelayOutlastsAHandover) {
  remove_slow_member(second_backup_);
  change_members({first_backup_, owner_, get_record().get_nodes().back()});
  run_for(5s);
  EXPECT_TRUE(requesters_.empty());
}

// A root proposes this move for a heavy shard.
TEST_F(LargeShardMoveScenario, BackfillDelayForAWeakMemberOutlastsAHandover) {
  get_daemon(second_backup_).cpu_loss = 0.6;
  run_for(4s);
  deliver_message(*cluster_, {reader_, owner_, protocol::MoveProposal{kShard, get_record().epoch, second_backup_}});
  run_for(1s);
  ASSERT_FALSE(get_record().has_member(second_backup_));
  change_members({first_backup_, owner_, get_record().get_nodes().back()});
  run_for(5s);
  EXPECT_TRUE(requesters_.empty());
}

TEST_F(LargeShardMoveScenario, BackfillDelayOutlastsTheReplacementOfTheJoiner) {
  remove_slow_member(second_backup_);
  remove_slow_member(get_record().get_nodes().back());
  EXPECT_TRUE(requesters_.empty());
}

TEST_F(LargeShardMoveScenario, RecoveredHolderReplacesAJoinerThatIsCopying) {
  remove_slow_member(second_backup_);
  run_for(config_.node.backfill_delay);
  ASSERT_FALSE(requesters_.empty());
  set_delay(second_backup_, 0ms);
  ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 20s));
  EXPECT_TRUE(get_record().has_member(second_backup_));
}

class TwoDomainMoveScenario : public LargeShardMoveScenario {
 protected:
  TwoDomainMoveScenario() { config_.failure_domain_count = 2; }

  bool is_in_owner_domain(NodeId node) { return get_daemon(node).get_host() % 2 == get_daemon(owner_).get_host() % 2; }
};

TEST_F(TwoDomainMoveScenario, RejoinKeepsTheSecondFailureDomain) {
  const auto is_local = [this](NodeId node) { return is_in_owner_domain(node); };
  const NodeId holder = is_local(first_backup_) ? first_backup_ : second_backup_;
  ASSERT_TRUE(is_local(holder));
  remove_slow_member(holder);
  std::vector<NodeId> spares = spares_;
  std::erase_if(spares, [this](NodeId node) { return get_record().has_member(node); });
  const NodeId local_joiner = *std::ranges::find_if(spares, is_local);
  const NodeId remote_joiner = *std::ranges::find_if_not(spares, is_local);
  change_members({owner_, local_joiner, get_record().get_nodes().back()});
  change_members({owner_, local_joiner, remote_joiner});
  set_delay(holder, 0ms);
  ASSERT_TRUE(cluster_->context.run_until([&] { return get_record().has_member(holder); }, 20s));
  EXPECT_TRUE(get_record().has_member(remote_joiner));
}

TEST_F(LargeShardMoveScenario, OnlyOneJoinerCopiesFromAWeakOwner) {
  set_etcd_reachable(false);
  get_daemon(owner_).cpu_loss = 0.6;
  run_for(4s);
  change_members({owner_, first_backup_, spares_[0]});
  change_members({owner_, spares_[0], spares_[1]});
  run_for(8s);
  requesters_ = {};
  run_for(2s);
  EXPECT_EQ(requesters_.to_vector(), std::vector{spares_[0]});
}

TEST_F(LargeShardMoveScenario, JoinerLeavesASourceThatBecomesWeak) {
  NodeId last_source = kNoNode;
  cluster_->set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    if (std::holds_alternative<protocol::BackfillRequest>(routed.message)) last_source = routed.destination;
    return false;
  });
  set_delay(spares_[0], 40ms);
  change_members({owner_, first_backup_, spares_[0]});
  run_for(500ms);
  ASSERT_EQ(last_source, first_backup_);
  get_daemon(first_backup_).cpu_loss = 0.6;
  ASSERT_TRUE(cluster_->context.run_until([this] { return get_record().is_fully_replicated(); }, 20s));
  EXPECT_EQ(last_source, owner_);
}

TEST_F(LargeShardMoveScenario, JoinerCopiesFromTheMemberThatIsNotWeak) {
  get_daemon(first_backup_).cpu_loss = 0.6;
  run_for(4s);
  ASSERT_TRUE(get_daemon(spares_[0]).get_node().get_context().health.is_weak(first_backup_));
  protocol::NodeSet sources;
  cluster_->set_frame_interceptor([&](NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    if (std::holds_alternative<protocol::BackfillRequest>(routed.message)) sources.insert(routed.destination);
    return false;
  });
  crash_node(second_backup_);
  wait_until([&] { return !sources.empty() && get_record().is_fully_replicated(); });
  EXPECT_FALSE(sources.contains(first_backup_));
}

}  // namespace
}  // namespace coblob::simulator
