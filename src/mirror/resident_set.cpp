#include "mirror/resident_set.h"

#include <sys/mman.h>

#include <algorithm>

namespace coblob::mirror {
namespace {

constexpr size_t kMaxUnpinnedPageCount = (size_t{128} << 20) / kHugePageSize;
// A check scans all pins, so it follows only this many new pages.
constexpr size_t kPageCountPerCheck = 16;

struct Registry {
  std::mutex mutex;
  std::vector<ResidentSet*> sets;
  std::atomic<size_t> added_page_count = 0;
};

// It is never destroyed, because threads can use a client during the exit.
union RegistryStorage {
  constexpr RegistryStorage() : registry() {}
  ~RegistryStorage() {}  // NOLINT(modernize-use-equals-default): a defaulted one would be deleted.

  Registry registry;
};
constinit RegistryStorage storage;

size_t get_end_page(uint64_t end) { return round_up(end, kHugePageSize) / kHugePageSize; }

}  // namespace

ResidentSet::ResidentSet(const Mapping& mirror, const RetainedPages& retained_pages, const WorkerRegion& region)
    : mirror_(mirror), retained_pages_(retained_pages), region_(region), is_page_mapped_(get_end_page(mirror.size())) {
  const auto lock = suspend_unmapping();
  storage.registry.sets.push_back(this);
}

void ResidentSet::add_range(PageRange range) noexcept {
  bool needs_check = false;
  for (size_t page = range.begin / kHugePageSize; page < get_end_page(range.end); ++page) {
    if (is_page_mapped_[page].load(std::memory_order_relaxed) || is_page_mapped_[page].exchange(true)) continue;
    ++mapped_page_count_;
    needs_check |= ++storage.registry.added_page_count % kPageCountPerCheck == 0;
  }
  if (needs_check) unmap_excess_pages();
}

void ResidentSet::unmap_excess_pages() noexcept try {
  const std::unique_lock lock(storage.registry.mutex, std::try_to_lock);
  if (!lock) return;
  size_t mapped_page_count = 0;
  for (const ResidentSet* set : storage.registry.sets) mapped_page_count += set->mapped_page_count_;
  if (mapped_page_count <= kMaxUnpinnedPageCount) return;
  // A view that opens after this scan has no overlay yet, so unmapping its pages only causes a page fault.
  std::vector<std::pair<ResidentSet*, size_t>> pages;
  for (ResidentSet* set : storage.registry.sets) {
    for (const size_t page : set->find_unpinned_pages()) pages.emplace_back(set, page);
  }
  if (pages.size() <= kMaxUnpinnedPageCount) return;
  for (const auto& [set, page] : pages) set->unmap_page(page);
} catch (const std::bad_alloc&) {
  // The pages stay mapped until the next call.
}

std::vector<size_t> ResidentSet::find_unpinned_pages() const {
  if (mapped_page_count_ == 0) return {};
  std::vector<bool> is_page_pinned(is_page_mapped_.size());
  for (const PageRange& range : retained_pages_.find_pinned_ranges(region_)) {
    for (size_t page = range.begin / kHugePageSize; page < get_end_page(range.end); ++page) is_page_pinned[page] = true;
  }
  std::vector<size_t> pages;
  for (size_t page = 0; page < is_page_mapped_.size(); ++page) {
    if (is_page_mapped_[page].load(std::memory_order_relaxed) && !is_page_pinned[page]) pages.push_back(page);
  }
  return pages;
}

void ResidentSet::unmap_page(size_t page) noexcept {
  const size_t offset = page * kHugePageSize;
  madvise(mirror_.data() + offset, std::min<size_t>(kHugePageSize, mirror_.size() - offset), MADV_DONTNEED);
  is_page_mapped_[page] = false;
  --mapped_page_count_;
}

std::unique_lock<std::mutex> ResidentSet::suspend_unmapping() { return std::unique_lock(storage.registry.mutex); }

void ResidentSet::stop_unmapping() noexcept {
  const auto lock = suspend_unmapping();
  std::erase(storage.registry.sets, this);
}

// A thread of the parent may have been changing the registry during the fork.
void ResidentSet::resume_in_child() noexcept { std::construct_at(&storage.registry); }

}  // namespace coblob::mirror
