#pragma once

#include <cmath>
#include <initializer_list>
#include <random>
#include <vector>

#include "base/types.h"

namespace coblob::simulator {

// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Returns a number in [0, count).
  uint32_t draw_index(size_t count) { return static_cast<uint32_t>(engine_() % count); }
  // Both bounds are inclusive.
  uint32_t draw_integer(uint32_t minimum, uint32_t maximum) { return minimum + draw_index(maximum - minimum + 1); }
  // Returns a number in [0, 1).
  double draw_fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  // Returns true with the given probability.
  bool draw_bool(double probability) { return probability > 0 && draw_fraction() < probability; }
  // Returns the time until the next event of a Poisson process, and at most a day.
  Duration draw_arrival_interval(double events_per_second) {
    constexpr double kMaxSeconds = 86'400;
    const double seconds = events_per_second > 0 ? -std::log1p(-draw_fraction()) / events_per_second : kMaxSeconds;
    return Duration(static_cast<int64_t>(std::min(seconds, kMaxSeconds) * 1e9));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(engine_() % static_cast<uint64_t>((maximum - minimum).count() + 1));
  }
  // Returns a duration up to maximum, spread over about two orders of magnitude.
  Duration draw_skewed_duration(Duration maximum) { return draw_duration({}, maximum / (1 << draw_index(7))); }

  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_index(elements.size())];
  }
  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements[draw_index(elements.size())];
  }
  template <typename T>
  void shuffle_elements(std::vector<T>& elements) {
    for (size_t count = elements.size(); count > 1; --count)
      std::swap(elements[count - 1], elements[draw_index(count)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace coblob::simulator
