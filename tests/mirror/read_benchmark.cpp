// Warm reads. `coblob bench` measures cold ones.
#include <benchmark/benchmark.h>

#include <random>
#include <thread>

#include "test_mirror.h"

namespace coblob::mirror {
namespace {

constexpr MirrorConfig kConfig{.memory_bytes = 2048 * kMiB, .cache_bytes = 1536 * kMiB};

// Returns the first value byte, which is 0.
size_t read_first_byte(MirrorReader& reader, HashedKey key) {
  PinnedValue value;
  while (reader.find_value(key, {}, value) != LookupResult::kFound) {
  }
  const auto first_byte = static_cast<size_t>(value.data[0]);
  release_pin(value.pin);
  return first_byte;
}

// Returns the keys in random order.
std::vector<std::string> store_values(TestMirror& mirror, size_t key_count, size_t value_size) {
  const std::string text(value_size, '\0');
  std::vector<std::string> keys;
  for (size_t index = 0; index < key_count; ++index) mirror.store_text(keys.emplace_back(make_key(index)), text);
  while (mirror.writer.get_committed_bytes() <
         key_count * value_size + mirror.writer.collect_statistics().index_bytes) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  mirror.worker.reader.update_page_tables();
  std::shuffle(keys.begin(), keys.end(), std::mt19937(1));
  return keys;
}

// Each key depends on the previous value, so the time is a latency.
void measure_view(benchmark::State& state) {
  TestMirror mirror(kConfig);
  const auto keys = store_values(mirror, state.range(0), state.range(1));
  size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    index += 1 + read_first_byte(mirror.worker.reader, make_hashed_key(keys[index]));
    if (index >= keys.size()) index = 0;
  }
}
BENCHMARK(measure_view)
    ->ArgNames({"keys", "bytes"})
    ->Args({1, 512})
    ->Args({1, 64 * kMiB})
    ->Args({300, 512})
    ->Args({1'000'000, 512})
    ->Iterations(4'000'000);

void measure_batched_view(benchmark::State& state) {
  TestMirror mirror(kConfig);
  const auto keys = store_values(mirror, 1'000'000, 512);
  std::array<HashedKey, MirrorReader::kPrefetchBatchSize> batch;
  for (size_t index = 0; state.KeepRunningBatch(batch.size());) {
    for (HashedKey& key : batch) key = make_hashed_key(keys[index++ % keys.size()]);
    mirror.worker.reader.prefetch_values(batch);
    for (const HashedKey& key : batch) benchmark::DoNotOptimize(read_first_byte(mirror.worker.reader, key));
  }
}
BENCHMARK(measure_batched_view)->Iterations(4'000'000);

// Each thread is a worker with its own region and mapping. The key is rewritten about 1,000 times a second.
void measure_hot_key(benchmark::State& state) {
  TestMirror mirror(kConfig);
  const std::string key = store_values(mirror, 1, 512)[0];
  std::atomic<uint64_t> total_read_count = 0;
  std::vector<std::unique_ptr<TestWorker>> workers(state.range(0));
  for (auto& worker : workers) worker = std::make_unique<TestWorker>(mirror.writer);
  const auto read_key = [&](const std::stop_token& stop_token, MirrorReader* reader) {
    uint64_t read_count = 0;
    while (!stop_token.stop_requested()) read_count += 1 + read_first_byte(*reader, make_hashed_key(key));
    total_read_count += read_count;
  };
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::jthread> threads;
    threads.reserve(workers.size());
    for (const auto& worker : workers) threads.emplace_back(read_key, &worker->reader);
    for (int write_count = 0; write_count < 1000; ++write_count) {
      mirror.store_text(key, std::string(512, '\0'));
      mirror.writer.run_maintenance(read_clock());
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  state.SetItemsProcessed(total_read_count);
}
BENCHMARK(measure_hot_key)->ArgName("workers")->RangeMultiplier(2)->Range(1, 30)->UseRealTime()->Iterations(1);

void measure_refill(benchmark::State& state) {
  TestMirror mirror(kConfig);
  const auto keys = store_values(mirror, 300, 512);
  const std::string text(512, '\0');
  size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) mirror.store_text(keys[index++ % keys.size()], text);
}
BENCHMARK(measure_refill);

}  // namespace
}  // namespace coblob::mirror
