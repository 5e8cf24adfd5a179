#pragma once

#include "ipc/messages.h"
#include "worker_server/channel.h"

namespace coblob::worker_server {

// Executes request and answers it through Channel::send_reply, unless the channel is closed by then.
void start_request(Channel& channel, ipc::Request request, Time now);
// The same for a ReadRequest, but calls send_memory_refusal instead of waiting for its min_version.
void start_version_poll(Channel& channel, ipc::Request request, Time now);
// True if send_memory_refusal may answer the request.
bool is_repeatable(const ipc::RequestBody& body);
// Answers a request that has had no effect.
void send_memory_refusal(Channel& channel, uint64_t id);

}  // namespace coblob::worker_server
