#pragma once

#include "simulator/load_report.h"

namespace coblob::simulator {

inline constexpr Duration kReadTickInterval = 10ms;

// Returns the probability of each rank.
std::vector<double> get_zipf_probabilities(size_t count, double exponent);
inline constexpr double kReadZipfExponent = 0.99;

// The workers of one host, which read on an open-loop schedule and block on a miss, as those of `coblob bench` do.
//
// Hits are not simulated one by one, so the cost does not depend on the read rate. Each tick gets the unreadable keys,
// and draws for each worker when its Poisson schedule first reaches one of them. Only that read is started.
class WorkerPool {
 public:
  using WaitCounter = Duration HostReads::*;
  struct Miss {
    KeyIndex key = 0;
    double cumulative_rate = 0;  // The reads per second of one worker, for this key and the earlier ones.
    WaitCounter counter = nullptr;
  };
  using ReadCallback = std::function<void(bool is_answered)>;
  using ReadFunction = std::function<void(KeyIndex, ReadCallback)>;

  WorkerPool(Context& context, uint32_t worker_count, ReadFunction start_read)
      : context_(context), workers_(worker_count), start_read_(std::move(start_read)) {}

  size_t get_worker_count() const { return workers_.size(); }
  void start_schedules();
  // Call it every kReadTickInterval.
  void run_tick(const std::vector<Miss>& misses);
  // Returns the totals since the previous call.
  HostReads take_totals() { return std::exchange(totals_, {}); }

 private:
  struct Worker {
    TrueTime due_time{};            // Of its next read.
    WaitCounter counter = nullptr;  // Not null while it is blocked.
    TrueTime last_accounting_time{};
  };

  void advance_worker(Worker& worker, const std::vector<Miss>& misses);
  void account_wait(Worker& worker);

  Context& context_;
  std::vector<Worker> workers_;
  ReadFunction start_read_;
  HostReads totals_;
};

}  // namespace coblob::simulator
