#include <unistd.h>

#include "cluster/local_cluster.h"
#include "test_daemon.h"

namespace coblob::test {
namespace {

// Node 0 of a cluster that keeps accepting writes without it.
class ClusterTestDaemon final : public TestDaemon {
 public:
  explicit ClusterTestDaemon(const std::filesystem::path& directory)
      : cluster_(cluster::LocalCluster::start({.directory = directory,
                                               .node_count = 4,
                                               .memory_bytes = uint64_t{3} << 29,
                                               .config_overrides = {"memory.cache=" + std::to_string(kCacheBytes)},
                                               .owner_pid = getpid()})),
        node_(cluster_.get_nodes().front()) {}
  ~ClusterTestDaemon() override { cluster_.destroy(); }

  std::string get_socket_path() const override { return node_.socket; }
  pid_t get_process_id() const override { return node_.process.pid; }
  void stop_process(int signal_number) override { cluster_.stop_nodes({0}, signal_number); }
  void restart_process() override {
    cluster_.restart_nodes({0});
    node_ = cluster_.get_nodes().front();
  }

 private:
  cluster::LocalCluster cluster_;
  cluster::NodeRecord node_;
};

}  // namespace

std::unique_ptr<TestDaemon> TestDaemon::start_daemon(const std::filesystem::path& directory,
                                                     const Options& /*options*/) {
  return std::make_unique<ClusterTestDaemon>(directory);
}

}  // namespace coblob::test
