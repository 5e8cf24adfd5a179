#include "protocol/children/child_streams.h"

#include <absl/strings/escaping.h>

namespace coblob::protocol {
namespace {

// Each frame and its acknowledgement cost two system calls, so all streams together get at most 4,000 batches a second.
constexpr Duration kBatchIntervalPerChild = 250us;
constexpr size_t kMaxBatchBytes = 1 << 20;
constexpr uint64_t kCongestionBytes = 8 << 20;
constexpr uint64_t kMaxUnacknowledgedBytes = 64 << 20;
// All streams together may queue this part of the node's memory. Half of that makes the longer ones congested.
constexpr uint64_t kBacklogDivisor = 16;
// Twice the replies to a full read window, which a healthy child can await for as long as the parent's link is busy.
constexpr uint64_t kMaxRequestedBytes = 4 << 20;

}  // namespace

std::optional<ChildIndex> ChildStreams::add_child(StreamId stream, const AdmissionRequest& request,
                                                  ClusterVersion version) {
  const auto index =
      static_cast<ChildIndex>(std::ranges::find(children_, State::kUnused, &Child::state) - children_.begin());
  if (index == kMaxChildCount) return std::nullopt;
  if (index == children_.size()) children_.emplace_back();
  children_[index] = {.stream = stream, .name = absl::CHexEscape(request.name), .version = version};
  set_state(index, State::kAdmitted);
  return index;
}

std::optional<ChildIndex> ChildStreams::find_child(StreamId stream) const {
  const auto child = std::ranges::find_if(children_, [stream](const Child& other) {
    return other.stream == stream && other.state != State::kUnused && other.state != State::kClosed;
  });
  return child == children_.end() ? std::nullopt : std::optional<ChildIndex>(child - children_.begin());
}

void ChildStreams::set_state(ChildIndex child, State state) {
  sets_[static_cast<size_t>(std::exchange(children_[child].state, state))] &= ~make_child_set(child);
  sets_[static_cast<size_t>(state)] |= make_child_set(child);
  if (state == State::kEnded) context_.child_barrier.record_release(child);
  if (state == State::kClosed) children_[child] = {.state = state};
}

Duration ChildStreams::get_delay(const Child& child) const {
  return child.sent_frames.empty() ? Duration::zero() : context_.now - child.sent_frames.front().send_time;
}

ChildSet ChildStreams::find_stalled_children() const {
  ChildSet stalled_children = 0;
  for (ChildIndex index = 0; index < children_.size(); ++index) {
    const Child& child = children_[index];
    if (get_delay(child) > get_fallback_timeout(context_.config) || child.sent_bytes > kMaxUnacknowledgedBytes)
      stalled_children |= make_child_set(index);
  }
  if (stalled_children != 0 || count_backlog_bytes() <= get_max_backlog_bytes()) return stalled_children;
  // Drops and replies cannot be omitted. The longest stream may have one large reply, so only the others count.
  const auto longest = std::ranges::max_element(children_, {}, get_backlog_bytes);
  if (count_backlog_bytes() - get_backlog_bytes(*longest) <= get_max_backlog_bytes()) return 0;
  const auto get_excess_delay = [this](const Child& child) {
    return get_backlog_bytes(child) > kMaxRequestedBytes ? get_delay(child) : Duration::zero();
  };
  const auto latest = std::ranges::max_element(children_, {}, get_excess_delay);
  return get_excess_delay(*latest) > context_.get_heartbeat_interval() ? make_child_set(latest - children_.begin()) : 0;
}

uint64_t ChildStreams::count_backlog_bytes() const {
  uint64_t byte_count = 0;
  for (const Child& child : children_) byte_count += get_backlog_bytes(child);
  return byte_count;
}

uint64_t ChildStreams::get_max_backlog_bytes() const {
  return std::max(context_.config.total_bytes / kBacklogDivisor, 2 * kCongestionBytes);
}

bool ChildStreams::is_congested(ChildIndex child) const {
  const uint64_t byte_count = get_backlog_bytes(children_[child]);
  const uint64_t shared_bytes = get_max_backlog_bytes() / 2;
  return byte_count > kCongestionBytes ||
         (byte_count * children_.size() > shared_bytes && count_backlog_bytes() > shared_bytes);
}

bool ChildStreams::record_frame(ChildIndex index, const ChildFrame& frame, size_t frame_size) {
  Child& child = children_[index];
  if (frame.applied_number != child.applied_number) {
    if (std::ranges::find(child.sent_frames, frame.applied_number, &SentFrame::number) == child.sent_frames.end())
      return false;
    child.applied_number = frame.applied_number;
    for (; !child.sent_frames.empty() && child.sent_frames.front().number <= frame.applied_number;
         child.sent_frames.pop_front())
      child.sent_bytes -= child.sent_frames.front().size;
    context_.child_barrier.record_acknowledgement(index, frame.applied_number);
  }
  child.received_bytes += frame_size;
  // The frame with the shortest delay gives the longest leases. The margin for drift soon makes an old one worse.
  if (child.reference_time == kDistantPast || frame.clock_reading >= convert_time(child, context_.now)) {
    child.reference_reading = frame.clock_reading;
    child.reference_time = context_.now;
  }
  return true;
}

Duration ChildStreams::convert_time(const Child& child, Time time) {
  return child.reference_reading + subtract_drift(time - child.reference_time);
}

void ChildStreams::queue_item(ChildSet children, const ParentItem& item) {
  children &= ~get_children(State::kClosed);
  if (children == 0) return;
  std::string encoded_item;
  ClusterVersion encoded_version = kDefaultEncodingVersion;
  visit_children(children, [&](ChildIndex index) {
    Child& child = children_[index];
    COBLOB_CHECK(child.version >= get_first_version(item), "item with index ", item.index());
    if (std::exchange(encoded_version, child.version) != child.version)
      encoded_item = encode_object(item, child.version);
    child.builder.append_item(encoded_item);
    if (child.builder.get_size() >= kMaxBatchBytes) send_frame(child);
  });
}

void ChildStreams::send_item(ChildIndex child, const ParentItem& item) {
  queue_item(make_child_set(child), item);
  request_flush(child);
}

void ChildStreams::announce_history(ChildIndex child) {
  const HistoryId history_id = context_.map.get_history_id();
  if (children_[child].version >= HistoryNotice::kFirstVersion &&
      std::exchange(children_[child].history_id, history_id) != history_id)
    send_item(child, HistoryNotice{history_id});
}

void ChildStreams::announce_shard_faults(ChildIndex child, const ShardFaultNotice& notice) {
  if (children_[child].version >= ShardFaultNotice::kFirstVersion &&
      std::exchange(children_[child].shard_faults, notice) != notice)
    send_item(child, notice);
}

void ChildStreams::send_frame(Child& child) {
  const uint64_t number = context_.child_barrier.allocate_number();
  child.builder.finish_frame({number, child.received_bytes}, [&](ByteSpan frame) {
    child.sent_frames.push_back({number, context_.now, frame.size()});
    child.sent_bytes += frame.size();
    ++context_.counters.child_frames_sent;
    context_.counters.child_bytes_sent += frame.size();
    context_.environment.send_child_frame(child.stream, frame);
  });
  child.is_urgent = false;
  child.last_send_time = context_.now;
}

Time ChildStreams::send_batches() {
  visit_children(get_children(State::kClosed), [this](ChildIndex index) {
    if (context_.child_barrier.get_deadline(index) <= context_.now) set_state(index, State::kUnused);
  });
  const ChildSet open_children = get_current_children() | get_children(State::kEnded);
  const bool is_batch_due = context_.now >= next_batch_time_;
  Time next_time = kDistantFuture;
  visit_children(open_children, [&](ChildIndex index) {
    announce_history(index);
    Child& child = children_[index];
    // An empty frame shows the child that this node runs, and its acknowledgement shows the same of the child.
    const bool is_idle = context_.now >= child.last_send_time + context_.get_heartbeat_interval();
    const bool has_news = child.builder.has_items() ||
                          (child.state == State::kServing && child.delegated_extension_count != extension_count_);
    if (child.is_urgent || is_idle || (has_news && is_batch_due)) {
      if (is_batch_due && !child.is_urgent)
        next_batch_time_ = std::max(next_batch_time_, context_.now) + kBatchIntervalPerChild;
      if (child.state == State::kServing) delegate_leases(index);
      send_frame(child);
    } else if (has_news) {
      next_time = std::min(next_time, next_batch_time_);
    }
    next_time = std::min(next_time, child.last_send_time + context_.get_heartbeat_interval());
  });
  return next_time;
}

void ChildStreams::delegate_leases(ChildIndex index) {
  Child& child = children_[index];
  const bool is_full = context_.now >= child.full_delegation_time + context_.get_heartbeat_interval();
  if (!is_full && child.delegated_extension_count == extension_count_) return;
  const uint64_t previous_count = std::exchange(child.delegated_extension_count, extension_count_);
  if (is_full) child.full_delegation_time = context_.now;

  const Duration delay = get_delay(child);
  const Time max_deadline =
      std::min(deadlines_.get_latest_deadline(), context_.now - delay + context_.config.node_lease);
  // Such a lease would probably arrive after its end, but each write would wait for it.
  if (max_deadline <= context_.now + delay) return;
  context_.child_barrier.record_grant(index, max_deadline);

  const Time common_deadline = std::min(deadlines_.get_common_deadline(), max_deadline);
  LeaseDelegation delegation;
  if (common_deadline > context_.now) delegation.common_deadline = convert_time(child, common_deadline);
  for (ShardId shard{}; common_deadline < max_deadline && shard < shard_extension_counts_.size(); ++shard) {
    const Time deadline = std::min(deadlines_.get_deadline(shard), max_deadline);
    if (deadline > std::max(common_deadline, context_.now) &&
        (is_full || shard_extension_counts_[shard] > previous_count))
      delegation.shard_deadlines.push_back({shard, convert_time(child, deadline)});
  }
  child.builder.append_item(encode_object(ParentItem(std::move(delegation)), child.version));
}

void ChildStreams::extend_all_leases(Time deadline) {
  if (deadline > deadlines_.get_common_deadline()) ++extension_count_;
  deadlines_.extend_all_leases(deadline);
}

void ChildStreams::extend_shard_lease(ShardId shard, Time deadline) {
  if (deadline > deadlines_.get_deadline(shard)) shard_extension_counts_[shard] = ++extension_count_;
  deadlines_.extend_shard_lease(shard, deadline);
}

void ChildStreams::shorten_leases(Time max_deadline) {
  deadlines_.shorten_leases(max_deadline);
  context_.child_barrier.record_change({}, get_readers());
  visit_children(get_children(State::kServing), [this](ChildIndex child) {
    send_item(child, LeaseCancellation());
    children_[child].full_delegation_time = kDistantPast;
  });
}

std::vector<ChildStatus> ChildStreams::get_status() const {
  std::vector<ChildStatus> status;
  visit_children(get_current_children(), [&](ChildIndex index) {
    const Child& child = children_[index];
    status.push_back(
        {child.name, context_.now < context_.child_barrier.get_deadline(index), get_delay(child), child.version});
  });
  return status;
}

}  // namespace coblob::protocol
