// Shows that the Checker accepts legal histories and rejects each kind of illegal one.
#include "simulator/checker.h"

#include <gtest/gtest.h>

namespace coblob::simulator {
namespace {

constexpr NodeId kFirstNode{1};
constexpr NodeId kSecondNode{2};
constexpr ClientWrite kDelete{.value_size = std::nullopt};

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    checker_.add_node(kFirstNode, kNoNode, cache_);
    checker_.add_node(kSecondNode, kNoNode, empty_cache_);
  }

  WriteRecord& start_write(const ClientWrite& request = {}) { return checker_.add_write(kFirstNode, request); }

  WriteRecord& acknowledge_write(Version version, const ClientWrite& request = {}) {
    WriteRecord& write = start_write(request);
    checker_.check_write(write, {Status::kOk, version});
    return write;
  }

  // A null write stands for an absent key.
  void read_version(Version version, const WriteRecord* write, NodeId node = kFirstNode,
                    const ClientRead& request = {}) {
    checker_.check_read(node, request, checker_.get_operation_start(node, 0),
                        to_read_outcome({version, write != nullptr ? Checker::make_value(*write) : nullptr}));
  }

  void list_keys(std::vector<ListedKey> keys) {
    checker_.check_list({.limit = 10}, {checker_.get_operation_start(kFirstNode, 0)}, {.keys = std::move(keys)});
  }

  std::string get_violation_kind() {
    checker_.check_histories();
    return context_.get_violation().value_or(Violation{"none"}).kind;
  }

  Context context_{{.keys = {"k"}}, {}};
  Checker checker_{context_};
  const HostClock clock_{};
  SimulatedCache cache_{context_, clock_, std::bind_front(&Checker::check_cache_entry, &checker_, kFirstNode)};
  SimulatedCache empty_cache_{context_, clock_, {}};
};

TEST_F(CheckerTest, AcceptsNodesThatDifferBeforeTheAcknowledgement) {
  const WriteRecord& first = acknowledge_write(1);
  read_version(2, &start_write(), kFirstNode);
  read_version(1, &first, kSecondNode);
  EXPECT_EQ(get_violation_kind(), "none");
}

TEST_F(CheckerTest, RejectsOldValueAfterAcknowledgement) {
  const WriteRecord& first = acknowledge_write(1);
  acknowledge_write(2);
  read_version(1, &first);
  EXPECT_EQ(get_violation_kind(), "stale_read");
}

TEST_F(CheckerTest, RejectsOldValueAfterLinearizableRead) {
  const WriteRecord& first = acknowledge_write(1);
  read_version(2, &start_write(), kFirstNode, {.is_linearizable = true});
  read_version(1, &first, kSecondNode);
  EXPECT_EQ(get_violation_kind(), "stale_read");
}

TEST_F(CheckerTest, RejectsRegressionOnOneHost) {
  const WriteRecord& first = acknowledge_write(1);
  read_version(2, &start_write());
  read_version(1, &first);
  EXPECT_EQ(get_violation_kind(), "read_regression");
}

TEST_F(CheckerTest, RejectsReadBelowMinVersion) {
  read_version(1, &acknowledge_write(1), kFirstNode, {.min_version = 2});
  EXPECT_EQ(get_violation_kind(), "below_min_version");
}

TEST_F(CheckerTest, RejectsLeasedOldEntryThatNobodyReads) {
  cache_.extend_all_leases(Time(1s));
  cache_.store_entry("k", {1, Checker::make_value(acknowledge_write(1))});
  acknowledge_write(2);
  EXPECT_EQ(get_violation_kind(), "stale_cache");
}

TEST_F(CheckerTest, AcceptsOldEntryOnlyWhileItsLeaseIsExpired) {
  cache_.store_entry("k", {1, Checker::make_value(acknowledge_write(1))});
  acknowledge_write(2);
  EXPECT_EQ(get_violation_kind(), "none");
  cache_.extend_all_leases(Time(1s));
  EXPECT_EQ(get_violation_kind(), "stale_read");
}

TEST_F(CheckerTest, RejectsTornBytes) {
  const Value value = Checker::make_value(acknowledge_write(1));
  std::const_pointer_cast<ValueBuffer>(value)->data()[value->size() - 1] ^= std::byte{1};
  checker_.check_read(kFirstNode, {}, {}, {Status::kOk, 1, value});
  EXPECT_EQ(get_violation_kind(), "corrupt_value");
}

TEST_F(CheckerTest, RejectsValueOfFailedWrite) {
  WriteRecord& write = start_write();
  checker_.check_write(write, {Status::kUnavailable});
  read_version(1, &write);
  EXPECT_EQ(get_violation_kind(), "failed_write_applied");
}

TEST_F(CheckerTest, RejectsWriteWithTwoVersions) {
  read_version(3, &acknowledge_write(1));
  EXPECT_EQ(get_violation_kind(), "write_applied_twice");
}

TEST_F(CheckerTest, RejectsTwoWritesWithOneVersion) {
  const WriteRecord& concurrent = start_write();
  acknowledge_write(1);
  read_version(1, &concurrent);
  EXPECT_EQ(get_violation_kind(), "duplicate_version");
}

