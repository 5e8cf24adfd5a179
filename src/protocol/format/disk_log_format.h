// The disk log, in which a running node keeps its replicas (docs/persistence.md). It is a sequence of numbered
// segments. This is a stored format: every later release must read it.
//
//   segment = "COBLOBDL", u32 format version, record(SegmentHeader), record...
//   record  = u64 checksum, u32 head size, u32 value size, a DiskRecord in the encoding of base/codec.h, the value
//
// The format version is the cluster version at the start of the segment, and also that of the encoding of its records.
// The checksum is an XXH3 of the rest of the record, seeded with its segment number and offset, so that old blocks of
// the disk never pass for a record. Since version 7, the seed of the header also has the format version, which tells a
// damaged version from a later one. A segment ends before its first invalid record.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/value.h"
#include "protocol/common/cluster_version.h"

namespace coblob::protocol {

// Unlike an ID alone, this is unique among incarnations.
struct CheckpointName {
  uint64_t first_segment = 0;
  uint64_t id = 0;

  friend bool operator==(const CheckpointName&, const CheckpointName&) = default;
};

// The newest valid header decides what is loaded: the checkpoints that it lists, and those that start after it.
struct SegmentHeader {
  std::string node_name;
  uint64_t cluster_id = 0;
  NodeId node_id = kNoNode;          // The incarnation that wrote the segment.
  std::string node_record;           // Its value in etcd.
  std::vector<NodeId> incarnations;  // Those whose replicas the checkpoints may be.
  std::vector<CheckpointName> checkpoints;
  uint64_t record_log_segment = 0;  // The last segment with a record_log. StoredRecordEntry continues it.
  std::string record_log;           // An encoded RecordLogImage, or empty.
};

struct StoredRecordEntry {
  std::string entry;  // An encoded RecordEntry that has taken effect.
};

// The times in other records are readings of the writer's clock, in nanoseconds. This relates them to the wall clock.
struct StoredClock {
  int64_t time = 0;
  int64_t wall_time = 0;
};

// A stream is the sequence of commits of one replica. Its entries after this record apply to the checkpoint, in their
// order with its blobs, so that the checkpoint is the state of the replica at its CheckpointEnd.
struct CheckpointStart {
  uint64_t checkpoint_id = 0;
  uint64_t stream_id = 0;
  ShardId shard{};
  Epoch reset_epoch = kNoEpoch;
  uint64_t commit_index = 0;
  Version commit_version = 0;
  int64_t last_write_time = 0;
};

struct StoredBlob {
  std::string key;
  Version version = 0;
  NodeId value_origin = kNoNode;
  uint64_t value_sequence = 0;
  std::optional<int64_t> expiry_time;
  bool is_evictable = false;
};

// The value of its record is that of the blob.
struct CheckpointBlob {
  uint64_t checkpoint_id = 0;
  StoredBlob blob;
};

// The outcome of a write that its origin may retry.
struct StoredWriteResult {
  NodeId origin = kNoNode;  // kNoNode for the delete of an expired blob.
  uint64_t oldest_pending_sequence = 0;
  uint64_t sequence = 0;  // If it is 0, only the fields above are set.
  uint8_t status_code = 0;
  Version version = 0;
};

struct CheckpointResult {
  uint64_t checkpoint_id = 0;
  StoredWriteResult result;
};

// The counts reveal records that a damaged segment has lost.
struct CheckpointEnd {
  uint64_t checkpoint_id = 0;
  uint64_t commit_index = 0;
  uint64_t record_count = 0;  // Of its CheckpointBlob and CheckpointResult records.
};

// A committed entry. It changes the blob only if its status is kOk.
struct StreamEntry {
  uint64_t stream_id = 0;
  uint64_t index = 0;
  int64_t time = 0;
  StoredWriteResult result;
  StoredBlob blob;
  bool has_value = false;
  bool keeps_value = false;  // The record has no value, and the blob keeps its own.
};

// A later version may only append alternatives.
using DiskRecord = std::variant<SegmentHeader, StoredRecordEntry, StoredClock, CheckpointStart, CheckpointBlob,
                                CheckpointResult, CheckpointEnd, StreamEntry>;

// Replaces a finished segment atomically by one without the records of other checkpoints and streams.
struct SegmentCompaction {
  uint64_t segment = 0;
  std::vector<uint64_t> checkpoint_ids;
  std::vector<uint64_t> stream_ids;
};

// Consecutive records of one segment, which are written and synced together.
class DiskBatch {
 public:
  // Without records: it only checks the disk, and runs its compaction.
  DiskBatch() = default;
  // A batch at offset 0 creates its segment.
  DiskBatch(uint64_t segment, uint64_t offset, ClusterVersion version = kFirstClusterVersion);

  // Keeps a reference to a large value instead of a copy.
  void add_record(const DiskRecord& record, const Value& value = nullptr);
  // Computes the checksums, and returns the bytes of the batch in pieces. Any thread may call it.
  std::vector<ByteSpan> seal_records();

  uint64_t get_segment() const { return segment_; }
  uint64_t get_offset() const { return offset_; }
  uint64_t get_size() const { return bytes_.size() + referenced_bytes_; }
  uint64_t get_copied_bytes() const { return bytes_.size(); }
  // Returns the memory that only this batch keeps, such as that of overwritten values.
  uint64_t count_retained_bytes() const;

  std::vector<uint64_t> obsolete_segments;  // They may be deleted once the batch is synced.
  std::optional<SegmentCompaction> compaction;

  // The disk sets these before it reports the result.
  std::optional<uint64_t> free_bytes;       // Before the deletion of obsolete_segments.
  std::optional<uint64_t> compacted_bytes;  // Unset if the compaction has failed, which leaves its segment intact.

 private:
  struct Reference {
    size_t position = 0;  // In bytes_.
    AddressLock lock;
  };

  uint64_t segment_ = 0;
  uint64_t offset_ = 0;
  ClusterVersion version_ = kFirstClusterVersion;
  std::string bytes_;
  std::vector<Reference> references_;
  uint64_t referenced_bytes_ = 0;
};

// These accept untrusted input.

// Returns nullopt unless bytes start with the signature of a segment.
std::optional<uint32_t> read_segment_version(ByteSpan bytes);
// True if the header of the segment was written in another version than the segment names, and that is at most
// max_version.
bool has_damaged_version(uint64_t segment, ByteSpan bytes, ClusterVersion max_version);
// True unless the bytes from the first invalid record, which is at offset, can be those of an interrupted last write.
bool is_segment_damaged(uint64_t segment, ByteSpan bytes, size_t offset);
// Returns the bytes of the segment up to its first invalid record, or up to the end of record max_count.
ByteSpan verify_segment(uint64_t segment, ByteSpan bytes, size_t max_count = SIZE_MAX);

// Passes the compacted form of bytes, which are a result of verify_segment, to write_bytes, and returns its size.
uint64_t compact_segment(const SegmentCompaction& compaction, ByteSpan bytes,
                         const std::function<void(ByteSpan)>& write_bytes = nullptr);

// Decodes the result of verify_segment.
class SegmentDecoder {
 public:
  explicit SegmentDecoder(ByteSpan bytes);

  // Returns nullopt at the end, and at a malformed record.
  std::optional<DiskRecord> decode_record();
  // Of the last record.
  ByteSpan get_value() const { return value_; }

 private:
  ByteSpan remaining_bytes_;
  ClusterVersion version_;
  ByteSpan value_;
};

}  // namespace coblob::protocol
