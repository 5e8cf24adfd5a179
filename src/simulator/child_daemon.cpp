#include "simulator/child_daemon.h"

#include "simulator/cluster.h"

namespace coblob::simulator {
namespace {

constexpr uint32_t kMaxSimulatedSeedCount = 64;
constexpr Duration kChildPullStepInterval = 10ms;
constexpr Duration kChildPullStallTimeout = 500ms;
// Thousands of children share the bytes of a larger value.
constexpr size_t kMaxCopiedValueSize = 4096;

}  // namespace

ChildDaemon::ChildDaemon(Cluster& cluster, HostIndex host, HostClock clock, NodeId id, DaemonIndex predecessor)
    : DaemonProcess(cluster, host, clock, id, predecessor) {
  protocol::NodeConfig config = context_.config.node;
  config.name = get_host_name(host);
  // As by default, a host that is its own failure domain shares it with no child.
  const uint32_t domain_count = context_.config.failure_domain_count;
  config.failure_domain =
      domain_count < context_.config.max_host_count ? fmt::format("d{}", host % domain_count) : config.name;
  config.max_cluster_version = cluster.get_release(host);
  config.random_seed = context_.random.draw_bits();
  for (HostIndex seed = 0; seed < std::min(context_.config.max_host_count, kMaxSimulatedSeedCount); ++seed)
    config.seed_addresses.push_back(get_host_name(seed));
  node_ = std::make_unique<protocol::CacheNode>(std::move(config), *this, cache_, allocator_, read_clock());
}

void ChildDaemon::end_process(bool is_silent) {
  context_.write_trace("cluster: n{} exits{}", id_, is_silent ? " with its host" : "");
  loop_.stop_thread();
  node_.reset();
  pulls_.clear();
  for (const auto& [stream, network_stream] : std::exchange(network_streams_, {})) {
    if (!is_silent) cluster_.child_network.close_stream(*this, network_stream);
  }
  abort_operations();
}

void ChildDaemon::stop_node() {
  loop_.post_handler([this](Time now) { node_->stop(now); });
}

void ChildDaemon::reset_streams() {
  for (const auto& [stream, network_stream] : network_streams_) cluster_.child_network.reset_stream(network_stream);
}

Time ChildDaemon::advance_node(Time now) {
  const Time next_time = node_->advance(now);
  if (node_->get_phase() == protocol::NodePhase::kFailed)
    context_.report_violation("node_failed", "n{}: {}", id_, node_->get_failure_reason());
  check_operation_deadlines(next_time);
  return next_time;
}

void ChildDaemon::flush_output() {
  cluster_.child_network.flush_frames(*this);
  if (node_->get_phase() >= protocol::NodePhase::kStopped) end_process(/*is_silent=*/false);
}

void ChildDaemon::open_stream(StreamId stream, const std::string& address) {
  network_streams_[stream] =
      cluster_.child_network.open_stream(*this, stream, forced_parent_host.value_or(parse_host_name(address)));
}

void ChildDaemon::send_frame(StreamId stream, ByteSpan frame) {
  cluster_.child_network.queue_frame(*this, network_streams_.at(stream), frame);
}

void ChildDaemon::close_stream(StreamId stream) {
  cluster_.child_network.close_stream(*this, network_streams_.extract(stream).mapped());
}

void ChildDaemon::set_parent(NodeId parent, const std::string& /*address*/) {
  parent_ = &cluster_.get_daemon(parent);
  ++context_.coverage.child_admissions;
}

void ChildDaemon::pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) {
  const Duration delay = 2 * cluster_.child_network.draw_delay(*this, parent_->get_host()) +
                         context_.random.draw_skewed_duration(context_.rates.max_pull_delay);
  pulls_[id] = {++last_attempt_, size, context_.get_time() + delay + kChildPullStallTimeout, std::move(callback)};
  schedule_pull_step(id, last_attempt_, delay);
}

void ChildDaemon::schedule_pull_step(ValueId id, uint64_t attempt, Duration delay) {
  context_.scheduler.schedule_action(delay, [this, id, attempt] {
    const auto pull = pulls_.find(id);
    if (pull != pulls_.end() && pull->second.attempt == attempt) run_pull_step(id, pull->second);
  });
}

void ChildDaemon::run_pull_step(ValueId id, const Pull& pull) {
  const bool is_responsive = parent_->is_running() && !parent_->get_loop().is_paused() &&
                             cluster_.child_network.is_reachable(*this, parent_->get_host());
  Value value = is_responsive ? parent_->find_shared_value(id) : nullptr;
  if (!value && context_.get_time() < pull.stall_time)
    return schedule_pull_step(id, pull.attempt, kChildPullStepInterval);
  if (value && (value->size() != pull.size || context_.random.draw_bool(context_.rates.pull_failure_probability)))
    value.reset();
  if (value && pull.size <= kMaxCopiedValueSize) {
    const MutableValue copy = allocator_.allocate_value(pull.size);
    std::ranges::copy(value->get_bytes(), copy->data());
    value = copy;
  }
  loop_.post_handler([this, id, attempt = pull.attempt, value](Time now) {
    const auto found = pulls_.find(id);
    if (found != pulls_.end() && found->second.attempt == attempt) pulls_.extract(found).mapped().callback(value, now);
  });
}

Status ChildDaemon::make_room(size_t /*size*/) {
  return context_.random.draw_bool(context_.rates.pull_failure_probability) ? Status::kResourceExhausted : Status::kOk;
}

void ChildDaemon::write_log(protocol::LogLevel /*level*/, std::string_view text) {
  context_.write_trace("n{} log: {}", id_, text);
}

}  // namespace coblob::simulator
