// Expected failures for the limits of P7 in docs/guarantees.md. Each test fails once its limit is removed.
#include <gtest/gtest-spi.h>

#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

class KnownDelayScenario : public LossScenario {
 protected:
  // N and a few round trips.
  static constexpr int64_t kMaxWriteMilliseconds = 1000;

  void expect_delayed_write(NodeId node) {
    const TrueTime start_time = get_time();
    write_key(node);
    const int64_t write_milliseconds = (get_time() - start_time) / 1ms;
    fmt::print("the write took {} ms\n", write_milliseconds);
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(write_milliseconds, kMaxWriteMilliseconds), "write_milliseconds");
  }
};

TEST_F(KnownDelayScenario, FullRestartDelaysAWriteByOneNodeLease) {
  start_with_cached_value();
  std::vector<NodeId> nodes;
  for (const Daemon* daemon : cluster_->get_running_daemons()) nodes.push_back(daemon->get_id());
  drain_nodes(nodes);
  for (NodeId& node : nodes) node = start_successor(node);
  wait_until([&] { return get_daemon(nodes.front()).get_status().leased_shard_count > 0; });
  expect_delayed_write(nodes.front());
}

TEST_F(KnownDelayScenario, CrashAfterAPartitionDelaysAWriteByOneNodeLease) {
  constexpr Duration kPartitionDuration = 1s;
  start_with_cached_value();
  for (const Daemon* daemon : cluster_->get_running_daemons())
    cluster_->network.isolate_host(daemon->get_host(), kPartitionDuration);
  run_for(kPartitionDuration + 500ms);
  write_key(writer_);
  cluster_->crash_daemon(get_daemon(get_record().get_owner()), CrashKind::kHost);
  expect_delayed_write(writer_);
}

}  // namespace
}  // namespace coblob::simulator
