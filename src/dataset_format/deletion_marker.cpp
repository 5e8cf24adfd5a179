#include "dataset_format/deletion_marker.h"

#include "base/codec.h"
#include "base/key_hash.h"

namespace coblob::dataset {
namespace {

constexpr uint64_t kMarkersPerShard = 61;
constexpr size_t kMaxMarkerSize = 32 * sizeof(uint64_t);

}  // namespace

std::string get_deletion_marker_key(std::string_view head_key, uint32_t shard_count) {
  const uint64_t head_hash = hash_key(head_key);
  const std::string prefix = std::string(kDeletionMarkerPrefix) + std::to_string(head_hash % kMarkersPerShard) + '/';
  for (uint64_t suffix = 0;; ++suffix) {
    std::string key = prefix + std::to_string(suffix);
    if (get_shard_of_hash(hash_key(key), shard_count) == get_shard_of_hash(head_hash, shard_count)) return key;
  }
}

bool marks_head_key(ByteSpan marker, std::string_view head_key) {
  const std::string hash = encode_object(hash_key(head_key));
  const ByteSpan bytes = as_byte_span(hash);
  return marker.empty() || std::search(marker.begin(), marker.end(), bytes.begin(), bytes.end()) != marker.end();
}

std::string add_head_key(ByteSpan marker, std::string_view head_key) {
  if (marker.size() >= kMaxMarkerSize) return {};
  std::string value = encode_object(hash_key(head_key));
  for (const std::byte byte : marker) value.push_back(static_cast<char>(byte));
  return value;
}

}  // namespace coblob::dataset
