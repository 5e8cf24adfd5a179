#include "simulator/network.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMinNetworkDelay = 50us;

}  // namespace

Network::Network(Context& context)
    : context_(context), links_(size_t{context.config.max_host_count} * context.config.max_host_count) {}

void Network::transmit_frame(HostIndex source, HostIndex destination, uint8_t message_type, Scheduler::Action deliver) {
  Random& random = context_.random;
  const FaultRates& rates = context_.rates;
  if (is_cut(source, destination) || random.draw_bool(rates.loss_probability)) return;

  Link& link = links_[get_link_index(source, destination)];
  const TrueTime now = context_.get_time();
  link.last_arrival =
      std::max(link.last_arrival, now + random.draw_duration(kMinNetworkDelay, rates.max_network_delay));
  Duration delay = link.last_arrival - now;
  for (const MessageFilter& filter : filters_) {
    const bool is_on_link = !filter.host || filter.host == source || filter.host == destination;
    if (now >= filter.end_time || !is_on_link || (filter.type_mask >> message_type) % 2 == 0) continue;
    if (filter.is_lossy) return;
    delay = filter.delay ? delay + *filter.delay : std::max(delay, filter.end_time - now);
  }
  if (random.draw_bool(rates.duplication_probability)) {
    context_.scheduler.schedule_action(delay + random.draw_skewed_duration(rates.max_reorder_delay), deliver);
  }
  if (random.draw_bool(rates.reorder_probability)) delay += random.draw_skewed_duration(rates.max_reorder_delay);
  context_.scheduler.schedule_action(delay, std::move(deliver));
}

void Network::cut_link(HostIndex source, HostIndex destination, Duration duration) {
  if (source == destination) return;
  Link& link = links_[get_link_index(source, destination)];
  if (!is_cut(source, destination)) link.cut_start = context_.get_time();
  link.cut_end = std::max(link.cut_end, context_.get_time() + duration);
}

void Network::isolate_host(HostIndex host, Duration duration) {
  for (HostIndex other = 0; other < context_.config.max_host_count; ++other) {
    cut_link(host, other, duration);
    cut_link(other, host, duration);
  }
}

void Network::stall_link(HostIndex source, HostIndex destination, Duration duration) {
  Link& link = links_[get_link_index(source, destination)];
  link.last_arrival = std::max(link.last_arrival, context_.get_time() + duration);
}

void Network::restore_links() {
  links_.assign(links_.size(), {});
  filters_.clear();
}

bool Network::is_cut(HostIndex source, HostIndex destination) const {
  return context_.get_time() < links_[get_link_index(source, destination)].cut_end;
}

bool Network::is_cut_since(HostIndex source, HostIndex destination, TrueTime start) const {
  return is_cut(source, destination) && links_[get_link_index(source, destination)].cut_start < start;
}

}  // namespace coblob::simulator
