#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace coblob::mirror {

struct WorkerStatistics {
  int process_id = 0;
  uint64_t hit_count = 0;
  uint64_t pin_count = 0;
  uint64_t pinned_bytes = 0;
  uint64_t retained_bytes = 0;  // The pinned bytes that would otherwise be free. They count against the pin budget.
};

struct KeyStatistics {
  std::string key;
  double reads_per_second = 0;  // Estimated over the last few seconds.
};

struct MirrorStatistics {
  uint64_t hit_count = 0;  // Includes the workers that have detached.
  uint64_t entry_count = 0;
  uint64_t eviction_count = 0;
  uint64_t private_copy_count = 0;  // Reads that were copied because their worker exceeded the pin budget.

  uint64_t committed_bytes = 0;  // Shared memory in use or ready for use.
  uint64_t huge_page_bytes = 0;  // The part of committed_bytes in huge pages.
  uint64_t private_bytes = 0;    // All other memory that counts against the total.
  uint64_t index_bytes = 0;
  uint64_t value_bytes = 0;     // Referenced values in the arena: replicas, staged writes and cached copies.
  uint64_t hot_zone_bytes = 0;  // Further copies of the most-read values.
  uint64_t cache_bytes = 0;     // Charged to the cache budget.
  uint64_t retained_bytes = 0;  // Values that only pins keep. Charged to the pin budget.
  uint64_t overflow_bytes = 0;  // Values in private memory that wait for room in the arena.
  uint64_t moved_bytes = 0;     // Total copied by compaction and from private memory.

  std::vector<WorkerStatistics> workers;
  std::vector<KeyStatistics> most_read_keys;  // In descending order.
};

}  // namespace coblob::mirror
