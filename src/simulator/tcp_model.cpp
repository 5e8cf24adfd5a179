#include "simulator/tcp_model.h"

#include <algorithm>

namespace coblob::simulator {
namespace {

// A host that is later than this has a full queue, and drops packets with kFullQueueLossProbability.
constexpr Duration kFullQueueDelay = 250ms;
// The median machine had 3 TCP timeouts per second, and sent 6 frames per second to each of 6 machines that were late.
constexpr double kFullQueueLossProbability = 0.08;
// Linux adds at least this to the round trip.
constexpr Duration kRetransmissionMargin = 200ms;
constexpr Duration kHandshakeCpuTime = 4500us;  // On each side.
// One each for TCP, TLS and the Hello.
constexpr int kHandshakeRoundTripCount = 3;
constexpr double kSegmentBytes = 60'000;
// The machines' limit of 100 MB/s is shared by the load and by four replication connections.
constexpr double kMaxConnectionBytesPerSecond = 15e6;

}  // namespace

TcpModel::TcpModel(Context& context, DelayFunction get_host_delay)
    : context_(context),
      get_host_delay_(std::move(get_host_delay)),
      connections_(size_t{2} * context.config.max_host_count * context.config.max_host_count) {}

Duration TcpModel::get_round_trip(Route route, TrueTime time) const {
  return get_host_delay_(route.source, time) + get_host_delay_(route.destination, time);
}

double TcpModel::get_loss_probability(Route route, TrueTime time) const {
  const Duration delay = std::max(get_host_delay_(route.source, time), get_host_delay_(route.destination, time));
  return delay > kFullQueueDelay ? kFullQueueLossProbability : 0;
}

double TcpModel::get_max_connection_rate(HostIndex host) const {
  const Duration delay = get_host_delay_(host, context_.get_time());
  if (delay <= kFullQueueDelay) return kMaxConnectionBytesPerSecond;
  // The formula of Mathis et al. for a window that losses limit.
  return 1.22 * kSegmentBytes / (to_seconds(delay) * std::sqrt(kFullQueueLossProbability));
}

Duration TcpModel::draw_retransmission_delay(Route route, TrueTime loss_time) {
  Duration timeout = get_round_trip(route, loss_time) + kRetransmissionMargin;
  Duration delay = timeout;
  while (context_.random.draw_bool(get_loss_probability(route, loss_time + delay))) delay += timeout *= 2;
  return delay;
}

TrueTime TcpModel::draw_packet_arrival(Route route, TrueTime send_time) {
  if (context_.random.draw_bool(get_loss_probability(route, send_time)))
    send_time += draw_retransmission_delay(route, send_time);
  return send_time + get_round_trip(route, send_time) / 2;
}

TrueTime TcpModel::draw_handshake_end(Route route) {
  TrueTime time = context_.get_time() + cpu_->get_elapsed_time(route.source, kHandshakeCpuTime) +
                  cpu_->get_elapsed_time(route.destination, kHandshakeCpuTime);
  for (int count = 0; count < 2 * kHandshakeRoundTripCount; ++count) time = draw_packet_arrival(route, time);
  return time;
}

TcpModel::Transmission TcpModel::transmit_frame(Route route, Duration network_delay) {
  const auto [first_host, second_host] = std::minmax(route.source, route.destination);
  Connection& connection =
      connections_[(size_t{first_host} * context_.config.max_host_count + second_host) * 2 + route.is_urgent];
  const TrueTime now = context_.get_time();
  if (cpu_ == nullptr) {
    connection.open_time = now;
    return {now + network_delay};
  }
  // A node opens its data connections before it is ready.
  if (!route.is_urgent) connection.open_time = TrueTime::zero();
  if (connection.open_time == TrueTime::max()) connection.open_time = draw_handshake_end(route);

  const size_t direction = route.source == first_host ? 0 : 1;
  const TrueTime previous_send_time = std::exchange(connection.last_send_times[direction], now);
  TrueTime& arrival_time = connection.last_arrival_times[direction];
  // The frames of one flush share a packet, and the system calls that make up most of their cost.
  if (previous_send_time == now) return {arrival_time};
  TrueTime departure_time = std::max(now, connection.open_time);
  const double loss_probability = get_loss_probability(route, now);
  const bool is_lost = context_.random.draw_bool(loss_probability);
  if (is_lost) departure_time += draw_retransmission_delay(route, departure_time);
  if (!route.is_urgent && loss_probability > 0) {
    // The frame also waits behind the last background frame that was lost.
    const TrueTime loss_time = now - context_.random.draw_arrival_interval(background_rate_ * loss_probability);
    if (loss_time > previous_send_time && get_loss_probability(route, loss_time) > 0)
      departure_time = std::max(departure_time, loss_time + draw_retransmission_delay(route, loss_time));
  }

  cpu_->add_message(route.source, route.is_heavy);
  const Duration queue_delay = cpu_->add_message(route.destination, route.is_heavy);
  // The connections of the heartbeats have no backlog.
  arrival_time = std::max(arrival_time, departure_time + network_delay + (route.is_urgent ? 0s : queue_delay));
  return {arrival_time, is_lost};
}

}  // namespace coblob::simulator
