#include "protocol/metadata/entry_proposer.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

constexpr Duration kFirstAttemptInterval = kResponseTimeout / 4;

bool is_entry_of(const RecordEntry& entry, const Proposal& proposal) {
  return entry.kind == proposal.kind && entry.forced_voters == proposal.forced_voters &&
         std::ranges::all_of(proposal.changes, [&](const RecordChange& change) {
           return std::ranges::count(entry.changes, change) != 0;
         });
}

bool has_valid_changes(const std::vector<RecordChange>& changes) {
  std::set<std::string> keys;
  return changes.size() <= kMaxChangesPerEntry && std::ranges::all_of(changes, [&](const RecordChange& change) {
           return is_record_key(change.key) && keys.insert(change.key).second &&
                  !std::holds_alternative<UnreadableRecord>(decode_record({change.key, change.value}));
         });
}

}  // namespace

EntryProposer::EntryProposer(Context& context, Router& router, EtcdLogReader& reader)
    : context_(context), router_(router), writer_(context, reader) {
  context.log.add_listener([this] { has_log_changed_ = true; });
}

void EntryProposer::propose_entry(Proposal proposal, ProposalCallback callback) {
  COBLOB_CHECK(proposal.changes.size() <= kMaxChangesPerEntry, proposal.changes.size(), " changes");
  const uint64_t id = context_.allocate_id();
  const auto& [effective, newest] = context_.log.get_positions();
  // An earlier proposal can have stored the same changes.
  const uint64_t searched_index = proposal.changes.empty() ? newest.index : effective.index;
  const NodeId peer = proposal.batching_peer;
  if (proposal.relay == kNoNode || has_peer_failed(proposal.relay)) proposal.relay = peer;
  PendingProposal& pending = proposals_[id] = {.proposal = std::move(proposal),
                                               .callback = std::move(callback),
                                               .base = newest,
                                               .searched_index = searched_index};
  if (peer == kNoNode || peer == context_.config.id || has_peer_failed(peer)) return queue_direct_attempt(id, pending);
  pending.batching_start = context_.now;
  unsent_ids_.push_back(id);
}

// The batching peer gets the requests of all nodes, so those that follow an unfinished one share a packet.
bool EntryProposer::are_first_attempts_due() const {
  return !unsent_ids_.empty() &&
         (!proposals_.contains(last_sent_id_) || context_.now >= last_send_time_ + kFirstAttemptInterval);
}

void EntryProposer::send_first_attempts() {
  if (!are_first_attempts_due()) return;
  last_sent_id_ = unsent_ids_.back();
  last_send_time_ = context_.now;
  for (const uint64_t id : std::exchange(unsent_ids_, {})) {
    const auto found = proposals_.find(id);
    if (found == proposals_.end() || !found->second.batching_start) continue;
    found->second.batching_start = context_.now;
    send_request(found->second.proposal.relay, id, found->second);
  }
}

void EntryProposer::send_relayed_requests() {
  if (!are_relayed_requests_due()) return;
  relay_budget_.take_tokens(1, context_.now);
  for (SwapRequest& request : std::exchange(relayed_requests_, {})) {
    const NodeId peer = request.batching_peer;
    router_.send_urgent_message(peer, std::move(request));
  }
}

void EntryProposer::queue_direct_attempt(uint64_t id, PendingProposal& pending) {
  pending.batching_start.reset();
  pending.request_time = context_.now + context_.get_retry_timeout(0);
  writer_.queue_append(pending.proposal, pending.base, [this, id](EtcdLogWriter::Result result) {
    if (const auto found = proposals_.find(id); found != proposals_.end()) found->second.direct_result = result;
  });
}

void EntryProposer::send_request(NodeId peer, uint64_t id, const PendingProposal& pending) {
  const Proposal& proposal = pending.proposal;
  router_.send_urgent_message(
      peer, SwapRequest{id, context_.log.get_positions(), proposal.kind, proposal.changes, proposal.forced_voters,
                        proposal.is_exclusive, pending.batching_start ? proposal.batching_peer : kNoNode});
}

// While entries keep arriving, the proposal is probably in the queue of the peer.
bool EntryProposer::is_batching_late(const PendingProposal& pending) const {
  const Time start = pending.batching_start.value();
  const NodeId peer = pending.proposal.batching_peer;
  return context_.now >=
             std::clamp(last_entry_time_, start, start + kMaxRetryTimeout) + context_.get_retry_timeout(0) ||
         context_.detector.has_exited(peer) || has_peer_failed(peer);
}

// A reply that named the pending entries would make its receiver request them, ahead of their round.
void EntryProposer::send_effect_replies() {
  const RecordPosition& position = context_.log.get_effective_position();
  NodeSet senders;
  while (!effect_replies_.empty() && effect_replies_.begin()->first <= position.index)
    senders.insert(effect_replies_.extract(effect_replies_.begin()).value().second);
  std::vector<NodeId> targets = senders.to_vector();
  std::erase_if(targets, [this](NodeId /*node*/) { return !effect_reply_budget_.try_take_tokens(1, context_.now); });
  if (!targets.empty()) router_.multicast_message(targets, SwapReply{{position, position}});
}

