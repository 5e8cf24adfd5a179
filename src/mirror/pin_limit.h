#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "mirror/pin_ledger.h"

namespace coblob::mirror {

// Limits the distinct bytes that all workers pin. A pin cannot be revoked and any value can be replaced, so each pinned
// byte needs room beside full replicas.
class PinLimit {
 public:
  // Above max_bytes, workers that pin little still share reserve_bytes.
  PinLimit(uint64_t max_bytes, uint64_t reserve_bytes, uint64_t file_size)
      : max_bytes_(max_bytes), usable_bytes_(max_bytes), reserve_bytes_(reserve_bytes), file_size_(file_size) {
    forbid_further_seals(ledger_file_.get());
  }

  int get_ledger_descriptor() const { return ledger_file_.get(); }

  // Lowers the limit for new pins so that byte_count also holds the reserve.
  void set_capacity(uint64_t byte_count, uint64_t max_value_size) {
    max_value_size_ = max_value_size;
    usable_bytes_ = std::min(max_bytes_, std::max(byte_count, 2 * reserve_bytes_) - reserve_bytes_);
  }
  uint64_t get_max_bytes() const { return usable_bytes_; }

  void start_scan() {
    claimed_bytes_at_start_ = get_ledger().claimed_bytes;
    scanned_ = {};
    scanned_.locations.reserve(pinned_.locations.size());
  }
  void record_scanned_pin(Location location) { add_location(scanned_, location); }
  void finish_scan() {
    pinned_ = std::exchange(scanned_, {});
    scanned_free_bytes_ = get_free_bytes();
  }
  // Of a pin that the daemon writes, which a running scan may have passed.
  void record_new_pin(Location location) {
    add_location(scanned_, location);
    if (add_location(pinned_, location) && get_ledger().set_bit(PinLedger::find_bit(location, file_size_)))
      get_ledger().claimed_bytes += get_size(location);
  }

  // worker_bytes is what the requesting worker pins already.
  bool has_room(Location location, uint64_t worker_bytes, uint64_t worker_count) const {
    const uint64_t size = get_size(location);
    return pinned_.locations.contains(location) || size <= get_free_bytes() || pinned_.byte_count <= reserve_bytes_ ||
           worker_bytes + size <= reserve_bytes_ / worker_count;
  }
  // Returns how much a worker that pinned worker_bytes in the last scan may pin with hits, beside the ledger's values.
  uint64_t get_worker_limit(uint64_t worker_bytes, uint64_t worker_count) const {
    return std::max(std::min(usable_bytes_, worker_bytes + get_free_bytes()), get_reserve_share(worker_count));
  }
  // Returns how much of that needs no claim.
  uint64_t get_worker_grant(uint64_t worker_bytes, uint64_t worker_count) const {
    return std::max(std::min(usable_bytes_, worker_bytes), get_reserve_share(worker_count));
  }
  // As in has_room, one value of any size fits while all workers pin at most the reserve. Returns the pinned bytes at
  // which that ends for a worker that pinned worker_bytes in the last scan, and may have closed those views.
  uint64_t get_oversize_threshold(uint64_t worker_bytes) const {
    return pinned_.byte_count <= reserve_bytes_ + worker_bytes ? worker_bytes + reserve_bytes_ - pinned_.byte_count + 1
                                                               : 0;
  }
  // Call it after finish_scan. Stores only the changed words, because each store takes a cache line from the workers.
  void publish_ledger() const {
    PinLedger& ledger = get_ledger();
    for (size_t index = 0; index < ledger.pinned_bits.size(); ++index) {
      const uint64_t word = pinned_.bit_words.empty() ? 0 : pinned_.bit_words[index];
      if (ledger.pinned_bits[index].load(std::memory_order_relaxed) != word)
        ledger.pinned_bits[index].store(word, std::memory_order_relaxed);
    }
    ledger.max_claimed_bytes = claimed_bytes_at_start_ + get_free_bytes();
  }
  // True if the claims since the last scan leave no room for size bytes that it found free.
  bool is_claimed(uint64_t size) const {
    return size <= get_free_bytes() && get_ledger().claimed_bytes + size > get_ledger().max_claimed_bytes;
  }
  // True if the claims since the last scan have taken half of what it found free. Their views may have closed.
  bool has_many_claims() const {
    const uint64_t claimed_bytes = get_ledger().claimed_bytes - claimed_bytes_at_start_;
    return claimed_bytes > std::max(scanned_free_bytes_ / 2, reserve_bytes_);
  }
  // Until the next scan, the daemon may pin this much for each worker.
  uint64_t get_share(uint64_t worker_count) const { return scanned_free_bytes_ / (2 * worker_count); }
  // Returns the size from which a thread's first pin needs a claim, or 0 if any value fits. Small values never need
  // one, so that their hits stay inline.
  uint32_t get_first_claim_size() const {
    const uint64_t max_unclaimed_size = std::max<uint64_t>(get_free_bytes(), kMaxSmallValueSize);
    return pinned_.byte_count <= reserve_bytes_ || max_value_size_ <= max_unclaimed_size ? 0 : max_unclaimed_size + 1;
  }
  // A thread's first pin may need no claim, nor does one that replaces a closed view which other workers still share.
  bool is_exceeded() const { return pinned_.byte_count > std::max(max_bytes_, pinned_.max_size) + reserve_bytes_; }

 private:
  struct LocationSet {
    absl::flat_hash_set<Location> locations;
    std::vector<uint64_t> bit_words;  // For PinLedger::pinned_bits. Empty while no bit is set.
    uint64_t byte_count = 0;
    uint64_t max_size = 0;
  };

  // Returns false if location_set already has location.
  bool add_location(LocationSet& location_set, Location location) const {
    if (!location_set.locations.insert(location).second) return false;
    location_set.byte_count += get_size(location);
    location_set.max_size = std::max(location_set.max_size, get_size(location));
    if (const std::optional<uint64_t> bit = PinLedger::find_bit(location, file_size_)) {
      location_set.bit_words.resize(PinLedger::kBitCount / 64);
      location_set.bit_words[*bit / 64] |= uint64_t{1} << (*bit % 64);
    }
    return true;
  }

  PinLedger& get_ledger() const { return *reinterpret_cast<PinLedger*>(ledger_mapping_.data()); }
  uint64_t get_reserve_share(uint64_t worker_count) const {
    return std::max<uint64_t>(reserve_bytes_ / worker_count, 1);
  }
  uint64_t get_free_bytes() const { return usable_bytes_ - std::min(usable_bytes_, pinned_.byte_count); }

  uint64_t max_bytes_;
  uint64_t usable_bytes_;  // Of max_bytes_.
  uint64_t reserve_bytes_;
  uint64_t file_size_;  // Of the mirror.
  uint64_t max_value_size_ = 0;
  FileDescriptor ledger_file_ = create_memory_file("coblob-pins", sizeof(PinLedger));
  Mapping ledger_mapping_ = Mapping::map_file(ledger_file_.get(), sizeof(PinLedger), Mapping::Access::kReadWrite);
  uint64_t claimed_bytes_at_start_ = 0;  // Of the current or last scan.
  uint64_t scanned_free_bytes_ = 0;      // At the end of the last scan.
  LocationSet pinned_;
  LocationSet scanned_;
};

}  // namespace coblob::mirror
