#pragma once

#include <set>

#include "protocol/shards/spare_memory.h"

namespace coblob::protocol {

// Completes this node's replicas by copying, page by page, from any replica that reaches their base: a member's, a
// removed member's, or a saved one. An incomplete source lowers the base to its own, so a chain of them also works.
//
// Each page frees the values that it supersedes in the retired replicas of the shard. Such a *releasing* transfer
// defers the blobs that have grown if the node has no memory for them. They follow in a second pass, after the
// releasing transfers of all shards.
class Backfill {
 public:
  Backfill(Context& context, Router& router, ShardTable& table, ValueResolver& resolver, SpareMemory& spare_memory)
      : context_(context), router_(router), table_(table), resolver_(resolver), spare_memory_(spare_memory) {}

  void handle_request(NodeId sender, const BackfillRequest& request);
  void handle_page(NodeId sender, BackfillPage page);
  // True if every holder that may have data has answered that it cannot lower the base of this node's replica.
  bool has_exhausted_sources(ShardId id) const;
  // True if a responsive holder has sent a page for the present base of this node's replica, and has not refused since.
  bool has_found_source(ShardId id) const;
  void send_paced_messages();
  void run_timers();

 private:
  struct Transfer {
    Epoch join_epoch = kNoEpoch;    // Identifies the replica being filled.
    uint64_t duplicated_bytes = 0;  // Of an owner's retired replicas, which stay until the copy ends.
    size_t source_index = 0;
    NodeId source = kNoNode;
    NodeId page_source = kNoNode;  // The sender of the last page, until it refuses or all sources do.
    NodeSet refusing_sources;      // Since the last page.
    NodeSet possible_sources;      // As of the last refusal.
    BackfillRequest request;
    uint64_t source_base_index = 0;
    bool is_awaiting_page = false;
    size_t source_change_count = 0;  // Since the last page.
    bool is_stalled = false;         // No source has sent a page, or it awaits another joiner. It takes no slot.
    uint32_t retry_count = 0;
    Time retry_time = kDistantPast;
    // The large value for which the page waits, the bytes of those before it, and the highest sum of both so far.
    ValueId awaited_value;
    uint64_t resolved_bytes = 0;
    uint64_t max_pulled_bytes = 0;
    std::optional<Time> memory_wait_start;  // Set while awaited_value does not fit.
    bool is_releasing = false;
    bool has_deferred_blobs = false;
    bool has_left_weak_source = false;
  };

  void record_refusal(ShardId id, Transfer& transfer, NodeId source) const;
  bool is_current(ShardId id, const Transfer& transfer) const;
  void send_page(NodeId sender, const BackfillRequest& request);
  // True if the next transfer of the shard is a releasing one.
  bool can_release_memory(ShardId id) const;
  // Returns false if the limit of one event has left some of the blobs that page proves deleted.
  static bool erase_deleted_blobs(const LocalShard& shard, const Transfer& transfer, const BackfillPage& page);
  // Gives the deferred blobs version 0.
  void defer_grown_blobs(const LocalShard& shard, Transfer& transfer, BackfillPage& page) const;
  void record_awaited_value(Transfer& transfer, const BackfillPage& page);
  void find_waiting_shards();
  // True if the only complete member is weak, and an earlier joiner has the memory to copy from it.
  bool awaits_earlier_joiner(ShardId id) const;
  void prioritize_releasing_transfers();
  void report_progress();
  void start_transfers();
  void request_page(ShardId id, Transfer& transfer);
  void leave_weak_source(ShardId id, Transfer& transfer);
  void choose_next_source(ShardId id, Transfer& transfer);

  Context& context_;
  Router& router_;
  ShardTable& table_;
  ValueResolver& resolver_;
  SpareMemory& spare_memory_;
  std::map<ShardId, Transfer> transfers_;
  std::set<ShardId> deferred_shards_;  // They wait for their second pass.
  // As of the last tick, each with its count of complete replicas. The most urgent is last.
  std::vector<std::pair<uint8_t, ShardId>> waiting_shards_;
  // What waits for the congestion controller: the requests of other nodes, and those of transfers_.
  std::deque<std::pair<NodeId, BackfillRequest>> paced_requests_;
  bool has_paced_transfers_ = false;
  bool has_merged_page_ = false;  // Since the last report of progress.
  Time next_report_time_ = kDistantPast;
  Time next_warning_time_ = kDistantPast;
  congestion::TokenBucket budget_{context_.config.backfill_bytes_per_second, 40ms};
};

}  // namespace coblob::protocol
