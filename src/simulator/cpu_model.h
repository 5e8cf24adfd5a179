#pragma once

#include "delay_trace/delay_trace.h"
#include "simulator/context.h"

namespace coblob::simulator {

// The control thread of each host as a fluid queue. Every message that a daemon sends or receives adds work, which the
// thread performs in the CPU time that the hypervisor does not steal. It reads its connections in turn, so a backlog
// collects on the few *heavy* ones, which carry replication and relayed rounds. See journal/busy-hosts.md.
class CpuModel {
 public:
  // Messages per second that a host sends or receives.
  struct MessageRates {
    double light = 0;
    double heavy = 0;
  };

  // Host i gets row i of steal_trace, modulo the row count, from now on. Without rows, no CPU time is stolen.
  CpuModel(Context& context, delay_trace::StealTrace steal_trace);

  // Sets the rates of the messages of host that are in the real workload, but not in the simulated sample.
  void set_background_rates(HostIndex host, MessageRates rates);
  // Adds the work for one message, and returns how long it waits behind the earlier work.
  Duration add_message(HostIndex host, bool is_heavy);
  // Returns the elapsed time in which another thread of host gets cpu_time.
  Duration get_elapsed_time(HostIndex host, Duration cpu_time) const;
  // Returns the ratio of the CPU time that was left for the heavy background messages to their demand, in the
  // elapsed time since the previous call.
  double take_heavy_supply(HostIndex host, Duration elapsed);
  // Returns how long a message would wait now.
  Duration get_queue_delay(HostIndex host, bool is_heavy);
  double get_stolen_fraction(HostIndex host, TrueTime time) const;

 private:
  struct Queue {
    double light_work_seconds = 0;
    double total_work_seconds = 0;
    MessageRates background_rates;
    uint64_t message_count = 0;  // Since take_heavy_supply.
    TrueTime update_time{};
  };

  double get_available_cores(HostIndex host) const;
  Queue& update_queue(HostIndex host);

  Context& context_;
  const delay_trace::StealTrace steal_trace_;
  const TrueTime start_time_ = context_.get_time();
  std::vector<Queue> queues_;
};

}  // namespace coblob::simulator
