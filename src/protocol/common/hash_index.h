#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

#include "base/key_hash.h"
#include "base/prefetch.h"

namespace coblob::protocol {

// The keys of one shard share the high bits of hash_key.
inline uint32_t get_index_hash(std::string_view key) { return static_cast<uint32_t>(hash_key(key)); }
inline uint32_t get_index_hash(uint64_t id) { return static_cast<uint32_t>((id * 0x9e3779b97f4a7c15) >> 32); }

// Finds nodes that it does not own. It uses linear hashing: each change splits or merges at most a few buckets, so no
// event rehashes the table. Node has the members `Node* next_in_bucket` and `uint32_t hash`.
template <typename Node>
class HashIndex {
 public:
  HashIndex() = default;
  HashIndex(HashIndex&& other) noexcept { *this = std::move(other); }
  HashIndex& operator=(HashIndex&& other) noexcept {
    segments_ = std::exchange(other.segments_, {});
    bucket_count_ = std::exchange(other.bucket_count_, 0);
    node_count_ = std::exchange(other.node_count_, 0);
    return *this;
  }

  // Returns the node with hash for which has_key(node) is true, or null.
  Node* find_node(uint32_t hash, const auto& has_key) const {
    Node* node = bucket_count_ != 0 ? get_chain(hash) : nullptr;
    while (node != nullptr && !(node->hash == hash && has_key(*node))) node = node->next_in_bucket;
    return node;
  }

  // It reads only what the previous step has prefetched. kValue returns the first node of the bucket if that has hash,
  // so that the caller can prefetch what it points to. The result is otherwise null.
  const Node* prefetch_node(uint32_t hash, PrefetchStep step) const {
    constexpr size_t kLineSize = 64;
    if (bucket_count_ == 0) return nullptr;
    if (step == PrefetchStep::kBucket) {
      prefetch_address(&get_chain(hash));
      return nullptr;
    }
    const Node* node = get_chain(hash);
    if (step == PrefetchStep::kValue && node != nullptr) {
      if (node->hash == hash) return node;
      node = node->next_in_bucket;
    }
    const auto* bytes = reinterpret_cast<const char*>(node);
    for (size_t offset = 0; bytes != nullptr && offset < sizeof(Node) + kLineSize - 1; offset += kLineSize)
      prefetch_address(bytes + std::min(offset, sizeof(Node) - 1));
    return nullptr;
  }

  void insert_node(Node& node) {
    if (bucket_count_ == 0) {
      segments_.push_back(std::make_unique<Node*[]>(kMinBucketCount));
      bucket_count_ = kMinBucketCount;
    }
    for (++node_count_; 3 * node_count_ > 2 * bucket_count_;) split_bucket();
    link_node(node);
  }

  void erase_node(const Node& node) {
    Node** link = &get_chain(node.hash);
    while (*link != &node) link = &(*link)->next_in_bucket;
    *link = node.next_in_bucket;
    for (--node_count_; bucket_count_ > kRetainedBucketCount && 4 * node_count_ < bucket_count_;) merge_bucket();
  }

  size_t get_node_count() const { return node_count_; }
  size_t get_bucket_count() const { return bucket_count_; }

 private:
  static constexpr size_t kMinBucketCount = 8;
  // A table that fills and empties with each batch of operations keeps its buckets.
  static constexpr size_t kRetainedBucketCount = 2048;

  // Each segment after the first doubles the buckets.
  Node*& get_bucket(size_t index) const {
    const size_t segment = std::bit_width(index / kMinBucketCount);
    return segments_[segment][segment == 0 ? index : index - std::bit_floor(index)];
  }
  Node*& get_chain(uint32_t hash) const {
    const size_t level_size = std::bit_floor(bucket_count_);
    const size_t index = hash & (2 * level_size - 1);
    return get_bucket(index < bucket_count_ ? index : index - level_size);
  }

  void link_node(Node& node) { node.next_in_bucket = std::exchange(get_chain(node.hash), &node); }
  void link_chain(Node* node) {
    while (node != nullptr) link_node(*std::exchange(node, node->next_in_bucket));
  }

  void split_bucket() {
    constexpr size_t kPrefetchDistance = 8;
    if (std::has_single_bit(bucket_count_)) segments_.push_back(std::make_unique_for_overwrite<Node*[]>(bucket_count_));
    const size_t source = bucket_count_ - std::bit_floor(bucket_count_);
    prefetch_address(get_bucket((source + kPrefetchDistance) & (std::bit_floor(bucket_count_) - 1)));
    get_bucket(bucket_count_++) = nullptr;
    link_chain(std::exchange(get_bucket(source), nullptr));
  }
  void merge_bucket() {
    link_chain(get_bucket(--bucket_count_));
    if (std::has_single_bit(bucket_count_)) segments_.pop_back();
  }

  // A bucket is initialized by its split, so a new segment costs no time.
  std::vector<std::unique_ptr<Node*[]>> segments_;
  size_t bucket_count_ = 0;
  size_t node_count_ = 0;
};

// Adapts an iterator over the nodes of a map to their entries, which get_entry(*base) returns.
template <typename Base, auto get_entry>
struct EntryIterator {
  using iterator_category = std::bidirectional_iterator_tag;
  using difference_type = ptrdiff_t;
  using reference = decltype(get_entry(*std::declval<Base>()));
  using value_type = std::remove_cvref_t<reference>;
  using pointer = std::remove_reference_t<reference>*;

  reference operator*() const { return get_entry(*base); }
  pointer operator->() const { return &**this; }
  EntryIterator& operator++() {
    ++base;
    return *this;
  }
  EntryIterator& operator--() {
    --base;
    return *this;
  }
  EntryIterator operator++(int) {
    const EntryIterator previous = *this;
    ++base;
    return previous;
  }
  friend bool operator==(const EntryIterator&, const EntryIterator&) = default;

  Base base{};
};

}  // namespace coblob::protocol
