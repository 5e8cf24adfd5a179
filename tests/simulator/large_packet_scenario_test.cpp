// A node whose links all drop large packets, while its heartbeats pass.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace coblob::simulator {
namespace {

using LargePacketScenario = Scenario;

TEST_F(LargePacketScenario, NewOwnerWithoutLargePacketsKeepsItsShard) {
  start_cluster();
  write_key(writer_);
  const HostIndex host = get_daemon(first_backup_).get_host();
  for (const Daemon* daemon : cluster_->get_running_daemons()) {
    if (daemon->get_host() == host) continue;
    cluster_->network.cut_data_connection(host, daemon->get_host(), 1h, 1500);
    cluster_->network.cut_data_connection(daemon->get_host(), host, 1h, 1500);
  }
  change_members({first_backup_, owner_, second_backup_});
  const Status status = start_write(writer_, {.value_size = 4000, .timeout = 10s}).wait_for_outcome().status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, Status::kOk) << "P7", "P7");
}

}  // namespace
}  // namespace coblob::simulator
