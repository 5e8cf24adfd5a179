#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <random>
#include <thread>

#include "congestion/batch_pacer.h"
#include "daemon/disk_log_files.h"
#include "daemon/metrics.h"
#include "platform/clock.h"
#include "platform/vm_clock.h"
#include "protocol/runtime/context.h"

namespace coblob::daemon {
namespace {

using namespace std::chrono_literals;
using protocol::NodePhase;
using protocol::StatusDetail;

constexpr Duration kMaxNodeIdRetryDelay = 500ms;
constexpr auto kSaveRetryDelay = 1s;
constexpr std::string_view kRollbackLabel = "rolled-back";

// glibc sorts freed chunks only in an allocation that no bin can serve, 10,000 at a time. Without one in each batch,
// those of a whole replica accumulate, and a later batch sorts them all.
void sort_freed_chunks() {
  constexpr size_t kSizeAboveSmallBins = 2048;
  void* volatile chunk = ::operator new(kSizeAboveSmallBins);
  ::operator delete(chunk);
}

uint64_t draw_random_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

Daemon::Daemon(DaemonConfig config, const AccessControl& access_control)
    : config_(std::move(config)),
      access_control_(access_control),
      start_time_(coblob::read_clock()),
      socket_monitor_(config_.socket_path),
      state_directory_(config_.state_directory, config_.transport.cluster_name, config_.node.name),
      stop_signals_(loop_.get_io_context()),
      mirror_(config_.mirror, open_vm_clock()),
      transport_(loop_.get_io_context(), config_.transport, mirror_),
      metadata_(loop_.get_io_context(), config_.etcd),
      alarm_monitor_(loop_.get_io_context(), metadata_, config_.node.expected_node_count),
      last_record_file_(loop_.get_io_context(), config_.state_directory, config_.transport.cluster_name,
                        config_.node.name),
      environment_(
          transport_, metadata_, last_record_file_, [this] { return read_clock(); }, mirror_),
      admin_commands_(std::bind_front(&Daemon::take_snapshot, this)),
      node_id_retry_timer_(loop_.get_io_context()) {
  if (!config_.admin_address.empty()) {
    http_server_.emplace(loop_.get_io_context(), config_.admin_address,
                         std::bind_front(&Daemon::handle_http_request, this));
  }
  mirror_.set_replica_size_source([this] { return node_ ? node_->get_context().blob_bytes : 0; });
  load_identity();
  state_directory_.warn_about_free_space(config_.node.replica_bytes);
}

void Daemon::load_identity() {
  using protocol::LoadScope;
  loaded_file_ = state_directory_.load_file(mirror_, /*may_defer_replicas=*/true);
  protocol::SavedState& state = loaded_file_.state;
  file_identity_ = state;
  if (config_.node.persistence.is_enabled)
    environment_.set_disk_log(
        disk_log_.emplace(loop_.get_io_context(), config_.persistence_directory, config_.state_directory));
  add_disk_log(mirror_, state, LoadScope::kIdentity);
  // Without a record log, the admission needs the epochs of all replicas.
  const bool has_all_epochs = !state.replicas.empty() && state.disk_log.segments.empty();
  if (!state.has_unloaded_replicas || !state.record_log.empty() || has_all_epochs) return;
  loaded_file_ = state_directory_.load_file(mirror_);
  add_disk_log(mirror_, state, LoadScope::kAll);
}

void Daemon::add_disk_log(ValueAllocator& allocator, protocol::SavedState& state, protocol::LoadScope scope,
                          const protocol::LoadStepSink& add_step) const {
  if (disk_log_)
    load_disk_log_files(config_.persistence_directory, config_.node.name, allocator, state, scope, add_step);
}

void Daemon::start_load() {
  load_.emplace(loop_.get_io_context(), mirror_, std::bind_front(&protocol::Node::apply_load_step, &*node_),
                [this, state = std::move(file_identity_)](ValueAllocator& allocator,
                                                          const protocol::LoadStepSink& add_step) mutable {
                  add_disk_log(allocator, state, protocol::LoadScope::kAll, add_step);
                  state_directory_.load_deferred_replicas(allocator, add_step);
                  return std::move(state.disk_log.checkpoints);
                });
}

void Daemon::finish_load() {
  if (!load_) return;
  try {
    const std::vector<protocol::LoadedCheckpoint> checkpoints = load_->wait_for_result();
    load_.reset();
    node_->end_load(checkpoints, coblob::read_clock());
  } catch (const std::exception&) {
    load_.reset();
    throw;
  }
}

void Daemon::advance_save() {
  if (!node_->is_save_due()) return;
  if (!save_.valid()) {
    spdlog::info("saving the replicas for a restart");
    mirror_.set_compaction_paused(true);
    const protocol::Context& context = node_->get_context();
    save_ =
        std::async(std::launch::async | std::launch::deferred,
                   std::bind_front(&StateDirectory::write_replicas, &state_directory_, node_->make_replica_sources(),
                                   context.cluster_version.get_value(), context.wall_clock.get_save_time()));
  }
  if (save_.wait_for(Duration::zero()) == std::future_status::timeout) return;
  // After a failure, save_replicas repeats the write and reports the cause.
  save_.wait();
  node_->finish_save();
}

bool Daemon::run_until_stopped() {
  stop_signals_.watch_signals(std::bind_front(&Daemon::handle_stop_signal, this));
  request_node_id();
  try {
    loop_.run_batches(config_.scheduling, std::bind_front(&Daemon::finish_batch, this));
  } catch (const PossibleRollback& rollback) {
    spdlog::warn("{}: this incarnation ends", rollback.what());
    worker_server_.reset();
    save_replicas(kRollbackLabel);
    return stage_ != ShutdownStage::kNone;
  } catch (const DamagedFileError& error) {
    // This incarnation has registered as the successor of replicas that it does not have.
    worker_server_.reset();
    state_directory_.quarantine_file(error.what());
    return stage_ != ShutdownStage::kNone;
  } catch (const std::system_error&) {
    // The protocol makes no system call, so its replicas are intact.
    save_replicas(mirror_.may_be_rolled_back() ? kRollbackLabel : "");
    throw;
  } catch (const std::exception&) {
    save_replicas("failed");
    throw;
  }
  worker_server_.reset();
  save_replicas({});
  if (node_ && node_->get_phase() == NodePhase::kFailed && node_->needs_new_incarnation()) {
    spdlog::info("{}: this incarnation ends", node_->get_failure_reason());
    return stage_ != ShutdownStage::kNone;
  }
  if (node_ && node_->get_phase() == NodePhase::kFailed) {
    const std::filesystem::path& path = state_directory_.get_file_path();
    const std::string note = fmt::format(" (the saved file {} is kept)", path.string());
    throw std::runtime_error(node_->get_failure_reason() + (std::filesystem::exists(path) ? note : ""));
  }
  spdlog::info("stopped");
  return true;
}

void Daemon::request_node_id() {
  environment_.allocate_node_id(config_.node.name, [this](std::optional<NodeIdAllocation> allocation) {
    if (stage_ != ShutdownStage::kNone) return;
    if (allocation) return start_node(*allocation);
    node_id_retry_timer_.expires_after(Duration(draw_random_number() % kMaxNodeIdRetryDelay.count()));
    node_id_retry_timer_.async_wait([this](asio::error_code /*error*/) { request_node_id(); });
  });
}

void Daemon::start_node(const NodeIdAllocation& allocation) {
  const NodeId id = config_.node.id = allocation.id;
  last_record_file_.load_last_run(config_.node);
  last_record_file_.start_monitoring();
  config_.node.allocation_proof = allocation.proof;
  config_.node.address = transport_.get_address();
  config_.node.random_seed = draw_random_number();
  transport_.start(
      id,
      {
          .receive_frame = [this](NodeId sender,
                                  ByteSpan frame) { return node_->receive_frame(sender, frame, read_clock()); },
          .report_peer_refused = [this](NodeId peer) { node_->report_peer_refused(peer, read_clock()); },
          .log_warning = [](std::string_view text) { spdlog::warn(text); },
          .get_greeting = [this] { return node_->get_greeting(); },
          .find_peer_fault = [this](NodeId peer, ByteSpan greeting) { return node_->find_peer_fault(peer, greeting); },
          .get_node_name = [this](NodeId node) { return node_->get_node_name(node); },
          .receive_stream_frame =
              [this](StreamId stream, ByteSpan frame) {
                return node_->receive_child_frame(stream, frame, read_clock());
              },
          .report_stream_closed =
              [this](StreamId stream, const std::string& /*cause*/, bool /*is_rejection*/) {
                node_->report_child_stream_closed(stream, read_clock());
              },
      });

  const bool has_unloaded_replicas = loaded_file_.state.has_unloaded_replicas;
  node_.emplace(config_.node, environment_, mirror_, mirror_, std::move(loaded_file_.state), read_clock());
  loaded_file_ = {};
  if (has_unloaded_replicas) start_load();
  file_identity_ = {};
  if (node_->get_phase() == NodePhase::kFailed) return;
  start_worker_server();
  spdlog::info("node {} of cluster {} started with ID {}: peers connect to {} ({}), workers to {}", config_.node.name,
               config_.transport.cluster_name, id, config_.node.address, config_.transport.tls ? "TLS" : "plain TCP",
               config_.socket_path);
  sd_notify(0, "READY=1");
}

void Daemon::start_worker_server() {
  worker_server::ServerOptions options = make_server_options(
      config_, access_control_, write_statistics_, [this](NodeId node) { return node_->get_node_name(node); });
  options.handle_admin_command = std::bind_front(&Daemon::handle_admin_command, this);
  worker_server_.emplace(loop_.get_io_context(), std::move(options), clock_monitor_, mirror_);
}

std::optional<ControlLoop::NextBatch> Daemon::finish_batch(Time now) {
  if (!node_) return stage_ != ShutdownStage::kNone ? std::nullopt : std::optional(ControlLoop::NextBatch());
  if (load_ && load_->is_finished()) finish_load();
  Time deadline = node_->advance(clock_monitor_.check_reading(now));
  if (node_->get_phase() == NodePhase::kFailed) clock_monitor_.stop_node(now);
  keep_lost_blobs();
  if (!worker_server_) return std::nullopt;
  mirror_.publish_cluster_id(node_->get_cluster_id());
  const bool is_last_batch = node_->get_phase() == NodePhase::kStopped || node_->get_phase() == NodePhase::kFailed;
  deadline = std::min(deadline, transport_.flush(is_last_batch ? Duration::zero() : node_->get_round_trip()));
  worker_server_->flush();
  remove_obsolete_file();
  socket_monitor_.check_socket(*worker_server_, now);
  if (is_last_batch) return std::nullopt;
  advance_save();
  deadline = std::min(deadline, advance_shutdown(now));
  sort_freed_chunks();
  if (mirror_.run_maintenance(now)) deadline = now;
  return ControlLoop::NextBatch{deadline, node_->is_reply_due(), node_->is_flush_due(),
                                congestion::get_batch_interval(environment_.get_cpu_loss(), node_->get_round_trip())};
}

void Daemon::keep_lost_blobs() {
  if (!state_directory_.is_file_in_use() || !node_->has_loaded_lost_blobs() || has_kept_lost_blobs_) return;
  try {
    spdlog::warn("the saved file is from before an accepted data loss, and is kept as {}",
                 state_directory_.keep_copy("before-loss"));
  } catch (const std::system_error& error) {
    spdlog::warn("the saved file is from before an accepted data loss, and stays in place: {}", error.what());
    state_directory_.release_file();
  }
  has_kept_lost_blobs_ = true;
}

void Daemon::remove_obsolete_file() {
  // Until the node serves, the file may be of another cluster, whose node IDs say nothing about this one.
  if (!state_directory_.is_file_in_use() || node_->get_phase() != NodePhase::kServing) return;
  if (!node_->is_saved_state_needed()) state_directory_.start_removal();
}

void Daemon::handle_stop_signal(int signal) {
  if (stage_ == ShutdownStage::kNone) {
    const bool is_restart = signal == kRestartSignal;
    spdlog::info("received a stop signal: draining{}", is_restart ? " for a restart" : "");
    sd_notify(0, "STOPPING=1");
    stage_ = ShutdownStage::kDraining;
    if (node_)
      node_->start_drain(read_clock(),
                         is_restart ? protocol::DrainPurpose::kRestart : protocol::DrainPurpose::kRemoval);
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
  clock_monitor_.stop_node(now);
  stage_ = ShutdownStage::kStoppingNode;
  return now;
}

// Only SIGKILL ends the retries, because the replicas may be the last copies.
void Daemon::save_replicas(std::string_view label) {
  if (!node_) return;
  if (save_.valid()) save_.wait();
  try {
    finish_load();
  } catch (const std::exception& error) {
    return spdlog::warn("the files stay as they are, because their load has failed: {}", error.what());
  }
  for (std::string last_error;; std::this_thread::sleep_for(kSaveRetryDelay)) {
    const std::string path =
        state_directory_.get_file_path().string() + (label.empty() ? "" : fmt::format(".{}-*", label));
    try {
      SavedFile file{config_.transport.cluster_name, config_.node.name,
                     node_->export_state_without_replicas(coblob::read_clock())};
      if (disk_log_ && protocol::is_complete_drain(file.state)) disk_log_->delete_segments();
      // After a complete drain, only last-record.bin tells the next start that etcd is from before it.
      if (file.state.incarnations.empty())
        return node_->get_phase() == NodePhase::kStopped ? last_record_file_.finish_last_write() : void();
      if (label == kRollbackLabel) file.state.rolled_back_incarnations.push_back(config_.node.id);
      const std::vector<protocol::ReplicaSource> sources = node_->make_replica_sources();
      state_directory_.save_file(file, sources, label, node_->has_loaded_unreplaced_blobs());
      return spdlog::info("saved {} replicas to {}", sources.size(), path);
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) == error.what()) continue;
      spdlog::error("cannot save the replicas to {}: {}; they stay in memory and the save is retried until it succeeds",
                    path, last_error);
      sd_notifyf(0, "STATUS=cannot save the replicas to %s: %s", path.c_str(), last_error.c_str());
    }
  }
}

DaemonProblems Daemon::get_problems() const {
  return {.socket_failure = socket_monitor_.get_failure(),
          .has_etcd_space_alarm = alarm_monitor_.has_space_alarm(),
          .etcd_failure = environment_.get_etcd_failure(),
          .last_record_failure = last_record_file_.get_failure()};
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
          .max_batch_duration = loop_.get_max_batch_duration(),
          .etcd_failure_count = environment_.get_etcd_failure_count(),
          .uptime = now - start_time_,
          .certificate_expiry_time = certificate_monitor_.get_expiry_time(),
          .problems = get_problems()};
}

Result<std::string> Daemon::handle_admin_command(std::string_view command, bool is_privileged) {
  return admin_commands_.run_command(command, is_privileged, *node_, get_problems(), read_clock());
}

HttpResponse Daemon::handle_http_request(std::string_view path) {
  if (path == "/health") return {200, "ok\n"};
  if (path != "/ready" && path != "/metrics") return {404, "expected /health, /ready or /metrics\n"};
  if (!worker_server_)
    return {503,
            fmt::format("starting: {}\n", alarm_monitor_.has_space_alarm() ? kSpaceAlarmText : "waiting for etcd")};
  if (path == "/metrics") return {200, format_metrics(take_snapshot(StatusDetail::kSummary)), kMetricsContentType};
  const protocol::NodeStatus status = node_->get_status(read_clock(), StatusDetail::kSummary);
  const std::optional<std::string> failure = find_readiness_failure(status, config_.node, get_problems());
  return {failure ? 503U : 200U, failure.value_or(describe_readiness(status)) + "\n"};
}

}  // namespace coblob::daemon
