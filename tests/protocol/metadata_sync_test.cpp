// Tests the reading, writing, trimming and copying of the record log against the simulator's model of etcd.
#include "protocol/metadata/metadata_sync.h"

#include "log_builder.h"
#include "protocol/metadata/log_copy_writer.h"
#include "simulator/etcd_data.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

using simulator::EtcdData;
using testing::HasSubstr;
using testing::Optional;

// Holds each call and each frame until the test passes it on.
struct QueueEnvironment final : NullEnvironment {
  struct Call {
    MetadataCall call;
    std::function<void(std::optional<TransactionResult>, Time)> callback;
  };

  void run_transaction(MetadataCall call,
                       std::function<void(std::optional<TransactionResult>, Time)> callback) override {
    calls.push_back({std::move(call), std::move(callback)});
  }
  void send_frame(NodeId /*peer*/, ByteSpan frame) override { frames.emplace_back(frame.begin(), frame.end()); }

  std::deque<Call> calls;
  std::vector<std::vector<std::byte>> frames;
};

TransactionResult apply_attempt(EtcdData& etcd, const MetadataCall& call) {
  static uint64_t last_attempt_id = 0;
  // The keys of the entries must not happen to be in the order of the log.
  const uint64_t attempt_id = ++last_attempt_id * 0x9e3779b97f4a7c15;
  TransactionResult result = etcd.apply_transaction(call.make_transaction(attempt_id));
  result.attempt_id = attempt_id;
  return result;
}

size_t count_entries(const EtcdData& etcd) {
  return std::ranges::count_if(etcd.get_keys(), [](const auto& key) { return is_etcd_entry_key(key.first); });
}

std::string find_entry_key(const EtcdData& etcd, const RecordPosition& position) {
  for (const auto& [key, state] : etcd.get_keys()) {
    if (is_etcd_entry_key(key) && decode_entry(state.value)->position.id == position.id) return key;
  }
  return "";
}

void delete_key(EtcdData& etcd, const std::string& key) {
  etcd.apply_transaction({.on_success = {{MetadataOperation::Type::kDelete, {key}}}});
}

struct LogNode {
  explicit LogNode(uint32_t id)
      : context({.id = NodeId{id}, .random_seed = id, .cluster = {.shard_count = kTestShardCount}}, environment,
                Time(1h)) {
    context.map.set_shard_listener([](ShardId, const ShardRecord&) {});
  }

  // Runs the timers and answers all calls, until nothing is due.
  void run_until_idle(EtcdData& etcd) {
    for (sync.run_timers(); !environment.calls.empty() || sync.get_next_timer_time() <= context.now;
         sync.run_timers()) {
      if (environment.calls.empty()) continue;
      const QueueEnvironment::Call call = take_call();
      call.callback(apply_attempt(etcd, call.call), context.now);
    }
  }
  QueueEnvironment::Call take_call() {
    QueueEnvironment::Call call = std::move(environment.calls.at(0));
    environment.calls.pop_front();
    return call;
  }
  void read_etcd(EtcdData& etcd) {
    sync.get_reader().request_read();
    run_until_idle(etcd);
  }
  void propose_item(const MetadataItem& item, EntryKind kind = EntryKind::kShardChange, bool awaits_effect = false) {
    propose_entry({.kind = kind, .changes = {log.make_change(item)}, .awaits_effect = awaits_effect});
  }
  void propose_entry(Proposal proposal) {
    outcome.reset();
    sync.propose_entry(std::move(proposal), [this](ProposalOutcome result) { outcome = result; });
  }
  void store_item(EtcdData& etcd, const MetadataItem& item, EntryKind kind = EntryKind::kShardChange) {
    propose_item(item, kind);
    run_until_idle(etcd);
    ASSERT_THAT(outcome, Optional(ProposalOutcome::kStored));
  }
  void store_effective_entries(EtcdData& etcd, size_t entry_count) {
    for (size_t count = 0; count < entry_count; ++count) {
      const auto index = static_cast<uint32_t>(log.get_newest_position().index);
      store_item(etcd, make_shard_item(index % kTestShardCount, index));
      log.mark_effective(log.get_newest_position());
    }
  }
  // Appends a repair entry to a copy of the log, and starts to write that.
  void start_repair() {
    RecordLogImage image = log.make_image();
    image.entries.push_back(
        log.make_entry(hash_key(encode_log_image(image)), EntryKind::kRepair, context.config.id, {}));
    copy_writer.write_copy(std::move(image), {}, [this](std::string failure) { repair_failure = std::move(failure); });
  }
  void repair_etcd(EtcdData& etcd) {
    start_repair();
    run_until_idle(etcd);
    ASSERT_THAT(repair_failure, Optional(std::string()));
  }
  // Requests entries from peer until no message is left.
  void pull_from(LogNode& peer) {
    environment.frames.clear();
    context.now += 1s;
    sync.record_peer_positions(peer.context.config.id, peer.log.get_positions());
    while (!environment.frames.empty()) {
      peer.sync.get_peers().handle_request(context.config.id, take_message<RecordRequest>());
      sync.get_peers().handle_reply(peer.context.config.id, peer.take_message<RecordReply>());
    }
  }
  template <typename T>
  T take_message() {
    return std::get<T>(decode_object<Message>(std::exchange(environment.frames, {}).back()).value());
  }

