#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>

#include "protocol/common/hash_index.h"
#include "protocol/common/incremental_work.h"

namespace coblob::protocol {

// A hash map with a part of the interface of std::map, whose iterators also stay valid until their entries are erased.
// The entries are in the order of their insertion, or of the last move_to_back. Key is std::string or uint64_t.
template <typename Key, typename T>
class LinkedHashMap {
 public:
  using value_type = std::pair<const Key, T>;

  struct Node : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    Node(uint32_t hash, Key&& key)
        : hash(hash), entry(std::piecewise_construct, std::forward_as_tuple(std::move(key)), std::tuple()) {}

    Node* next_in_bucket = nullptr;
    uint32_t hash;
    value_type entry;
  };

 private:
  using List = boost::intrusive::list<Node>;
  static value_type& get_entry(Node& node) { return node.entry; }

 public:
  // An iterator of a const map can change its entry.
  using iterator = EntryIterator<typename List::iterator, get_entry>;
  using const_iterator = iterator;

  LinkedHashMap() = default;
  LinkedHashMap(LinkedHashMap&&) noexcept = default;
  LinkedHashMap& operator=(LinkedHashMap&& other) noexcept {
    nodes_.clear_and_dispose(std::default_delete<Node>());
    nodes_.swap(other.nodes_);
    index_ = std::move(other.index_);
    return *this;
  }
  ~LinkedHashMap() { nodes_.clear_and_dispose(std::default_delete<Node>()); }

  bool empty() const { return nodes_.empty(); }
  size_t size() const { return nodes_.size(); }
  iterator begin() const { return {nodes_.begin()}; }
  iterator end() const { return {nodes_.end()}; }

  iterator find(const Key& key) const {
    Node* node = empty() ? nullptr : find_node(key, get_index_hash(key));
    return {node != nullptr ? nodes_.iterator_to(*node) : nodes_.end()};
  }

  void prefetch_entry(const Key& key, PrefetchStep step) const { index_.prefetch_node(get_index_hash(key), step); }

  std::pair<iterator, bool> try_emplace(Key key) {
    const uint32_t hash = get_index_hash(key);
    if (Node* node = find_node(key, hash)) return {{nodes_.iterator_to(*node)}, false};
    const auto position = nodes_.insert(nodes_.end(), *new Node(hash, std::move(key)));
    index_.insert_node(*position);
    return {{position}, true};
  }

  std::unique_ptr<Node> extract(iterator position) {
    std::unique_ptr<Node> node(&*position.base);
    index_.erase_node(*node);
    nodes_.erase(position.base);
    return node;
  }
  void erase(iterator position) { extract(position); }
  void erase(iterator first, iterator last) {
    while (first != last) erase(first++);
  }

  void move_to_back(iterator position) { nodes_.splice(nodes_.end(), nodes_, position.base); }
  // Calls visit(iterator), which may erase entries, for those that have waited longest for it. A large map takes
  // several calls.
  void visit_next_entries(const auto& visit) {
    for (size_t count = std::min(size(), kMaxEntriesPerEvent); count > 0 && !empty(); --count) {
      const iterator position = begin();
      move_to_back(position);
      visit(position);
    }
  }

 private:
  Node* find_node(const Key& key, uint32_t hash) const {
    return index_.find_node(hash, [&key](const Node& node) { return node.entry.first == key; });
  }

  mutable List nodes_;
  HashIndex<Node> index_;
};

}  // namespace coblob::protocol
