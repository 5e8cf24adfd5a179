#pragma once

#include "base/codec.h"
#include "base/operations.h"

namespace coblob::protocol {

// A value, or its absence, in a message. A small value travels inline; a large one travels as its ID, and the
// receiver pulls the bytes.
struct Payload {
  Value value;
  ValueId id;  // Set for a large value.
  uint32_t size = 0;
  bool is_evictable = false;  // The owner decides it, and the replicas store it with the value.

  bool is_large() const { return id.origin != kNoNode; }
  bool is_present() const { return value || is_large(); }

  static constexpr uint8_t kLargeFlag = 1;
  static constexpr uint8_t kEvictableFlag = 2;
  void encode(Encoder& encoder) const {
    encoder.write(static_cast<uint8_t>((is_large() ? kLargeFlag : 0) | (is_evictable ? kEvictableFlag : 0)));
    if (is_large()) {
      encoder.write(id);
      encoder.write(size);
    } else {
      encoder.write(value);
    }
  }

  void decode(Decoder& decoder) {
    const auto flags = decoder.read<uint8_t>();
    is_evictable = (flags & kEvictableFlag) != 0;
    if ((flags & kLargeFlag) != 0) {
      decoder.read(id);
      decoder.read(size);
      decoder.require(is_large() && size <= kMaxValueSize);
    } else {
      decoder.read(value);
      size = value ? value->size() : 0;
    }
  }
};

inline Payload make_payload(const Value& value, ValueId id = {}) {
  return {value, id, static_cast<uint32_t>(value ? value->size() : 0)};
}

// Returns the part of a window or queue that a message takes. Handling it costs about as much as copying 512 bytes.
inline uint64_t get_message_cost(const std::string& key, const Payload& payload) {
  return 512 + key.size() + (payload.is_large() ? 0 : payload.size);
}

// Identifies a write across all of its attempts.
struct RequestId {
  NodeId origin = kNoNode;  // kNoNode for the delete of an expired blob.
  uint64_t sequence = 0;
  uint64_t oldest_pending_sequence = 0;  // The origin no longer waits for any earlier write to the shard.
};

struct LogEntry {
  Version version = 0;
  RequestId request;
  WriteOutcome outcome;  // The entry changes the blob only if the status is kOk.
  std::string key;
  Payload payload;
  Duration time_to_live{};
  // No retry of the write can have failed in a log that lacks this entry.
  bool is_unconditional_put = false;
  // If set, the entry changes only the time to live of this version of the blob. Each replica's log has the payload,
  // but an Append to a complete backup omits it.
  std::optional<Version> value_version;
};

// Entries are numbered from 1. Two logs with the same version at one index are equal up to that index.
struct LogPosition {
  uint64_t index = 0;
  Version version = 0;

  // Input must leave room for further indexes, so that none wraps.
  bool is_valid() const { return index <= uint64_t{1} << 62; }
};

// What a replica knows about its uncommitted entries. An owner with only one backup needs it to serve their keys.
struct TailOrigin {
  NodeId source = kNoNode;  // Another node that has held them: the owner of the replica's log epoch.
  // No owner up to that epoch commits an entry after both this index and the replica's commit index.
  uint64_t max_commit_index = UINT64_MAX;
};

// One key of a replica. An absent payload is a tombstone.
struct BlobState {
  std::string key;
  Version version = 0;
  Payload payload;
  Duration time_to_live{};
};

struct WriteResult {
  uint64_t sequence = 0;
  WriteOutcome outcome;
};

// The committed writes of one origin that it may still retry.
struct OriginResults {
  NodeId origin = kNoNode;
  uint64_t oldest_pending_sequence = 0;
  std::vector<WriteResult> results;
};

}  // namespace coblob::protocol
