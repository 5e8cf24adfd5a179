#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <unordered_map>

#include "protocol/common/node_times.h"
#include "protocol/common/write_wait.h"
#include "protocol/shards/quota_accounts.h"
#include "protocol/shards/shard_table.h"
#include "protocol/shards/stage_windows.h"
#include "protocol/shards/staged_values.h"

namespace coblob::protocol {

// Decides each write attempt that reaches this node: refuses it, or passes it to the shard's owner, and never both.
// A write waits here for the append windows of its backups, and for credit in its quota. A large value is first copied
// to the replicas and the sharers, so that its transfer does not block the log, and waits for the StageWindows instead.
class WriteAdmission {
 public:
  WriteAdmission(Context& context, Router& router, ShardTable& table, StagedValues& staged_values,
                 const LeaseGrantor& grantor)
      : context_(context), router_(router), table_(table), staged_values_(staged_values), grantor_(grantor) {}

  void handle_request(WriteRequest request);
  void handle_stage_reply(NodeId sender, const StageReply& reply);
  void handle_stage_acceptance(NodeId sender, const StageAcceptance& acceptance);
  // Orders the waiting writes that the windows now permit.
  void order_queued_writes();
  void run_timers();

  size_t get_queued_count() const { return queued_requests_.size() - quota_waits_.size(); }
  size_t get_staged_count() const { return stages_.size(); }
  size_t get_quota_wait_count() const { return quota_waits_.size(); }
  QuotaAccounts& get_quotas() { return quotas_; }
  // Calls visit with the key and the growth of each write that is admitted but not in a log yet.
  void visit_staged_writes(absl::FunctionRef<void(const std::string&, uint64_t)> visit) const;
  void visit_oldest_waits(WriteWaitVisitor visit) const;

 private:
  struct ReceivedAttempt {
    WriteRequest request;
    Time arrival_time;
    Time deadline;              // Later, its acknowledgement would probably miss the origin's deadline.
    uint64_t credit_bytes = 0;  // The growth that its quota has admitted.
    QuotaClaim claim{.arrival_time = arrival_time, .change_time = arrival_time};
    QuotaDecision quota_decision = QuotaDecision::kAdmit;  // The last one.

    bool awaits_quota() const {
      return quota_decision == QuotaDecision::kWait || quota_decision == QuotaDecision::kConfirm;
    }
  };

  // The large writes of one shard that wait for room to copy their values.
  struct StageQueue {
    std::multimap<Time, ReceivedAttempt> attempts;  // The oldest write is first. See queue_large_attempt.
    NodeId full_member = kNoNode;                   // Since full_time.
    Time full_time;
    bool has_overflowed = false;  // It has refused a write since then.
    Duration stage_duration{};    // Of the shard's last stage.

    NodeId get_limiting_node(NodeId owner) const { return full_member != kNoNode ? full_member : owner; }
  };

  struct TreeEdge {
    NodeId sharer;
    NodeId parent;
  };

  // Reserves memory at the members. For a large value it also copies the bytes.
  struct Stage {
    ReceivedAttempt attempt;
    std::vector<NodeId> members;  // In the order of the record.
    std::vector<NodeId> chain;    // In the order in which they pull the value.
    Time start_time;
    Time lag_time = kDistantFuture;  // From then on, the blocking member is slow compared to those before it.
    uint64_t reserved_bytes = 0;
    uint32_t blob_size = 0;  // Of the value that the write stores, which an incomplete member may lack.
    bool is_blob_evictable = false;
    NodeSet complete_members;
    NodeSet awaited_members;
    bool defers_evictions = false;  // Until no member can refuse the write.
    bool needs_evictions = false;
    NodeSet accepting_members;
    NodeTimes consent_times;  // Of the last answer of each member.
    NodeSet sharers;          // Those that preload the value.
    NodeSet awaited_sharers;
    std::vector<TreeEdge> tree;
    std::vector<NodeId> parents;           // The nodes from which a sharer's pull may start.
    uint64_t member_bytes_per_second = 0;  // Of the last member that has finished a pull.
    uint32_t send_count = 0;
    Time resend_time;
    Time sharer_deadline = kDistantFuture;  // Set once the members and nearly all sharers have the value.

