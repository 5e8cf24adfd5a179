// Leases and failure detection on 400 nodes with default settings and a slow network.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/key_hash.h"
#include "simulator/client.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {
namespace {

class ScaleTest : public testing::Test {
 protected:
  static constexpr HostIndex kHostCount = 400;

  static SimulationConfig make_config() {
    SimulationConfig config{.initial_host_count = kHostCount,
                            .max_host_count = kHostCount,
                            .failure_domain_count = kHostCount,
                            .keys = {"k"}};
    config.node.expected_node_count = kHostCount;
    config.node.cluster.shard_count = 8 * kHostCount;
    return config;
  }

  ScaleTest() {
    for (HostIndex host = 0; host < kHostCount; ++host) cluster_.start_daemon(host);
    context_.poll_until([this] { return get_leased_fraction() == 1; }, 60s);
    context_.run_for(2s);
  }

  void TearDown() override { EXPECT_EQ(context_.get_violation().value_or(Violation()).description, ""); }

  // Samples 100 shards on each node.
  double get_leased_fraction() {
    constexpr int kSampleCount = 100;
    int leased_count = 0;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      for (int sample = 0; sample < kSampleCount; ++sample) {
        leased_count +=
            daemon->get_cache().has_lease(static_cast<ShardId>(context_.random.draw_index(8 * kHostCount))) ? 1 : 0;
      }
    }
    return leased_count / static_cast<double>(kSampleCount * kHostCount);
  }

  double measure_leased_fraction(Duration duration) {
    constexpr Duration kInterval = 37ms;
    double sum = 0;
    for (int64_t index = 0; index < duration / kInterval; ++index) {
      context_.run_for(kInterval);
      sum += get_leased_fraction();
    }
    return sum / static_cast<double>(duration / kInterval);
  }

  // Each link stalls for 300 ms every 10 s, at a time of its own or together with all others.
  void run_with_stalls(Duration duration, bool are_simultaneous) {
    for (HostIndex source = 0; source < kHostCount; ++source) {
      for (HostIndex destination = 0; destination < kHostCount; ++destination) {
        stall_link_repeatedly(source, destination, are_simultaneous ? 1s : context_.random.draw_duration({}, 10s));
      }
    }
    fmt::print("leased fraction {:.4f}\n", measure_leased_fraction(duration));
  }

  void stall_link_repeatedly(HostIndex source, HostIndex destination, Duration delay) {
    context_.scheduler.schedule_action(delay, [=, this] {
      cluster_.network.stall_link(source, destination, 300ms);
      stall_link_repeatedly(source, destination, 10s);
    });
  }

  uint64_t count_record_changes() {
    uint64_t count = 0;
    for (ShardId shard{}; shard < 8 * kHostCount; ++shard) count += cluster_.get_assignment(shard).get_epoch() - 1;
    fmt::print("{} record changes\n", count);
    return count;
  }

  Cluster cluster_{make_config(), {}};
  Context& context_ = cluster_.context;
};

TEST_F(ScaleTest, LeasesStayValidWith75MillisecondsOnEveryLink) {
  cluster_.network.add_filter({.type_mask = kAllMessageTypes, .delay = 75ms, .end_time = 1h});
  const double fraction = measure_leased_fraction(40s);
  fmt::print("leased fraction {:.4f}\n", fraction);
  EXPECT_GE(fraction, 0.99);
  EXPECT_EQ(count_record_changes(), 0);
}

// A worker that reads a key of the paused owner blocks, so this bounds the stall of nearly all reads.
TEST_F(ScaleTest, AllNodesReadAgainSoonAfterTheOwnerPauses) {
  cluster_.network.add_filter({.type_mask = kAllMessageTypes, .delay = 10ms, .end_time = 1h});
  std::deque<Client> clients;
  for (HostIndex host = 0; host < kHostCount; ++host) clients.emplace_back(cluster_, host);
  clients.front().write_key({}, [](const WriteOutcome&) {});
  const auto read_on_all_hosts = [&](std::optional<HostIndex> excluded_host = std::nullopt) {
    auto count = std::make_shared<int>();
    for (HostIndex host = 0; host < kHostCount; ++host) {
      if (host == excluded_host) continue;
      clients[host].read_key({},
                             [count](const ReadOutcome& outcome) { *count += outcome.status == Status::kOk ? 1 : 0; });
    }
    return count;
  };
  context_.run_for(1s);
  read_on_all_hosts();
  context_.run_for(1s);

  const ShardId shard = get_shard_of_hash(hash_key("k"), 8 * kHostCount);
  Daemon& owner = cluster_.get_daemon(cluster_.get_assignment(shard).update.record.get_owner());
  owner.get_loop().pause_now(10s);
  context_.run_for(500ms);
  const auto early_count = read_on_all_hosts(owner.get_host());
  context_.run_for(300ms);
  EXPECT_EQ(*early_count, kHostCount - 1);

  // The owner's node lease has ended, so its own workers no longer read.
  const auto count = read_on_all_hosts();
  context_.run_for(300ms);
  EXPECT_EQ(*count, kHostCount - 1);
}

// A failover changes a record twice.
TEST_F(ScaleTest, IndependentLinkStallsCauseUnderTenFailoversAMinute) {
  run_with_stalls(60s, false);
  EXPECT_LT(count_record_changes(), 20);
}

TEST_F(ScaleTest, SimultaneousLinkStallsCauseNoFailover) {
  run_with_stalls(25s, true);
  EXPECT_EQ(count_record_changes(), 0);
}

}  // namespace
}  // namespace coblob::simulator
