#pragma once

#include "protocol/cluster/placement.h"
#include "protocol/failover/record_planner.h"
#include "protocol/failover/record_proposer.h"
#include "protocol/shards/heartbeats.h"
#include "protocol/shards/log_recovery.h"

namespace coblob::protocol {

// Carries out the plans of record_planner.h: gets the consent of spares and proposes the records to etcd. Also answers
// the requests of other nodes for a spare.
class Reconfigurator {
 public:
  Reconfigurator(Context& context, Router& router, ShardTable& table, const Heartbeats& heartbeats,
                 RecordProposer& proposer, const LogRecovery& recovery, SpareMemory& spare_memory)
      : context_(context),
        router_(router),
        table_(table),
        heartbeats_(heartbeats),
        proposer_(proposer),
        recovery_(recovery),
        spare_memory_(spare_memory) {}

  void handle_spare_request(NodeId sender, const SpareRequest& request);
  void handle_spare_reply(NodeId sender, const SpareReply& reply);
  void handle_shortage(NodeId sender, const MemoryShortage& shortage);
  void handle_move(const MoveProposal& move);
  void start_drain() { is_draining_ = true; }
  // False while a proposal for the shard is in flight or has just failed, and while etcd cannot be trusted.
  bool can_propose(ShardId id) const { return !next_proposal_times_.contains(id); }
  void propose_record(ShardId id, ShardRecord record, uint64_t* success_counter = nullptr);
  void run_timers();

 private:
  // The work on the successor of one epoch.
  struct PendingChange {
    Epoch epoch = kNoEpoch;
    Time start_time;
    Time next_request_time = kDistantPast;
    Time answer_deadline = kDistantFuture;  // Until then, the rules of placement.h count a spare that does not answer.
    NodeSet unanswered_spares;              // Asked in this pass.
    NodeSet accepted_spares;
    NodeSet reserved_spares;                 // They accepted before the intent, and still reserve the memory.
    std::map<NodeId, MemoryFit> known_fits;  // From the acceptances, and from the refusals of this pass.
    uint32_t pass_count = 0;                 // How often all spares have been asked and some did not answer.
    bool uses_repair_memory = false;         // For the replacement of a draining member.
    NodeId member_without_memory = kNoNode;
    bool lacks_second_copy = false;
    SparePurpose repair_purpose = SparePurpose::kSecondCopy;  // kLeaseGrantor once all spares have refused a copy.
    std::optional<MoveProposal> move;
    Time move_time;  // Of its last repetition.
  };

  void reconfigure_shard(ShardId id, LocalShard& shard);
  void update_slow_holders(ShardId id);
  ShardObservation observe_shard(ShardId id, const LocalShard& shard) const;
  NodeSet get_suspected_members(const ShardRecord& record) const;
  // Starts the change of the current epoch unless that has been done.
  PendingChange& get_change(ShardId id);
  void run_search(ShardId id, const SpareSearch& search);
  // Lets the spares that have not accepted be asked again. Returns true if all had answered.
  static bool finish_pass(PendingChange& change);
  bool lacks_member(const ShardRecord& record) const;
  // Describes the search to placement.h. The candidates are the spares that have accepted.
  MemberRequest make_member_request(ShardId id, PendingChange& change, const SpareSearch& search) const;
  // Proposes the members once enough spares have accepted. Returns them if all have answered and too few accepted.
  std::optional<std::vector<NodeId>> fill_membership(ShardId id, const SpareSearch& search);
  bool needs_intent(const ShardRecord& record, const std::vector<NodeId>& nodes) const;
  // Repeats the change in the epoch of its intent.
  void resume_change(ShardId id, const PendingChange& change);
  void propose_members(ShardId id, const std::vector<NodeId>& nodes);
  // Returns the counter for a change of the members to nodes, or null.
  uint64_t* find_counter(ShardId id, const std::vector<NodeId>& nodes) const;

  Context& context_;
  Router& router_;
  ShardTable& table_;
  const Heartbeats& heartbeats_;
  RecordProposer& proposer_;
  const LogRecovery& recovery_;
  SpareMemory& spare_memory_;
  bool is_draining_ = false;
  ShardId next_shard_{};
  std::map<ShardId, PendingChange> changes_;
  std::map<ShardId, Time> next_proposal_times_;  // kDistantFuture while a proposal is in flight.
  std::map<ShardId, AwaitedReplica> awaited_replicas_;
  std::map<ShardId, SlowHolders> slow_holders_;  // Backups keep them too, so that they outlast a handover.
};

}  // namespace coblob::protocol
