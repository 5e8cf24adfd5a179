#pragma once

#include "protocol/messaging/value_resolver.h"

namespace coblob::protocol {

// The large values that this node receives as a sharer before their writes commit, so that the invalidation can replace
// its copy. They take at most staging_bytes and one more value.
class PreloadedValues {
 public:
  PreloadedValues(Context& context, Router& router, ValueResolver& resolver)
      : context_(context), router_(router), resolver_(resolver) {}

  void handle_request(NodeId sender, PreloadRequest request);
  // Call it after the cache has taken the value. An unfinished pull continues, for the fetch that will follow.
  void handle_invalidation(const Invalidation& invalidation);
  void release_value(ValueId id);
  void run_timers();

 private:
  struct Preload {
    std::string key;
    Payload payload;
    ValueResolver::PullHandle pull;
    NodeId owner = kNoNode;
    Time expiry;
    Time eviction_time = kDistantFuture;
  };

  bool has_room() const;
  // Evicts complete values. The owner of another key first gets time to order its write. Returns has_room.
  bool make_room(const std::string& key);
  void confirm_value(NodeId owner, ValueId id);
  void finish_pull(ValueId id, const Value& value);

  Context& context_;
  Router& router_;
  ValueResolver& resolver_;
  std::map<ValueId, Preload> preloads_;
  uint64_t byte_count_ = 0;
};

}  // namespace coblob::protocol
