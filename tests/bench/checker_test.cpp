// Plants wrong answers in front of the same ReadVerifier and Checker that a run uses.
#include "bench/checker.h"

#include <gmock/gmock.h>

#include "bench/read_verifier.h"

namespace coblob::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Bytes = std::vector<std::byte>;

constexpr BlobId kBlob = make_blob_id(1, 42);

Bytes make_value(uint64_t write_id, size_t size = 1001, BlobId blob = kBlob) {
  Bytes bytes(size);
  ValuePattern(blob, size, write_id).fill_bytes(bytes);
  return bytes;
}

class CheckerTest : public testing::Test {
 protected:
  // An empty value stands for an absent blob.
  static Observation make_observation(Version version, const Bytes& value, Nanoseconds start) {
    return {kBlob, version, load_word(value, 0), start, value.empty()};
  }

  void record_put(Version version, const Bytes& value, Nanoseconds end, Status status = Status::kOk) {
    checker_.add_write({WriteKind::kPut, status, kBlob, version, load_word(value, 0), end - 1, end});
  }
  void record_delete(Version version, Nanoseconds end, Status status = Status::kOk) {
    checker_.add_write({.kind = WriteKind::kDeleteStart, .blob = kBlob});
    checker_.add_write({WriteKind::kDelete, status, kBlob, version, 0, end - 1, end});
  }
  void record_read(Version version, const Bytes& value, Nanoseconds start) {
    verifier_.verify_answer(make_observation(version, value, start), value, previous_);
  }
  void record_read_back(Version version, const Bytes& value) {
    verifier_.verify_read_back(make_observation(version, value, kSecond), value);
  }

  std::vector<std::string_view> find_violation_kinds(Checker::BlobTraits traits = {}) {
    verifier_.flush_observation(previous_);
    const Violations violations = Checker(checker_).finish_checks([&](BlobId) { return traits; });
    std::vector<std::string_view> kinds;
    for (size_t index = 0; index < kViolationKindNames.size(); ++index) {
      if (violations.counts[index] > 0) kinds.push_back(kViolationKindNames[index]);
    }
    return kinds;
  }

  const Bytes first_ = make_value(1);
  const Bytes second_ = make_value(2);
  Checker checker_;
  ReadVerifier verifier_{[this](const Observation& observation) { checker_.add_observation(observation, 0); }, false,
                         1};
  Observation previous_;
};

TEST_F(CheckerTest, AcceptsReadsThatOverlapWrites) {
  record_read(5, {}, 90);
  record_put(10, first_, 100);
  record_read(10, first_, 199);
  record_read(20, second_, 200);
  record_put(20, second_, 200);
  record_delete(30, 300);
  record_read(35, {}, 310);
  record_read_back(36, {});
  EXPECT_THAT(find_violation_kinds(), IsEmpty());
}

TEST_F(CheckerTest, FindsStaleValueAmongRepeatedReads) {
  record_put(10, first_, 100);
  for (const Nanoseconds start : {150, 199, 201}) record_read(10, first_, start);
  record_read(20, second_, 202);
  record_put(20, second_, 200);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("stale"));
}

TEST_F(CheckerTest, UsesTheEarliestAcknowledgementOfAnyHigherVersion) {
  record_put(30, make_value(3), 200);
  record_put(20, second_, 400);
  record_read(10, first_, 300);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("stale"));
}

TEST_F(CheckerTest, FindsValueAfterDelete) {
  record_put(10, first_, 100);
  record_delete(20, 200);
  record_read(10, first_, 201);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("stale"));
}

TEST_F(CheckerTest, FindsCachedAbsenceAfterCreate) {
  record_put(10, first_, 100);
  record_read(5, {}, 101);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("stale"));
}

TEST_F(CheckerTest, FindsRegressionBeforeTheAcknowledgement) {
  record_put(10, first_, 100);
  record_read(20, second_, 150);
  record_read(10, first_, 160);
  record_put(20, second_, 200);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("regressed"));
}

