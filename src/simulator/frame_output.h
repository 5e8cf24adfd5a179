#pragma once

#include "simulator/event_loop.h"

namespace coblob::simulator {

struct OutgoingFrame {
  NodeId receiver = kNoNode;
  std::string bytes;
  bool is_urgent = false;
  bool is_optional = false;
  bool is_deferrable = false;
  bool starts_packet = false;  // FrameOutput sets it for the first frame of a write.
};

// The model of a daemon's FrameRouters. It holds deferrable frames for their write interval, so urgent frames and those
// to other peers overtake them, and a crash loses them.
class FrameOutput {
 public:
  using Sink = std::function<void(OutgoingFrame)>;

  FrameOutput(Context& context, EventLoop& loop, Sink sink) : context_(context), loop_(loop), sink_(std::move(sink)) {}

  void queue_frame(OutgoingFrame frame) { queued_frames_.push_back(std::move(frame)); }
  // Ends an iteration of the loop. The write intervals are those for round_trip.
  void flush_due_frames(Duration round_trip);
  void flush_all_frames();

 private:
  struct DataConnection {
    std::vector<OutgoingFrame> held_frames;
    TrueTime flush_time = TrueTime::min();  // Of the last flush, unless a frame that is not deferrable followed.
    TrueTime next_flush_time = TrueTime::max();
  };

  void hold_frame(OutgoingFrame frame);
  void schedule_flush(NodeId peer, Duration round_trip);
  void flush_connection(NodeId peer);

  Context& context_;
  EventLoop& loop_;
  Sink sink_;
  std::vector<OutgoingFrame> queued_frames_;  // Of the present iteration.
  std::vector<NodeId> changed_peers_;         // Those that got a data frame in it.
  absl::flat_hash_map<NodeId, DataConnection> connections_;
};

}  // namespace coblob::simulator