  QueueEnvironment environment;
  Context context;
  RecordLog& log = context.log;
  HeapAllocator allocator;
  Router router{context, allocator};
  MetadataSync sync{context, router};
  LogCopyWriter copy_writer{context};
  std::optional<ProposalOutcome> outcome;  // Of the last proposal.
  std::optional<std::string> repair_failure;
};

// Both nodes hold the four entries that create a cluster, which have taken effect.
class MetadataSyncTest : public testing::Test {
 protected:
  void SetUp() override {
    first.run_until_idle(etcd);
    for (const uint32_t id : {1, 2, 3})
      first.store_item(etcd, encode_record(make_test_node(id, absl::StrCat("node", id))), EntryKind::kRegistration);
    first.store_item(etcd, make_cluster_item(), EntryKind::kCreation);
    second.run_until_idle(etcd);
    for (LogNode* node : {&first, &second}) ASSERT_TRUE(node->log.mark_effective(first.log.get_newest_position()));
  }

  void expect_new_node_to_equal(const LogNode& expected) {
    LogNode node(3);
    node.run_until_idle(etcd);
    ASSERT_TRUE(node.sync.get_reader().has_adopted_log()) << node.sync.describe_problem();
    EXPECT_EQ(node.log.get_newest_position(), expected.log.get_newest_position());
    EXPECT_EQ(get_values(node.log.get_newest_records()), get_values(expected.log.get_newest_records()));
  }

  std::string get_problem_of_new_node() {
    LogNode node(3);
    node.run_until_idle(etcd);
    EXPECT_FALSE(node.sync.get_reader().has_adopted_log());
    return node.sync.describe_problem();
  }

  EtcdData etcd;
  LogNode first{1};
  LogNode second{2};
};

TEST_F(MetadataSyncTest, ARecordReachesTheMapAndItsProposerOnlyWhenItTakesEffect) {
  first.sync.start_applying_records();
  first.propose_item(make_shard_item(0, 2), EntryKind::kShardChange, /*awaits_effect=*/true);
  first.run_until_idle(etcd);
  EXPECT_EQ(first.log.get_newest_position().index, 5);
  EXPECT_EQ(first.context.map.get_record(kShard).epoch, 1);
  EXPECT_EQ(first.outcome, std::nullopt);
  first.log.mark_effective(first.log.get_newest_position());
  EXPECT_EQ(first.context.map.get_record(kShard).epoch, 2);
  first.run_until_idle(etcd);
  EXPECT_THAT(first.outcome, Optional(ProposalOutcome::kStored));
}

TEST_F(MetadataSyncTest, ANewNodeRewindsTheRecordsToTheRecordedEffectivePosition) {
  first.store_item(etcd, make_shard_item(0, 2));
  first.log.mark_effective(first.log.get_newest_position());
  for (const MetadataItem& item : {make_shard_item(0, 3), make_shard_item(1, 2), make_shard_item(0, 4)})
    first.store_item(etcd, item);
  LogNode node(3);
  node.run_until_idle(etcd);
  EXPECT_EQ(node.log.get_positions(), first.log.get_positions());
  EXPECT_EQ(get_values(node.log.make_image().records), get_values(first.log.make_image().records));
}

