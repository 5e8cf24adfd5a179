// The end of a daemon whose workers have open views.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

uint64_t read_allocated_bytes(const FileDescriptor& file) {
  struct stat status {};
  EXPECT_EQ(fstat(file.get(), &status), 0);
  return status.st_blocks * S_BLKSIZE;
}

TEST(ClosedMirror, ReusesNoValueThatADetachedWorkerHasPinned) {
  TestMirror mirror;
  const std::string text(100'000, 'v');
  mirror.store_text("key", text);
  const PinnedValue view = mirror.worker.pin_value("key");
  mirror.writer.erase_entry("key");
  mirror.writer.close_for_workers();
  mirror.writer.detach_worker(mirror.worker.id);

  for (int count = 0; count < 100; ++count) make_value(mirror.writer, std::string(text.size(), 'x'));
  EXPECT_TRUE(get_text(view) == text);
}

TEST(ClosedMirror, FailsALookupThatHasLoadedItsDeadline) {
  TestMirror mirror;
  mirror.store_text("key", "value");
  mirror.writer.close_for_workers();
  mirror.writer.extend_all_leases(Time::max());
  EXPECT_EQ(mirror.worker.look_up("key"), LookupResult::kMiss);
}

TEST(ClosedMirror, KeepsOnlyThePinnedPagesOnceItsLastValueIsReleased) {
  auto mirror = std::make_unique<TestMirror>();
  TestWorker worker(mirror->writer);
  const FileDescriptor file(dup(mirror->writer.get_descriptor()));
  std::vector<std::pair<PinnedValue, std::string>> views;
  for (const size_t size : {size_t{1}, size_t{5000}, 3 * kMiB + 1}) {
    for (int index = 0; index < 10; ++index) mirror->store_text(make_key(index), std::string(size, 'a' + index));
    views.emplace_back(worker.pin_value(make_key(5)), std::string(size, 'f'));
  }
  Value saved_value = make_value(mirror->writer, "saved");
  mirror->writer.close_for_workers();
  mirror.reset();
  EXPECT_EQ(std::string_view(reinterpret_cast<const char*>(saved_value->data()), saved_value->size()), "saved");

  saved_value = nullptr;
  worker.reader.update_page_tables();
  EXPECT_LT(read_allocated_bytes(file), 12 * kMiB);  // The kernel may fail to split a huge page.
  for (const auto& [view, text] : views) EXPECT_TRUE(get_text(view) == text) << text.size();
  EXPECT_EQ(worker.look_up(make_key(5)), LookupResult::kMiss);
}

}  // namespace
}  // namespace coblob::mirror
