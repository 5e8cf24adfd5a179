#pragma once

#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {

// What a node sends in each handshake, and answers to Environment::probe_address.
struct Greeting {
  std::string node_name;
  NodeId node_id = kNoNode;
  uint64_t token = 0;
  uint64_t cluster_id = 0;
  HistoryId history;
  RecordMark registration;  // Has rank 0 until the node has registered.
  RecordMark witness;
  Revision revision = 0;
  uint32_t record_count = 0;  // Up to revision. No record is ever deleted.
  uint64_t etcd_endpoints_hash = 0;
  bool lacks_etcd = false;
  BranchReport branch;
};

// True if this node refuses its etcd, or its last read has failed.
bool lacks_etcd(const Context& context);

Greeting make_greeting(const Context& context, const MetadataSync& metadata);

// Returns why the IDs and revisions of the peer that sent encoded_greeting are not those of this node, or an empty
// string. If the two follow different branches of a restored etcd, only the one with the higher revision may be able to
// tell, so both must check. Sets Context::failure_reason if this node is the one on the restored branch.
std::string check_greeting(Context& context, MetadataSync& metadata, NodeId peer, ByteSpan encoded_greeting);

}  // namespace coblob::protocol
