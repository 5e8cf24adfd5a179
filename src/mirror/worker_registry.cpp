#include "mirror/worker_registry.h"

#include <sys/mman.h>

#include <bitset>
#include <stdexcept>

#include "platform/futex.h"

namespace coblob::mirror {
namespace {

constexpr uint64_t kMaxSamplesPerDrain = 16'384;
constexpr uint64_t kMaxSamplesPerDetach = 16;
constexpr size_t kPinsPerWorker = 8;  // Scanning them takes about as long as the TLB miss of a worker's region.
constexpr size_t kMaxWorkersPerChange = 8;
constexpr size_t kMaxDelayedChangeCount = 256;
// The pages that attach_worker populates, their page tables, and the kernel's objects for the worker's sockets.
constexpr uint64_t kChargedBytesPerWorker = 56 << 10;

uint64_t count_hits(const WorkerRegion& region) {
  uint64_t hit_count = 0;
  for (uint32_t log = 0; log < region.get_thread_count(); ++log) hit_count += region.pin_lines[log].read_count;
  return hit_count;
}

}  // namespace

uint64_t WorkerRegistry::attach_worker(int region_descriptor, int process_id,
                                       std::function<void(uint64_t)> report_change) {
  const size_t size = get_sealed_file_size(region_descriptor);
  check_layout_version(region_descriptor, FileCreator::kWorker);
  if (size != sizeof(WorkerRegion)) {
    throw std::runtime_error("the worker region has " + std::to_string(size) + " bytes, expected " +
                             std::to_string(sizeof(WorkerRegion)));
  }
  Worker worker{Mapping::map_file(region_descriptor, size, Mapping::Access::kReadWrite), process_id,
                std::move(report_change)};
  // Otherwise one scan or drain could take these page faults for thousands of workers.
  populate_pages(&worker.get_region(), 1, MADV_POPULATE_READ);
  populate_pages(worker.get_region().read_logs.data(), sizeof(ReadLog), MADV_POPULATE_READ);
  populate_pages(&worker.get_region().thread_count, kFirstSparePin * sizeof(PinLine), MADV_POPULATE_READ);
  worker.is_pin_refused = is_pin_limit_active_ && pin_limit_.is_exceeded();
  publish_pin_restriction(worker);
  update_charged_bytes(worker);
  publish_pin_limit(workers_.emplace(next_worker_id_, std::move(worker)).first->second);
  return next_worker_id_++;
}

void WorkerRegistry::detach_worker(uint64_t worker_id, ReadVisitor visit) {
  const auto node = workers_.extract(worker_id);
  if (!node) return;
  charged_bytes_ -= node.mapped().charged_bytes;
  detached_hit_count_ += count_hits(node.mapped().get_region());
  private_copy_count_ += node.mapped().get_region().private_copy_count;
  std::vector<Backlog> backlogs;
  take_backlogs(node.mapped(), backlogs);
  visit_backlogs(backlogs, kMaxSamplesPerDetach, visit);
}

// The workers are visited in the order of their attachment, as in continue_scan.
const std::vector<Location>& WorkerRegistry::retain_current_pins() {
  absl::flat_hash_set<Location> locations(retained_locations_.begin(), retained_locations_.end());
  for (const auto& [id, worker] : workers_) {
    visit_pins(worker.get_region(), [&](uint32_t /*index*/, Location location, bool /*is_transient*/) {
      if (locations.insert(location).second) retained_locations_.push_back(location);
    });
  }
  return retained_locations_;
}

bool WorkerRegistry::set_stored_bytes(uint64_t stored_bytes) {
  const bool is_active = stored_bytes > pin_limit_.get_max_bytes();
  return std::exchange(is_pin_limit_active_, is_active) != is_active;
}

bool WorkerRegistry::needs_scan(uint64_t worker_id, uint64_t size) const {
  const auto worker = workers_.find(worker_id);
  return is_pin_limit_active_ && worker != workers_.end() &&
         (worker->second.pins.written_bytes + size > pin_limit_.get_share(workers_.size()) ||
          pin_limit_.is_claimed(size));
}

// The daemon reads these parts of a region, which allocates each page that the worker has not written.
void WorkerRegistry::update_charged_bytes(Worker& worker) {
  const WorkerRegion& region = worker.get_region();
  const uint64_t byte_count = kChargedBytesPerWorker + region.get_pin_count() * sizeof(PinLine) +
                              (region.waiter_count != 0 ? sizeof(region.bucket_waiter_counts) : 0) +
                              (region.has_watch_bits != 0 ? sizeof(region.watch_bits) : 0);
  if (byte_count > worker.charged_bytes) charged_bytes_ += byte_count - std::exchange(worker.charged_bytes, byte_count);
}

void WorkerRegistry::report_first_refusal(Worker& worker, uint64_t byte_count) const {
  if (!std::exchange(worker.was_pin_refused, true) && report_refusal_) report_refusal_(worker.process_id, byte_count);
}

// Each store would take a cache line from the worker, so an inactive limit is written only once.
void WorkerRegistry::publish_pin_limit(const Worker& worker) const {
  WorkerRegion& region = worker.get_region();
  if (is_pin_limit_active_) {
    // A worker counts only under a limit.
    if (region.max_pinned_bytes == 0) region.estimated_pinned_bytes = UINT64_MAX / 2;
    region.oversize_threshold_bytes = pin_limit_.get_oversize_threshold(worker.pins.pinned_bytes);
    region.granted_bytes = pin_limit_.get_worker_grant(worker.pins.pinned_bytes, workers_.size());
    region.max_pinned_bytes = pin_limit_.get_worker_limit(worker.pins.pinned_bytes, workers_.size());
  } else if (region.max_pinned_bytes != 0) {
    region.max_pinned_bytes = 0;
  }
}

void WorkerRegistry::publish_pin_restriction(const Worker& worker) const {
  WorkerRegion& region = worker.get_region();
  const uint32_t claim_size = region.supports_first_view_claims != 0 ? get_first_claim_size() : 0;
  region.pin_restriction = worker.is_pin_refused ? kAllPinsRefused : claim_size;
}

bool WorkerRegistry::write_reserved_pin(uint64_t worker_id, uint32_t pin_index, Location location) {
  const auto worker = workers_.find(worker_id);
  if (worker == workers_.end() || pin_index >= kMaxPinCount) return false;
  PinTotals& pins = worker->second.pins;
  const bool exceeds_limit =
      is_pin_limit_active_ && !pin_limit_.has_room(location, pins.view_bytes + pins.written_bytes, workers_.size());
  if (exceeds_limit) report_first_refusal(worker->second, pins.pinned_bytes);
  if (worker->second.is_pin_refused || exceeds_limit) {
    ++private_copy_count_;
    return false;
  }
  if (is_pin_limit_active_) {
    pin_limit_.record_new_pin(location);
    pins.written_bytes += get_size(location);
    worker->second.get_region().estimated_pinned_bytes += get_size(location);
  }
  Location expected = kEmptyLocation;
  return worker->second.get_region().pin_lines[pin_index].pin.compare_exchange_strong(expected, location);
}

void WorkerRegistry::start_scan() {
  // Orders the index updates before the scan. It pairs with the pin in MirrorLookup::attempt_lookup.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  scanned_worker_id_ = 0;
  pin_limit_.start_scan();
  overlays_.start_scan();
}

void WorkerRegistry::scan_pin(Location location, bool is_transient, PinVisitor visit) {
  // The PinLimit would admit any view of a value that it counts, so a transient pin only retains its value.
  if (!is_transient) {
    ++scanned_pins_.pin_count;
    scanned_pins_.view_bytes += get_size(location);
    if (!scanned_pins_.locations.insert(location).second) return;
    pin_limit_.record_scanned_pin(location);
    scanned_pins_.pinned_bytes += get_size(location);
  }
  if (!visit(location)) return;
  if (!is_transient) scanned_pins_.retained_bytes += get_size(location);
  if (get_offset(location) >= header_.arena_offset && get_overlay_pages(location).size != 0)
    scanned_pins_.overlay_candidates.insert(location);
}

// Workers are scanned in the order of their attachment, including those that attach meanwhile. So a pin that a parent
// releases after a fork is seen in the parent's region or in the child's.
bool WorkerRegistry::continue_scan(size_t max_pin_count, PinVisitor visit) {
  size_t scanned_count = 0;
  for (auto position = workers_.lower_bound(scanned_worker_id_); position != workers_.end(); ++position) {
    auto& [worker_id, worker] = *position;
    if (std::exchange(scanned_worker_id_, worker_id) != worker_id) {
      scanned_pin_index_ = 0;
      scanned_pins_.locations.clear();
      scanned_pins_.overlay_candidates.clear();
      scanned_pins_.written_bytes = 0;
      scanned_pins_.pin_count = scanned_pins_.pinned_bytes = scanned_pins_.retained_bytes = scanned_pins_.view_bytes =
          0;
    }
    if (scanned_count >= max_pin_count) return true;
    const uint32_t end_index =
        std::min<uint64_t>(std::max(scanned_pin_index_, kFirstSparePin) + max_pin_count - scanned_count, kMaxPinCount);
    const auto visit_pin = [&](uint32_t /*index*/, Location location, bool is_transient) {
      scan_pin(location, is_transient, visit);
    };
    WorkerRegion& region = worker.get_region();
    const uint32_t pin_count = region.get_pin_count();
    scanned_count += kPinsPerWorker + visit_pins(region, visit_pin, scanned_pin_index_, end_index);
    scanned_pin_index_ = end_index;
    if (end_index < pin_count) return true;
    std::swap(worker.pins, scanned_pins_);
    if (overlays_.scan_worker(region, worker.overlay_records, worker.pins.overlay_candidates, visit) &&
        worker.report_change) {
      worker.report_change(0);  // A change notice is only a hint, so it can wake the worker's background thread.
      has_reported_change_ = true;
    }
  }
  for (const Location location : retained_locations_) visit(location);
  overlays_.finish_scan();
  pin_limit_.finish_scan();
  if (is_pin_limit_active_) pin_limit_.publish_ledger();
  for (auto& [id, worker] : workers_) {
    publish_pin_limit(worker);
    if (is_pin_limit_active_ && worker.get_region().private_copy_count != 0)
      report_first_refusal(worker, worker.pins.pinned_bytes);
  }
  return false;
}

// Refuses the workers above an equal share of the budget. If the budget is exceeded, there is at least one.
void WorkerRegistry::apply_pin_budget(uint64_t retained_bytes) {
  const uint64_t pin_budget = get_pin_budget_();
  const bool is_exceeded = retained_bytes > pin_budget;
  const bool refuses_all = is_pin_limit_active_ && pin_limit_.is_exceeded();
  const bool has_restrictions = is_exceeded || refuses_all || get_first_claim_size() != 0;
  if (!has_restrictions && !header_.has_pin_restrictions) return;
  const uint64_t retaining_count = std::count_if(workers_.begin(), workers_.end(),
                                                 [](const auto& item) { return item.second.pins.retained_bytes != 0; });
  for (auto& [id, worker] : workers_) {
    const bool exceeds_share = is_exceeded && worker.pins.retained_bytes * retaining_count > pin_budget;
    worker.is_pin_refused = exceeds_share || refuses_all;
    publish_pin_restriction(worker);
    if (exceeds_share) report_first_refusal(worker, worker.pins.retained_bytes);
  }
  header_.has_pin_restrictions = has_restrictions;
}

bool WorkerRegistry::is_pinned(Location location) const {
  return std::any_of(workers_.begin(), workers_.end(),
                     [location](const auto& item) { return item.second.pins.locations.contains(location); });
}

void WorkerRegistry::drain_read_logs(ReadVisitor visit) {
  std::vector<Backlog> backlogs;
  for (auto& [id, worker] : workers_) {
    take_backlogs(worker, backlogs);
    update_charged_bytes(worker);
  }
  visit_backlogs(backlogs, kMaxSamplesPerDrain, visit);
}

void WorkerRegistry::take_backlogs(Worker& worker, std::vector<Backlog>& backlogs) {
  const WorkerRegion& region = worker.get_region();
  for (uint32_t log = 0; log < region.get_thread_count(); ++log) {
    const uint64_t end = region.pin_lines[log].read_count.load(std::memory_order_acquire);
    const uint64_t begin = std::exchange(worker.drained_read_counts[log], end);
    if (end > begin) backlogs.push_back({&region.read_logs[log], end, std::min<uint64_t>(end - begin, UINT32_MAX)});
  }
}

void WorkerRegistry::visit_backlogs(std::span<const Backlog> backlogs, uint64_t max_sample_count, ReadVisitor visit) {
  std::array<uint32_t, kReadLogLength> slots;
  for (const Backlog& backlog : backlogs) {
    const uint64_t sample_count = std::min({backlog.read_count, slots.size(), max_sample_count / backlogs.size() + 1});
    for (uint64_t index = 0; index < sample_count; ++index) {
      slots[index] = (*backlog.log)[(backlog.end - 1 - index) % kReadLogLength].load(std::memory_order_relaxed);
    }
    visit({slots.data(), sample_count}, static_cast<float>(backlog.read_count) / sample_count);
  }
}

void WorkerRegistry::notify_change(uint64_t key_hash) {
  ++header_
        .change_counts[key_hash % kChangeBucketCount];  // Sequentially consistent; see MirrorReader::wait_for_change.
  changed_key_hashes_.push_back(key_hash);
  if (workers_.size() <= kMaxWorkersPerChange || changed_key_hashes_.size() >= kMaxDelayedChangeCount)
    deliver_changes();
}

bool WorkerRegistry::flush_changes() {
  if (!changed_key_hashes_.empty()) deliver_changes();
  return std::exchange(has_reported_change_, false);
}

void WorkerRegistry::deliver_changes() {
  std::bitset<kChangeBucketCount> has_waiter;
  for (const auto& [id, worker] : workers_) {
    const WorkerRegion& region = worker.get_region();
    const bool is_waiting = region.waiter_count != 0;
    const bool is_watching = region.has_watch_bits != 0 && worker.report_change;
    if (!is_waiting && !is_watching) continue;
    for (const uint64_t key_hash : changed_key_hashes_) {
      const size_t bucket = key_hash % kChangeBucketCount;
      if (is_waiting && region.bucket_waiter_counts[bucket] != 0) has_waiter[bucket] = true;
      const uint32_t bit = get_watch_bit(key_hash);
      if (!is_watching || ((region.watch_bits[bit / 64] >> (bit % 64)) & 1) == 0) continue;
      worker.report_change(key_hash);
      has_reported_change_ = true;
    }
  }
  for (const uint64_t key_hash : changed_key_hashes_) {
    const size_t bucket = key_hash % kChangeBucketCount;
    if (has_waiter[bucket]) wake_futex_waiters(header_.change_counts[bucket]);
    has_waiter[bucket] = false;
  }
  changed_key_hashes_.clear();
}

void WorkerRegistry::collect_statistics(MirrorStatistics& statistics) const {
  statistics.hit_count = detached_hit_count_;
  statistics.private_copy_count = private_copy_count_;
  for (const auto& [id, worker] : workers_) {
    statistics.private_copy_count += worker.get_region().private_copy_count;
    statistics.workers.push_back({.process_id = worker.process_id,
                                  .hit_count = count_hits(worker.get_region()),
                                  .pin_count = worker.pins.pin_count,
                                  .pinned_bytes = worker.pins.pinned_bytes,
                                  .retained_bytes = worker.pins.retained_bytes});
    statistics.hit_count += statistics.workers.back().hit_count;
  }
}

}  // namespace coblob::mirror
