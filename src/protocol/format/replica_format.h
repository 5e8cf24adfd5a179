// The bytes of SavedReplica::header. This is a stored format: every later release must read it.
#pragma once

#include <optional>
#include <string>

#include "protocol/format/messages.h"

namespace coblob::protocol {

// Marks a replica that was loaded from the disk log. It is complete, but may lack any number of later commits, and
// its log epoch says nothing about the entries that its writer had taken.
struct DiskOrigin {
  Epoch reset_epoch = kNoEpoch;
  WallTime save_time{};  // Replaces SavedState::save_time.
  WallTime last_write_time{};
};

// The payloads and times to live of the log entries are not part of it: they are the last blobs of the SavedReplica.
struct ReplicaHeader {
  ShardId shard{};
  LogPosition base;
  LogTail tail;
  std::vector<OriginResults> results;
  std::optional<DiskOrigin> disk_origin;
};

// The stored codes of the statuses that a log entry can have.
uint8_t get_status_code(Status status);
std::optional<Status> find_coded_status(uint8_t code);

std::string encode_replica_header(const ReplicaHeader& header);
// Accepts untrusted input, and returns nullopt if it is malformed.
std::optional<ReplicaHeader> decode_replica_header(const std::string& bytes);

}  // namespace coblob::protocol
