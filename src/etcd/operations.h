// Blocking requests to etcd's v3 JSON gateway. Each throws an exception derived from std::exception on failure.
//
// Under key_prefix, "metadata/KEY" holds the item KEY, the version of "node_counter" is the last NodeId, "history" is
// the HistoryId, and "node_allocations/NAME" is the last AllocationProof of a node name.
#pragma once

#include "base/metadata.h"
#include "etcd/endpoint.h"
#include "etcd/options.h"

namespace coblob::etcd {

struct NewestItem {
  MetadataItem item;  // Without its value.
  HistoryId history;
  std::string endpoint_url;
};

std::string draw_token();

bool read_space_alarm(Endpoint& endpoint, const EtcdOptions& options);

// The item has revision 0 if required_key has no item.
NewestItem read_newest_item(Endpoint& endpoint, const EtcdOptions& options, const std::string& required_key);

// Starts a history if etcd has none. Throws, and changes nothing, if witness has an item and etcd has another history
// or a lower revision of it. All attempts of one daemon pass the same proof, without a revision, so that a late one
// does not replace it.
NodeIdAllocation increment_node_counter(Endpoint& endpoint, const EtcdOptions& options, const NewestItem& witness,
                                        AllocationProof proof);

MetadataChanges read_changes(Endpoint& endpoint, const EtcdOptions& options, Revision since_revision,
                             const MetadataGuard& guard);
// Starts a new history. Returns one with revision 0, and changes nothing, if etcd has an item.
HistoryId initialize_node_counter(Endpoint& endpoint, const EtcdOptions& options, NodeId last_node_id);

// If etcd passes guard, makes an independent compare-and-swap for each item, all in one transaction. Returns the
// results in the same order. The keys are distinct. replaced_values has the MetadataGuard::replaced_value of each item.
std::vector<SwapResult> swap_items(Endpoint& endpoint, const EtcdOptions& options,
                                   const std::vector<MetadataItem>& items,
                                   const std::vector<std::string>& replaced_values, const MetadataGuard& guard);

}  // namespace coblob::etcd
