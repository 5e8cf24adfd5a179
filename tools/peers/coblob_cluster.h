#pragma once

#include "cluster/local_cluster.h"
#include "coblob/client.h"
#include "peers/benchmarks.h"
#include "peers/blobs.h"

namespace coblob::peers {

inline void check_outcome(const Outcome& outcome) {
  if (!outcome) throw std::runtime_error(fmt::format("a coblob call failed: {}", outcome.get_message()));
}

inline uint64_t read_tag(const Client& client, const Key& key) {
  const Result<View> view = client.get(key.get_text());
  check_outcome(view);
  return get_tag(view->get_text());
}

// The cluster of `coblob dev up`, for the lifetime of this object.
class CoblobCluster {
 public:
  // Each node has room to store and to cache data_bytes.
  CoblobCluster(const Options& options, uint32_t node_count, uint64_t data_bytes);
  CoblobCluster(const CoblobCluster&) = delete;
  CoblobCluster& operator=(const CoblobCluster&) = delete;
  ~CoblobCluster() { cluster_.destroy(); }

  Client connect_client(uint32_t node_index) const;
  std::vector<cluster::ProcessId> get_processes() const;
  // Writes small values through the last node. The tag of each is the index of its key.
  void store_keys(uint32_t first_index, uint32_t key_count) const;

 private:
  cluster::LocalCluster cluster_;
  std::vector<cluster::NodeRecord> nodes_;
};

}  // namespace coblob::peers
