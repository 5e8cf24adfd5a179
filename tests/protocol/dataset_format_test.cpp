#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "dataset_format/deletion_marker.h"
#include "dataset_format/head_update.h"

namespace coblob::dataset {
namespace {

using namespace std::chrono_literals;

const ChangeList kChangeList{false, {{"usd", 1, 4096}, {"dem", 0, 0}}};
const CommitLog kLog{10, AttemptId{3, 0xaa}, {{{4, 0xbb}, kChangeList}, {{5, 0xcc}}}};
const Head kHead{0x77, {2, 10s}, 5, 4, 11, 9, kLog};
const std::vector<Entry> kEntries{{"usd", {{4, 0xbb}, 1}, 4096}};
const HeadUpdate kCommit{0x77, CommitUpdate{{{5, 0xdd}, kChangeList}, 12, 64, 1s}};

UpdatedHead apply_to_head(const Head& head, const HeadUpdate& update, const UpdateContext& context = {}) {
  return apply_head_update(as_byte_span(encode_stored_object(head)), as_byte_span(encode_stored_object(update)),
                           context);
}

Head get_updated_head(const Head& head, const HeadUpdate& update, const UpdateContext& context = {}) {
  return decode_stored_object<Head>(as_byte_span(apply_to_head(head, update, context).bytes)).value();
}

template <typename Object>
void expect_golden_bytes(const Object& object, std::string_view hexadecimal) {
  EXPECT_EQ(absl::BytesToHexString(encode_stored_object(object)), hexadecimal);
  std::string bytes = encode_stored_object(object);
  EXPECT_EQ(encode_stored_object(decode_stored_object<Object>(as_byte_span(bytes)).value()), bytes);
  EXPECT_FALSE(decode_stored_object<Object>(as_byte_span(bytes + '\0')));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_stored_object<Object>(as_byte_span(bytes).first(size)));
  ++bytes[4];
  EXPECT_FALSE(decode_stored_object<Object>(as_byte_span(bytes)));
}

// Stored datasets have these bytes. A change needs a new format version, and a decoder for this one.
TEST(DatasetFormat, Version1HasGoldenBytes) {
  expect_golden_bytes(kChangeList, "434244430100020000000300000075736401000000001000000300000064656d0000000000000000");
  expect_golden_bytes(kHead,
                      "434244480177000000000000000200000000e40b5402000000050000000000000004000000000000000b00000000"
                      "00000009000000000000000a00000000000000010300000000000000aa0000000000000002000000040000000000"
                      "0000bb000000000000000100020000000300000075736401000000001000000300000064656d0000000000000000"
                      "0500000000000000cc0000000000000000");
  expect_golden_bytes(Manifest{{0, std::nullopt, {{{4, 0xbb}}}}, kEntries},
                      "4342444d01000000000000000000010000000400000000000000bb00000000000000000100000003000000757364"
                      "0400000000000000bb000000000000000100000000100000");
  expect_golden_bytes(Pin{0x77, 12, true, kEntries},
                      "434244500177000000000000000c000000000000000101000000030000007573640400000000000000bb00000000"
                      "0000000100000000100000");
  expect_golden_bytes(kCommit,
                      "43424455017700000000000000000500000000000000dd0000000000000001000200000003000000757364010000"
                      "00001000000300000064656d0000000000000000010c0000000000000001400000000100ca9a3b0000000000");
  expect_golden_bytes(HeadUpdate{0x77, CompactionUpdate{{5, 0xee}, 10, 12}},
                      "43424455017700000000000000010500000000000000ee000000000000000a000000000000000c00000000000000");
  expect_golden_bytes(HeadUpdate{0x77, CollectionUpdate{true, 4}}, "434244550177000000000000000201010400000000000000");
}

TEST(DatasetFormat, AdditionsOfRelease06HaveGoldenBytes) {
  expect_golden_bytes(Head{0x77, {2, 10s}, 0, 0, 0, 0, {0, std::nullopt, {{{0, 0xbb}}}}, {{{1, 0x99}}}},
                      "434244480277000000000000000200000000e40b5402000000000000000000000000000000000000000000000000"
                      "0000000000000000000000000000000000000000010000000000000000000000bb00000000000000000100000001"
                      "000000000000009900000000000000");
  expect_golden_bytes(HeadUpdate{0x77, TimedCollectionUpdate{5, 12, 4}},
                      "434244550177000000000000000305000000000000000c00000000000000010400000000000000");
}

TEST(DatasetFormat, DeletionMarkerHasGoldenBytes) {
  EXPECT_EQ(get_deletion_marker_key("market/.dataset/head", 24), '\0' + std::string("deleted-dataset/41/16"));
  EXPECT_EQ(absl::BytesToHexString(add_head_key({}, "market/.dataset/head")), "9f0c954e0d5eb033");
}

TEST(DatasetFormat, DeletionMarkerIsExactUntilItIsFull) {
  std::string marker;
  for (int count = 1; count <= 33; ++count) {
    marker = add_head_key(as_byte_span(marker), std::to_string(count));
    for (int key = 1; key <= 34; ++key)
      EXPECT_EQ(marks_head_key(as_byte_span(marker), std::to_string(key)), key <= count || count == 33);
  }
  EXPECT_EQ(marker, "");
}

TEST(DatasetHeadUpdate, FirstCommitAfterAResetSkipsTheLostNumbers) {
  const UpdateContext context{.sender_history_id = 9, .history_id = 9, .reset_version = 1000, .allows_gaps = true};
  const HeadUpdate commit{0x77, CommitUpdate{{{5, 1}}}};
  const Head head = get_updated_head(get_updated_head(kHead, kCommit, context), commit, context);
  EXPECT_EQ(get_last_generation_number(head), 1002);
  const std::pair<uint64_t, std::optional<uint64_t>> cases[] = {{8, {}},    {9, 9},     {12, 12},   {13, {}},
                                                                {1000, {}}, {1001, 13}, {1002, 14}, {1003, {}}};
  for (const auto& [number, index] : cases) EXPECT_EQ(find_retained_index(head, number), index) << number;
  EXPECT_EQ(apply_to_head(head, {0x77, CommitUpdate{{{5, 2}}, 14}}, context).refusal, Refusal::kGenerationMismatch);
  EXPECT_EQ(apply_to_head(head, {0x77, CommitUpdate{{{5, 2}}, 1002}}, context).generation, 1003);
  EXPECT_EQ(apply_to_head(kHead, commit, {.sender_history_id = 8, .history_id = 9}).refusal, Refusal::kOtherHistory);
}

TEST(DatasetHeadUpdate, Release05GetsNoGapAndChangesNoHeadWithOne) {
  UpdateContext context{.sender_history_id = 9, .history_id = 9, .reset_version = 1000};
  EXPECT_EQ(apply_to_head(kHead, kCommit, context).generation, 13);
  context.allows_gaps = true;
  const Head head = get_updated_head(kHead, kCommit, context);
  context.sender_history_id = 0;
  EXPECT_EQ(apply_to_head(kHead, kCommit, context).generation, 13);
  EXPECT_EQ(apply_to_head(head, {0x77, CompactionUpdate{{5, 1}, 10, 13}}, context).refusal, Refusal::kOtherHistory);
}

TEST(DatasetHeadUpdate, Refusals) {
  const ChangeList long_list{false, std::vector<Change>(40, {std::string(kMaxEntryNameSize, 'n')})};
  Head long_head = kHead;
  long_head.log.commits[0].change_list = long_list;
  const std::tuple<const char*, HeadUpdate, Refusal> cases[] = {
      {"current epoch", {0x77, CommitUpdate{{{5, 1}}}}, Refusal::kNone},
      {"previous epoch", {0x77, CommitUpdate{{{4, 1}}}}, Refusal::kNone},
      {"expired epoch", {0x77, CommitUpdate{{{3, 1}}}}, Refusal::kExpiredAttempt},
      {"future epoch", {0x77, CommitUpdate{{{6, 1}}}}, Refusal::kExpiredAttempt},
      {"other dataset", {0x78, CommitUpdate{{{5, 1}}}}, Refusal::kOtherDataset},
      {"current generation", {0x77, CommitUpdate{{{5, 1}}, 12}}, Refusal::kNone},
      {"old generation", {0x77, CommitUpdate{{{5, 1}}, 11}}, Refusal::kGenerationMismatch},
      {"empty name", {0x77, CommitUpdate{{{5, 1}, ChangeList{false, {{""}}}}}}, Refusal::kMalformed},
      {"no retained generation", {0x77, CommitUpdate{{{5, 1}}, {}, 0}}, Refusal::kMalformed},
      {"no interval", {0x77, CommitUpdate{{{5, 1}}, {}, {}, 0s}}, Refusal::kMalformed},
      {"compaction", {0x77, CompactionUpdate{{5, 1}, 10, 12}}, Refusal::kNone},
      {"expired compaction", {0x77, CompactionUpdate{{3, 1}, 10, 12}}, Refusal::kExpiredAttempt},
      {"compaction of another base", {0x77, CompactionUpdate{{5, 1}, 9, 12}}, Refusal::kGenerationMismatch},
      {"empty compaction", {0x77, CompactionUpdate{{5, 1}, 10, 10}}, Refusal::kGenerationMismatch},
      {"compaction of the future", {0x77, CompactionUpdate{{5, 1}, 10, 13}}, Refusal::kGenerationMismatch},
  };
  for (const auto& [name, update, refusal] : cases) EXPECT_EQ(apply_to_head(kHead, update).refusal, refusal) << name;
  EXPECT_EQ(apply_to_head(long_head, {0x77, CommitUpdate{{{5, 1}, long_list}}}).refusal, Refusal::kHeadFull);
}

TEST(DatasetHeadUpdate, CommitAppendsAGenerationAndStoresItsSettings) {
  EXPECT_EQ(apply_to_head(kHead, kCommit).generation, 13);
  const Head head = get_updated_head(get_updated_head(kHead, kCommit), {0x77, CommitUpdate{{{5, 1}}}});
  EXPECT_EQ(head.log.commits.at(2).attempt.random_id, 0xdd);
  EXPECT_EQ(head.settings.retained_generation_count, 64);
  EXPECT_EQ(head.settings.collection_interval, 1s);
}

TEST(DatasetHeadUpdate, CompactionKeepsTheLaterCommits) {
  const CommitLog log = get_updated_head(kHead, {0x77, CompactionUpdate{{5, 0xee}, 10, 11}}).log;
  EXPECT_EQ(log.base_generation, 11);
  EXPECT_EQ(log.manifest, (AttemptId{5, 0xee}));
  ASSERT_EQ(log.commits.size(), 1);
  EXPECT_EQ(log.commits[0].attempt.random_id, 0xcc);
}

TEST(DatasetHeadUpdate, CollectionRetainsByCountAndByEpoch) {
  // The retained count, whether it is forced, and the expected min_generation and min_epoch.
  const std::tuple<uint32_t, bool, uint64_t, uint64_t> cases[] = {
      {1, false, 11, 5}, {1, true, 12, 6}, {3, false, 10, 5}, {3, true, 10, 6}, {100, true, 9, 6}};
  for (const auto& [retained_count, is_forced, min_generation, min_epoch] : cases) {
    Head head = kHead;
    head.settings.retained_generation_count = retained_count;
    head = get_updated_head(head, {0x77, CollectionUpdate{is_forced}});
    EXPECT_EQ(std::tuple(head.min_generation, head.min_epoch, head.epoch, head.epoch_start_generation),
              std::tuple(min_generation, min_epoch, 6, 12));
  }
}

TEST(DatasetHeadUpdate, CollectionRetainsLeasedEpochs) {
  // The leased epoch, whether it is forced, and the expected min_epoch.
  const std::tuple<uint64_t, bool, uint64_t> cases[] = {{3, false, 4}, {4, false, 4}, {5, false, 5},
                                                        {9, false, 5}, {4, true, 4},  {9, true, 6}};
  for (const auto& [leased_epoch, is_forced, min_epoch] : cases)
    EXPECT_EQ(get_updated_head(kHead, {0x77, CollectionUpdate{is_forced, leased_epoch}}).min_epoch, min_epoch);
}

TEST(DatasetHeadUpdate, DamagedInputIsRefusedOrGivesAValidHead) {
  const std::string updates[] = {encode_stored_object(kCommit),
                                 encode_stored_object(HeadUpdate{0x77, CompactionUpdate{{5, 1}, 10, 11}}),
                                 encode_stored_object(HeadUpdate{0x77, CollectionUpdate{}})};
  std::mt19937 random(1);
  size_t accepted_count = 0;
  for (int iteration = 0; iteration < 30'000; ++iteration) {
    std::string inputs[] = {encode_stored_object(kHead), updates[iteration % 3]};
    std::string& damaged = inputs[random() % 2];
    damaged[random() % damaged.size()] = static_cast<char>(random());
    const UpdatedHead result = apply_head_update(as_byte_span(inputs[0]), as_byte_span(inputs[1]));
    if (result.refusal != Refusal::kNone) continue;
    ++accepted_count;
    ASSERT_TRUE(decode_stored_object<Head>(as_byte_span(result.bytes)));
  }
  EXPECT_GT(accepted_count, 1000);
}

}  // namespace
}  // namespace coblob::dataset
