#include "daemon/cache_daemon.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <random>

#include "daemon/metrics.h"
#include "daemon/network_environment.h"
#include "daemon/status_document.h"
#include "platform/clock.h"

namespace coblob::daemon {

CacheDaemon::CacheDaemon(DaemonConfig config, const AccessControl& access_control)
    : config_(std::move(config)),
      access_control_(access_control),
      start_time_(read_clock()),
      socket_monitor_(config_.socket_path),
      stop_signals_(loop_.get_io_context()),
      mirror_(config_.mirror, open_vm_clock()),
      transport_(loop_.get_io_context(), config_.transport, mirror_) {
  if (!config_.admin_address.empty()) {
    http_server_.emplace(loop_.get_io_context(), config_.admin_address,
                         std::bind_front(&CacheDaemon::handle_http_request, this));
  }
}

bool CacheDaemon::run_until_stopped() {
  stop_signals_.watch_signals([this](int /*signal*/) { handle_stop_signal(); });
  start_node();
  try {
    loop_.run_batches(config_.scheduling, std::bind_front(&CacheDaemon::finish_batch, this));
  } catch (const PossibleRollback& rollback) {
    spdlog::warn("{}: this incarnation ends", rollback.what());
    return operation_deadline_.has_value();
  }
  if (node_->get_phase() == protocol::NodePhase::kFailed) throw std::runtime_error(node_->get_failure_reason());
  spdlog::info("stopped");
  return true;
}

void CacheDaemon::start_node() {
  std::random_device random;
  config_.node.random_seed = std::uniform_int_distribution<uint64_t>()(random);
  transport_.start(transport::make_cache_node_id(random()),
                   {.report_peer_refused = [](NodeId /*peer*/) {},
                    .log_warning = [](std::string_view text) { spdlog::warn(text); },
                    .receive_stream_frame =
                        [this](StreamId stream, ByteSpan frame) {
                          return node_->receive_frame(stream, frame, clock_monitor_.read_clock());
                        },
                    .report_stream_closed =
                        [this](StreamId stream, const std::string& cause, bool is_rejection) {
                          node_->report_stream_closed(stream, cause, is_rejection, clock_monitor_.read_clock());
                        }});
  node_.emplace(config_.node, static_cast<CacheEnvironment&>(*this), mirror_, mirror_, clock_monitor_.read_clock());

  worker_server::ServerOptions options = make_server_options(
      config_, access_control_, write_statistics_, [this](NodeId node) { return node_->get_node_name(node); });
  options.handle_admin_command = [this](std::string_view command, bool /*is_privileged*/) {
    return handle_admin_command(command);
  };
  options.describe_local_failure = [this](Status status) { return node_->describe_failure(status); };
  worker_server_.emplace(loop_.get_io_context(), std::move(options), clock_monitor_, mirror_);
  spdlog::info("cache-only node {} of cluster {} started: it asks {} for a parent ({}), and workers connect to {}",
               config_.node.name, config_.transport.cluster_name, fmt::join(config_.node.seed_addresses, ", "),
               config_.transport.tls ? "TLS" : "plain TCP", config_.socket_path);
  sd_notify(0, "READY=1");
}

std::optional<ControlLoop::NextBatch> CacheDaemon::finish_batch(Time now) {
  if (operation_deadline_ && (worker_server_->is_idle() || now >= *operation_deadline_)) clock_monitor_.stop_node(now);
  const Time deadline = node_->advance(clock_monitor_.check_reading(now));
  if (node_->get_phase() == protocol::NodePhase::kFailed) node_->stop(now);
  mirror_.publish_cluster_id(node_->get_cluster_id());
  transport_.flush();
  worker_server_->flush();
  socket_monitor_.check_socket(*worker_server_, now);
  if (node_->get_phase() >= protocol::NodePhase::kStopped) return std::nullopt;
  return ControlLoop::NextBatch{mirror_.run_maintenance(now) ? now : deadline, node_->is_reply_due()};
}

void CacheDaemon::handle_stop_signal() {
  if (operation_deadline_) {
    operation_deadline_ = kDistantPast;
    return;
  }
  spdlog::info("received a stop signal: finishing the operations in progress");
  sd_notify(0, "STOPPING=1");
  worker_server_->start_shutdown();
  operation_deadline_ = read_clock() + kFinalOperationTimeout;
}

void CacheDaemon::set_parent(NodeId parent, const std::string& address) {
  transport_.remove_peer(std::exchange(parent_, parent));
  transport_.add_peer(parent, address);
}

void CacheDaemon::pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) {
  transport_.pull_value(id, size, parent_, [this, callback = std::move(callback)](Value value) {
    callback(std::move(value), clock_monitor_.read_clock());
  });
}

void CacheDaemon::write_log(protocol::LogLevel level, std::string_view text) { write_protocol_log(level, text); }

Snapshot CacheDaemon::take_snapshot() {
  const Time now = clock_monitor_.read_clock();
  return {.config = config_,
          .node = node_->get_status(now),
          .mirror = mirror_.collect_statistics(),
          .transport = transport_.get_statistics(),
          .worker_server = worker_server_->get_counters(),
          .writes = write_statistics_,
          .batch_durations = loop_.get_batch_durations(),
          .max_batch_duration = loop_.get_max_batch_duration(),
          .uptime = now - start_time_,
          .certificate_expiry_time = certificate_monitor_.get_expiry_time(),
          .problems = {.socket_failure = socket_monitor_.get_failure()}};
}

Result<std::string> CacheDaemon::handle_admin_command(std::string_view command) {
  if (command == "status") return format_status_document(take_snapshot());
  if (command == "status_summary") return format_status_summary(take_snapshot());
  return Outcome(Status::kInvalidArgument,
                 fmt::format("node {} has node.role = \"cache\" and holds no records; run the command {:?} on a "
                             "storage node",
                             config_.node.name, command.substr(0, std::min<size_t>(command.find(' '), 64))));
}

HttpResponse CacheDaemon::handle_http_request(std::string_view path) {
  if (path == "/health") return {200, "ok\n"};
  if (path == "/metrics") return {200, format_metrics(take_snapshot()), kMetricsContentType};
  if (path != "/ready") return {404, "expected /health, /ready or /metrics\n"};
  const std::optional<std::string> failure = find_readiness_failure(
      node_->get_status(clock_monitor_.read_clock()), config_.node, {.socket_failure = socket_monitor_.get_failure()});
  return {failure ? 503U : 200U, failure.value_or("ready") + "\n"};
}

}  // namespace coblob::daemon
