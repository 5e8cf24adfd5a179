// Starts the processes of a local cluster and waits for them. Each launch function records the new processes in state
// and saves it, so its caller holds lock_directory.
#pragma once

#include <chrono>
#include <string>

#include "cluster/cluster_state.h"

namespace coblob::cluster {

struct AdminResponse {
  int status_code = 0;  // 0 if there was no response; body then names the cause.
  std::string body;
};

void launch_etcd_members(ClusterState& state, const std::vector<uint32_t>& indices);
void launch_nodes(ClusterState& state, const NodeIndices& indices);
// Replaces the watchdog with one that waits for owner_pid, or with none if owner_pid is 0.
void launch_watchdog(ClusterState& state, pid_t owner_pid);

// These throw, with the tail of the log, if the process exits or does not reach the state in time.
void wait_for_etcd_port(const ClusterState& state, uint32_t index);
void wait_for_node_sockets(const ClusterState& state, const NodeIndices& indices);
// Runs `coblob create` on the first of the nodes.
void create_cluster(const ClusterState& state, const NodeIndices& indices);
void wait_for_ready_nodes(const ClusterState& state, const NodeIndices& indices, std::chrono::seconds timeout);

AdminResponse send_admin_request(const ClusterState& state, uint32_t index, const std::string& path);
bool is_node_ready(const ClusterState& state, uint32_t index);

}  // namespace coblob::cluster
