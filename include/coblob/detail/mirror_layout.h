// Not part of the API. The memory that a daemon shares with its workers. docs/mirror.md describes the protocols on it.
//
// The mirror file, which only the daemon writes: MirrorHeader, the shard lease table, the hot zone, the index, the
// arena. One region file per worker, which both write and the daemon never trusts: WorkerRegion.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstddef>
#include <cstdint>

namespace coblob::mirror {

// Increment it with every change to this file that changes the meaning of a byte, and with every change to the
// fields or the protocol of MirrorLookup. Applications inline that code, and use it only while the versions are equal.
inline constexpr uint32_t kLayoutVersion = 4;

inline constexpr size_t kCacheLineSize = 64;
inline constexpr size_t kChangeBucketCount = 4096;
inline constexpr size_t kValueHintCount = 32'768;
inline constexpr size_t kMaxSmallValueSize = 128 << 10;  // A larger value lies far from the header.

// Uses other bits than get_home_slot, so that keys that collide in the index rarely share a hint.
constexpr size_t get_value_hint_index(uint64_t key_hash) { return (key_hash >> 32) % kValueHintCount; }

// The file offset and the size of a value in one word. The offset is a positive multiple of kCacheLineSize.
enum class Location : uint64_t { kNone = 0 };
inline constexpr int kLocationSizeBits = 29;
inline constexpr uint64_t kMaxFileSize = kCacheLineSize << (64 - kLocationSizeBits);

constexpr Location make_location(uint64_t offset, uint64_t size) {
  return Location{(offset / kCacheLineSize) << kLocationSizeBits | size};
}
constexpr uint64_t get_offset(Location location) {
  return (static_cast<uint64_t>(location) >> kLocationSizeBits) * kCacheLineSize;
}
constexpr uint64_t get_size(Location location) {
  return static_cast<uint64_t>(location) & ((uint64_t{1} << kLocationSizeBits) - 1);
}
// The bytes that a value occupies, with its padding.
constexpr uint64_t get_extent_size(uint64_t value_size) {
  return (std::max<uint64_t>(value_size, 1) + kCacheLineSize - 1) / kCacheLineSize * kCacheLineSize;
}
// Occupies a pin without protecting any bytes.
inline constexpr Location kEmptyLocation = make_location(kCacheLineSize, 0);

// The parts of the mirror file that grow. Each starts at a huge page. The first includes the header, and the
// last lies between the first and the second.
enum FilePart : uint8_t { kHotZonePart, kIndexPart, kArenaPart, kLargeTierPart, kFilePartCount };

// The pages from begin up to end exist.
struct CommittedRange {
  uint64_t begin;
  std::atomic<uint64_t> end;
};

struct MirrorHeader {
  uint32_t layout_version;
  uint32_t shard_count;
  std::atomic<uint64_t> bucket_count;
  std::atomic<std::chrono::nanoseconds> common_lease_deadline;  // A Time. Valid for all shards.
  // In CLOCK_BOOTTIME minus the daemon's clock origin. Comes before common_lease_deadline, and takes only one vDSO call
  // to check. Both clocks are positive, so a deadline of 0 has passed.
  std::atomic<std::chrono::nanoseconds> common_boot_deadline;
  // With has_vm_clock, the deadlines are valid only while this equals the marker of the VmClockPage.
  std::atomic<uint64_t> disruption_marker;
  bool has_vm_clock;
  std::atomic<bool> has_pin_restrictions;  // Set while the WorkerRegion::pin_restriction of any worker is.

