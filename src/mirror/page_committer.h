#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "base/extent_allocator.h"
#include "mirror/layout.h"

namespace coblob::mirror {

// Allocates the pages of the mirror file and collapses them into huge pages, on a thread of its own, because one huge
// page can take 10 ms. All offsets are multiples of kHugePageSize.
class PageCommitter {
 public:
  // header is the start of the file's mapping. The committer advances the ends of its committed_ranges.
  PageCommitter(MirrorHeader& header, uint64_t file_size, bool use_huge_pages);

  // Starts to commit the pages of part up to end. An earlier part has priority.
  void request_commit(FilePart part, uint64_t end);
  // Commits requested pages on the calling thread until those below end exist. It gives up after about 100 ms, and at
  // once if huge pages are not available or far behind. While they are slow, it leaves the last 1 GiB below end to the
  // committer's thread.
  void help_to_commit(FilePart part, uint64_t end);
  // Blocks until no request is left.
  void wait_until_idle();

  // These three are for the arena and the control thread. release_page frees the last committed page from begin up to
  // end, and returns false if there is none. restore_pages starts to commit the released pages of a range again.
  bool release_page(uint64_t begin, uint64_t end);
  void restore_pages(uint64_t begin, uint64_t end);
  bool has_released_page(Extent pages) const;

  uint64_t get_finished_end(FilePart part) const { return progress_[part].finished_end; }
  uint64_t get_committed_bytes(FilePart part) const { return progress_[part].committed_bytes; }
  uint64_t get_huge_page_bytes() const { return huge_page_bytes_; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  struct Progress {
    uint64_t requested_end = 0;
    uint64_t started_end = 0;
    std::atomic<uint64_t> finished_end{0};
    std::atomic<uint64_t> committed_bytes{0};
    std::set<uint64_t> running_batch_offsets;
  };

  void run_thread(const std::stop_token& stop_token);
  // Releases the lock meanwhile. Returns false if no requested page of part is left.
  bool commit_batch(Lock& lock, FilePart part, uint64_t max_size);
  void publish_end(FilePart part);
  std::byte* get_address(uint64_t offset) const { return reinterpret_cast<std::byte*>(&header_) + offset; }
  void commit_pages(Extent pages);
  bool collapse_pages(Extent pages);

  MirrorHeader& header_;
  const bool use_huge_pages_;
  std::atomic<bool> has_collapse_succeeded_{false};  // The last one.
  std::atomic<uint64_t> huge_page_bytes_{0};
  std::atomic<std::chrono::nanoseconds> mean_page_time_{};  // Per huge page, as a moving average over batches.

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::array<Progress, kFilePartCount> progress_;
  std::deque<Extent> uncollapsed_ranges_;
  std::deque<Extent> restored_ranges_;
  Extent restoring_range_;  // The committer's thread is allocating these pages.
  // By huge page. Only the control thread writes is_released_, so it reads that without the mutex.
  std::vector<uint8_t> is_released_;
  std::vector<uint8_t> is_huge_;
  std::jthread thread_;
};

}  // namespace coblob::mirror
