#pragma once

#include <map>

#include "base/key_hash.h"
#include "protocol/cache_node/cache_environment.h"
#include "protocol/common/config.h"
#include "protocol/runtime/node_status.h"

namespace coblob::protocol {

// A child reports an operation as failed this long after its timeout, so that the parent's outcome arrives first.
inline constexpr Duration kParentReplyMargin = 100ms;

// The state that all components of one CacheNode share.
struct CacheContext {
  uint64_t allocate_id() { return ++last_id; }
  ShardId get_shard(std::string_view key) const { return get_shard_of_hash(hash_key(key), config.cluster.shard_count); }
  Time get_deadline(Duration timeout) const { return now + std::clamp(timeout, Duration::zero(), Duration::max() / 4); }
  // Returns when an operation that has failed failure_count times before is sent again.
  Time get_retry_time(uint32_t failure_count) const {
    return now + kResponseTimeout / 32 * (1 << std::min(failure_count, 5U));
  }

  const NodeConfig config;
  CacheEnvironment& environment;
  Time now;  // Read after the current event was received.
  uint64_t last_id = 0;
  uint64_t cluster_id = 0;   // Of the first parent.
  HistoryId history_id = 0;  // Of the last HistoryNotice.
  NodeCounters counters;
  std::map<NodeId, std::string> node_names;
};

}  // namespace coblob::protocol
