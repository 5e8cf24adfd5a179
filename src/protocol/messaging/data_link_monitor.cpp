#include "protocol/messaging/data_link_monitor.h"

namespace coblob::protocol {

void DataLinkMonitor::start_check(NodeId peer) {
  if (context_.congestion.is_limiting() || checks_.contains(peer) || start_times_.get_time(peer) != kDistantPast ||
      !check_budget_.try_take_tokens(1, context_.now)) {
    return;
  }
  start_times_.raise_times(NodeSet({peer}), context_.now);
  checks_[peer].probe_time = context_.now;
  send_probe_(peer, kNoNode, make_probe(false));
}

void DataLinkMonitor::handle_probe(NodeId sender, NodeId forwarder, const DataProbe& probe) {
  if (!probe.is_reply) {
    if (probe.requests_detour && forwarder != kNoNode)
      requested_detours_[sender] = {forwarder, context_.now + 2 * context_.get_retry_timeout(1)};
    return send_probe_(sender, forwarder, {true, false, probe.send_time, probe.padding});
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
    const bool is_due = context_.now >= check.probe_time + context_.get_retry_timeout(check.has_detour() ? 1 : 0);
    next = !is_due || repeat_probes(peer, check) ? std::next(next) : checks_.erase(next);
  }
}

bool DataLinkMonitor::repeat_probes(NodeId peer, Check& check) {
  if (std::exchange(check.is_answered, false) && !context_.health.is_weak(check.forwarder)) {
    check.answered_count = std::min(check.answered_count + 1, kAnswersBeforeDetour);
    check.unanswered_count = 0;
  } else {
    check.answered_count = 0;
    check.forwarder = choose_forwarder_(peer);
    if (++check.unanswered_count > kMaxUnansweredCount || check.forwarder == kNoNode) return false;
  }
  check.probe_time = context_.now;
  send_probe_(peer, check.forwarder, make_probe(check.has_detour()));
  // The first direct probe may have been lost with a connection that has been replaced since.
  if (check.has_detour()) send_probe_(peer, kNoNode, make_probe(false));
  return true;
}

DataProbe DataLinkMonitor::make_probe(bool requests_detour) const {
  return {false, requests_detour, context_.now.time_since_epoch(), std::string(kPaddingSize, '\0')};
}

}  // namespace coblob::protocol
