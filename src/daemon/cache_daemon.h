#pragma once

#include "daemon/certificates.h"
#include "daemon/clock_monitor.h"
#include "daemon/control_loop.h"
#include "daemon/http_server.h"
#include "daemon/socket_monitor.h"
#include "daemon/stop_signals.h"
#include "daemon/worker_options.h"
#include "protocol/cache_node/cache_node.h"
#include "transport/transport.h"

namespace coblob::daemon {

// One cache-only node: connects its protocol to the parent, the mirror and the workers, and runs its life cycle.
// It listens for no peer, and uses neither etcd nor a state directory.
class CacheDaemon final : private protocol::CacheEnvironment {
 public:
  // Throws std::runtime_error naming the cause.
  CacheDaemon(DaemonConfig config, const AccessControl& access_control);

  // Serves on the calling thread until a stop signal, and throws if the node fails.
  // Returns false if a new CacheDaemon must replace this one, because its memory may have been rolled back.
  bool run_until_stopped();

 private:
  void open_stream(StreamId stream, const std::string& address) override { transport_.open_stream(stream, address); }
  void send_frame(StreamId stream, ByteSpan frame) override { transport_.send_stream_frame(stream, frame); }
  void close_stream(StreamId stream) override { transport_.close_stream(stream); }
  void set_parent(NodeId parent, const std::string& address) override;
  void pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) override;
  void cancel_pull(ValueId id) override { transport_.cancel_pull(id); }
  Status make_room(size_t size) override { return mirror_.make_room(size); }
  void write_log(protocol::LogLevel level, std::string_view text) override;

  void start_node();
  std::optional<ControlLoop::NextBatch> finish_batch(Time now);
  void handle_stop_signal();
  Snapshot take_snapshot();
  Result<std::string> handle_admin_command(std::string_view command);
  HttpResponse handle_http_request(std::string_view path);

  DaemonConfig config_;
  const AccessControl& access_control_;
  Time start_time_;
  SocketMonitor socket_monitor_;
  ControlLoop loop_;
  StopSignals stop_signals_;
  CertificateMonitor certificate_monitor_{loop_.get_io_context(), config_.transport.tls, config_.role};
  mirror::MirrorWriter mirror_;
  FileDescriptor statm_file_ = monitor_memory(mirror_);
  ClockMonitor<protocol::CacheNode> clock_monitor_{mirror_, node_};
  transport::Transport transport_;
  std::optional<HttpServer> http_server_;
  WriteStatistics write_statistics_;
  NodeId parent_ = kNoNode;
  std::optional<protocol::CacheNode> node_;
  std::optional<worker_server::WorkerServer> worker_server_;
  std::optional<Time> operation_deadline_;  // Set by a stop signal.
};

}  // namespace coblob::daemon
