#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <chrono>
#include <csignal>
#include <functional>

#include "platform/lifetime.h"

namespace coblob::daemon {

// After this stop signal, a storage node keeps its replicas.
inline constexpr int kRestartSignal = SIGUSR2;

// Blocks that, SIGTERM, SIGINT, SIGQUIT, SIGPWR and SIGXCPU, so that only StopSignals receives them. Call it before the
// process starts a thread.
void block_stop_signals();
// Returns true if one of those signals has arrived within timeout, and consumes it.
bool wait_for_stop_signal(std::chrono::nanoseconds timeout);

// Receives the stop signals through a signalfd. Unlike a signal handler, that interrupts no system call.
class StopSignals {
 public:
  explicit StopSignals(asio::io_context& io_context);

  // Calls handler from the event loop once for each signal.
  void watch_signals(std::function<void(int signal)> handler);

 private:
  asio::posix::stream_descriptor descriptor_;
  Lifetime lifetime_;
};

}  // namespace coblob::daemon
