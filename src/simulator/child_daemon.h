#pragma once

#include "protocol/cache_node/cache_node.h"
#include "simulator/daemon.h"

namespace coblob::simulator {

// The model of one coblobd process with node.role = "cache": a production CacheNode, its environment and its cache.
class ChildDaemon final : public DaemonProcess, public protocol::CacheEnvironment {
 public:
  ChildDaemon(Cluster& cluster, HostIndex host, HostClock clock, NodeId id, DaemonIndex predecessor);

  // Its cache stays readable. With is_silent, its parent does not notice.
  void end_process(bool is_silent);
  // As SIGTERM does once the operations of its workers have ended.
  void stop_node();
  void reset_streams();
  // Only while is_running.
  protocol::CacheNode& get_node() { return *node_; }
  OperationService& get_service() override { return *node_; }
  // Of the last admission, or null.
  Daemon* find_parent() const { return parent_; }

  void open_stream(StreamId stream, const std::string& address) override;
  void send_frame(StreamId stream, ByteSpan frame) override;
  void close_stream(StreamId stream) override;
  void set_parent(NodeId parent, const std::string& address) override;
  void pull_value(ValueId id, size_t size, std::function<void(Value, Time)> callback) override;
  void cancel_pull(ValueId id) override { pulls_.erase(id); }
  Status make_room(size_t size) override;
  void write_log(protocol::LogLevel level, std::string_view text) override;

  TrueTime isolation_end{};
  std::optional<HostIndex> forced_parent_host;  // All new streams go there, whatever their address.

 private:
  struct Pull {
    uint64_t attempt = 0;
    size_t size = 0;
    TrueTime stall_time{};
    std::function<void(Value, Time)> callback;
  };

  Time advance_node(Time now) override;
  void flush_output() override;
  void report_clock_disruption() override { node_->report_clock_disruption(read_clock()); }
  void schedule_pull_step(ValueId id, uint64_t attempt, Duration delay);
  void run_pull_step(ValueId id, const Pull& pull);

  std::map<StreamId, StreamId> network_streams_;  // The IDs of the ChildNetwork.
  Daemon* parent_ = nullptr;
  std::map<ValueId, Pull> pulls_;
  uint64_t last_attempt_ = 0;
  std::unique_ptr<protocol::CacheNode> node_;
};

}  // namespace coblob::simulator
