#pragma once

#include "simulator/traffic_meter.h"

namespace coblob::simulator {

// Scales the delay of each host by its traffic. That is an assumption, not a measurement: the delay beyond that of an
// idle machine is proportional to the network load, which at the reference rates is 50% packets, 30% bytes and 20%
// constant.
class DelayFeedback {
 public:
  DelayFeedback(Cluster& cluster, TrafficMeter& meter);

 private:
  void schedule_update();

  Cluster& cluster_;
  TrafficMeter& meter_;
  std::vector<double> factors_;  // By host.
};

}  // namespace coblob::simulator
