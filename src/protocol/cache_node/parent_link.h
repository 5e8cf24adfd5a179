#pragma once

#include "protocol/cache_node/cache_context.h"
#include "protocol/format/child_messages.h"

namespace coblob::protocol {

// A child's streams: one to its parent, those to candidates, and those to former parents that still owe it replies.
class ParentLink {
 public:
  static constexpr StreamId kNoStream = 0;

  explicit ParentLink(CacheContext& context) : context_(context) {}

  StreamId open_stream(const std::string& address, const AdmissionRequest& request);
  void close_stream(StreamId stream);
  bool has_stream(StreamId stream) const { return streams_.contains(stream); }
  bool has_streams() const { return !streams_.empty(); }
  const std::string& get_address(StreamId stream) const { return streams_.at(stream).address; }
  // Call it once the workers see all of frame.
  void record_frame(StreamId stream, const ParentFrame& frame);

  // Requires that the leases from the previous parent have ended.
  void set_parent(StreamId stream, ClusterVersion version);
  // Tells the parent that its leases have ended.
  void release_parent();
  StreamId get_parent_stream() const { return parent_stream_; }
  void record_service_start() { is_serving_ = true; }
  void record_dismissal() { is_dismissed_ = true; }
  void record_capacity(const ParentCapacity& capacity) { is_weak_ = capacity.is_weak; }
  bool is_weak() const { return is_weak_; }
  bool is_serving() const { return is_serving_; }
  bool is_dismissed() const { return is_dismissed_; }
  // False also if the parent is late, because a write that it has not answered has an unknown outcome.
  bool has_room_for_write() const;

  // Requires a parent.
  void send_item(const ChildItem& item);
  void send_batches();
  // The streams to former parents that have confirmed the release.
  std::vector<StreamId> find_released_streams() const;
  std::vector<StreamId> find_silent_streams() const;

 private:
  struct Stream {
    std::string address;
    ClusterVersion version = kFirstClusterVersion;  // See AdmissionReply::stream_version.
    FrameBuilder<ChildFrame> builder;
    Time receive_time;
    uint64_t applied_number = 0;
    bool needs_acknowledgement = false;
    uint64_t sent_bytes = 0;
    uint64_t delivered_bytes = 0;
    uint64_t release_offset = UINT64_MAX;  // The end of the frame with StreamEnd.
  };

  void queue_item(StreamId id, const ChildItem& item);
  void send_frame(StreamId id, Stream& stream);

  CacheContext& context_;
  std::map<StreamId, Stream> streams_;
  StreamId parent_stream_ = kNoStream;
  bool is_serving_ = false;
  bool is_dismissed_ = false;
  bool is_weak_ = false;
};

}  // namespace coblob::protocol
