#include "mirror/reader.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "mirror/reader_addresses.h"
#include "platform/futex.h"
#include "platform/system_error.h"

namespace coblob::mirror {
namespace {

constexpr uint32_t kInitialPinCount = kFirstSparePin + 2;
constexpr uint32_t kPopulatedPinCount = 2 * kFirstSparePin;
constexpr uint32_t kSequentialPinProbeCount = 4;
constexpr uint32_t kPinProbeCount = 64;
constexpr uint32_t kPinProbeStride = 40'507;  // A prime, so the probes are distinct and leave runs of occupied pins.

// About 10 microseconds. A daemon that is stopped or dead in the middle of an update costs each lookup that much.
constexpr int kMaxAttemptCount = 256;

}  // namespace

__thread ThreadState thread_state;

Mapping map_worker_region(int descriptor) {
  return Mapping::map_file(descriptor, sizeof(WorkerRegion), Mapping::Access::kReadWrite);
}

FileDescriptor create_worker_region() {
  FileDescriptor file = create_memory_file("coblob-worker", sizeof(WorkerRegion));
  const Mapping mapping = map_worker_region(file.get());
  auto& region = *reinterpret_cast<WorkerRegion*>(mapping.data());
  region.layout_version = kLayoutVersion;
  region.pin_count = kInitialPinCount;
  region.supports_first_view_claims = 1;
  return file;
}

MirrorReader::MirrorReader(int mirror_descriptor, int region_descriptor, int ledger_descriptor, Duration clock_offset,
                           int vm_clock_descriptor) {
  clock_offset_ = clock_offset;
  boot_clock_offset_ = clock_offset - get_clock_origin();
  check_layout_version(mirror_descriptor, FileCreator::kDaemon);
  check_layout_version(region_descriptor, FileCreator::kWorker);
  const size_t mirror_size = get_sealed_file_size(mirror_descriptor);
  const ReaderAddresses addresses = choose_reader_addresses(read_address_space(), mirror_size);
  mirror_mapping_ = Mapping::map_file_at(addresses.mirror, mirror_descriptor, mirror_size, Mapping::Access::kReadOnly);
  retained_pages_.emplace(mirror_mapping_);
  region_mapping_ =
      Mapping::map_file_at(addresses.region, region_descriptor, sizeof(WorkerRegion), Mapping::Access::kReadWrite);
  ledger_mapping_ = Mapping::map_file(ledger_descriptor, sizeof(PinLedger), Mapping::Access::kReadWrite);
  header_ = reinterpret_cast<const MirrorHeader*>(mirror_mapping_.data());
  slots_ = reinterpret_cast<const IndexSlot*>(mirror_mapping_.data() + header_->index_offset);
  region_ = reinterpret_cast<WorkerRegion*>(region_mapping_.data());
  bucket_count_ = header_->bucket_count.load();
  shard_count_ = header_->shard_count;
  if (header_->has_vm_clock) {
    if (vm_clock_descriptor < 0) {
      throw std::system_error(EMFILE, std::generic_category(), std::string("cannot receive ") + kVmClockPath);
    }
    vm_clock_mapping_ = map_vm_clock(vm_clock_descriptor);
    vm_clock_ = reinterpret_cast<const VmClockPage*>(vm_clock_mapping_.data());
  }
  populate_region();
}

uint32_t MirrorReader::register_thread() noexcept {
  static std::atomic<uint32_t> process_thread_count{0};
  if (thread_state.number == 0) thread_state.number = process_thread_count++ % kMaxReadLogCount + 1;
  // The region's count comes first: a thread that sees this object's count uses its pin at once.
  for (std::atomic<uint32_t>* thread_count : {&region_->thread_count, &thread_count_}) {
    uint32_t count = thread_count->load();
    while (count < thread_state.number && !thread_count->compare_exchange_weak(count, thread_state.number)) {
    }
  }
  return thread_state.number - 1;
}

Pin* MirrorReader::acquire_spare_pin(Location location) noexcept {
  [[gnu::tls_model("initial-exec")]] static thread_local uint32_t cursor = get_thread_index();
  while (true) {
    uint32_t pin_count = region_->pin_count.load();
    for (uint32_t probe = 0; probe < std::min(kPinProbeCount, pin_count - kFirstSparePin); ++probe) {
      cursor %= pin_count - kFirstSparePin;
      Pin& pin = region_->pin_lines[kFirstSparePin + cursor].pin;
      if (pin.load(std::memory_order_relaxed) == Location::kNone && try_acquire_pin(pin, location)) return &pin;
      cursor += probe < kSequentialPinProbeCount ? 1 : kPinProbeStride;
    }
    if (pin_count >= kMaxPinCount) return nullptr;
    cursor = pin_count - kFirstSparePin;
    region_->pin_count.compare_exchange_strong(pin_count, std::min(2 * pin_count - kFirstSparePin, kMaxPinCount));
  }
}

bool MirrorReader::reserve_pinned_bytes(Location location) noexcept {
  const uint64_t size = get_size(location);
  const uint64_t max_bytes = region_->max_pinned_bytes.load(std::memory_order_acquire);
  if (max_bytes == 0 || size == 0) return true;
  const uint64_t granted_bytes = region_->granted_bytes.load(std::memory_order_relaxed);
  const uint64_t estimated_bytes = region_->estimated_pinned_bytes += size;
  if (estimated_bytes <= granted_bytes) return true;
  if (get_ledger().has_bit(PinLedger::find_bit(location, mirror_mapping_.size()))) return true;
  if (estimated_bytes <= std::min(max_bytes, max_uncounted_bytes_.load()) && claim_pinned_bytes(location, size))
    return true;
  if (bytes_until_recount_.fetch_sub(static_cast<int64_t>(size)) > static_cast<int64_t>(size)) return false;
  uint64_t pinned_bytes = 0;
  uint64_t pin_digest = 0;
  bool is_pinned = false;
  const uint32_t loaded_count =
      visit_pins(*region_, [&](uint32_t /*index*/, Location pinned_location, bool is_transient) {
        if (is_transient) return;
        pinned_bytes += get_size(pinned_location);
        pin_digest = (std::rotl(pin_digest, 29) ^ static_cast<uint64_t>(pinned_location)) * 0x9e3779b97f4a7c15;
        is_pinned |= pinned_location == location;
      });
  const uint64_t added_bytes = is_pinned ? 0 : size;
  if (pinned_bytes + added_bytes > granted_bytes)
    pinned_bytes = std::min(pinned_bytes, count_distinct_bytes(pin_digest));
  const uint64_t total_bytes = pinned_bytes + added_bytes;
  const bool has_room =
      is_pinned || total_bytes <= granted_bytes ||
      (total_bytes <= max_bytes ? claim_pinned_bytes(location, std::min(size, total_bytes - granted_bytes))
                                : pinned_bytes < region_->oversize_threshold_bytes);
  region_->estimated_pinned_bytes = has_room ? total_bytes : pinned_bytes;
  // A claim without a recount can be for views that have closed, which takes that much from the other workers.
  const uint64_t recount_cost = loaded_count * sizeof(PinLine);
  max_uncounted_bytes_ = total_bytes + total_bytes / 8 + recount_cost;
  // Near the limit, the copies must cost as much as a recount before the next one.
  const bool is_claim_refused = !has_room && total_bytes <= max_bytes;
  const uint64_t free_bytes = is_claim_refused ? 0 : max_bytes - std::min(max_bytes, pinned_bytes);
  bytes_until_recount_ = static_cast<int64_t>(recount_cost) - static_cast<int64_t>(free_bytes);
  return has_room;
}

bool MirrorReader::claim_pinned_bytes(Location location, uint64_t byte_count) noexcept {
  // A claim outlasts its view, so it omits the pages that the daemon can free with an overlay.
  if (get_offset(location) >= header_->arena_offset)
    byte_count = std::min(byte_count, get_size(location) - get_overlay_pages(location).size);
  const std::optional<uint64_t> bit = PinLedger::find_bit(location, mirror_mapping_.size());
  PinLedger& ledger = get_ledger();
  if (!ledger.claim_bytes(byte_count)) return ledger.has_bit(bit);
  ledger.set_bit(bit) ? region_->granted_bytes += byte_count : ledger.claimed_bytes -= byte_count;
  return true;
}

uint64_t MirrorReader::count_distinct_bytes(uint64_t pin_digest) noexcept try {
  if (const uint64_t byte_count = distinct_bytes_; byte_count + pin_digest == distinct_bytes_checksum_)
    return byte_count;
  std::vector<Location> locations;
  visit_pins(*region_, [&](uint32_t /*index*/, Location location, bool is_transient) {
    if (!is_transient && (locations.empty() || locations.back() != location)) locations.push_back(location);
  });
  std::ranges::sort(locations);
  locations.erase(std::unique(locations.begin(), locations.end()), locations.end());
  uint64_t byte_count = 0;
  for (const Location location : locations) byte_count += get_size(location);
  distinct_bytes_ = byte_count;
  distinct_bytes_checksum_ = byte_count + pin_digest;
  return byte_count;
} catch (const std::bad_alloc&) {
  return UINT64_MAX;
}

LookupResult MirrorReader::retry_lookup(HashedKey key, LookupOptions options, PinnedValue& value) noexcept {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (is_clock_disrupted()) continue;  // The hypervisor may be in the middle of an update that keeps the marker.
    const uint64_t bucket_count = header_->bucket_count.load(std::memory_order_acquire);
    if (bucket_count > bucket_count_.load(std::memory_order_relaxed)) bucket_count_ = bucket_count;
    const auto has_expired = [deadline = get_lease_deadline(key.hash)] { return read_clock() >= deadline; };
    const Attempt attempt = attempt_with_any_pin(key, options, has_expired, value);
    if (attempt < Attempt::kNotIndexed) return static_cast<LookupResult>(attempt);
    if (attempt == Attempt::kLeaseExpired) break;
    if (attempt == Attempt::kNeedsClaim) options.needs_claim = true;
    if (attempt == Attempt::kNotIndexed && header_->bucket_count.load() == bucket_count) break;
  }
  return LookupResult::kMiss;
}

