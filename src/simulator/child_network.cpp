#include "simulator/child_network.h"

#include "protocol/format/child_messages.h"
#include "simulator/cluster.h"
#include "simulator/object_format.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMinChildDelay = 50us;
constexpr Duration kRetransmissionInterval = 50ms;
// Between the traces of two children at one location.
constexpr Duration kChildTraceShift = 7300ms;
// TCP and TLS each take a round trip before the first frame.
constexpr int kHandshakeDelayCount = 4;

}  // namespace

ChildNetwork::ChildNetwork(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

bool ChildNetwork::is_reachable(const ChildDaemon& child, HostIndex parent_host) const {
  const HostIndex location = child.get_host() % context_.config.max_host_count;
  return context_.get_time() >= child.isolation_end && !cluster_.network.is_cut(location, parent_host) &&
         !cluster_.network.is_cut(parent_host, location);
}

Duration ChildNetwork::draw_delay(const ChildDaemon& child, HostIndex parent_host) {
  const uint32_t host_count = context_.config.max_host_count;
  const TrueTime now = context_.get_time();
  const Duration child_delay = cluster_.network.get_host_delay(
      child.get_host() % host_count, now + kChildTraceShift * (child.get_host() / host_count));
  const FaultRates& rates = context_.rates;
  // A lost packet delays all later frames.
  const Duration loss_delay = context_.random.draw_bool(rates.loss_probability / 8) ? 4 * kRetransmissionInterval : 0ms;
  return (child_delay + cluster_.network.get_host_delay(parent_host, now)) / 2 + loss_delay +
         context_.random.draw_duration(kMinChildDelay, rates.max_network_delay);
}

StreamId ChildNetwork::open_stream(ChildDaemon& child, StreamId child_stream, HostIndex parent_host) {
  streams_[++last_stream_] = {&child, child_stream, parent_host};
  return last_stream_;
}

ChildNetwork::Direction ChildNetwork::get_direction(const DaemonProcess& sender, const Stream& stream) {
  return &sender == stream.child ? kToParent : kToChild;
}

void ChildNetwork::queue_frame(const DaemonProcess& sender, StreamId stream, ByteSpan frame) {
  if (frame.size() > protocol::kMaxFrameSize)
    context_.report_violation("environment_misuse", "n{} sent a frame of {} bytes", sender.get_id(), frame.size());
  queued_frames_[&sender].emplace_back(stream, std::string(reinterpret_cast<const char*>(frame.data()), frame.size()));
}

void ChildNetwork::flush_frames(const DaemonProcess& sender) {
  const auto queue = queued_frames_.find(&sender);
  if (queue == queued_frames_.end()) return;
  for (auto& [id, frame] : queue->second) {
    const auto found = streams_.find(id);
    if (found == streams_.end() || found->second.is_reset) continue;
    const Stream& stream = found->second;
    const Direction direction = get_direction(sender, stream);
    if (stream.is_receiver_closed[1 - direction]) continue;
    context_.update_digest(as_byte_span(frame));
    send_segment(id, direction, std::move(frame),
                 stream.parent == nullptr ? kHandshakeDelayCount * draw_delay(*stream.child, stream.parent_host) : 0ms);
  }
  queue->second.clear();
}

void ChildNetwork::close_stream(const DaemonProcess& sender, StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  const Direction direction = get_direction(sender, found->second);
  found->second.is_receiver_closed[1 - direction] = true;
  if (found->second.is_receiver_closed[direction] || found->second.parent == nullptr) {
    streams_.erase(found);
  } else {
    send_segment(id, direction, {});
  }
}

void ChildNetwork::reset_stream(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.parent == nullptr || std::exchange(found->second.is_reset, true)) return;
  for (const Direction direction : {kToParent, kToChild}) {
    found->second.segments[direction].clear();
    send_segment(id, direction, {}, context_.random.draw_skewed_duration(1s));
  }
}

