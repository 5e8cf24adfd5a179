#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "protocol/common/node_set.h"
#include "protocol/policies/eviction_plan.h"

namespace coblob::protocol {

// The coordinator's account of one policy: what each shard uses, and what each owner may still admit. The use, the
// reservations and the credits together stay within the quota.
class QuotaLedger {
 public:
  QuotaLedger(uint64_t quota_bytes, uint32_t shard_count) : quota_bytes_(quota_bytes), shards_(shard_count) {}

  // The usage of a shard stays until an owner replaces it, so a failover does not make the policy look empty.
  void record_shard(const ReportedShard& shard, const ShardUsage& usage, Time now);
  // Ends the credit of node.
  void record_node(NodeId node, const PolicyReport& report, Time now);
  void remove_node(NodeId node);
  // Returns the credit of node, which has just reported. Older demands are served first. Beyond its demand, a node
  // gets its part of half the free room.
  uint64_t grant_credit(NodeId node, size_t owner_count);
  // Returns the nodes whose credit is needed for a demand or is no longer covered, each once for a grant.
  NodeSet take_recalled_nodes();
  std::vector<EvictionTarget> plan_evictions(absl::FunctionRef<bool(ShardId)> can_evict_from, Time now) const;

  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_evictable_bytes() const { return evictable_bytes_; }

 private:
  struct ShardRow {
    uint64_t used_bytes = 0;
    Version commit_version = 0;
    EvictableBlobs evictable;
    Time report_time;
  };

  struct NodeRow {
    uint64_t reserved_bytes = 0;
    uint64_t credit_bytes = 0;
  };

  struct Demand {
    uint64_t missing_bytes = 0;  // Beyond the credit.
    Time start_time;
  };

  uint64_t get_free_bytes() const { return quota_bytes_ - std::min(quota_bytes_, used_bytes_ + reserved_bytes_); }

  uint64_t quota_bytes_;  // 0 means unlimited.
  std::vector<ShardRow> shards_;
  std::map<NodeId, NodeRow> nodes_;
  std::map<NodeId, Demand> demands_;
  NodeSet unrecalled_nodes_;  // Of those with credit.
  uint64_t used_bytes_ = 0;
  uint64_t evictable_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t credit_bytes_ = 0;
};

}  // namespace coblob::protocol
