#pragma once

#include <optional>

#include "bench/statistics.h"
#include "coblob/client.h"

namespace coblob::bench {

// The members of "counters" in the daemon's status that the report includes. One that a daemon lacks is 0.
inline constexpr std::array<std::string_view, 15> kDaemonCounterNames = {"messages_sent",
                                                                         "socket_writes",
                                                                         "message_bytes_sent",
                                                                         "lease_messages_sent",
                                                                         "invalidation_messages_sent",
                                                                         "invalidation_resends",
                                                                         "fetches",
                                                                         "refills",
                                                                         "writes_refused",
                                                                         "sharer_lease_expirations",
                                                                         "takeovers",
                                                                         "backup_replacements",
                                                                         "handovers",
                                                                         "backfill_bytes",
                                                                         "degradations"};

inline constexpr size_t kTrafficCounterCount = 8;  // The first ones, which are also reported as rates per node.

inline constexpr Nanoseconds kBatchDurationWindow = 10 * kSecond;

// The state of one daemon at one time.
struct DaemonSample {
  Nanoseconds time = 0;         // From the end of warm-up.
  bool is_node_healthy = true;  // Also under a slowdown, which may cover all nodes.
  int32_t pid = 0;
  Nanoseconds cpu_time = 0;
  uint64_t resident_bytes = 0;
  uint64_t private_bytes = 0;
  bool is_cache_only = false;  // It knows nothing of the replication.
  uint32_t under_replicated_shard_count = 0;
  uint32_t lost_shard_count = 0;
  Nanoseconds node_lease = 0;
  std::optional<Nanoseconds> max_batch_duration;  // Within kBatchDurationWindow, if the daemon reports it.
  Counters<kDaemonCounterNames.size()> counters;
};

// Sets all fields but time and is_node_healthy. Returns nullopt if the daemon does not answer within timeout.
std::optional<DaemonSample> sample_daemon(const Client& client, Nanoseconds timeout);

}  // namespace coblob::bench
