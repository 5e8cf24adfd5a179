#include "simulator/connection_model.h"

#include <algorithm>

namespace coblob::simulator {

using congestion::ConnectionBudget;
using congestion::SlotKind;

ConnectionModel::ConnectionModel(Context& context, Transmitter transmit, RoundTripFunction get_round_trip)
    : context_(context), transmit_(std::move(transmit)), get_round_trip_(std::move(get_round_trip)) {
  const size_t host_count = context.config.max_host_count;
  for (HostIndex host = 0; host < host_count; ++host)
    hosts_.push_back({{std::bind_front(&ConnectionModel::is_acknowledged, this, host), host + 1}});
  open_times_.resize(2 * host_count * host_count, TrueTime::max());
  if (host_count > ConnectionBudget::kMaxWriteCount) progress_.resize(host_count * host_count);
}

TrueTime& ConnectionModel::get_open_time(HostIndex source, HostIndex destination, bool is_urgent) {
  return open_times_[2 * get_link_index(std::min(source, destination), std::max(source, destination)) + is_urgent];
}

bool ConnectionModel::is_connecting(HostIndex source, HostIndex destination) {
  const TrueTime time = std::min(get_open_time(source, destination, false), get_open_time(source, destination, true));
  return time != TrueTime::max() && time > context_.get_time();
}

bool ConnectionModel::is_acknowledged(HostIndex source, NodeId peer) const {
  const Progress& progress = progress_[get_link_index(source, to_host(peer))];
  return progress.delivered_count == progress.sent_count && progress.acknowledgement_time <= context_.get_time();
}

void ConnectionModel::open_data_connection(HostIndex source, HostIndex destination) {
  TrueTime& open_time = get_open_time(source, destination, /*is_urgent=*/false);
  if (open_time != TrueTime::max()) return;
  if (!handshake_duration_) {
    open_time = context_.get_time();
    return;
  }
  hosts_[source].budget.request_handshake({to_peer(destination)}, SlotKind::kEarlyHandshake, get_time());
  apply_decisions(source);
}

void ConnectionModel::send_frame(HostIndex source, HostIndex destination, FrameInfo frame, Scheduler::Action deliver) {
  Host& host = hosts_[source];
  TrueTime& open_time = get_open_time(source, destination, frame.is_urgent);
  if (!handshake_duration_) open_time = std::min(open_time, context_.get_time());
  const bool has_waiting_frames = host.waiting_frames.contains({destination, frame.is_urgent});
  if (open_time == TrueTime::max()) {
    const SlotKind required_kind = frame.is_urgent ? SlotKind::kUrgentHandshake : SlotKind::kDataHandshake;
    host.budget.request_handshake({to_peer(destination), frame.is_urgent},
                                  frame.is_optional ? SlotKind::kOptionalHandshake : required_kind, get_time());
  } else if (frame.is_urgent || progress_.empty() ||
             host.budget.request_write(to_peer(destination), get_round_trip_(source, destination), get_time())) {
    if (has_waiting_frames) apply_decision(source, {{to_peer(destination), frame.is_urgent}, SlotKind::kWrite, true});
    return write_frame(source, destination, {frame, std::move(deliver)});
  }
  host.waiting_frames[{destination, frame.is_urgent}].push_back({frame, std::move(deliver)});
  apply_decisions(source);
}

void ConnectionModel::apply_decisions(HostIndex source) {
  Host& host = hosts_[source];
  while (const auto decision = host.budget.take_decision(get_time())) apply_decision(source, *decision);
  if (!host.budget.has_waiting_requests() || std::exchange(host.is_timer_set, true)) return;
  context_.scheduler.schedule_action(host.budget.get_poll_interval(), [this, source] {
    hosts_[source].is_timer_set = false;
    apply_decisions(source);
  });
}

void ConnectionModel::apply_decision(HostIndex source, const ConnectionBudget::Decision& decision) {
  const congestion::ConnectionId connection = decision.connection;
  const HostIndex destination = to_host(connection.peer);
  auto waiting = hosts_[source].waiting_frames.extract({destination, connection.is_urgent});
  if (!decision.is_granted) return;
  std::vector<Frame> frames = waiting ? std::move(waiting.mapped()) : std::vector<Frame>();
  if (decision.kind != SlotKind::kWrite) {
    TrueTime& open_time = get_open_time(source, destination, connection.is_urgent);
    if (decision.kind == SlotKind::kOptionalHandshake && open_time == TrueTime::max()) ++optional_handshake_count_;
    open_time = std::min(open_time, context_.get_time() + *handshake_duration_);
    const auto finish_handshake = [this, source, connection] {
      hosts_[source].budget.finish_handshake(connection, /*has_succeeded=*/true, get_time());
      apply_decisions(source);
    };
    if (frames.empty()) {
      const Duration delay = std::max(open_time - context_.get_time(), get_round_trip_(source, destination));
      return context_.scheduler.schedule_action(delay, finish_handshake);
    }
    frames.front().deliver = [finish_handshake, deliver = std::move(frames.front().deliver)] {
      deliver();
      finish_handshake();
    };
  }
  for (Frame& frame : frames) write_frame(source, destination, std::move(frame));
}

void ConnectionModel::write_frame(HostIndex source, HostIndex destination, Frame frame) {
  if (const Duration delay = get_open_time(source, destination, frame.info.is_urgent) - context_.get_time();
      delay > Duration::zero()) {
    return context_.scheduler.schedule_action(
        delay, [=, this, frame = std::move(frame)]() mutable { write_frame(source, destination, std::move(frame)); });
  }
  if (!frame.info.is_urgent && !progress_.empty()) {
    Progress& progress = progress_[get_link_index(source, destination)];
    frame.deliver = [=, this, &progress, count = ++progress.sent_count, deliver = std::move(frame.deliver)] {
      progress.delivered_count = std::max(progress.delivered_count, count);
      progress.acknowledgement_time = context_.get_time() + get_round_trip_(source, destination) / 2;
      deliver();
    };
  }
  transmit_(source, destination, frame.info, std::move(frame.deliver));
}

}  // namespace coblob::simulator
