#pragma once

#include <algorithm>
#include <tuple>

#include "protocol/common/hash_index.h"
#include "protocol/common/incremental_work.h"

namespace coblob::protocol {

// A hash map with a part of the interface of std::map, whose iterators also stay valid until their entries are erased.
// The entries are in the order of their insertion, or of the last move_to_back. Key is std::string or uint64_t.
template <typename Key, typename T>
class LinkedHashMap {
  // An element of a circular list.
  struct Link {
    Link() = default;
    Link(const Link&) = delete;
    Link& operator=(const Link&) = delete;

    void unlink() {
      previous->next = next;
      next->previous = previous;
      previous = next = this;
    }
    void move_before(Link& other) {
      unlink();
      previous = std::exchange(other.previous, this);
      next = std::exchange(previous->next, this);
    }

    Link* previous = this;
    Link* next = this;
  };

 public:
  using value_type = std::pair<const Key, T>;

  struct Node : Link {
    Node(uint32_t hash, Key&& key)
        : hash(hash), entry(std::piecewise_construct, std::forward_as_tuple(std::move(key)), std::tuple()) {}

    Node* next_in_bucket = nullptr;
    uint32_t hash;
    value_type entry;
  };

 private:
  struct NodeIterator {
    Node& operator*() const { return static_cast<Node&>(*link); }
    void operator++() { link = link->next; }
    void operator--() { link = link->previous; }
    bool operator==(const NodeIterator&) const = default;

    Link* link = nullptr;
  };
  static value_type& get_entry(Node& node) { return node.entry; }

 public:
  // An iterator of a const map can change its entry.
  using iterator = EntryIterator<NodeIterator, get_entry>;
  using const_iterator = iterator;

  LinkedHashMap() = default;
  LinkedHashMap(LinkedHashMap&& other) noexcept { *this = std::move(other); }
  LinkedHashMap& operator=(LinkedHashMap&& other) noexcept {
    delete_nodes();
    end_.move_before(other.end_);
    other.end_.unlink();
    index_ = std::move(other.index_);
    return *this;
  }
  ~LinkedHashMap() { delete_nodes(); }

  bool empty() const { return size() == 0; }
  size_t size() const { return index_.get_node_count(); }
  iterator begin() const { return {{end_.next}}; }
  iterator end() const { return {{&end_}}; }

  iterator find(const Key& key) const {
    Node* node = empty() ? nullptr : find_node(key, get_index_hash(key));
    return node != nullptr ? iterator{{node}} : end();
  }
  // The result is that of HashIndex::prefetch_node, so it can belong to another key.
  const T* prefetch_entry(const Key& key, PrefetchStep step) const {
    const Node* node = index_.prefetch_node(get_index_hash(key), step);
    if (node == nullptr) return nullptr;
    if constexpr (requires { key.data(); }) prefetch_address(node->entry.first.data());
    return &node->entry.second;
  }

  std::pair<iterator, bool> try_emplace(Key key) {
    const uint32_t hash = get_index_hash(key);
    if (Node* node = find_node(key, hash)) return {iterator{{node}}, false};
    auto* node = new Node(hash, std::move(key));
    node->move_before(end_);
    index_.insert_node(*node);
    return {iterator{{node}}, true};
  }

  std::unique_ptr<Node> extract(iterator position) {
    std::unique_ptr<Node> node(&*position.base);
    index_.erase_node(*node);
    node->unlink();
    return node;
  }
  void erase(iterator position) { extract(position); }
  void erase(iterator first, iterator last) {
    while (first != last) erase(first++);
  }

  void move_to_back(iterator position) { position.base.link->move_before(end_); }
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
  // Leaves index_ invalid.
  void delete_nodes() {
    for (Link* link = end_.next; link != &end_;) delete static_cast<Node*>(std::exchange(link, link->next));
    end_.previous = end_.next = &end_;
  }

  mutable Link end_;
  HashIndex<Node> index_;
};

}  // namespace coblob::protocol
