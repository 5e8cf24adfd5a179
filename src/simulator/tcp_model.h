#pragma once

#include <functional>

#include "simulator/cpu_model.h"

namespace coblob::simulator {

// The two TCP connections between each pair of hosts: their handshakes, retransmissions and windows, and
// the CPU queue behind the data connection. It only delays frames. See journal/busy-hosts.md for the parameters.
class TcpModel {
 public:
  struct Route {
    HostIndex source = 0;
    HostIndex destination = 0;
    bool is_urgent = false;
    bool is_heavy = false;  // See CpuModel.
  };
  struct Transmission {
    TrueTime arrival_time{};
    bool has_lost_packet = false;
  };
  // Returns what a host adds to a round trip at a time.
  using DelayFunction = std::function<Duration(HostIndex, TrueTime)>;

  TcpModel(Context& context, DelayFunction get_host_delay);

  // Until this call, a connection opens at once and delays nothing. cpu must outlive the simulation's events.
  void start_delays(CpuModel& cpu) { cpu_ = &cpu; }
  // Sets the rate of the frames on each data connection that are in the real workload, but not in the simulated sample.
  void set_background_rate(double frames_per_second) { background_rate_ = frames_per_second; }
  // Returns the bytes per second that one connection of host can carry now.
  double get_max_connection_rate(HostIndex host) const;
  // Sends a frame now, which would take network_delay on an open connection without loss.
  Transmission transmit_frame(Route route, Duration network_delay);

 private:
  struct Connection {
    TrueTime open_time = TrueTime::max();  // When the first handshake ends.
    // By direction.
    std::array<TrueTime, 2> last_send_times{TrueTime::min(), TrueTime::min()};
    std::array<TrueTime, 2> last_arrival_times{};
  };

  Duration get_round_trip(Route route, TrueTime time) const;
  double get_loss_probability(Route route, TrueTime time) const;
  // Returns the time until a packet that was lost at loss_time is sent for the last time.
  Duration draw_retransmission_delay(Route route, TrueTime loss_time);
  TrueTime draw_packet_arrival(Route route, TrueTime send_time);
  // Returns when a handshake that starts now ends.
  TrueTime draw_handshake_end(Route route);

  Context& context_;
  DelayFunction get_host_delay_;
  CpuModel* cpu_ = nullptr;
  double background_rate_ = 0;
  std::vector<Connection> connections_;
};

}  // namespace coblob::simulator
