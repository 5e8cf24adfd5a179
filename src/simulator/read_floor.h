#pragma once

#include "simulator/load_config.h"

namespace coblob::simulator {

// Returns the fraction of the reads that the workers of config serve in duration after warmup, if no cached read waits
// and each of config.new_keys costs one round trip to the fastest of three random hosts. trace has a row for each host.
double compute_read_floor(const LoadConfig& config, const delay_trace::Trace& trace, Duration warmup,
                          Duration duration);

}  // namespace coblob::simulator
