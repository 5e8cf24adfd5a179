#include "bench/group_layout.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/random.h"

namespace coblob::bench {

GroupLayout::GroupLayout(const Workload& workload, uint32_t group_index)
    : group_(workload.groups[group_index]),
      group_index_(group_index),
      first_node_(group_.is_on_cache_nodes ? workload.storage_node_count : 0),
      node_count_(workload.get_writer_count(group_)),
      total_node_count_(workload.node_count),
      seed_(hash_pair(workload.seed, group_index)),
      first_writer_node_(seed_ % node_count_),
      reader_offsets_(node_count_ - 1) {
  std::iota(reader_offsets_.begin(), reader_offsets_.end(), 1);
  std::ranges::sort(reader_offsets_, {}, [this](uint32_t offset) { return hash_pair(seed_ + 1, offset); });
}

std::string GroupLayout::get_prefix(uint32_t reader_node) const {
  const BlobId blob = make_blob_id(group_index_, 0);
  return std::string((has_reader_in_key() ? BlobKey(blob, reader_node) : BlobKey(blob)).get_prefix());
}

uint64_t GroupLayout::get_size(BlobId blob) const {
  // Log-uniform in size + 1, so that min_size may be 0.
  const auto low = static_cast<double>(group_.min_size + 1);
  const auto high = static_cast<double>(group_.max_size + 1);
  return std::llround(low * std::pow(high / low, to_unit_interval(hash_pair(seed_ + 2, blob)))) - 1;
}

uint32_t GroupLayout::get_reader_offset(uint64_t row, uint32_t reader_index) const {
  return reader_offsets_[(hash_pair(seed_, row) / 2 + reader_index) % reader_offsets_.size()];
}

// A cache-only node reads the blobs of the storage node whose index it has modulo their count.
uint32_t GroupLayout::get_reader_count(BlobId blob) const {
  if (!group_.reader_node_count) return total_node_count_;
  const bool has_cache_readers = get_blob_index(blob) / node_count_ < group_.cache_node_blob_count;
  return *group_.reader_node_count +
         (has_cache_readers ? (total_node_count_ - 1 - get_writer_node(blob)) / node_count_ : 0);
}

uint32_t GroupLayout::get_reader_node(BlobId blob, uint32_t reader_index) const {
  const uint32_t writer_node = get_writer_node(blob);
  if (!group_.reader_node_count) return (writer_node + reader_index) % total_node_count_;
  if (reader_index >= *group_.reader_node_count)
    return writer_node + (reader_index - *group_.reader_node_count + 1) * node_count_;
  return first_node_ +
         (writer_node - first_node_ + get_reader_offset(get_blob_index(blob) / node_count_, reader_index)) %
             node_count_;
}

BlobId GroupLayout::get_blob(uint32_t writer_node, uint64_t row) const {
  return make_blob_id(group_index_,
                      row * node_count_ + (writer_node - first_node_ + node_count_ - first_writer_node_) % node_count_);
}

uint64_t GroupLayout::get_initial_row_count(uint32_t writer_node) const {
  if (!is_writer_node(writer_node)) return 0;
  return (group_.blob_count + node_count_ - 1 - get_blob_index(get_blob(writer_node, 0))) / node_count_;
}

std::vector<BlobId> GroupLayout::list_readable_blobs(uint32_t reader_node) const {
  std::vector<BlobId> blobs;
  if (!group_.reader_node_count) {
    blobs.resize(group_.blob_count);
    std::iota(blobs.begin(), blobs.end(), make_blob_id(group_index_, 0));
    return blobs;
  }
  if (!is_writer_node(reader_node)) {
    for (uint64_t row = 0; row < group_.cache_node_blob_count; ++row)
      blobs.push_back(get_blob(reader_node % node_count_, row));
    return blobs;
  }
  for (uint64_t row = 0; row * node_count_ < group_.blob_count; ++row) {
    for (uint32_t reader_index = 0; reader_index < *group_.reader_node_count; ++reader_index) {
      const BlobId blob = get_blob(
          first_node_ + (reader_node - first_node_ + node_count_ - get_reader_offset(row, reader_index)) % node_count_,
          row);
      if (get_blob_index(blob) < group_.blob_count) blobs.push_back(blob);
    }
  }
  std::ranges::sort(blobs);
  return blobs;
}

}  // namespace coblob::bench
