#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "mirror/layout.h"

namespace coblob::mirror {

// Limits the distinct bytes that all workers pin. A pin cannot be revoked and any value can be replaced, so each pinned
// byte needs room beside full replicas.
class PinLimit {
 public:
  // Above max_bytes, workers that pin little still share reserve_bytes.
  PinLimit(uint64_t max_bytes, uint64_t reserve_bytes)
      : max_bytes_(max_bytes), usable_bytes_(max_bytes), reserve_bytes_(reserve_bytes) {}

  // Lowers the limit for new pins so that byte_count also holds the reserve.
  void set_capacity(uint64_t byte_count) {
    usable_bytes_ = std::min(max_bytes_, std::max(byte_count, 2 * reserve_bytes_) - reserve_bytes_);
  }
  uint64_t get_max_bytes() const { return usable_bytes_; }

  void start_scan() {
    scanned_ = {};
    scanned_.locations.reserve(pinned_.locations.size());
  }
  void record_scanned_pin(Location location) { scanned_.add_location(location); }
  void finish_scan() {
    pinned_ = std::exchange(scanned_, {});
    scanned_free_bytes_ = get_free_bytes();
  }
  // Of a pin that the daemon writes, which a running scan may have passed.
  void record_new_pin(Location location) {
    scanned_.add_location(location);
    pinned_.add_location(location);
  }

  // worker_bytes is what the requesting worker pins already.
  bool has_room(Location location, uint64_t worker_bytes, uint64_t worker_count) const {
    const uint64_t size = get_size(location);
    return pinned_.locations.contains(location) || size <= get_free_bytes() || pinned_.byte_count <= reserve_bytes_ ||
           worker_bytes + size <= reserve_bytes_ / worker_count;
  }
  // Returns how much a worker that pinned worker_bytes in the last scan may pin with hits, beside the filter's values.
  uint64_t get_worker_limit(uint64_t worker_bytes, uint64_t worker_count) const {
    return std::max(
        {std::min(usable_bytes_, worker_bytes + get_free_bytes()), reserve_bytes_ / worker_count, uint64_t{1}});
  }
  // As in has_room, one value of any size fits while all workers pin at most the reserve. Returns the pinned bytes at
  // which that ends for a worker that pinned worker_bytes in the last scan.
  uint64_t get_oversize_threshold(uint64_t worker_bytes) const {
    return pinned_.byte_count <= reserve_bytes_ ? worker_bytes + reserve_bytes_ - pinned_.byte_count + 1 : 0;
  }
  // Stores only the changed words, because each store takes a cache line from the workers.
  void publish_filter(PinFilter& filter) const {
    for (size_t index = 0; index < kPinFilterWordCount; ++index) {
      const uint64_t word = pinned_.filter_words.empty() ? 0 : pinned_.filter_words[index];
      if (filter[index].load(std::memory_order_relaxed) != word) filter[index].store(word, std::memory_order_relaxed);
    }
  }
  // Until the next scan, the daemon may pin this much for each worker.
  uint64_t get_share(uint64_t worker_count) const { return scanned_free_bytes_ / (2 * worker_count); }
  // A hit knows other workers' pins only from the last scan, so several workers can cause this between two scans.
  bool is_exceeded() const { return pinned_.byte_count > std::max(max_bytes_, pinned_.max_size) + reserve_bytes_; }

 private:
  struct LocationSet {
    void add_location(Location location) {
      if (!locations.insert(location).second) return;
      byte_count += get_size(location);
      max_size = std::max(max_size, get_size(location));
      filter_words.resize(kPinFilterWordCount);
      const uint64_t bit = get_pin_filter_bit(location);
      filter_words[bit / 64] |= uint64_t{1} << (bit % 64);
    }

    absl::flat_hash_set<Location> locations;
    std::vector<uint64_t> filter_words;  // Empty while there is no location.
    uint64_t byte_count = 0;
    uint64_t max_size = 0;
  };

  uint64_t get_free_bytes() const { return usable_bytes_ - std::min(usable_bytes_, pinned_.byte_count); }

  uint64_t max_bytes_;
  uint64_t usable_bytes_;  // Of max_bytes_.
  uint64_t reserve_bytes_;
  uint64_t scanned_free_bytes_ = 0;  // At the end of the last scan.
  LocationSet pinned_;
  LocationSet scanned_;
};

}  // namespace coblob::mirror
