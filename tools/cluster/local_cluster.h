// A cluster of coblobd and etcd processes on this machine.
//
// All state is in DIRECTORY/cluster.json, so any process can open a running cluster. Methods may be called from
// several threads and processes at once. Failures throw std::runtime_error; if a process fails to start, the message
// ends with the tail of its log.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace coblob::cluster {

inline constexpr uint32_t kMinNodeCount = 3;
inline constexpr uint32_t kMaxNodeCount = 1000;
inline constexpr uint32_t kMaxEtcdMemberCount = 7;
inline constexpr std::chrono::seconds kDefaultReadyTimeout(180);

struct ClusterOptions {
  std::filesystem::path directory;  // Created if missing. It must not hold a running cluster or saved replicas.
  uint32_t node_count = 5;
  uint32_t cache_node_count = 0;  // Their indices follow those of the node_count storage nodes.
  uint32_t etcd_member_count = 1;
  uint64_t memory_bytes = uint64_t{256} << 20;  // Per node. 0 leaves memory.total unset.
  // Each is "SECTION.KEY=VALUE" for a key of docs/configuration.md. VALUE is TOML, or else a bare string.
  std::vector<std::string> config_overrides;
  bool use_tls = false;
  // Runs each node in its own network namespace, which the network faults need. Requires root.
  bool use_network_namespaces = false;
  // If not 0, the cluster is destroyed when this process exits, even by SIGKILL.
  pid_t owner_pid = 0;
  std::filesystem::path binary_directory;  // Holds coblobd and coblob. Empty means the directory of this executable.
};

struct ProcessId {
  pid_t pid = 0;
  uint64_t start_time = 0;  // From /proc/PID/stat. It distinguishes the process from a later one with the same pid.
};

struct NodeRecord {
  uint32_t index = 0;
  ProcessId process;  // The latest one, which may have exited. Everything else is the same after a restart.
  std::string socket;
  std::string peer_address;
  std::string admin_url;  // Without a path. With network namespaces, only fetch_admin_page reaches it.
  std::string config_path;
  std::string log_path;
  bool is_cache_only = false;
};

struct EtcdRecord {
  ProcessId process;
  std::string url;
  std::string peer_url;
  std::string log_path;
};

using NodeIndices = std::vector<uint32_t>;

// A first-in, first-out queue in each direction of a node's link.
struct BandwidthLimit {
  double mbit_per_second = 0;
  double queue_ms = 200;             // A packet that would wait for longer is dropped.
  double packet_overhead_bytes = 0;  // Counts for each packet. A large value limits the packet rate.

  friend bool operator==(const BandwidthLimit&, const BandwidthLimit&) = default;
};

// The valid values of a parameter of a fault.
struct ParameterRange {
  double minimum;
  double maximum;
};

inline constexpr ParameterRange kMbitPerSecondRange{1, 100'000};
inline constexpr ParameterRange kQueueMsRange{1, 10'000};
inline constexpr ParameterRange kPacketOverheadBytesRange{0, 65'535};
inline constexpr ParameterRange kLossPercentRange{0, 100};
inline constexpr ParameterRange kCoreCountRange{0.01, 1000};

struct Network;
using NetworkHook = std::function<void(const Network&)>;

// A copyable handle. Destroying the handle leaves the cluster running.
class LocalCluster {
 public:
  // Starts etcd and all nodes, creates the cluster, and returns when wait_until_ready does. A failure leaves no process
  // running. prepare_network runs when the network exists, before any node starts.
  static LocalCluster start(const ClusterOptions& options, const NetworkHook& prepare_network = {});
  static LocalCluster open(const std::filesystem::path& directory);

  // Kills all processes and removes the network namespaces and the stored data. Logs and configs stay. Idempotent.
  void destroy() const;
  // Blocks until the process exits or the directory is deleted, then destroys the cluster.
  void destroy_after_exit(pid_t pid) const;

  bool is_owned_by(pid_t pid) const;  // False once the cluster is destroyed.
  std::vector<NodeRecord> get_nodes() const;
  std::vector<EtcdRecord> get_etcd_members() const;
  bool is_node_running(uint32_t index) const;  // True also while it is paused.
  // Returns the body of an HTTP GET of path, such as "/metrics", from the admin port of a node.
  std::string fetch_admin_page(uint32_t index, const std::string& path) const;
  // Waits until every running node reports that it is ready.
  void wait_until_ready(std::chrono::seconds timeout = kDefaultReadyTimeout) const;

  // Sends signal_number, such as SIGSTOP or SIGCONT, to those of the nodes that are running.
  void signal_nodes(const NodeIndices& indices, int signal_number) const;
  // Sends signal_number (SIGKILL, or SIGTERM to drain) to all the nodes, then waits until they have exited.
  void stop_nodes(const NodeIndices& indices, int signal_number) const;
  // Starts nodes that have exited, and returns when their sockets accept connections.
  void restart_nodes(const NodeIndices& indices) const;
  // Starts more storage and cache-only nodes, and returns their indices when their sockets accept connections.
  NodeIndices add_nodes(uint32_t node_count, uint32_t cache_node_count = 0) const;

  // Limits the running daemons of the nodes to core_count cores each. Requires root.
  void limit_cpu(const NodeIndices& indices, double core_count) const;
  void end_cpu_limit(const NodeIndices& indices) const;

  void signal_etcd_member(uint32_t index, int signal_number) const;
  // Starts a member that has exited, with its data, and returns when its port accepts connections.
  void restart_etcd_member(uint32_t index) const;

  // Network faults drop packets without notice. They accumulate until heal_network.
  void isolate_nodes(const NodeIndices& indices) const;  // Each from all other nodes and from etcd.
  void isolate_nodes_from_peers(const NodeIndices& indices) const;
  void isolate_nodes_from_etcd(const NodeIndices& indices) const;
  void cut_link(uint32_t first_index, uint32_t second_index) const;
  void cut_link_one_way(uint32_t source_index, uint32_t destination_index) const;
  void limit_bandwidth(const NodeIndices& indices, BandwidthLimit limit) const;
  void set_packet_loss(const NodeIndices& indices, double percent) const;  // In each direction. 0 ends the loss.
  void heal_network() const;
  // These end one fault each and leave the others in effect.
  void end_bandwidth_limit(const NodeIndices& indices) const;
  void end_isolation(const NodeIndices& indices) const;
  void restore_link(uint32_t first_index, uint32_t second_index) const;

 private:
  explicit LocalCluster(std::filesystem::path directory);

  std::filesystem::path directory_;
};

}  // namespace coblob::cluster
