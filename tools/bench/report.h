#pragma once

#include <nlohmann/json.hpp>

#include "bench/options.h"
#include "bench/results.h"

namespace coblob::bench {

using Json = nlohmann::ordered_json;

// Builds the document that docs/benchmark.md describes.
Json build_report(const Workload& workload, const Options& options, std::vector<MachineOutcome> machines,
                  const std::vector<FaultOutcome>& faults);

}  // namespace coblob::bench
