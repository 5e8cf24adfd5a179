#include "protocol/quorum/record_log.h"

#include "base/codec.h"
#include "log_builder.h"
#include "protocol/metadata/greeting.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RecordLog make_log(std::string_view history) {
  RecordLog log;
  create_test_cluster(log);
  append_history(log, history);
  return log;
}

Numbers get_newest_voters(const RecordLog& log) {
  return to_numbers(log.get_voters_after(log.get_newest_position().index).get_nodes());
}

TEST(RecordLogTest, LeavesItsBranchOnlyForOneThatHasTakenEffect) {
  struct Case {
    const char* own_history;
    const char* offered_history;
    Adoption adoption;
    const char* expected_history;
  };
  for (const auto& [own_history, offered_history, adoption, expected_history] :
       std::initializer_list<Case>{{"|", "|ab", Adoption::kAdopted, "|ab"},
                                   {"|a", "a|bc", Adoption::kAdopted, "a|bc"},
                                   {"|abc", "a|", Adoption::kAdopted, "a|bc"},
                                   {"ab|c", "|a", Adoption::kAdopted, "ab|c"},
                                   // Either branch may have taken effect elsewhere, however long the other one is.
                                   {"|ax", "|abcd", Adoption::kOtherBranch, "|ax"},
                                   {"|ax", "a|bcd", Adoption::kOtherBranch, "|ax"},
                                   {"ax|", "a|bcd", Adoption::kOtherBranch, "ax|"},
                                   {"|ax", "ab|cd", Adoption::kAdopted, "ab|cd"},
                                   {"|axyz", "ab|", Adoption::kAdopted, "ab|"},
                                   {"ax|y", "ab|", Adoption::kContradiction, "ax|y"},
                                   {"x|", "abc|", Adoption::kContradiction, "x|"}}) {
    SCOPED_TRACE(absl::StrCat(own_history, " is offered ", offered_history));
    const RecordLog offered = make_log(offered_history);
    for (const bool uses_image : {false, true}) {
      RecordLog log = make_log(own_history);
      EXPECT_EQ(uses_image ? log.adopt_image(offered.make_image()) : log.adopt_segment(*offered.make_segment(4)),
                adoption);
      EXPECT_EQ(format_history(log), expected_history);
      EXPECT_EQ(get_values(log.get_newest_records()), get_values(make_log(expected_history).get_newest_records()));
    }
  }
}

TEST(RecordLogTest, RefusesEntriesAfterAPositionThatItLacks) {
  RecordLog log = make_log("|ax");
  EXPECT_EQ(log.adopt_segment(*make_log("abcd|").make_segment(6)), Adoption::kMissingStart);
  EXPECT_EQ(log.adopt_segment(*make_log("axcd|").make_segment(7)), Adoption::kMissingStart);
  EXPECT_FALSE(log.mark_effective(make_log("ab|").get_newest_position()));
  EXPECT_EQ(format_history(log), "|ax");
}

TEST(RecordLogTest, RefusesMalformedSegments) {
  const std::vector<std::function<void(RecordSegment&)>> mutations = {
      [](RecordSegment& segment) { segment.entries.erase(segment.entries.begin() + 1); },
      [](RecordSegment& segment) { ++segment.effective.id; },
      [](RecordSegment& segment) { segment.effective.index = 8; },
      [](RecordSegment& segment) { segment.entries[0].base.effective = segment.entries[0].position; },
      [](RecordSegment& segment) { segment.entries[0].base.newest = segment.entries[0].position; }};
  for (const auto& mutate : mutations) {
    RecordSegment segment = *make_log("ab|c").make_segment(4);
    mutate(segment);
    RecordLog log = make_log("|");
    EXPECT_EQ(log.adopt_segment(segment), Adoption::kMalformed);
    EXPECT_EQ(format_history(log), "|");
  }
}

TEST(RecordLogTest, RecordsChangeOnlyWhenTheirEntryTakesEffect) {
  RecordLog log = make_log("|");
  log.take_changed_records();
  const RecordPosition first = append_items(log, EntryKind::kShardChange, {make_shard_item(0, 2)});
  const RecordPosition second = append_items(log, EntryKind::kShardChange, {make_shard_item(0, 3)});
  EXPECT_THAT(log.take_changed_records(), IsEmpty());
  EXPECT_EQ(log.get_effective_value("shards/0"), "");
  log.mark_effective(first);
  EXPECT_THAT(log.take_changed_records(), ElementsAre(MetadataItem{"shards/0", make_shard_item(0, 2).value, 5}));
  EXPECT_EQ(log.get_newest_value("shards/0"), make_shard_item(0, 3).value);
  log.mark_effective(second);
  log.mark_effective(first);
  EXPECT_EQ(log.get_effective_position(), second);
  EXPECT_THAT(log.take_changed_records(), ElementsAre(MetadataItem{"shards/0", make_shard_item(0, 3).value, 6}));
}

