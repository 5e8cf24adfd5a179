#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/subscriptions/subscription_table.h"

namespace coblob::protocol {

// Decides whether an invalidation is a push, which may create a cache entry.
//
// The owner tracks that entry only if the round still awaits this node. A round stops doing so in three ways, and a
// delayed or repeated invalidation must create nothing after any of them:
// - This node has answered it or a later round. So the version must exceed all that this node has seen of the key,
//   which also keeps it above those that fetches have returned.
// - The lease of this node has ended, or the term has. Either restarts the shard before it is readable again. So the
//   round must have started after the last restart, which the reply to a later registration proves.
class PushGate {
 public:
  PushGate(Context& context, PrefixRegistrar& registrar, const SubscriptionTable& subscriptions)
      : context_(context), registrar_(registrar), subscriptions_(subscriptions) {}

  bool is_push(const Invalidation& invalidation) const;
  // Call it for each fetch reply, and for each invalidation that is answered.
  void record_version(std::string_view key, Version version);
  void record_restart(ShardId shard);
  void handle_registration_reply(NodeId sender, const PrefixRegistrationReply& reply);

 private:
  struct Owner {
    uint64_t restart_id = 0;  // Comparable with the IDs of registrations.
    uint64_t min_round = std::numeric_limits<uint64_t>::max();
  };

  // Returns an upper bound of the recorded versions of the key.
  Version get_highest_version(uint64_t key_hash) const;
  uint64_t get_slot(uint64_t key_hash) const;
  Owner& get_owner(NodeId owner);

  Context& context_;
  PrefixRegistrar& registrar_;
  const SubscriptionTable& subscriptions_;
  // The rounds of different keys arrive out of version order, so recent keys have their own versions. The older keys of
  // a shard share a few slots, which bounds the memory.
  absl::flat_hash_map<uint64_t, Version> recent_versions_;  // By key hash.
  std::deque<uint64_t> recent_key_hashes_;                  // Oldest first.
  absl::flat_hash_map<uint64_t, Version> slot_versions_;
  // While the node has no subscription, all keys of a shard share one version, which costs no cache miss.
  std::vector<Version> shard_versions_ = std::vector<Version>(context_.config.cluster.shard_count);
  absl::btree_map<NodeId, Owner> owners_;
};

}  // namespace coblob::protocol
