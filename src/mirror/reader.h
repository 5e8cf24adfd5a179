// The worker's side of the mirror.
#pragma once

#include <optional>
#include <string_view>

#include "base/key_hash.h"
#include "coblob/detail/mirror_lookup.h"
#include "mirror/layout.h"
#include "mirror/pin_ledger.h"
#include "mirror/resident_set.h"
#include "mirror/retained_pages.h"
#include "mirror/view_overlays.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"
#include "platform/vm_clock.h"

namespace coblob::mirror {

// Creates the file of an empty WorkerRegion, for MirrorWriter::attach_worker and MirrorReader.
FileDescriptor create_worker_region();
Mapping map_worker_region(int descriptor);

void release_forked_pin(PinLine& line) noexcept;
// listener then receives the size of each value that release_forked_pin has released. Call it before the first fork.
void set_forked_release_listener(void (*listener)(uint64_t byte_count) noexcept);

// Releases a pin that may have been held during a fork.
inline void release_view_pin(Pin* pin) noexcept {
  auto& line = *reinterpret_cast<PinLine*>(pin);
  line.owner_generation.load(std::memory_order_relaxed) == 0 ? release_pin(pin) : release_forked_pin(line);
}

// Thread-safe, but the caller serializes the overlay methods, the fork methods and release_mirror.
// Destroy it only when has_pins() is false and no thread is in one of its methods, and never after a fork, in the
// child.
class MirrorReader : public MirrorLookup {
 public:
  // Maps the files, without update_page_tables; the caller may then close the descriptors. The daemon must attach
  // the region before the first lookup. clock_offset is an upper bound of the daemon's clock minus this process's.
  // vm_clock_descriptor is that of the MirrorWriter. Throws std::runtime_error, for example if the layouts differ.
  MirrorReader(int mirror_descriptor, int region_descriptor, int ledger_descriptor, Duration clock_offset = {},
               int vm_clock_descriptor = -1);

  // Lock-free, with a bounded number of steps and no system call.
  LookupResult find_value(HashedKey key, LookupOptions options, PinnedValue& value) noexcept;

  // Starts to load the index slots and the first value bytes of keys, so that the cache misses of the find_value
  // calls that follow overlap. Works best with about kPrefetchBatchSize keys.
  static constexpr size_t kPrefetchBatchSize = 32;
  void prefetch_values(std::span<const HashedKey> keys) const noexcept;

  // A miss: reserve a pin and send its index with the request. If MirrorWriter::pin_value succeeds, get_pinned_value
  // returns the bytes (version is not set). Release the pin in any case, but not while the daemon may still write it.
  std::optional<uint32_t> reserve_pin() noexcept;
  PinnedValue get_pinned_value(uint32_t pin_index) noexcept;
  bool has_pins() const noexcept;
  uint32_t get_shard_count() const noexcept { return shard_count_; }
  // Returns MirrorHeader::cluster_id, also after release_mirror. The caller serializes it with that method.
  uint64_t get_cluster_id() const noexcept {
    return (suspension_flags_ & kReleased) != 0 ? released_cluster_id_ : header_->cluster_id.load();
  }
  // Reports a copy that was made after kPinRefused.
  void count_private_copy() noexcept { ++region_->private_copy_count; }

  // To wait for a key: get the change count, look the key up, then wait. The wait ends when the key's entry is stored,
  // erased or evicted, on a signal, at the timeout, or spuriously. The daemon learns of a write only while it has an
  // entry and a lease, so look the key up again at get_lease_deadline, which is in this process's clock.
  uint32_t get_change_count(uint64_t key_hash) const noexcept;
  void wait_for_change(uint64_t key_hash, uint32_t change_count, Duration timeout) noexcept;
  Time get_lease_deadline(uint64_t key_hash) const noexcept;
  // To wait without a thread: set the key's watch bit, then look the key up. The daemon reports each later change.
  void set_watch_bit(uint32_t bit, bool is_set) noexcept;

  // Call it before the first lookup. Pages are then mapped only when they are read; see ResidentSet.
  void disable_prefaulting();
  // Call it periodically. Maps the pages that the daemon has committed since the last call, so that hits take no page
  // fault. After disable_prefaulting, it unmaps those of closed views instead.
  void update_page_tables() noexcept;

  // See ViewOverlays. Call the second periodically. Neither may follow release_mirror or resume_in_child.
  bool run_overlay_step() noexcept;
  void remove_unused_overlays() noexcept { overlays_.remove_unused_overlays(*region_, mirror_mapping_); }
  // True if the daemon needs, or has needed, the pages of one of the views.
  bool has_overlay_requests() const noexcept { return owns_region_ && has_overlay_records(*region_); }

  // Call it before fork, and one of the resume methods afterwards, even if it throws. Makes all lookups miss. Returns a
  // new region with a copy of the pins, unless this process has no region of its own. Before the fork, either the
  // daemon must attach that region, or lend_pins_to_child must be called.
  FileDescriptor prepare_fork();
  // Needs no resource. Keeps the current pins set until the child, which must keep a socket of this session open
  // meanwhile, has copied its views in release_mirror.
  void lend_pins_to_child() noexcept;
  // Call it periodically. Completes the releases that a loan has deferred.
  void reclaim_lent_pins() noexcept;
  bool has_lent_pins() const noexcept { return has_lent_pins_; }
  void resume_in_parent() noexcept;
  // Replaces the region at the same address, so inherited Pin pointers stay valid.
  void resume_in_child() noexcept;
  // Like release_mirror, while the child has one thread. Also frees the address space of the unpinned pages.
  bool release_inherited_mirror(size_t max_copied_bytes) noexcept;

