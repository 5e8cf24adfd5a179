#pragma once

#include "bench/options.h"

namespace coblob::bench {

// Runs `coblob bench` and returns its exit code: 0, or 128 plus the number of the signal that interrupted it. Throws
// std::runtime_error if the input is invalid, the run fails or a check finds a violation.
int run_benchmark(Options options);

}  // namespace coblob::bench
