#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "congestion/retry_window.h"
#include "transport/connector.h"
#include "transport/frame_connection.h"

namespace coblob::transport {

// The table of peers for one channel: the address, frame queue and control connections of each.
class FrameRouter final : FrameConnection::Owner {
 public:
  FrameRouter(TransportContext& context, Connector& connector, Channel channel);
  ~FrameRouter();

  void add_peer(NodeId id, const std::string& address);
  void remove_peer(NodeId id);
  // Returns null for an unknown peer.
  const std::string* find_address(NodeId id) const;
  // Returns when a lost packet to that peer was last detected, or kDistantPast.
  Time get_packet_loss_time(NodeId id) const;

  // Makes the sender of hello reachable without add_peer.
  void learn_address(const Hello& hello);
  void accept_stream(PeerStream accepted);
  void send_frame(NodeId id, ByteSpan frame, bool is_optional = false);
  void flush();

 private:
  struct Peer;

  std::string take_batch(const FrameConnection& connection) override;
  void remove_connection(const FrameConnection& connection) override;
  void report_stall_state(const FrameConnection& connection) override;
  void report_packet_loss(const FrameConnection& connection) override;

  Peer* find_peer(NodeId id) const;
  Peer& find_or_create_peer(NodeId id);
  bool has_queue_space(const Peer& peer) const;
  void clear_queue(Peer& peer);
  void close_stalled_connections(Peer& peer);
  void attach_stream(Peer& peer, StreamPointer stream, Role role);
  // Calls schedule_connect when optional_window_ has a slot.
  void request_optional_connect(Peer& peer);
  void start_optional_connects();
  void schedule_connect(Peer& peer);
  // Calls start_connect now, or when reconnect_window_ has a slot if peer has timed out.
  void request_connect(Peer& peer);
  void start_waiting_connects();
  void start_connect(Peer& peer);
  void handle_connect_failure(Peer& peer, const ConnectionError& error);

  TransportContext& context_;
  Connector& connector_;
  const Channel channel_;
  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
  std::vector<NodeId> unflushed_peers_;
  congestion::RetryWindow reconnect_window_;
  congestion::RetryWindow optional_window_;
  asio::steady_timer reconnect_timer_;
  bool is_reconnect_timer_set_ = false;
  Lifetime lifetime_;
};

}  // namespace coblob::transport