TEST_F(CheckerTest, RejectsWriteOrderedBeforeAnEarlierOne) {
  acknowledge_write(2);
  acknowledge_write(1);
  EXPECT_EQ(get_violation_kind(), "write_order");
}

TEST_F(CheckerTest, AcceptsOneAbsencePerUnknownDelete) {
  start_write(kDelete);
  acknowledge_write(1);
  read_version(2, nullptr);
  EXPECT_EQ(get_violation_kind(), "none");
  acknowledge_write(3);
  read_version(4, nullptr);
  EXPECT_EQ(get_violation_kind(), "unexplained_absence");
}

TEST_F(CheckerTest, AcceptsExpiryOnlyAfterTheTimeToLive) {
  acknowledge_write(1, {.time_to_live = 1s});
  context_.run_for(1s);
  read_version(2, nullptr);
  EXPECT_EQ(get_violation_kind(), "none");
  acknowledge_write(3, {.time_to_live = 1s});
  context_.run_for(900ms);
  read_version(4, nullptr);
  EXPECT_EQ(get_violation_kind(), "unexplained_absence");
}

TEST_F(CheckerTest, RejectsCompareAndSwapOverAnotherVersion) {
  acknowledge_write(1);
  acknowledge_write(2);
  acknowledge_write(3, {.condition = WriteCondition::kIfVersion, .expected_version = 1});
  EXPECT_EQ(get_violation_kind(), "condition_ignored");
}

TEST_F(CheckerTest, RejectsMismatchWithTheExpectedVersion) {
  acknowledge_write(1);
  checker_.check_write(start_write({.condition = WriteCondition::kIfVersion, .expected_version = 1}),
                       {Status::kVersionMismatch, 1});
  EXPECT_EQ(get_violation_kind(), "wrong_rejection");
}

TEST_F(CheckerTest, RejectsPutIfAbsentOverAValue) {
  acknowledge_write(1);
  acknowledge_write(2, {.condition = WriteCondition::kIfAbsent});
  EXPECT_EQ(get_violation_kind(), "unexplained_absence");
}

