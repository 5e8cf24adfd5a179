#pragma once

#include "simulator/cluster.h"
#include "simulator/tcp_model.h"

namespace coblob::simulator {

// Adds a TcpModel and a CpuModel to a cluster.
class MachineModel {
 public:
  // Call it before the first daemon starts.
  explicit MachineModel(Cluster& cluster);

  // Until this call, the models delay nothing.
  void start_replay(delay_trace::StealTrace steal_trace);
  // Sets the real rate of the writes to the shards of which host is a member.
  void set_replication_rate(HostIndex host, double writes_per_second) { replication_rates_[host] = writes_per_second; }
  // Returns the ratio of the rate that host can replicate to that rate, as a mean over about half a second.
  double get_replication_supply(HostIndex host) const { return replication_supplies_[host]; }
  // Only after start_replay.
  CpuModel& get_cpu() { return *cpu_; }
  TcpModel& get_tcp() { return tcp_; }

 private:
  void update_hosts();

  Cluster& cluster_;
  Context& context_;
  TcpModel tcp_;
  std::optional<CpuModel> cpu_;
  std::vector<double> replication_rates_ = std::vector<double>(context_.config.max_host_count);
  std::vector<double> replication_supplies_ = std::vector<double>(context_.config.max_host_count, 1);
};

}  // namespace coblob::simulator