TEST_F(MetadataSyncTest, SwapsOfDifferentRecordsDoNotContend) {
  first.store_item(etcd, make_shard_item(0, 2));
  const Revision revision = etcd.get_revision();
  second.propose_item(make_shard_item(1, 2));
  second.sync.run_timers();
  EXPECT_TRUE(apply_attempt(etcd, second.take_call().call).has_succeeded);
  EXPECT_EQ(etcd.get_revision(), revision + 1);
}

TEST_F(MetadataSyncTest, AConflictInABatchFailsOnlyItsOwnProposal) {
  first.store_item(etcd, make_shard_item(5, 2, /*owner=*/2));
  std::map<uint32_t, ProposalOutcome> outcomes;
  for (uint32_t shard = 0; shard < 200; ++shard) {
    second.sync.propose_entry({EntryKind::kShardChange, {second.log.make_change(make_shard_item(shard, 2))}},
                              [&, shard](ProposalOutcome outcome) { outcomes[shard] = outcome; });
  }
  second.run_until_idle(etcd);
  EXPECT_EQ(second.log.get_newest_position().index, 5 + 3);
  second.log.mark_effective(second.log.get_newest_position());
  second.run_until_idle(etcd);
  ASSERT_EQ(outcomes.size(), 200);
  for (const auto& [shard, outcome] : outcomes)
    EXPECT_EQ(outcome, shard == 5 ? ProposalOutcome::kConflict : ProposalOutcome::kStored) << shard;
}

TEST_F(MetadataSyncTest, AHedgedAttemptThatFindsItsTwinStoredReportsSuccess) {
  first.propose_item(make_shard_item(0, 2));
  first.sync.run_timers();
  const QueueEnvironment::Call call = first.take_call();
  apply_attempt(etcd, call.call);
  call.callback(apply_attempt(etcd, call.call), first.context.now);
  first.run_until_idle(etcd);
  EXPECT_THAT(first.outcome, Optional(ProposalOutcome::kStored));
  EXPECT_EQ(count_entries(etcd), 5);
}

TEST_F(MetadataSyncTest, AttemptsThatReachTwoBranchesHaveDifferentPositions) {
  EtcdData copy = etcd;
  LogNode third(3);
  third.run_until_idle(copy);
  second.store_item(etcd, make_shard_item(1, 2));
  third.store_item(copy, make_shard_item(2, 2));
  first.propose_item(make_shard_item(0, 2));
  first.sync.run_timers();
  const MetadataCall call = first.take_call().call;
  ASSERT_TRUE(apply_attempt(etcd, call).has_succeeded && apply_attempt(copy, call).has_succeeded);
  second.read_etcd(etcd);
  third.read_etcd(copy);
  EXPECT_TRUE(second.log.contradicts(third.log.get_newest_position()));
}

TEST_F(MetadataSyncTest, AnExclusiveProposalConflictsWithAnyEntry) {
  first.store_item(etcd, make_shard_item(0, 2));
  second.propose_entry({.is_exclusive = true});
  second.run_until_idle(etcd);
  EXPECT_THAT(second.outcome, Optional(ProposalOutcome::kConflict));
  EXPECT_EQ(count_entries(etcd), 5);
}

TEST_F(MetadataSyncTest, AFailedComparisonRefusesAProposal) {
  first.store_item(etcd, make_shard_item(0, 2));
  second.propose_entry({.comparisons = {{.range = {"absent"}, .number = 1}}});
  second.run_until_idle(etcd);
  EXPECT_THAT(second.outcome, Optional(ProposalOutcome::kRefused));
  EXPECT_EQ(count_entries(etcd), 5);
}

TEST_F(MetadataSyncTest, ANodeNeitherFollowsNorChangesAnEtcdThatLacksItsPosition) {
  EtcdData restored = etcd;
  first.store_item(etcd, make_shard_item(0, 2));
  EtcdData overtaken = restored;
  for (uint32_t epoch = 2; epoch < 100; ++epoch) second.store_item(overtaken, make_shard_item(1, epoch));
  EtcdData emptied;
  EtcdData copied;
  for (const auto& [key, state] : etcd.get_keys()) copied.put_value(key, state.value);
  const RecordPositions positions = first.log.get_positions();
  for (EtcdData* other : {&restored, &overtaken, &emptied, &copied}) {
    const Revision revision = other->get_revision();
    first.propose_item(make_shard_item(2, 2));
    first.run_until_idle(*other);
    EXPECT_THAT(first.outcome, Optional(ProposalOutcome::kUnknown));
    EXPECT_EQ(other->get_revision(), revision);
    EXPECT_EQ(first.log.get_positions(), positions);
    EXPECT_TRUE(first.context.has_etcd_regressed);
    EXPECT_THAT(first.sync.describe_problem(), HasSubstr("coblob repair-etcd"));
    first.read_etcd(etcd);
    EXPECT_FALSE(first.context.has_etcd_regressed);
  }
}