[[gnu::noinline]] LookupResult MirrorReader::find_tracked_value(HashedKey key, LookupOptions options,
                                                                PinnedValue& value) noexcept {
  const LookupResult result = find_untracked_value(key, options, value);
  add_resident_bytes(get_home(key.hash), sizeof(IndexSlot));
  if (result == LookupResult::kFound) add_resident_bytes(value.data, value.size);
  if (key.text.size() <= kMaxInlineKeySize) return result;
  if (const ProbeResult probe = probe_index(get_home(key.hash), key); probe.slot != nullptr) {
    LongKeyReference reference{};
    std::memcpy(&reference, probe.slot->key.data(), sizeof(reference));
    std::atomic_thread_fence(std::memory_order_acquire);
    if (probe.slot->state.load() == probe.state) add_resident_bytes(get_address(reference.location), key.text.size());
  }
  return result;
}

void MirrorReader::add_resident_bytes(const void* address, size_t size) noexcept {
  const uint64_t offset = static_cast<const std::byte*>(address) - mirror_mapping_.data();
  if (resident_set_) resident_set_->add_range({offset, offset + size});
}

void MirrorReader::prefetch_values(std::span<const HashedKey> keys) const noexcept {
  for (const HashedKey& key : keys) {
    const IndexSlot* home = get_home(key.hash);
    __builtin_prefetch(home);
    __builtin_prefetch(home + 1);
  }
  for (const HashedKey& key : keys) {
    if (const IndexSlot* slot = probe_index(get_home(key.hash), key).slot) {
      __builtin_prefetch(mirror_mapping_.data() + get_offset(slot->location.load(std::memory_order_relaxed)));
    }
  }
}

