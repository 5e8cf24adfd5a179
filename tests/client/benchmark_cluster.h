#pragma once

#include <benchmark/benchmark.h>
#include <unistd.h>

#include "cluster/local_cluster.h"
#include "coblob/client.h"

namespace coblob::test {

// Starts five nodes on the first call. They are destroyed at exit.
inline const std::vector<cluster::NodeRecord>& get_cluster_nodes() {
  static const struct Cluster {
    ~Cluster() {
      handle.destroy();
      std::filesystem::remove_all(directory);
    }
    std::filesystem::path directory =
        std::filesystem::temp_directory_path() / ("coblob-client-benchmark-" + std::to_string(getpid()));
    cluster::LocalCluster handle = cluster::LocalCluster::start(
        {.directory = directory, .memory_bytes = uint64_t{2} << 30, .owner_pid = getpid()});
    std::vector<cluster::NodeRecord> nodes = handle.get_nodes();
  } instance;
  return instance.nodes;
}

inline void require_ok(const Outcome& outcome) {
  if (!outcome) throw std::runtime_error(outcome.get_message());
}

inline Client connect_to_node(size_t index) {
  Result<Client> client = Client::connect(get_cluster_nodes().at(index).socket);
  require_ok(client);
  return std::move(*client);
}

}  // namespace coblob::test
