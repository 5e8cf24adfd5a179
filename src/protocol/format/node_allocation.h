// The node counter in etcd, and the proof of each allocation. This is a stored format. The keys are outside the record
// log, because a daemon needs its ID before it can propose an entry.
#pragma once

#include "base/metadata.h"

namespace coblob::protocol {

// Each attempt that etcd applies takes one ID.
MetadataCall make_allocation_call(const std::string& node_name);
// Returns nullopt if the counter is malformed.
std::optional<NodeIdAllocation> decode_allocation(const std::string& node_name, const TransactionResult& result);
// They hold only in an etcd that has made the allocation, until the next one for that name.
std::vector<MetadataComparison> make_allocation_comparisons(const AllocationProof& proof);

MetadataOperation make_node_counter_read();
// Returns the last allocated ID, or nullopt if the counter is malformed.
std::optional<NodeId> decode_node_counter(const RangeResult& range);
// Makes all later IDs higher than last_node_id, and voids all proofs and waiting notices.
std::vector<MetadataOperation> make_allocation_reset(NodeId last_node_id);
// Deletes the proof and the waiting notice of node_name.
std::vector<MetadataOperation> make_allocation_deletions(const std::string& node_name);

// Stores the address of a daemon that cannot register, where a repair of etcd can ask it for its position.
MetadataTransaction make_waiting_notice(const std::string& node_name, const std::string& address);
// The values of the result are addresses.
MetadataOperation make_waiting_address_read();

}  // namespace coblob::protocol
