#pragma once

#include <vector>

#include "mirror/layout.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

struct PageRange {
  uint64_t begin;
  uint64_t end;

  friend auto operator<=>(const PageRange&, const PageRange&) = default;
};

// The parts of a worker's mapping of the mirror that its views still need. After an exception, every pinned page is
// intact and the call may be repeated.
class RetainedPages {
 public:
  explicit RetainedPages(Mapping& mapping) : mapping_(mapping), ranges_{{0, mapping.size()}} {}

  // Returns the retained pages that region pins, as disjoint ranges in ascending order.
  std::vector<PageRange> find_pinned_ranges(const WorkerRegion& region) const;
  // Replaces the other pages with zero pages, except in short gaps, which bounds the number of mappings.
  void discard_unpinned_pages(const std::vector<PageRange>& pinned_ranges);
  // Replaces all retained pages with private, read-only ones, of which only the pinned ones use memory.
  void copy_pinned_pages(const std::vector<PageRange>& pinned_ranges) const;
  // Frees the address space of the discarded pages from min_offset on. Only the first call has an effect.
  void unmap_discarded_pages(uint64_t min_offset);

 private:
  Mapping& mapping_;
  std::vector<PageRange> ranges_;
};

}  // namespace coblob::mirror
