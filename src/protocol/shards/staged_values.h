#pragma once

#include <deque>

#include "protocol/health/pull_meter.h"
#include "protocol/messaging/value_resolver.h"
#include "protocol/shards/spare_memory.h"

namespace coblob::protocol {

// The owner repeats its request until it orders or cancels the write.
inline constexpr Duration kStageRetention = 2 * kMaxRetryTimeout;

inline ValueId get_stage_id(const RequestId& request) { return {request.origin, request.sequence}; }

// What this node keeps as a replica for writes that have not reached its log: reserved memory, and large values.
class StagedValues {
 public:
  // Each pull has a connection, whose buffers are outside of staging_bytes.
  static constexpr size_t kMaxValueCount = 256;

  StagedValues(Context& context, Router& router, ValueResolver& resolver, ShardTable& table,
               const SpareMemory& spare_memory)
      : context_(context), router_(router), resolver_(resolver), table_(table), spare_memory_(spare_memory) {}

  // The size of payload does not matter, or smaller values would starve it. So the last one can exceed staging_bytes.
  // One writer gets half of that limit, because it may be slow.
  bool has_room(const Payload& payload) const;
  // True if no writer has room for a further value.
  bool is_full() const;
  // A request that fits only after evictions waits for them, and later evictable ones wait behind it.
  void handle_request(NodeId sender, StageRequest request);
  void serve_waiting_requests();
  // Ends the pull. Returns the value, or null if it has not arrived.
  Value release_value(ValueId id);
  bool has_reservation(ValueId id) const { return reservations_.contains(id) || waiting_requests_.contains(id); }
  void release_reservation(ValueId id);
  void run_timers();

 private:
  struct StagedValue {
    Payload payload;
    ValueResolver::PullHandle pull;
    NodeId owner = kNoNode;
    Time expiry;
    PullMeter meter;
  };

  struct Reservation {
    uint64_t byte_count = 0;
    Time expiry;
    bool is_evictable = false;
  };

  struct WaitingRequest {
    NodeId owner = kNoNode;
    StageRequest request;
    uint64_t missing_bytes = 0;  // Part of Context::awaited_bytes.
    Time expiry;
  };

  enum class Wait : uint8_t { kNone, kEvictions, kEvictableWrites };

  // Raises request.reserved_bytes if this node has neither the value that the write replaces nor a reservation for it.
  void add_uncopied_bytes(StageRequest& request) const;
  uint64_t count_used_bytes() const;
  // Returns the memory that would be free if used_bytes were lower by freed_bytes.
  uint64_t get_free_bytes(uint64_t used_bytes, uint64_t freed_bytes) const;
  // Returns the part of evictable_bytes whose eviction would help request. Its reserved_bytes already omit the blob
  // that it replaces.
  uint64_t subtract_replaced_blob(uint64_t evictable_bytes, const StageRequest& request) const;
  // Returns the memory that would be free for request without any reservation or evictable blob.
  uint64_t get_reservable_bytes(const StageRequest& request, uint64_t used_bytes) const;
  uint64_t get_missing_bytes(const StageRequest& request) const;
  bool exceeds_repair_limit(uint64_t missing_bytes) const;
  // Returns what must end before request can have its memory. kNone if it has room now, or if no wait would help.
  Wait find_wait(const StageRequest& request) const;
  bool must_wait(const StageRequest& request) const;
  void queue_request(NodeId sender, StageRequest request);
  void remove_waiting_request(ValueId id);
  void refuse_evictable_requests();
  void serve_request(NodeId sender, StageRequest request);
  // Raises the reservation of the write to request.reserved_bytes.
  Status reserve_memory(const StageRequest& request, Time expiry);
  Status start_pull(StageRequest& request);
  void confirm_value(ValueId id);
  void finish_pull(ValueId id, const Value& value);

  Context& context_;
  Router& router_;
  ValueResolver& resolver_;
  ShardTable& table_;
  const SpareMemory& spare_memory_;
  std::map<ValueId, StagedValue> values_;
  std::map<ValueId, Reservation> reservations_;
  std::map<ValueId, WaitingRequest> waiting_requests_;
  std::deque<ValueId> waiting_ids_;  // In the order of arrival. Also has some that have left.
  uint64_t reserved_bytes_ = 0;      // Their sum, which is part of Context::replica_bytes.
  uint64_t byte_count_ = 0;          // Of values_.
};

}  // namespace coblob::protocol
