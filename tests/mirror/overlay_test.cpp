#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

// A view of a replaced value, beside which another value does not fit.
class OverlayTest : public testing::Test {
 protected:
  static constexpr size_t kViewSize = 61 * kMiB + 5;
  static constexpr size_t kNewSize = 80 * kMiB;

  OverlayTest() {
    mirror_.store_text("neighbor", "in the same huge page");
    mirror_.store_text("key", text_);
    view_ = mirror_.worker.pin_value("key");
  }

  // make_room can release only the pages that the PageCommitter has finished. The daemon retries until it has.
  void SetUp() override {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (mirror_.writer.get_committed_bytes() < kViewSize) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "the pages of the view were not committed within 60 s";
      std::this_thread::yield();
    }
  }

  // Returns true if a value of kNewSize bytes fits. Otherwise the workers have a request.
  bool make_room() {
    mirror_.writer.erase_entry("key");
    mirror_.finish_maintenance();
    const Status status = mirror_.writer.make_room(kNewSize);
    mirror_.finish_maintenance();
    return status == Status::kOk;
  }

  void run_overlay_steps(TestWorker& worker) {
    while (worker.reader.run_overlay_step()) {
    }
  }

  uint64_t get_retained_bytes() {
    mirror_.finish_maintenance();
    return mirror_.writer.collect_statistics().retained_bytes;
  }

  uint64_t get_file_bytes() const {
    struct stat status {};
    EXPECT_EQ(fstat(mirror_.writer.get_descriptor(), &status), 0);
    return status.st_blocks * 512;
  }

  bool is_view_intact() const { return get_text(view_) == text_; }

  TestMirror mirror_{
      {.memory_bytes = 80 * kMiB, .cache_bytes = 70 * kMiB, .pin_bytes = 2 * kMiB, .poison_freed_values = true}};
  const std::string text_ = std::string(kViewSize, 'v');
  PinnedValue view_;
};

TEST_F(OverlayTest, FreesThePagesOfAViewAndKeepsItsBytes) {
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  ASSERT_TRUE(make_room());
  EXPECT_LE(get_file_bytes() + kNewSize, 80 * kMiB + kProcessOverheadBytes);
  EXPECT_TRUE(is_view_intact());
  mirror_.worker.reader.remove_unused_overlays();
  EXPECT_TRUE(is_view_intact());
}

TEST_F(OverlayTest, SurvivesTheUnmappingOfPagesWithoutPrefaulting) {
  release_pin(view_.pin);
  mirror_.worker.reader.disable_prefaulting();
  view_ = mirror_.worker.pin_value("key");
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  ASSERT_TRUE(make_room());

  TestMirror other_mirror({.memory_bytes = 256 * kMiB, .cache_bytes = 200 * kMiB});
  other_mirror.worker.reader.disable_prefaulting();
  ASSERT_TRUE(other_mirror.store_uninitialized("key", 150 * kMiB));
  ASSERT_EQ(other_mirror.worker.look_up("key"), LookupResult::kFound);
  other_mirror.worker.reader.update_page_tables();
  EXPECT_TRUE(is_view_intact());
}

TEST_F(OverlayTest, IsNotRequestedForAValueThatFits) {
  mirror_.writer.erase_entry("key");
  mirror_.finish_maintenance();
  EXPECT_EQ(mirror_.writer.make_room(8 * kMiB), Status::kOk);
  mirror_.finish_maintenance();
  EXPECT_FALSE(mirror_.worker.reader.run_overlay_step());
}

TEST_F(OverlayTest, RetainsTheExtentUntilTheWorkerMapsTheFileAgain) {
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  ASSERT_TRUE(make_room());
  release_pin(view_.pin);
  EXPECT_GE(get_retained_bytes(), kViewSize);
  mirror_.worker.reader.remove_unused_overlays();
  EXPECT_EQ(get_retained_bytes(), 0U);
  const std::string new_text(kViewSize, 'n');
  ASSERT_TRUE(mirror_.store_text("key", new_text));
  EXPECT_TRUE(mirror_.worker.read_text("key") == new_text);
}

TEST_F(OverlayTest, RetainsTheExtentIfTheViewClosesDuringTheCopy) {
  ASSERT_FALSE(make_room());
  ASSERT_TRUE(mirror_.worker.reader.run_overlay_step());
  release_pin(view_.pin);
  EXPECT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  mirror_.worker.reader.remove_unused_overlays();
  EXPECT_EQ(get_retained_bytes(), 0U);
}

TEST_F(OverlayTest, RequestEndsWithTheViewOfAWorkerThatIgnoresIt) {
  ASSERT_FALSE(make_room());
  ASSERT_TRUE(mirror_.worker.reader.has_overlay_requests());
  release_pin(view_.pin);
  EXPECT_EQ(get_retained_bytes(), 0U);
  EXPECT_FALSE(mirror_.worker.reader.run_overlay_step());
}

TEST_F(OverlayTest, KeepsThePagesUntilEachWorkerHasAnOverlay) {
  TestWorker other(mirror_.writer);
  const PinnedValue other_view = other.pin_value("key");
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  EXPECT_FALSE(make_room());
  run_overlay_steps(other);
  EXPECT_TRUE(make_room());
  EXPECT_TRUE(get_text(other_view) == text_);
}

TEST_F(OverlayTest, KeepsThePagesForACopyInProgress) {
  TestWorker other(mirror_.writer);
  PinnedValue value;
  ASSERT_EQ(other.reader.find_value(make_hashed_key("key"), {.is_transient = true}, value), LookupResult::kFound);
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  EXPECT_FALSE(make_room());
  release_pin(value.pin);
  EXPECT_TRUE(make_room());
}

TEST_F(OverlayTest, KeepsThePagesForAChildThatWasForkedDuringTheCopy) {
  ASSERT_FALSE(make_room());
  ASSERT_TRUE(mirror_.worker.reader.run_overlay_step());
  const WorkerId child = mirror_.writer.attach_worker(mirror_.worker.reader.prepare_fork().get(), 2);
  mirror_.worker.reader.resume_in_parent();
  run_overlay_steps(mirror_.worker);
  EXPECT_FALSE(make_room());
  mirror_.writer.detach_worker(child);
  EXPECT_TRUE(make_room());
}

TEST_F(OverlayTest, KeepsThePagesForAChildThatBorrowsThePins) {
  ASSERT_FALSE(make_room());
  ASSERT_TRUE(mirror_.worker.reader.run_overlay_step());
  mirror_.worker.reader.lend_pins_to_child();
  mirror_.worker.reader.resume_in_parent();
  run_overlay_steps(mirror_.worker);
  EXPECT_FALSE(make_room());
}

TEST_F(OverlayTest, IsInheritedByALaterChild) {
  ASSERT_FALSE(make_room());
  run_overlay_steps(mirror_.worker);
  ASSERT_TRUE(make_room());
  mirror_.writer.attach_worker(mirror_.worker.reader.prepare_fork().get(), 2);
  const pid_t child = fork();
  if (child == 0) {
    mirror_.worker.reader.resume_in_child();
    mirror_.worker.reader.release_inherited_mirror(0);
    const bool was_intact = is_view_intact();
    _exit(was_intact && mirror_.worker.reader.release_mirror() && is_view_intact() ? 0 : 1);
  }
  mirror_.worker.reader.resume_in_parent();
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(make_room());
}

}  // namespace
}  // namespace coblob::mirror
