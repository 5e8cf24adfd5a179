#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

namespace coblob::mirror {

// Allocates the pages of a shared mapping and collapses them into huge pages, on a thread of its own, because one huge
// page can take 10 ms. All offsets are multiples of kHugePageSize.
class PageCommitter {
 public:
  PageCommitter(std::byte* base, bool use_huge_pages);

  // Commits the pages from committed_end up to target_end, and advances committed_end as it proceeds.
  // An urgent request precedes the others.
  void request_commit(std::atomic<uint64_t>& committed_end, uint64_t target_end, bool is_urgent);
  // Blocks until no request is left.
  void wait_until_idle();

  uint64_t get_huge_page_bytes() const { return huge_page_bytes_; }

 private:
  struct Request {
    std::atomic<uint64_t>* committed_end;
    uint64_t target_end;
  };

  void run_thread(const std::stop_token& stop_token);
  void commit_pages(std::span<std::byte> pages);
  bool collapse_pages(std::span<std::byte> pages);

  std::byte* base_;
  bool use_huge_pages_;                                  // Thread only.
  std::deque<std::span<std::byte>> uncollapsed_ranges_;  // Thread only.
  std::atomic<uint64_t> huge_page_bytes_{0};

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Request> requests_;
  std::jthread thread_;
};

}  // namespace coblob::mirror