TEST_F(MetadataSyncTest, ANodeReturnsToTheBranchWhoseEffectEtcdRecords) {
  EtcdData restored = etcd;
  first.propose_item(make_shard_item(0, 2), EntryKind::kShardChange, /*awaits_effect=*/true);
  first.run_until_idle(etcd);
  second.store_effective_entries(restored, 2);
  first.read_etcd(restored);
  EXPECT_FALSE(first.context.has_etcd_regressed);
  EXPECT_EQ(first.log.get_newest_position(), second.log.get_newest_position());
  EXPECT_THAT(first.outcome, Optional(ProposalOutcome::kUnknown));
}

TEST_F(MetadataSyncTest, ANodeFindsTheEntryOfAProposerThatWasFarBehind) {
  first.store_effective_entries(etcd, 200);
  second.propose_item(make_shard_item(255, 2));
  second.sync.run_timers();
  ASSERT_TRUE(apply_attempt(etcd, second.take_call().call).has_succeeded);
  first.read_etcd(etcd);
  EXPECT_EQ(first.log.get_newest_value("shards/255"), make_shard_item(255, 2).value);
}

TEST_F(MetadataSyncTest, ADamagedRecordIsRestoredFromItsEntryAndReplacedByTheNextSwap) {
  first.store_effective_entries(etcd, 2);
  etcd.put_value("metadata/shards/4", "damaged");
  delete_key(etcd, "metadata/nodes/node2");
  expect_new_node_to_equal(first);
  first.store_item(etcd, make_shard_item(4, 9));
  EXPECT_EQ(etcd.get_key("metadata/shards/4").value, make_shard_item(4, 9).value);
}

TEST_F(MetadataSyncTest, ARunningNodeRestoresTheRecordsThatWereChangedWithoutAnEntry) {
  first.store_effective_entries(etcd, 200);
  first.context.has_joined = true;
  const auto get_stored_values = [this] {
    std::map<std::string, std::string> values;
    for (const auto& [key, state] : etcd.get_keys()) values[key] = state.value;
    return values;
  };
  etcd.put_value("metadata/later/record", "of a later release");
  const auto expected_values = get_stored_values();
  for (uint32_t shard = 0; shard < 150; ++shard) etcd.put_value("metadata/" + get_shard_key(ShardId{shard}), "damaged");
  delete_key(etcd, "metadata/cluster");
  etcd.put_value("metadata/nodes/node1", "");
  for (int count = 0; count < 3; ++count) {
    first.context.now += 10s;
    first.run_until_idle(etcd);
  }
  EXPECT_EQ(get_stored_values(), expected_values);
  EXPECT_EQ(first.sync.describe_problem(), "");
}

TEST_F(MetadataSyncTest, ARunningNodeReportsADamagedEntryUntilTheRepair) {
  first.store_effective_entries(etcd, 4);
  first.context.has_joined = true;
  delete_key(etcd, find_entry_key(etcd, first.log.find_entry(6)->position));
  first.context.now += 10s;
  first.run_until_idle(etcd);
  EXPECT_THAT(first.sync.describe_problem(), HasSubstr("entries are missing"));
  first.store_effective_entries(etcd, 1);
  first.repair_etcd(etcd);
  for (int count = 0; count < 2; ++count) first.read_etcd(etcd);
  EXPECT_EQ(first.sync.describe_problem(), "");
}

