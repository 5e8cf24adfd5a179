#include "simulator/trace_filter.h"

#include <algorithm>

namespace coblob::simulator {

TraceFilter::TraceFilter(const SimulationConfig& config, const std::optional<std::string>& key,
                         std::optional<ShardId> shard) {
  const Context context(config, {});
  if (key) shard = context.get_shard(context.get_key_index(*key));
  if (!shard) return;
  if (*shard >= config.node.cluster.shard_count) {
    throw std::invalid_argument(
        fmt::format("shard {} is not below this seed's shard_count of {}", *shard, config.node.cluster.shard_count));
  }
  for (KeyIndex index = 0; index < context.get_key_count(); ++index) {
    const std::string& name = config.keys[index];
    if (context.get_shard(index) == *shard && key.value_or(name) == name) {
      key_patterns_.push_back(fmt::format("key={:?}", name));
    }
  }
  for (const char separator : {'=', ' '}) {
    for (const char end : {' ', '}', ':'})
      shard_patterns_.push_back(fmt::format("shard{}{}{}", separator, *shard, end));
  }
}

bool TraceFilter::accepts_line(std::string_view line) const {
  if (shard_patterns_.empty() || line.starts_with("cluster:") || line.starts_with("VIOLATION")) return true;
  const auto is_in_line = [line](std::string_view pattern) { return line.find(pattern) != std::string_view::npos; };
  return std::ranges::any_of(is_in_line("key=\"") ? key_patterns_ : shard_patterns_, is_in_line);
}

}  // namespace coblob::simulator
