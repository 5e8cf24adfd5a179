#include "bench/coordinator.h"

#include <fmt/format.h>

namespace coblob::bench {
namespace {

constexpr std::array kPhaseNames{"join", "connect", "load", "preload", "run", "read_back", "report"};
constexpr Nanoseconds kPollInterval = 50 * kMillisecond;
constexpr Nanoseconds kEndTimeout = 5 * kSecond;
// From the announcement of the run to the start of warm-up.
constexpr Nanoseconds kBaseStartDelay = 250 * kMillisecond;
constexpr Nanoseconds kStartDelayPerMachine = 10 * kMillisecond;

}  // namespace

Coordinator::Coordinator(asio::io_context& context, const Workload& workload, const Options& options,
                         const Endpoint& endpoint, OutcomeHandler handle_outcomes)
    : context_(context),
      workload_(workload),
      options_(options),
      handle_outcomes_(std::move(handle_outcomes)),
      members_(options.machine_count),
      outcomes_(options.machine_count),
      printer_(workload),
      listener_(context, endpoint,
                {[this](Connection& connection, Message& message) { handle_message(connection, message); },
                 [this](Connection& connection, const std::string& reason) {
                   if (const auto index = find_member(connection))
                     remove_member(*index, "connection closed: " + reason);
                 }}),
      timer_(context, kPollInterval, [this] { poll_members(); }) {}

std::optional<uint32_t> Coordinator::find_member(const Connection& connection) const {
  for (uint32_t index = 0; index < members_.size(); ++index) {
    if (members_[index].connection.get() == &connection) return index;
  }
  return std::nullopt;
}

void Coordinator::handle_message(Connection& connection, Message& message) {
  if (const auto* join = std::get_if<Join>(&message)) return handle_join(connection, *join);
  const std::optional<uint32_t> index = find_member(connection);
  if (!index) return;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    connection.send_message(HeartbeatReply{heartbeat->send_time, read_time()});
    if (phase_ != Phase::kJoin && heartbeat->completed_phase == phase_) {
      outcomes_[*index].phase_times.try_emplace(kPhaseNames.at(static_cast<size_t>(phase_)),
                                                PhaseTime{phase_start_unix_seconds_, read_time() - phase_start_time_});
    }
    members_[*index].heartbeat = *heartbeat;
    members_[*index].heartbeat_gap = 0;
  } else if (auto* result = std::get_if<MachineResult>(&message)) {
    outcomes_[*index].result = std::move(*result);
  } else if (const auto* failure = std::get_if<Failure>(&message)) {
    connection.send_message(RunEnd{failure->message});
    outcomes_[*index].has_failed = true;
    remove_member(*index, failure->message);
  }
}

std::string Coordinator::find_join_error(const Join& join) const {
  if (join.machine_count != members_.size() || join.machine_index >= members_.size()) {
    return fmt::format("has --machine-count {}, but the coordinator has {}", join.machine_count, members_.size());
  }
  if (phase_ != Phase::kJoin || members_[join.machine_index].connection) return "has already joined this run";
  if (join.workload_text != workload_.canonical_text)
    return "has another workload or other --set options than machine 0";
  return {};
}

void Coordinator::handle_join(Connection& connection, const Join& join) {
  if (end_time_) return connection.send_message(RunEnd{"the run has ended: " + error_});
  if (const std::string problem = find_join_error(join); !problem.empty()) {
    const std::string error = fmt::format("machine {} {}", join.machine_index, problem);
    connection.send_message(RunEnd{error});
    if (phase_ == Phase::kJoin) end_run(error);
    return;
  }
  members_[join.machine_index] = {connection.shared_from_this(),
                                  {connection.get_remote_address().to_string(), join.peer_port, join.node_count}};
}

void Coordinator::remove_member(uint32_t index, const std::string& reason) {
  // A machine that was only paused or partitioned receives this when it returns.
  std::exchange(members_[index].connection, nullptr)->send_message(RunEnd{"removed from the run: " + reason});
  if (end_time_ || outcomes_[index].result) return;
  if (members_.size() == 1) return end_run(reason);
  // An error before the run, such as a wrong socket or too little memory, usually applies to all machines.
  if (phase_ == Phase::kJoin || (phase_ < Phase::kRun && outcomes_[index].has_failed)) {
    return end_run(fmt::format("machine {}: {}", index, reason));
  }
  outcomes_[index].loss_reason = reason;
  fmt::print(stderr, "Continuing without machine {}: {}\n", index, reason);
  if (phase_ != Phase::kConnect) return;
  for (const Member& member : members_) {
    if (member.connection) member.connection->send_message(MachineLoss{index});
  }
}

