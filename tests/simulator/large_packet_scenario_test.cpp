// A node whose links all drop large packets, while its heartbeats pass.
#include "scenario.h"

namespace coblob::simulator {
namespace {

class LargePacketScenario : public Scenario {
 protected:
  static constexpr ClientWrite kWrite{.value_size = 4000, .timeout = 6s};

  void SetUp() override {
    start_cluster();
    write_key(writer_, kWrite);
  }

  void drop_large_packets(NodeId node, Duration duration = 1h) {
    const HostIndex host = get_daemon(node).get_host();
    for (const Daemon* daemon : cluster_->get_running_daemons()) {
      if (daemon->get_host() == host) continue;
      cluster_->network.cut_data_connection(host, daemon->get_host(), duration, 1500);
      cluster_->network.cut_data_connection(daemon->get_host(), host, duration, 1500);
    }
  }

  protocol::NodeSet get_slow_nodes() { return get_daemon(reader_).get_node().get_context().health.get_slow_nodes(); }
};

TEST_F(LargePacketScenario, OwnerWithoutLargePacketsLosesItsShard) {
  drop_large_packets(first_backup_);
  change_members({first_backup_, owner_, second_backup_});
  write_key(writer_, kWrite);
}

TEST_F(LargePacketScenario, JoinerWithoutLargePacketsIsReplaced) {
  drop_large_packets(spares_[0]);
  change_members({owner_, first_backup_, spares_[0]});
  write_key(writer_, kWrite);
}

TEST_F(LargePacketScenario, OnlyThatNodeIsSlowUntilItsLinksAreRepaired) {
  drop_large_packets(first_backup_, 30s);
  start_write(first_backup_, kWrite);
  start_write(writer_, kWrite);
  run_for(29s);
  EXPECT_EQ(get_slow_nodes().to_vector(), std::vector{first_backup_});
  run_for(10s);
  EXPECT_TRUE(get_slow_nodes().empty());
}

}  // namespace
}  // namespace coblob::simulator