void ChildNetwork::handle_parent_exit(const Daemon& parent) {
  queued_frames_.erase(&parent);
  std::vector<StreamId> ids;
  for (const auto& [id, stream] : streams_) {
    if (stream.parent == &parent && cluster_.is_refusing(parent)) ids.push_back(id);
  }
  for (const StreamId id : ids) close_stream(parent, id);
}

void ChildNetwork::send_segment(StreamId id, Direction direction, std::string frame, Duration extra_delay) {
  Stream& stream = streams_.at(id);
  const Duration delay = draw_delay(*stream.child, stream.parent_host) + extra_delay;
  stream.segments[direction].push_back({context_.get_time() + delay, std::move(frame)});
  if (stream.segments[direction].size() == 1)
    context_.scheduler.schedule_action(delay, [this, id, direction] { deliver_segments(id, direction); });
}

void ChildNetwork::deliver_segments(StreamId id, Direction direction) {
  // A delivery can run the receiver, which can close the stream.
  for (auto found = streams_.find(id); found != streams_.end(); found = streams_.find(id)) {
    Stream& stream = found->second;
    std::deque<Segment>& segments = stream.segments[direction];
    if (segments.empty()) return;
    Duration delay = segments.front().arrival_time - context_.get_time();
    if (delay <= 0ms && (!is_reachable(*stream.child, stream.parent_host) ||
                         (direction == kToParent && stream.parent == nullptr && !accept_stream(id, stream))))
      delay = kRetransmissionInterval;
    if (delay > 0ms)
      return context_.scheduler.schedule_action(delay, [this, id, direction] { deliver_segments(id, direction); });
    std::string frame = std::move(segments.front().frame);
    segments.pop_front();
    deliver_frame(id, direction, std::move(frame));
  }
}

bool ChildNetwork::accept_stream(StreamId id, Stream& stream) {
  Daemon* parent = cluster_.find_latest_daemon(stream.parent_host);
  if (parent != nullptr && parent->is_running()) {
    stream.parent = parent;
  } else if (parent == nullptr || cluster_.is_refusing(*parent)) {
    stream.is_receiver_closed[kToParent] = true;
    send_segment(id, kToChild, {});
  }
  return stream.parent != nullptr || stream.is_receiver_closed[kToParent];
}

void ChildNetwork::deliver_frame(StreamId id, Direction direction, std::string frame) {
  const Stream& stream = streams_.at(id);
  if (stream.is_receiver_closed[direction]) return;
  DaemonProcess* receiver = stream.child;
  if (direction == kToParent) receiver = stream.parent;
  receiver->get_loop().post_handler(
      [this, id, direction, frame = std::move(frame)](Time now) { handle_frame(id, direction, frame, now); });
}

void ChildNetwork::handle_frame(StreamId id, Direction direction, const std::string& frame, Time now) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.is_receiver_closed[direction]) return;
  ChildDaemon& child = *found->second.child;
  Daemon* parent = found->second.parent;
  const StreamId child_stream = found->second.child_stream;
  const ByteSpan bytes = as_byte_span(frame);
  if (context_.is_tracing()) {
    const std::string text = frame.empty()            ? "end of stream"
                             : direction == kToParent ? format_object(decode_object<protocol::ChildFrame>(bytes))
                                                      : format_object(decode_object<protocol::ParentFrame>(bytes));
    const NodeId parent_id = parent != nullptr ? parent->get_id() : kNoNode;
    context_.write_trace("n{} <- n{} stream={} {}", direction == kToParent ? parent_id : child.get_id(),
                         direction == kToParent ? child.get_id() : parent_id, id, text);
  }
  if (frame.empty() && direction == kToParent) {
    close_stream(*parent, id);
    parent->get_node().report_child_stream_closed(id, now);
  } else if (frame.empty()) {
    child.get_node().report_stream_closed(child_stream, "the connection has ended", false, now);
  } else if (direction == kToParent ? !parent->get_node().receive_child_frame(id, bytes, now)
                                    : !child.get_node().receive_frame(child_stream, bytes, now)) {
    context_.report_violation("malformed_frame", "a frame of the stream of n{} was rejected", child.get_id());
  }
}

}  // namespace coblob::simulator
