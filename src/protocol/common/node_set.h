#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/types.h"

namespace coblob {
class Encoder;
class Decoder;
}  // namespace coblob

namespace coblob::protocol {

// A sparse bitmap of incarnations: 12 encoded bytes for each run of 64 IDs that has a member.
class NodeSet {
 public:
  NodeSet() = default;
  explicit NodeSet(const std::vector<NodeId>& nodes);

  bool empty() const { return words_.empty(); }
  size_t size() const;
  bool contains(NodeId node) const;
  bool contains_all(const NodeSet& other) const;
  // Returns the members in ascending order.
  std::vector<NodeId> to_vector() const;

  void insert(NodeId node);
  void erase(NodeId node);

  NodeSet& operator|=(const NodeSet& other);
  NodeSet& operator&=(const NodeSet& other);
  NodeSet& operator-=(const NodeSet& other);
  friend NodeSet operator|(NodeSet left, const NodeSet& right) { return std::move(left |= right); }
  friend NodeSet operator&(NodeSet left, const NodeSet& right) { return std::move(left &= right); }
  friend NodeSet operator-(NodeSet left, const NodeSet& right) { return std::move(left -= right); }

  void encode(Encoder& encoder) const;
  void decode(Decoder& decoder);

 private:
  struct Word {
    uint32_t index;
    uint64_t bits;
  };

  size_t find_position(uint32_t index) const;
  uint64_t get_bits(uint32_t index) const;
  void set_bits(size_t position, Word word);
  void intersect_words(const NodeSet& other, uint64_t inversion_mask);
  void erase_empty_words();

  absl::InlinedVector<Word, 1> words_;  // Sorted by index; no word is zero.
};

}  // namespace coblob::protocol
