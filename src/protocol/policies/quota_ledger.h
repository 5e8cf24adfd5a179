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
  QuotaLedger(uint64_t quota_bytes, uint32_t shard_count)
      : quota_bytes_(quota_bytes), shards_(shard_count), unheard_shard_count_(shard_count) {}

  // policy is part of report. is_owner says whether the sender can be the current owner of a shard. The usage of a
  // shard stays until an owner replaces it, so a failover does not make the policy look empty.
  void record_report(NodeId node, const UsageReport& report, const PolicyReport& policy,
                     absl::FunctionRef<bool(const ReportedShard&)> is_owner, Time now);
  // The credit of node stays taken until its shards have been reported again.
  void remove_node(NodeId node);
  // True if each shard has been reported, or has no owner that could report it.
  bool is_complete(absl::FunctionRef<bool(ShardId)> is_available) const;
  // Returns the credit of node, which has just reported. Older demands are served first. Beyond its demand, a node
  // gets its part of half the free room. While lacks_shards, it only keeps the credit that it has.
  uint64_t grant_credit(NodeId node, size_t owner_count);
  // Returns the nodes whose credit is needed for a demand or is no longer covered, each once for a grant.
  NodeSet take_recalled_nodes();
  std::vector<EvictionTarget> plan_evictions(absl::FunctionRef<bool(ShardId)> can_evict_from, Time now) const;

  // Returns the unevictable bytes of the shards whose owners have reported after they got min_sequence.
  uint64_t count_confirmed_bytes(CoordinatorSequence min_sequence) const;
  bool lacks_shards() const { return unheard_shard_count_ != 0; }
  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_evictable_bytes() const { return evictable_bytes_; }

 private:
  struct ShardRow {
    uint64_t used_bytes = 0;
    Version commit_version = 0;
    EvictableBlobs evictable;
    Time report_time = kDistantPast;
    CoordinatorSequence sequence = 0;  // 0 unless its owner had all acknowledged writes.
    NodeId reporter = kNoNode;         // Unless that node has given up the shard or fallen silent.
    uint64_t report_id = 0;
    uint64_t hold_id = 0;  // Into holds_, or 0.

    bool is_heard() const { return report_time != kDistantPast; }
  };

  // What a former reporter may have added to some shards after its last report of them.
  struct Hold {
    uint64_t byte_count = 0;
    size_t shard_count = 0;
  };

  struct NodeRow {
    uint64_t reserved_bytes = 0;
    uint64_t credit_bytes = 0;  // The higher one of its earlier credit and the last grant, which may not arrive.
    size_t shard_count = 0;     // Of those that have it as their reporter.
  };

  struct Demand {
    uint64_t missing_bytes = 0;  // Beyond the credit.
    Time start_time;
    uint64_t required_room_bytes = 0;
  };

  void record_shard(NodeId node, const UsageReport& report, const ReportedShard& shard, const ShardUsage& usage,
                    Time now);
  // Creates a Hold for the shards that node has reported earlier, but not in report_id.
  void hold_omitted_shards(NodeId node, uint64_t report_id);
  void record_node(NodeId node, const PolicyReport& report, Time now);
  uint64_t get_room_bytes() const { return quota_bytes_ - std::min(quota_bytes_, used_bytes_ - evictable_bytes_); }
  uint64_t compute_free_bytes() const;

  uint64_t quota_bytes_;  // 0 means unlimited.
  std::vector<ShardRow> shards_;
  size_t unheard_shard_count_;
  std::map<uint64_t, Hold> holds_;
  uint64_t last_hold_id_ = 0;
  uint64_t held_bytes_ = 0;
  std::map<NodeId, NodeRow> nodes_;
  std::map<NodeId, Demand> demands_;
  NodeSet unrecalled_nodes_;  // Of those with credit.
  uint64_t used_bytes_ = 0;
  uint64_t evictable_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t credit_bytes_ = 0;
};

}  // namespace coblob::protocol
