// Sends private copies of values to workers, in memory files that count against the daemon's memory.
#pragma once

#include "worker_server/channel.h"

namespace coblob::worker_server {

// Answers a read with the value of outcome. reply has no payload yet.
void send_file_reply(Channel& channel, ipc::Reply reply, const ReadOutcome& outcome);

}  // namespace coblob::worker_server
