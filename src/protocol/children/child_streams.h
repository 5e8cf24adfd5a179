#pragma once

#include <deque>

#include "protocol/common/shard_deadlines.h"
#include "protocol/format/child_messages.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// A parent's streams to its children: batches their items, takes their acknowledgements, and delegates its leases.
//
// Invariant: a deadline that a child gets ends no later than the one that the workers of this node have for that shard
// at the same position in the stream.
class ChildStreams {
 public:
  enum class State : uint8_t {
    kUnused,
    kAdmitted,
    kStarting,  // After StreamStart, until the records of this node are new enough.
    kServing,
    kEnded,   // After StreamEnd.
    kClosed,  // The workers of the child may still read until its last deadline.
  };

  explicit ChildStreams(Context& context) : context_(context) {}

  // Returns nullopt if no index is unused.
  std::optional<ChildIndex> add_child(StreamId stream, const AdmissionRequest& request, ClusterVersion version);
  // Returns nullopt for a closed stream.
  std::optional<ChildIndex> find_child(StreamId stream) const;
  StreamId get_stream(ChildIndex child) const { return children_[child].stream; }
  State get_state(ChildIndex child) const { return children_[child].state; }
  void set_state(ChildIndex child, State state);
  ChildSet get_children(State state) const { return sets_[static_cast<size_t>(state)]; }
  // The children that have not ended their stream.
  ChildSet get_current_children() const {
    return get_children(State::kAdmitted) | get_children(State::kStarting) | get_children(State::kServing);
  }
  // The children whose workers can read copies from this node.
  ChildSet get_readers() const { return get_children(State::kServing) | get_children(State::kClosed); }
  // The children whose streams must be closed, because their acknowledgements are too late or their backlogs too large.
  ChildSet find_stalled_children() const;
  // True if child must not get further values or events that it has not asked for.
  bool is_congested(ChildIndex child) const;
  bool has_applied_frame(ChildIndex child, uint64_t number) const { return children_[child].applied_number >= number; }
  bool has_lease() const { return context_.now < deadlines_.get_latest_deadline(); }

  // Returns false if frame acknowledges a number that was not sent.
  bool record_frame(ChildIndex index, const ChildFrame& frame, size_t frame_size);
  // The item leaves with the next batch. It is omitted for a closed stream.
  void queue_item(ChildSet children, const ParentItem& item);
  // The same, but the batch leaves at the end of this event.
  void send_item(ChildIndex child, const ParentItem& item);
  // Queues a HistoryNotice unless child has the current one.
  void announce_history(ChildIndex child);
  // The same for notice.
  void announce_shard_faults(ChildIndex child, const ShardFaultNotice& notice);
  void request_flush(ChildIndex child) { children_[child].is_urgent = true; }
  // Returns the time of the next call.
  Time send_batches();

  // See CacheStore.
  void extend_all_leases(Time deadline);
  void extend_shard_lease(ShardId shard, Time deadline);
  void shorten_leases(Time max_deadline);

  std::vector<ChildStatus> get_status() const;

 private:
  struct SentFrame {
    uint64_t number = 0;
    Time send_time;
    size_t size = 0;
  };
  struct Child {
    State state = State::kUnused;
    StreamId stream = 0;
    std::string name;
    ClusterVersion version = kFirstClusterVersion;  // See AdmissionReply::stream_version.
    FrameBuilder<ParentFrame> builder;
    bool is_urgent = false;
    Time last_send_time = kDistantPast;
    std::deque<SentFrame> sent_frames;  // The unacknowledged ones.
    uint64_t sent_bytes = 0;            // Of sent_frames.
    uint64_t applied_number = 0;
    uint64_t received_bytes = 0;
    // The child's clock had this reading at or before reference_time.
    Duration reference_reading{};
    Time reference_time = kDistantPast;
    uint64_t delegated_extension_count = 0;  // The extensions that the last LeaseDelegation included.
    Time full_delegation_time = kDistantPast;
    HistoryId history_id = 0;       // Of the last HistoryNotice.
    ShardFaultNotice shard_faults;  // The last one.
  };

  // Returns a reading that the clock of child reaches at or before time, which is not before its reference time.
  static Duration convert_time(const Child& child, Time time);
  Duration get_delay(const Child& child) const;
  static uint64_t get_backlog_bytes(const Child& child) { return child.sent_bytes + child.builder.get_size(); }
  uint64_t count_backlog_bytes() const;
  uint64_t get_max_backlog_bytes() const;
  void delegate_leases(ChildIndex index);
  void send_frame(Child& child);

  Context& context_;
  std::vector<Child> children_;
  std::array<ChildSet, static_cast<size_t>(State::kClosed) + 1> sets_{};
  ShardDeadlines deadlines_{context_.config.cluster.shard_count};
  uint64_t extension_count_ = 0;
  std::vector<uint64_t> shard_extension_counts_ = std::vector<uint64_t>(context_.config.cluster.shard_count);
  Time next_batch_time_ = kDistantPast;
};

}  // namespace coblob::protocol
