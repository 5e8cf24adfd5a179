#include "simulator/daemon.h"

#include <algorithm>

#include <utility>

#include "base/codec.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMaxCallbackDelay = 200ms;
constexpr Duration kProbeTimeout = 300ms;
constexpr Duration kMaxDiskDelay = 20ms;
constexpr WallTime kWallClockStart = 500'000h;

}  // namespace

Daemon::Daemon(Cluster& cluster, HostIndex host, HostClock clock, const protocol::NodeConfig& config,
               DaemonIndex predecessor)
    : transfers(cluster, *this),
      cluster_(cluster),
      context_(cluster.context),
      host_(host),
      clock_(clock),
      id_(config.id),
      name_(config.name),
      token_(protocol::get_incarnation_token(config)),
      loop_(
          context_, clock_, [this](Time now) { return advance_node(now); }, [this] { flush_output(); }),
      cache_(context_, clock_,
             [this](KeyIndex key, const CacheEntry& entry) {
               context_.write_trace("n{} caches key={:?} version={} is_present={} is_settled={}", id_,
                                    context_.config.keys[key], format_version(entry.version), entry.value != nullptr,
                                    entry.is_settled);
               cluster_.checker.check_cache_entry(index_, key, entry);
             }),
      index_(cluster.checker.add_node(id_, predecessor, cache_)) {}

void Daemon::start_node(protocol::NodeConfig config, protocol::SavedState saved_state) {
  // A file does not keep the identity of buffers.
  for (protocol::SavedReplica& replica : saved_state.replicas)
    replica = decode_object<protocol::SavedReplica>(as_byte_span(encode_object(replica))).value();
  node_ = std::make_unique<protocol::Node>(std::move(config), *this, cache_, allocator_, std::move(saved_state),
                                           read_clock());
}

protocol::NodeStatus Daemon::get_status() {
  const protocol::NodeStatus summary = node_->get_status(read_clock(), protocol::StatusDetail::kSummary);
  protocol::NodeStatus status = node_->get_status(read_clock(), protocol::StatusDetail::kFull);
  const auto check_count = [this](std::string_view name, int64_t count, int64_t expected_count) {
    if (count == expected_count) return;
    context_.report_violation("wrong_summary", "n{} reports {}={}, expected {}", id_, name, count, expected_count);
  };
  check_count("responsive_node_count", summary.responsive_node_count,
              std::ranges::count_if(status.nodes, &protocol::PeerStatus::is_responsive));
  check_count("under_replicated_shard_count", summary.under_replicated_shard_count,
              std::ranges::count_if(status.shards, &protocol::ShardStatus::is_under_replicated));
  check_count("lost_shard_count", summary.lost_shard_count,
              std::ranges::count_if(status.shards, &protocol::ShardStatus::is_lost));
  return status;
}

void Daemon::end_process() {
  loop_.stop_thread();
  node_.reset();
  transfers.cancel_all_pulls();
  for (const auto& [id, operation] : std::exchange(pending_operations_, {})) operation.abort();
}

void Daemon::suspend_host(Duration duration) {
  if (loop_.is_paused()) return;
  clock_.stop_time = context_.get_time();
  cache_.cancel_leases();
  loop_.pause_now(duration);
  loop_.set_resume_action([this] {
    suspensions_[read_clock()] += context_.get_time() - clock_.stop_time;
    clock_.resume_clock(context_.get_time());
    node_->report_clock_disruption(read_clock());
  });
}

TrueTime Daemon::get_true_time(Time reading) const {
  TrueTime time = context_.get_time() - clock_.get_true_duration(read_clock() - reading);
  for (auto later = suspensions_.upper_bound(reading); later != suspensions_.end(); ++later) time -= later->second;
  return time;
}

template <typename StartFunction, typename Operation, typename Outcome>
void Daemon::submit_operation(StartFunction start, Operation operation, Callback<Outcome> callback,
                              Status status_after_exit) {
  const uint64_t id = next_operation_id_++;
  pending_operations_[id].abort = [callback, status_after_exit] { callback({.status = status_after_exit}); };
  auto finish = [this, id, callback = std::move(callback)](const Outcome& outcome) {
    if (pending_operations_.erase(id) == 1) {
      callback(outcome);
    } else {
      context_.report_violation("repeated_callback", "n{} ran the callback of operation {} twice", id_, id);
    }
  };
  loop_.post_handler([this, id, start, operation = std::move(operation), finish = std::move(finish)](Time now) mutable {
    pending_operations_[id].deadline = now + operation.timeout;
    min_operation_deadline_ = std::min(min_operation_deadline_, now + operation.timeout);
    std::invoke(start, *node_, std::move(operation), now, std::move(finish));
  });
}