  // A lookup does not read these two cache lines.
  alignas(kCacheLineSize) uint64_t index_offset;
  uint64_t arena_offset;
  std::array<CommittedRange, kFilePartCount> committed_ranges;
  std::atomic<uint64_t> cluster_id;  // 0 until the daemon knows it, which is before it reveals any version.
  // Futex words. Each counts the changes to the entries whose key hash selects it.
  alignas(kCacheLineSize) std::array<std::atomic<uint32_t>, kChangeBucketCount> change_counts;
  // The offset, in cache lines, of the value of the most-read key that selects each element. It is only prefetched,
  // so it may be wrong.
  std::array<std::atomic<uint32_t>, kValueHintCount> value_hints;
};
static_assert(sizeof(MirrorHeader) == 3 * kCacheLineSize + 4 * (kChangeBucketCount + kValueHintCount));
static_assert(std::atomic<std::chrono::nanoseconds>::is_always_lock_free);

// The lease table, one deadline per shard, follows the header.
inline constexpr size_t kLeaseTableOffset = sizeof(MirrorHeader);

// The fields of IndexSlot::state.
namespace slot_state {
inline constexpr uint64_t kKeySizeMask = 0x7ff;  // 0 if readers have no entry here.
inline constexpr uint64_t kAbsent = 1 << 11;
inline constexpr uint64_t kSettled = 1 << 12;
inline constexpr uint64_t kWriting = 1 << 13;
// The highest distance from this slot to an entry whose home slot it is.
inline constexpr int kProbeDistanceShift = 14;
inline constexpr uint64_t kMaxProbeDistance = 0xff;
inline constexpr uint64_t kSequenceIncrement = 1 << 22;

constexpr uint64_t get_probe_distance(uint64_t state) { return (state >> kProbeDistanceShift) & kMaxProbeDistance; }
}  // namespace slot_state

inline constexpr size_t kMaxInlineKeySize = 40;

// Takes the place of a key that is longer than kMaxInlineKeySize.
struct LongKeyReference {
  uint64_t key_hash;
  Location location;
};

// One entry in one cache line. The other fields are consistent if state is equal before and after they are read.
struct alignas(kCacheLineSize) IndexSlot {
  std::atomic<uint64_t> state;
  std::atomic<Location> location;
  std::atomic<uint64_t> version;
  std::array<char, kMaxInlineKeySize> key;
};
static_assert(sizeof(IndexSlot) == kCacheLineSize);

// Linear hashing: raising bucket_count by one changes the home slot of the keys of only one bucket.
constexpr uint64_t get_home_slot(uint64_t key_hash, uint64_t bucket_count) {
  const uint64_t mask = ~uint64_t{0} >> std::countl_zero((bucket_count - 1) | 1);
  const uint64_t slot = key_hash & mask;
  return slot < bucket_count ? slot : slot & (mask >> 1);
}

// A hazard pointer: the daemon does not reuse the bytes at the location that it holds. Location::kNone is free.
using Pin = std::atomic<Location>;

// A *transient* pin lasts only while its value is copied, so it is no view. It holds its location with a size that no
// value has. A value of one byte has no such size, and counts as a view.
inline constexpr uint64_t kTransientSizeOffset = (uint64_t{1} << (kLocationSizeBits - 1)) - 1;
constexpr Location make_transient_pin(Location location) {
  return get_size(location) > 1 ? Location{static_cast<uint64_t>(location) + kTransientSizeOffset} : location;
}

inline constexpr uint32_t kMaxPinCount = 65'536;
inline constexpr uint32_t kMaxReadLogCount = 64;
inline constexpr uint32_t kReadLogLength = 4096;
// Pins below this index belong to one thread each. A thread that holds its own pin takes a spare one.
inline constexpr uint32_t kFirstSparePin = kMaxReadLogCount;

// kLent: a forked child relies on this pin. kReleased: also, the owner's view has ended.
enum class LoanState : uint32_t { kNone, kLent, kReleased };

// The daemon sets kRequested, and may withdraw it. The worker sets the later states, and kNone once it maps the mirror
// file there again. In every state but kNone, the daemon does not reuse the value's extent.
enum class OverlayState : uint32_t { kNone, kRequested, kCopying, kMapped };

// A thread normally uses the pin and the read log of the same index, so it writes to one PinLine of its own.
struct alignas(kCacheLineSize) PinLine {
  Pin pin;
  std::atomic<uint64_t> read_count;  // The hits appended to the read log of this index.
  // The daemon uses neither of these.
  std::atomic<uint32_t> owner_generation;  // From a fork on, it identifies the process that may release the pin.
  std::atomic<LoanState> loan_state;
  // A request to map a private copy over the pages of a retained value. It is independent of this line's pin.
  std::atomic<Location> overlay_location;
  std::atomic<OverlayState> overlay_state;
};

// A ring of the index slots of the latest hits.
using ReadLog = std::array<std::atomic<uint32_t>, kReadLogLength>;

// A filter of the keys whose changes the daemon reports through the worker's socket.
inline constexpr uint32_t kWatchBitCount = 262'144;
constexpr uint32_t get_watch_bit(uint64_t key_hash) { return key_hash % kWatchBitCount; }

// As WorkerRegion::pin_restriction, it refuses all views: the worker exceeds the pin budget. A higher value is the size
// from which a thread's first view needs a claim, like its further ones.
inline constexpr uint32_t kAllPinsRefused = 1;

// The file is sparse: only the pins and read logs in use occupy memory.
struct WorkerRegion {
  uint32_t get_thread_count() const { return std::min(thread_count.load(), kMaxReadLogCount); }
  uint32_t get_pin_count() const { return std::min(pin_count.load(), kMaxPinCount); }

  uint32_t layout_version;
  std::atomic<uint32_t> waiter_count;           // The sum of bucket_waiter_counts.
  std::atomic<uint32_t> pin_restriction;        // Set by the daemon. See kAllPinsRefused.
  std::atomic<uint32_t> has_watch_bits;         // Set before the first bit, and never cleared.
  std::atomic<uint64_t> private_copy_count;     // The hits that were copied because their pin was refused.
  std::atomic<uint32_t> borrower_count;         // The forked processes that rely on the lent pins.
  std::atomic<uint32_t> overlay_request_count;  // The daemon increments it after each OverlayState::kRequested.
  // Set by the daemon, unless it is 0: a worker copies a value that would take its distinct pinned bytes above this.
  std::atomic<uint64_t> max_pinned_bytes;
  std::atomic<uint64_t> estimated_pinned_bytes;  // Both sides add new pins. Only a recount subtracts released ones.
  // Set with max_pinned_bytes: a worker that pins fewer bytes than this may pin one further value of any size.
  std::atomic<uint64_t> oversize_threshold_bytes;
  // Set with max_pinned_bytes: a worker claims its pinned bytes above this in the PinLedger, and adds them here.
  std::atomic<uint64_t> granted_bytes;
  alignas(kCacheLineSize) std::array<std::atomic<uint32_t>, kChangeBucketCount> bucket_waiter_counts;
  std::array<std::atomic<uint64_t>, kWatchBitCount / 64> watch_bits;
  std::array<ReadLog, kMaxReadLogCount> read_logs;
  // Neither count ever decreases. A worker raises them before it uses a further pin.
  std::atomic<uint32_t> thread_count;   // The read logs, and the pins up to kFirstSparePin, are unused from here on.
  std::atomic<uint32_t> pin_count;      // Pins from this index on are free.
  uint32_t supports_first_view_claims;  // Otherwise the worker takes any pin_restriction for kAllPinsRefused.
  std::array<PinLine, kMaxPinCount> pin_lines;
};
static_assert(sizeof(WorkerRegion) == kCacheLineSize * (2 + kMaxPinCount) + 4 * kChangeBucketCount +
                                          kWatchBitCount / 8 + sizeof(ReadLog) * kMaxReadLogCount);

}  // namespace coblob::mirror
