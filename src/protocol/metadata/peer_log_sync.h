#pragma once

#include <map>

#include "protocol/messaging/router.h"
#include "protocol/metadata/etcd_log_reader.h"

namespace coblob::protocol {

inline constexpr const char* kContradictionCause =
    "its record log contradicts that of this node, and both have taken effect, so the cluster has forked";

// effective_position has taken effect for a peer. True if another entry with its index has taken effect in log.
bool contradicts_effective_entry(const RecordLog& log, const RecordPosition& effective_position);

// Copies entries and the effective position between this node and its peers. A node takes neither from a peer until it
// has adopted the log in etcd.
class PeerLogSync {
 public:
  // The changes of one RecordReply, so that a long backlog does not delay the other urgent messages.
  static constexpr size_t kMaxSegmentBytes = size_t{128} << 10;

  PeerLogSync(Context& context, Router& router, EtcdLogReader& reader)
      : context_(context), router_(router), reader_(reader) {}

  // Applies the effective position of peer, and requests the entries that this node lacks.
  void record_peer_positions(NodeId peer, const RecordPositions& positions);
  // Adopts segment if the rules allow it. Returns false if the log does not contain its last entry afterwards.
  bool adopt_segment(NodeId peer, const RecordSegment& segment);
  void handle_request(NodeId sender, const RecordRequest& request);
  void handle_reply(NodeId sender, RecordReply reply);
  void handle_notice(const RecordNotice& notice);
  // Asks the roots to read the entries whose read this node has postponed. Tells all nodes if etcd has lost or regained
  // the position of this one, because each of them polls only once in 250 ms for each node of the cluster.
  void send_notices();

  bool is_contradicting_peer(NodeId peer) const { return contradicting_peers_.contains(peer); }
  // Names a peer that has recently shown another branch than that of this node, or is empty.
  std::string describe_ignored_branch() const;

 private:
  void record_adoption(NodeId peer, Adoption adoption);
  void record_other_branch(NodeId peer);
  void record_contradiction(NodeId peer);

  Context& context_;
  Router& router_;
  EtcdLogReader& reader_;
  Time next_request_time_ = kDistantPast;
  std::map<NodeId, Time> retry_times_;  // Before which a peer that has not advanced the log gets no request.
  NodeId other_branch_peer_ = kNoNode;
  Time other_branch_time_ = kDistantPast;
  uint64_t announced_index_ = 0;
  NodeSet contradicting_peers_;
};

}  // namespace coblob::protocol