std::optional<uint32_t> MirrorReader::reserve_pin() noexcept {
  const Pin* pin = acquire_spare_pin(kEmptyLocation);
  if (pin == nullptr) return std::nullopt;
  return reinterpret_cast<const PinLine*>(pin) - region_->pin_lines.data();
}

PinnedValue MirrorReader::get_pinned_value(uint32_t pin_index) noexcept {
  Pin& pin = region_->pin_lines[pin_index].pin;
  const Location location = pin.load(std::memory_order_acquire);
  add_resident_bytes(get_address(location), get_size(location));
  return {.data = mirror_mapping_.data() + get_offset(location), .size = get_size(location), .pin = &pin};
}

bool MirrorReader::has_pins() const noexcept {
  if (!can_track_views()) return false;
  bool is_found = false;
  visit_pins(*region_, [&](uint32_t /*index*/, Location /*location*/, bool /*is_transient*/) { is_found = true; });
  return is_found;
}

uint32_t MirrorReader::get_change_count(uint64_t key_hash) const noexcept {
  return header_->change_counts[key_hash % kChangeBucketCount].load(std::memory_order_acquire);
}

void MirrorReader::wait_for_change(uint64_t key_hash, uint32_t change_count, Duration timeout) noexcept {
  const size_t bucket = key_hash % kChangeBucketCount;
  // Sequentially consistent: either the daemon sees the waiter, or the kernel sees the daemon's new change count.
  ++region_->bucket_waiter_counts[bucket];
  ++region_->waiter_count;
  wait_on_futex(header_->change_counts[bucket], change_count, timeout);
  --region_->waiter_count;
  --region_->bucket_waiter_counts[bucket];
}

