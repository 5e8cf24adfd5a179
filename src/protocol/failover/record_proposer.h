#pragma once

#include <map>

#include "protocol/leases/lease_tree.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Proposes the successors of shard records, and waits until they or their rivals have taken effect.
//
// A minority that reaches etcd could take shards from the majority, which confirms any entry that it reads there. So a
// record is submitted only if a majority has answered this node shortly before it was planned, or since. A firewall
// that rejects connections causes a suspicion without a silence, so those answers must also follow the last refusal.
class RecordProposer {
 public:
  // The map holds the outcome, if that is known. is_stored is true if the proposed record has taken effect.
  using Callback = std::function<void(bool is_stored)>;

  RecordProposer(Context& context, MetadataSync& metadata, const LeaseTree& tree)
      : context_(context), metadata_(metadata), tree_(tree) {}

  // record must succeed the one in the map. Requires that the previous proposal for shard has completed.
  void propose_record(ShardId shard, const ShardRecord& record, Callback on_completion);
  void run_timers();

 private:
  struct ShardProposal {
    ShardRecord record;
    Callback on_completion;
    Time plan_time;
    Time min_majority_time;
    bool is_submitted = false;
  };

  void advance_proposal(ShardId shard);
  void complete_proposal(ShardId shard, bool is_stored) { proposals_.extract(shard).mapped().on_completion(is_stored); }

  Context& context_;
  MetadataSync& metadata_;
  const LeaseTree& tree_;
  std::map<ShardId, ShardProposal> proposals_;
};

}  // namespace coblob::protocol
