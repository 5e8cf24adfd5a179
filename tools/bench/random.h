// Deterministic hashing and random numbers that are equal on all machines and have 8 bytes of state.
#pragma once

#include <cstdint>
#include <limits>

namespace coblob::bench {

inline constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// The output function of SplitMix64, a bijection.
constexpr uint64_t mix_bits(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

constexpr uint64_t hash_pair(uint64_t first, uint64_t second) {
  return mix_bits(mix_bits(first + kGoldenRatio) + second);
}

// Maps uniform bits to [0, 1).
constexpr double to_unit_interval(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// SplitMix64, as a UniformRandomBitGenerator.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return mix_bits(state_ += kGoldenRatio); }

 private:
  uint64_t state_;
};

}  // namespace coblob::bench
