// The bytes of benchmark values.
//
// Word 0 is the tag: a 40-bit write ID above a 24-bit hash of the blob, the size and that ID. Every other word is a
// function of the blob, the tag and its own offset, so any part of a value can be verified without the rest.
#pragma once

#include <algorithm>
#include <cstring>

#include "base/types.h"
#include "bench/blob_id.h"
#include "bench/random.h"

namespace coblob::bench {

inline constexpr size_t kWordSize = sizeof(uint64_t);

// Returns the word at offset, padded with zeros beyond the end of bytes.
inline uint64_t load_word(ByteSpan bytes, size_t offset) {
  uint64_t word = 0;
  if (offset + kWordSize <= bytes.size()) [[likely]] {
    std::memcpy(&word, bytes.data() + offset, kWordSize);
  } else {
    std::copy(bytes.begin() + offset, bytes.end(), reinterpret_cast<std::byte*>(&word));
  }
  return word;
}

class ValuePattern {
 public:
  ValuePattern(BlobId blob, size_t size, uint64_t write_id)
      : base_(hash_pair(hash_pair(blob, size), write_id << kHashBits)),
        tag_(write_id << kHashBits | base_ >> (64 - kHashBits)) {}

  // Returns the pattern that a value claims to have. A value shorter than a word holds no complete write ID: only the
  // comparison of its tag with the writer's verifies it.
  static ValuePattern from_tag(BlobId blob, size_t size, uint64_t tag) { return {blob, size, tag >> kHashBits}; }

  void fill_bytes(std::span<std::byte> bytes) const {
    size_t offset = 0;
    for (; offset + kWordSize <= bytes.size(); offset += kWordSize) {
      const uint64_t word = get_word(offset);
      std::memcpy(bytes.data() + offset, &word, kWordSize);
    }
    const uint64_t last_word = get_word(offset);
    std::copy_n(reinterpret_cast<const std::byte*>(&last_word), bytes.size() - offset, bytes.begin() + offset);
  }

  // Checks the first word, the last word and one that random_bits selects.
  bool matches_sample(ByteSpan bytes, uint64_t random_bits) const {
    return bytes.size() < kWordSize || (matches_word(bytes, 0) && matches_word(bytes, bytes.size() - 1) &&
                                        matches_word(bytes, random_bits % bytes.size()));
  }

  bool matches_all(ByteSpan bytes) const {
    if (bytes.size() < kWordSize) return true;
    for (size_t offset = 0; offset < bytes.size(); offset += kWordSize) {
      if (!matches_word(bytes, offset)) return false;
    }
    return true;
  }

 private:
  static constexpr int kHashBits = 24;

  uint64_t get_word(size_t offset) const { return offset == 0 ? tag_ : base_ + offset * kGoldenRatio; }

  bool matches_word(ByteSpan bytes, size_t byte_offset) const {
    const size_t offset = byte_offset / kWordSize * kWordSize;
    const size_t padding_size = kWordSize - std::min(kWordSize, bytes.size() - offset);
    return (load_word(bytes, offset) ^ get_word(offset)) << (8 * padding_size) == 0;
  }

  uint64_t base_;
  uint64_t tag_;
};

}  // namespace coblob::bench
