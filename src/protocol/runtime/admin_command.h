// The arguments and results of the operator's commands that change the record log.
#pragma once

#include <string>
#include <vector>

namespace coblob::protocol {

struct CommandProgress {
  bool is_done = false;
  std::string text;  // For the operator: what the command waits for, or its result.
};

struct RepairOptions {
  // Also counts the voters that have lost their log, and marks every shard as lost.
  bool is_forced = false;
  // Voters that have stopped for ever. The repair is confirmed for them, and declares them. Requires is_forced.
  std::vector<std::string> absent_names;
  // Gives the records another cluster ID, to open copies of saved files. Requires is_forced.
  bool is_new_cluster = false;

  friend bool operator==(const RepairOptions&, const RepairOptions&) = default;
};

}  // namespace coblob::protocol
