// The components of this directory, with their messages and timers.
#pragma once

#include "protocol/gateway/list_gateway.h"
#include "protocol/gateway/write_gateway.h"

namespace coblob::protocol {

struct GatewaySubsystem {
  void handle_message(NodeId /*sender*/, ListReply& message) { lists.handle_reply(std::move(message)); }
  void handle_message(NodeId /*sender*/, WriteReply& message) { writes.handle_reply(message); }
  void handle_message(NodeId /*sender*/, WriteRefusal& message) { writes.handle_refusal(message); }
  void handle_message(NodeId /*sender*/, PayloadRequest& message) { writes.handle_payload_request(message); }

  void run_timers() {
    writes.run_timers();
    lists.run_timers();
  }

  Context& context;
  Router& router;

  WriteGateway writes{context, router};
  ListGateway lists{context, router};
};

}  // namespace coblob::protocol
