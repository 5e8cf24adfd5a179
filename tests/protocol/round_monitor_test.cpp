#include "protocol/coherence/round_monitor.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

TEST(RoundMonitorTest, RareWideRoundsHaveTheirOwnResendTimeout) {
  constexpr size_t kWideSharerCount = 400;
  const struct {
    Duration wide_latency, min_timeout, max_timeout;
  } cases[] = {{5ms, 62ms, 63ms}, {150ms, 250ms, 300ms}, {10s, 375ms, 375ms}};
  for (const auto& row : cases) {
    TestNode node(1);
    RoundMonitor monitor(node.context);
    for (int index = 1; index <= 2000; ++index) {
      const bool is_wide = index % 100 == 1;
      monitor.record_latency(is_wide ? row.wide_latency : 10ms, is_wide ? kWideSharerCount : 3);
    }
    EXPECT_GE(monitor.get_resend_timeout(kWideSharerCount), row.min_timeout);
    EXPECT_LE(monitor.get_resend_timeout(kWideSharerCount), row.max_timeout);
    EXPECT_LE(monitor.get_resend_timeout(3), 63ms);
  }
}

}  // namespace
}  // namespace coblob::protocol