TEST_F(MetadataSyncTest, ANewNodeRefusesADamagedLog) {
  first.store_effective_entries(etcd, 4);
  const std::string entry_key = find_entry_key(etcd, first.log.find_entry(6)->position);
  const std::vector<std::pair<std::function<void()>, const char*>> cases = {
      {[&] { delete_key(etcd, entry_key); }, "entries are missing"},
      {[&] { delete_key(etcd, "log_head"); }, "entries are missing"},
      {[&] { etcd.put_value(entry_key, etcd.get_key(entry_key).value); }, "lost their order"},
      {[&] { etcd.put_value(entry_key, "damaged"); }, "is malformed"},
      {[&] { etcd.put_value("log_location", "damaged"); }, "'log_location' in etcd is malformed"},
      {[&] { etcd.put_value("metadata/shards/99", "damaged"); }, "record 'shards/99'"},
      {[&] { etcd.put_value("metadata/shards/99", make_shard_item(99, 2).value); }, "without an entry"}};
  const EtcdData original = etcd;
  for (const auto& [damage_log, expected_problem] : cases) {
    etcd = original;
    damage_log();
    EXPECT_THAT(get_problem_of_new_node(), HasSubstr(expected_problem));
    first.repair_etcd(etcd);
    LogNode node(3);
    node.run_until_idle(etcd);
    EXPECT_TRUE(node.log.contains(first.log.get_newest_position())) << expected_problem;
  }
}

TEST_F(MetadataSyncTest, TrimmingNeedsNoPutAndANodeBehindItCatchesUp) {
  first.store_effective_entries(etcd, kRetainedEntryCount + 500);
  first.context.has_joined = true;
  first.sync.get_reader().request_read();
  for (first.sync.run_timers(); !first.environment.calls.empty();) {
    const QueueEnvironment::Call call = first.take_call();
    EXPECT_FALSE(etcd.would_put(call.call.make_transaction(1)));
    call.callback(apply_attempt(etcd, call.call), first.context.now);
  }
  EXPECT_EQ(count_entries(etcd), kRetainedEntryCount);
  expect_new_node_to_equal(first);
  second.read_etcd(etcd);
  EXPECT_EQ(second.log.get_newest_position(), first.log.get_newest_position());
  EXPECT_EQ(get_values(second.log.get_newest_records()), get_values(first.log.get_newest_records()));
}

