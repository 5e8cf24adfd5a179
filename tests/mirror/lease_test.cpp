#include <gtest/gtest.h>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

class VmClockTest : public ::testing::Test {
 protected:
  VmClockTest() {
    page_.disruption_marker = 41;
    writer_.emplace(MirrorConfig{.shard_count = 1}, FileDescriptor(dup(file_.get())));
    worker_.emplace(*writer_);
    writer_->store_entry("key", {1, make_value(*writer_, "value")});
    writer_->extend_all_leases(Time::max());
    writer_->extend_shard_lease(ShardId{0}, Time::max());
  }

  FileDescriptor file_ = create_memory_file("vmclock", getpagesize());
  Mapping mapping_ = Mapping::map_file(file_.get(), getpagesize(), Mapping::Access::kReadWrite);
  VmClockPage& page_ = *new (mapping_.data()) VmClockPage;
  std::optional<MirrorWriter> writer_;
  std::optional<TestWorker> worker_;
};

TEST_F(VmClockTest, DisruptionEndsAllEarlierLeases) {
  EXPECT_FALSE(writer_->detect_clock_disruption());
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kFound);
  ++page_.disruption_marker;
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);
  EXPECT_EQ(TestWorker(*writer_).look_up("key"), LookupResult::kMiss);

  // The writer is in the middle of an event and has not noticed the disruption.
  writer_->cancel_leases();
  writer_->extend_all_leases(Time::max());
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);

  EXPECT_TRUE(writer_->detect_clock_disruption());
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);
  EXPECT_FALSE(writer_->detect_clock_disruption());
  writer_->extend_all_leases(Time::max());
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kFound);
}

TEST_F(VmClockTest, ShortenedLeasesEndAtTheNewDeadline) {
  writer_->shorten_leases(read_clock() + std::chrono::hours(1));
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kFound);
  writer_->shorten_leases(read_clock() - std::chrono::seconds(1));
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);
}

TEST_F(VmClockTest, UpdateThatKeepsTheMarkerKeepsTheLeases) {
  ++page_.sequence_count;
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);
  ++page_.sequence_count;
  EXPECT_FALSE(writer_->detect_clock_disruption());
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kFound);
}

TEST_F(VmClockTest, UnfinishedUpdateCountsAsADisruption) {
  ++page_.sequence_count;
  EXPECT_TRUE(writer_->detect_clock_disruption());
  ++page_.sequence_count;
  EXPECT_EQ(worker_->look_up("key"), LookupResult::kMiss);
}

TEST_F(VmClockTest, ReaderWithoutTheDeviceIsRefused) {
  EXPECT_THROW(MirrorReader(writer_->get_descriptor(), create_worker_region().get(), writer_->get_ledger_descriptor()),
               std::system_error);
}

TEST_F(VmClockTest, OtherLayoutIsRefused) {
  page_.version = 2;
  EXPECT_THROW(map_vm_clock(file_.get()), std::runtime_error);
  EXPECT_THROW(map_vm_clock(create_memory_file("empty", 0).get()), std::runtime_error);
}

TEST(LeaseDeadline, ExactDeadlineAppliesAfterTheBootDeadline) {
  TestMirror mirror;
  mirror.store_text("key", "value");
  mirror.writer.cancel_leases();
  // For this worker the offset ends the lease 50 minutes earlier, so 10 minutes remain.
  TestWorker worker(mirror.writer, 2, std::chrono::minutes(50));
  mirror.writer.extend_all_leases(read_clock() + std::chrono::hours(1));
  ASSERT_LT(BootTime(worker.reader.get_header().common_boot_deadline.load()) - std::chrono::minutes(50),
            read_boot_clock() - get_clock_origin());
  EXPECT_EQ(worker.look_up("key"), LookupResult::kFound);
}

}  // namespace
}  // namespace coblob::mirror
