#include "transport/loss_detector.h"

#include <gtest/gtest.h>

namespace coblob::transport {
namespace {

TcpState make_tcp_state(uint64_t acknowledged_bytes, uint64_t retransmission_count, uint64_t duplicate_count) {
  return {.acknowledged_bytes = acknowledged_bytes,
          .unacknowledged_bytes = 100,
          .retransmission_count = retransmission_count,
          .duplicate_count = duplicate_count};
}

TEST(LossDetectorTest, ReportsEachLossOnceLaterBytesAreAcknowledged) {
  LossDetector detector;
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(0, 1, 0)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(100, 1, 0)));
  EXPECT_TRUE(detector.detect_loss(make_tcp_state(101, 2, 0)));
  EXPECT_TRUE(detector.detect_loss(make_tcp_state(300, 2, 0)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(500, 2, 0)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(700, 2, 0)));
}

TEST(LossDetectorTest, IgnoresRetransmissionsAfterARiseOfTheRoundTrip) {
  LossDetector detector;
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(0, 2, 0)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(100, 4, 1)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(200, 4, 2)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(400, 4, 4)));
}

TEST(LossDetectorTest, IgnoresARepeatedSyn) {
  LossDetector detector(make_tcp_state(0, 1, 0));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(200, 1, 0)));
  EXPECT_FALSE(detector.detect_loss(make_tcp_state(400, 1, 0)));
}

}  // namespace
}  // namespace coblob::transport
