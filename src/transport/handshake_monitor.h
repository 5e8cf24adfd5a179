#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <optional>
#include <set>

#include "base/timeouts.h"

namespace coblob::transport {

// Detects an overload from the handshakes that this node initiates. A dead or unreachable peer accepts no TCP
// connection, and so does not count. Control thread only.
class HandshakeMonitor {
 public:
  struct Handshake {
    NodeId peer = kNoNode;
    // When TCP had connected. The thread of the handshake sets it.
    std::shared_ptr<std::atomic<Time>> start_time = std::make_shared<std::atomic<Time>>(kDistantFuture);
  };
  using Handle = std::list<Handshake>::iterator;

  // A late handshake counts for memory_duration after its end.
  explicit HandshakeMonitor(Duration memory_duration) : memory_duration_(memory_duration) {}

  Handle add_handshake(NodeId peer) { return handshakes_.insert(handshakes_.end(), {peer}); }

  // round_trip is not set after a failure.
  void finish_handshake(Handle handshake, std::optional<Duration> round_trip, Time now) {
    const Time start_time = *handshake->start_time;
    if (now - kResponseTimeout - kRoundTripCount * round_trip.value_or(Duration::zero()) > start_time) {
      if (now >= expiry_) late_peers_.clear();
      late_peers_.insert(handshake->peer);
      expiry_ = now + memory_duration_;
    } else if (round_trip) {
      late_peers_.clear();
      prompt_start_time_ = start_time;
    }
    handshakes_.erase(handshake);
  }

  // True if the handshakes with several peers have been late since the last prompt one.
  bool is_overloaded(Time now) const {
    if (now < expiry_ && late_peers_.size() >= kMinLatePeerCount) return true;
    std::set<NodeId> peers = now < expiry_ ? late_peers_ : std::set<NodeId>();
    for (const Handshake& handshake : handshakes_) {
      const Time start_time = *handshake.start_time;
      if (start_time > prompt_start_time_ && start_time < now - kResponseTimeout) peers.insert(handshake.peer);
    }
    return peers.size() >= kMinLatePeerCount;
  }

 private:
  // Two paused peers must not delay their own failover.
  static constexpr size_t kMinLatePeerCount = 3;
  // One for TLS and one for the Hello.
  static constexpr int kRoundTripCount = 2;

  const Duration memory_duration_;
  std::list<Handshake> handshakes_;
  std::set<NodeId> late_peers_;
  Time expiry_ = kDistantPast;  // Of late_peers_.
  Time prompt_start_time_ = kDistantPast;
};

}  // namespace coblob::transport