    // Returns the first member of the chain that lacks the large value, or kNoNode.
    NodeId find_blocking_member() const;
  };

  // Returns the owner that can order request. Otherwise answers the request and returns an empty handle.
  OwnerHandle admit_request(const WriteRequest& request);
  void refuse_request(const WriteRequest& request, Status status, NodeId limiting_node = kNoNode,
                      bool is_limited_by_disks = false);
  bool is_evictable(const WriteRequest& request) const;
  // Decides on the growth of attempt beyond its credit_bytes.
  QuotaDecision check_quota(const ShardOwner& owner, ReceivedAttempt& attempt);
  void start_attempt(ShardOwner& owner, ReceivedAttempt attempt);
  // Counts attempt as waiting. Refuses it and returns false if too many bytes wait.
  bool record_wait(const ReceivedAttempt& attempt);
  // Ends the wait, and returns the owner like admit_request. Also refuses an attempt after its deadline.
  OwnerHandle end_wait(const ReceivedAttempt& attempt);
  void decide_quota_waits();
  void queue_attempt(ReceivedAttempt attempt);
  // Returns false if the first write of queue must keep waiting.
  bool decide_first_attempt(std::deque<ReceivedAttempt>& queue);
  void decide_attempt(ReceivedAttempt attempt);
  void refuse_late_attempts(std::deque<ReceivedAttempt>& queue);
  void queue_large_attempt(ReceivedAttempt attempt);
  StageWindows make_stage_windows() const;
  // Starts the stage of the oldest large write that has room.
  void start_next_stage();
  // Refuses the writes of queue that its shard cannot take, or not in time.
  void refuse_large_attempts(ShardId shard, StageQueue& queue);
  // Requires that no further stage can start, because each window has room for a moment when a stage ends.
  void record_full_members(const StageWindows& windows);
  void record_stage_waits();
  void shorten_sharer_waits();
  void order_or_stage(ShardOwner& owner, ReceivedAttempt attempt);
  void start_stage(ShardOwner& owner, ReceivedAttempt attempt);
  bool needs_preloads(const Stage& stage) const;
  void add_new_sharers(const ShardOwner& owner, Stage& stage);
  void send_preload_requests(const Stage& stage, size_t first_index);
  void send_stage_requests(ValueId id, Stage& stage);
  // True if the write may fit on the member that refused it. That member may have added reserved_bytes to a larger
  // value of the key than the one from which they were computed: it may lack a delete, or have a later put.
  bool may_fit_with_key_counted_once(const Stage& stage, const StageReply& reply);
  // Returns true if the write can be ordered.
  bool update_readiness(Stage& stage);
  // Asks the members for more memory, and returns true, if the key has shrunk since they reserved some for the write.
  bool raise_reservation(ValueId id, Stage& stage);
  // Orders a stage that is ready, unless its key has shrunk and its quota or the members lack room for the difference.
  void complete_stage(ValueId id, Stage& stage);
  void check_stage(ValueId id, Stage& stage);
  void finish_stage(ValueId id, Status status, NodeId limiting_node = kNoNode);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  StagedValues& staged_values_;
  const LeaseGrantor& grantor_;
  std::unordered_map<NodeId, uint64_t> last_attempts_;
  std::map<ValueId, Stage> stages_;
  std::map<ShardId, std::deque<ReceivedAttempt>> queues_;
  std::deque<ShardId> queued_shards_;  // In the order of their turns.
  std::map<ShardId, StageQueue> stage_queues_;
  StageWindows::Limits stage_limits_;
  QuotaAccounts quotas_{context_};
  std::deque<ReceivedAttempt> quota_waits_;
  bool has_staged_quota_waits_ = false;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> queued_requests_;
  uint64_t queued_bytes_ = 0;
};

}  // namespace coblob::protocol
