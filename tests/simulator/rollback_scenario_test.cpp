// A node whose memory was restored from a snapshot, without a signal of its hypervisor.
#include "scenario.h"

namespace coblob::simulator {
namespace {

using RollbackScenario = Scenario;

TEST_F(RollbackScenario, NodeEndsWhenAPeerHasALaterHeartbeatOfIt) {
  start_with_cached_value();
  cluster_->are_failures_expected = true;
  // The node sent this heartbeat between the snapshot and the restore.
  deliver_message(*cluster_, {first_backup_, owner_, protocol::Heartbeat{.number = 1'000'000}});
  run_for(200ms);
  EXPECT_FALSE(get_daemon(first_backup_).is_running());
  EXPECT_TRUE(get_daemon(owner_).is_running());
}

}  // namespace
}  // namespace coblob::simulator
