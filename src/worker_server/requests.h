#pragma once

#include "ipc/messages.h"
#include "worker_server/channel.h"

namespace coblob::worker_server {

// Executes request and answers it through Channel::send_reply, unless the channel is closed by then.
void start_request(Channel& channel, ipc::Request request, Time now);

}  // namespace coblob::worker_server