TEST_F(MetadataSyncTest, ANodeCopiesEntriesInPagesAndRecordsBehindTheTrimmedLogFromAPeer) {
  for (const size_t entry_count : {size_t{2000}, kRetainedEntryCount + 1}) {
    first.store_effective_entries(etcd, entry_count);
    second.pull_from(first);
    EXPECT_EQ(second.log.get_positions(), first.log.get_positions());
    EXPECT_EQ(get_values(second.log.get_newest_records()), get_values(first.log.get_newest_records()));
  }
  second.store_item(etcd, make_shard_item(0, 100'000));
}

TEST_F(MetadataSyncTest, ANodeTakesNothingFromAPeerBeforeItHasReadEtcd) {
  LogNode node(3);
  EXPECT_FALSE(node.sync.get_peers().adopt_segment(NodeId{1}, *first.log.make_segment(0)));
  EXPECT_EQ(node.log.get_newest_position().index, 0);
}

TEST_F(MetadataSyncTest, PeersOnTwoBranchesReportThatUntilOneTakesEffect) {
  EtcdData copy = etcd;
  for (const uint32_t epoch : {2, 3}) first.store_item(etcd, make_shard_item(0, epoch));
  second.store_item(copy, make_shard_item(1, 2));
  second.pull_from(first);
  EXPECT_EQ(second.log.get_newest_position().index, 5);
  EXPECT_THAT(second.sync.get_peers().describe_ignored_branch(), HasSubstr("another branch"));
  second.log.mark_effective(second.log.get_newest_position());
  first.pull_from(second);
  EXPECT_EQ(first.log.get_positions(), second.log.get_positions());
  EXPECT_FALSE(first.sync.is_contradicting_peer(NodeId{2}) || second.sync.is_contradicting_peer(NodeId{1}));
}

TEST_F(MetadataSyncTest, PeersWhoseBranchesHaveBothTakenEffectIgnoreEachOther) {
  EtcdData copy = etcd;
  first.store_effective_entries(etcd, 9);
  second.store_effective_entries(copy, 2);
  second.pull_from(first);
  first.pull_from(second);
  EXPECT_TRUE(first.sync.is_contradicting_peer(NodeId{2}));
  EXPECT_TRUE(second.sync.is_contradicting_peer(NodeId{1}));
  EXPECT_THAT(second.sync.get_peers().describe_ignored_branch(), HasSubstr("forked"));
}

TEST_F(MetadataSyncTest, AProxyStoresOnlyAProposalFromItsOwnBranch) {
  EtcdData copy = etcd;
  const RecordPositions common_positions = second.log.get_positions();
  second.store_item(copy, make_shard_item(1, 2));
  first.context.has_joined = true;
  for (const RecordPositions& positions : {second.log.get_positions(), common_positions}) {
    first.sync.get_proposer().handle_request(
        NodeId{2}, {1, positions, EntryKind::kShardChange, {second.log.make_change(make_shard_item(0, 2))}});
    first.run_until_idle(etcd);
    EXPECT_EQ(count_entries(etcd), positions == common_positions ? 5 : 4);
  }
}

TEST_F(MetadataSyncTest, RunningNodesFollowRepairs) {
  first.store_effective_entries(etcd, 300);
  second.read_etcd(etcd);
  etcd = {};
  for (uint32_t epoch = 1000; epoch < 1004; ++epoch) {
    LogNode& repairer = epoch % 2 == 0 ? first : second;
    LogNode& writer = epoch % 2 == 0 ? second : first;
    repairer.read_etcd(etcd);
    repairer.repair_etcd(etcd);
    writer.store_item(etcd, make_shard_item(epoch % kTestShardCount, epoch));
    EXPECT_EQ(writer.log.find_entry(writer.log.get_newest_position().index - 1)->kind, EntryKind::kRepair);
    EXPECT_EQ(count_entries(etcd), writer.log.get_newest_position().index);
    expect_new_node_to_equal(writer);
  }
}

TEST_F(MetadataSyncTest, TheCopiedEntriesAreTrimmedToo) {
  first.store_effective_entries(etcd, 1000);
  first.repair_etcd(etcd);
  first.read_etcd(etcd);
  first.store_effective_entries(etcd, kRetainedEntryCount - 500);
  first.context.has_joined = true;
  first.read_etcd(etcd);
  EXPECT_GE(count_entries(etcd), kRetainedEntryCount);
  EXPECT_LT(count_entries(etcd), kRetainedEntryCount + kMaxChangesPerEntry);
  expect_new_node_to_equal(first);
}

TEST_F(MetadataSyncTest, AnInterruptedRepairSwitchesNothing) {
  first.store_effective_entries(etcd, 300);
  const EtcdData original = etcd;
  for (const bool is_restored : {false, true}) {
    etcd = original;
    first.start_repair();
    for (int count = 0; count < 3; ++count) {
      const QueueEnvironment::Call call = first.take_call();
      apply_attempt(etcd, call.call);
      call.callback(apply_attempt(etcd, call.call), first.context.now);
    }
    expect_new_node_to_equal(first);
    if (is_restored) {
      etcd = original;
    } else {
      second.repair_etcd(etcd);
    }
    const KeyState location = etcd.get_key(kLogLocationKey);
    first.run_until_idle(etcd);
    EXPECT_THAT(first.repair_failure, Optional(HasSubstr("another repair or a restore")));
    EXPECT_EQ(etcd.get_key(kLogLocationKey).revision, location.revision);
  }
}

TEST(MigrationTest, TheFirstEntryFailsIfAnOlderDaemonHasChangedARecordSinceTheRead) {
  EtcdData etcd;
  for (const MetadataItem& item : {make_cluster_item(), encode_record(make_test_node(1, "a"))})
    etcd.put_value("metadata/" + item.key, item.value);
  LogNode node(2);
  node.run_until_idle(etcd);
  etcd.put_value("metadata/shards/0", make_shard_item(0, 2).value);
  for (const ProposalOutcome outcome : {ProposalOutcome::kUnknown, ProposalOutcome::kStored}) {
    node.propose_entry({.kind = EntryKind::kMigration, .awaits_effect = false});
    node.run_until_idle(etcd);
    EXPECT_THAT(node.outcome, Optional(outcome));
  }
  LogNode later_node(3);
  later_node.run_until_idle(etcd);
  EXPECT_EQ(later_node.log.get_newest_position(), node.log.get_newest_position());
  EXPECT_EQ(later_node.log.get_effective_value("shards/0"), make_shard_item(0, 2).value);
  EXPECT_TRUE(later_node.log.get_deciding_voters(1).contains(NodeId{1}));
}

}  // namespace
}  // namespace coblob::protocol
