#pragma once

#include <array>

#include "simulator/client.h"

namespace coblob::simulator {

// Two counters that all workers increment in turn, by a snapshot and a compare-and-swap. At every instant the first
// equals the second or exceeds it by one, so every snapshot must show that. These checks do not use version order.
class CounterWorkload {
 public:
  explicit CounterWorkload(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  void start_increment(Client& client, std::function<void()> callback);

 private:
  struct Increment {
    Client* client = nullptr;
    std::function<void()> callback;
    std::vector<ReadOutcome> reads;  // Two passes over the counters.
  };
  struct Counter {
    std::set<uint64_t> acknowledged_values;
    uint64_t possible_increment_count = 0;  // Started, and not known to have failed.
  };

  void read_next_counter(const std::shared_ptr<Increment>& increment);
  void write_counter(const Increment& increment);
  uint64_t get_count(KeyIndex key, const ReadOutcome& outcome);

  Cluster& cluster_;
  Context& context_;
  std::array<Counter, kCounterKeyCount> counters_;
};

}  // namespace coblob::simulator