TEST(RecordLogTest, AnEntryConveysTheEffectivePositionOfItsProposer) {
  RecordLog proposer = make_log("ab|");
  append_history(proposer, "c");
  RecordSegment segment = *proposer.make_segment(4);
  segment.effective = {};
  RecordLog log = make_log("|");
  ASSERT_EQ(log.adopt_segment(segment), Adoption::kAdopted);
  EXPECT_EQ(format_history(log), "ab|c");
  EXPECT_EQ(log.get_recorded_effective_index(), 6);
}

TEST(RecordLogTest, APartialSegmentClaimsNoEffectBeyondItsEnd) {
  const RecordLog source = make_log("abc|d");
  RecordLog log = make_log("|x");
  for (const char* expected_history : {"a|", "ab|", "abc|", "abc|d"}) {
    ASSERT_EQ(log.adopt_segment(*source.make_segment(log.get_effective_position().index, 1)), Adoption::kAdopted);
    EXPECT_EQ(format_history(log), expected_history);
  }
}

TEST(RecordLogTest, VotersFollowTheRecords) {
  struct Case {
    const char* name;
    std::vector<MetadataItem> items;
    Numbers voters;
  };
  const NodeRecord node = make_test_node(2, "b");
  const MetadataItem expulsion = encode_record(ExpulsionRecord{"b", node.id, true, 1});
  const MetadataItem declaration = encode_record(RemovalRecord{node, true});
  const MetadataItem readmission = encode_record(ExpulsionRecord{"b", node.id, false, 2});
  const auto stop_node = [](uint32_t id, const char* name) {
    return encode_record(make_test_node(id, name, NodeState::kStopped));
  };
  const MetadataItem restart = encode_record(make_test_node(9, "b"));
  for (const auto& [name, items, voters] : std::initializer_list<Case>{
           {"new name", {encode_record(make_test_node(9, "d"))}, {1, 2, 3, 9}},
           {"restart", {restart}, {1, 3, 9}},
           {"drain begins", {encode_record(make_test_node(2, "b", NodeState::kDraining))}, {1, 2, 3}},
           {"stop with a file", {encode_record(make_test_node(2, "b", NodeState::kStoppedWithSavedState))}, {1, 2, 3}},
           {"complete drain", {encode_record(make_test_node(2, "b", NodeState::kStopped))}, {1, 3}},
           {"displacement without a registration", {encode_record(RemovalRecord{node, false})}, {1, 2, 3}},
           {"declaration", {declaration}, {1, 3}},
           {"declaration of a predecessor", {restart, declaration}, {1, 3, 9}},
           {"expulsion", {expulsion}, {1, 3}},
           {"readmission", {expulsion, readmission}, {1, 2, 3}},
           {"restart after an expulsion", {expulsion, restart}, {1, 3, 9}},
           {"late expulsion of a predecessor", {restart, expulsion}, {1, 3, 9}},
           {"all drain", {stop_node(3, "c"), stop_node(1, "a"), stop_node(2, "b")}, {3}},
           {"all others drain", {expulsion, stop_node(3, "c"), stop_node(1, "a")}, {2}},
           {"declaration of the last voter", {expulsion, stop_node(3, "c"), stop_node(1, "a"), declaration}, {3}},
           {"restart after all drained", {stop_node(3, "c"), stop_node(1, "a"), stop_node(2, "b"), restart}, {9}},
           {"late readmission of a declared node", {expulsion, declaration, readmission}, {1, 3}}}) {
    SCOPED_TRACE(name);
    RecordLog log = make_log("|");
    for (const MetadataItem& item : items) append_items(log, EntryKind::kNodeChange, {item});
    EXPECT_EQ(get_newest_voters(log), voters);
    EXPECT_THAT(to_numbers(log.get_deciding_voters(5).get_nodes()), ElementsAre(1, 2, 3));
    log.mark_effective(log.get_newest_position());
    RecordLog copy;
    ASSERT_EQ(copy.adopt_image(log.make_image(UINT64_MAX)), Adoption::kAdopted);
    EXPECT_EQ(get_newest_voters(copy), voters);
  }
}

