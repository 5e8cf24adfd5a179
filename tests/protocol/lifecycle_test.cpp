// The rules for a node's files, and for the entries of an operator.
#include "log_builder.h"
#include "protocol/metadata/last_run.h"
#include "protocol/metadata/repair_check.h"
#include "protocol/quorum/operator_entries.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

using testing::HasSubstr;

TEST(LastRunFormat, KeepsItsBytes) {
  const LastRun run{1, 2, {3, 4}, {NodeId{6}, Epoch{7}}};
  std::string bytes(41, '\0');
  bytes[0] = 1;
  for (size_t field = 0; field < 4; ++field) bytes[1 + 8 * field] = static_cast<char>(field + 1);
  bytes[33] = 6;
  bytes[37] = 7;
  EXPECT_EQ(encode_last_run(run), bytes);
  EXPECT_EQ(decode_last_run(bytes), run);
  EXPECT_EQ(decode_last_run(""), LastRun());
  EXPECT_EQ(decode_last_run(bytes.substr(0, 40)), std::nullopt);
  EXPECT_EQ(decode_last_run("\2" + bytes.substr(1)), std::nullopt);
}

TEST(SavedFileUse, FileIsUnusedUntilADaemonMayHaveConfirmedMore) {
  const SavedState state{.cluster_id = 7,
                         .incarnations = to_nodes({3}),
                         .node_id = NodeId{3},
                         .records = {encode_record(make_test_node(3, "a"))}};
  const RecordPosition position{10, 1};
  const uint64_t file_id = get_saved_file_id(state);
  EXPECT_TRUE(is_unused_file(state, position, LastRun()));
  EXPECT_TRUE(is_unused_file(state, position, LastRun{file_id + 2, 7, position}));
  EXPECT_FALSE(is_unused_file(state, position, LastRun{file_id}));
  EXPECT_FALSE(is_unused_file(state, position, LastRun{0, 7, {11, 1}})) << "a later run";
  EXPECT_FALSE(is_unused_file(state, position, std::nullopt)) << "an unreadable last run";
  EXPECT_FALSE(is_unused_file({}, {}, LastRun())) << "no file";
  SavedState with_disk_log = state;
  with_disk_log.incarnations = to_nodes({2, 3});
  with_disk_log.rolled_back_incarnations = to_nodes({2});
  EXPECT_FALSE(is_unused_file(with_disk_log, position, LastRun{file_id})) << "a disk log keeps the file's ID";
  SavedState snapshot = state;
  snapshot.rolled_back_incarnations = to_nodes({3});
  EXPECT_FALSE(is_unused_file(snapshot, position, LastRun()));
}

void adopt_forced_repair(RecordLog& log, const std::vector<std::string>& names = {}) {
  const ClusterMap map = build_newest_map(log);
  std::vector<RecordChange> changes = plan_shard_losses(log, map, get_used_numbers(map)).value();
  const Declaration declaration = plan_declaration(log, map, names, {});
  changes.insert(changes.end(), declaration.changes.begin(), declaration.changes.end());
  uint64_t id = log.get_newest_position().id;
  ASSERT_EQ(log.adopt_image(
                append_repair_entries(log, NodeId{1}, changes, declaration.forced_voters, 100, [&] { return ++id; })),
            Adoption::kAdopted);
}

TEST(LastRunCheck, LogMustContainThePositionUnlessALaterRepairWasForced) {
  RecordLog log;
  EXPECT_EQ(find_last_run_fault({}, log), "");
  EXPECT_THAT(find_last_run_fault({0, 7, {4, 1}}, log), HasSubstr("etcd holds no cluster"));
  create_test_cluster(log);
  EXPECT_EQ(find_last_run_fault({0, 7, log.get_newest_position()}, log), "");
  EXPECT_THAT(find_last_run_fault({0, 7, {4, 1}}, log), HasSubstr("lacks entry 4"));
  EXPECT_THAT(find_last_run_fault({0, 7, {50, 1}}, log), HasSubstr("lacks entry 50"));
  adopt_forced_repair(log);
  EXPECT_EQ(find_last_run_fault({0, 7, {50, 1}}, log), "");
  EXPECT_THAT(find_last_run_fault({0, 7, {50, 1}, get_used_numbers(build_newest_map(log))}, log),
              HasSubstr("lacks entry 50"));
  EXPECT_THAT(find_last_run_fault({0, 8, {50, 1}}, log), HasSubstr("etcd holds cluster 7"));
}

