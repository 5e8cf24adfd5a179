// Subscriptions in a worker that loses an allocation.
#include "client_fixture.h"
#include "failure_injection.h"

namespace coblob::test {
namespace {

using SubscriptionFailureTest = ClientFixture;

TEST_F(SubscriptionFailureTest, LostEventYieldsAGap) {
  run_at_each_failure_point([this](FailurePoint point) {
    const std::string prefix =
        "events/" + std::to_string(point.index) + (point.is_persistent ? "/persistent/" : "/once/");
    const std::string key = prefix + "key";
    const Result<Subscription> subscription = client_.subscribe(prefix);
    ASSERT_OK(subscription);
    const auto step = create_shared_counter();
    // The child writes, so that only the receiving side fails.
    ChildProcess writer([&] {
      ASSERT_TRUE(wait_until([&] { return *step == 1; }));
      ASSERT_OK(client_.put(key, "value"));
      std::this_thread::sleep_for(50ms);
    });
    start_injection(point);
    ++*step;
    const int exit_status = writer.wait_for_exit();
    stop_injection();
    ASSERT_EQ(exit_status, 0);
    const Result<SubscriptionEvent> event = subscription->wait_for_event();
    ASSERT_OK(event);
    EXPECT_TRUE(event->is_gap || event->key == key);
  });
}

TEST_F(SubscriptionFailureTest, ResumedSubscriptionWaitsForTheLimitOfTheNode) {
  const auto step = create_shared_counter();
  ChildProcess subscriber([&] {
    const Result<Subscription> subscription = client_.subscribe("resumed/");
    ASSERT_OK(subscription);
    *step = 1;
    ASSERT_TRUE(wait_until([&] { return *step == 2; }));
    EXPECT_STATUS(client_.stat("absent"), Status::kNotFound);
    Result<SubscriptionEvent> event = subscription->wait_for_event(500ms);
    while (event) event = subscription->wait_for_event(500ms);
    EXPECT_STATUS(event, Status::kTimeout);
    *step = 3;
    EXPECT_TRUE(subscription->wait_for_event()->is_gap);
  });
  ASSERT_TRUE(wait_until([&] { return *step == 1; }));
  subscriber.send_signal(SIGSTOP);
  daemon_->stop_process(SIGKILL);
  daemon_->restart_process();
  std::vector<Subscription> subscriptions;
  for (int index = 0; index < 256; ++index) {
    Result<Subscription> subscription = client_.subscribe(std::to_string(index) + "/");
    ASSERT_OK(subscription);
    subscriptions.push_back(std::move(*subscription));
  }
  *step = 2;
  subscriber.send_signal(SIGCONT);
  ASSERT_TRUE(wait_until([&] { return *step == 3; }));
  subscriptions.clear();
  EXPECT_EQ(subscriber.wait_for_exit(), 0);
}

}  // namespace
}  // namespace coblob::test
