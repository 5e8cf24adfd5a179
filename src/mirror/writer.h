// The daemon's side of the mirror.
#pragma once

#include <functional>
#include <memory>

#include "base/cache_store.h"
#include "coblob/result.h"
#include "mirror/config.h"
#include "mirror/statistics.h"
#include "platform/file_descriptor.h"

namespace coblob::mirror {

using WorkerId = uint64_t;

// Control thread only. Values from allocate_value may outlive the writer.
class MirrorWriter final : public CacheStore, public ValueAllocator {
 public:
  // Throws std::runtime_error if config is invalid or memory_bytes exceeds the available memory.
  // vm_clock_file is the VMClock device, if the machine has one.
  explicit MirrorWriter(const MirrorConfig& config, FileDescriptor vm_clock_file = {});
  ~MirrorWriter() override;

  MutableValue allocate_value(size_t size) override;

  // Call it before allocate_value for a value that can wait. Returns kOk if size more bytes keep the daemon within its
  // memory limit, kOutOfMemory if they can never fit beside the replicas, and otherwise kResourceExhausted. The
  // maintenance then evicts what it can, so call it again.
  Status make_room(size_t size);
  // The same for a memory file with a copy of a value, which reserve_copy then counts. Any thread may release it.
  Status make_room_for_copy(size_t size);
  [[nodiscard]] MemoryReservation reserve_copy(size_t size);
  // True if a value of size bytes cannot fit beside the replicas until views of replaced or evicted values close,
  // or their workers have copied them.
  bool is_blocked_by_views(size_t size) const;
  // True if the views of replaced or evicted values exceed the limit on views.
  bool has_excess_views() const;
  // True for about a second after make_room has returned kResourceExhausted.
  bool has_memory_shortage() const;

  std::optional<CacheEntry> find_entry(std::string_view key) override;
  void prefetch_entry(std::string_view key, PrefetchStep step) const override;
  // A value that is not in the arena is copied there. Workers miss on a large one until run_maintenance has done so.
  bool store_entry(std::string_view key, const CacheEntry& entry) override;
  void erase_entry(std::string_view key) override;
  Time get_earliest_expiry() const override;
  void erase_earliest_entry() override;
  void mark_shard_entries(ShardId shard) override;
  std::vector<KeyedEntry> take_marked_entries(ShardId shard, size_t limit) override;
  bool should_refill(std::string_view key) override;
  void extend_all_leases(Time deadline) override;
  void extend_shard_lease(ShardId shard, Time deadline) override;
  void shorten_leases(Time max_deadline) override;
  void cancel_leases() override;

  // Returns true, and cancels the leases, if the VMClock has signaled a disruption since the last call. Workers miss
  // from the disruption on. After true, extend no lease that was requested before this call.
  bool detect_clock_disruption();
  // True if one of those disruptions may have been the restore of a snapshot.
  bool may_be_rolled_back() const;

  // Does about a millisecond at most of reclamation, eviction and compaction, and wakes the workers that wait for
  // a change. Call it once per iteration of the event loop, between events. Returns true if the loop should call it
  // again without blocking. It needs no timer.
  bool run_maintenance(Time now);

  // While it is paused, no value moves, so another thread may read values without an AddressLock.
  void set_compaction_paused(bool is_paused);

  // run_maintenance then counts the result of read_bytes against MirrorConfig::memory_bytes.
  void set_private_memory_source(std::function<uint64_t()> read_bytes);
  // Sets the part of that result which views of earlier daemons keep. It lowers the limit on new views.
  void set_inherited_bytes(uint64_t byte_count);
  // read_bytes returns the size of the committed blobs, for make_room.
  void set_replica_size_source(std::function<uint64_t()> read_bytes);
  // Returns how many more bytes of replicas fit beside a large heap or views above their limit, or UINT64_MAX if only
  // their budget limits them.
  uint64_t get_replica_growth_limit() const;
  // listener is called the first time that each worker exceeds the pin budget or the PinLimit. It must not call this
  // MirrorWriter.
  void set_pin_refusal_listener(std::function<void(int process_id, uint64_t byte_count)> listener);

  void publish_cluster_id(uint64_t cluster_id);
  // A read-only descriptor of the mirror file, for MirrorReader.
  int get_descriptor() const;
  // The file of the PinLedger, for MirrorReader.
  int get_ledger_descriptor() const;
  // The VMClock device, for MirrorReader, or -1.
  int get_vm_clock_descriptor() const;
  // When it has grown, workers should call MirrorReader::update_page_tables.
  uint64_t get_committed_bytes() const;

  // False if the workers take much memory, and no cached copy can be evicted for another one.
  bool has_room_for_worker() const;
  // Maps a file from create_worker_region; the caller may then close it. process_id is only for statistics.
  // Throws std::runtime_error if the file is not a worker region of this layout version.
  // report_change receives the hash of each changed key whose watch bit is set. It must not call this MirrorWriter.
  WorkerId attach_worker(int region_descriptor, int process_id, std::function<void(uint64_t)> report_change = {});
  // Drops the worker's pins. Call it only after the worker has hung up, or after close_for_workers.
  void detach_worker(WorkerId worker);
  // Call it before the daemon hangs up on workers that may still run, and store no entry afterwards. Lookups then miss,
  // and the pinned values keep their bytes for good. All other pages are freed with the writer and its last value.
  void close_for_workers();

  // Hands a non-null value, cached or not, to a worker by writing the pin that it reserved. Returns false if the value
  // is not in the arena, the worker exceeds the pin budget or pin_index is not reserved; send a copy instead.
  bool pin_value(WorkerId worker, uint32_t pin_index, const Value& value);
  // Locks the bytes of a complete, non-null value for such a copy. An overflowed value can move into the arena
  // meanwhile. Otherwise the copies that its misses cause would prevent the move that ends those misses.
  AddressLock lock_for_copy(const Value& value) const;
  // True if a quarter of the memory is free, so that further values can arrive without an eviction.
  bool has_unused_memory() const;

  // Takes time proportional to the number of workers. Above about 30,000 pins, their figures may be from an earlier
  // call.
  MirrorStatistics collect_statistics();

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace coblob::mirror
