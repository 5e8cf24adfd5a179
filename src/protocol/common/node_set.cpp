#include "protocol/common/node_set.h"

#include <limits>

#include "base/codec.h"

namespace coblob::protocol {
namespace {

constexpr uint32_t kWordBits = 64;
// Limits the allocation for a word count that the decoder has not verified.
constexpr uint32_t kMaxReservedWordCount = 64;

uint64_t get_mask(NodeId node) { return uint64_t{1} << (node % kWordBits); }

}  // namespace

NodeSet::NodeSet(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) insert(node);
}

size_t NodeSet::size() const {
  size_t count = 0;
  for (const Word& word : words_) count += std::popcount(word.bits);
  return count;
}

bool NodeSet::contains(NodeId node) const { return (get_bits(node / kWordBits) & get_mask(node)) != 0; }

bool NodeSet::contains_all(const NodeSet& other) const {
  const Word* word = words_.begin();
  return std::ranges::all_of(other.words_, [&](const Word& other_word) {
    while (word != words_.end() && word->index < other_word.index) ++word;
    return word != words_.end() && word->index == other_word.index && (other_word.bits & ~word->bits) == 0;
  });
}

std::vector<NodeId> NodeSet::to_vector() const {
  std::vector<NodeId> nodes;
  nodes.reserve(size());
  for (const Word& word : words_) {
    for (uint64_t bits = word.bits; bits != 0; bits &= bits - 1) {
      nodes.push_back(NodeId{word.index * kWordBits + std::countr_zero(bits)});
    }
  }
  return nodes;
}

void NodeSet::insert(NodeId node) { set_bits(find_position(node / kWordBits), {node / kWordBits, get_mask(node)}); }

void NodeSet::erase(NodeId node) {
  if (!contains(node)) return;
  words_[find_position(node / kWordBits)].bits &= ~get_mask(node);
  erase_empty_words();
}

NodeSet& NodeSet::operator|=(const NodeSet& other) {
  if (empty()) return *this = other;
  size_t position = 0;
  for (const Word& word : other.words_) {
    while (position < words_.size() && words_[position].index < word.index) ++position;
    set_bits(position, word);
  }
  return *this;
}

NodeSet& NodeSet::operator&=(const NodeSet& other) {
  intersect_words(other, 0);
  return *this;
}

NodeSet& NodeSet::operator-=(const NodeSet& other) {
  if (!other.empty()) intersect_words(other, ~uint64_t{0});
  return *this;
}

void NodeSet::encode(Encoder& encoder) const {
  encoder.write(static_cast<uint32_t>(words_.size()));
  for (const Word& word : words_) encoder.write(word);
}

void NodeSet::decode(Decoder& decoder) {
  auto count = decoder.read<uint32_t>();
  words_.reserve(std::min(count, kMaxReservedWordCount));
  for (; count > 0 && !decoder.has_failed(); --count) {
    const auto word = decoder.read<Word>();
    decoder.require(word.bits != 0 && word.index <= std::numeric_limits<uint32_t>::max() / kWordBits &&
                    (words_.empty() || words_.back().index < word.index));
    words_.push_back(word);
  }
}

size_t NodeSet::find_position(uint32_t index) const {
  return std::ranges::lower_bound(words_, index, {}, &Word::index) - words_.begin();
}

uint64_t NodeSet::get_bits(uint32_t index) const {
  const size_t position = find_position(index);
  return position < words_.size() && words_[position].index == index ? words_[position].bits : 0;
}

void NodeSet::set_bits(size_t position, Word word) {
  if (position < words_.size() && words_[position].index == word.index) {
    words_[position].bits |= word.bits;
  } else {
    words_.insert(words_.begin() + position, word);
  }
}

void NodeSet::intersect_words(const NodeSet& other, uint64_t inversion_mask) {
  const Word* other_word = other.words_.begin();
  const Word* const other_end = other.words_.end();
  for (Word& word : words_) {
    while (other_word != other_end && other_word->index < word.index) ++other_word;
    word.bits &= (other_word != other_end && other_word->index == word.index ? other_word->bits : 0) ^ inversion_mask;
  }
  erase_empty_words();
}

void NodeSet::erase_empty_words() {
  words_.erase(std::remove_if(words_.begin(), words_.end(), [](const Word& word) { return word.bits == 0; }),
               words_.end());
}

}  // namespace coblob::protocol
