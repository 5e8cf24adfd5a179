#pragma once

#include "protocol/runtime/context.h"

namespace coblob::protocol {

// What a node sends in each handshake, and answers to Environment::probe_address. A later release may append fields.
struct Greeting {
  std::string node_name;
  NodeId node_id = kNoNode;
  uint64_t token = 0;
  uint64_t cluster_id = 0;  // At the newest position.
  RecordPositions positions;
  bool is_blank = false;  // See Context::is_blank.
  UsedNumbers last_run_numbers;
  ClusterVersion cluster_version = kFirstClusterVersion;
  ClusterVersion max_cluster_version = kFirstClusterVersion;
};

Greeting make_greeting(const Context& context);

// Returns why this node must exchange no message with the peer that sent encoded_greeting, or an empty string. Only the
// node with the longer log may be able to tell, so both must check. Different pending entries are no cause, because a
// node learns from its peers which branch has taken effect.
std::string check_greeting(const RecordLog& log, const Greeting& own_greeting, NodeId peer, ByteSpan encoded_greeting);

}  // namespace coblob::protocol
