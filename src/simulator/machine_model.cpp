#include "simulator/machine_model.h"

namespace coblob::simulator {
namespace {

// Of 2 tables per second, 38% are large, and 3 of their 5 pulls are from an arbitrary peer whose connection has closed.
constexpr double kBulkConnectionsPerSecondPerHost = 2 * 0.38 * 3;
constexpr double kMeanValueBytes = 13'400;
constexpr double kMaxSupply = 3;
constexpr double kSupplySlotCount = 10;

}  // namespace

MachineModel::MachineModel(Cluster& cluster)
    : cluster_(cluster),
      context_(cluster.context),
      tcp_(context_, std::bind_front(&Network::get_host_delay, &cluster.network),
           std::bind_front(&MachineModel::record_handshake, this)),
      monitors_(context_.config.max_host_count, transport::HandshakeMonitor([] { return true; })) {
  cluster.network.set_tcp_model(tcp_);
}

void MachineModel::start_replay(delay_trace::StealTrace steal_trace) {
  tcp_.start_delays(cpu_.emplace(context_, std::move(steal_trace)));
  update_hosts();
  open_bulk_connection();
}

void MachineModel::open_bulk_connection() {
  const uint32_t host_count = context_.config.initial_host_count;
  const HostIndex initiator = context_.random.draw_index(host_count);
  const HostIndex acceptor = (initiator + 1 + context_.random.draw_index(host_count - 1)) % host_count;
  tcp_.start_handshake({initiator, acceptor}, context_.get_time());
  context_.scheduler.schedule_action(
      context_.random.draw_arrival_interval(kBulkConnectionsPerSecondPerHost * host_count),
      [this] { open_bulk_connection(); });
}

void MachineModel::record_handshake(const TcpModel::Handshake& handshake) {
  const auto record_duration = [&](HostIndex host, HostIndex peer) {
    monitors_[host].record_duration(NodeId{peer + 1}, Time(handshake.start_time), handshake.min_round_trip,
                                    Time(context_.get_time()));
  };
  record_duration(handshake.initiator, handshake.acceptor);
  record_duration(handshake.acceptor, handshake.initiator);
}

void MachineModel::update_hosts() {
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    const HostIndex host = daemon->get_host();
    daemon->has_late_handshakes = monitors_[host].is_overloaded(Time(context_.get_time()));
    // One connection carries the shards of one owner, which are a third of the replicas of host.
    const double bytes_per_second = std::max(replication_rates_[host] / protocol::kReplicaCount, 1.0) * kMeanValueBytes;
    const double supply = std::min(cpu_->take_heavy_supply(host, delay_trace::kSlotDuration),
                                   tcp_.get_max_connection_rate(host) / bytes_per_second);
    replication_supplies_[host] +=
        (std::clamp(supply, 0.0, kMaxSupply) - replication_supplies_[host]) / kSupplySlotCount;
  }
  context_.scheduler.schedule_action(delay_trace::kSlotDuration, [this] { update_hosts(); });
}

}  // namespace coblob::simulator
