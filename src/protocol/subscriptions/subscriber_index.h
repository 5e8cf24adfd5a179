#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/messaging/router.h"

namespace coblob::protocol {

// An owner's index of the prefixes to which each node subscribes, for all its shards.
class SubscriberIndex {
 public:
  SubscriberIndex(Context& context, Router& router) : context_(context), router_(router) {}

  void handle_registration(NodeId sender, PrefixRegistration registration);
  // Takes one search for each distinct prefix size.
  NodeSet find_subscribers(std::string_view key) const;
  const NodeSet& get_subscribers() const { return subscribers_; }
  // True if the registration of subscriber names that term of shard.
  bool knows_term(NodeId subscriber, ShardId shard, Epoch term) const;
  size_t get_prefix_count() const { return prefixes_.size(); }
  void run_timers();

 private:
  void erase_subscriber(NodeId subscriber);

  Context& context_;
  Router& router_;
  absl::btree_map<NodeId, PrefixRegistration> registrations_;
  NodeSet subscribers_;  // The keys of registrations_.
  absl::btree_set<std::pair<PrefixDigest, NodeId>> prefixes_;
};

}  // namespace coblob::protocol
