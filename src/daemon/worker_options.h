// What both roles of the daemon give their worker server.
#pragma once

#include "daemon/access_control.h"
#include "daemon/snapshot.h"
#include "mirror/writer.h"

namespace coblob::daemon {

// How long a stopping daemon waits for the operations that its workers have started.
inline constexpr Duration kFinalOperationTimeout = std::chrono::seconds(5);

// Leaves handle_admin_command empty. All arguments outlive the server.
worker_server::ServerOptions make_server_options(const DaemonConfig& config, const AccessControl& access_control,
                                                 WriteStatistics& write_statistics,
                                                 std::function<std::string(NodeId)> get_node_name);

// Makes mirror count the private memory of this process, and log the workers that exceed their pins. The result must
// outlive the use of mirror.
[[nodiscard]] FileDescriptor monitor_memory(mirror::MirrorWriter& mirror);

}  // namespace coblob::daemon
