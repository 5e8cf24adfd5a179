#pragma once

#include "protocol/health/pull_meter.h"
#include "protocol/messaging/value_resolver.h"
#include "protocol/shards/shard_table.h"

namespace coblob::protocol {

// The large values that this node receives as a replica before their writes are ordered, with their reservations.
class StagedValues {
 public:
  // Each pull has a connection, whose buffers are outside of staging_bytes.
  static constexpr size_t kMaxValueCount = 256;

  StagedValues(Context& context, Router& router, ValueResolver& resolver, const ShardTable& table)
      : context_(context), router_(router), resolver_(resolver), table_(table) {}

  // The size of payload does not matter, or smaller values would starve it. So the last one can exceed staging_bytes.
  // One writer gets half of that limit, because it may be slow.
  bool has_room(const Payload& payload) const;
  void handle_request(NodeId sender, StageRequest request);
  // Ends the reservation and the pull. Returns the value, or null if it has not arrived.
  Value release_value(ValueId id);
  void run_timers();

 private:
  struct StagedValue {
    Payload payload;
    ValueResolver::PullHandle pull;
    uint64_t reserved_bytes = 0;
    NodeId owner = kNoNode;
    Time expiry;
    PullMeter meter;
  };

  void finish_pull(ValueId id, const Value& value);

  Context& context_;
  Router& router_;
  ValueResolver& resolver_;
  const ShardTable& table_;
  std::map<ValueId, StagedValue> values_;
  uint64_t byte_count_ = 0;
};

}  // namespace coblob::protocol
