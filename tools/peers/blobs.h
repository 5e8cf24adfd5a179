// Keys and values. A value starts with a 64-bit tag, which readers check.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

#include "bench/random.h"

namespace coblob::peers {

class Key {
 public:
  explicit Key(uint32_t index) : index_(index) { fmt::format_to(text_.data(), "blobs/{:010}", index); }
  uint32_t get_index() const { return index_; }
  std::string_view get_text() const { return {text_.data(), text_.size()}; }

 private:
  uint32_t index_;
  std::array<char, 16> text_{};
};

inline void set_tag(std::string& value, uint64_t tag) { std::memcpy(value.data(), &tag, sizeof tag); }

inline uint64_t get_tag(std::string_view value) {
  uint64_t tag = 0;
  std::memcpy(&tag, value.data(), sizeof tag);
  return tag;
}

inline void check_tag(uint64_t tag, uint64_t expected_tag) {
  if (tag != expected_tag)
    throw std::runtime_error(fmt::format("a read returned tag {}, expected {}", tag, expected_tag));
}

inline std::string make_value(size_t size, uint64_t tag) {
  std::string value(size, '\0');
  std::ranges::generate(value, bench::Random(tag));
  set_tag(value, tag);
  return value;
}

inline constexpr double kZipfExponent = 0.99;

// Draws draw_count keys out of key_count. Popularity is independent of key order; an exponent of 0 is uniform.
inline std::vector<Key> draw_keys(uint32_t key_count, size_t draw_count, double exponent, uint64_t seed) {
  bench::Random random(seed);
  std::vector<double> weights(key_count);
  for (uint32_t rank = 0; rank < key_count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  std::ranges::shuffle(weights, random);
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  std::vector<Key> keys;
  keys.reserve(draw_count);
  while (keys.size() < draw_count) keys.emplace_back(distribution(random));
  return keys;
}

}  // namespace coblob::peers