TEST(RecordLogTest, EachEntryIsDecidedByTheVotersBeforeIt) {
  RecordLog log = make_log("|");
  append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(4, "d"))});
  append_items(log, EntryKind::kEmpty, {});
  append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(5, "a"))});
  append_items(log, EntryKind::kEmpty, {});
  EXPECT_THAT(to_numbers(log.get_deciding_voters(5).get_nodes()), ElementsAre(1, 2, 3));
  EXPECT_THAT(to_numbers(log.get_deciding_voters(7).get_nodes()), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(to_numbers(log.get_deciding_voters(8).get_nodes()), ElementsAre(2, 3, 4, 5));
  EXPECT_TRUE(log.get_deciding_voters(7).is_majority(to_set({1, 4})));
  EXPECT_TRUE(log.get_deciding_voters(8).is_majority(to_set({5, 4})));
  EXPECT_FALSE(log.get_deciding_voters(8).is_majority(to_set({2, 3})));
  EXPECT_EQ(log.get_last_voter_change_index(), 7);
  EXPECT_NE(log.find_node(NodeId{1}), nullptr);
  log.mark_effective(log.get_newest_position());
  EXPECT_EQ(log.find_node(NodeId{1}), nullptr);
  EXPECT_EQ(log.get_voter_sets().size(), 1);
}

TEST(RecordLogTest, TheFirstVotersDecideOnAllEntriesUpToTheCreation) {
  RecordLog log;
  for (const uint32_t id : {1, 2, 3})
    append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(id, absl::StrCat("node", id)))});
  EXPECT_EQ(log.get_deciding_voters(3).size(), 0);
  append_items(log, EntryKind::kCreation, {make_cluster_item()});
  append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(4, "late"))});
  for (uint64_t index = 1; index <= 5; ++index)
    EXPECT_THAT(to_numbers(log.get_deciding_voters(index).get_nodes()), ElementsAre(1, 2, 3)) << index;
}

TEST(RecordLogTest, LeavingABranchRestoresTheVoters) {
  RecordLog log = make_log("|");
  append_items(log, EntryKind::kRegistration, {encode_record(make_test_node(9, "a"))});
  ASSERT_EQ(log.adopt_segment(*make_log("a|").make_segment(4)), Adoption::kAdopted);
  EXPECT_THAT(get_newest_voters(log), ElementsAre(1, 2, 3));
  EXPECT_THAT(to_numbers(log.get_newest_roster()), ElementsAre(1, 2, 3));
  EXPECT_EQ(log.find_node(NodeId{9}), nullptr);
}

TEST(RecordLogTest, TrimsOnlyEffectiveEntries) {
  RecordLog log = make_log("|");
  append_effective_entries(log, kRetainedEntryCount + 100);
  EXPECT_EQ(log.get_effective_position().index - log.get_first_index() + 1, kRetainedEntryCount);
  EXPECT_EQ(log.get_retention_index(), log.get_first_index());
  const uint64_t first_index = log.get_first_index();
  for (size_t count = 0; count < kRetainedEntryCount + 100; ++count) append_items(log, EntryKind::kEmpty, {});
  EXPECT_EQ(log.get_first_index(), first_index);
  // A copy in etcd must include the last position that an entry names as effective.
  log.mark_effective(log.get_newest_position());
  EXPECT_EQ(log.get_first_index(), log.get_recorded_effective_index());
}

