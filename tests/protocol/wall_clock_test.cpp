#include "protocol/common/wall_clock.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

TEST(WallClockTest, OneWrongClockEndsNoTimeToLiveEarly) {
  constexpr WallTime kTrueTime = 1000h;
  struct Row {
    Duration own_error;
    std::vector<Duration> peer_errors;
    WallTime expiry_time;
    Duration expected_time_to_live;
  };
  const std::vector<Row> rows{
      {0s, {0s, 0s}, kTrueTime + 7s, 7s},  {1h, {0s, 0s}, kTrueTime + 7s, 7s},   {0s, {1h, 0s}, kTrueTime + 7s, 7s},
      {0s, {0s, -1h}, kTrueTime + 7s, 7s}, {-1h, {0s, 0s}, kTrueTime + 7s, 10s}, {1h, {}, kTrueTime + 7s, 10s},
      {0s, {0s, 0s}, kTrueTime - 1s, 1ns}, {0s, {0s, 0s}, WallTime::max(), 10s}, {0s, {0s, 0s}, WallTime::zero(), 10s},
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& row = rows[index];
    TestNode node(1);
    node.environment.wall_time = kTrueTime + row.own_error;
    NodeId peer{1};
    for (const Duration error : row.peer_errors) node.context.wall_clock.record_peer_time(++peer, kTrueTime + error);
    EXPECT_EQ(node.context.wall_clock.limit_time_to_live(10s, row.expiry_time), row.expected_time_to_live) << index;
    EXPECT_EQ(node.context.wall_clock.limit_time_to_live(0s, row.expiry_time), 0s) << index;
  }
}

TEST(WallClockTest, IgnoresADelayedReadingButFollowsAClockThatIsSetBack) {
  TestNode node(1);
  WallClock& clock = node.context.wall_clock;
  clock.record_peer_time(NodeId{2}, 1000h);
  node.context.now += 3s;
  node.environment.wall_time = 1000h + 3s;
  clock.record_peer_time(NodeId{2}, 1000h + 100ms);
  EXPECT_EQ(clock.limit_time_to_live(10h, 1000h + 10s), 7s);
  clock.record_peer_time(NodeId{2}, 999h);
  EXPECT_EQ(clock.limit_time_to_live(10h, 1000h), 1h);
}

}  // namespace
}  // namespace coblob::protocol
