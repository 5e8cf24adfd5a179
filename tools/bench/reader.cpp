#include "bench/reader.h"

#include <fmt/format.h>

namespace coblob::bench {
namespace {

using namespace std::chrono_literals;

// On a node under a fault, one blocked read must not suppress the many reads that test P4.
constexpr Duration kFaultedNodeReadTimeout = 5ms;
constexpr ReadOptions kLinearizableReadOptions{.linearizable = true};
constexpr ReadOptions kUntimedReadOptions{.timeout = 10s};
constexpr int kUntimedReadAttemptCount = 3;
constexpr uint32_t kMaxUnansweredReadBackCount = 2;

bool is_answer(Status status) { return status == Status::kOk || status == Status::kNotFound; }

}  // namespace

bool is_overwrite_miss(const Observation& previous, const Observation& miss, const NodeState& node) {
  if (previous.blob != miss.blob || previous.version == 0 || previous.is_absent) return false;
  const Nanoseconds restart_end = node.restart_end;
  const bool has_restarted_since = previous.start < restart_end && restart_end <= miss.start;
  return previous.version < miss.version && !has_restarted_since;
}

Reader::Reader(WorkerContext& context)
    : context_(context),
      uses_key_handles_(context.machine.get_options().use_key_handles),
      random_(hash_pair(~context.machine.get_workload().seed, 2 * context.index)),
      verifier_(
          [&state = context.state](const Observation& observation) { push_record(state.observations, observation); },
          context.machine.get_options().verify_all_bytes, random_()) {
  std::vector<double> rates;
  for (const GroupLayout& layout : context.machine.get_layouts()) {
    const Group& group = layout.get_group();
    const GroupAccess& access = context.machine.get_access(context.node, groups_.size());
    const size_t slot_count = access.read_set.get_size();
    groups_.push_back({layout, access.read_set, access.read_ranks.get(), access.statistics[context.index_in_node],
                       access.last_observations.subspan(context.index_in_node * slot_count, slot_count),
                       group.view_hold_time, group.copies_values, group.is_linearizable,
                       group.view_hold_time > 0 ? std::make_unique<std::deque<HeldView>>() : nullptr});
    if (group.copies_values) copy_buffer_.resize(std::max(copy_buffer_.size(), group.max_size));
    rates.push_back(access.reads_per_second);
    reads_per_second_ += access.reads_per_second / context.machine.get_workload().workers_per_node;
  }
  if (reads_per_second_ > 0) group_indices_ = IndexDistribution(rates);
}

// The timed section. Nothing before it touches the store's memory. It is flattened because a call to one of the
// benchmark's own functions would add an instruction TLB miss to the measured time.
template <bool kCopiesValue>
[[gnu::flatten]] Reader::TimedRead Reader::time_call(BlobId blob, const auto& key, const auto&... options) {
  const Client& client = context_.client;
  const std::span<std::byte> destination = copy_buffer_;
  const Nanoseconds start = read_time();
  if constexpr (kCopiesValue) {
    const Result<size_t> size = client.get_into(key, destination, options...);
    const Nanoseconds end = read_time();
    const ByteSpan bytes = destination.first(*size);
    const Status status = size.get_status();
    return {status, {blob, size.get_version(), load_word(bytes, 0), start, status != Status::kOk}, end, bytes};
  } else {
    Result<View> view = client.get(key, options...);
    const ByteSpan bytes = view->get_bytes();
    const volatile uint64_t tag = load_word(bytes, 0);  // The clock read waits for earlier loads.
    const Nanoseconds end = read_time();
    const Status status = view.get_status();
    return {status, {blob, view.get_version(), tag, start, status != Status::kOk}, end, bytes, std::move(*view)};
  }
}

Reader::TimedRead Reader::time_read(const GroupReader& group, BlobId blob) {
  const BlobKey key = group.layout.get_key(blob);
  const auto time_with = [&](const auto&... arguments) {
    return group.copies_values ? time_call<true>(blob, arguments...) : time_call<false>(blob, arguments...);
  };
  if (context_.node_state.outage_until == kInfiniteFuture) [[unlikely]] {
    return time_with(key.get_text(),
                     ReadOptions{.linearizable = group.is_linearizable, .timeout = kFaultedNodeReadTimeout});
  }
  const auto time_with_options = [&](const auto&... options) {
    return uses_key_handles_ ? time_with(KeyHandle(key.get_text()), options...) : time_with(key.get_text(), options...);
  };
  return group.is_linearizable ? time_with_options(kLinearizableReadOptions) : time_with_options();
}

Nanoseconds Reader::execute_read(GroupReader& group, const ReadNotification& target, Nanoseconds due) {
  TimedRead read = time_read(group, target.blob);
  const Observation& observation = read.observation;
  const uint64_t previous_miss_count = std::exchange(miss_count_, context_.client.get_miss_count());
  if (due >= measurement_start_) {
    record_read(group, read, group.last_observations[target.slot], due, miss_count_ == previous_miss_count);
  }
  if (context_.history) context_.history->append_read(observation, read.status, read.end);

  const bool is_cut_off = observation.start > context_.node_state.lease_expiry;
  if (is_cut_off) ++group.statistics.cut_off_check_count;
  if (!is_answer(read.status)) return read.end;
  if (is_cut_off) verifier_.report_violation(ViolationKind::kServedWhileCutOff, observation);
  if (target.version != 0) ++group.statistics.notified_check_count;
  if (observation.version < target.version)
    verifier_.report_violation(ViolationKind::kStaleAfterNotification, observation);
  verifier_.verify_answer(observation, read.bytes, group.last_observations[target.slot]);
  if (group.held_views && !observation.is_absent) group.held_views->push_back({std::move(read.view), observation});
  return read.end;
}

ReadCounts& Reader::get_counts(GroupReader& group, Nanoseconds due) {
  return due < context_.node_state.faulted_until ? group.statistics.on_faulted_nodes
                                                 : group.statistics.on_healthy_nodes;
}

void Reader::record_read(GroupReader& group, const TimedRead& read, const Observation& previous, Nanoseconds due,
                         bool is_hit) {
  ReadCounts& counts = get_counts(group, due);
  ++counts.scheduled;
  if (read.status != Status::kOk) ++group.statistics.statuses[read.status];
  if (!is_answer(read.status)) {
    ++counts.refused;
    return;
  }
  const Nanoseconds latency = read.end - read.observation.start;
  if (latency <= kFastReadLimit && read.observation.start - due <= kMaxReadLateness) ++counts.fast;
  if (is_hit) {
    ++counts.hits;
  } else if (is_overwrite_miss(previous, read.observation, context_.node_state)) {
    ++counts.overwrite_misses;
  }
  group.statistics.latency.add_sample(latency);
}

void Reader::release_views(Nanoseconds now) {
  for (GroupReader& group : groups_) {
    if (!group.held_views) continue;
    auto& views = *group.held_views;
    for (; !views.empty() && views.front().observation.start + group.view_hold_time <= now; views.pop_front()) {
      verifier_.verify_held_view(views.front().observation, views.front().view.get_bytes());
      ++group.statistics.held_view_check_count;
    }
  }
}

void Reader::run_tick(Nanoseconds due, uint64_t total_read_count) {
  WorkerState& state = context_.state;
  Nanoseconds now = read_time();
  for (ReadNotification notification; state.notifications.pop(notification);) {
    now = execute_read(groups_[get_group_index(notification.blob)], notification, due);
  }
  for (; state.completed_read_count < total_read_count; ++state.completed_read_count) {
    GroupReader& group = groups_[group_indices_(random_)];
    if (now - due <= kMaxReadLateness) {
      const uint32_t slot = group.read_set.get_slot((*group.ranks)(random_));
      now = execute_read(group, {.blob = group.read_set.get_blob(slot), .slot = slot}, due);
    } else if (due >= measurement_start_) {
      merge_statistics(get_counts(group, due), {.scheduled = 1, .skipped = 1});
    }
  }
  release_views(now);
}

void Reader::run_schedule() {
  const Machine& machine = context_.machine;
  const Nanoseconds tick = machine.get_workload().tick;
  // The offsets depend only on the seed, so the replacement of a killed worker continues the same schedule.
  const Nanoseconds first_due = machine.get_warmup_start() + static_cast<Nanoseconds>(random_() % tick);
  const double read_count_offset = to_unit_interval(random_());
  const double reads_per_tick = reads_per_second_ * to_seconds(tick);
  const Nanoseconds end = machine.get_measurement_end();
  measurement_start_ = machine.get_measurement_start();
  miss_count_ = context_.client.get_miss_count();
  if (reads_per_second_ == 0 && machine.get_options().machine_count == 1) return sleep_until(end);

  for (uint64_t& tick_count = context_.state.completed_tick_count;; ++tick_count) {
    const Nanoseconds due = first_due + static_cast<Nanoseconds>(tick_count) * tick;
    sleep_until(std::min(due, end));
    if (due >= end) break;
    run_tick(due, static_cast<uint64_t>(read_count_offset + reads_per_tick * static_cast<double>(tick_count + 1)));
  }
  release_views(kInfiniteFuture);
}

Reader::TimedRead Reader::read_with_retries(BlobId blob, Nanoseconds min_duration) {
  const Nanoseconds deadline = read_time() + min_duration;
  for (int attempt = 1;; ++attempt) {
    TimedRead read = time_call<false>(blob, context_.machine.get_key(blob).get_text(), kUntimedReadOptions);
    if (context_.history) context_.history->append_read(read.observation, read.status, read.end);
    const bool is_last_attempt = attempt >= kUntimedReadAttemptCount && read.end >= deadline;
    if (is_answer(read.status) || read.status == Status::kDataLost || is_last_attempt) {
      ++context_.state.processed_blob_count;
      return read;
    }
    sleep_for(100 * kMillisecond);
  }
}

void Reader::preload_cache() {
  const Nanoseconds timeout = context_.machine.get_options().load_timeout_seconds * kSecond;
  for (GroupReader& group : groups_) {
    if (!group.layout.get_group().preload_cache) continue;
    // The least popular blobs come first, so that a cache that is too small ends up with the most popular.
    for (int64_t slot = int64_t{group.read_set.get_size()} - 1 - context_.index_in_node; slot >= 0;
         slot -= context_.machine.get_workload().workers_per_node) {
      const BlobId blob = group.read_set.get_blob(slot);
      const TimedRead read = read_with_retries(blob, timeout);
      if (!is_answer(read.status)) {
        throw std::runtime_error(fmt::format("cannot preload key {} of group {}: {}",
                                             group.layout.get_key(blob).get_text(), group.layout.get_group().name,
                                             get_status_name(read.status)));
      }
      verifier_.verify_answer(read.observation, read.bytes, group.last_observations[slot]);
    }
  }
}

// The writer node has all records of a blob and usually no cached copy. If its machine is lost, a reader node has the
// records that were sent before.
uint32_t Reader::find_read_back_node(const GroupLayout& layout, BlobId blob) const {
  uint32_t node = layout.get_writer_node(blob);
  for (uint32_t index = 0; index < layout.get_reader_count(blob) && context_.machine.get_lost_flag(node); ++index) {
    node = layout.get_reader_node(blob, index);
  }
  return node;
}

void Reader::read_back_rows(uint32_t group_index, uint32_t writer_node) {
  GroupReader& group = groups_[group_index];
  const uint64_t row_count = context_.machine.get_row_count(writer_node, group_index);
  // The run has already failed when a read-back is unanswered; the limit bounds the time spent on further timeouts.
  for (uint64_t row = context_.index_in_node;
       row < row_count && unanswered_read_back_count_ < kMaxUnansweredReadBackCount;
       row += context_.machine.get_workload().workers_per_node) {
    const BlobId blob = group.layout.get_blob(writer_node, row);
    if (find_read_back_node(group.layout, blob) != context_.node) continue;
    const TimedRead read = read_with_retries(blob);
    ++group.statistics.read_back_count;
    if (is_answer(read.status)) {
      verifier_.verify_read_back(read.observation, read.bytes);
    } else if (read.status == Status::kDataLost) {
      verifier_.report_violation(ViolationKind::kLost, read.observation);
    } else {
      verifier_.report_violation(ViolationKind::kUnreadable, read.observation);
      ++unanswered_read_back_count_;
    }
  }
}

void Reader::read_back_blobs() {
  for (uint32_t group_index = 0; group_index < groups_.size(); ++group_index) {
    for (Observation& observation : groups_[group_index].last_observations) verifier_.flush_observation(observation);
    for (uint32_t node = 0; node < context_.machine.get_workload().node_count; ++node) {
      if (node == context_.node || context_.machine.get_lost_flag(node)) read_back_rows(group_index, node);
    }
  }
}

}  // namespace coblob::bench
