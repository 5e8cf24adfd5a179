#pragma once

#include "daemon/access_control.h"
#include "daemon/admin_commands.h"
#include "daemon/alarm_monitor.h"
#include "daemon/background_load.h"
#include "daemon/certificates.h"
#include "daemon/clock_monitor.h"
#include "daemon/config.h"
#include "daemon/control_loop.h"
#include "daemon/http_server.h"
#include "daemon/network_environment.h"
#include "daemon/snapshot.h"
#include "daemon/socket_monitor.h"
#include "daemon/state_directory.h"
#include "daemon/stop_signals.h"
#include "daemon/worker_options.h"
#include "mirror/writer.h"
#include "protocol/node.h"
#include "protocol/persistence/disk_log_reader.h"

namespace coblob::daemon {

// One node: connects the protocol to its peers, etcd, the mirror and the workers, and runs its life cycle.
class Daemon {
 public:
  // Acquires the locks, memory and ports, and reads the identity in its files. Throws std::runtime_error naming the
  // cause.
  Daemon(DaemonConfig config, const AccessControl& access_control);

  // Serves on the calling thread until a stop signal, then drains and saves the replicas that remain.
  // If the node fails, saves them too and then throws.
  // Returns false if a new Daemon must replace this one: its memory may have been rolled back, or its ID is obsolete.
  bool run_until_stopped();

 private:
  enum class ShutdownStage : uint8_t { kNone, kDraining, kFinishingOperations, kStoppingNode };

  // Hides the global function, so that no reading reaches the node without the check for a clock disruption.
  Time read_clock() { return clock_monitor_.read_clock(); }

  void load_identity();
  void add_disk_log(ValueAllocator& allocator, protocol::SavedState& state, protocol::LoadScope scope,
                    const protocol::LoadStepSink& add_step = {}) const;
  void start_load();
  // Blocks until the node has all replicas. Throws the error of the load.
  void finish_load();
  void advance_save();

  void request_node_id();
  void start_node(const NodeIdAllocation& allocation);
  void start_worker_server();
  std::optional<ControlLoop::NextBatch> finish_batch(Time now);
  void keep_lost_blobs();
  void remove_obsolete_file();

  void handle_stop_signal(int signal);
  void stop_admitting_operations(Time now);
  // Returns the time at which to call it again.
  Time advance_shutdown(Time now);
  // See StateDirectory::save_file for label.
  void save_replicas(std::string_view label);

  DaemonProblems get_problems() const;
  Snapshot take_snapshot(protocol::StatusDetail detail);
  Result<std::string> handle_admin_command(std::string_view command, bool is_privileged);
  HttpResponse handle_http_request(std::string_view path);

  DaemonConfig config_;
  const AccessControl& access_control_;
  Time start_time_;
  SocketMonitor socket_monitor_;
  StateDirectory state_directory_;
  ControlLoop loop_;
  StopSignals stop_signals_;
  CertificateMonitor certificate_monitor_{loop_.get_io_context(), config_.transport.tls, config_.role};
  mirror::MirrorWriter mirror_;
  FileDescriptor statm_file_ = monitor_memory(mirror_);
  ClockMonitor<protocol::Node> clock_monitor_{mirror_, node_};
  transport::Transport transport_;
  etcd::MetadataClient metadata_;
  AlarmMonitor alarm_monitor_;
  LastRecordFile last_record_file_;
  std::optional<DiskLogWriter> disk_log_;  // With persistence.enabled.
  NetworkEnvironment environment_;
  AdminCommands admin_commands_;
  std::optional<HttpServer> http_server_;
  asio::steady_timer node_id_retry_timer_;
  // Until the node starts. Only the first includes the disk log.
  SavedFile loaded_file_;
  protocol::SavedState file_identity_;
  bool has_kept_lost_blobs_ = false;
  WriteStatistics write_statistics_;
  // These two exist once etcd has assigned the node's ID.
  std::optional<protocol::Node> node_;
  std::optional<worker_server::WorkerServer> worker_server_;

  std::optional<BackgroundLoad> load_;
  std::future<void> save_;  // Of the replicas before a restart. It reads those of node_.

  ShutdownStage stage_ = ShutdownStage::kNone;
  Time operation_deadline_{};  // Ends kFinishingOperations.
};

}  // namespace coblob::daemon
