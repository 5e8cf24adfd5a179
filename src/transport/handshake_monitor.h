#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>

#include "base/timeouts.h"

namespace coblob::transport {

// Detects an overload from the duration of handshakes. A dead or unreachable peer accepts no TCP
// connection, and so does not count. Control thread only.
class HandshakeMonitor {
 public:
  struct Handshake {
    NodeId peer = kNoNode;
    // When TCP had connected. The thread of the handshake sets it.
    std::shared_ptr<std::atomic<Time>> start_time = std::make_shared<std::atomic<Time>>(kDistantFuture);
  };
  using Handle = std::list<Handshake>::iterator;

  // A handshake that has not succeeded can also have a paused peer or a path that drops large packets. It counts only
  // while is_half_responsive returns false.
  explicit HandshakeMonitor(std::function<bool()> is_half_responsive)
      : is_half_responsive_(std::move(is_half_responsive)) {}

  Handle add_handshake(NodeId peer) { return handshakes_.insert(handshakes_.end(), {peer}); }

  // round_trip is not set after a failure.
  void finish_handshake(Handle handshake, std::optional<Duration> round_trip, Time now) {
    if (round_trip || !is_half_responsive_())
      record_duration(handshake->peer, *handshake->start_time, round_trip.value_or(Duration::zero()), now);
    handshakes_.erase(handshake);
  }

  // Also for an accepted handshake, whose peer is known only at its end.
  void record_duration(NodeId peer, Time start_time, Duration round_trip, Time now) {
    if (!is_late(start_time, now - kRoundTripCount * round_trip)) return;
    if (now >= expiry_) late_peers_.clear();
    late_peers_.insert(peer);
    expiry_ = now + kMemoryDuration;
  }

  // True if the handshakes with several peers are late, or recently were.
  bool is_overloaded(Time now) const {
    if (now < expiry_ && late_peers_.size() >= kMinLatePeerCount) return true;
    if (handshakes_.empty() || is_half_responsive_()) return false;
    std::set<NodeId> peers = now < expiry_ ? late_peers_ : std::set<NodeId>();
    for (const Handshake& handshake : handshakes_) {
      if (is_late(*handshake.start_time, now)) peers.insert(handshake.peer);
    }
    return peers.size() >= kMinLatePeerCount;
  }

 private:
  static constexpr size_t kMinLatePeerCount = 3;
  // One for TLS and one for the Hello.
  static constexpr int kRoundTripCount = 2;
  static constexpr Duration kMemoryDuration = std::chrono::seconds(2);

  static bool is_late(Time start_time, Time end_time) { return start_time < end_time - kResponseTimeout; }

  std::function<bool()> is_half_responsive_;
  std::list<Handshake> handshakes_;
  std::set<NodeId> late_peers_;
  Time expiry_ = kDistantPast;  // Of late_peers_.
};

}  // namespace coblob::transport
