#include "mirror/page_committer.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "platform/shared_memory.h"

namespace coblob::mirror {
namespace {

constexpr int kCollapseAttemptCount = 4;
constexpr std::chrono::milliseconds kMinRetryDelay{10};
constexpr std::chrono::milliseconds kMaxRetryDelay{60'000};

}  // namespace

PageCommitter::PageCommitter(std::byte* base, bool use_huge_pages)
    : base_(base),
      use_huge_pages_(use_huge_pages),
      thread_([this](const std::stop_token& stop_token) { run_thread(stop_token); }) {}

void PageCommitter::request_commit(std::atomic<uint64_t>& committed_end, uint64_t target_end, bool is_urgent) {
  const std::lock_guard lock(mutex_);
  requests_.insert(is_urgent ? requests_.begin() : requests_.end(), {&committed_end, target_end});
  condition_.notify_all();
}

void PageCommitter::wait_until_idle() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return requests_.empty(); });
}

void PageCommitter::run_thread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "coblob-commit");
  const auto has_request = [this] { return !requests_.empty(); };
  auto retry_delay = kMinRetryDelay;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (has_request()) {
      const Request request = requests_.front();
      if (*request.committed_end >= request.target_end) {
        requests_.pop_front();
        condition_.notify_all();
        continue;
      }
      lock.unlock();
      commit_page(*request.committed_end);
      *request.committed_end += kHugePageSize;
    } else if (uncollapsed_offsets_.empty()) {
      condition_.wait(lock, stop_token, has_request);
    } else if (!condition_.wait_for(lock, stop_token, retry_delay, has_request)) {
      lock.unlock();
      const uint64_t offset = uncollapsed_offsets_.front();
      uncollapsed_offsets_.pop_front();
      retry_delay = collapse_page(offset) ? kMinRetryDelay : std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
}

// If MADV_POPULATE_WRITE fails, the daemon's first write allocates the page. MirrorFile excludes SIGBUS there.
void PageCommitter::commit_page(uint64_t offset) {
  if (use_huge_pages_) {
    // MADV_COLLAPSE needs one existing page, and fills the rest with zeros.
    madvise(base_ + offset, 1, MADV_POPULATE_WRITE);
    collapse_page(offset);
  }
  madvise(base_ + offset, kHugePageSize, MADV_POPULATE_WRITE);
}

bool PageCommitter::collapse_page(uint64_t offset) {
  for (int attempt = 0; attempt < kCollapseAttemptCount; ++attempt) {
    if (madvise(base_ + offset, kHugePageSize, MADV_COLLAPSE) == 0) {
      huge_page_bytes_ += kHugePageSize;
      return true;
    }
    if (errno != EAGAIN) break;
  }
  uncollapsed_offsets_.push_back(offset);
  return false;
}

}  // namespace coblob::mirror
