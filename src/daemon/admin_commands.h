#pragma once

#include <functional>
#include <string>

#include "daemon/snapshot.h"
#include "protocol/node.h"

namespace coblob::daemon {

// Answers Client::run_admin_command.
class AdminCommands {
 public:
  explicit AdminCommands(std::function<Snapshot(protocol::StatusDetail)> take_snapshot)
      : take_snapshot_(std::move(take_snapshot)) {}

  // Returns a JSON document. Only a privileged caller can change a record.
  Result<std::string> run_command(std::string_view command, bool is_privileged, protocol::Node& node,
                                  const DaemonProblems& problems, Time now);

 private:
  // A caller repeats its command until that is done.
  void log_command_once(std::string_view command, Time now);

  std::function<Snapshot(protocol::StatusDetail)> take_snapshot_;
  std::string last_command_;
  Time last_command_time_;
};

}  // namespace coblob::daemon
