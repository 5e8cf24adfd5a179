// Not part of the API. One attempt to read the mirror, which both libcoblob and applications inline.
//
// Every function is always inlined, so that code from the headers of two releases cannot meet in one program.
#pragma once

#include <cstring>
#include <ctime>
#include <string_view>

#include "coblob/detail/mirror_layout.h"
#include "coblob/detail/vm_clock_page.h"

namespace coblob::mirror {

// A key with its hash_key. It does not depend on a daemon, so a key handle computes it once.
struct HashedKey {
  std::string_view text;
  uint64_t hash = 0;
};

struct LookupOptions {
  uint64_t min_version = 0;
  bool is_linearizable = false;
  bool is_transient = false;  // The caller copies the value and releases the pin at once: the pin budget is ignored.
  bool needs_claim = false;   // Set by the reader: the lookup takes a spare pin, even if the thread's own is free.
};

enum class LookupResult : uint8_t {
  kFound,       // All fields of the PinnedValue are set. The caller must release the pin.
  kAbsent,      // Only the version is set.
  kMiss,        // No usable entry, no lease or no free pin: ask the daemon.
  kPinRefused,  // This worker exceeds the pin budget: repeat the lookup with is_transient.
};

struct PinnedValue {
  const std::byte* data = nullptr;
  size_t size = 0;
  uint64_t version = 0;
  Pin* pin = nullptr;
};

[[gnu::always_inline]] inline bool try_acquire_pin(Pin& pin, Location location) noexcept {
  Location expected = Location::kNone;
  return pin.compare_exchange_strong(expected, location);
}

// Any thread may release a pin, as long as its MirrorReader exists.
[[gnu::always_inline]] inline void release_pin(Pin* pin) noexcept {
  pin->store(Location::kNone, std::memory_order_release);
}

// The hint table is dense enough to stay in the CPU's caches, unlike the index. So the cache and TLB misses of the
// value overlap those of the index slot instead of following them.
[[gnu::always_inline]] inline void prefetch_hinted_value(const MirrorHeader& header, HashedKey key) noexcept {
  __builtin_prefetch(&header.common_lease_deadline);
  const uint64_t line_index = header.value_hints[get_value_hint_index(key.hash)].load(std::memory_order_relaxed);
  const uintptr_t address = reinterpret_cast<uintptr_t>(&header) + line_index * kCacheLineSize;
  __builtin_prefetch(reinterpret_cast<const void*>(address));
  // In the hot zone, a long key precedes its value.
  if (key.text.size() > kMaxInlineKeySize) [[unlikely]]
    __builtin_prefetch(reinterpret_cast<const void*>(address - key.text.size()));
}

[[gnu::always_inline]] inline uint64_t compare_word(const char* left, const char* right, size_t offset) noexcept {
  uint64_t left_word = 0;
  uint64_t right_word = 0;
  std::memcpy(&left_word, left + offset, sizeof(left_word));
  std::memcpy(&right_word, right + offset, sizeof(right_word));
  return left_word ^ right_word;
}

// Unlike memcmp, this is inline: a call into libc costs a cold worker further instruction cache and TLB misses.
[[gnu::always_inline]] inline bool matches_inline_key(const IndexSlot& slot, std::string_view key) noexcept {
  uint64_t difference = 0;
  if (key.size() >= sizeof(uint64_t)) [[likely]] {
    // The words overlap, so that no branch depends on the key size.
    const size_t last_offset = key.size() - sizeof(uint64_t);
    for (size_t offset = 0; offset < kMaxInlineKeySize; offset += sizeof(uint64_t)) {
      difference |= compare_word(slot.key.data(), key.data(), std::min(offset, last_offset));
    }
  } else {
    for (size_t index = 0; index < key.size(); ++index)
      difference |= static_cast<uint8_t>(slot.key[index] ^ key[index]);
  }
  return difference == 0;
}

// The daemon's scans share these cache lines, so a plain prefetch would leave the write a second miss.
[[gnu::always_inline]] inline void prefetch_for_write(const void* address) noexcept {
#ifdef __x86_64__
  __asm__ volatile("prefetchw {(%0)|[%0]}" : : "r"(address));  // The builtin needs -mprfchw for this.
#else
  __builtin_prefetch(address, 1);
#endif
}

// Applications contain these offsets, so a later release may only append fields.
struct ThreadState {
  uint32_t number;  // The thread's index plus one, or 0 before its first lookup.
  // The other fields are from earlier hits. They only serve prefetches, so they may dangle.
  const void* pin_line;
  const void* log_record;
  uintptr_t index_address;
  uint64_t bucket_count;
  // By key hash: the address of a large value, followed by 16 bits of the hash. The array is short because the
  // libraries that a process loads with dlopen share about 1,600 bytes for this TLS model.
  std::array<uint64_t, 32> large_values;
};
[[gnu::visibility("default"), gnu::tls_model("initial-exec")]] extern __thread ThreadState thread_state;

[[gnu::always_inline]] inline uint64_t& get_large_value_record(uint64_t key_hash) noexcept {
  return thread_state.large_values[(key_hash >> 48) % thread_state.large_values.size()];
}

[[gnu::always_inline]] inline void record_large_value(uint64_t key_hash, const void* address) noexcept {
  get_large_value_record(key_hash) = uint64_t{reinterpret_cast<uintptr_t>(address)} << 16 | (key_hash & UINT16_MAX);
}

// Starts the page walks of the home slot and of a large value, without waiting for the MirrorLookup or the hint.
[[gnu::always_inline]] inline void prefetch_from_thread_state(uint64_t key_hash) noexcept {
  const uint64_t slot_offset = get_home_slot(key_hash, thread_state.bucket_count) * sizeof(IndexSlot);
  __builtin_prefetch(reinterpret_cast<const void*>(thread_state.index_address + slot_offset));
  const uint64_t& record = get_large_value_record(key_hash);
  const bool is_match = ((record ^ key_hash) & UINT16_MAX) == 0;
  __builtin_prefetch(is_match ? reinterpret_cast<const void*>(record >> 16) : &record);
}

// The one cache line of a MirrorReader that a hit reads.
class alignas(kCacheLineSize) MirrorLookup {
 public:
  // Returns kFound or kAbsent, or something else if MirrorReader::find_value must decide: for example on the thread's
  // first lookup, while it holds another view, or if libcoblob has another layout than these headers.
  [[gnu::always_inline]] LookupResult find_common_case(HashedKey key, PinnedValue& value) noexcept {
    prefetch_for_write(thread_state.pin_line);
    const uint32_t thread_index = thread_state.number - 1;
    if (layout_version_ != kLayoutVersion || !is_registered(thread_index) || is_clock_disrupted() ||
        region_->pin_lines[thread_index].pin.load(std::memory_order_relaxed) != Location::kNone) [[unlikely]] {
      return LookupResult::kMiss;
    }
    const Attempt attempt = attempt_lookup(key, {}, thread_index, load_common_deadline(), NoSparePin{}, value);
    return attempt < Attempt::kNotIndexed ? static_cast<LookupResult>(attempt) : LookupResult::kMiss;
  }

