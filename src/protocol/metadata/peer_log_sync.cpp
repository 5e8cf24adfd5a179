#include "protocol/metadata/peer_log_sync.h"

#include <algorithm>

namespace coblob::protocol {
namespace {

constexpr size_t kAnnouncementTargetCount = 3;

}  // namespace

bool contradicts_effective_entry(const RecordLog& log, const RecordPosition& effective_position) {
  return effective_position.index <= log.get_effective_position().index && log.contradicts(effective_position);
}

void PeerLogSync::record_peer_positions(NodeId peer, const RecordPositions& positions) {
  RecordLog& log = context_.log;
  if (positions == log.get_positions() || !reader_.has_adopted_log() || is_contradicting_peer(peer)) return;
  if (contradicts_effective_entry(log, positions.effective)) return record_contradiction(peer);
  log.mark_effective(positions.effective);
  if (log.contradicts(positions.newest)) record_other_branch(peer);
  const bool lacks_entries =
      positions.newest.index > log.get_newest_position().index || log.contradicts(positions.effective);
  if (!lacks_entries || context_.now < next_request_time_ || peer == context_.config.id) return;
  if (const auto found = retry_times_.find(peer); found != retry_times_.end() && context_.now < found->second) return;
  next_request_time_ = context_.now + context_.get_retry_timeout(0);
  // If it does not answer, the next request goes to another peer.
  retry_times_[peer] = context_.now + context_.get_retry_timeout(1);
  router_.send_message(peer, RecordRequest{log.get_positions()});
}

void PeerLogSync::handle_request(NodeId sender, const RecordRequest& request) {
  const RecordLog& log = context_.log;
  const auto& [effective, newest] = request.positions;
  const uint64_t start_index = log.contains(newest) ? newest.index : effective.index;
  RecordReply reply{log.get_positions()};
  if (std::optional<RecordSegment> segment = log.make_segment(start_index, kMaxSegmentBytes)) {
    reply.segment = std::move(*segment);
  } else if (start_index < log.get_first_index()) {
    reply.image = log.make_image(log.get_effective_position().index);
  }
  router_.send_message(sender, std::move(reply));
}

void PeerLogSync::handle_reply(NodeId sender, RecordReply reply) {
  next_request_time_ = kDistantPast;
  if (!reader_.has_adopted_log()) return;
  const RecordPositions previous = context_.log.get_positions();
  if (reply.image) {
    record_adoption(sender, context_.log.adopt_image(std::move(*reply.image)));
  } else {
    adopt_segment(sender, reply.segment);
  }
  if (context_.log.get_positions() != previous) retry_times_.erase(sender);
  std::erase_if(retry_times_, [this](const auto& entry) { return entry.second <= context_.now; });
  record_peer_positions(sender, reply.positions);
}

bool PeerLogSync::adopt_segment(NodeId peer, const RecordSegment& segment) {
  if (!reader_.has_adopted_log() || is_contradicting_peer(peer)) return false;
  Adoption adoption = context_.log.adopt_segment(segment);
  if (adoption == Adoption::kMissingStart && context_.log.contradicts(segment.start)) {
    const bool has_start_taken_effect = segment.start.index <= segment.effective.index;
    adoption = has_start_taken_effect && contradicts_effective_entry(context_.log, segment.start)
                   ? Adoption::kContradiction
                   : Adoption::kOtherBranch;
  }
  record_adoption(peer, adoption);
  return adoption == Adoption::kAdopted;
}

void PeerLogSync::record_adoption(NodeId peer, Adoption adoption) {
  if (adoption == Adoption::kContradiction) record_contradiction(peer);
  if (adoption == Adoption::kOtherBranch) record_other_branch(peer);
}

void PeerLogSync::record_other_branch(NodeId peer) {
  other_branch_peer_ = peer;
  other_branch_time_ = context_.now;
}

void PeerLogSync::record_contradiction(NodeId peer) {
  if (is_contradicting_peer(peer)) return;
  contradicting_peers_.insert(peer);
  context_.write_log(LogLevel::kWarning, "node '", peer, "' is ignored: ", kContradictionCause);
}

std::string PeerLogSync::describe_ignored_branch() const {
  if (const NodeSet peers = contradicting_peers_ - context_.map.get_ended_nodes(); !peers.empty()) {
    return absl::StrCat("node '", context_.map.get_node_name(peers.to_vector().front()),
                        "' is ignored: ", kContradictionCause);
  }
  if (context_.now >= other_branch_time_ + 2 * kMaxRetryTimeout) return "";
  return absl::StrCat("node '", context_.map.get_node_name(other_branch_peer_),
                      "' holds entries of another branch of the record log, from an etcd that was restored or copied");
}

void PeerLogSync::handle_notice(const RecordNotice& notice) {
  reader_.request_index(notice.etcd_index);
  if (notice.has_etcd_changed) reader_.request_check();
}

void PeerLogSync::send_notices() {
  if (reader_.take_discovered_change() && context_.has_joined) {
    router_.multicast_message((context_.detector.get_responsive_nodes() - context_.incarnations).to_vector(),
                              RecordNotice{.sender_positions = context_.log.get_positions(), .has_etcd_changed = true});
  }
  const uint64_t index = reader_.get_postponed_index();
  if (std::exchange(announced_index_, index) >= index) return;
  std::vector<NodeId> targets;
  for (const NodeId node : context_.map.get_root_candidates()) {
    if (node != context_.config.id && !context_.detector.has_exited(node)) targets.push_back(node);
    if (targets.size() == kAnnouncementTargetCount) break;
  }
  router_.multicast_message(targets, RecordNotice{context_.log.get_positions(), index});
}

}  // namespace coblob::protocol
