#pragma once

#include "daemon/snapshot.h"

namespace coblob::daemon {

inline constexpr const char* kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

// Returns the Prometheus text format. The number of series does not grow with the nodes, shards, keys or workers.
std::string format_metrics(const Snapshot& snapshot);

}  // namespace coblob::daemon
