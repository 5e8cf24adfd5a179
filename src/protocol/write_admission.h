#pragma once

#include "protocol/shard_table.h"
#include "protocol/staged_values.h"

namespace coblob::protocol {

// Decides each write attempt that reaches this node: refuses it, or passes it to the shard's owner, and never both.
// A large value is first copied to the replicas and the sharers, so that its transfer does not block the log.
class WriteAdmission {
 public:
  WriteAdmission(Context& context, Router& router, ShardTable& table, StagedValues& staged_values,
                 const LeaseGrantor& grantor)
      : context_(context), router_(router), table_(table), staged_values_(staged_values), grantor_(grantor) {}

  void handle_request(WriteRequest request);
  void handle_stage_reply(NodeId sender, const StageReply& reply);
  void run_timers();

 private:
  struct Stage {
    WriteRequest request;
    std::vector<NodeId> members;
    uint64_t reserved_bytes = 0;
    NodeSet awaited_members;
    NodeSet awaited_sharers;
    Time start_time;
    Time resend_time;
    Time sharer_deadline = kDistantFuture;  // Set once all members have the value.
  };

  // Returns the owner that can order request now. Otherwise answers the request and returns null.
  ShardOwner* admit_request(const WriteRequest& request);
  void refuse_request(const WriteRequest& request, Status status);
  void start_stage(ShardOwner& owner, WriteRequest request, uint64_t reserved_bytes);
  void send_stage_requests(Stage& stage);
  void finish_stage(ValueId id, Status status);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  StagedValues& staged_values_;
  const LeaseGrantor& grantor_;
  std::unordered_map<NodeId, uint64_t> last_attempts_;
  std::map<ValueId, Stage> stages_;
};

}  // namespace coblob::protocol