TEST(LastRunFormat, HasTheBytesOfTheEarlierReleaseWithoutVotes) {
  LastRun run{3, 7, {4, 1}, {NodeId{5}, Epoch{6}}};
  EXPECT_EQ(encode_last_run(run).front(), 1);
  EXPECT_EQ(decode_last_run(encode_last_run(run)), run);
  run.votes.value = {{{4, 1}, {5, 9}}, true};
  EXPECT_EQ(decode_last_run(encode_last_run(run)), run);
  run.votes.value->positions.clear();
  EXPECT_EQ(decode_last_run(encode_last_run(run)), std::nullopt);
}

TEST(LastRunCheck, VotesAreCompleteIfTheLogContainsThemOrHasReplacedThem) {
  RecordLog log;
  create_test_cluster(log);
  const RecordPosition effective = log.get_effective_position();
  append_history(log, "x");
  const RecordPosition pending = log.get_newest_position();
  const RecordPosition other{pending.index, pending.id + 1};
  const RecordPosition later{pending.index + 1, 1};
  const auto check_votes = [&](const RecordPosition& position, std::vector<RecordPosition> votes,
                               bool is_complete = true) {
    return has_complete_votes({.position = position, .votes = {StoredVotes{std::move(votes), is_complete}}}, log);
  };
  EXPECT_FALSE(has_complete_votes({}, log)) << "no file";
  EXPECT_TRUE(has_complete_votes({.position = effective}, log)) << "a file of release 0.5.0";
  EXPECT_TRUE(check_votes({}, {effective, pending}));
  EXPECT_FALSE(check_votes(effective, {effective, pending}, /*is_complete=*/false));
  EXPECT_FALSE(check_votes(effective, {effective, pending, later}));
  EXPECT_FALSE(check_votes(effective, {effective, other, later}));
  log.mark_effective(pending);
  EXPECT_TRUE(check_votes({}, {effective, pending}, /*is_complete=*/false)) << "its registration has taken effect";
  EXPECT_FALSE(check_votes({}, {effective, other}, /*is_complete=*/false));
  EXPECT_TRUE(check_votes(effective, {effective, other, later}));
  EXPECT_FALSE(check_votes({}, {effective, other, later})) << "no daemon has joined";
  EXPECT_FALSE(check_votes(effective, {other, later})) << "the other entry has taken effect too";
}

TEST(ForcedRepair, SkipGrowsWithTheAgeAndKeepsVersionsPositive) {
  constexpr Duration kDay = 24h;
  for (const Duration age : {Duration(1s), Duration(1h), kDay, 30 * kDay, 180 * kDay})
    EXPECT_GE(count_skipped_epochs(Epoch{9}, age + 2min, 0), count_skipped_epochs(Epoch{9}, age, 4000) + 7);
  for (const Duration age : {Duration::zero(), -kDay, 1000 * kDay, Duration::max()})
    EXPECT_NE(count_skipped_epochs(Epoch{9}, age, 1), count_skipped_epochs(Epoch{9}, age, 2));
  uint32_t epoch = 0;
  for (int count = 0; count < 10; ++count)
    epoch += count_skipped_epochs(Epoch{epoch}, Duration::max(), 4095) + kRestoreMargin;
  EXPECT_GT(static_cast<int64_t>(make_version(Epoch{epoch}, 0)), 0);
}

