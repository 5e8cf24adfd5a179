#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace coblob::protocol {

// Maps the versions of evictable blobs to those that a salvage gives them. It keeps their order, which is that of their
// eviction, to one of kRankCount quantiles, so that a large shard needs no full sort.
class SalvagedVersions {
 public:
  static constexpr uint64_t kRankCount = 512;
  // An owner refuses writes before their versions reach this sequence number.
  static constexpr uint64_t kFirstSequence = kMaxVersionSequence - kRankCount + 1;

  // versions has the earlier versions of all evictable blobs, in any order.
  SalvagedVersions(Epoch reset_epoch, const std::vector<Version>& versions) : reset_epoch_(reset_epoch) {
    const size_t stride = versions.size() / kRankCount + 1;
    for (size_t index = stride - 1; index < versions.size(); index += stride) samples_.push_back(versions[index]);
    std::ranges::sort(samples_);
  }

  Version map_version(Version version) const {
    return make_version(reset_epoch_,
                        kFirstSequence + (std::ranges::lower_bound(samples_, version) - samples_.begin()));
  }

 private:
  Epoch reset_epoch_;
  std::vector<Version> samples_;  // Fewer than kRankCount.
};

}  // namespace coblob::protocol
