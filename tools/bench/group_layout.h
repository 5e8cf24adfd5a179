#pragma once

#include <vector>

#include "bench/blob_id.h"
#include "bench/workload.h"

namespace coblob::bench {

// Derives the size, writer node and reader nodes of each blob of a group from the seed, with no memory per blob.
//
// Blobs form rows with one blob per writer node; a lower index is more popular. Within a row, the readers are at
// the same pseudo-random offsets from the writer, so every node reads equally many blobs of each full row.
class GroupLayout {
 public:
  GroupLayout(const Workload& workload, uint32_t group_index);

  const Group& get_group() const { return group_; }
  BlobKey get_key(BlobId blob) const {
    return has_reader_in_key() ? BlobKey(blob, get_reader_node(blob, 0)) : BlobKey(blob);
  }
  // Returns the prefix of the keys that reader_node reads, in a group with subscriptions.
  std::string get_prefix(uint32_t reader_node) const;
  uint64_t get_size(BlobId blob) const;
  // The node that loads the blob and, unless is_written_by_all_nodes, makes all writes to it.
  uint32_t get_writer_node(BlobId blob) const {
    return first_node_ + (get_blob_index(blob) + first_writer_node_) % node_count_;
  }
  bool is_writer_node(uint32_t node) const { return node - first_node_ < node_count_; }
  bool is_written_by_all_nodes() const {
    return !group_.is_per_node && !group_.reader_node_count && !group_.creates_keys;
  }

  uint32_t get_reader_count(BlobId blob) const;
  // reader_index is below get_reader_count(blob).
  uint32_t get_reader_node(BlobId blob, uint32_t reader_index) const;

  BlobId get_blob(uint32_t writer_node, uint64_t row) const;
  // Returns how many blobs of writer_node exist before warm-up. They are in the first rows.
  uint64_t get_initial_row_count(uint32_t writer_node) const;
  // Returns the initial blobs that reader_node reads, in increasing order.
  std::vector<BlobId> list_readable_blobs(uint32_t reader_node) const;

 private:
  bool has_reader_in_key() const { return group_.is_subscribed && group_.reader_node_count; }
  uint32_t get_reader_offset(uint64_t row, uint32_t reader_index) const;

  Group group_;
  uint32_t group_index_;
  uint32_t first_node_;  // Of the writers.
  uint32_t node_count_;  // Of the writers.
  uint32_t total_node_count_;
  uint64_t seed_;
  uint32_t first_writer_node_;
  std::vector<uint32_t> reader_offsets_;  // A permutation of 1 to node_count - 1.
};

}  // namespace coblob::bench
