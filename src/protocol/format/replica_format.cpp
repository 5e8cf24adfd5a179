#include "protocol/format/replica_format.h"

#include <algorithm>
#include <array>

namespace coblob::protocol {
namespace {

// A header is a StoredHeader in the encoding of base/codec.h. Since 0.4.0, a StoredTail follows if it has entries.
// Since 0.5.0, a StoredTail and a StoredDiskOrigin follow if the replica is from the disk log.

struct StoredPosition {
  uint64_t index = 0;
  uint64_t version = 0;
};

struct StoredOutcome {
  uint8_t status = 0;
  uint64_t version = 0;
};

// The statuses that a log entry can have, and their stored codes.
constexpr std::array<std::pair<Status, uint8_t>, 3> kStatusCodes{
    {{Status::kOk, 0}, {Status::kNotFound, 1}, {Status::kVersionMismatch, 2}}};

struct StoredEntry {
  uint64_t version = 0;
  NodeId origin = kNoNode;
  uint64_t sequence = 0;
  uint64_t oldest_pending_sequence = 0;
  StoredOutcome outcome;
  std::string key;
  uint16_t unused_payload = 0;
  int64_t unused_time_to_live = 0;
};

struct StoredResult {
  uint64_t sequence = 0;
  StoredOutcome outcome;
};

struct StoredOriginResults {
  NodeId origin = kNoNode;
  uint64_t oldest_pending_sequence = 0;
  std::vector<StoredResult> results;
};

struct StoredHeader {
  ShardId shard{};
  StoredPosition base;
  Epoch log_epoch = kNoEpoch;
  StoredPosition commit;
  std::vector<StoredEntry> entries;
  std::vector<StoredOriginResults> results;
};

struct StoredTail {
  NodeId source = kNoNode;
  uint64_t max_commit_index = UINT64_MAX;
  std::vector<uint32_t> unconditional_put_indexes;  // Into StoredHeader::entries.
};

struct StoredDiskOrigin {
  Epoch reset_epoch = kNoEpoch;
  WallTime save_time{};
  WallTime last_write_time{};
};

struct StoredParts {
  StoredHeader header;
  StoredTail tail;
  std::optional<StoredDiskOrigin> disk_origin;
};

std::optional<StoredParts> decode_stored_parts(ByteSpan bytes) {
  HeapAllocator allocator;
  Decoder decoder(bytes, allocator);
  StoredParts parts{decoder.read<StoredHeader>()};
  if (!decoder.is_complete()) decoder.read(parts.tail);
  if (!decoder.is_complete()) parts.disk_origin = decoder.read<StoredDiskOrigin>();
  return decoder.is_complete() ? std::optional(std::move(parts)) : std::nullopt;
}

StoredOutcome to_stored(const WriteOutcome& outcome) { return {get_status_code(outcome.status), outcome.version}; }

}  // namespace

uint8_t get_status_code(Status status) {
  const auto* code = std::ranges::find(kStatusCodes, status, &std::pair<Status, uint8_t>::first);
  return (code != kStatusCodes.end() ? *code : kStatusCodes.back()).second;
}

std::optional<Status> find_coded_status(uint8_t code) {
  const auto* found = std::ranges::find(kStatusCodes, code, &std::pair<Status, uint8_t>::second);
  return found != kStatusCodes.end() ? std::optional(found->first) : std::nullopt;
}

std::string encode_replica_header(const ReplicaHeader& header) {
  const LogTail& tail = header.tail;
  StoredHeader stored{
      header.shard, {header.base.index, header.base.version}, tail.log_epoch, {tail.commit.index, tail.commit.version}};
  StoredTail stored_tail{tail.origin.source, tail.origin.max_commit_index};
  for (const LogEntry& entry : tail.entries) {
    if (entry.is_unconditional_put) stored_tail.unconditional_put_indexes.push_back(stored.entries.size());
    const RequestId& request = entry.request;
    stored.entries.push_back({entry.version, request.origin, request.sequence, request.oldest_pending_sequence,
                              to_stored(entry.outcome), entry.key});
  }
  for (const OriginResults& origin : header.results) {
    stored.results.push_back({origin.origin, origin.oldest_pending_sequence});
    for (const auto& [sequence, outcome] : origin.results)
      stored.results.back().results.push_back({sequence, to_stored(outcome)});
  }
  const std::optional<DiskOrigin>& origin = header.disk_origin;
  return encode_object(stored) + (tail.entries.empty() && !origin ? "" : encode_object(stored_tail)) +
         (origin ? encode_object(StoredDiskOrigin{origin->reset_epoch, origin->save_time, origin->last_write_time})
                 : "");
}

std::optional<ReplicaHeader> decode_replica_header(const std::string& bytes) {
  const std::optional<StoredParts> decoded = decode_stored_parts(as_byte_span(bytes));
  if (!decoded) return std::nullopt;
  const StoredHeader* stored = &decoded->header;
  bool is_valid = true;
  const auto convert_outcome = [&is_valid](const StoredOutcome& outcome) {
    const std::optional<Status> status = find_coded_status(outcome.status);
    is_valid = is_valid && status;
    return WriteOutcome{status.value_or(Status::kOk), outcome.version};
  };
  ReplicaHeader header{stored->shard,
                       {stored->base.index, stored->base.version},
                       {stored->log_epoch, {stored->commit.index, stored->commit.version}}};
  for (const StoredEntry& entry : stored->entries) {
    header.tail.entries.push_back({entry.version,
                                   {entry.origin, entry.sequence, entry.oldest_pending_sequence},
                                   convert_outcome(entry.outcome),
                                   entry.key});
  }
  header.tail.origin = {decoded->tail.source, decoded->tail.max_commit_index};
  for (const uint32_t index : decoded->tail.unconditional_put_indexes) {
    if (index >= header.tail.entries.size()) return std::nullopt;
    header.tail.entries[index].is_unconditional_put = true;
  }
  for (const StoredOriginResults& origin : stored->results) {
    header.results.push_back({origin.origin, origin.oldest_pending_sequence});
    for (const auto& [sequence, outcome] : origin.results)
      header.results.back().results.push_back({sequence, convert_outcome(outcome)});
  }
  if (const std::optional<StoredDiskOrigin>& origin = decoded->disk_origin) {
    header.disk_origin = {origin->reset_epoch, std::clamp(origin->save_time, WallTime::zero(), WallTime::max() / 4),
                          origin->last_write_time};
    is_valid = is_valid && header.base.index == 0 && header.tail.entries.empty();
  }
  if (!is_valid || !header.tail.commit.is_valid()) return std::nullopt;
  return header;
}

}  // namespace coblob::protocol
