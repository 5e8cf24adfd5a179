#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>

#include "mirror/layout.h"
#include "mirror/overlay_registry.h"
#include "mirror/pin_limit.h"
#include "mirror/statistics.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

// The daemon's side of the worker regions. Any contents of a region are harmless to the daemon and the other workers.
class WorkerRegistry {
 public:
  // Receives unvalidated slot indexes from one read log. Each stands for `weight` reads.
  using ReadVisitor = absl::FunctionRef<void(std::span<const uint32_t> slots, float weight)>;
  // Receives an unvalidated location of a pin, and returns whether it is retired.
  using PinVisitor = absl::FunctionRef<bool(Location location)>;

  WorkerRegistry(MirrorHeader& header, PinLimit pin_limit, std::function<uint64_t()> get_pin_budget)
      : header_(header), pin_limit_(std::move(pin_limit)), get_pin_budget_(std::move(get_pin_budget)) {}

  void set_refusal_listener(std::function<void(int process_id, uint64_t retained_bytes)> listener) {
    report_refusal_ = std::move(listener);
  }

  uint64_t attach_worker(int region_descriptor, int process_id, std::function<void(uint64_t)> report_change);
  // Returns how much memory the kernel may have charged to the daemon for the workers, apart from its heap.
  uint64_t get_charged_bytes() const { return charged_bytes_; }
  // Visits a sample of the worker's last reads.
  void detach_worker(uint64_t worker_id, ReadVisitor visit);
  // Returns the locations of all current pins, which every later scan visits, also once their workers are detached.
  const std::vector<Location>& retain_current_pins();

  // The PinLimit applies only while stored_bytes exceeds it. Returns true if that has changed, which needs a scan.
  bool set_stored_bytes(uint64_t stored_bytes);
  void set_pin_capacity(uint64_t byte_count, uint64_t max_value_size) {
    pin_limit_.set_capacity(byte_count, max_value_size);
  }
  int get_ledger_descriptor() const { return pin_limit_.get_ledger_descriptor(); }
  bool is_pin_limit_active() const { return is_pin_limit_active_; }
  bool has_many_claims() const { return is_pin_limit_active_ && pin_limit_.has_many_claims(); }
  // True if the figures of the last scan are too old to decide on a new pin of size bytes.
  bool needs_scan(uint64_t worker_id, uint64_t size) const;
  bool write_reserved_pin(uint64_t worker_id, uint32_t pin_index, Location location);
  // If a location has left the index before start_scan, and that scan does not visit it, no worker can use it again.
  void start_scan();
  // Scans about max_pin_count pins. Returns false when the scan is complete.
  bool continue_scan(size_t max_pin_count, PinVisitor visit);
  void apply_pin_budget(uint64_t retained_bytes);
  OverlayRegistry& get_overlays() { return overlays_; }
  // Only a hint, from the last scan.
  bool is_pinned(Location location) const;

  // Visits the reads since the last call, or a bounded sample of them.
  void drain_read_logs(ReadVisitor visit);
  // With many workers, it wakes and reports nothing before flush_changes, which visits each worker only once.
  void notify_change(uint64_t key_hash);
  // Returns true if report_change has been called since the last call.
  bool flush_changes();

  // The figures of pins are from the last scan.
  void collect_statistics(MirrorStatistics& statistics) const;

 private:
  struct PinTotals {
    absl::flat_hash_set<Location> locations;
    absl::flat_hash_set<Location> overlay_candidates;  // Those that are retained and have pages for an overlay.
    uint64_t pin_count = 0;
    uint64_t pinned_bytes = 0;
    uint64_t retained_bytes = 0;
    uint64_t view_bytes = 0;     // Unlike pinned_bytes, it counts each pin of a value.
    uint64_t written_bytes = 0;  // Of the pins that the daemon has written since the scan.
  };

  struct Worker {
    Mapping mapping;
    int process_id = 0;
    std::function<void(uint64_t)> report_change;
    bool is_pin_refused = false;
    bool was_pin_refused = false;
    uint64_t charged_bytes = 0;
    PinTotals pins;
    OverlayRegistry::WorkerRecords overlay_records;
    std::array<uint64_t, kMaxReadLogCount> drained_read_counts{};

    WorkerRegion& get_region() const { return *reinterpret_cast<WorkerRegion*>(mapping.data()); }
  };

  struct Backlog {
    const ReadLog* log;
    uint64_t end;
    uint64_t read_count;
  };

  void update_charged_bytes(Worker& worker);
  void report_first_refusal(Worker& worker, uint64_t byte_count) const;
  void scan_pin(Location location, bool is_transient, PinVisitor visit);
  void publish_pin_limit(const Worker& worker) const;
  void publish_pin_restriction(const Worker& worker) const;
  uint32_t get_first_claim_size() const { return is_pin_limit_active_ ? pin_limit_.get_first_claim_size() : 0; }
  void deliver_changes();
  static void take_backlogs(Worker& worker, std::vector<Backlog>& backlogs);
  static void visit_backlogs(std::span<const Backlog> backlogs, uint64_t max_sample_count, ReadVisitor visit);

  MirrorHeader& header_;
  PinLimit pin_limit_;
  OverlayRegistry overlays_;
  bool is_pin_limit_active_ = false;
  std::function<uint64_t()> get_pin_budget_;
  std::function<void(int, uint64_t)> report_refusal_;
  std::map<uint64_t, Worker> workers_;
  std::vector<Location> retained_locations_;
  uint64_t next_worker_id_ = 1;
  uint64_t charged_bytes_ = 0;  // Of workers_.
  uint64_t detached_hit_count_ = 0;
  uint64_t private_copy_count_ = 0;           // Of misses, and of the hits of detached workers.
  std::vector<uint64_t> changed_key_hashes_;  // Not delivered yet.
  bool has_reported_change_ = false;

  // Where the scan continues, and what it has found in that worker so far.
  uint64_t scanned_worker_id_ = 0;
  uint32_t scanned_pin_index_ = 0;
  PinTotals scanned_pins_;
};

}  // namespace coblob::mirror
