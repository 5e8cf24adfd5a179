#pragma once

#include <deque>
#include <map>

#include "congestion/connection_budget.h"
#include "simulator/context.h"

namespace coblob::simulator {

struct FrameInfo {
  uint8_t message_type = 0;
  size_t size = 0;
  bool is_urgent = false;    // It has a connection of its own, and so waits only in the queue.
  bool is_optional = false;  // See Environment::send_optional_frame.
};

// Holds frames back as the transport does, with the production ConnectionBudget of each host. A handshake ends when
// the first frame of its connection arrives.
class ConnectionModel {
 public:
  using Transmitter = std::function<void(HostIndex source, HostIndex destination, FrameInfo, Scheduler::Action)>;
  using RoundTripFunction = std::function<Duration(HostIndex source, HostIndex destination)>;

  ConnectionModel(Context& context, Transmitter transmit, RoundTripFunction get_round_trip);

  // Until the first call, connections open at once. duration adds to the delay of a TcpModel.
  void set_handshake_duration(Duration duration) { handshake_duration_ = duration; }
  void open_data_connection(HostIndex source, HostIndex destination);
  void send_frame(HostIndex source, HostIndex destination, FrameInfo frame, Scheduler::Action deliver);
  // True if a handshake between the two hosts has started, and none has ended.
  bool is_connecting(HostIndex source, HostIndex destination);
  size_t get_optional_handshake_count() const { return optional_handshake_count_; }

 private:
  struct Frame {
    FrameInfo info;
    Scheduler::Action deliver;
  };
  struct Host {
    congestion::ConnectionBudget budget;
    std::map<std::pair<HostIndex, bool>, std::vector<Frame>> waiting_frames;  // By destination and urgency.
    bool is_timer_set = false;
  };
  // Of one direction of a data connection.
  struct Progress {
    uint32_t sent_count = 0;
    uint32_t delivered_count = 0;
    TrueTime acknowledgement_time{};  // Of the last delivered frame.
  };

  static NodeId to_peer(HostIndex host) { return NodeId{host + 1}; }
  static HostIndex to_host(NodeId peer) { return peer - 1; }
  Time get_time() const { return Time(context_.get_time()); }
  size_t get_link_index(HostIndex source, HostIndex destination) const {
    return size_t{source} * hosts_.size() + destination;
  }
  TrueTime& get_open_time(HostIndex source, HostIndex destination, bool is_urgent);
  bool is_acknowledged(HostIndex source, NodeId peer) const;
  void apply_decisions(HostIndex source);
  void apply_decision(HostIndex source, const congestion::ConnectionBudget::Decision& decision);
  void write_frame(HostIndex source, HostIndex destination, Frame frame);

  Context& context_;
  Transmitter transmit_;
  RoundTripFunction get_round_trip_;
  std::optional<Duration> handshake_duration_;
  size_t optional_handshake_count_ = 0;
  std::deque<Host> hosts_;
  std::vector<TrueTime> open_times_;  // The maximum until a handshake starts.
  std::vector<Progress> progress_;    // Empty if the cluster is too small to use all write slots.
};

}  // namespace coblob::simulator
