// Decides which shards move. See docs/placement.md.
#pragma once

#include <set>
#include <span>

#include "protocol/cluster/placement.h"

namespace coblob::protocol {

enum class MoveKind : uint8_t {
  // These two *relieve* a weak or slow node, and do not wait for it.
  kSuccession,   // The backup `to` takes the ownership.
  kReplacement,  // The owner replaces the backup `from` by a spare of its choice.
  kHandover,     // The owner gives the ownership to the backup `to`.
  kCopy,         // The owner replaces the backup `from` by `to`.
};

struct Move {
  MoveKind kind = MoveKind::kSuccession;
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  MemoryFit max_fit = MemoryFit::kFull;
  uint64_t shard_bytes = 0;  // An estimate, for kCopy.

  friend bool operator==(const Move&, const Move&) = default;
};
using Moves = std::map<ShardId, Move>;

// How many shards a node may get for balance.
struct Allowance {
  int replica_count = 0;
  int handover_count = 0;
};

struct MoveRequest {
  std::span<const ShardUpdate> shards;
  std::map<ShardId, double> shard_weights;  // The load of a shard on its owner, if it is not the mean of 1.
  Moves pending_moves;                      // The records do not show their outcome yet, so they count as done.
  // A shard moves for balance only if all its members have an entry.
  std::map<NodeId, Allowance> allowances;
  std::set<ShardId> refused_shards;  // Their last copy did not start, so others go first.
  size_t first_shard = 0;            // Of equally urgent shards. If it varies, refused moves do not block the others.
};

// Returns the next moves, and the pending ones that still relieve a node. A pure function.
Moves plan_moves(PlacementTable table, MoveRequest request);

}  // namespace coblob::protocol
