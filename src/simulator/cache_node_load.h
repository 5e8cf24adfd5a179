#pragma once

#include <deque>

#include "simulator/load_simulation.h"

namespace coblob::simulator {

// The cache-only nodes of a LoadSimulation, with the load of workloads/elastic.toml. LoadConfig::cache_node_count
// limits how many can start.
class CacheNodeLoad {
 public:
  CacheNodeLoad(Cluster& cluster, const LoadConfig& config);

  // Starts count nodes and fills their caches. Their load begins when all are filled.
  void start_warm_nodes(uint32_t count);
  // Starts count nodes, evenly spread over duration from now. Their workers begin at once, with empty caches.
  void schedule_joins(uint32_t count, Duration duration);
  // Up to count random nodes vanish with their hosts. Later reports omit them.
  void destroy_nodes(uint32_t count);
  // Returns what the nodes have observed since the previous call. The group of their writes is "cache-only".
  LoadReport take_report();
  // Returns a line about the parents: how many children each has, and how often children have changed them.
  std::string format_parents() const;

 private:
  struct CacheHost {
    CacheHost(Cluster& cluster, HostIndex host, uint32_t worker_count)
        : readers(cluster, host, worker_count), writer(cluster, host) {}

    BlockingReaders readers;
    Client writer;
    bool is_destroyed = false;
  };

  CacheHost& start_node();
  void start_load(CacheHost& host);
  void schedule_write(CacheHost& host, const LoadGroup& group, KeyIndex first_key);

  Cluster& cluster_;
  Context& context_;
  const LoadConfig& config_;
  std::deque<CacheHost> hosts_;
  GroupWrites writes_;
};

}  // namespace coblob::simulator
