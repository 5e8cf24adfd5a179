// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/subscriptions/event_sender.h"
#include "protocol/subscriptions/push_gate.h"
#include "protocol/subscriptions/subscriber_index.h"

namespace coblob::protocol {

struct SubscriptionSubsystem {
  void handle_message(NodeId /*sender*/, SettledChange& message) { event_sender.queue_event(message); }
  void handle_message(NodeId sender, EventBatch& message) { table.handle_events(sender, std::move(message)); }
  void handle_message(NodeId sender, EventBatchReply& message) { event_sender.handle_reply(sender, message); }
  void handle_message(NodeId sender, PrefixRegistration& message) {
    subscribers.handle_registration(sender, std::move(message));
  }
  void handle_message(NodeId sender, PrefixRegistrationReply& message) {
    registrar.handle_reply(sender, message);
    push_gate.handle_registration_reply(sender, message);
    table.handle_registration_reply(sender, message);
  }

  // Omits the timers of table, which also run before the node has joined.
  void run_timers() {
    subscribers.run_timers();
    event_sender.run_timers();
    registrar.run_timers();
  }

  void send_batches() {
    registrar.send_registrations();
    event_sender.send_batches();
  }

  Context& context;
  Router& router;

  SubscriberIndex subscribers{context, router};
  EventSender event_sender{context, router};
  PrefixRegistrar registrar{context, router};
  SubscriptionTable table{context, router, registrar};
  PushGate push_gate{context, registrar, table};
};

}  // namespace coblob::protocol
