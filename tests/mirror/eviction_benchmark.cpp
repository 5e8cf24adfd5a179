// The miss ratio of the mirror, beside S3-FIFO on the same requests, for a data set many times the cache.
#include <benchmark/benchmark.h>

#include <deque>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

constexpr uint32_t kKeyCount = 100'000;
constexpr uint32_t kRequestCount = 4'000'000;
constexpr uint32_t kMetadataBytes = 460;

class S3FifoCache {
 public:
  S3FifoCache(const std::vector<size_t>& sizes, uint64_t budget)
      : sizes_(sizes), budget_(budget), items_(sizes.size()) {}

  // Returns true on a hit.
  bool read_key(uint32_t key) {
    Item& item = items_[key];
    if (item.is_cached) {
      item.frequency = std::min(item.frequency + 1, 3);
      return true;
    }
    const bool is_ghost = item.ghost_number != 0 && ghost_count_ - item.ghost_number < main_.keys.size();
    item = {.is_cached = true};
    push_key(is_ghost ? main_ : small_, key);
    while (small_.bytes + main_.bytes > budget_) examine_oldest_key(small_.bytes >= budget_ / 10 ? small_ : main_);
    return false;
  }

 private:
  struct Item {
    bool is_cached = false;
    int frequency = 0;
    uint64_t ghost_number = 0;
  };
  struct Queue {
    std::deque<uint32_t> keys;
    uint64_t bytes = 0;
  };

  void push_key(Queue& queue, uint32_t key) {
    queue.keys.push_back(key);
    queue.bytes += sizes_[key] + kMetadataBytes;
  }

  void examine_oldest_key(Queue& queue) {
    const uint32_t key = queue.keys.front();
    queue.keys.pop_front();
    queue.bytes -= sizes_[key] + kMetadataBytes;
    Item& item = items_[key];
    if (item.frequency > 0) {
      item.frequency = &queue == &small_ ? 0 : item.frequency - 1;
      push_key(main_, key);
    } else {
      item = {.ghost_number = &queue == &small_ ? ++ghost_count_ : 0};
    }
  }

  const std::vector<size_t>& sizes_;
  uint64_t budget_;
  std::vector<Item> items_;
  Queue small_;
  Queue main_;
  uint64_t ghost_count_ = 0;
};

enum Pattern : uint8_t {
  kStatic,
  kScan,     // Every fourth request belongs to a sequential scan.
  kShift,    // The popularity order changes completely eight times.
  kSliding,  // The newest key is the most popular, and every 50th request makes a new one.
};

uint32_t get_requested_key(Pattern pattern, uint32_t request, uint32_t rank) {
  if (pattern == kScan && request % 4 == 0) return request / 4 % kKeyCount;
  if (pattern == kShift) return (rank + request / (kRequestCount / 8) * 37'000) % kKeyCount;
  if (pattern == kSliding) return (kKeyCount + request / 50 - rank) % kKeyCount;
  return rank;
}

void measure_miss_ratio(benchmark::State& state, Pattern pattern) {
  std::mt19937_64 random(1);
  std::vector<size_t> sizes;
  std::vector<double> weights;
  for (uint32_t key = 0; key < kKeyCount; ++key) {
    sizes.push_back(round_up(draw_log_uniform(random, 512, state.range(0)), kCacheLineSize));
    weights.push_back(std::pow(key + 1, -0.99));
  }
  const uint64_t budget = std::reduce(sizes.begin(), sizes.end()) / state.range(1);
  std::discrete_distribution<uint32_t> ranks(weights.begin(), weights.end());
  TestMirror mirror({.memory_bytes = 64 * kMiB + 2 * budget, .cache_bytes = budget});
  S3FifoCache reference(sizes, budget);
  double miss_count = 0;
  double reference_miss_count = 0;
  for (uint32_t request = 0; state.KeepRunning(); ++request) {
    const uint32_t key = get_requested_key(pattern, request, ranks(random));
    if (!reference.read_key(key)) ++reference_miss_count;
    if (mirror.worker.look_up(make_key(key)) == LookupResult::kFound) continue;
    ++miss_count;
    mirror.store_uninitialized(make_key(key), sizes[key]);
    mirror.writer.run_maintenance(Time(std::chrono::microseconds(10 * request)));
  }
  state.counters["miss_percent"] = 100 * miss_count / kRequestCount;
  state.counters["s3_fifo_miss_percent"] = 100 * reference_miss_count / kRequestCount;
}

void add_arguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"max_bytes", "data_per_cache"})->Args({512, 10})->Args({64 * kKiB, 10})->Args({64 * kKiB, 50});
  benchmark->Iterations(kRequestCount);
}
BENCHMARK_CAPTURE(measure_miss_ratio, static, kStatic)->Apply(add_arguments);
BENCHMARK_CAPTURE(measure_miss_ratio, scan, kScan)->Apply(add_arguments);
BENCHMARK_CAPTURE(measure_miss_ratio, shift, kShift)->Apply(add_arguments);
BENCHMARK_CAPTURE(measure_miss_ratio, sliding, kSliding)->Apply(add_arguments);

}  // namespace
}  // namespace coblob::mirror
