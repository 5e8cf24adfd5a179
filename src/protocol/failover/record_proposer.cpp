#include "protocol/failover/record_proposer.h"

#include "protocol/failover/history_compaction.h"
#include "protocol/quorum/deletion_planner.h"

namespace coblob::protocol {
namespace {

// Returns the epoch of the record of shard in log, or kNoEpoch while a change of it is pending.
Epoch get_settled_epoch(const RecordLog& log, ShardId shard) {
  const std::string key = get_shard_key(shard);
  if (log.get_newest_value(key) != log.get_effective_value(key)) return kNoEpoch;
  const Record record = log.get_newest_record(key);
  if (const auto* update = std::get_if<ShardUpdate>(&record)) return update->record.epoch;
  return std::holds_alternative<UnknownRecord>(record) ? kFirstEpoch : kNoEpoch;
}

}  // namespace

void RecordProposer::propose_record(ShardId shard, const ShardRecord& record, Callback on_completion) {
  proposals_[shard] = {record, std::move(on_completion), context_.now,
                       std::max(context_.now - kMaxMajorityAge, context_.detector.get_last_refusal_time())};
  compact_history(context_, proposals_[shard].record);
  advance_proposal(shard);
}

void RecordProposer::run_timers() {
  for (auto next = proposals_.begin(); next != proposals_.end();) advance_proposal((next++)->first);
}

void RecordProposer::advance_proposal(ShardId shard) {
  ShardProposal& proposal = proposals_.at(shard);
  const Epoch epoch = proposal.record.epoch;
  if (const ShardRecord& current = context_.map.get_record(shard); current.epoch >= epoch)
    return complete_proposal(shard, encode_object(current) == encode_object(proposal.record));
  if (proposal.is_submitted) return;
  if (context_.now >= proposal.plan_time + kSubmissionTimeout) return complete_proposal(shard, false);
  if (adds_departed_member(context_.log, context_.map.get_record(shard), proposal.record))
    return complete_proposal(shard, false);
  // The log can be behind the map, or hold a rival that has yet to take effect.
  if (get_next_epoch(get_settled_epoch(context_.log, shard)) != epoch) return;
  if (context_.quorum_lease.find_majority_time() < proposal.min_majority_time) return;
  proposal.is_submitted = true;
  RecordChange change = context_.log.make_change(encode_record(ShardUpdate{shard, 0, proposal.record}));
  const NodeId root = tree_.find_first_root();
  metadata_.propose_entry({.kind = EntryKind::kShardChange,
                           .changes = {std::move(change)},
                           .batching_peer = root,
                           .relay = tree_.find_parent(root)},
                          [this, shard, epoch](ProposalOutcome outcome) {
                            const auto found = proposals_.find(shard);
                            if (found == proposals_.end() || found->second.record.epoch != epoch) return;
                            if (outcome == ProposalOutcome::kUnknown && context_.map.get_record(shard).epoch < epoch)
                              return complete_proposal(shard, false);
                            found->second.is_submitted = false;
                            advance_proposal(shard);
                          });
}

}  // namespace coblob::protocol
