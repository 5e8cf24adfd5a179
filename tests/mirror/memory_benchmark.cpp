#include <benchmark/benchmark.h>

#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

// Replaces random values of 512 B to 64 MiB by values of new sizes, while their total stays just below the argument.
// 100,000 replacements are an hour at 160 MB/s.
void measure_memory_after_churn(benchmark::State& state) {
  const uint64_t max_stored_bytes = state.range(0) * kMiB;
  MirrorWriter writer({.memory_bytes = 2 * max_stored_bytes});
  std::mt19937_64 random(1);
  std::vector<Value> values;
  uint64_t stored_bytes = 0;
  double allocated_bytes = 0;
  Time now;
  for ([[maybe_unused]] auto iteration : state) {
    const size_t size = draw_log_uniform(random, 512, 64 * kMiB);
    for (stored_bytes += size; stored_bytes > max_stored_bytes; values.pop_back()) {
      std::swap(values[random() % values.size()], values.back());
      stored_bytes -= values.back()->size();
    }
    values.push_back(writer.allocate_value(size));
    allocated_bytes += size;
    now += std::chrono::milliseconds(36);
    for (int step = 0; step < 72 && writer.run_maintenance(now);) ++step;  // A step takes 0.5 ms.
  }
  uint64_t committed_bytes = 0;
  while (committed_bytes != writer.get_committed_bytes()) {
    committed_bytes = writer.get_committed_bytes();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  state.counters["committed_per_stored_byte"] = static_cast<double>(committed_bytes) / stored_bytes;
  state.counters["moved_per_allocated_byte"] = writer.collect_statistics().moved_bytes / allocated_bytes;
}
BENCHMARK(measure_memory_after_churn)->ArgName("MiB")->Arg(1024)->Arg(4096)->Arg(11'264)->Iterations(100'000);

}  // namespace
}  // namespace coblob::mirror
