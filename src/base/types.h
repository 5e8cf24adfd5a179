// Identifiers, versions, time and limits that all components share.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

namespace coblob {

// The three ID types convert to integers, but neither an integer nor another ID converts to one of them implicitly.
// Stored formats contain them, so their size is fixed.

// One incarnation of a node. Each daemon start takes the next number from a counter in etcd, so IDs repeat only
// if etcd loses data.
enum NodeId : uint32_t {};
constexpr NodeId& operator++(NodeId& node) { return node = NodeId{node + 1}; }
inline constexpr NodeId kNoNode{0};

// One connection between a cache-only node and a storage node. Each side has its own IDs, which never repeat.
using StreamId = uint64_t;

enum ShardId : uint32_t {};
constexpr ShardId& operator++(ShardId& shard) { return shard = ShardId{shard + 1}; }

// Counts the changes to one shard record, from 1.
enum Epoch : uint32_t {};
inline constexpr Epoch kNoEpoch{0};
inline constexpr Epoch kFirstEpoch{1};
constexpr Epoch get_next_epoch(Epoch epoch) { return Epoch{epoch + 1}; }

template <typename T>
concept Identifier = std::is_same_v<T, NodeId> || std::is_same_v<T, ShardId> || std::is_same_v<T, Epoch>;

// The epoch in the high 24 bits and a sequence number within that epoch in the low 40 bits.
using Version = uint64_t;
inline constexpr int kVersionSequenceBits = 40;
// No record has a higher epoch and no write a higher sequence number, so a version cannot wrap.
inline constexpr Epoch kMaxEpoch{(1U << (64 - kVersionSequenceBits)) - 2};
inline constexpr uint64_t kMaxVersionSequence = (uint64_t{1} << kVersionSequenceBits) - 1;
constexpr Version make_version(Epoch epoch, uint64_t sequence) {
  return (Version{epoch} << kVersionSequenceBits) | sequence;
}

using Duration = std::chrono::nanoseconds;

// A reading of the local node's clock (platform/clock.h). Readings of different nodes are not comparable.
struct NodeClock {
  using duration = Duration;
};
using Time = std::chrono::time_point<NodeClock, Duration>;

inline constexpr Time kDistantPast{Duration::min() / 2};
inline constexpr Time kDistantFuture{Duration::max() / 2};

// The time since the Unix epoch by one node's wall clock, which may be wrong or step.
using WallTime = Duration;

using ByteSpan = std::span<const std::byte>;

inline constexpr size_t kMaxKeySize = 1024;
inline constexpr size_t kMaxValueSize = size_t{256} << 20;

}  // namespace coblob
