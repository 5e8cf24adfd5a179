// The contents of cluster.json, and the layout of the directory that holds it.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "cluster/local_cluster.h"
#include "cluster/network.h"
#include "platform/file_descriptor.h"

namespace coblob::cluster {

struct ClusterState {
  ClusterOptions options;  // Its paths are absolute, and node_count is the initial count.
  Network network;
  ProcessId watchdog;  // Destroys the cluster when its owner exits.
  std::vector<ProcessId> nodes;
  std::vector<ProcessId> etcd_members;
  std::set<uint32_t> cache_node_indices;

  static bool is_stored_in(const std::filesystem::path& directory);
  static ClusterState load(const std::filesystem::path& directory);
  // Replaces the file atomically. The caller holds lock_directory.
  void save() const;

  // These throw if the index is out of range.
  NodeRecord get_node(uint32_t index) const;
  EtcdRecord get_etcd_member(uint32_t index) const;

  std::filesystem::path get_node_directory(uint32_t index) const;
  std::filesystem::path get_etcd_directory(uint32_t index) const;
  // Holds the saved replicas and the data of etcd.
  std::filesystem::path get_data_directory() const;
  // The cluster's directory, unless socket paths in it would exceed the size of sockaddr_un::sun_path.
  std::filesystem::path get_socket_directory() const;
};

// Gives the last saved state even after the directory has been deleted.
class StateBackup {
 public:
  explicit StateBackup(const std::filesystem::path& directory);
  ClusterState load() const;

 private:
  std::filesystem::path directory_;
  FileDescriptor file_;
};

// Excludes other threads and processes from changing the cluster until the descriptor is closed.
[[nodiscard]] FileDescriptor lock_directory(const std::filesystem::path& directory);

}  // namespace coblob::cluster
