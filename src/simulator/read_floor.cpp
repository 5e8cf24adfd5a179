#include "simulator/read_floor.h"

#include <deque>

#include "protocol/format/records.h"
#include "simulator/new_key_stream.h"

namespace coblob::simulator {
namespace {

// The workers of one host, with a store that adds only the delays of a trace.
class IdealReaders {
 public:
  IdealReaders(Context& context, const LoadConfig& config, const delay_trace::Trace& trace, HostIndex host)
      : context_(context),
        trace_(trace),
        host_(host),
        arrival_times_(config.new_keys->pool_size),
        workers_(context, config.workers_per_node, std::bind_front(&IdealReaders::start_read, this)),
        new_keys_(context, *config.new_keys, 0, config.workers_per_node, [this](KeyIndex key) {
          arrival_times_[key] = TrueTime::max();
          return true;
        }) {}

  void run_tick() {
    new_keys_.create_due_keys();
    std::vector<WorkerPool::Miss> misses;
    new_keys_.append_misses(misses, false, [this](KeyIndex key) {
      return context_.get_time() < arrival_times_[key] ? &HostReads::new_key_wait : nullptr;
    });
    workers_.run_tick(misses);
    context_.scheduler.schedule_action(kReadTickInterval, [this] { run_tick(); });
  }

  HostReads take_totals() { return workers_.take_totals(); }

 private:
  void start_read(KeyIndex key, WorkerPool::ReadCallback callback) {
    const TrueTime now = context_.get_time();
    if (arrival_times_[key] == TrueTime::max()) {
      Duration delay = Duration::max();
      for (size_t count = 0; count < protocol::kReplicaCount; ++count)
        delay = std::min(delay, delay_trace::get_delay(trace_[context_.random.draw_index(trace_.size())], now));
      arrival_times_[key] = now + delay + delay_trace::get_delay(trace_[host_], now);
    }
    context_.scheduler.schedule_action(arrival_times_[key] - now, std::bind_front(std::move(callback), true));
  }

  Context& context_;
  const delay_trace::Trace& trace_;
  HostIndex host_;
  std::vector<TrueTime> arrival_times_;  // By key. The maximum until its first read.
  WorkerPool workers_;
  NewKeyStream new_keys_;
};

}  // namespace

double compute_read_floor(const LoadConfig& config, const delay_trace::Trace& trace, Duration warmup,
                          Duration duration) {
  Context context({.seed = config.seed, .max_event_count = std::numeric_limits<uint64_t>::max()}, {});
  std::deque<IdealReaders> readers;
  for (HostIndex host = 0; host < trace.size(); ++host) readers.emplace_back(context, config, trace, host).run_tick();
  context.run_for(warmup);
  for (IdealReaders& host_readers : readers) host_readers.take_totals();
  context.run_for(duration);
  LoadReport report;
  for (HostIndex host = 0; host < trace.size(); ++host) report.reads[host] = readers[host].take_totals();
  return report.get_served_fraction();
}

}  // namespace coblob::simulator