void MirrorReader::set_watch_bit(uint32_t bit, bool is_set) noexcept {
  if (region_->has_watch_bits == 0) region_->has_watch_bits = 1;
  const uint64_t mask = uint64_t{1} << (bit % 64);
  is_set ? region_->watch_bits[bit / 64] |= mask : region_->watch_bits[bit / 64] &= ~mask;
  // Either the daemon sees the bit, or the next lookup sees the change.
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

Time MirrorReader::get_lease_deadline(uint64_t key_hash) const noexcept {
  const auto* deadlines = reinterpret_cast<const SharedDeadline*>(mirror_mapping_.data() + kLeaseTableOffset);
  return Time(std::max(header_->common_lease_deadline.load(std::memory_order_acquire),
                       deadlines[get_shard_of_hash(key_hash, shard_count_)].load(std::memory_order_acquire)) -
              clock_offset_);
}

void MirrorReader::populate_region() noexcept {
  populate_pages(&region_->pin_lines, kPopulatedPinCount * sizeof(PinLine), MADV_POPULATE_WRITE);
  populate_pages(&region_->read_logs[get_thread_index()], sizeof(ReadLog), MADV_POPULATE_WRITE);
}

bool MirrorReader::run_overlay_step() noexcept {
  const auto lock = resident_set_ ? ResidentSet::suspend_unmapping() : std::unique_lock<std::mutex>();
  return overlays_.run_step(*region_, mirror_mapping_);
}

void MirrorReader::disable_prefaulting() {
  resident_set_.emplace(mirror_mapping_, *retained_pages_, *region_);
  layout_version_ = kNoInlineLookups;
}

void MirrorReader::update_page_tables() noexcept {
  if (resident_set_) return ResidentSet::unmap_excess_pages();
  for (size_t part = 0; part < kFilePartCount; ++part) {
    const uint64_t begin = std::max(header_->committed_ranges[part].begin, populated_ends_[part].load());
    const uint64_t end = header_->committed_ranges[part].end;
    if (begin >= end) continue;
    populate_pages(mirror_mapping_.data() + begin, end - begin, MADV_POPULATE_READ);
    populated_ends_[part] = end;
  }
}

}  // namespace coblob::mirror
