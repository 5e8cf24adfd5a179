#include "protocol/subscriptions/event_sender.h"

#include "test_context.h"

namespace coblob::protocol {
namespace {

// The batches of an ended subscriber are discarded. It may still run, and a later batch would hide the missing events.
TEST(EventSenderTest, StartsNoBatchForAnEndedSubscriber) {
  TestNode node(1);
  HeapAllocator allocator;
  Router router(node.context, allocator);
  EventSender sender(node.context, router);
  const auto count_new_batches = [&](uint32_t subscriber) {
    const uint64_t previous_id = node.context.last_id;
    sender.queue_event({{"key", make_version(kFirstEpoch, 1)}, to_set({subscriber})});
    sender.send_batches();
    return node.context.last_id - previous_id;
  };
  node.declare_destroyed({5});
  EXPECT_EQ(count_new_batches(4), 1U);
  EXPECT_EQ(count_new_batches(5), 0U);
}

}  // namespace
}  // namespace coblob::protocol