  // Call it after the daemon has exited. Makes all lookups miss and unmaps the mirror file. Pinned values keep their
  // addresses, as private copies. Returns false, and keeps the arena mapped, while they exceed max_copied_bytes.
  bool release_mirror(size_t max_copied_bytes = size_t{64} << 20);
  uint64_t count_view_bytes() const noexcept;

 private:
  // As layout_version_, it makes the lookups that applications have inlined call find_value.
  static constexpr uint32_t kNoInlineLookups = 0;

  enum SuspensionFlag : uint32_t { kForking = 1, kReleased = 2 };

  uint32_t get_thread_index() noexcept;
  [[gnu::cold]] uint32_t register_thread() noexcept;
  Pin* acquire_spare_pin(Location location) noexcept;
  // Counts a new pin of location against WorkerRegion::max_pinned_bytes. Returns false if it does not fit.
  bool reserve_pinned_bytes(Location location) noexcept;
  // Takes up to byte_count bytes for a pin from the PinLedger, unless another worker has claimed the value at location.
  bool claim_pinned_bytes(Location location, uint64_t byte_count) noexcept;
  PinLedger& get_ledger() const noexcept { return *reinterpret_cast<PinLedger*>(ledger_mapping_.data()); }
  // Returns the size of the distinct pinned values. pin_digest identifies the pins, so that refusals reuse the result.
  uint64_t count_distinct_bytes(uint64_t pin_digest) noexcept;
  template <typename HasExpired>
  Attempt attempt_with_any_pin(HashedKey key, LookupOptions options, HasExpired has_expired,
                               PinnedValue& value) noexcept;
  [[gnu::cold]] LookupResult retry_lookup(HashedKey key, LookupOptions options, PinnedValue& value) noexcept;
  LookupResult find_untracked_value(HashedKey key, LookupOptions options, PinnedValue& value) noexcept;
  // Also adds the pages of the index slot and of the value to resident_set_.
  LookupResult find_tracked_value(HashedKey key, LookupOptions options, PinnedValue& value) noexcept;
  void add_resident_bytes(const void* address, size_t size) noexcept;
  void populate_region() noexcept;
  void adopt_child_region() noexcept;
  // Makes all lookups miss, and returns the pinned ranges.
  std::vector<PageRange> discard_unpinned_pages();
  // False if the pins in region_ say nothing about the views of this process, which are then private copies.
  bool can_track_views() const noexcept { return owns_region_ || is_borrowing_; }

  uint32_t shard_count_ = 0;
  uint64_t released_cluster_id_ = 0;
  Duration clock_offset_{};
  Mapping mirror_mapping_;
  Mapping region_mapping_;
  Mapping ledger_mapping_;
  Mapping vm_clock_mapping_;
  std::array<std::atomic<uint64_t>, kFilePartCount> populated_ends_{};
  std::atomic<int64_t> bytes_until_recount_{0};
  std::atomic<uint64_t> max_uncounted_bytes_{0};  // Up to this estimate, a claim needs no recount.
  // The last result of count_distinct_bytes, and its sum with pin_digest, which also detects concurrent stores.
  std::atomic<uint64_t> distinct_bytes_{0};
  std::atomic<uint64_t> distinct_bytes_checksum_{0};
  std::optional<RetainedPages> retained_pages_;
  std::optional<ResidentSet> resident_set_;  // Only without prefaulting.
  ViewOverlays overlays_;
  bool is_file_unmapped_ = false;
  bool owns_region_ = true;    // Otherwise region_ is that of an ancestor process.
  bool is_borrowing_ = false;  // This process counts in the borrower_count of region_.
  bool has_lent_pins_ = false;

  // Only during a fork.
  Mapping child_region_mapping_;
  bool is_child_borrowing_ = false;
};

inline uint32_t MirrorReader::get_thread_index() noexcept {
  const uint32_t thread_index = thread_state.number - 1;
  if (is_registered(thread_index)) [[likely]]
    return thread_index;
  return register_thread();
}

template <typename HasExpired>
[[gnu::always_inline]] inline MirrorReader::Attempt MirrorReader::attempt_with_any_pin(HashedKey key,
                                                                                       LookupOptions options,
                                                                                       HasExpired has_expired,
                                                                                       PinnedValue& value) noexcept {
  bool is_refused = false;
  const auto acquire_pin = [this, options, &is_refused](Location location) {
    is_refused = !options.is_transient && !reserve_pinned_bytes(location);
    return is_refused ? nullptr : acquire_spare_pin(location);
  };
  const Attempt attempt = attempt_lookup(key, options, get_thread_index(), has_expired, acquire_pin, value);
  return is_refused ? Attempt::kPinRefused : attempt;
}

[[gnu::always_inline]] inline LookupResult MirrorReader::find_value(HashedKey key, LookupOptions options,
                                                                    PinnedValue& value) noexcept {
  if (layout_version_ == kNoInlineLookups) [[unlikely]]
    return find_tracked_value(key, options, value);
  return find_untracked_value(key, options, value);
}

[[gnu::always_inline]] inline LookupResult MirrorReader::find_untracked_value(HashedKey key, LookupOptions options,
                                                                              PinnedValue& value) noexcept {
  if (is_clock_disrupted()) [[unlikely]]
    return retry_lookup(key, options, value);
  const Attempt attempt = attempt_with_any_pin(key, options, load_common_deadline(), value);
  if (attempt < Attempt::kNotIndexed) [[likely]]
    return static_cast<LookupResult>(attempt);
  return retry_lookup(key, options, value);
}

}  // namespace coblob::mirror
