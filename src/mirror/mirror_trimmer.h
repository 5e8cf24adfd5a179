// Frees the memory of a mirror whose daemon has ended. A worker that maps one page would otherwise keep all of them.
#pragma once

#include <vector>

#include "mirror/layout.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

// Makes every lookup fail, also one that is in progress, unless a later scan of the pins sees its pin.
void end_all_lookups(MirrorHeader& header);

// Its destructor returns all pages of a mirror to the kernel, except those of the header and of the pinned values.
class MirrorTrimmer {
 public:
  // mirror is a writable mapping that outlives this object. pinned_locations are unvalidated, and from a scan that
  // followed end_all_lookups. keeps_index is for a file in which the read of a freed page could raise SIGBUS.
  MirrorTrimmer(const Mapping& mirror, const std::vector<Location>& pinned_locations, bool keeps_index);
  MirrorTrimmer(const MirrorTrimmer&) = delete;
  MirrorTrimmer& operator=(const MirrorTrimmer&) = delete;
  ~MirrorTrimmer();

 private:
  const Mapping& mirror_;
  std::vector<Extent> kept_extents_;  // By offset. They may overlap.
};

}  // namespace coblob::mirror
