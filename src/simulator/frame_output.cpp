#include "simulator/frame_output.h"

#include <algorithm>
#include <utility>

#include "congestion/batch_pacer.h"

namespace coblob::simulator {

void FrameOutput::flush_due_frames(Duration round_trip) {
  const bool has_write_interval = context_.config.write_interval_scale != 0;
  NodeId previous_receiver = kNoNode;
  for (OutgoingFrame& frame : queued_frames_) {
    if (has_write_interval && !frame.is_urgent) {
      hold_frame(std::move(frame));
    } else {
      frame.starts_packet = std::exchange(previous_receiver, frame.receiver) != frame.receiver;
      sink_(std::move(frame));
    }
  }
  queued_frames_.clear();
  for (const NodeId peer : changed_peers_) schedule_flush(peer, context_.config.write_interval_scale * round_trip);
  changed_peers_.clear();
}

void FrameOutput::flush_all_frames() {
  flush_due_frames(Duration::zero());
  // The order of a hash table differs between processes.
  std::vector<NodeId> peers;
  peers.reserve(connections_.size());
  for (const auto& [peer, connection] : connections_) peers.push_back(peer);
  std::ranges::sort(peers);
  for (const NodeId peer : peers) flush_connection(peer);
}

void FrameOutput::hold_frame(OutgoingFrame frame) {
  DataConnection& connection = connections_[frame.receiver];
  if (!frame.is_deferrable) connection.flush_time = TrueTime::min();
  changed_peers_.push_back(frame.receiver);
  connection.held_frames.push_back(std::move(frame));
}

void FrameOutput::schedule_flush(NodeId peer, Duration round_trip) {
  DataConnection& connection = connections_.at(peer);
  if (connection.held_frames.empty()) return;
  const TrueTime due_time = connection.flush_time + congestion::get_write_interval(round_trip);
  if (due_time <= context_.get_time()) return flush_connection(peer);
  if (due_time >= connection.next_flush_time) return;
  connection.next_flush_time = due_time;
  context_.scheduler.schedule_action(due_time - context_.get_time(), [this, peer] {
    if (loop_.is_stopped() || connections_.at(peer).next_flush_time != context_.get_time()) return;
    if (!loop_.is_paused()) return flush_connection(peer);
    loop_.post_handler([this, peer](Time /*now*/) { flush_connection(peer); });
  });
}

void FrameOutput::flush_connection(NodeId peer) {
  DataConnection& connection = connections_.at(peer);
  connection.flush_time = context_.get_time();
  connection.next_flush_time = TrueTime::max();
  if (connection.held_frames.empty()) return;
  connection.held_frames.front().starts_packet = true;
  for (OutgoingFrame& frame : std::exchange(connection.held_frames, {})) sink_(std::move(frame));
}

}  // namespace coblob::simulator
