#include "simulator/load_config.h"

#include <fmt/format.h>

namespace coblob::simulator {

std::vector<LoadGroup> make_reference_groups(uint32_t node_count, double write_scale) {
  const double node_scale = write_scale * node_count;
  return {{"curves", 300, 512, 2 << 10, std::nullopt, 60'000, 1500 * write_scale, 0.99},
          {"weights", 2, 129 << 10, 129 << 10, std::nullopt, 10'000, 0.1, 0.99},
          {"positions", 6 * node_count, 512, 64 << 10, 3, 20'000, 250 * node_scale},
          {"tables", 2 * node_count, 512, 256 << 10, 2, 5000, 2 * node_scale},
          {"intermediates", 8 * node_count, 512, 64 << 10, 1, 5000, 119 * node_scale, 0, true}};
}

SimulationConfig make_simulation_config(const LoadConfig& load) {
  SimulationConfig config{.seed = load.seed,
                          .initial_host_count = load.node_count,
                          .max_host_count = load.node_count + 1,
                          .failure_domain_count = load.failure_domain_count,
                          .max_event_count = std::numeric_limits<uint32_t>::max() / 2};
  config.node = load.node;
  config.node.expected_node_count = load.node_count;
  config.node.cluster.shard_count = 8 * load.node_count;
  for (const LoadGroup& group : load.groups) {
    for (uint32_t index = 0; index < group.key_count; ++index) {
      config.keys.push_back(fmt::format("{}/{}", group.name, index));
    }
  }
  return config;
}

}  // namespace coblob::simulator