void Daemon::submit_read(ReadOperation operation, Callback<ReadOutcome> callback) {
  const auto start_read = [](protocol::Node& node, ReadOperation read, Time now, Callback<ReadOutcome> finish) {
    node.start_read(std::move(read), now, std::move(finish), {});
  };
  submit_operation(start_read, std::move(operation), std::move(callback), Status::kUnavailable);
}

void Daemon::submit_write(WriteOperation operation, Callback<WriteOutcome> callback) {
  submit_operation(&protocol::Node::start_write, std::move(operation), std::move(callback), Status::kOutcomeUnknown);
}

void Daemon::submit_list(ListOperation operation, Callback<ListOutcome> callback) {
  const auto start_list = [](protocol::Node& node, ListOperation list, Time now, Callback<ListOutcome> finish) {
    node.start_list(std::move(list), now, std::move(finish), {});
  };
  submit_operation(start_list, std::move(operation), std::move(callback), Status::kUnavailable);
}

void Daemon::deliver_frame(NodeId sender, std::string frame) {
  deliver_frame(cluster_.get_daemon(sender), std::move(frame));
}

void Daemon::deliver_frame(const Daemon& sending_daemon, std::string frame) {
  loop_.post_handler([this, &sending_daemon, frame = std::move(frame)](Time now) {
    const NodeId sender = sending_daemon.get_id();
    if (!is_peer_known(sender)) get_peer(sender) = {true, sending_daemon.get_host()};
    if (context_.is_tracing()) context_.write_trace("n{} <- n{} {}", id_, sender, format_frame(frame));
    if (!node_->receive_frame(sender, as_byte_span(frame), now)) {
      context_.report_violation("malformed_frame", "n{} rejected a frame from n{}", id_, sender);
    }
    cluster_.log_monitor.observe_daemon(*this);
  });
}

void Daemon::deliver_refusal(NodeId peer) {
  loop_.post_handler([this, peer](Time now) {
    context_.write_trace("n{} <- n{} connection refused", id_, peer);
    node_->report_peer_refused(peer, now);
  });
}

Time Daemon::advance_node(Time now) {
  if (node_->is_drain_finished()) node_->stop(now);
  const Time next_time = node_->advance(now);
  if (node_->get_phase() == protocol::NodePhase::kFailed) {
    context_.write_trace("n{} fails: {}", id_, node_->get_failure_reason());
    if (!cluster_.are_failures_expected && !is_declared_destroyed && !node_->needs_new_incarnation()) {
      context_.report_violation("node_failed", "n{}: {}", id_, node_->get_failure_reason());
    }
    node_->stop(now);
  }
  if (next_time - kMaxCallbackDelay <= min_operation_deadline_) return next_time;
  min_operation_deadline_ = kDistantFuture;
  for (const auto& [id, operation] : pending_operations_) {
    min_operation_deadline_ = std::min(min_operation_deadline_, operation.deadline);
    if (next_time - kMaxCallbackDelay > operation.deadline && node_->get_phase() < protocol::NodePhase::kStopped) {
      context_.report_violation("missing_callback", "n{} lets operation {} run past its timeout", id_, id);
    }
  }
  return next_time;
}

void Daemon::flush_output() {
  cluster_.log_monitor.observe_daemon(*this);
  for (auto& [peer, frame, is_urgent, is_optional] : queued_frames_)
    cluster_.route_frame(*this, peer, std::move(frame), is_urgent, is_optional);
  queued_frames_.clear();
  const bool has_stopped = node_->get_phase() >= protocol::NodePhase::kStopped;
  if (has_stopped) finish_last_run_write();
  cluster_.update_saved_file(*this);
  if (!has_stopped) return;
  const bool needs_new_incarnation = node_->needs_new_incarnation() && !has_stop_signal;
  end_process();
  if (needs_new_incarnation) cluster_.start_daemon(host_, parse_host_name(name_));
}

void Daemon::add_peer(NodeId peer, const std::string& address) {
  const HostIndex host = parse_host_name(address);
  if (!cluster_.has_wrong_metadata && host != cluster_.get_daemon(peer).get_host())
    context_.report_violation("environment_misuse", "n{} added n{} with the wrong address {:?}", id_, peer, address);
  get_peer(peer) = {true, host};
}

void Daemon::share_value(ValueId id, const Value& value) {
  // A daemon with a repeated ID can have loaded values with that origin. It never registers.
  const bool may_have_repeated_id = cluster_.has_wrong_metadata && !is_registered;
  if (const Value shared = find_shared_value(id); shared && shared != value && !may_have_repeated_id) {
    context_.report_violation("environment_misuse", "n{} shares a second buffer as value {}:{}", id_, id.origin,
                              id.sequence);
  }
  transfers.share_value(id, value);
}