TEST_F(CheckerTest, RejectsSuccessfulDeleteOfAbsentKey) {
  acknowledge_write(1, kDelete);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(CheckerTest, RejectsListThatOmitsAKey) {
  list_keys({{"k", 1, acknowledge_write(1).request.value_size.value_or(0)}});
  EXPECT_EQ(get_violation_kind(), "none");
  list_keys({});
  EXPECT_EQ(get_violation_kind(), "unexplained_absence");
}

TEST_F(CheckerTest, RejectsListWithWrongSize) {
  acknowledge_write(1);
  list_keys({{"k", 1, 1}});
  EXPECT_EQ(get_violation_kind(), "malformed_list");
}

TEST_F(CheckerTest, NewVersionOfAValueNeedsASalvage) {
  read_version(make_version(Epoch{2}, 0), &acknowledge_write(1));
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(CheckerTest, SalvageDoesNotExcuseAnIgnoredCondition) {
  acknowledge_write(2);
  const WriteRecord& write = acknowledge_write(3, {.condition = WriteCondition::kIfVersion, .expected_version = 1});
  checker_.record_salvage(context_.get_shard(0), make_version(Epoch{2}, 0));
  read_version(make_version(Epoch{2}, 0), &write);
  EXPECT_EQ(get_violation_kind(), "condition_ignored");
}

TEST_F(CheckerTest, SalvageMustKeepTheRetainedWrite) {
  const WriteRecord& older_write = acknowledge_write(1);
  const WriteRecord& retained_write = acknowledge_write(2);
  const VersionFloor retained = checker_.get_operation_start(kFirstNode, 0).settled;
  acknowledge_write(3);
  checker_.allow_loss(0, retained);
  for (const Epoch epoch : {Epoch{2}, Epoch{3}}) checker_.record_salvage(context_.get_shard(0), make_version(epoch, 0));
  read_version(make_version(Epoch{2}, 0), &retained_write);
  EXPECT_EQ(get_violation_kind(), "none");
  read_version(make_version(Epoch{3}, 0), &older_write);
  EXPECT_EQ(get_violation_kind(), "stale_read");
}

class LostCopyCheckerTest : public CheckerTest {
 protected:
  // The copy has no lease when the loss of its write is accepted.
  LostCopyCheckerTest() {
    cache_.store_entry("k", {.version = 1, .value = Checker::make_value(acknowledge_write(1)), .is_settled = true});
    checker_.allow_loss(0);
    checker_.record_accepted_loss(context_.get_shard(0), Epoch{2});
  }

  void read_reset_key() { read_version(make_version(Epoch{2}, 0), nullptr, kSecondNode, {.is_linearizable = true}); }
};

TEST_F(LostCopyCheckerTest, AcceptsLeaseThatEndsBeforeTheResetSettles) {
  cache_.extend_all_leases(kDistantFuture);
  cache_.cancel_leases();
  read_reset_key();
  EXPECT_EQ(get_violation_kind(), "none");
}

TEST_F(LostCopyCheckerTest, RejectsLeaseThatLastsUntilTheResetSettles) {
  cache_.extend_all_leases(kDistantFuture);
  read_reset_key();
  EXPECT_EQ(get_violation_kind(), "stale_cache");
}

TEST_F(LostCopyCheckerTest, RejectsLeaseThatResumesAfterTheResetHasSettled) {
  read_reset_key();
  cache_.extend_all_leases(kDistantFuture);
  EXPECT_EQ(get_violation_kind(), "stale_read");
}

class SalvageCheckerTest : public CheckerTest {
 protected:
  // A failed condition reveals version, but not its write.
  void observe_version(Version version) {
    checker_.check_write(start_write({.condition = WriteCondition::kIfAbsent}), {Status::kVersionMismatch, version});
  }

  void read_salvaged_value(const WriteRecord& write, Epoch epoch = Epoch{2}) {
    checker_.record_salvage(context_.get_shard(0), make_version(epoch, 0));
    read_version(make_version(epoch, 0), &write);
  }
};

TEST_F(SalvageCheckerTest, UnacknowledgedPutExplainsTheVersionBeforeItsSalvage) {
  const WriteRecord& write = start_write();
  observe_version(1);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "none");
  read_salvaged_value(write, Epoch{3});
  EXPECT_EQ(get_violation_kind(), "none");
}

TEST_F(SalvageCheckerTest, RejectsTwoVersionsBeforeTheSalvageOfOnePut) {
  const WriteRecord& write = start_write();
  observe_version(1);
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsVersionObservedBeforeTheSalvagedPutStarted) {
  observe_version(1);
  context_.run_for(1ms);
  read_salvaged_value(start_write());
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsVersionDeletedBeforeTheSalvage) {
  const WriteRecord& write = start_write();
  observe_version(1);
  acknowledge_write(2, kDelete);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsVersionBetweenAnAcknowledgedPutAndItsSalvage) {
  const WriteRecord& write = acknowledge_write(1);
  checker_.allow_loss(0, checker_.get_operation_start(kFirstNode, 0).settled);
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsVersionBetweenTwoSalvagesOfOnePut) {
  const WriteRecord& write = start_write();
  checker_.allow_loss(0);
  read_salvaged_value(write);
  observe_version(make_version(Epoch{2}, 1));
  read_salvaged_value(write, Epoch{3});
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsSecondApplicationOfARetainedPut) {
  const WriteRecord& write = start_write();
  observe_version(1);
  read_salvaged_value(write);
  observe_version(make_version(Epoch{2}, 0));
  const VersionFloor retained = checker_.get_operation_start(kFirstNode, 0).settled;
  read_salvaged_value(write, Epoch{3});
  checker_.allow_loss(0, retained);
  EXPECT_EQ(get_violation_kind(), "none");
  observe_version(make_version(Epoch{4}, 1));
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, RejectsSalvagedPutIfAbsentOverAValue) {
  acknowledge_write(1);
  const WriteRecord& write = start_write({.condition = WriteCondition::kIfAbsent});
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, AcceptsSalvagedPutIfAbsentAfterExpiry) {
  acknowledge_write(1, {.time_to_live = 1s});
  context_.run_for(1s);
  const WriteRecord& write = start_write({.condition = WriteCondition::kIfAbsent});
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "none");
}

TEST_F(SalvageCheckerTest, SalvagedPutIfAbsentConsumesOneUnknownDelete) {
  acknowledge_write(1);
  start_write(kDelete);
  const WriteRecord& write = start_write({.condition = WriteCondition::kIfAbsent});
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "none");
  read_version(make_version(Epoch{2}, 1), nullptr);
  EXPECT_EQ(get_violation_kind(), "unexplained_absence");
}

TEST_F(SalvageCheckerTest, RejectsSalvagedCompareAndSwapOverAnotherVersion) {
  acknowledge_write(1);
  acknowledge_write(2);
  const WriteRecord& write = start_write({.condition = WriteCondition::kIfVersion, .expected_version = 1});
  observe_version(3);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, AcceptsSalvagedCompareAndSwapOverTheExpectedVersion) {
  acknowledge_write(1);
  const WriteRecord& write = start_write({.condition = WriteCondition::kIfVersion, .expected_version = 1});
  observe_version(2);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "none");
}

TEST_F(SalvageCheckerTest, RejectsSecondApplicationOfAnAcknowledgedLostPut) {
  const WriteRecord& write = acknowledge_write(1);
  read_salvaged_value(write);
  checker_.allow_loss(0);
  observe_version(make_version(Epoch{2}, 1));
  read_salvaged_value(write, Epoch{3});
  EXPECT_EQ(get_violation_kind(), "unexplained_value");
}

TEST_F(SalvageCheckerTest, AcceptsAcknowledgedVersionThatSurvivesAnAllowedLoss) {
  const WriteRecord& write = acknowledge_write(1);
  checker_.allow_loss(0);
  observe_version(1);
  read_salvaged_value(write);
  EXPECT_EQ(get_violation_kind(), "none");
}

}  // namespace
}  // namespace coblob::simulator
