#pragma once

#include <asio/steady_timer.hpp>

#include "congestion/connection_budget.h"
#include "platform/clock.h"
#include "platform/lifetime.h"

namespace coblob::transport {

// The ConnectionBudget that both FrameRouters share, with the timer that applies its decisions.
class ConnectionGate {
 public:
  using Budget = congestion::ConnectionBudget;
  using DecisionHandler = std::function<void(const Budget::Decision&)>;

  ConnectionGate(asio::io_context& io_context, Budget::AcknowledgementCheck is_acknowledged,
                 DecisionHandler apply_decision)
      : budget(std::move(is_acknowledged), std::random_device()()),
        apply_decision_(std::move(apply_decision)),
        timer_(io_context) {}

  void apply_decisions() {
    if (!budget.has_waiting_requests()) return;
    while (const auto decision = budget.take_decision(read_clock())) apply_decision_(*decision);
    if (!budget.has_waiting_requests() || std::exchange(is_timer_set_, true)) return;
    timer_.expires_after(budget.get_poll_interval());
    timer_.async_wait(lifetime_.guard([this](asio::error_code) {
      is_timer_set_ = false;
      apply_decisions();
    }));
  }

  Budget budget;

 private:
  DecisionHandler apply_decision_;
  asio::steady_timer timer_;
  bool is_timer_set_ = false;
  Lifetime lifetime_;
};

}  // namespace coblob::transport