TEST(RecordLogTest, TrimsLargeEntriesEarlier) {
  RecordLog log = make_log("|");
  for (const char filler : std::string_view("abcdefghijkl"))
    log.mark_effective(append_items(log, EntryKind::kEmpty, {{"later/record", std::string(500'000, filler)}}));
  EXPECT_EQ(log.get_newest_position().index - log.get_first_index() + 1, 4);
}

TEST(RecordLogTest, ALogBehindTheTrimmedEntriesCopiesTheRecords) {
  RecordLog source = make_log("a|");
  append_effective_entries(source, kRetainedEntryCount + 100);
  append_history(source, "b");
  ASSERT_EQ(source.make_segment(5), std::nullopt);
  for (const char* history : {"a|", "|xyz"}) {
    RecordLog log = make_log(history);
    log.take_changed_records();
    ASSERT_EQ(log.adopt_image(source.make_image(UINT64_MAX)), Adoption::kAdopted);
    EXPECT_EQ(log.get_positions(), source.get_positions());
    EXPECT_EQ(get_values(log.get_newest_records()), get_values(source.get_newest_records()));
    EXPECT_EQ(log.take_changed_records().size(), kTestShardCount);
    EXPECT_EQ(log.make_entry(1, {}, {}, {}).effective_digest, source.make_entry(1, {}, {}, {}).effective_digest);
    EXPECT_EQ(log.get_retention_index(), source.get_retention_index());
  }
  RecordLog other_cluster;
  create_test_cluster(other_cluster, 8);
  EXPECT_EQ(other_cluster.adopt_image(source.make_image()), Adoption::kContradiction);
}

TEST(RecordLogTest, AnOldImageChangesNothing) {
  const RecordLog old_log = make_log("a|x");
  RecordLog log = make_log("a|");
  append_effective_entries(log, kRetainedEntryCount + 100);
  const RecordPositions positions = log.get_positions();
  for (const uint64_t first_index : {0, 5}) {
    log.adopt_image(old_log.make_image(first_index));
    EXPECT_EQ(log.get_positions(), positions);
  }
}

TEST(RecordLogTest, AnImageSurvivesItsEncoding) {
  const RecordLog source = make_log("ab|c");
  const std::string bytes = encode_log_image(source.make_image());
  RecordLog log;
  ASSERT_EQ(log.adopt_image(decode_log_image(bytes).value()), Adoption::kAdopted);
  EXPECT_EQ(format_history(log), "ab|c");
  EXPECT_FALSE(decode_log_image(bytes.substr(0, bytes.size() - 1)));
  EXPECT_FALSE(decode_log_image('\2' + bytes.substr(1)));
}

TEST(GreetingTest, RefusesOnlyAPeerWhoseIdentityOrEffectiveEntriesContradictTheLog) {
  const RecordLog log = make_log("ab|c");
  const auto check_peer = [&](std::string_view history, uint64_t cluster_id = 7, uint64_t token = 1002) {
    const Greeting greeting{"b", NodeId{2}, token, cluster_id, make_log(history).get_positions()};
    return check_greeting(log, {}, NodeId{2}, as_byte_span(encode_object(greeting)));
  };
  for (const char* history : {"|", "abcde|", "a|xyz", "abx|"}) EXPECT_EQ(check_peer(history), "") << history;
  EXPECT_THAT(check_peer("ax|"), HasSubstr("forked"));
  EXPECT_THAT(check_peer("|", 8), HasSubstr("belongs to cluster 8"));
  EXPECT_THAT(check_peer("|", 7, 5), HasSubstr("has ID 2"));
  EXPECT_EQ(check_greeting(log, {}, NodeId{2}, {}), "malformed greeting");
}

TEST(GreetingTest, AcceptsEachReleaseThatSupportsBothClusterVersions) {
  const auto check_peer = [](ClusterVersion version, ClusterVersion max_version, const Greeting& peer) {
    return check_greeting(RecordLog(), {.cluster_version = version, .max_cluster_version = max_version}, NodeId{2},
                          as_byte_span(encode_object(peer) + "a field of a later release"));
  };
  EXPECT_EQ(check_peer(6, 6, {.cluster_version = 6, .max_cluster_version = 7}), "");
  EXPECT_EQ(check_peer(6, 7, {.cluster_version = 7, .max_cluster_version = 8}), "");
  EXPECT_EQ(check_peer(7, 7, {.cluster_version = 6, .max_cluster_version = 7}), "");
  EXPECT_THAT(check_peer(6, 6, {.cluster_version = 7, .max_cluster_version = 7}),
              HasSubstr("has cluster version 7, but this node supports at most version 6"));
  EXPECT_THAT(check_peer(7, 7, {.cluster_version = 6, .max_cluster_version = 6}),
              HasSubstr("supports at most cluster version 6, but the cluster has version 7"));
}

TEST(RecordFormatTest, TheMigrationOfTheLargestClusterFitsInOneRequest) {
  constexpr uint32_t kShardCount = 65'536;
  ClusterRecord cluster{7, {.shard_count = kShardCount}};
  for (size_t index = 0; index < kShardCount * kReplicaCount; ++index)
    cluster.initial_members.push_back(static_cast<NodeId>(5000 + index % 1000));
  const MetadataItem item = encode_record(cluster);
  EXPECT_EQ(std::get<ClusterRecord>(decode_record(item)).initial_members, cluster.initial_members);
  const size_t previous_size = cluster.initial_members.size() * sizeof(NodeId);
  EXPECT_LT(previous_size + 2 * item.value.size() + 4096, size_t{1536} << 10);
}

}  // namespace
}  // namespace coblob::protocol
