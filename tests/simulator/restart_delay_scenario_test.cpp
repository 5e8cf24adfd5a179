// How long a write waits after an outage of all nodes (P7).
#include "loss_scenario.h"

namespace coblob::simulator {
namespace {

class RestartDelayScenario : public LossScenario {
 protected:
  // N and a few round trips.
  static constexpr int64_t kMaxWriteMilliseconds = 1000;

  void expect_prompt_write(NodeId node) {
    const TrueTime start_time = get_time();
    write_key(node);
    const int64_t write_milliseconds = (get_time() - start_time) / 1ms;
    fmt::print("the write took {} ms\n", write_milliseconds);
    EXPECT_LE(write_milliseconds, kMaxWriteMilliseconds);
  }
};

TEST_F(RestartDelayScenario, FullRestartDelaysAWriteByOneNodeLease) {
  start_with_cached_value();
  std::vector<NodeId> nodes;
  for (const Daemon* daemon : cluster_->get_running_daemons()) nodes.push_back(daemon->get_id());
  drain_nodes(nodes);
  for (NodeId& node : nodes) node = start_successor(node);
  wait_until([&] { return get_daemon(nodes.front()).get_status().leased_shard_count > 0; });
  expect_prompt_write(nodes.front());
}

TEST_F(RestartDelayScenario, CrashAfterAPartitionDelaysAWriteByOneNodeLease) {
  constexpr Duration kPartitionDuration = 1s;
  start_with_cached_value();
  for (const Daemon* daemon : cluster_->get_running_daemons())
    cluster_->network.isolate_host(daemon->get_host(), kPartitionDuration);
  run_for(kPartitionDuration + 500ms);
  write_key(writer_);
  cluster_->crash_daemon(get_daemon(get_record().get_owner()), CrashKind::kHost);
  expect_prompt_write(writer_);
}

// The new owner cannot know the incarnation that the reader's successor has replaced.
TEST_F(RestartDelayScenario, WorkersOfAReplacedDaemonAreOutwaited) {
  config_.node.cluster.ownership_lease = 6s;
  config_.node.node_lease = 5s;
  start_with_cached_value();
  const std::vector<NodeId> members = get_record().get_nodes();
  for (const NodeId member : members) stop_node(member);
  restart_node(reader_);
  run_for(50ms);
  for (const NodeId member : members) restart_from_saved_file(member);
  write_key(writer_, {.timeout = 20s});
}

}  // namespace
}  // namespace coblob::simulator
