#include "congestion/connection_budget.h"

#include <gtest/gtest.h>

namespace coblob::congestion {
namespace {

using namespace std::chrono_literals;

class ConnectionBudgetTest : public testing::Test {
 protected:
  static constexpr uint32_t kWriteLimit = ConnectionBudget::kMaxWriteCount;

  // Both use new peers. Returns the number of the writes that need not wait.
  size_t request_writes(size_t count) {
    size_t granted_count = 0;
    while (count-- > 0) granted_count += budget_.request_write(NodeId{++last_peer_}, 1ms, now_) ? 1 : 0;
    return granted_count;
  }
  void request_handshakes(SlotKind kind, size_t count) {
    while (count-- > 0) budget_.request_handshake({NodeId{++last_peer_}}, kind, now_);
  }

  // Polls for duration, and returns the number of grants.
  size_t count_grants(Duration duration = {}) {
    size_t count = 0;
    for (const Time end_time = now_ + duration;; now_ += 2ms) {
      while (const auto decision = budget_.take_decision(now_)) ++(decision->is_granted ? count : expired_count_);
      if (now_ >= end_time) return count;
    }
  }

  Time now_{1h};
  uint32_t last_peer_ = 0;
  size_t expired_count_ = 0;
  size_t check_count_ = 0;
  std::function<bool(NodeId)> is_acknowledged_ = [](NodeId) { return false; };
  ConnectionBudget budget_{[this](NodeId peer) { return ++check_count_, is_acknowledged_(peer); }, 1};
};

TEST_F(ConnectionBudgetTest, EachKindOfHandshakeHasItsLimit) {
  const std::vector<std::pair<SlotKind, size_t>> limits{
      {SlotKind::kEarlyHandshake, 8}, {SlotKind::kOptionalHandshake, 8}, {SlotKind::kDataReconnect, 8},
      {SlotKind::kDataHandshake, 32}, {SlotKind::kUrgentReconnect, 8},   {SlotKind::kUrgentHandshake, 500}};
  for (const auto& [kind, limit] : limits) {
    request_handshakes(kind, 500);
    EXPECT_EQ(count_grants(), limit) << static_cast<int>(kind);
  }
}

TEST_F(ConnectionBudgetTest, OptionalHandshakesYieldToRequiredOnesButProgress) {
  request_handshakes(SlotKind::kUrgentHandshake, 20);
  EXPECT_EQ(count_grants(), 20);
  request_handshakes(SlotKind::kOptionalHandshake, 20);
  EXPECT_EQ(count_grants(), 1);
  budget_.finish_handshake({NodeId{21}}, /*has_succeeded=*/true, now_);
  EXPECT_EQ(count_grants(), 1);
  budget_.request_handshake({NodeId{40}}, SlotKind::kDataHandshake, now_);
  EXPECT_EQ(count_grants(), 1) << "a required frame follows the optional ones";
  EXPECT_EQ(count_grants(1s), 0);
  EXPECT_EQ(expired_count_, 17);
}

TEST_F(ConnectionBudgetTest, SlotsOfSilentPeersExpireWithBackoffAndJitter) {
  request_handshakes(SlotKind::kDataHandshake, 10'000);
  EXPECT_EQ(count_grants(248ms), 32);
  const size_t early_count = count_grants(32ms);
  EXPECT_GT(early_count, 4);
  EXPECT_LT(early_count, 28);
  count_grants(5s);
  EXPECT_NEAR(count_grants(9s), 4 * 32, 16) << "a mean timeout of 2.25 s";
}

TEST_F(ConnectionBudgetTest, BurstOfWritesPassesUntilAnAcknowledgementIsOverdue) {
  EXPECT_EQ(request_writes(400), 400);
  EXPECT_EQ(check_count_, 0);
  now_ += 60ms;
  EXPECT_EQ(request_writes(10), 0);
  EXPECT_TRUE(budget_.request_write(NodeId{1}, 1ms, now_)) << "it holds a slot";
  request_handshakes(SlotKind::kUrgentHandshake, 1);
  EXPECT_EQ(count_grants(100ms), 1);
  is_acknowledged_ = [](NodeId) { return true; };
  EXPECT_EQ(count_grants(2ms), 10);
}

TEST_F(ConnectionBudgetTest, DeadPeersDelayNoWriteWhileOthersAcknowledge) {
  is_acknowledged_ = [](NodeId peer) { return peer % 3 != 0; };
  for (int count = 0; count < 5000; ++count, now_ += 200us) EXPECT_EQ(request_writes(1), 1);
  EXPECT_LT(check_count_, 100);
}

TEST_F(ConnectionBudgetTest, StalledLinkGetsFewWritesAtATime) {
  size_t write_count = 0;
  for (int count = 0; count < 1000; ++count) write_count += request_writes(2) + count_grants(2ms);
  EXPECT_GT(write_count, kWriteLimit) << "the slots expire";
  EXPECT_LE(write_count, 5 * kWriteLimit);
}

}  // namespace
}  // namespace coblob::congestion
