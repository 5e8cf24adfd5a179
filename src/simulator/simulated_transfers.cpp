#include "simulator/simulated_transfers.h"

#include <algorithm>

#include "simulator/cluster.h"

namespace coblob::simulator {
namespace {

constexpr Duration kPullStepInterval = 10ms;
constexpr Duration kPullStallTimeout = 500ms;

}  // namespace

SimulatedTransfers::SimulatedTransfers(Cluster& cluster, Daemon& daemon)
    : cluster_(cluster), context_(cluster.context), daemon_(daemon) {}

Value SimulatedTransfers::find_shared_value(ValueId id) const {
  const auto position = shared_values_.find(id);
  return position == shared_values_.end() ? nullptr : position->second.lock();
}

TransferState SimulatedTransfers::get_transfer_state(ValueId id) const {
  TransferState state{.upload_count = static_cast<uint32_t>(uploads_.count(id))};
  if (const auto pull = pulls_.find(id); pull != pulls_.end()) state.received_size = pull->second.received_size;
  if (const Value value = find_shared_value(id)) state.received_size = value->size();
  return state;
}

void SimulatedTransfers::pull_value(ValueId id, size_t size, NodeId source, Callback callback) {
  Pull& pull = pulls_[id];
  context_.write_trace("n{} <- n{} pull of {}:{} starts at offset={}", daemon_.get_id(), source, id.origin, id.sequence,
                       pull.received_size);
  pull.size = size;
  pull.attempt = ++last_attempt_;
  pull.contact_time = context_.get_time();
  pull.callback = std::move(callback);
  set_source(id, pull, source);
  schedule_step(id, pull.attempt, 100us + context_.random.draw_skewed_duration(context_.rates.max_pull_delay));
}

void SimulatedTransfers::cancel_pull(ValueId id) {
  if (auto pull = pulls_.extract(id)) set_source(id, pull.mapped(), kNoNode);
}

void SimulatedTransfers::cancel_all_pulls() {
  while (!pulls_.empty()) cancel_pull(pulls_.begin()->first);
}

SimulatedTransfers& SimulatedTransfers::get_peer(NodeId node) const { return cluster_.get_daemon(node).transfers; }

void SimulatedTransfers::set_source(ValueId id, Pull& pull, NodeId source) {
  if (pull.source != kNoNode) get_peer(pull.source).uploads_.extract(id);
  if (source != kNoNode) get_peer(source).uploads_.insert(id);
  pull.source = source;
  pull.value = nullptr;
}

void SimulatedTransfers::schedule_step(ValueId id, uint64_t attempt, Duration delay) {
  context_.scheduler.schedule_action(delay, [this, id, attempt] {
    const auto pull = pulls_.find(id);
    if (pull != pulls_.end() && pull->second.attempt == attempt) run_step(id, pull->second);
  });
}

void SimulatedTransfers::run_step(ValueId id, Pull& pull) {
  SimulatedTransfers& source = get_peer(pull.source);
  Daemon& peer = source.daemon_;
  const bool is_reachable = !cluster_.network.is_cut(daemon_.get_host(), peer.get_host()) &&
                            !cluster_.network.is_cut(peer.get_host(), daemon_.get_host());
  if (!daemon_.is_peer_known(pull.source) || (is_reachable && cluster_.is_refusing(peer)) || has_cycle(id) ||
      context_.random.draw_bool(context_.rates.pull_failure_probability)) {
    return finish_attempt(id, pull, nullptr);
  }

  const bool is_responsive = is_reachable && peer.is_running() && !peer.get_loop().is_paused();
  const auto source_pull = source.pulls_.find(id);
  if (is_responsive && !pull.value) pull.value = source.find_shared_value(id);
  if (is_responsive && (pull.value || (source_pull != source.pulls_.end() && source_pull->second.source != kNoNode))) {
    pull.contact_time = context_.get_time();
    const size_t available_size = pull.value ? pull.value->size() : source_pull->second.received_size;
    if (available_size > pull.received_size && !daemon_.get_loop().is_paused()) {
      const size_t step_size = std::min(available_size - pull.received_size, get_step_size(source));
      pull.received_size += step_size;
      totals_.received_bytes += step_size;
      source.totals_.sent_bytes += step_size;
    }
  }
  if (pull.value && pull.value->size() != pull.size) return finish_attempt(id, pull, nullptr);
  if (pull.value && pull.received_size == pull.size) {
    const MutableValue copy = HeapAllocator().allocate_value(pull.size);
    std::ranges::copy(pull.value->get_bytes(), copy->data());
    if (!find_shared_value(id)) share_value(id, copy);
    return finish_attempt(id, pull, copy);
  }
  if (context_.get_time() >= pull.contact_time + kPullStallTimeout) {
    return finish_attempt(id, pull, nullptr);
  }
  schedule_step(id, pull.attempt, kPullStepInterval);
}

size_t SimulatedTransfers::get_step_size(const SimulatedTransfers& source) const {
  const auto get_share = [this](const SimulatedTransfers& node, size_t pull_count) {
    constexpr size_t kSampleSize = size_t{1} << 20;
    const HostIndex host = node.daemon_.get_host();
    const Duration sample_time = std::max(cluster_.network.get_transfer_time(host, host, kSampleSize), Duration(1));
    const uint64_t step_size =
        std::min<uint64_t>(kSampleSize * kPullStepInterval.count() / sample_time.count(),
                           std::min(node.bytes_per_second, node.allowed_rate_) / (1s / kPullStepInterval));
    return std::max<uint64_t>(step_size / pull_count, 1);
  };
  return std::min(get_share(source, source.uploads_.size()), get_share(*this, pulls_.size()));
}

bool SimulatedTransfers::has_cycle(ValueId id) const {
  const SimulatedTransfers* node = this;
  for (uint32_t depth = 0; depth < context_.config.max_host_count; ++depth) {
    const auto pull = node->pulls_.find(id);
    if (pull == node->pulls_.end() || pull->second.source == kNoNode) return false;
    node = &get_peer(pull->second.source);
    if (node == this) return true;
  }
  return false;
}

void SimulatedTransfers::finish_attempt(ValueId id, Pull& pull, const Value& value) {
  context_.write_trace("n{} <- n{} pull of {}:{} {}", daemon_.get_id(), pull.source, id.origin, id.sequence,
                       value ? "completed" : "failed");
  set_source(id, pull, kNoNode);
  pull.value = value;
  daemon_.get_loop().post_handler([this, id, attempt = pull.attempt](Time now) {
    const auto found = pulls_.find(id);
    if (found == pulls_.end() || found->second.attempt != attempt) return;
    const Callback callback = std::move(found->second.callback);
    Value result = std::move(found->second.value);
    if (result) pulls_.erase(found);
    callback(std::move(result), now);
  });
}

}  // namespace coblob::simulator