void Daemon::remove_peer(NodeId peer) { get_peer(peer).is_known = false; }

void Daemon::open_connection(NodeId peer) {
  if (const std::optional<HostIndex> host = find_peer_host(peer))
    cluster_.network.get_connections().open_data_connection(host_, *host);
}

bool Daemon::is_connecting(NodeId peer) {
  const std::optional<HostIndex> host = find_peer_host(peer);
  Network& network = cluster_.network;
  return host && network.get_connections().is_connecting(host_, *host) && !network.is_cut(host_, *host) &&
         !network.is_cut(*host, host_);
}

bool Daemon::has_lost_packets(NodeId peer, Duration interval) {
  const std::optional<HostIndex> host = find_peer_host(peer);
  return host && cluster_.network.has_lost_packets(host_, *host, interval);
}

Daemon::Peer& Daemon::get_peer(NodeId peer) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  return peers_[peer];
}

void Daemon::queue_frame(NodeId peer, ByteSpan frame, bool is_urgent, bool is_optional) {
  if (peer == id_ || peer == kNoNode || frame.size() > protocol::kMaxFrameSize) {
    context_.report_violation("environment_misuse", "n{} sent {} bytes to n{}", id_, frame.size(), peer);
  }
  if (is_peer_known(peer)) {
    queued_frames_.emplace_back(peer, std::string(reinterpret_cast<const char*>(frame.data()), frame.size()), is_urgent,
                                is_optional);
  } else {
    context_.write_trace("n{} -> n{} has no address", id_, peer);
  }
}

template <typename Result>
std::function<void(Result)> Daemon::bind_to_loop(std::function<void(Result, Time)> callback) {
  return [this, callback = std::move(callback)](Result result) {
    loop_.post_handler([callback, result = std::move(result)](Time now) mutable { callback(std::move(result), now); });
  };
}

void Daemon::probe_address(const std::string& address, std::function<void(ProbeResult, Time)> callback) {
  const HostIndex host = parse_host_name(address);
  Daemon& peer = *cluster_.find_latest_daemon(host);
  const bool is_reachable = !cluster_.network.is_cut(host_, host) && !cluster_.network.is_cut(host, host_);
  ProbeResult result;
  if (is_reachable && cluster_.is_refusing(peer)) result.state = ProbeResult::State::kRefused;
  if (is_reachable && peer.is_running() && (&peer == this || !peer.loop_.is_paused())) {
    result = {ProbeResult::State::kAnswered, peer.wire_version, peer.node_->get_greeting()};
  }
  const Duration delay = result.state == ProbeResult::State::kSilent ? kProbeTimeout : context_.rates.max_network_delay;
  context_.scheduler.schedule_action(delay, std::bind_front(bind_to_loop(std::move(callback)), result));
}

// A daemon with almost no staging memory also lacks the memory for every third pull, until all faults end.
Status Daemon::make_room(size_t /*size*/) {
  constexpr uint64_t kMaxScarceStagingBytes = 64;
  const bool is_scarce = node_ && node_->get_context().config.staging_bytes <= kMaxScarceStagingBytes;
  if (!is_scarce || context_.has_stopped_faults || ++memory_request_count_ % 3 != 0) return Status::kOk;
  context_.write_trace("n{} has no memory for a pull", get_id());
  return Status::kResourceExhausted;
}

WallTime Daemon::read_wall_clock() { return kWallClockStart + context_.get_time() + wall_clock_error; }

void Daemon::run_transaction(MetadataCall call, std::function<void(std::optional<TransactionResult>, Time)> callback) {
  cluster_.metadata.run_transaction(host_, std::move(call), bind_to_loop(std::move(callback)));
}

// A crash loses the write.
void Daemon::store_last_run(std::string last_run, std::function<void(std::string, Time)> callback) {
  if (unwritten_last_run_) context_.report_violation("environment_misuse", "n{} stores two last runs at once", id_);
  if (is_disk_full) return bind_to_loop(std::move(callback))("No space left on device");
  unwritten_last_run_ = std::move(last_run);
  context_.scheduler.schedule_action(100us + context_.random.draw_skewed_duration(kMaxDiskDelay),
                                     [this, callback = bind_to_loop(std::move(callback))] {
                                       if (is_running()) finish_last_run_write();
                                       callback("");
                                     });
}

void Daemon::finish_last_run_write() {
  if (unwritten_last_run_) cluster_.get_disk(host_).last_run = *std::exchange(unwritten_last_run_, std::nullopt);
}

void Daemon::write_log(protocol::LogLevel /*level*/, std::string_view text) {
  context_.write_trace("n{} log: {}", id_, text);
  if (log_observer) log_observer(text);
}

}  // namespace coblob::simulator
