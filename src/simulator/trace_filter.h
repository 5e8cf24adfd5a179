#pragma once

#include "simulator/context.h"

namespace coblob::simulator {

// Selects the trace lines that concern one key or one shard, and those about faults, starts and violations.
class TraceFilter {
 public:
  // Accepts all lines if neither key nor shard is set. Throws std::invalid_argument if config lacks the key or shard.
  TraceFilter(const SimulationConfig& config, const std::optional<std::string>& key, std::optional<ShardId> shard);

  bool accepts_line(std::string_view line) const;

 private:
  std::vector<std::string> key_patterns_;
  std::vector<std::string> shard_patterns_;
};

}  // namespace coblob::simulator
