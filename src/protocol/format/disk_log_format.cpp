#include "protocol/format/disk_log_format.h"

#include <absl/container/flat_hash_set.h>

#include <cstring>

#include "base/codec.h"
#include "base/key_hash.h"

namespace coblob::protocol {
namespace {

constexpr std::string_view kSegmentSignature = "COBLOBDL";
constexpr size_t kPreambleSize = kSegmentSignature.size() + sizeof(uint32_t);
// A copy of a smaller value costs the control thread less than a reference.
constexpr size_t kMinReferencedSize = 1024;
constexpr uint32_t kFirstVersionInChecksum = 7;
constexpr uint32_t kMaxClockHeadSize = 32;

struct RecordPrefix {
  uint64_t checksum = 0;
  uint32_t head_size = 0;
  uint32_t value_size = 0;
};

// The parts of a record.
struct RecordFrame {
  RecordPrefix prefix;
  ByteSpan head;
  ByteSpan value;

  size_t get_size() const { return sizeof(prefix) + head.size() + value.size(); }
};

std::optional<RecordFrame> split_record(ByteSpan bytes) {
  RecordPrefix prefix;
  if (bytes.size() < sizeof(prefix)) return std::nullopt;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  bytes = bytes.subspan(sizeof(prefix));
  if (prefix.value_size > kMaxValueSize || uint64_t{prefix.head_size} + prefix.value_size > bytes.size())
    return std::nullopt;
  return RecordFrame{prefix, bytes.first(prefix.head_size), bytes.subspan(prefix.head_size, prefix.value_size)};
}

uint64_t compute_checksum(uint64_t segment, uint32_t version, uint64_t offset, const RecordFrame& frame) {
  if (offset == kPreambleSize && version >= kFirstVersionInChecksum) offset += uint64_t{version} << 32;
  const std::array<uint64_t, 3> fields{segment, offset, XXH3_64bits(frame.value.data(), frame.value.size())};
  return XXH3_64bits_withSeed(frame.head.data(), frame.head.size(), XXH3_64bits(fields.data(), sizeof(fields)));
}

std::optional<RecordFrame> find_valid_record(uint64_t segment, uint32_t version, ByteSpan bytes, size_t offset) {
  const std::optional<RecordFrame> frame = split_record(bytes.subspan(offset));
  return frame && frame->prefix.checksum == compute_checksum(segment, version, offset, *frame) ? frame : std::nullopt;
}

}  // namespace

DiskBatch::DiskBatch(uint64_t segment, uint64_t offset, ClusterVersion version)
    : segment_(segment), offset_(offset), version_(version) {
  if (offset == 0) bytes_ = std::string(kSegmentSignature) + encode_object(uint32_t{version});
}

void DiskBatch::add_record(const DiskRecord& record, const Value& value) {
  const size_t start = bytes_.size();
  bytes_.append(sizeof(RecordPrefix), '\0');
  Encoder(bytes_, version_).write(record);
  const RecordPrefix prefix{0, static_cast<uint32_t>(bytes_.size() - start - sizeof(prefix)),
                            static_cast<uint32_t>(value ? value->size() : 0)};
  std::memcpy(&bytes_[start], &prefix, sizeof(prefix));
  if (prefix.value_size >= kMinReferencedSize) {
    references_.push_back({bytes_.size(), AddressLock(value)});
    referenced_bytes_ += prefix.value_size;
  } else if (value) {
    bytes_.append(reinterpret_cast<const char*>(value->data()), value->size());
  }
}

std::vector<ByteSpan> DiskBatch::seal_records() {
  const ByteSpan bytes = as_byte_span(bytes_);
  std::vector<ByteSpan> pieces;
  auto reference = references_.begin();
  size_t piece_start = 0;
  size_t position = offset_ == 0 ? kPreambleSize : 0;
  for (uint64_t offset = offset_ + position; position < bytes.size();) {
    RecordFrame frame;
    std::memcpy(&frame.prefix, &bytes_[position], sizeof(RecordPrefix));
    const size_t start = std::exchange(position, position + sizeof(RecordPrefix) + frame.prefix.head_size);
    frame.head = bytes.subspan(start + sizeof(RecordPrefix), frame.prefix.head_size);
    if (frame.prefix.value_size >= kMinReferencedSize) {
      frame.value = (reference++)->lock.get_value()->get_bytes();
      pieces.insert(pieces.end(), {bytes.subspan(piece_start, position - piece_start), frame.value});
      piece_start = position;
    } else {
      frame.value = bytes.subspan(position, frame.prefix.value_size);
      position += frame.value.size();
    }
    const uint64_t checksum = compute_checksum(segment_, version_, offset, frame);
    std::memcpy(&bytes_[start], &checksum, sizeof(checksum));
    offset += frame.get_size();
  }
  if (piece_start < bytes.size()) pieces.push_back(bytes.subspan(piece_start));
  return pieces;
}

uint64_t DiskBatch::count_retained_bytes() const {
  uint64_t byte_count = bytes_.size();
  for (const auto& [position, lock] : references_)
    byte_count += lock.get_value().use_count() == 1 ? lock.get_value()->size() : 0;
  return byte_count;
}

std::optional<uint32_t> read_segment_version(ByteSpan bytes) {
  const ByteSpan signature = as_byte_span(kSegmentSignature);
  if (bytes.size() < kPreambleSize || !std::ranges::equal(bytes.first(signature.size()), signature))
    return std::nullopt;
  return decode_object<uint32_t>(bytes.subspan(signature.size(), sizeof(uint32_t)));
}

bool has_damaged_version(uint64_t segment, ByteSpan bytes, ClusterVersion max_version) {
  const std::optional<uint32_t> named_version = read_segment_version(bytes);
  for (uint32_t version = kFirstClusterVersion; named_version && version <= max_version; ++version) {
    if (version != named_version && find_valid_record(segment, version, bytes, kPreambleSize)) return true;
  }
  return false;
}

bool is_segment_damaged(uint64_t segment, ByteSpan bytes, size_t offset) {
  size_t end = bytes.size();
  while (end > offset && bytes[end - 1] == std::byte{}) --end;
  offset = std::max(offset, kPreambleSize);
  if (offset >= end) return false;
  if (split_record(bytes.first(end).subspan(offset))) return true;
  // The sizes of the record may be damaged. Each later batch starts with a StoredClock.
  for (++offset; offset < end; ++offset) {
    const std::optional<RecordFrame> frame = split_record(bytes.subspan(offset));
    if (frame && frame->value.empty() && !frame->head.empty() && frame->head.size() <= kMaxClockHeadSize &&
        find_valid_record(segment, kFirstClusterVersion, bytes, offset))
      return true;
  }
  return false;
}

ByteSpan verify_segment(uint64_t segment, ByteSpan bytes, size_t max_count) {
  const uint32_t version = read_segment_version(bytes).value_or(0);
  if (version < kFirstClusterVersion || version > kMaxEncodingVersion) return {};
  size_t offset = kPreambleSize;
  for (; max_count > 0; --max_count) {
    const std::optional<RecordFrame> frame = find_valid_record(segment, version, bytes, offset);
    if (!frame) break;
    offset += frame->get_size();
  }
  return bytes.first(offset);
}

uint64_t compact_segment(const SegmentCompaction& compaction, ByteSpan bytes,
                         const std::function<void(ByteSpan)>& write_bytes) {
  if (bytes.empty()) return 0;
  const absl::flat_hash_set<uint64_t> checkpoint_ids(compaction.checkpoint_ids.begin(),
                                                     compaction.checkpoint_ids.end());
  const absl::flat_hash_set<uint64_t> stream_ids(compaction.stream_ids.begin(), compaction.stream_ids.end());
  const auto is_needed = [&](const auto& record) {
    if constexpr (requires { record.checkpoint_id; }) {
      return checkpoint_ids.contains(record.checkpoint_id);
    } else if constexpr (requires { record.stream_id; }) {
      return stream_ids.contains(record.stream_id);
    } else {
      return true;
    }
  };
  const auto version = static_cast<ClusterVersion>(*read_segment_version(bytes));
  if (write_bytes) write_bytes(bytes.first(kPreambleSize));
  uint64_t offset = kPreambleSize;
  const auto write_record = [&](std::optional<RecordFrame> frame) {
    if (!frame) return;
    if (write_bytes) {
      frame->prefix.checksum = compute_checksum(compaction.segment, version, offset, *frame);
      for (const ByteSpan piece : {ByteSpan(std::as_bytes(std::span(&frame->prefix, 1))), frame->head, frame->value})
        write_bytes(piece);
    }
    offset += frame->get_size();
  };
  std::optional<RecordFrame> clock;  // Only the last one before each needed record matters.
  for (bytes = bytes.subspan(kPreambleSize); const std::optional<RecordFrame> frame = split_record(bytes);) {
    bytes = bytes.subspan(frame->get_size());
    const std::optional<DiskRecord> record = decode_object<DiskRecord>(frame->head, version);
    if (record && std::holds_alternative<StoredClock>(*record)) {
      clock = frame;
    } else if (!record || std::visit(is_needed, *record)) {
      write_record(std::exchange(clock, std::nullopt));
      write_record(frame);
    }
  }
  write_record(clock);
  return offset;
}

SegmentDecoder::SegmentDecoder(ByteSpan bytes)
    : remaining_bytes_(bytes.subspan(std::min(bytes.size(), kPreambleSize))),
      version_(static_cast<ClusterVersion>(read_segment_version(bytes).value_or(0))) {}

std::optional<DiskRecord> SegmentDecoder::decode_record() {
  const std::optional<RecordFrame> frame = split_record(remaining_bytes_);
  if (!frame) return std::nullopt;
  remaining_bytes_ = remaining_bytes_.subspan(frame->get_size());
  value_ = frame->value;
  return decode_object<DiskRecord>(frame->head, version_);
}

}  // namespace coblob::protocol
