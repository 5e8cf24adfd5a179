#include "protocol/messaging/data_link_monitor.h"

namespace coblob::protocol {

void DataLinkMonitor::start_check(NodeId peer) {
  if (context_.congestion.is_limiting() || checks_.contains(peer) || start_times_.get_time(peer) != kDistantPast ||
      !check_budget_.try_take_tokens(1, context_.now)) {
    return;
  }
  start_times_.raise_times(NodeSet({peer}), context_.now);
  checks_[peer] = {context_.now, context_.now};
  send_probe_(peer, kNoNode, make_probe(false));
}

void DataLinkMonitor::handle_probe(NodeId sender, NodeId forwarder, const DataProbe& probe) {
  if (!probe.is_reply) {
    if (probe.requests_detour && forwarder != kNoNode)
      requested_detours_[sender] = {forwarder, context_.now + 2 * context_.get_retry_timeout(1)};
    return send_probe_(sender, forwarder, {true, false, probe.send_time, probe.padding});
  }
  for (auto& [peer, check] : checks_) {
    if (forwarder == kNoNode && sender == check.forwarder && probe.send_time == check.probe_time.time_since_epoch())
      check.has_witness = true;
  }
  const auto found = checks_.find(sender);
  if (found == checks_.end()) return;
  if (forwarder == kNoNode) {
    checks_.erase(found);
  } else if (probe.send_time == found->second.probe_time.time_since_epoch()) {
    found->second.is_answered = true;
  }
}

NodeId DataLinkMonitor::get_forwarder(NodeId peer) const {
  if (const auto check = checks_.find(peer); check != checks_.end() && check->second.has_detour())
    return check->second.forwarder;
  const auto detour = requested_detours_.find(peer);
  return detour != requested_detours_.end() ? detour->second.forwarder : kNoNode;
}

NodeSet DataLinkMonitor::get_forwarded_peers() const {
  NodeSet peers;
  for (const auto& [peer, check] : checks_) {
    if (check.has_detour()) peers.insert(peer);
  }
  for (const auto& [peer, detour] : requested_detours_) peers.insert(peer);
  return peers;
}

void DataLinkMonitor::run_timers() {
  start_times_.erase_times_before(context_.now - kMaxRetryTimeout);
  std::erase_if(requested_detours_, [this](const auto& entry) { return entry.second.expiry <= context_.now; });
  for (auto next = checks_.begin(); next != checks_.end();) {
    auto& [peer, check] = *next;
    // A stall of the peer delays all probes too, and the waits of its shards show that sooner.
    if (check.is_unreachable() && context_.now > check.start_time + get_fallback_timeout(context_.config))
      context_.health.record_undelivered_probe(peer, context_.now - check.start_time);
    const Duration interval = context_.get_retry_timeout(check.is_unreachable() ? 3 : int{check.has_detour()});
    const bool is_due = context_.now >= check.probe_time + interval;
    next = !is_due || repeat_probes(peer, check) ? std::next(next) : checks_.erase(next);
  }
}

bool DataLinkMonitor::repeat_probes(NodeId peer, Check& check) {
  const bool is_answered = std::exchange(check.is_answered, false);
  if (is_answered) check.has_witness = false;
  if (is_answered && !context_.health.is_weak(check.forwarder)) {
    check.answered_count = std::min(check.answered_count + 1, kAnswersBeforeDetour);
    check.unanswered_count = 0;
  } else {
    check.answered_count = 0;
    check.forwarder = choose_forwarder_(peer);
    ++check.unanswered_count;
    if (check.forwarder == kNoNode) return false;
    if (check.is_unreachable() && !(check.has_witness && context_.detector.is_responsive(peer))) return false;
  }
  check.probe_time = context_.now;
  send_probe_(peer, check.forwarder, make_probe(check.has_detour()));
  // The first direct probe may have been lost with a connection that has been replaced since.
  if (check.has_detour() || check.is_unreachable()) send_probe_(peer, kNoNode, make_probe(false));
  if (check.unanswered_count == kMaxUnansweredCount) send_probe_(check.forwarder, kNoNode, make_probe(false));
  return true;
}

DataProbe DataLinkMonitor::make_probe(bool requests_detour) const {
  return {false, requests_detour, context_.now.time_since_epoch(), std::string(kPaddingSize, '\0')};
}

}  // namespace coblob::protocol
