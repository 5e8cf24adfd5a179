#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <vector>

#include "bench/statistics.h"

namespace coblob::bench {

struct Violations {
  static constexpr size_t kMaxExampleCount = 50;

  Counters<kViolationKindNames.size()> counts;
  std::vector<std::string> examples;

  void operator+=(const Violations& other);
};

// Compares what reads returned with the outcomes of the writes. Records may arrive in any order. All times are on one
// clock; the caller rounds the times of another machine's writes so that clock error cannot cause a false violation.
class Checker {
 public:
  struct BlobTraits {
    bool has_unique_tags = true;         // False for a value that is shorter than a tag.
    bool has_all_delete_records = true;  // False if the machine that deletes the blob was lost.
  };

  void add_write(const WriteRecord& record);
  void add_observation(const Observation& observation, uint32_t worker_index);
  // Returns how many violations were evident when their records arrived.
  uint64_t get_violation_count() const { return violations_.counts.get_total(); }
  // Runs the checks that need all records. Call it once.
  Violations finish_checks(const std::function<BlobTraits(BlobId)>& get_traits);

 private:
  struct VersionEntry {
    Version version = 0;
    uint64_t tag = 0;
    bool is_absent = false;
    bool is_read_back = false;
    uint32_t last_reader = 0;
    Nanoseconds last_read_start = kInfinitePast;
    Nanoseconds acknowledgement_time = kInfiniteFuture;
  };
  using VersionEntries = std::vector<VersionEntry>;  // In order of version.

  VersionEntry& insert_entry(BlobId blob, const VersionEntry& entry);
  void check_freshness(BlobId blob, const VersionEntries& entries);
  void check_absences(BlobId blob, const VersionEntries& entries);
  void check_tags(BlobId blob, const VersionEntries& entries);
  void add_violation(ViolationKind kind, BlobId blob, const VersionEntry& entry, std::string_view detail);

  absl::flat_hash_map<BlobId, VersionEntries> blobs_;
  absl::flat_hash_set<std::pair<BlobId, uint64_t>> failed_tags_;
  absl::flat_hash_set<BlobId> undecided_deletes_;
  Violations violations_;
};

}  // namespace coblob::bench
