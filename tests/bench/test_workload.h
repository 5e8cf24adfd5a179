#pragma once

#include "bench/workload.h"

namespace coblob::bench {

inline constexpr std::string_view kMinimalWorkload = R"(name = "minimal"
nodes = 5
workers_per_node = 2
warmup_seconds = 1
duration_seconds = 10
seed = 7

[[group]]
name = "first"
blob_count = 103
size_bytes = { min = 512, max = 4096 }
reader_nodes = 2
reads_per_second_per_node = 1000
writes_per_second = 50
)";

inline Workload make_workload(const std::vector<std::string>& overrides = {}) {
  return parse_workload(kMinimalWorkload, "minimal.toml", overrides);
}

}  // namespace coblob::bench
