#include "mirror/writer.h"

#include "mirror/cache.h"
#include "mirror/compactor.h"
#include "mirror/lease_table.h"
#include "platform/clock.h"

namespace coblob::mirror {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriodicWorkInterval = 50ms;
// Each check takes the ledger's cache line from the workers that claim.
constexpr Duration kClaimCheckInterval = 2ms;
// Sizes that are no longer written must not fill the extent cache.
constexpr uint64_t kPeriodsPerExtentFlush = 32;
constexpr Duration kMaxMaintenanceTime = 500us;
constexpr int kMaxReclamationStepsForStatistics = 3;
constexpr int kMaxImmediateScanSteps = 3;
constexpr int kScanIntervalPerScanTime = 4;

}  // namespace

struct MirrorWriter::Components {
  Components(const MirrorConfig& config, FileDescriptor vm_clock_file)
      : max_view_bytes(config.pin_bytes + config.cache_bytes),
        max_inheritable_bytes(get_max_inherited_bytes(config.memory_bytes, config.replica_bytes)),
        min_worker_bytes(config.cache_bytes / 4 + kProcessOverheadBytes / 8),
        file(std::make_shared<MirrorFile>(config)),
        leases(*file, std::move(vm_clock_file)),
        workers(file->get_header(), PinLimit(max_view_bytes, config.pin_bytes, file->get_size()),
                [this, config] { return get_pin_budget(config); }),
        reclaimer(*file, workers, config.poison_freed_values, [this](Extent extent) { free_extent(extent); }),
        arena(file, reclaimer),
        limiter(*file, arena, config.cache_bytes),
        cache(config, *file, arena, reclaimer, workers, limiter),
        compactor(
            arena, limiter, workers, [this](const Block& block) { cache.republish_block(block); },
            [this](const Block& block) { handle_refused_move(block); }) {}

  // Pins cannot be revoked. So they borrow no more than the eviction of all copies would free for replicas.
  uint64_t get_pin_budget(const MirrorConfig& config) const {
    const uint64_t free_bytes = std::min(arena.get_spare_bytes(), limiter.get_free_bytes());
    return config.pin_bytes + (free_bytes >= config.memory_bytes / 32 ? config.cache_bytes : 0);
  }

  // Updates the figures of the pins, unless there are so many that the maintenance must finish the scan.
  void scan_pins() {
    reclaimer.force_scan();
    const Time start_time = read_clock();
    if (start_time < next_immediate_scan_time) return;
    int step = 0;
    while (step < kMaxImmediateScanSteps && reclaimer.run_step(Reclaimer::kMaxCountPerStep)) ++step;
    if (step > 0) next_immediate_scan_time = start_time + (read_clock() - start_time) * kScanIntervalPerScanTime;
  }

  uint64_t get_replica_bytes() const { return read_replica_bytes ? read_replica_bytes() : 0; }

  void update_pin_limit() {
    const uint64_t max_size = arena.get_max_extent_size();
    uint64_t capacity = limiter.get_view_capacity(get_replica_bytes(), max_size);
    // The next daemon must be able to start beside the views of this one and of all earlier ones.
    if (inherited_bytes != 0)
      capacity = std::min(capacity, max_inheritable_bytes - std::min(max_inheritable_bytes, inherited_bytes));
    workers.set_pin_capacity(capacity, max_size);
    if (workers.set_stored_bytes(arena.get_occupied_bytes())) scan_pins();
  }

  Status make_room(size_t size, bool (MemoryLimiter::*make_room_now)(uint64_t)) {
    if ((limiter.*make_room_now)(size)) return Status::kOk;
    if (limiter.exceeds_capacity(size, get_replica_bytes())) return Status::kOutOfMemory;
    for (int step = 0; step < kMaxImmediateScanSteps && arena.reclaim_extents();) ++step;
    if ((limiter.*make_room_now)(size)) return Status::kOk;
    limiter.record_shortage(size, cache.get_charged_bytes());
    if (reclaimer.get_retained_memory_bytes() > limiter.get_view_capacity(get_replica_bytes(), size))
      request_overlays();
    return Status::kResourceExhausted;
  }

  // Each worker pays for its own overlay, so they are only for values that cannot fit otherwise.
  void request_overlays() {
    if (file->can_release_pages()) workers.get_overlays().request_overlays();
  }

  bool has_excess_views() const { return reclaimer.get_retained_memory_bytes() > max_view_bytes; }
  uint64_t get_available_bytes() const { return limiter.get_free_bytes() + cache.get_evictable_bytes(); }

  // No hit can read an overflowed block. One that only the cache keeps needs no second copy: the next miss fetches it
  // into a free extent.
  void handle_refused_move(const Block& block) {
    const size_t reference_count = cache.count_value_references(block);
    if (reference_count == 0) return;
    const bool has_extent =
        arena.get_free_extents().find_best_fit(get_extent_size(block.size()), file->get_size()).has_value();
    if (!has_extent) compactor.request_packing();
    if (reference_count > 1) return limiter.request_room(block.size(), cache.get_charged_bytes());
    if (has_extent) cache.evict_value(block);
  }

