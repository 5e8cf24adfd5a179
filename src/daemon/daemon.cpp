#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <random>

#include "daemon/lock_file.h"
#include "daemon/metrics.h"
#include "daemon/status_document.h"
#include "platform/clock.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::NodePhase;
using protocol::StatusDetail;

constexpr Duration kMaxNodeIdRetryDelay = 500ms;
constexpr Duration kFinalOperationTimeout = 5s;
constexpr auto kSaveRetryDelay = 1s;

uint64_t draw_random_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Daemon::Daemon(DaemonConfig config)
    : config_(std::move(config)),
      start_time_(read_clock()),
      socket_lock_(acquire_lock_file(config_.socket_path + ".lock", "node.socket " + config_.socket_path)),
      state_directory_(config_.state_directory, config_.transport.cluster_name, config_.node.name),
      stop_signals_(loop_.get_io_context()),
      mirror_(config_.mirror),
      transport_(loop_.get_io_context(), config_.transport, mirror_),
      metadata_(loop_.get_io_context(), config_.etcd),
      environment_(transport_, metadata_),
      node_id_retry_timer_(loop_.get_io_context()) {
  if (!config_.admin_address.empty()) {
    http_server_.emplace(loop_.get_io_context(), config_.admin_address,
                         std::bind_front(&Daemon::handle_http_request, this));
  }
  loaded_file_ = state_directory_.load_file(mirror_);
  state_directory_.warn_about_free_space(config_.node.replica_bytes);
}

void Daemon::run_until_stopped() {
  stop_signals_.watch_signals([this] { handle_stop_signal(); });
  request_node_id();
  loop_.run_batches(config_.scheduling, std::bind_front(&Daemon::finish_batch, this));
  worker_server_.reset();
  if (node_) save_replicas();
  spdlog::info("stopped");
}

void Daemon::request_node_id() {
  environment_.allocate_node_id([this](std::optional<NodeId> id, Time /*now*/) {
    if (stage_ != ShutdownStage::kNone) return;
    if (id) return start_node(*id);
    node_id_retry_timer_.expires_after(Duration(draw_random_number() % kMaxNodeIdRetryDelay.count()));
    node_id_retry_timer_.async_wait([this](asio::error_code /*error*/) { request_node_id(); });
  });
}

void Daemon::start_node(NodeId id) {
  config_.node.id = id;
  config_.node.address = transport_.get_address();
  config_.node.random_seed = draw_random_number();
  transport_.start(
      id, {
              .receive_frame = [this](NodeId sender,
                                      ByteSpan frame) { return node_->receive_frame(sender, frame, read_clock()); },
              .report_peer_refused = [this](NodeId peer) { node_->report_peer_refused(peer, read_clock()); },
              .log_warning = [](std::string_view text) { spdlog::warn(text); },
          });
  subtract_downtime(loaded_file_, std::chrono::system_clock::now());
  node_.emplace(config_.node, environment_, mirror_, mirror_, loaded_file_.state, read_clock());
  loaded_file_ = {};
  if (node_->get_phase() == NodePhase::kFailed) return;
  start_worker_server();
  spdlog::info("node {} of cluster {} started with ID {}: peers connect to {} ({}), workers to {}", config_.node.name,
               config_.transport.cluster_name, id, config_.node.address, config_.transport.tls ? "TLS" : "plain TCP",
               config_.socket_path);
  sd_notify(0, "READY=1");
}

void Daemon::start_worker_server() {
  const auto record_write = [this](Status status, Duration latency) {
    ++write_statistics_.counts_by_status[static_cast<size_t>(status)];
    write_statistics_.latencies.record_duration(latency);
  };
  worker_server::ServerOptions options{.socket_path = config_.socket_path,
                                       .socket_mode = config_.socket_mode,
                                       .socket_group = config_.socket_group,
                                       .handle_admin_command = std::bind_front(&Daemon::handle_admin_command, this),
                                       .record_write_latency = record_write};
  worker_server_.emplace(loop_.get_io_context(), std::move(options), *node_, mirror_);
}

std::optional<Time> Daemon::finish_batch(Time now) {
  if (!node_) return stage_ != ShutdownStage::kNone ? std::nullopt : std::optional(Time::max());
  Time deadline = node_->advance(now);
  if (node_->get_phase() == NodePhase::kFailed) {
    const std::string note = fmt::format(" (the saved file {} is kept)", state_directory_.get_file_path().string());
    throw std::runtime_error(node_->get_failure_reason() + (state_directory_.has_loaded_file() ? note : ""));
  }
  transport_.flush();
  worker_server_->flush();
  remove_obsolete_file();
  if (node_->get_phase() == NodePhase::kStopped) return std::nullopt;
  deadline = std::min(deadline, advance_shutdown(now));
  return mirror_.run_maintenance(now) ? now : deadline;
}

