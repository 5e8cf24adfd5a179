#include "protocol/format/replica_format.h"

#include <algorithm>
#include <array>

namespace coblob::protocol {
namespace {

// A header is a StoredHeader in the encoding of base/codec.h. Since 0.4.0, a StoredTail follows if it has entries.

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

struct StoredHeaderWithTail {
  StoredHeader header;
  StoredTail tail;
};

std::optional<StoredHeaderWithTail> decode_stored_header(ByteSpan bytes) {
  if (std::optional<StoredHeader> header = decode_object<StoredHeader>(bytes)) return {{std::move(*header)}};
  return decode_object<StoredHeaderWithTail>(bytes);
}

StoredOutcome to_stored(const WriteOutcome& outcome) {
  const auto* code = std::ranges::find(kStatusCodes, outcome.status, &std::pair<Status, uint8_t>::first);
  return {(code != kStatusCodes.end() ? *code : kStatusCodes.back()).second, outcome.version};
}

}  // namespace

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
  return encode_object(stored) + (tail.entries.empty() ? "" : encode_object(stored_tail));
}

std::optional<ReplicaHeader> decode_replica_header(const std::string& bytes) {
  const std::optional<StoredHeaderWithTail> decoded = decode_stored_header(as_byte_span(bytes));
  if (!decoded) return std::nullopt;
  const StoredHeader* stored = &decoded->header;
  bool is_valid = true;
  const auto convert_outcome = [&is_valid](const StoredOutcome& outcome) {
    const auto* code = std::ranges::find(kStatusCodes, outcome.status, &std::pair<Status, uint8_t>::second);
    is_valid = is_valid && code != kStatusCodes.end();
    return WriteOutcome{is_valid ? code->first : Status::kOk, outcome.version};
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
  if (!is_valid || !header.tail.commit.is_valid()) return std::nullopt;
  return header;
}

}  // namespace coblob::protocol
