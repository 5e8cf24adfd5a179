#include "bench/agent.h"

#include <fmt/format.h>

namespace coblob::bench {
namespace {

constexpr Nanoseconds kHeartbeatInterval = 500 * kMillisecond;
constexpr uint64_t kMinClockSampleCount = 3;

// Readers learn of new keys and of notifications through the agent, so its delay must be short if there are any.
Nanoseconds choose_poll_interval(const Workload& workload, const Options& options) {
  const bool is_urgent = options.machine_count > 1 || std::ranges::any_of(workload.groups, &Group::creates_keys);
  return (is_urgent ? 2 : 20) * kMillisecond;
}

uint32_t count_nodes(std::span<const MachineAddress> addresses) {
  uint32_t node_count = 0;
  for (const MachineAddress& address : addresses) node_count += address.node_count;
  return node_count;
}

}  // namespace

Agent::Components::Components(Agent& agent, const std::vector<MachineAddress>& addresses)
    : machine(agent.workload_, agent.options_, count_nodes(std::span(addresses).first(agent.options_.machine_index))),
      workers(machine),
      collector(machine),
      peers(agent.context_, machine, collector, agent.clock_offset_, addresses) {}

Agent::Agent(asio::io_context& context, const Workload& workload, const Options& options, const Endpoint& coordinator,
             const BenchmarkCluster* cluster, std::function<void(const std::string&)> handle_end)
    : context_(context),
      workload_(workload),
      options_(options),
      cluster_(cluster),
      handle_end_(std::move(handle_end)),
      timer_(context, choose_poll_interval(workload, options), [this] { run_or_report([this] { poll_state(); }); }) {
  coordinator_ = Connection::connect_to(context, coordinator,
                                        {[this](Connection&, Message& message) { handle_message(message); },
                                         [this](Connection&, const std::string& reason) {
                                           handle_end_("lost the connection to the coordinator: " + reason);
                                         }});
}

std::vector<FaultOutcome> Agent::get_fault_outcomes() const {
  return components_ && components_->faults ? components_->faults->get_outcomes() : std::vector<FaultOutcome>();
}

void Agent::run_or_report(const std::function<void()>& function) {
  try {
    function();
  } catch (const std::exception& error) {
    has_failed_ = true;
    components_.reset();
    if (!has_joined()) return handle_end_(error.what());
    coordinator_->send_message(Failure{error.what()});
  }
}

void Agent::handle_message(Message& message) {
  if (const auto* reply = std::get_if<HeartbeatReply>(&message)) {
    unanswered_heartbeat_count_ = 0;
    if (options_.machine_index == 0) return;
    clock_offset_.add_sample(reply->send_time, reply->coordinator_time, read_time());
    if (phase_ == Phase::kRun) clock_error_.add_sample(clock_offset_.get_error(read_time()));
  } else if (const auto* end = std::get_if<RunEnd>(&message)) {
    coordinator_->close();
    handle_end_(end->error);
  } else if (auto* start = std::get_if<PhaseStart>(&message); start != nullptr && !has_failed_) {
    run_or_report([&] { start_phase(*start); });
  } else if (const auto* loss = std::get_if<MachineLoss>(&message); loss != nullptr && components_) {
    run_or_report([&] { components_->peers.mark_machine_lost(loss->machine_index); });
  }
}

void Agent::send_join() {
  const auto handle_peer_message = [this](Connection&, Message& message) {
    const auto* batch = std::get_if<WriteBatch>(&message);
    if (batch != nullptr && components_) run_or_report([&] { components_->peers.receive_batch(*batch); });
  };
  const auto address = options_.listen_address.empty() ? coordinator_->get_local_address()
                                                       : asio::ip::make_address(options_.listen_address);
  peer_listener_.emplace(context_, Endpoint(address, options_.peer_port), Connection::Handlers{handle_peer_message});
  coordinator_->send_message(Join{options_.machine_index, options_.machine_count,
                                  static_cast<uint32_t>(options_.sockets.size()), peer_listener_->get_port(),
                                  workload_.canonical_text});
}

void Agent::start_phase(PhaseStart& start) {
  phase_ = start.phase;
  phase_start_time_ = read_time();
  if (phase_ == Phase::kConnect) {
    // The coordinator may see its own machine under a loopback address.
    start.machines.at(0).host = coordinator_->get_remote_address().to_string();
    components_.emplace(*this, start.machines);
  }
  Machine& machine = components_.value().machine;
  for (const uint32_t machine_index : start.lost_machines) components_->peers.mark_machine_lost(machine_index);
  if (phase_ == Phase::kRun) {
    machine.get_state().measurement_start = clock_offset_.estimate_local_time(start.warmup_start) + workload_.warmup;
    if (cluster_) components_->faults.emplace(machine, components_->workers, *cluster_);
  }
  for (WorkerState& state : machine.get_worker_states()) state.processed_blob_count = 0;
  machine.get_state().phase = phase_;
}

void Agent::poll_state() {
  const Nanoseconds now = read_time();
  if (!coordinator_->is_established()) {
    if (now - phase_start_time_ < options_.join_timeout_seconds * kSecond) return;
    throw std::runtime_error(fmt::format("cannot connect to the coordinator at {} within --join-timeout = {} s",
                                         options_.coordinator, options_.join_timeout_seconds));
  }
  if (!has_joined()) send_join();
  if (components_) {
    // Completion is tested first, so that the queues are drained after the last record of the phase.
    const bool is_complete = completed_phase_ != phase_ && is_phase_complete(now);
    components_->collector.drain_queues(
        [this](const WriteRecord& record) { components_->peers.forward_write(record); });
    components_->peers.flush_due_batches(now);
    if (components_->faults) components_->faults->poll_faults(now);
    if (is_complete) complete_phase();
  }
  if (now >= next_heartbeat_time_) send_heartbeat();
}

void Agent::send_heartbeat() {
  // Counting heartbeats, not time, excludes the time during which this process was paused.
  if (++unanswered_heartbeat_count_ * kHeartbeatInterval > 2 * options_.machine_timeout_seconds * kSecond) {
    return handle_end_(fmt::format("the coordinator at {} has stopped answering", options_.coordinator));
  }
  next_heartbeat_time_ = read_time() + kHeartbeatInterval;
  if (components_) components_->workers.check_workers();
  const Progress progress = components_ ? components_->collector.get_progress() : Progress();
  coordinator_->send_message(Heartbeat{read_time(), completed_phase_, progress});
}

bool Agent::is_phase_complete(Nanoseconds now) const {
  const Nanoseconds elapsed = now - phase_start_time_;
  const auto& [machine, workers, collector, peers, faults] = *components_;
  if (phase_ == Phase::kReport) {
    return peers.count_incomplete_peers() == 0 || elapsed > options_.machine_timeout_seconds * kSecond;
  }
  if (phase_ == Phase::kRun && now < machine.get_measurement_end()) return false;
  for (const WorkerState& state : machine.get_worker_states()) {
    if (state.completed_phase != phase_) return false;
  }
  if (phase_ == Phase::kConnect) {
    const std::optional<uint32_t> unconnected = peers.find_unconnected_machine();
    if (unconnected && elapsed > options_.join_timeout_seconds * kSecond) {
      throw std::runtime_error(fmt::format("cannot connect to the --peer-port of machine {}", *unconnected));
    }
    return !unconnected && (options_.machine_index == 0 || clock_offset_.get_sample_count() >= kMinClockSampleCount);
  }
  if (phase_ != Phase::kRun) return true;
  if (faults && !faults->is_finished()) return false;
  return is_fully_replicated(machine.get_state(), now) ||
         now > machine.get_measurement_end() + options_.replication_timeout_seconds * kSecond;
}

void Agent::complete_phase() {
  PeerExchange& peers = components_->peers;
  if (phase_ == Phase::kRun) peers.send_last_batches();
  if (phase_ == Phase::kReport) {
    MachineResult result =
        components_->collector.finish_checks([&](uint32_t node) { return peers.has_all_records(node); });
    result.max_clock_error = clock_error_.value;
    result.incomplete_peer_count = peers.count_incomplete_peers();
    coordinator_->send_message(std::move(result));
  }
  completed_phase_ = phase_;
  next_heartbeat_time_ = 0;
}

}  // namespace coblob::bench
