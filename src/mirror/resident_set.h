#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "mirror/retained_pages.h"

namespace coblob::mirror {

// Bounds the part of the mirror that counts in a worker's resident size. Linux counts every mapped page, and maps a
// huge page for one byte. This class unmaps the huge pages that have no view once they exceed 128 MiB. That limit is
// for all instances of the process together, because each unpickled client has its own mapping. Thread-safe.
class ResidentSet {
 public:
  // region has the pins of the views of mirror.
  ResidentSet(const Mapping& mirror, const RetainedPages& retained_pages, const WorkerRegion& region);
  ResidentSet(const ResidentSet&) = delete;
  ResidentSet& operator=(const ResidentSet&) = delete;
  ~ResidentSet() { stop_unmapping(); }

  // Records that the worker may access range.
  void add_range(PageRange range) noexcept;
  // Call it periodically, because closing a view does not.
  static void unmap_excess_pages() noexcept;

  // Unmapping discards a private page. So hold this lock while an overlay is mapped, and call stop_unmapping before
  // any other private page replaces one of the file.
  static std::unique_lock<std::mutex> suspend_unmapping();
  void stop_unmapping() noexcept;
  // Call it in a forked child before any other method. It stops the unmapping of all inherited instances.
  static void resume_in_child() noexcept;

 private:
  // Returns the indices of the mapped huge pages without a view.
  std::vector<size_t> find_unpinned_pages() const;
  void unmap_page(size_t page) noexcept;

  const Mapping& mirror_;
  const RetainedPages& retained_pages_;
  const WorkerRegion& region_;
  std::vector<std::atomic<bool>> is_page_mapped_;  // By huge page.
  std::atomic<size_t> mapped_page_count_ = 0;
};

}  // namespace coblob::mirror