  void free_extent(Extent extent) {
    extent.offset < file->get_header().arena_offset ? cache.get_hot_zone().free_extent(extent)
                                                    : arena.recycle_extent(extent);
  }

  bool run_maintenance(Time now) {
    cache.finish_batch();
    update_pin_limit();
    if (now >= next_periodic_work_time) {
      next_periodic_work_time = now + kPeriodicWorkInterval;
      limiter.set_worker_bytes(workers.get_charged_bytes());
      limiter.run_periodic_work(now);
      const bool is_flush_due = ++period_count % kPeriodsPerExtentFlush == 0 || limiter.is_limit_exceeded();
      is_flush_due ? arena.flush_extent_cache() : arena.resume_extent_cache();
      cache.run_periodic_work(now);
      arena.collect_released_blocks();
      if (has_excess_views() && get_available_bytes() < file->get_size() / 8) request_overlays();
      reclaimer.request_periodic_scan(workers.is_pin_limit_active());
    }
    if (now >= next_claim_check_time) {
      next_claim_check_time = now + kClaimCheckInterval;
      if (workers.has_many_claims()) reclaimer.request_short_scan();
    }
    if (!run_maintenance_step(now)) return false;
    for (const Time deadline = read_clock() + kMaxMaintenanceTime; read_clock() < deadline;) {
      if (!run_maintenance_step(now)) return false;
    }
    return true;
  }

  bool run_compaction_step(Time now) {
    if (is_compaction_paused) return false;
    return compactor.run_step(now) ||
           ((limiter.needs_packing() || compactor.is_packing_requested()) && compactor.pack_next_block(now));
  }

  // Returns false if nothing is left to do at this time.
  bool run_maintenance_step(Time now) {
    const bool is_collecting = arena.collect_released_blocks();
    const bool is_trimming = limiter.continue_trim();
    return limiter.release_page() || cache.evict_entries() || run_compaction_step(now) ||
           cache.get_hot_zone().continue_large_copy() || is_collecting || is_trimming;
  }

  const uint64_t max_view_bytes;
  const uint64_t max_inheritable_bytes;
  const uint64_t min_worker_bytes;  // Workers may always take this much, so that large transfers do not refuse them.
  std::shared_ptr<MirrorFile> file;
  LeaseTable leases;
  WorkerRegistry workers;
  Reclaimer reclaimer;
  Arena arena;
  MemoryLimiter limiter;
  Cache cache;
  Compactor compactor;
  bool is_compaction_paused = false;
  std::function<uint64_t()> read_replica_bytes;
  Time next_periodic_work_time;
  Time next_claim_check_time;
  uint64_t period_count = 0;
  uint64_t inherited_bytes = 0;
  Time next_immediate_scan_time;
};

MirrorWriter::MirrorWriter(const MirrorConfig& config, FileDescriptor vm_clock_file)
    : components_(std::make_unique<Components>(config, std::move(vm_clock_file))) {}

MirrorWriter::~MirrorWriter() = default;

MutableValue MirrorWriter::allocate_value(size_t size) {
  if (size < kHugePageSize) return components_->arena.allocate_block(size);
  // Even a caller that cannot wait must not add its pages to free ones.
  components_->limiter.make_room(size);
  MutableValue value = components_->arena.allocate_block(size);
  components_->limiter.release_excess_pages();
  return value;
}

Status MirrorWriter::make_room(size_t size) { return components_->make_room(size, &MemoryLimiter::make_room); }

Status MirrorWriter::make_room_for_copy(size_t size) {
  return components_->make_room(size, &MemoryLimiter::make_room_for_copy);
}

MemoryReservation MirrorWriter::reserve_copy(size_t size) { return components_->limiter.reserve_copy(size); }

bool MirrorWriter::is_blocked_by_views(size_t size) const {
  return components_->limiter.exceeds_capacity(
      size, components_->get_replica_bytes() + components_->reclaimer.get_retained_memory_bytes());
}

bool MirrorWriter::has_excess_views() const { return components_->has_excess_views(); }

bool MirrorWriter::has_memory_shortage() const { return components_->limiter.has_shortage(); }

std::optional<CacheEntry> MirrorWriter::find_entry(std::string_view key) { return components_->cache.find_entry(key); }

void MirrorWriter::prefetch_entry(std::string_view key, PrefetchStep step) const {
  components_->cache.prefetch_entry(key, step);
}

bool MirrorWriter::store_entry(std::string_view key, const CacheEntry& entry) {
  return components_->cache.store_entry(key, entry);
}

void MirrorWriter::erase_entry(std::string_view key) { components_->cache.erase_entry(key); }

Time MirrorWriter::get_earliest_expiry() const { return components_->cache.get_earliest_expiry(); }

void MirrorWriter::erase_earliest_entry() { components_->cache.erase_earliest_entry(); }

void MirrorWriter::mark_shard_entries(ShardId shard) { components_->cache.mark_shard_entries(shard); }

std::vector<KeyedEntry> MirrorWriter::take_marked_entries(ShardId shard, size_t limit) {
  return components_->cache.take_marked_entries(shard, limit);
}