  // For prefetch_hinted_value, which a caller that keeps this address can start before this object is in its cache.
  const MirrorHeader& get_header() const noexcept { return *header_; }

 protected:
  // The first four enumerators equal those of LookupResult.
  enum class Attempt : uint8_t {
    kFound,
    kAbsent,
    kMiss,
    kPinRefused,
    kNotIndexed,
    kContended,
    kLeaseExpired,
    kNeedsClaim
  };

  struct ProbeResult {
    const IndexSlot* slot = nullptr;  // Null if the key was not found.
    uint64_t state = 0;               // Without a slot: the union of the states of the probed slots.
  };

  struct BootDeadline {
    // Returns true if the deadline has passed.
    [[gnu::always_inline]] bool operator()() const noexcept {
      timespec now;
      clock_gettime(CLOCK_BOOTTIME, &now);
      return std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec) >= time;
    }
    std::chrono::nanoseconds time;
  };

  struct NoSparePin {
    [[gnu::always_inline]] Pin* operator()(Location /*location*/) const noexcept { return nullptr; }
  };

  [[gnu::always_inline]] bool is_registered(uint32_t thread_index) const noexcept {
    return thread_index < thread_count_.load();
  }

  // Call it before loading a deadline: acquiring the daemon's marker makes its cancellation of the leases visible.
  [[gnu::always_inline]] bool is_clock_disrupted() const noexcept {
    if (vm_clock_ == nullptr) [[likely]]
      return false;
    return vm_clock_->read_marker() != header_->disruption_marker.load(std::memory_order_acquire);
  }

