// The components of this directory, which make a storage node the parent of cache-only nodes. See docs/cache-nodes.md.
#pragma once

#include "protocol/children/child_admission.h"

namespace coblob::protocol {

// The part below the sharer and the leases, which use directory as their cache.
struct ChildCaches {
  Context& context;
  CacheStore& mirror;
  ValueResolver& resolver;

  ChildStreams streams{context};
  ChildValues values{context, resolver, streams};
  ChildDirectory directory{context, mirror, streams, values};
};

// The part above them.
struct ChildSubsystem {
  // Sees each message of a peer before its handler does.
  template <typename MessageType>
  void observe_message(NodeId sender, const MessageType& message) {
    if constexpr (std::is_same_v<MessageType, Invalidation>) {
      if (const ChildSet targets = operations.find_push_targets(message); targets != 0)
        caches.directory.set_push_targets(message.key, message.version, targets);
    } else if constexpr (std::is_same_v<MessageType, Heartbeat>) {
      admission.record_peer_load(sender, message.parent_load);
    } else if constexpr (std::is_same_v<MessageType, PrefixRegistrationReply>) {
      operations.handle_registration_reply(sender, message);
    } else if constexpr (std::is_same_v<MessageType, PreloadRequest>) {
      start_preload(message.key, message.payload);
    } else if constexpr (std::is_same_v<MessageType, StageRequest>) {
      start_preload(message.blob_key, message.payload);
    }
  }

  void start_preload(const std::string& key, const Payload& payload) {
    if (!context.config.refill) return;
    const ChildSet children = caches.directory.get_holders(key) | operations.find_subscribers(key);
    caches.values.start_preload(payload, children & caches.streams.get_children(ChildStreams::State::kServing));
  }

  // Call it at the end of each batch of events. Returns the time of the next call.
  Time advance() {
    admission.run_timers();
    operations.send_gaps();
    caches.values.run_timers();
    caches.directory.evict_entries();
    const Time expiry = context.child_barrier.finish_expired_changes();
    return std::min(expiry, caches.streams.send_batches());
  }

  Context& context;
  ChildCaches& caches;
  ValueAllocator& allocator;
  Sharer& sharer;
  OperationService& node;

  ChildOperations operations{context, caches.streams, caches.directory, caches.values, allocator, sharer, node};
  ChildAdmission admission{context, caches.streams, operations, allocator};
};

}  // namespace coblob::protocol
