#include "protocol/voting/confirmation_responder.h"

namespace coblob::protocol {

void ConfirmationResponder::handle_request(NodeId sender, ConfirmationRequest request) {
  if (!request.segment.entries.empty()) sync_.get_peers().adopt_segment(sender, request.segment);
  sync_.record_peer_positions(sender, request.positions);
  NodeSet children = std::exchange(request.children, {});
  children.erase(context_.config.id);  // As its own parent, this node would pass a reply to itself for ever.
  Round& round = rounds_[request.collector];
  send_reply(request.collector, round);
  // New entries are confirmed once they are on the disk. A stalled disk must not keep this node from answering at all.
  const bool awaits_disk = !request.segment.entries.empty() && !round.requested_index &&
                           context_.log.contains(request.positions.newest) &&
                           context_.get_confirmed_position().index < request.positions.newest.index;
  round = {request.round, sender, context_.now, request.positions.newest.index,
           children & context_.detector.get_responsive_nodes()};
  round.early_reply_threshold = round.awaited_children.size() / 4;
  if (!awaits_disk) add_own_confirmation(round);
  if (round.awaited_children.empty()) send_reply(request.collector, round);

  request.positions = context_.log.get_positions();
  router_.multicast_message(children.to_vector(), std::move(request));
}

void ConfirmationResponder::handle_reply(const ConfirmationReply& reply) {
  const auto found = rounds_.find(reply.collector);
  if (found == rounds_.end() || found->second.number != reply.round) {
    return router_.send_message(reply.collector, ConfirmationReply{reply.collector, reply.round,
                                                                   context_.log.get_positions(), reply.confirmations});
  }
  Round& round = found->second;
  merge_confirmations(round.unsent_confirmations, reply.confirmations);
  round.send_time = std::min(round.send_time, context_.now + kMaxMergeDelay);
  for (const Confirmation& confirmation : reply.confirmations) round.awaited_children -= confirmation.nodes;
  if (round.awaited_children.size() > round.early_reply_threshold) return;
  round.early_reply_threshold = 0;
  send_reply(reply.collector, round);
}

void ConfirmationResponder::add_own_confirmation(Round& round) {
  if (!context_.can_confirm) return;
  merge_confirmations(round.unsent_confirmations, context_.make_own_confirmation());
  round.send_time = std::min(round.send_time, context_.now + kMaxMergeDelay);
  if (context_.get_confirmed_position().index >= round.requested_index) round.requested_index.reset();
}

void ConfirmationResponder::send_reply(NodeId collector, Round& round) {
  round.send_time = kDistantFuture;
  if (round.unsent_confirmations.empty()) return;
  router_.send_message(round.parent, ConfirmationReply{collector, round.number, context_.log.get_positions(),
                                                       std::exchange(round.unsent_confirmations, {})});
}

void ConfirmationResponder::run_timers() {
  for (auto& [collector, round] : rounds_) {
    if (round.requested_index && context_.get_confirmed_position().index >= *round.requested_index) {
      add_own_confirmation(round);
      if (round.awaited_children.empty()) send_reply(collector, round);
    }
    if (context_.now >= round.send_time) send_reply(collector, round);
  }
  std::erase_if(rounds_, [this](const auto& entry) {
    return entry.second.start_time + kMaxRetryTimeout < context_.now && entry.second.unsent_confirmations.empty();
  });
}

Time ConfirmationResponder::get_next_timer_time() const {
  Time time = kDistantFuture;
  for (const auto& [collector, round] : rounds_) time = std::min(time, round.send_time);
  return time;
}

}  // namespace coblob::protocol
