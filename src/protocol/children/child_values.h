#pragma once

#include "protocol/children/child_streams.h"
#include "protocol/messaging/value_resolver.h"

namespace coblob::protocol {

// The large values that children pull from this node.
class ChildValues {
 public:
  ChildValues(Context& context, ValueResolver& resolver, ChildStreams& streams)
      : context_(context), resolver_(resolver), streams_(streams) {}

  // A large value stays available for a pull for some seconds, and keeps its ID for as long as it exists.
  Payload share_value(const Value& value);
  // Passes payload on to children while this node receives it, so that its write can replace their copies.
  void start_preload(const Payload& payload, ChildSet children);
  void handle_preload_reply(ChildIndex child, ValueId id);
  void run_timers();

 private:
  struct Preload {
    ChildSet awaited_children = 0;
    Time wait_deadline = kDistantFuture;  // Set once this node has the value.
    Time expiry;
  };

  ValueId find_id(const Value& value);
  void remove_awaited_children(ValueId id, Preload& preload, ChildSet children);

  Context& context_;
  ValueResolver& resolver_;
  ChildStreams& streams_;
  std::map<ValueId, Preload> preloads_;
  absl::flat_hash_map<const ValueBuffer*, ValueId> ids_;  // An address can belong to a later value by now.
  size_t next_sweep_size_ = 0;
};

}  // namespace coblob::protocol
