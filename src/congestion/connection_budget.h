#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "base/types.h"

namespace coblob::congestion {

struct ConnectionId {
  NodeId peer = kNoNode;
  bool is_urgent = false;

  friend bool operator==(const ConnectionId&, const ConnectionId&) = default;
};

// What a connection needs a slot for, in the order of priority.
enum class SlotKind : uint8_t {
  kUrgentHandshake,
  kUrgentReconnect,  // The last connection to the peer has stalled, or the last attempt has timed out.
  kWrite,            // On a data connection. A write of urgent frames needs no slot.
  kDataHandshake,
  kDataReconnect,
  kOptionalHandshake,  // Only frames that investigate a late peer are queued.
  kEarlyHandshake,     // No frame is queued.
};

// Limits the connections of one node that have a handshake or unacknowledged bytes. Each TCP connection retransmits by
// itself, so without a limit an overload sustains itself. The transport and the simulator both use this class. See
// docs/network.md.
class ConnectionBudget {
 public:
  struct Decision {
    ConnectionId connection;
    SlotKind kind{};
    bool is_granted = false;  // Otherwise the request has expired, and its frames must be dropped.
  };
  // Returns true if the kernel of peer has acknowledged all bytes of the data connection.
  using AcknowledgementCheck = std::function<bool(NodeId peer)>;

  static constexpr size_t kMaxWriteCount = 128;
  static constexpr size_t kMaxOptionalCount = 8;

  ConnectionBudget(AcknowledgementCheck is_acknowledged, uint64_t random_seed);

  // Returns true if the data connection to peer may write now. Otherwise a later Decision grants the write.
  bool request_write(NodeId peer, Duration round_trip, Time now);
  // Replaces a waiting request of connection if that has a lower priority.
  void request_handshake(ConnectionId connection, SlotKind kind, Time now);
  // Frees the handshake slot of connection, and withdraws its waiting request.
  void finish_handshake(ConnectionId connection, bool has_succeeded, Time now);
  void remove_peer(NodeId peer);

  // While has_waiting_requests, call it after each of the methods above and every get_poll_interval.
  std::optional<Decision> take_decision(Time now);
  bool has_waiting_requests() const;
  Duration get_poll_interval() const;
  // Returns the number of the requests of kind that wait or hold an unexpired slot.
  size_t count_requests(SlotKind kind, Time now) const;

 private:
  static constexpr size_t kKindCount = static_cast<size_t>(SlotKind::kEarlyHandshake) + 1;

  struct Slot {
    ConnectionId connection;
    Time start_time;
    Time expiry;
  };
  struct Request {
    ConnectionId connection;
    Time request_time;
  };
  struct Queue {
    std::vector<Slot> slots;  // The oldest is first.
    std::deque<Request> requests;
    Duration timeout{};  // Of a new slot, without jitter.
  };

  Queue& get_queue(SlotKind kind) { return queues_[static_cast<size_t>(kind)]; }
  void add_slot(SlotKind kind, ConnectionId connection, Time now);
  void expire_slots(SlotKind kind, Time now);
  bool has_free_slot(SlotKind kind, Time now);
  bool has_free_write_slot(Time now);
  void free_acknowledged_slots();

  AcknowledgementCheck is_acknowledged_;
  std::minstd_rand random_;
  std::array<Queue, kKindCount> queues_;
  Duration round_trip_{};  // A mean over the writes.
  Time next_poll_time_ = kDistantPast;
};

}  // namespace coblob::congestion
