#pragma once

#include <map>
#include <set>

#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Proposes shard records to etcd, also through other nodes if etcd does not answer this one. Any number of copies of a
// swap are safe, because etcd applies at most one, and can apply even a direct one after any delay.
class RecordProposer {
 public:
  using Callback = std::function<void(bool is_stored)>;

  RecordProposer(Context& context, Router& router, MetadataSync& metadata)
      : context_(context), router_(router), metadata_(metadata) {}

  // Like MetadataSync::swap_shard_record. Requires that the previous proposal for shard has completed.
  void propose_record(ShardId shard, const ShardRecord& record, Callback on_completion);
  void handle_request(NodeId sender, const SwapRequest& request);
  // Reports a record from sender, which may be its answer to a SwapRequest.
  void record_update(NodeId sender, const ShardUpdate& update);
  void run_timers();

 private:
  struct Proposal {
    uint64_t id = 0;
    ShardRecord record;
    Callback on_completion;
    Time request_time;  // Of the next SwapRequest.
    uint32_t request_count = 0;
    bool has_failed = false;  // The direct swap has ended without an answer.
  };

  // After a failed direct swap. The caller then plans again.
  static constexpr uint32_t kMaxRequestCount = 3;

  void handle_result(ShardId shard, uint64_t id, Epoch epoch, bool is_stored);
  void send_request(ShardId shard, Proposal& proposal);
  void choose_next_proxy();
  void complete_proposal(ShardId shard, bool is_stored) { proposals_.extract(shard).mapped().on_completion(is_stored); }

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("record_proposer");
  Router& router_;
  MetadataSync& metadata_;
  std::map<ShardId, Proposal> proposals_;
  std::set<ShardId> requested_shards_;    // Those with a swap in flight for another node.
  Time last_store_time_ = kDistantPast;   // When etcd last confirmed a direct swap.
  NodeId proxy_ = kNoNode;                // Gets the SwapRequests.
  Time proxy_deadline_ = kDistantFuture;  // It is replaced unless it stores a record by then.
  NodeSet tried_proxies_;                 // No peer is chosen twice until all have been.
};

}  // namespace coblob::protocol