bool MirrorWriter::should_refill(std::string_view key) { return components_->cache.should_refill(key); }

void MirrorWriter::extend_all_leases(Time deadline) { components_->leases.extend_all_leases(deadline); }

void MirrorWriter::extend_shard_lease(ShardId shard, Time deadline) {
  components_->leases.extend_shard_lease(shard, deadline);
}

void MirrorWriter::shorten_leases(Time max_deadline) { components_->leases.shorten_leases(max_deadline); }

void MirrorWriter::cancel_leases() { components_->leases.cancel_leases(); }

bool MirrorWriter::detect_clock_disruption() { return components_->leases.detect_clock_disruption(); }

bool MirrorWriter::may_be_rolled_back() const { return components_->leases.may_be_rolled_back(); }

bool MirrorWriter::run_maintenance(Time now) {
  const bool has_more_work = components_->run_maintenance(now);
  return components_->workers.flush_changes() || has_more_work;
}

void MirrorWriter::set_compaction_paused(bool is_paused) { components_->is_compaction_paused = is_paused; }

void MirrorWriter::set_private_memory_source(std::function<uint64_t()> read_bytes) {
  components_->limiter.set_private_memory_source(std::move(read_bytes));
}

void MirrorWriter::set_inherited_bytes(uint64_t byte_count) { components_->inherited_bytes = byte_count; }

void MirrorWriter::set_replica_size_source(std::function<uint64_t()> read_bytes) {
  components_->read_replica_bytes = std::move(read_bytes);
}

uint64_t MirrorWriter::get_replica_growth_limit() const {
  const bool is_limited = components_->limiter.is_heap_large() || components_->has_excess_views();
  return is_limited ? components_->get_available_bytes() : UINT64_MAX;
}

void MirrorWriter::set_pin_refusal_listener(std::function<void(int, uint64_t)> listener) {
  components_->workers.set_refusal_listener(std::move(listener));
}

void MirrorWriter::publish_cluster_id(uint64_t cluster_id) {
  components_->file->get_header().cluster_id.store(cluster_id, std::memory_order_release);
}

int MirrorWriter::get_descriptor() const { return components_->file->get_descriptor(); }

int MirrorWriter::get_ledger_descriptor() const { return components_->workers.get_ledger_descriptor(); }

int MirrorWriter::get_vm_clock_descriptor() const { return components_->leases.get_vm_clock_descriptor(); }

uint64_t MirrorWriter::get_committed_bytes() const { return components_->file->get_committed_bytes(); }

bool MirrorWriter::has_room_for_worker() const {
  components_->limiter.set_worker_bytes(components_->workers.get_charged_bytes());
  return components_->workers.get_charged_bytes() < components_->min_worker_bytes ||
         components_->get_available_bytes() != 0;
}

WorkerId MirrorWriter::attach_worker(int region_descriptor, int process_id,
                                     std::function<void(uint64_t)> report_change) {
  return components_->workers.attach_worker(region_descriptor, process_id, std::move(report_change));
}

void MirrorWriter::detach_worker(WorkerId worker) {
  components_->workers.detach_worker(worker, std::bind_front(&Cache::record_reads, &components_->cache));
}

void MirrorWriter::close_for_workers() {
  cancel_leases();
  end_all_lookups(components_->file->get_header());
  components_->file->keep_only_pinned_pages(components_->workers.retain_current_pins());
}

bool MirrorWriter::pin_value(WorkerId worker, uint32_t pin_index, const Value& value) {
  const std::shared_ptr<Block> block = components_->arena.find_block(value);
  if (!block || !block->is_resident()) return false;
  components_->update_pin_limit();
  if (components_->workers.needs_scan(worker, block->size())) components_->scan_pins();
  return components_->workers.write_reserved_pin(worker, pin_index, block->get_location());
}

AddressLock MirrorWriter::lock_for_copy(const Value& value) const {
  const std::shared_ptr<Block> block = components_->arena.find_block(value);
  return AddressLock(block && !block->is_resident() ? block->get_private_storage() : value);
}

bool MirrorWriter::has_unused_memory() const {
  return std::min(components_->arena.get_spare_bytes(), components_->limiter.get_free_bytes()) >
         components_->file->get_size() / 4;
}

MirrorStatistics MirrorWriter::collect_statistics() {
  MirrorStatistics statistics;
  statistics.committed_bytes = get_committed_bytes();
  components_->limiter.set_worker_bytes(components_->workers.get_charged_bytes());
  statistics.private_bytes = components_->limiter.get_private_bytes();
  statistics.huge_page_bytes = std::min(components_->file->get_huge_page_bytes(), statistics.committed_bytes);
  components_->arena.collect_released_blocks();
  components_->reclaimer.force_scan();
  for (int step = 0; step < kMaxReclamationStepsForStatistics && components_->arena.collect_released_blocks();) ++step;
  components_->arena.collect_statistics(statistics);
  components_->cache.collect_statistics(statistics);
  components_->workers.collect_statistics(statistics);
  statistics.moved_bytes = components_->compactor.get_moved_bytes();
  return statistics;
}

}  // namespace coblob::mirror
