#include "protocol/subscriptions/subscription_table.h"

#include "protocol/subscriptions/push_gate.h"
#include "test_context.h"

namespace coblob::protocol {
namespace {

class SubscriptionTableTest : public testing::Test {
 protected:
  static constexpr NodeId kSender{1};

  void add_subscriptions(size_t subscription_count) {
    for (size_t index = 0; index < subscription_count; ++index) {
      table_.start_subscription(
          {.prefix = "in/"}, [](Status) {},
          [this](const ChangeEvent& event) { ++(event.is_gap() ? gap_count_ : event_count_); });
    }
    table_.handle_registration_reply(kSender, {.id = node_.context.allocate_id()});
  }

  void receive_events(size_t event_count) {
    const ChangeEvent event{"in/key", make_version(node_.get_record().term, 1)};
    table_.handle_events(kSender, {node_.context.allocate_id(), std::vector(event_count, event)});
  }

  void deliver_for(Duration duration) {
    for (const Time end = node_.context.now + duration; node_.context.now < end; node_.context.now += 1ms) {
      while (table_.deliver_pending_events()) continue;
    }
  }

  TestNode node_{4};
  HeapAllocator allocator_;
  Router router_{node_.context, allocator_};
  PrefixRegistrar registrar_{node_.context, router_};
  SubscriptionTable table_{node_.context, router_, registrar_};
  size_t event_count_ = 0;
  size_t gap_count_ = 0;
};

TEST_F(SubscriptionTableTest, FanOutIsSpreadOverTime) {
  add_subscriptions(kMaxSubscriptionsPerNode);
  receive_events(500);
  deliver_for(100ms);
  EXPECT_GT(event_count_, 0);
  EXPECT_LT(event_count_, 100'000);
  deliver_for(2s);
  EXPECT_EQ(event_count_, 500 * size_t{kMaxSubscriptionsPerNode});
  EXPECT_EQ(gap_count_, 0);
}

TEST_F(SubscriptionTableTest, ResumedSubscriptionGetsNoEventFromBeforeItsRegistration) {
  add_subscriptions(1);
  receive_events(2);
  size_t resumed_event_count = 0;
  bool has_final_gap = false;
  table_.start_subscription(
      {.prefix = "in/", .is_resumed = true}, [](Status) {},
      [&](const ChangeEvent& event) {
        has_final_gap = event.is_gap();
        resumed_event_count += event.is_gap() ? 0 : 1;
      });
  deliver_for(10ms);
  const EventBatch late_batch{node_.context.allocate_id(), {{"in/key", make_version(node_.get_record().term, 1)}}};
  table_.handle_registration_reply(kSender, {node_.context.allocate_id(), node_.context.allocate_id()});
  table_.handle_events(kSender, late_batch);
  deliver_for(10ms);
  EXPECT_EQ(resumed_event_count, 0);
  EXPECT_TRUE(has_final_gap);
  receive_events(4);
  deliver_for(10ms);
  EXPECT_EQ(resumed_event_count, 4);
  EXPECT_EQ(event_count_, 7);
}

TEST_F(SubscriptionTableTest, ExcessBacklogBecomesAGap) {
  add_subscriptions(1);
  receive_events(100'000);
  receive_events(100'000);
  receive_events(3);
  deliver_for(1s);
  EXPECT_EQ(gap_count_, 1);
  EXPECT_EQ(event_count_, 3);
}

TEST_F(SubscriptionTableTest, ExcessFanOutBecomesAGap) {
  add_subscriptions(1000);
  receive_events(3000);
  receive_events(1);
  deliver_for(1s);
  EXPECT_EQ(gap_count_, 1000);
  EXPECT_EQ(event_count_, 1000);
}

TEST_F(SubscriptionTableTest, SilentOwnerWithholdsNoGapOfAnother) {
  add_subscriptions(1);
  const NodeId other_owner{2};
  table_.handle_new_owner(kSender);
  table_.handle_new_owner(other_owner);
  table_.handle_registration_reply(other_owner, {.id = node_.context.allocate_id()});
  table_.run_timers();
  EXPECT_EQ(gap_count_, 0);
  node_.set_responsive({2, 3, 4, 5});
  table_.run_timers();
  table_.run_timers();
  EXPECT_EQ(gap_count_, 1);
  table_.handle_events(other_owner, {node_.context.allocate_id(), {ChangeEvent()}});
  deliver_for(1s);
  EXPECT_EQ(gap_count_, 2);
}

TEST_F(SubscriptionTableTest, PushGateRefusesOldVersionsOfRecentAndForgottenKeys) {
  add_subscriptions(1);
  PushGate gate(node_.context, registrar_, table_);
  gate.handle_registration_reply(kSender, {.id = node_.context.allocate_id()});
  const auto is_push = [&](int index, Version version) {
    return gate.is_push({kSender, kShard, node_.get_record().term, 1, absl::StrCat("in/", index), version});
  };
  for (int index = 0; index < 40'000; ++index) {
    ASSERT_TRUE(index > 10'000 || is_push(index, 4)) << index;
    gate.record_version(absl::StrCat("in/", index), 5);
  }
  for (int index = 0; index < 40'000; ++index) {
    ASSERT_FALSE(is_push(index, 5)) << index;
    gate.record_version(absl::StrCat("in/", index), 3);
    ASSERT_FALSE(is_push(index, 5)) << index;
    ASSERT_TRUE(is_push(index, 6)) << index;
  }
}

}  // namespace
}  // namespace coblob::protocol
