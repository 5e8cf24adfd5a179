// The worker's side of the mirror.
#pragma once

#include <cstring>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/key_hash.h"
#include "mirror/layout.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

// A key with its hash_key. It does not depend on a daemon, so a key handle computes it once.
struct HashedKey {
  std::string_view text;
  uint64_t hash = 0;
};

struct LookupOptions {
  Version min_version = 0;
  bool is_linearizable = false;
  bool is_transient = false;  // The caller copies the value and releases the pin at once: the pin budget is ignored.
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
  Version version = 0;
  Pin* pin = nullptr;
};

// Any thread may release a pin, as long as its MirrorReader exists.
inline void release_pin(Pin* pin) noexcept { pin->store(Location::kNone, std::memory_order_release); }

// Creates the file of an empty WorkerRegion, for MirrorWriter::attach_worker and MirrorReader.
FileDescriptor create_worker_region();

// Thread-safe. Destroy it only when has_pins() is false and no thread is in one of its methods.
class alignas(kCacheLineSize) MirrorReader {
 public:
  // Maps both files and populates the page tables; the caller may then close the descriptors. The daemon must attach
  // the region before the first lookup. clock_offset is an upper bound of the daemon's clock minus this process's.
  // Throws std::runtime_error, for example if the layout versions differ.
  MirrorReader(int mirror_descriptor, int region_descriptor, Duration clock_offset = {});

  // Lock-free, with a bounded number of steps and no system call.
  LookupResult find_value(HashedKey key, LookupOptions options, PinnedValue& value) noexcept;

  // Starts to load the index slots and the first value bytes of keys, so that the cache misses of the find_value
  // calls that follow overlap. Works best with about kPrefetchBatchSize keys.
  static constexpr size_t kPrefetchBatchSize = 32;
  void prefetch_values(std::span<const HashedKey> keys) const noexcept;

  // A miss: reserve a pin and send its index with the request. If MirrorWriter::pin_value succeeds, get_pinned_value
  // returns the bytes (version is not set). Release the pin in any case, but not while the daemon may still write it.
  std::optional<uint32_t> reserve_pin() noexcept;
  PinnedValue get_pinned_value(uint32_t pin_index) const noexcept;
  bool has_pins() const noexcept;

  // To wait for a key: get the change count, look the key up, then wait. The wait ends when the key's entry is stored,
  // erased or evicted, on a signal, at the timeout, or spuriously. The daemon learns of a write only while it has an
  // entry and a lease, so look the key up again at get_lease_deadline, which is in this process's clock.
  uint32_t get_change_count(uint64_t key_hash) const noexcept;
  void wait_for_change(uint64_t key_hash, uint32_t change_count, Duration timeout) noexcept;
  Time get_lease_deadline(uint64_t key_hash) const noexcept;

  // Maps the pages that the daemon has committed since the last call, so that hits take no page fault.
  void populate_page_tables() noexcept;

  // Call it before fork. Makes all lookups miss and returns a new region with a copy of the pins, which the daemon
  // must attach before the parent releases a pin that the child inherits.
  FileDescriptor prepare_fork();
  void resume_in_parent() noexcept;
  // Replaces the region at the same address, so inherited Pin pointers stay valid, and populates the page tables.
  void resume_in_child(int region_descriptor);

  // Call it after the daemon has exited. Makes all lookups miss and unmaps the mirror file. Pinned values keep their
  // addresses, as private copies. Returns false, and keeps the arena mapped, while they exceed max_copied_bytes.
  bool release_mirror(size_t max_copied_bytes = size_t{64} << 20);
};

}  // namespace coblob::mirror
