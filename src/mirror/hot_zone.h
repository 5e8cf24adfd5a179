#pragma once

#include "mirror/index_writer.h"
#include "mirror/reclaimer.h"

namespace coblob::mirror {

// Keeps copies of the most-read values and long keys next to the header, and points their slots there.
//
// A cold read spends most of its time on page walks, and neighboring pages share the cache lines of their page tables.
// So the zone has tiers, each eight times as large as the one before, and an entry competes for them by reads per
// byte. Large values have a further tier, and are copied in steps. A copy leaves the Block, its other owners and the
// Compactor undisturbed. journal/hot-placement.md has the figures.
class HotZone {
 public:
  HotZone(MirrorFile& file, IndexWriter& index, Reclaimer& reclaimer);

  // Limits the zone to a share of arena_bytes, and renews the allowance for new copies.
  void start_period(uint64_t arena_bytes);
  // Call it after entry has entered the index. It gets a copy in a spare tier, if that has room or staler copies.
  void insert_entry(Entry& entry);
  // Counts one sampled read, and may publish a new copy of entry.
  void record_read(Entry& entry);
  // Publishes the new value of entry, as a copy in the same tier if it is read often enough.
  void publish_new_value(Entry& entry);
  // Call it after entry has left the index.
  void erase_entry(Entry& entry);
  // Copies about 0.2 ms worth of a large value. Returns false if no copy is in progress.
  bool continue_large_copy();

  void free_extent(Extent extent);
  uint64_t get_used_bytes() const;

 private:
  static constexpr uint8_t kSmallTierCount = 4;

  struct Tier {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint64_t limit = 0;  // No copy reaches beyond this offset.
    uint64_t max_value_size = kMaxSmallValueSize;
    uint64_t used_bytes = 0;
    ExtentAllocator free_extents;
    absl::btree_set<std::pair<double, Entry*>> entries;  // By ascending HotState::rank.

    bool is_large() const { return max_value_size > kMaxSmallValueSize; }
    uint64_t get_capacity() const;
    // For a value above max_value_size, a copy holds only the long key.
    uint64_t get_copy_size(const Entry& entry) const;
    double compute_rank(const Entry& entry) const;
    // Returns the reads of each version, as a multiple of the reads that repay its copy.
    float estimate_benefit(const Entry& entry) const;
  };

  uint8_t get_tier_index(uint64_t offset) const;
  void apply_decay(HotState& state) const;
  bool promote_entry(Entry& entry, Tier& tier);
  // Evicts entries that rank well below rank. Returns true if size more bytes then fit.
  bool make_room(Tier& tier, uint64_t size, double rank);
  // Replaces the copy of entry, if it has one. Changes nothing and returns false if tier has no free extent.
  bool publish_copy(Entry& entry, Tier& tier, double rank);
  bool publish_spare_copy(Entry& entry);
  void publish_original(Entry& entry);
  // The index no longer refers to the copy that state describes.
  void retire_copy(Entry& entry, const HotState& state);

  MirrorFile& file_;
  IndexWriter& index_;
  Reclaimer& reclaimer_;
  std::array<Tier, kSmallTierCount + 1> tiers_;  // The last one is the large tier.
  std::span<Tier> spare_tiers_;    // The last one or two small tiers in use. Empty while the arena is small.
  Entry* copied_entry_ = nullptr;  // The one whose uncopied_size is not 0.
  int64_t allowance_bytes_ = 0;    // For the new small copies of this period.
  uint64_t retired_bytes_ = 0;     // Since the last request for a scan.
  uint64_t sample_count_ = 0;
};

}  // namespace coblob::mirror
