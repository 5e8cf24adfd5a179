#pragma once

#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// Answers ConfirmationRequests. As a group leader, it also forwards them and merges the replies.
class ConfirmationResponder {
 public:
  ConfirmationResponder(Context& context, Router& router, MetadataSync& sync)
      : context_(context), router_(router), sync_(sync) {}

  void handle_request(NodeId sender, ConfirmationRequest request);
  // reply is for another collector.
  void handle_reply(const ConfirmationReply& reply);
  void run_timers();
  Time get_next_timer_time() const;

 private:
  // This node's part in the last round of one collector.
  struct Round {
    uint64_t number = 0;
    NodeId parent = kNoNode;
    Time start_time;
    std::optional<uint64_t> requested_index;  // Until this node has confirmed it.
    NodeSet awaited_children;
    size_t early_reply_threshold = 0;  // A reply is sent once only this many children are awaited, and again at 0.
    std::vector<Confirmation> unsent_confirmations;
    Time send_time = kDistantFuture;
  };

  // Has no effect unless this node may confirm.
  void add_own_confirmation(Round& round);
  void send_reply(NodeId collector, Round& round);

  Context& context_;
  Router& router_;
  MetadataSync& sync_;
  std::map<NodeId, Round> rounds_;  // By collector.
};

}  // namespace coblob::protocol
