#include "simulator/machine_model.h"

#include "simulator/load_config.h"

namespace coblob::simulator {
namespace {

constexpr double kMaxSupply = 3;
constexpr double kSupplySlotCount = 10;
// A daemon knows its stolen CPU time only afterwards.
constexpr Duration kCpuLossAge = 1s;
// It measures the mean of all cores twice a second, which differs from the loss of its control thread by up to this
// fraction. The recorded loss of a busy machine varies about as much from one second to the next.
constexpr double kCpuLossError = 0.3;
constexpr int64_t kSlotsPerCpuLossSample = 10;

}  // namespace

MachineModel::MachineModel(Cluster& cluster)
    : cluster_(cluster),
      context_(cluster.context),
      tcp_(context_, std::bind_front(&Network::get_host_delay, &cluster.network)) {
  cluster.network.set_tcp_model(tcp_);
}

void MachineModel::start_replay(delay_trace::StealTrace steal_trace) {
  tcp_.start_delays(cpu_.emplace(context_, std::move(steal_trace)));
  update_hosts();
  // The TcpModel has the durations.
  cluster_.network.get_connections().set_handshake_duration(Duration::zero());
}

void MachineModel::update_hosts() {
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    const HostIndex host = daemon->get_host();
    if ((context_.get_time() / delay_trace::kSlotDuration + host) % kSlotsPerCpuLossSample == 0) {
      const double factor = 1 + kCpuLossError * (2 * context_.random.draw_fraction() - 1);
      daemon->cpu_loss = std::min(factor * cpu_->get_stolen_fraction(host, context_.get_time() - kCpuLossAge), 1.0);
    }
    // One connection carries the shards of one owner, which are a third of the replicas of host.
    const double bytes_per_second =
        std::max(replication_rates_[host] / protocol::kReplicaCount, 1.0) * kReferenceMeanValueSize;
    const double supply = std::min(cpu_->take_heavy_supply(host, delay_trace::kSlotDuration),
                                   tcp_.get_max_connection_rate(host) / bytes_per_second);
    replication_supplies_[host] +=
        (std::clamp(supply, 0.0, kMaxSupply) - replication_supplies_[host]) / kSupplySlotCount;
  }
  context_.scheduler.schedule_action(delay_trace::kSlotDuration, [this] { update_hosts(); });
}

}  // namespace coblob::simulator