  [[gnu::always_inline]] BootDeadline load_common_deadline() const noexcept {
    return {header_->common_boot_deadline.load(std::memory_order_acquire) - boot_clock_offset_};
  }

  [[gnu::always_inline]] const char* get_address(Location location) const noexcept {
    return reinterpret_cast<const char*>(header_) + get_offset(location);
  }

  [[gnu::always_inline]] const IndexSlot* get_home(uint64_t key_hash) const noexcept {
    return slots_ + get_home_slot(key_hash, bucket_count_.load(std::memory_order_relaxed));
  }

  [[gnu::always_inline]] bool matches_long_key(const IndexSlot& slot, uint64_t state, HashedKey key) const noexcept {
    LongKeyReference reference{};
    std::memcpy(&reference, slot.key.data(), sizeof(reference));
    // The state check proves that reference.location is in bounds. The caller's own check validates the key bytes.
    std::atomic_thread_fence(std::memory_order_acquire);
    if (key.text.empty() || reference.key_hash != key.hash || slot.state.load(std::memory_order_relaxed) != state)
      return false;
    const char* stored_key = get_address(reference.location);
    const size_t last_offset = key.text.size() - sizeof(uint64_t);
    uint64_t difference = compare_word(stored_key, key.text.data(), last_offset);
    for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) {
      difference |= compare_word(stored_key, key.text.data(), offset);
    }
    return difference == 0;
  }

  [[gnu::always_inline]] ProbeResult probe_index(const IndexSlot* home, HashedKey key) const noexcept {
    uint64_t state = home->state.load(std::memory_order_acquire);
    const IndexSlot* last = home + slot_state::get_probe_distance(state);
    uint64_t all_states = 0;
    for (const IndexSlot* slot = home;; state = (++slot)->state.load(std::memory_order_acquire)) {
      if ((state & (slot_state::kKeySizeMask | slot_state::kWriting)) == key.text.size()) [[likely]] {
        const bool is_inline = key.text.size() - 1 < kMaxInlineKeySize;  // False for an empty key.
        if (__builtin_expect(is_inline, 1) ? matches_inline_key(*slot, key.text) : matches_long_key(*slot, state, key))
            [[likely]] {
          return {slot, state};
        }
      }
      all_states |= state;
      if (slot == last) return {nullptr, all_states};
    }
  }

  // Threads that share a log can lose records, which only affects statistics and eviction.
  [[gnu::always_inline]] void log_read(uint32_t thread_index, const IndexSlot* slot) noexcept {
    std::atomic<uint64_t>& read_count = region_->pin_lines[thread_index].read_count;
    const uint64_t position = read_count.load(std::memory_order_relaxed);
    std::atomic<uint32_t>& record = region_->read_logs[thread_index][position % kReadLogLength];
    record.store(static_cast<uint32_t>(slot - slots_), std::memory_order_relaxed);
    read_count.store(position + 1, std::memory_order_release);
    thread_state.pin_line = &read_count;
    thread_state.log_record = &record;
    thread_state.index_address = reinterpret_cast<uintptr_t>(slots_);
    thread_state.bucket_count = bucket_count_.load(std::memory_order_relaxed);
  }

  // Returns the outcome of a lookup whose pin is set. unclaimed_size is that of the value, or 0 with a spare pin.
  [[gnu::always_inline]] Attempt validate_entry(ProbeResult probe, uint64_t version, uint64_t unclaimed_size,
                                                LookupOptions options) const noexcept {
    std::atomic_thread_fence(std::memory_order_acquire);  // Orders the loads of the fields before the state check.
    if (probe.slot->state.load() != probe.state) [[unlikely]]
      return Attempt::kContended;
    if (suspension_flags_.load() != 0 || version < options.min_version ||
        (options.is_linearizable && (probe.state & slot_state::kSettled) == 0)) [[unlikely]] {
      return Attempt::kMiss;
    }
    if ((probe.state & slot_state::kAbsent) != 0) [[unlikely]]
      return Attempt::kAbsent;
    if (header_->has_pin_restrictions.load(std::memory_order_relaxed)) [[unlikely]] {
      const uint32_t restriction = options.is_transient ? 0 : region_->pin_restriction.load();
      if (restriction == kAllPinsRefused) return Attempt::kPinRefused;
      if (restriction != 0 && unclaimed_size >= restriction) return Attempt::kNeedsClaim;
    }
    return Attempt::kFound;
  }

  // has_expired() tests a lease deadline that the caller has already loaded: acquiring it before the entry makes the
  // invalidations that came with its grant visible. acquire_spare_pin(location) returns a set pin, or null.
  template <typename HasExpired, typename AcquireSparePin>
  [[gnu::always_inline]] Attempt attempt_lookup(HashedKey key, LookupOptions options, uint32_t thread_index,
                                                HasExpired has_expired, AcquireSparePin acquire_spare_pin,
                                                PinnedValue& value) noexcept {
    prefetch_for_write(thread_state.pin_line);
    prefetch_for_write(thread_state.log_record);
    const IndexSlot* home = get_home(key.hash);
    __builtin_prefetch(home);
    __builtin_prefetch(home + 1);
    prefetch_hinted_value(*header_, key);

    const ProbeResult probe = probe_index(home, key);
    if (probe.slot == nullptr) [[unlikely]]
      return (probe.state & slot_state::kWriting) != 0 ? Attempt::kContended : Attempt::kNotIndexed;
    const Location location = probe.slot->location.load(std::memory_order_relaxed);
    const char* data = get_address(location);
    __builtin_prefetch(data);
    const uint64_t version = probe.slot->version.load(std::memory_order_relaxed);

    // Reading the clock waits for all earlier loads and delays all later ones, so it follows the last prefetch.
    if (has_expired()) [[unlikely]]
      return Attempt::kLeaseExpired;

    // The pin and the loads after it are sequentially consistent. So either the daemon's scan, which follows its change
    // of the slot and a fence, sees the pin, or the state check sees the change. prepare_fork relies on the same order.
    Pin* pin = &region_->pin_lines[thread_index].pin;
    const Location pin_value = options.is_transient ? make_transient_pin(location) : location;
    Location unclaimed_location = location;
    if (options.needs_claim || !try_acquire_pin(*pin, pin_value)) [[unlikely]] {
      unclaimed_location = kEmptyLocation;
      pin = acquire_spare_pin(pin_value);
      if (pin == nullptr) return Attempt::kMiss;
    }
    const Attempt attempt = validate_entry(probe, version, get_size(unclaimed_location), options);
    if (attempt != Attempt::kFound) [[unlikely]] {
      release_pin(pin);
      if (attempt != Attempt::kAbsent) return attempt;
    } else {
      value.data = reinterpret_cast<const std::byte*>(data);
      value.size = get_size(location);
      value.pin = pin;
      if (value.size > kMaxSmallValueSize) record_large_value(key.hash, data);
    }
    value.version = version;
    log_read(thread_index, probe.slot);
    return attempt;
  }

  uint32_t layout_version_ = kLayoutVersion;   // The first field in every release.
  std::atomic<uint32_t> suspension_flags_{0};  // While one is set, no lookup keeps a new pin.
  const MirrorHeader* header_ = nullptr;
  const IndexSlot* slots_ = nullptr;
  WorkerRegion* region_ = nullptr;
  std::atomic<uint64_t> bucket_count_{0};  // May lag behind the header's, which can only cause kNotIndexed.
  std::chrono::nanoseconds
      boot_clock_offset_{};  // The clock of common_boot_deadline minus this process's CLOCK_BOOTTIME.
  const VmClockPage* vm_clock_ = nullptr;
  std::atomic<uint32_t> thread_count_{0};  // At most the region's.
};
static_assert(sizeof(MirrorLookup) == kCacheLineSize);

}  // namespace coblob::mirror