TEST(ForcedRepair, LosesEveryShardAndKeepsItsHolders) {
  RecordLog log;
  create_test_cluster(log);
  append_items(log, EntryKind::kShardChange, {make_shard_item(5, 40)});
  adopt_forced_repair(log, {"c"});
  const ClusterMap map = build_newest_map(log);
  for (const auto& [shard, revision, record] : map.get_shards()) {
    EXPECT_TRUE(record.is_lost);
    EXPECT_GT(record.epoch, 40 + kRestoreMargin);
    EXPECT_TRUE((NodeSet(record.get_nodes()) & to_set({1, 2, 3})).empty());
    EXPECT_TRUE(NodeSet(record.get_data_holders()).contains_all(to_set({1, 2, 3})));
  }
  EXPECT_EQ(to_numbers(map.get_destroyed_nodes()), Numbers{3});
  EXPECT_EQ(log.get_newest_position().index, 8U);
  EXPECT_EQ(to_numbers(log.find_entry(8)->forced_voters), Numbers{3});
}

TEST(RepairCheck, NamesWhatKeepsARepairFromTakingEffect) {
  RecordLog log;
  create_test_cluster(log);
  append_history(log, "x");
  const RecordPositions own = log.get_positions();
  const auto make_daemon = [](const std::string& name, uint64_t token, RecordPositions positions, bool is_blank) {
    return SurveyedDaemon{
        name + ":1",
        {.node_name = name, .token = token, .cluster_id = 7, .positions = positions, .is_blank = is_blank}};
  };
  const SurveyedDaemon running_a = make_daemon("a", 1001, own, false);
  const SurveyedDaemon running_b = make_daemon("b", 1002, own, false);
  const SurveyedDaemon saved_a = make_daemon("a", 1, own, false);
  const SurveyedDaemon saved_b = make_daemon("b", 2, {own.effective, own.effective}, false);
  const SurveyedDaemon saved_c = make_daemon("c", 3, own, false);
  const SurveyedDaemon blank_c = make_daemon("c", 3, {}, true);
  const SurveyedDaemon diverged_c = make_daemon("c", 3, {own.effective, {5, 1}}, false);
  const SurveyedDaemon longer_c = make_daemon("c", 3, {own.effective, {6, 1}}, false);
  const SurveyedDaemon newer_c = make_daemon("c", 3, {{6, 1}, {6, 1}}, false);
  const RepairOptions forced{.is_forced = true};
  const struct {
    std::vector<SurveyedDaemon> daemons;
    RepairOptions options;
    std::string expected_text;
  } cases[] = {
      {{running_a, running_b}, {}, ""},
      {{running_a, saved_b}, {}, "Not answering: c."},
      {{saved_a, saved_b, saved_c}, {}, ""},
      {{saved_a, saved_b, blank_c}, {}, "Without a log: c."},
      {{saved_a, saved_b, blank_c}, forced, ""},
      {{saved_a, saved_b}, forced, "Not answering: c."},
      {{saved_a}, {true, {"b", "c"}}, ""},
      {{saved_a, saved_b, diverged_c}, forced, "On another branch: c."},
      {{saved_a, saved_b, longer_c}, {}, "node 'c' has a longer record log"},
      {{running_a, running_b, longer_c}, {}, ""},
      {{running_a, running_b, longer_c}, forced, "node 'c' has a longer record log"},
      {{running_a, running_b, newer_c}, {}, "node 'c' has a longer record log"},
  };
  for (size_t index = 0; index < std::size(cases); ++index) {
    const auto& [daemons, options, expected_text] = cases[index];
    const std::string obstacle = find_repair_obstacle(log, daemons, options);
    EXPECT_EQ(obstacle.empty(), expected_text.empty()) << "case " << index << ": " << obstacle;
    EXPECT_THAT(obstacle, HasSubstr(expected_text)) << "case " << index;
  }
}

TEST(RepairCheck, PendingRegistrationsNeedTheFormerVoters) {
  RecordLog log;
  create_test_cluster(log);
  std::vector<SurveyedDaemon> daemons;
  for (const NodeRecord& node : {make_test_node(4, "a"), make_test_node(5, "b")}) {
    append_items(log, EntryKind::kRegistration, {encode_record(node)});
    daemons.push_back({node.address, {node.name, node.id, node.token, 7, log.get_positions()}});
  }
  EXPECT_THAT(find_repair_obstacle(log, daemons, {}), HasSubstr("Not answering: c."));
}

}  // namespace
}  // namespace coblob::protocol