void Daemon::remove_obsolete_file() {
  // Until the node serves, the file may be of another cluster, whose node IDs say nothing about this one.
  if (!state_directory_.has_loaded_file() || node_->get_phase() != NodePhase::kServing) return;
  if (!node_->is_saved_state_needed()) state_directory_.start_removal();
}

void Daemon::handle_stop_signal() {
  if (stage_ == ShutdownStage::kNone) {
    spdlog::info("received a stop signal: draining");
    sd_notify(0, "STOPPING=1");
    stage_ = ShutdownStage::kDraining;
    if (node_) node_->start_drain(read_clock());
  } else if (stage_ == ShutdownStage::kDraining && worker_server_) {
    spdlog::warn("received another stop signal: ending the drain early");
    stop_admitting_operations(read_clock());
  }
}

void Daemon::stop_admitting_operations(Time now) {
  worker_server_->start_shutdown();
  operation_deadline_ = now + kFinalOperationTimeout;
  stage_ = ShutdownStage::kFinishingOperations;
}

Time Daemon::advance_shutdown(Time now) {
  if (stage_ == ShutdownStage::kDraining && node_->is_drain_finished()) {
    stop_admitting_operations(now);
    return now;
  }
  if (stage_ != ShutdownStage::kFinishingOperations) return Time::max();
  if (!worker_server_->is_idle() && now < operation_deadline_) return operation_deadline_;
  node_->stop(now);
  stage_ = ShutdownStage::kStoppingNode;
  return now;
}

void Daemon::save_replicas() {
  const SavedFile file{config_.transport.cluster_name, config_.node.name, std::chrono::system_clock::now(),
                       node_->export_state(read_clock())};
  if (file.state.incarnations.empty()) return;
  const std::string subject =
      fmt::format("{} replicas to {}", file.state.replicas.size(), state_directory_.get_file_path().string());
  std::string last_error;
  do {
    try {
      state_directory_.save_file(file);
      return spdlog::info("saved {}", subject);
    } catch (const std::system_error& error) {
      if (std::exchange(last_error, error.what()) == error.what()) continue;
      // Only a signal that is sent after this message discards data.
      while (stop_signals_.wait_for_signal(0s)) continue;
      spdlog::error(
          "cannot save {}: {}; they stay in memory and the save is retried until it succeeds or another stop signal "
          "discards them",
          subject, last_error);
      sd_notifyf(0, "STATUS=cannot save %s: %s", subject.c_str(), last_error.c_str());
    }
  } while (!stop_signals_.wait_for_signal(kSaveRetryDelay));
  throw std::runtime_error(fmt::format("a stop signal abandoned the save of {}: {}", subject, last_error));
}

Snapshot Daemon::take_snapshot(StatusDetail detail) {
  const Time now = read_clock();
  return {.config = config_,
          .node = node_->get_status(now, detail),
          .mirror = mirror_.collect_statistics(),
          .transport = transport_.get_statistics(),
          .worker_server = worker_server_->get_counters(),
          .writes = write_statistics_,
          .invalidation_latencies = environment_.get_invalidation_latencies(),
          .batch_durations = loop_.get_batch_durations(),
          .etcd_failure_count = environment_.get_etcd_failure_count(),
          .uptime = now - start_time_};
}

Result<std::string> Daemon::handle_admin_command(std::string_view command) {
  if (command == "status") return format_status_document(take_snapshot(StatusDetail::kFull));
  if (command == "status_summary") return format_status_summary(take_snapshot(StatusDetail::kSummary));
  if (command == "accept_data_loss") {
    const uint32_t shard_count = node_->accept_data_loss(read_clock());
    if (shard_count > 0) spdlog::warn("an operator accepted the loss of {} shards", shard_count);
    return fmt::format(R"({{"accepted_shard_count":{}}})", shard_count);
  }
  return Outcome(Status::kInvalidArgument,
                 fmt::format("unknown admin command {:?}; expected status, status_summary or accept_data_loss",
                             command.substr(0, 64)));
}

HttpResponse Daemon::handle_http_request(std::string_view path) {
  if (path == "/health") return {200, "ok\n"};
  if (path != "/ready" && path != "/metrics") return {404, "expected /health, /ready or /metrics\n"};
  if (!worker_server_) return {503, "starting: waiting for etcd\n"};
  if (path == "/metrics") return {200, format_metrics(take_snapshot(StatusDetail::kSummary)), kMetricsContentType};
  const std::optional<std::string> failure =
      find_readiness_failure(node_->get_status(read_clock(), StatusDetail::kSummary), config_.node);
  return {failure ? 503U : 200U, failure.value_or("ready") + "\n"};
}

}  // namespace coblob::daemon
