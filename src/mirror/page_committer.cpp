#include "mirror/page_committer.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "platform/shared_memory.h"

namespace coblob::mirror {
namespace {

// Each MADV_COLLAPSE call waits for work on every CPU (lru_add_drain_all), so one call covers many pages.
constexpr uint64_t kMaxBatchSize = 128 << 20;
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
  std::erase_if(requests_, [&](const Request& request) { return request.committed_end == &committed_end; });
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
      const uint64_t size = std::min(request.target_end - *request.committed_end, kMaxBatchSize);
      commit_pages({base_ + *request.committed_end, size});
      *request.committed_end += size;
    } else if (uncollapsed_ranges_.empty()) {
      condition_.wait(lock, stop_token, has_request);
    } else if (!condition_.wait_for(lock, stop_token, retry_delay, has_request)) {
      lock.unlock();
      const std::span<std::byte> pages = uncollapsed_ranges_.front();
      uncollapsed_ranges_.pop_front();
      retry_delay = collapse_pages(pages) ? kMinRetryDelay : std::min(2 * retry_delay, kMaxRetryDelay);
    }
  }
}

// If MADV_POPULATE_WRITE fails, the daemon's first write allocates the page. MirrorFile excludes SIGBUS there.
void PageCommitter::commit_pages(std::span<std::byte> pages) {
  if (use_huge_pages_) {
    // MADV_COLLAPSE needs one existing small page per huge page, and fills the rest with zeros.
    for (size_t offset = 0; offset < pages.size(); offset += kHugePageSize)
      madvise(&pages[offset], 1, MADV_POPULATE_WRITE);
    collapse_pages(pages);
  }
  // One huge page per call, because the call holds the mmap lock, which the control thread may need.
  for (size_t offset = 0; offset < pages.size(); offset += kHugePageSize)
    madvise(&pages[offset], kHugePageSize, MADV_POPULATE_WRITE);
}

bool PageCommitter::collapse_pages(std::span<std::byte> pages) {
  for (int attempt = 0; attempt < kCollapseAttemptCount; ++attempt) {
    if (madvise(pages.data(), pages.size(), MADV_COLLAPSE) == 0) {
      huge_page_bytes_ += pages.size();
      return true;
    }
    if (errno != EAGAIN) break;
  }
  // The call does not tell which pages failed, so the retries bisect the range.
  const size_t half_size = round_down(pages.size() / 2, kHugePageSize);
  if (half_size != 0) uncollapsed_ranges_.push_back(pages.first(half_size));
  uncollapsed_ranges_.push_back(pages.subspan(half_size));
  return false;
}

}  // namespace coblob::mirror
