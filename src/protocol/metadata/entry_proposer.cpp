#include "protocol/metadata/entry_proposer.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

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
  writer_.queue_append(proposal, newest, [this, id](EtcdLogWriter::Result result) {
    if (const auto found = proposals_.find(id); found != proposals_.end()) found->second.direct_result = result;
  });
  // An earlier proposal can have stored the same changes.
  const uint64_t searched_index = proposal.changes.empty() ? newest.index : effective.index;
  proposals_[id] = {.proposal = std::move(proposal),
                    .callback = std::move(callback),
                    .base = newest,
                    .searched_index = searched_index,
                    .request_time = context_.now + context_.get_retry_timeout(0)};
}

void EntryProposer::run_timers() {
  has_log_changed_ = false;
  writer_.run_timers();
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
  const Proposal& proposal = pending.proposal;
  router_.send_urgent_message(proxy_, SwapRequest{id, context_.log.get_positions(), proposal.kind, proposal.changes,
                                                  proposal.forced_voters, proposal.is_exclusive});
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
  // The transaction requires the position of this node, which therefore must include that of the sender.
  const RecordPosition& base = request.sender_positions.newest;
  const std::pair request_id(sender, request.id);
  if (!context_.has_joined || !context_.log.contains(base) || !has_valid_changes(request.changes) ||
      !served_requests_.insert(request_id).second) {
    return;
  }
  writer_.queue_append(
      {request.kind, std::move(request.changes), std::move(request.forced_voters), request.is_exclusive}, base,
      [this, request_id](EtcdLogWriter::Result result) {
        served_requests_.erase(request_id);
        if (result == EtcdLogWriter::Result::kAnswered)
          router_.send_message(request_id.first, SwapReply{context_.log.get_positions()});
      });
}

void EntryProposer::handle_reply(NodeId sender) {
  if (!tried_proxies_.contains(sender)) return;
  proxy_ = sender;
  proxy_deadline_ = kDistantFuture;
}

}  // namespace coblob::protocol
