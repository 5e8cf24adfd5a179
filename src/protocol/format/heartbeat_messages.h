// Heartbeats, which carry the ownership leases and the node leases (shards/heartbeats.h).
#pragma once

#include "protocol/format/node_lease_messages.h"
#include "protocol/format/record_entry.h"
#include "protocol/format/records.h"
#include "protocol/format/traffic_class.h"

namespace coblob::protocol {

// The nodes that may be reading a shard under the leases of some terms.
struct TermReaders {
  NodeSet owners;  // They may also be granting more leases.
  NodeSet sharers;
};

struct OwnershipRequest {
  ShardId shard{};
  Epoch epoch = kNoEpoch;
  Epoch term = kNoEpoch;
  uint64_t commit_index = 0;
  uint8_t complete_replica_count = 0;
  bool is_backfill_delayed = false;
  std::optional<TermReaders> earlier_readers;  // See TermBarrier::get_awaited_nodes.
  bool grants_backup_lease = false;            // It counts from Heartbeat::echo_time.
  std::optional<uint64_t> shard_bytes;         // For the reservation of a joiner.
};

// What a node offers to cache-only nodes.
struct ParentLoad {
  static constexpr Duration kRoundTripUnit = std::chrono::microseconds(100);

  uint16_t round_trip = 0;  // PeerHealth::get_mean_round_trip
  uint8_t child_count = 0;
  bool has_room = false;
};

struct Heartbeat {
  static constexpr uint8_t kTypeId = 13;
  static constexpr TrafficClass kTrafficClass = TrafficClass::kLease;

  Duration send_time{};               // On the sender's clock.
  std::optional<Duration> echo_time;  // The send_time of the heartbeat whose requests `grants` answers.
  Duration hold_time{};               // From the receipt of that heartbeat until send_time.
  uint64_t number = 0;                // Increases with each heartbeat of the sender.
  uint64_t echo_number = 0;           // The highest number that the sender has received from the receiver.
  bool needs_reply = false;
  RecordPositions sender_positions;
  WallTime sender_wall_time{};
  uint64_t write_allowance = 0;  // See Context::get_write_allowance.
  std::vector<OwnershipRequest> requests;
  std::vector<ShardTerm> grants;
  NodeSet listed_sharers;  // With requests: see LeaseGrantor::get_listed_sharers.
  std::optional<NodeLeaseRequest> node_lease_request;
  NodeLeaseGrant node_lease_grant;
  ParentLoad parent_load;
  Duration link_backlog{};  // See PeerHealth::record_link_backlog.
};

}  // namespace coblob::protocol
