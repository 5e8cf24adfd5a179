#include "simulator/simulated_disk_log.h"

#include "base/codec.h"

namespace coblob::simulator {

void SimulatedDiskLog::start_write(protocol::DiskBatch& batch) {
  std::string& bytes = segments_[batch.get_segment()];
  bytes.resize(batch.get_offset());
  for (const ByteSpan piece : batch.seal_records())
    bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size());
  unsynced_write_ = {batch.get_segment(), batch.get_offset()};
}

void SimulatedDiskLog::finish_write(const std::vector<uint64_t>& obsolete_segments) {
  if (std::exchange(unsynced_write_, std::nullopt)->offset == 0) deleted_segments_.clear();
  for (const uint64_t segment : obsolete_segments) deleted_segments_.insert(segments_.extract(segment));
}

void SimulatedDiskLog::fail_write(Random& random) {
  if (!unsynced_write_) return;
  const auto [segment, offset] = *std::exchange(unsynced_write_, std::nullopt);
  if (offset == 0 && random.draw_bool(0.3)) return void(segments_.erase(segment));
  std::string& bytes = segments_.at(segment);
  const auto draw_position = [&bytes, &random, offset = offset] {
    return offset + random.draw_index(bytes.size() - offset + 1);
  };
  if (random.draw_bool(0.7)) bytes.resize(draw_position());
  if (random.draw_bool(0.7)) return;
  const size_t hole_start = draw_position();
  const size_t hole_size = std::min<size_t>(random.draw_integer(1, 64), bytes.size() - hole_start);
  bytes.replace(hole_start, hole_size, hole_size, '\0');
}

void SimulatedDiskLog::lose_power(Random& random) {
  fail_write(random);
  for (auto& [segment, bytes] : std::exchange(deleted_segments_, {})) {
    if (random.draw_bool(0.5)) segments_[segment] = std::move(bytes);
  }
}

std::optional<uint64_t> SimulatedDiskLog::compact_segment(const protocol::SegmentCompaction& compaction) {
  const auto found = segments_.find(compaction.segment);
  if (found == segments_.end()) return std::nullopt;
  std::string bytes;
  protocol::compact_segment(
      compaction, protocol::verify_segment(compaction.segment, as_byte_span(found->second)),
      [&bytes](ByteSpan piece) { bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size()); });
  if (bytes.size() < found->second.size() && bytes.size() > count_free_bytes().value_or(UINT64_MAX))
    return std::nullopt;
  found->second = std::move(bytes);
  return found->second.size();
}

std::map<ShardId, uint64_t> SimulatedDiskLog::load_commit_indexes(const std::string& node_name) const {
  SimulatedDiskLog log = *this;
  protocol::SavedState state;
  protocol::load_disk_log(log, node_name, state, kMaxEncodingVersion);
  std::map<ShardId, uint64_t> indexes;
  for (const protocol::LoadedCheckpoint& checkpoint : state.disk_log.checkpoints)
    indexes[checkpoint.shard] = checkpoint.commit_index;
  return indexes;
}

void SimulatedDiskLog::limit_free_bytes(std::optional<uint64_t> free_bytes) {
  capacity_ = free_bytes ? std::optional(count_bytes() + *free_bytes) : std::nullopt;
}

std::optional<uint64_t> SimulatedDiskLog::count_free_bytes() const {
  return capacity_ ? std::optional(*capacity_ - std::min(*capacity_, count_bytes())) : std::nullopt;
}

uint64_t SimulatedDiskLog::count_bytes_without_headers() const {
  uint64_t byte_count = 0;
  for (const auto& [segment, bytes] : segments_)
    byte_count += bytes.size() - protocol::verify_segment(segment, as_byte_span(bytes), 1).size();
  return byte_count;
}

uint64_t SimulatedDiskLog::count_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [segment, bytes] : segments_) byte_count += bytes.size();
  return byte_count;
}

std::map<uint64_t, uint64_t> SimulatedDiskLog::list_segments() {
  unsynced_write_.reset();
  deleted_segments_.clear();
  std::map<uint64_t, uint64_t> sizes;
  for (const auto& [segment, bytes] : segments_) sizes[segment] = bytes.size();
  return sizes;
}

void SimulatedDiskLog::visit_header(uint64_t segment, const Visitor& visitor) {
  visitor(segment, as_byte_span(segments_.at(segment)));
}

void SimulatedDiskLog::visit_segments(const std::vector<uint64_t>& segments, const Visitor& visitor) {
  for (const uint64_t segment : segments)
    visitor(segment, protocol::verify_segment(segment, as_byte_span(segments_.at(segment))));
}

Value SimulatedDiskLog::copy_value(ByteSpan bytes) {
  const MutableValue value = HeapAllocator().allocate_value(bytes.size());
  std::ranges::copy(bytes, value->data());
  return value;
}

}  // namespace coblob::simulator
