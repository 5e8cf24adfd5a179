// The main thread of the gateway: it accepts connections and handles signals.
#pragma once

#include "resp_server/server_state.h"

namespace coblob::resp {

// Returns after SIGTERM or SIGINT. Throws std::runtime_error if it cannot start, or if its client has closed.
void run_server(ServerOptions options);

}  // namespace coblob::resp