void EntryProposer::run_timers() {
  if (std::exchange(has_log_changed_, false)) last_entry_time_ = context_.now;
  writer_.run_timers();
  send_first_attempts();
  send_relayed_requests();
  send_effect_replies();
  std::vector<std::pair<ProposalCallback, ProposalOutcome>> completions;
  for (auto next = proposals_.begin(); next != proposals_.end();) {
    const auto entry = next++;
    PendingProposal& pending = entry->second;
    std::optional<ProposalOutcome> outcome = find_outcome(pending);
    if (!outcome && !pending.position && !continue_through_peers(entry->first, pending))
      outcome = ProposalOutcome::kUnknown;
    if (!outcome) continue;
    if (pending.callback) completions.emplace_back(std::move(pending.callback), *outcome);
    proposals_.erase(entry);
  }
  for (const auto& [callback, outcome] : completions) callback(outcome);
}

std::optional<ProposalOutcome> EntryProposer::find_outcome(PendingProposal& pending) const {
  const RecordLog& log = context_.log;
  const Proposal& proposal = pending.proposal;
  pending.searched_index = std::max(pending.searched_index, log.get_first_index() - 1);
  while (!pending.position && pending.searched_index < log.get_newest_position().index) {
    const RecordEntry& entry = *log.find_entry(++pending.searched_index);
    if (is_entry_of(entry, proposal)) pending.position = entry.position;
  }
  // The node has left the branch, or has skipped entries.
  if (!log.contains(pending.position.value_or(pending.base))) return ProposalOutcome::kUnknown;
  if (pending.position) {
    if (proposal.awaits_effect && pending.position->index > log.get_effective_position().index) return std::nullopt;
    return ProposalOutcome::kStored;
  }
  if (!is_applicable(log, proposal, pending.base)) return ProposalOutcome::kConflict;
  if (pending.direct_result == EtcdLogWriter::Result::kRefused) return ProposalOutcome::kRefused;
  if (pending.direct_result == EtcdLogWriter::Result::kAnswered) return ProposalOutcome::kUnknown;
  return std::nullopt;
}

bool EntryProposer::continue_through_peers(uint64_t id, PendingProposal& pending) {
  if (pending.batching_start) {
    if (!is_batching_late(pending)) return true;
    record_batching_failure(pending.proposal.batching_peer);
    queue_direct_attempt(id, pending);
  }
  const bool has_failed = pending.direct_result.has_value();
  if (!context_.has_joined || !pending.proposal.comparisons.empty()) return !has_failed;
  // One proposal at a time tries further proxies, so that a stalled etcd gets few copies.
  if (context_.now < pending.request_time && (pending.request_count == 0 || context_.now < proxy_deadline_))
    return true;
  if (has_failed && pending.request_count >= kMaxRequestCount) return false;
  // An etcd that is only busy gets no copies.
  if (!has_failed && context_.now < writer_.get_last_answer_time() + kMaxRetryTimeout) return true;

  pending.request_time = context_.now + context_.get_retry_timeout(pending.request_count++);
  if (!context_.detector.is_responsive(proxy_) || context_.now >= proxy_deadline_) choose_next_proxy();
  if (proxy_ == kNoNode) return true;
  proxy_deadline_ = std::min(proxy_deadline_, context_.now + context_.get_retry_timeout(0));
  send_request(proxy_, id, pending);
  return true;
}

void EntryProposer::choose_next_proxy() {
  NodeSet peers = context_.detector.get_responsive_nodes();
  peers.erase(context_.config.id);
  if (tried_proxies_.contains_all(peers)) tried_proxies_ = {};
  const std::vector<NodeId> candidates = (peers - tried_proxies_).to_vector();
  proxy_ = candidates.empty() ? kNoNode : candidates[random_() % candidates.size()];
  if (proxy_ != kNoNode) tried_proxies_.insert(proxy_);
  proxy_deadline_ = kDistantFuture;
}

void EntryProposer::handle_request(NodeId sender, SwapRequest request) {
  if (request.proposer != kNoNode) {
    sender = request.proposer;
  } else if (request.batching_peer != kNoNode && request.batching_peer != context_.config.id) {
    request.proposer = sender;
    return relayed_requests_.push_back(std::move(request));
  }
  // The transaction requires the position of this node, which therefore must include that of the sender.
  const RecordPosition& base = request.sender_positions.newest;
  const std::pair request_id(sender, request.id);
  const auto send_reply = [this, sender, is_first_attempt = request.batching_peer != kNoNode](bool is_answered) {
    if (is_answered && is_first_attempt) {
      effect_replies_.emplace(context_.log.get_newest_position().index, sender);
    } else if (is_answered || is_first_attempt) {
      router_.send_message(sender, SwapReply{context_.log.get_positions(), !is_answered});
    }
  };
  if (!context_.has_joined || !context_.log.contains(base) || !has_valid_changes(request.changes))
    return send_reply(false);
  if (!served_requests_.insert(request_id).second) return;
  writer_.queue_append({.kind = request.kind,
                        .changes = std::move(request.changes),
                        .forced_voters = std::move(request.forced_voters),
                        .is_exclusive = request.is_exclusive,
                        .batching_peer = request.batching_peer},
                       base, [this, request_id, send_reply](EtcdLogWriter::Result result) {
                         served_requests_.erase(request_id);
                         send_reply(result == EtcdLogWriter::Result::kAnswered);
                       });
}

void EntryProposer::record_batching_failure(NodeId peer) {
  failed_batching_peer_ = peer;
  failure_expiry_ = context_.now + kMaxRetryTimeout;
}

void EntryProposer::handle_reply(NodeId sender, const SwapReply& reply) {
  if (reply.has_failed) return record_batching_failure(sender);
  if (!tried_proxies_.contains(sender)) return;
  proxy_ = sender;
  proxy_deadline_ = kDistantFuture;
}

}  // namespace coblob::protocol
