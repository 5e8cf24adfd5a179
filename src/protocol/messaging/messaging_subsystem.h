// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/messaging/router.h"
#include "protocol/messaging/value_resolver.h"

namespace coblob::protocol {

struct MessagingSubsystem {
  MessagingSubsystem(Context& context, ValueAllocator& allocator)
      : router(context, allocator), resolver(context, router) {}

  // The router consumes these three before they are dispatched.
  void handle_message(NodeId /*sender*/, Forwarded& /*message*/) {}
  void handle_message(NodeId /*sender*/, LinkProbe& /*message*/) {}
  void handle_message(NodeId /*sender*/, DataProbe& /*message*/) {}
  void handle_message(NodeId /*sender*/, ForwardedPull& message) { resolver.forward_pull(std::move(message)); }
  void handle_message(NodeId sender, SourceQuery& message) { resolver.handle_query(sender, message); }
  void handle_message(NodeId sender, SourceOffer& message) { resolver.handle_offer(sender, message); }

  void run_timers() {
    router.run_timers();
    resolver.run_timers();
  }

  Router router;
  ValueResolver resolver;
};

}  // namespace coblob::protocol
