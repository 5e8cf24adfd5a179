// Decides whether a repair of etcd can take effect. One that cannot would split the voters between two branches.
#pragma once

#include "protocol/metadata/address_survey.h"
#include "protocol/runtime/admin_command.h"

namespace coblob::protocol {

// A running or waiting daemon.
struct SurveyedDaemon {
  std::string address;
  Greeting greeting;
};

// Returns the name of a daemon that is a better source for a repair than log, or an empty string. Unless
// accepts_pending, only an entry that has taken effect makes it better.
std::string find_longer_log(const RecordLog& log, const std::vector<SurveyedDaemon>& daemons, bool accepts_pending);

// Returns why daemons would not confirm a repair from log, with the command that helps, or an empty string.
std::string find_repair_obstacle(const RecordLog& log, const std::vector<SurveyedDaemon>& daemons,
                                 const RepairOptions& options);

}  // namespace coblob::protocol
