#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "simulator/daemon.h"

namespace coblob::simulator {

class ChildDaemon;

// The connections between cache-only nodes and their parents. Each delivers its frames once and in order, like TCP.
//
// A child is not a host of the Network, whose size is quadratic. It shares the cut links of one host, its *location*,
// and has the delays of that host's trace at another time.
class ChildNetwork {
 public:
  explicit ChildNetwork(Cluster& cluster);

  // Returns the ID of the stream here and at the parent.
  StreamId open_stream(ChildDaemon& child, StreamId child_stream, HostIndex parent_host);
  // The frame leaves with the next flush_frames of sender.
  void queue_frame(const DaemonProcess& sender, StreamId stream, ByteSpan frame);
  void flush_frames(const DaemonProcess& sender);
  // The other side learns of it after the frames that sender has flushed.
  void close_stream(const DaemonProcess& sender, StreamId id);
  // Loses the frames in flight. Each side learns of it after its own delay.
  void reset_stream(StreamId id);
  void handle_parent_exit(const Daemon& parent);

  bool is_reachable(const ChildDaemon& child, HostIndex parent_host) const;
  Duration draw_delay(const ChildDaemon& child, HostIndex parent_host);

 private:
  enum Direction : uint8_t { kToParent, kToChild };
  struct Segment {
    TrueTime arrival_time{};
    std::string frame;  // Empty for the end of the stream.
  };
  struct Stream {
    ChildDaemon* child = nullptr;
    StreamId child_stream = 0;
    HostIndex parent_host = 0;
    Daemon* parent = nullptr;  // Null until the first frame arrives.
    std::array<std::deque<Segment>, 2> segments;
    std::array<bool, 2> is_receiver_closed{};
    bool is_reset = false;
  };

  static Direction get_direction(const DaemonProcess& sender, const Stream& stream);
  void send_segment(StreamId id, Direction direction, std::string frame, Duration extra_delay = {});
  void deliver_segments(StreamId id, Direction direction);
  // Returns false if the host of the parent is silent.
  bool accept_stream(StreamId id, Stream& stream);
  void deliver_frame(StreamId id, Direction direction, std::string frame);
  // Runs in the loop of the receiver.
  void handle_frame(StreamId id, Direction direction, const std::string& frame, Time now);

  Cluster& cluster_;
  Context& context_;
  std::map<StreamId, Stream> streams_;
  StreamId last_stream_ = 0;
  absl::flat_hash_map<const DaemonProcess*, std::vector<std::pair<StreamId, std::string>>> queued_frames_;
};

}  // namespace coblob::simulator