TEST_F(CheckerTest, FindsValueTornAtAnyWord) {
  uint64_t expected_count = 0;
  for (size_t offset = kWordSize; offset < first_.size(); offset += kWordSize) {
    Bytes torn = first_;
    std::copy(second_.begin() + offset, second_.end(), torn.begin() + offset);
    record_read(10, torn, 100);
    EXPECT_EQ(checker_.get_violation_count(), ++expected_count);
  }
  EXPECT_THAT(find_violation_kinds(), ElementsAre("torn"));
}

TEST_F(CheckerTest, RepeatedReadsFindOneWrongByte) {
  Bytes damaged = first_;
  damaged[500] ^= std::byte{1};
  for (Nanoseconds start = 1; start < 2000; ++start) record_read(10, damaged, start);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("torn"));
}

TEST_F(CheckerTest, ReadBackFindsEveryWrongByte) {
  for (size_t offset = 0; offset < first_.size(); ++offset) {
    Bytes damaged = first_;
    damaged[offset] ^= std::byte{0x80};
    record_read_back(10, damaged);
  }
  EXPECT_EQ(checker_.get_violation_count(), first_.size());
}

TEST_F(CheckerTest, FindsTruncatedValueAndValueOfAnotherKey) {
  record_read(10, Bytes(first_.begin(), first_.end() - 1), 100);
  record_read(10, make_value(1, first_.size(), kBlob + 1), 100);
  EXPECT_EQ(checker_.get_violation_count(), 2);
}

TEST_F(CheckerTest, FindsOldBytesUnderNewVersion) {
  record_put(20, second_, 200);
  record_read(20, first_, 300);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("wrong_value"));
}

TEST_F(CheckerTest, ComparesValuesShorterThanATag) {
  record_put(10, make_value(1, 3), 100);
  record_read(10, make_value(1, 3), 200);
  EXPECT_THAT(find_violation_kinds({.has_unique_tags = false}), IsEmpty());
  record_read(10, make_value(2, 3), 300);
  EXPECT_THAT(find_violation_kinds({.has_unique_tags = false}), ElementsAre("wrong_value"));
}

TEST_F(CheckerTest, FindsLostOverwrite) {
  record_put(10, first_, 100);
  record_put(20, second_, 200);
  record_read_back(10, first_);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("lost"));
}

TEST_F(CheckerTest, FindsBlobThatIsAbsentAfterAFailedDelete) {
  record_put(10, first_, 100);
  record_delete(0, 200, Status::kUnavailable);
  record_read_back(50, {});
  EXPECT_THAT(find_violation_kinds(), ElementsAre("lost"));
  EXPECT_THAT(find_violation_kinds({.has_all_delete_records = false}), IsEmpty());
}

TEST_F(CheckerTest, FindsBlobThatItsDeleteDidNotFind) {
  record_put(10, first_, 100);
  record_delete(0, 200, Status::kNotFound);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("lost"));
}

TEST_F(CheckerTest, AcceptsEffectsOfWritesWithUnknownOutcome) {
  record_put(10, first_, 100);
  record_put(0, second_, 200, Status::kOutcomeUnknown);
  record_read(10, first_, 300);
  record_read(20, second_, 400);
  record_delete(0, 500, Status::kOutcomeUnknown);
  record_read_back(50, {});
  EXPECT_THAT(find_violation_kinds(), IsEmpty());
}

TEST_F(CheckerTest, FindsBytesOfFailedWrite) {
  record_read(20, second_, 150);
  record_put(0, second_, 200, Status::kOutOfMemory);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("failed_write_visible"));
}

TEST_F(CheckerTest, FindsWriteAppliedTwice) {
  record_put(10, first_, 100);
  record_put(20, second_, 200);
  record_read(30, first_, 300);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("duplicate_write"));
}

TEST_F(CheckerTest, FindsHeldViewWhoseMemoryWasReused) {
  verifier_.verify_held_view(make_observation(10, first_, 100), first_);
  EXPECT_THAT(find_violation_kinds(), IsEmpty());
  verifier_.verify_held_view(make_observation(10, first_, 100), second_);
  EXPECT_THAT(find_violation_kinds(), ElementsAre("view_changed"));
}

}  // namespace
}  // namespace coblob::bench