std::vector<uint32_t> Coordinator::list_pending_members() const {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    const bool is_pending =
        phase_ == Phase::kJoin ? !member.connection : member.connection && member.heartbeat.completed_phase != phase_;
    if (is_pending) indices.push_back(index);
  }
  return indices;
}

void Coordinator::poll_members() {
  const Nanoseconds now = read_time();
  if (end_time_) {
    const bool has_members =
        std::ranges::any_of(members_, [](const Member& member) { return member.connection != nullptr; });
    if (!has_members || now - *end_time_ > kEndTimeout) context_.stop();
    return;
  }
  // A stall of the coordinator itself is not counted against the members.
  const Nanoseconds elapsed = std::min(now - std::exchange(poll_time_, now), 4 * kPollInterval);
  Progress progress;
  for (uint32_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    merge_statistics(progress, member.heartbeat.progress);
    if (!member.connection) continue;
    member.heartbeat_gap += elapsed;
    Nanoseconds& longest_gap = outcomes_[index].longest_heartbeat_gap;
    if (phase_ == Phase::kRun) longest_gap = std::max(longest_gap, member.heartbeat_gap);
    if (member.heartbeat_gap > options_.machine_timeout_seconds * kSecond) {
      remove_member(index,
                    fmt::format("no heartbeat within --machine-timeout = {} s", options_.machine_timeout_seconds));
    }
  }
  if (end_time_) return;
  const std::vector<uint32_t> pending = list_pending_members();
  if (pending.empty()) return start_next_phase();
  const std::string pending_text = members_.size() > 1 ? describe_machines(pending) : "";
  printer_.print_progress(phase_, progress, pending_text);
  if (phase_ == Phase::kJoin && now - start_time_ > options_.join_timeout_seconds * kSecond) {
    end_run(fmt::format("{} did not join within --join-timeout = {} s", pending_text, options_.join_timeout_seconds));
  }
}

void Coordinator::start_next_phase() {
  if (phase_ == Phase::kReport) return end_run(handle_outcomes_(outcomes_));
  phase_ = static_cast<Phase>(static_cast<int>(phase_) + 1);
  phase_start_time_ = read_time();
  phase_start_unix_seconds_ =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
  PhaseStart start{phase_};
  uint32_t node_count = 0;
  for (uint32_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    node_count += member.address.node_count;
    member.heartbeat.progress.processed_blob_count = 0;
    if (phase_ == Phase::kConnect) start.machines.push_back(member.address);
    if (!member.connection) start.lost_machines.push_back(index);
  }
  if (node_count != workload_.node_count) {
    return end_run(fmt::format(
        "the workload has nodes = {}{}, but the machines gave {} --socket options; use --set nodes={}",
        workload_.storage_node_count,
        workload_.get_cache_node_count() == 0 ? ""
                                              : fmt::format(" and cache_nodes = {}", workload_.get_cache_node_count()),
        node_count, int64_t{node_count} - workload_.get_cache_node_count()));
  }
  if (phase_ == Phase::kRun) {
    start.warmup_start = read_time() + kBaseStartDelay + kStartDelayPerMachine * options_.machine_count;
    printer_.set_warmup_start(start.warmup_start);
    const Nanoseconds delay = start.warmup_start + workload_.warmup - phase_start_time_;
    for (MachineOutcome& outcome : outcomes_) {
      outcome.phase_times["measurement"] = {phase_start_unix_seconds_ + to_seconds(delay), workload_.duration};
    }
  }
  for (const Member& member : members_) {
    if (member.connection) member.connection->send_message(start);
  }
  // A short phase can end before the next poll.
  printer_.print_progress(phase_, {}, "");
}

void Coordinator::end_run(const std::string& error) {
  error_ = error;
  end_time_ = read_time();
  for (const Member& member : members_) {
    if (member.connection) member.connection->send_message(RunEnd{error});
  }
}

}  // namespace coblob::bench
