#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "base/types.h"

namespace coblob::congestion {

// Limits the number of peers with an unanswered retry, so that a node's recovery traffic does not grow with the number
// of late peers. A peer holds a slot until it answers or its deadline passes, and the others wait in order. Retries
// therefore run at the speed of the network once that works again. See journal/recovery-traffic.md.
class RetryWindow {
 public:
  explicit RetryWindow(size_t slot_count) : slot_count_(slot_count) {}

  // Returns true if peer holds a slot, or has obtained a free one for which no other peer waits.
  bool acquire_slot(NodeId peer, Time deadline) {
    if (waiting_peers_.empty() && deadlines_.size() < slot_count_) deadlines_.try_emplace(peer, deadline);
    return deadlines_.contains(peer);
  }
  void release_slot(NodeId peer) { deadlines_.erase(peer); }

  void add_waiting_peer(NodeId peer) { waiting_peers_.push_back(peer); }
  bool has_waiting_peers() const { return !waiting_peers_.empty(); }
  // Frees the slots whose deadlines have passed. Then returns the first waiting peer, if a slot is free for it.
  std::optional<NodeId> admit_next_peer(Time now, Time deadline) {
    std::erase_if(deadlines_, [now](const auto& entry) { return entry.second <= now; });
    if (waiting_peers_.empty() || deadlines_.size() >= slot_count_) return std::nullopt;
    const NodeId peer = waiting_peers_.front();
    waiting_peers_.pop_front();
    deadlines_[peer] = deadline;
    return peer;
  }

 private:
  size_t slot_count_;
  std::map<NodeId, Time> deadlines_;
  std::deque<NodeId> waiting_peers_;
};

}  // namespace coblob::congestion
