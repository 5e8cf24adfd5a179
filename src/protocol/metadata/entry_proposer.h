#pragma once

#include <map>
#include <set>

#include "congestion/token_bucket.h"
#include "protocol/messaging/router.h"
#include "protocol/metadata/etcd_log_writer.h"

namespace coblob::protocol {

// Follows each proposal until its entry has taken effect, and passes it to other nodes if etcd does not answer this
// one. The outcome is read from the log, so it does not matter which attempt or which node has stored the entry.
class EntryProposer {
 public:
  EntryProposer(Context& context, Router& router, EtcdLogReader& reader);

  void propose_entry(Proposal proposal, ProposalCallback callback);
  void handle_request(NodeId sender, SwapRequest request);
  void handle_reply(NodeId sender, const SwapReply& reply);
  void run_timers();
  bool has_due_work() const {
    return has_log_changed_ || are_first_attempts_due() || are_relayed_requests_due() || writer_.has_due_work();
  }

 private:
  struct PendingProposal {
    Proposal proposal;
    ProposalCallback callback;
    RecordPosition base;
    uint64_t searched_index = 0;             // No entry up to this one has the changes.
    std::optional<RecordPosition> position;  // Of the entry that has them.
    std::optional<EtcdLogWriter::Result> direct_result;
    std::optional<Time> batching_start;  // Set while only Proposal::batching_peer has the proposal.
    Time request_time;                   // Of the next SwapRequest.
    uint32_t request_count = 0;
  };

  // After a failed direct transaction. The caller then plans again.
  static constexpr uint32_t kMaxRequestCount = 3;

  bool has_peer_failed(NodeId peer) const { return peer == failed_batching_peer_ && context_.now < failure_expiry_; }
  void send_request(NodeId peer, uint64_t id, const PendingProposal& pending);
  void queue_direct_attempt(uint64_t id, PendingProposal& pending);
  bool is_batching_late(const PendingProposal& pending) const;
  void record_batching_failure(NodeId peer);
  bool are_first_attempts_due() const;
  bool are_relayed_requests_due() const {
    return !relayed_requests_.empty() && context_.now >= relay_budget_.get_ready_time();
  }
  void send_relayed_requests();
  void send_first_attempts();
  void send_effect_replies();
  // Returns nullopt while the outcome is open.
  std::optional<ProposalOutcome> find_outcome(PendingProposal& pending) const;
  // Returns false if no further attempt will be made.
  bool continue_through_peers(uint64_t id, PendingProposal& pending);
  void choose_next_proxy();

  Context& context_;
  Router& router_;
  EtcdLogWriter writer_;
  std::mt19937_64 random_ = context_.make_random_generator("entry_proposer");
  std::map<uint64_t, PendingProposal> proposals_;
  bool has_log_changed_ = false;                           // Since the last call of run_timers.
  std::set<std::pair<NodeId, uint64_t>> served_requests_;  // Those with a transaction in flight for another node.
  std::set<std::pair<uint64_t, NodeId>>
      effect_replies_;                // The senders of first attempts, by the index that they await.
  std::vector<uint64_t> unsent_ids_;  // Of first attempts.
  std::vector<SwapRequest> relayed_requests_;
  // In packets. The records of one failure pass at once, and those of many share them.
  congestion::TokenBucket relay_budget_{32, kMaxRetryTimeout};
  // The other proposers learn of the effect from the next confirmation round or lease cycle.
  congestion::TokenBucket effect_reply_budget_{500, kResponseTimeout};
  uint64_t last_sent_id_ = 0;
  Time last_send_time_ = kDistantPast;
  Time last_entry_time_ = kDistantPast;
  NodeId failed_batching_peer_ = kNoNode;  // It gets no first attempts until failure_expiry_.
  Time failure_expiry_ = kDistantPast;
  NodeId proxy_ = kNoNode;                // Gets the SwapRequests.
  Time proxy_deadline_ = kDistantFuture;  // It is replaced unless it answers by then.
  NodeSet tried_proxies_;                 // No peer is chosen twice until all have been.
};

}  // namespace coblob::protocol
