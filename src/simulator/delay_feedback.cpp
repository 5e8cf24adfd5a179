#include "simulator/delay_feedback.h"

namespace coblob::simulator {
namespace {

constexpr Duration kFeedbackInterval = 100ms;
constexpr double kFeedbackSampleCount = 5;  // Of the moving average.
// What one machine sent and received in the recording of the delays.
constexpr double kReferencePacketsPerSecond = 11'000;
constexpr double kReferenceBytesPerSecond = 70e6;

}  // namespace

DelayFeedback::DelayFeedback(Cluster& cluster, TrafficMeter& meter)
    : cluster_(cluster), meter_(meter), factors_(cluster.context.config.max_host_count, 1) {
  schedule_update();
}

void DelayFeedback::schedule_update() {
  cluster_.context.scheduler.schedule_action(kFeedbackInterval, [this] {
    for (HostIndex host = 0; host < factors_.size(); ++host) {
      const TrafficCounts counts = meter_.take_host_counts(host);
      const double load = 0.2 + (0.5 * counts.packet_count / kReferencePacketsPerSecond +
                                 0.3 * counts.byte_count / kReferenceBytesPerSecond) /
                                    to_seconds(kFeedbackInterval);
      factors_[host] += (load - factors_[host]) / kFeedbackSampleCount;
      cluster_.network.set_delay_factor(host, factors_[host]);
    }
    schedule_update();
  });
}

}  // namespace coblob::simulator
