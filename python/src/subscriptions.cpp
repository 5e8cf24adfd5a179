#include "blocking.h"
#include "calls.h"
#include "client/subscription_calls.h"
#include "results.h"

namespace coblob::python {
namespace {

using namespace nb::literals;
using client::SubscriptionAccess;

struct BoundSubscription {
  CallFactory factory;  // Keeps the client open.
  Subscription subscription;
  bool has_text_keys;
};

nb::object create_subscription(const CallFactory& factory, nb::handle prefix) {
  Subscription subscription = SubscriptionAccess::create_subscription(factory.get_client(), Key(prefix).get_bytes());
  return nb::cast(BoundSubscription{factory, std::move(subscription), PyUnicode_Check(prefix.ptr()) != 0});
}

// The subscription closes with the PreparedCall unless its result is taken.
PreparedCall prepare_subscribe(const CallFactory& factory, nb::handle prefix, const Seconds& timeout) {
  nb::object object = create_subscription(factory, prefix);
  auto call = std::make_shared<client::SubscribeCall>(nb::cast<BoundSubscription&>(object).subscription,
                                                      convert_duration(timeout));
  return prepare_call(factory, std::move(call), prefix,
                      [object](const client::SubscribeCall&) { return nb::borrow(object); });
}

nb::object subscribe_to_prefix(nb::pointer_and_handle<BoundClient> self, nb::handle prefix, const Seconds& timeout) {
  const PreparedCall prepared = prepare_subscribe(CallFactory(self), prefix, timeout);
  std::ignore = call_without_gil([&] { return client::run_call(self.p->client, prepared.call); });
  return prepared.take_result();
}

nb::object take_buffered_event(const BoundSubscription& self) {
  const std::optional<Result<SubscriptionEvent>> event = SubscriptionAccess::take_event(self.subscription);
  if (!event) return nb::none();
  check_outcome(*event);
  return convert_event(**event, self.has_text_keys);
}

// Takes the event only after call_without_gil, which discards its result if a signal handler raises an exception.
Result<SubscriptionEvent> wait_and_take_event(const BoundSubscription& self, Timeout timeout) {
  const Result<Time> deadline = SubscriptionAccess::get_deadline(self.subscription, timeout);
  if (!deadline) return deadline.get_outcome();
  while (true) {
    if (auto event = SubscriptionAccess::take_event(self.subscription)) return std::move(*event);
    Outcome outcome =
        call_without_gil([&] { return SubscriptionAccess::wait_until_ready(self.subscription, *deadline); });
    if (!outcome) return outcome;
  }
}

nb::object wait_for_event(const BoundSubscription& self, const Seconds& seconds) {
  const Result<SubscriptionEvent> event = wait_and_take_event(self, convert_duration(seconds));
  check_outcome(event);
  return convert_event(*event, self.has_text_keys);
}

nb::object get_next_event(const BoundSubscription& self) {
  const Result<SubscriptionEvent> event = wait_and_take_event(self, Duration::max());
  if (!event && self.subscription.is_closed()) throw nb::stop_iteration();
  check_outcome(event);
  return convert_event(*event, self.has_text_keys);
}

int64_t get_event_deadline(const BoundSubscription& self, const Seconds& timeout) {
  const Result<Time> deadline = SubscriptionAccess::get_deadline(self.subscription, convert_duration(timeout));
  check_outcome(deadline);
  return deadline->time_since_epoch().count();
}

PreparedCall prepare_event_wait(const BoundSubscription& self, int64_t deadline) {
  auto call = std::make_shared<client::EventWaitCall>(self.subscription, Time(Duration(deadline)));
  return prepare_call(self.factory, std::move(call), nb::none(),
                      [](const client::EventWaitCall&) { return nb::none(); });
}

}  // namespace

void bind_subscriptions(nb::module_& module, nb::class_<BoundClient>& client_class,
                        nb::class_<CallFactory>& factory_class) {
  const auto timeout = "timeout"_a = nb::none();
  nb::class_<BoundSubscription>(module, "Subscription",
                                "The result of Client.subscribe. Iteration waits for events until it is closed.",
                                nb::is_final())
      .def("__enter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__exit__", [](BoundSubscription& self, const nb::args&) { self.subscription.close(); })
      .def("__iter__", [](nb::handle self) { return nb::borrow(self); })
      .def("__next__", get_next_event)
      .def("wait_for_event", wait_for_event, timeout, "Return the next event, or raise TimeoutError.")
      .def(
          "close", [](BoundSubscription& self) { self.subscription.close(); },
          "End the pushes, and the iteration in any thread.");
  client_class.def("subscribe", subscribe_to_prefix, "prefix"_a, nb::kw_only(), timeout,
                   "Have each later write under prefix pushed to this node, and return a Subscription to its events.");
  factory_class.def("subscribe", prepare_subscribe, "prefix"_a, timeout)
      .def_static("take_event", take_buffered_event)
      .def_static("get_event_deadline", get_event_deadline, "subscription"_a, timeout)
      .def_static("wait_for_event", prepare_event_wait);
}

}  // namespace coblob::python
