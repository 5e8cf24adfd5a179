#include "client/stepped_copy.h"

#include "base/codec.h"
#include "client_fixture.h"
#include "ipc/memory_file.h"
#include "platform/shared_memory.h"

namespace coblob::test {
namespace {

using client::SteppedCopy;

class SteppedCopyTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_FALSE(ipc::write_file_range(file_.get(), 0, as_byte_span(value_))); }

  const std::string value_ = make_value(2 * client::kCopiedBytesPerStep + 1, 1);
  const FileDescriptor file_ = create_shrinkable_memory_file("value", value_.size());
  std::optional<SteppedCopy> copy_{std::in_place, FileDescriptor(dup(file_.get())), value_.size(), 7, 0,
                                   value_.size(), std::make_shared<MutableValue>()};
  std::mutex mutex_;
  std::unique_lock<std::mutex> lock_{mutex_};
};

TEST_F(SteppedCopyTest, TruncatesTheCopiedPartOfItsFile) {
  for (const size_t step_count : {2, 1}) {
    ASSERT_EQ(copy_->run_step(lock_), SteppedCopy::Progress::kIncomplete);
    EXPECT_EQ(ipc::get_file_size(file_.get()), step_count * client::kCopiedBytesPerStep);
  }
  ASSERT_EQ(copy_->run_step(lock_), SteppedCopy::Progress::kComplete);
  EXPECT_EQ(ipc::get_file_size(file_.get()), 0U);
  const View view = copy_->take_view();
  EXPECT_EQ(view.version(), 7U);
  EXPECT_TRUE(view.get_text() == value_);
}

TEST_F(SteppedCopyTest, PartsFillOneValue) {
  const auto destination = std::make_shared<MutableValue>();
  size_t end = value_.size();
  for (const size_t begin : {2 * client::kCopiedBytesPerStep, size_t{0}}) {
    const FileDescriptor file = create_shrinkable_memory_file("part", end);
    ASSERT_FALSE(ipc::write_file_range(file.get(), begin, as_byte_span(value_).subspan(begin, end - begin)));
    copy_.emplace(FileDescriptor(dup(file.get())), value_.size(), 7, begin, std::exchange(end, begin), destination);
    while (copy_->run_step(lock_) == SteppedCopy::Progress::kIncomplete) continue;
    EXPECT_EQ(ipc::get_file_size(file.get()), 0U);
    EXPECT_EQ(copy_->is_last_part(), begin == 0);
  }
  EXPECT_TRUE(copy_->take_view().get_text() == value_);
}

TEST_F(SteppedCopyTest, DetectsARevocationBetweenSteps) {
  ASSERT_EQ(copy_->run_step(lock_), SteppedCopy::Progress::kIncomplete);
  ipc::shrink_file(file_.get(), 0);
  ipc::shrink_file(file_.get(), 2 * client::kCopiedBytesPerStep);  // The end of a step that overlaps the revocation.
  EXPECT_EQ(copy_->run_step(lock_), SteppedCopy::Progress::kRevoked);
}

TEST_F(SteppedCopyTest, FreesTheFileOfACancelledCopy) {
  copy_.reset();
  EXPECT_EQ(ipc::get_file_size(file_.get()), 0U);
}

}  // namespace
}  // namespace coblob::test
