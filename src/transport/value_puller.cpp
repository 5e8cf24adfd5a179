#include "transport/value_puller.h"

#include "platform/clock.h"
#include "transport/tcp_state.h"

namespace coblob::transport {
namespace {

constexpr size_t kMaxTransfersPerQueue = 32;
constexpr size_t kMaxSmallValueSize = size_t{1} << 20;

}  // namespace

ValuePuller::ValuePuller(TransportContext& context, Dependencies dependencies)
    : context_(context), dependencies_(dependencies), sweep_timer_(context.io_context) {}

void ValuePuller::pull_value(ValueId id, size_t size, NodeId source, std::function<void(Value)> callback) {
  if (const auto entry = pulls_.find(id); entry != pulls_.end() && entry->second->size != size) cancel_pull(id);
  PullHandle& pull = pulls_[id];
  if (!pull) pull = std::make_shared<Pull>(Pull{id});
  stop_attempt(pull);
  pull->size = size;
  pull->source = source;
  pull->callback = std::move(callback);
  pull->is_retry = false;
  if (!pull->is_receiving) start_attempt(pull);
}

void ValuePuller::cancel_pull(ValueId id) {
  const auto entry = pulls_.extract(id);
  if (!entry) return;
  const PullHandle& pull = entry.mapped();
  stop_attempt(pull);
  pull->progress->mark_abandoned();
  if (dependencies_.table.find_value(id).progress == pull->progress) dependencies_.table.erase_value(id);
}

void ValuePuller::start_attempt(const PullHandle& pull) {
  if (const Value local_value = dependencies_.table.find_complete_value(pull->id)) {
    return post_completion(pull, local_value->size() == pull->size ? local_value : nullptr);
  }
  if (pull->size > kMaxValueSize || dependencies_.router.find_address(pull->source) == nullptr) {
    return post_completion(pull, nullptr);
  }
  if (!pull->buffer) pull->buffer = dependencies_.allocator.allocate_value(pull->size);
  dependencies_.server.share_value(pull->id, {pull->buffer, pull->progress});
  if (sources_.empty()) schedule_idle_sweep();
  sources_.try_emplace(pull->source, context_.io_context);
  get_queue(*pull).pulls.push_back(pull);
  start_queued_pulls(pull->source);
}

void ValuePuller::stop_attempt(const PullHandle& pull) {
  ++pull->attempt;
  pull->callback = nullptr;
  pull->progress->set_interrupted(true);
  if (sources_.contains(pull->source)) get_queue(*pull).pulls.remove(pull);
}

void ValuePuller::close_idle_streams(NodeId source) {
  if (const auto entry = sources_.find(source); entry != sources_.end()) entry->second.idle_streams.clear();
}

ValuePuller::PullQueue& ValuePuller::get_queue(const Pull& pull) {
  return sources_.at(pull.source).queues[pull.size <= kMaxSmallValueSize ? 0 : 1];
}

void ValuePuller::start_queued_pulls(NodeId source_id) {
  Source& source = sources_.at(source_id);
  size_t required_count = 0;
  for (PullQueue& queue : source.queues) {
    while (!queue.pulls.empty() && queue.transfer_count < kMaxTransfersPerQueue && !source.idle_streams.empty()) {
      start_transfer(queue.pulls.front(), std::move(source.idle_streams.back().stream));
      queue.pulls.pop_front();
      source.idle_streams.pop_back();
    }
    required_count += std::min(queue.pulls.size(), kMaxTransfersPerQueue - queue.transfer_count);
  }
  if (required_count == 0) return;
  const std::string* address = dependencies_.router.find_address(source_id);
  if (address == nullptr) return fail_queued_pulls(source_id);
  if (!source.is_watched || source.connecting_count == 0) source.watch_start = read_clock();
  while (source.connecting_count < required_count) connect_to_source(source_id, *address);
  if (!source.is_watched) watch_for_silence(source_id);
}

void ValuePuller::connect_to_source(NodeId source_id, const std::string& address) {
  ++sources_.at(source_id).connecting_count;
  dependencies_.connector.connect_to_peer(source_id, address, Channel::kBulk,
                                          [this, source_id](TaskResult<PeerStream> result) {
                                            --sources_.at(source_id).connecting_count;
                                            if (!result.error) {
                                              enlarge_receive_buffer(result.value.stream->get_descriptor());
                                              return add_idle_stream(source_id, std::move(result.value.stream));
                                            }
                                            fail_queued_pulls(source_id);
                                            if (result.error->get_cause() == FailureCause::kRefused)
                                              context_.handlers.report_peer_refused(source_id);
                                          });
}

// The attempts continue, so the next pull finds a connection however long the round trip is.
void ValuePuller::watch_for_silence(NodeId source_id) {
  Source& source = sources_.at(source_id);
  const Time now = read_clock();
  const Time deadline =
      context_.get_path(source_id)->get_silence_deadline(source.watch_start, context_.options.stall_timeout);
  source.is_watched = source.connecting_count > 0 && now < deadline;
  if (source.is_watched) {
    source.silence_timer.expires_after(deadline - now);
    source.silence_timer.async_wait(lifetime_.guard([this, source_id, deadline](asio::error_code) {
      // This process was paused, which is no failure of the source.
      if (read_clock() > deadline + context_.options.stall_timeout / 2)
        sources_.at(source_id).watch_start = read_clock();
      watch_for_silence(source_id);
    }));
  } else if (source.connecting_count > 0) {
    fail_queued_pulls(source_id);
  }
}

void ValuePuller::add_idle_stream(NodeId source_id, StreamPointer stream) {
  sources_.at(source_id).idle_streams.push_back({std::move(stream), read_clock() + context_.options.bulk_idle_timeout});
  start_queued_pulls(source_id);
}

void ValuePuller::start_transfer(const PullHandle& pull, StreamPointer stream) {
  PullQueue& queue = get_queue(*pull);
  ++queue.transfer_count;
  pull->is_receiving = true;
  pull->progress->set_interrupted(false);
  TransferParameters parameters{std::move(stream), context_.get_path(pull->source), dependencies_.scheduler,
                                context_.local_id, context_.options.stall_timeout,  AddressLock(pull->buffer),
                                pull->progress};
  dependencies_.bulk_pool.run_task(
      receive_value(std::move(parameters), pull->id, {pull->buffer->data(), pull->buffer->size()}),
      [this, pull, &queue, attempt = pull->attempt, source = pull->source](TaskResult<TransferResult> result) {
        --queue.transfer_count;
        finish_transfer(pull, attempt, source, std::move(result));
      });
}

void ValuePuller::finish_transfer(const PullHandle& pull, uint64_t attempt, NodeId source_id,
                                  TaskResult<TransferResult> result) {
  pull->is_receiving = false;
  const bool is_current = attempt == pull->attempt;
  // The source may have closed this connection, and so all older ones, while they were idle.
  const bool should_retry = is_current && result.error && result.error->get_cause() == FailureCause::kClosed &&
                            !std::exchange(pull->is_retry, true);
  if (should_retry) {
    close_idle_streams(source_id);
    get_queue(*pull).pulls.push_front(pull);
  }
  if (result.error) {
    start_queued_pulls(source_id);
  } else {
    add_idle_stream(source_id, std::move(result.value.stream));
  }
  if (should_retry || !pull->callback) return;
  if (result.error || !result.value.has_value)
    return is_current ? complete_attempt(pull, nullptr) : start_attempt(pull);

  context_.statistics.pulled_value_bytes += pull->size;
  // A complete value that was shared during the transfer keeps its entry.
  Value value = dependencies_.table.find_complete_value(pull->id);
  if (!value) dependencies_.table.store_value(pull->id, {value = pull->buffer});
  complete_attempt(pull, std::move(value));
}

void ValuePuller::fail_queued_pulls(NodeId source_id) {
  for (PullQueue& queue : sources_.at(source_id).queues) {
    for (const PullHandle& pull : std::exchange(queue.pulls, {})) post_completion(pull, nullptr);
  }
}

void ValuePuller::post_completion(const PullHandle& pull, Value result) {
  asio::post(context_.io_context, lifetime_.guard([this, pull, attempt = pull->attempt, result = std::move(result)] {
    if (attempt == pull->attempt) complete_attempt(pull, result);
  }));
}

void ValuePuller::complete_attempt(const PullHandle& pull, Value result) {
  if (result) {
    pulls_.erase(pull->id);
  } else {
    ++context_.statistics.failed_pull_count;
  }
  const Time now = read_clock();
  pull->progress->mark_sourceless(
      std::clamp(context_.get_path(pull->source)->get_last_input_time(), now - context_.options.stall_timeout, now));
  std::exchange(pull->callback, nullptr)(std::move(result));
}

void ValuePuller::schedule_idle_sweep() {
  sweep_timer_.expires_after(context_.options.bulk_idle_timeout);
  sweep_timer_.async_wait(lifetime_.guard([this](asio::error_code) {
    const Time now = read_clock();
    for (auto& [id, source] : sources_) {
      std::erase_if(source.idle_streams, [now](const IdleStream& idle) { return idle.expiry_time <= now; });
    }
    std::erase_if(sources_, [](const auto& entry) {
      const Source& source = entry.second;
      return source.idle_streams.empty() && source.connecting_count == 0 && !source.is_watched &&
             std::ranges::all_of(source.queues, [](const PullQueue& queue) { return queue.transfer_count == 0; });
    });
    if (!sources_.empty()) schedule_idle_sweep();
  }));
}

}  // namespace coblob::transport
