#include "protocol/cache_node/parent_link.h"

namespace coblob::protocol {
namespace {

// An acknowledgement, for which the writes of the whole cluster wait, can queue behind this many bytes.
constexpr uint64_t kMaxUndeliveredBytes = 2 << 20;
constexpr size_t kMaxChildFrameBytes = 256 << 10;
constexpr Duration kStreamSilenceTimeout = 10s;

}  // namespace

StreamId ParentLink::open_stream(const std::string& address, const AdmissionRequest& request) {
  const StreamId id = context_.allocate_id();
  streams_[id] = {.address = address, .receive_time = context_.now};
  context_.environment.open_stream(id, address);
  queue_item(id, request);
  return id;
}

void ParentLink::close_stream(StreamId stream) {
  if (streams_.erase(stream) != 0) context_.environment.close_stream(stream);
  if (stream != parent_stream_) return;
  parent_stream_ = kNoStream;
  is_serving_ = is_dismissed_ = is_weak_ = false;
}

void ParentLink::record_frame(StreamId stream, const ParentFrame& frame) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  found->second.receive_time = context_.now;
  found->second.applied_number = frame.number;
  found->second.needs_acknowledgement = true;
  found->second.delivered_bytes = std::min(frame.received_bytes, found->second.sent_bytes);
}

void ParentLink::set_parent(StreamId stream, ClusterVersion version) {
  release_parent();
  streams_.at(stream).version = version;
  parent_stream_ = stream;
  send_item(StreamStart());
}

void ParentLink::release_parent() {
  if (parent_stream_ == kNoStream) return;
  send_item(StreamEnd());
  Stream& stream = streams_.at(parent_stream_);
  send_frame(parent_stream_, stream);
  stream.release_offset = stream.sent_bytes;
  parent_stream_ = kNoStream;
  is_serving_ = is_dismissed_ = is_weak_ = false;
}

bool ParentLink::has_room_for_write() const {
  if (!is_serving_ || is_dismissed_) return false;
  const Stream& stream = streams_.at(parent_stream_);
  return context_.now < stream.receive_time + kResponseTimeout &&
         stream.sent_bytes - stream.delivered_bytes < kMaxUndeliveredBytes;
}

void ParentLink::send_item(const ChildItem& item) { queue_item(parent_stream_, item); }

void ParentLink::queue_item(StreamId id, const ChildItem& item) {
  Stream& stream = streams_.at(id);
  stream.builder.append_item(encode_object(item, stream.version));
  if (stream.builder.get_size() >= kMaxChildFrameBytes) send_frame(id, stream);
}

void ParentLink::send_frame(StreamId id, Stream& stream) {
  stream.builder.finish_frame({stream.applied_number, context_.now.time_since_epoch()}, [&](ByteSpan frame) {
    stream.sent_bytes += frame.size();
    ++context_.counters.messages_sent;
    context_.counters.message_bytes_sent += frame.size();
    context_.environment.send_frame(id, frame);
  });
  stream.needs_acknowledgement = false;
}

void ParentLink::send_batches() {
  for (auto& [id, stream] : streams_) {
    if (stream.needs_acknowledgement || stream.builder.has_items()) send_frame(id, stream);
  }
}

std::vector<StreamId> ParentLink::find_released_streams() const {
  std::vector<StreamId> ids;
  for (const auto& [id, stream] : streams_) {
    if (stream.delivered_bytes >= stream.release_offset) ids.push_back(id);
  }
  return ids;
}

std::vector<StreamId> ParentLink::find_silent_streams() const {
  std::vector<StreamId> ids;
  for (const auto& [id, stream] : streams_) {
    if (context_.now >= stream.receive_time + kStreamSilenceTimeout) ids.push_back(id);
  }
  return ids;
}

}  // namespace coblob::protocol
