#pragma once

#include <absl/container/btree_map.h>

#include "protocol/common/hash_index.h"
#include "protocol/replication/shared_key.h"

namespace coblob::protocol {

// A map that iterates in key order and finds a key by its hash. Only insertions, erasures and iteration use the B-tree,
// whose search misses the CPU cache at each level.
template <typename T>
class SortedHashMap {
 public:
  using value_type = std::pair<const SharedKey, T>;

 private:
  struct Node {
    Node* next_in_bucket = nullptr;
    uint32_t hash = 0;
    value_type entry;
  };
  using Tree = absl::btree_map<SharedKey, std::unique_ptr<Node>, SharedKey::Compare>;
  static value_type& get_entry(const typename Tree::value_type& item) { return item.second->entry; }

 public:
  using iterator = EntryIterator<typename Tree::const_iterator, get_entry>;

  size_t size() const { return tree_.size(); }
  iterator begin() const { return {tree_.begin()}; }
  iterator end() const { return {tree_.end()}; }
  iterator lower_bound(std::string_view key) const { return {tree_.lower_bound(key)}; }
  iterator upper_bound(std::string_view key) const { return {tree_.upper_bound(key)}; }

  // Returns null if key is absent. An entry keeps its address until it is erased.
  const value_type* find_entry(std::string_view key) const {
    const Node* node = find_node(key, get_index_hash(key));
    return node != nullptr ? &node->entry : nullptr;
  }
  // The result is that of HashIndex::prefetch_node, so it can belong to another key.
  const T* prefetch_entry(std::string_view key, PrefetchStep step) const {
    const Node* node = index_.prefetch_node(get_index_hash(key), step);
    if (node == nullptr) return nullptr;
    node->entry.first.prefetch_text();
    return &node->entry.second;
  }

  // A new entry shares equal_key, unless that is null.
  value_type* find_or_insert_entry(std::string_view key, const SharedKey* equal_key = nullptr) {
    const uint32_t hash = get_index_hash(key);
    if (Node* node = find_node(key, hash)) return &node->entry;
    auto* node = new Node{nullptr, hash, {equal_key != nullptr ? *equal_key : SharedKey(key), T()}};
    // A backfill and a load insert in key order, which the hint makes cheap.
    tree_.emplace_hint(tree_.end(), node->entry.first, node);
    index_.insert_node(*node);
    return &node->entry;
  }
  void erase_entry(const value_type* entry) {
    const auto position = tree_.find(entry->first.get_text());
    index_.erase_node(*position->second);
    tree_.erase(position);
  }
  // Empties the map, and returns an ordered container that owns the entries.
  Tree release_entries() {
    index_ = {};
    return std::exchange(tree_, {});
  }

 private:
  Node* find_node(std::string_view key, uint32_t hash) const {
    return index_.find_node(hash, [key](const Node& node) { return node.entry.first.get_text() == key; });
  }

  Tree tree_;
  HashIndex<Node> index_;
};

}  // namespace coblob::protocol
