// Floor of a paced local read: lease check, one index line, hazard pointer, one header line, first payload word.
// No misses and no store, so this bounds the fraction of reads within 1 us that the machine allows.
// usage: read_floor NODE_COUNT WORKERS_PER_NODE TICK_US HUGE_PAGES(0|1) SECONDS
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

constexpr size_t kSegmentBytes = 512 << 20, kArenaOffset = 8 << 20, kValueStride = 16448;
constexpr int kHotCount = 300, kKeyCount = 22300, kCollapse = 25;
struct alignas(64) Bucket {
  std::atomic<uint64_t> offset;
};
struct Totals {
  std::atomic<uint64_t> histogram[1001];
};

int64_t read_clock() {
  timespec t;
  clock_gettime(CLOCK_BOOTTIME, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
void sleep_until(int64_t ns) {
  timespec t{ns / 1000000000, ns % 1000000000};
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &t, nullptr);
}
Bucket* get_bucket(char* segment, uint64_t key) {
  return reinterpret_cast<Bucket*>(segment + 65536) + key * 40503 % 65536;
}
std::discrete_distribution<int> make_zipf(int count) {
  std::vector<double> weights(count);
  for (int i = 0; i < count; ++i) weights[i] = std::pow(i + 1, -0.99);
  return {weights.begin(), weights.end()};
}
void store_value(char* segment, uint64_t key, uint64_t offset) {
  memset(segment + offset, 1, 4096);
  memcpy(segment + offset, &key, 8);
  get_bucket(segment, key)->offset.store(offset, std::memory_order_release);
}
int run_worker(char* segment, Totals* totals, int seed, int worker_count, int64_t tick, int64_t start, int64_t stop) {
  madvise(segment, kSegmentBytes, MADV_POPULATE_READ);
  auto* deadlines = reinterpret_cast<std::atomic<int64_t>*>(segment);
  std::mt19937_64 random(seed);
  auto hot = make_zipf(kHotCount), cold = make_zipf(kKeyCount - kHotCount);
  static std::atomic<uint64_t> hazard;
  uint64_t histogram[1001] = {}, sum = 0;
  double due = 0;
  for (int64_t next = start + random() % tick; next < stop; next += tick) {
    sleep_until(next);
    for (due += 1e5 / worker_count * tick / 1e9; due >= 1; --due) {
      uint64_t key = random() % 10 < 7 ? hot(random) : kHotCount + cold(random), word;
      int64_t before = read_clock();
      Bucket* bucket = get_bucket(segment, key);
      __builtin_prefetch(bucket);
      if (deadlines[key * 7919 % 4096].load(std::memory_order_acquire) < read_clock()) return 1;
      uint64_t offset;
      do {
        offset = bucket->offset.load(std::memory_order_acquire);
        __builtin_prefetch(segment + offset);
        __builtin_prefetch(segment + offset + 64);
        hazard.store(offset);
      } while (bucket->offset.load() != offset);
      memcpy(&word, segment + offset, 8);
      sum += word;
      memcpy(&word, segment + offset + 64, 8);
      sum += word;
      asm volatile("" : "+r"(sum));
      histogram[std::min<int64_t>(1000, (read_clock() - before) / 10)]++;
      hazard.store(0, std::memory_order_release);
    }
  }
  for (int i = 0; i <= 1000; ++i) totals->histogram[i] += histogram[i];
  return 0;
}
void collapse_pages(char* segment) {
  for (int attempt = 1; madvise(segment, kSegmentBytes, kCollapse); ++attempt) {
    if (attempt == 10) {  // EAGAIN is transient.
      perror("MADV_COLLAPSE");
      break;
    }
  }
}
int main(int argc, char** argv) {
  if (argc != 6) {
    fputs("usage: read_floor NODE_COUNT WORKERS_PER_NODE TICK_US HUGE_PAGES(0|1) SECONDS\n", stderr);
    return 2;
  }
  int node_count = atoi(argv[1]), worker_count = atoi(argv[2]);
  int64_t tick = atol(argv[3]) * 1000;
  auto* totals =
      static_cast<Totals*>(mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  int64_t start = read_clock() + 6000000000L, stop = start + atol(argv[5]) * 1000000000L;
  for (int node = 0; node < node_count; ++node) {
    if (fork()) continue;
    int fd = memfd_create("mirror", 0);
    if (ftruncate(fd, kSegmentBytes)) return 1;
    char* segment = static_cast<char*>(mmap(reinterpret_cast<void*>(1UL << 40), kSegmentBytes, PROT_READ | PROT_WRITE,
                                            MAP_SHARED | MAP_POPULATE, fd, 0));
    if (atoi(argv[4])) collapse_pages(segment);
    auto* deadlines = reinterpret_cast<std::atomic<int64_t>*>(segment);
    for (int i = 0; i < 4096; ++i) deadlines[i] = INT64_MAX;
    for (int key = 0; key < kKeyCount; ++key) store_value(segment, key, kArenaOffset + key * kValueStride);
    for (int worker = 0; worker < worker_count; ++worker) {
      if (fork()) continue;
      return run_worker(segment, totals, node * 100 + worker, worker_count, tick, start, stop);
    }
    uint64_t count = 0;
    for (int64_t next = start; next < stop; next += 666000, ++count) {
      sleep_until(next);
      store_value(segment, count * 7 % kHotCount, kArenaOffset + (kKeyCount + count % 600) * kValueStride);
    }
    while (wait(nullptr) > 0) {
    }
    return 0;
  }
  while (wait(nullptr) > 0) {
  }
  double total = 0, seen = 0, within = 0;
  int p50 = 0, p99 = 0;
  for (auto& count : totals->histogram) total += count;
  for (int i = 0; i <= 1000; ++i) {
    seen += totals->histogram[i];
    if (i < 100) within = seen;
    if (seen < total * .5) p50 = i + 1;
    if (seen < total * .99) p99 = i + 1;
  }
  printf("nodes %d workers %d tick %s us huge %s: within 1 us %.2f%%, p50 %d ns, p99 %d ns\n", node_count, worker_count,
         argv[3], argv[4], 100 * within / total, p50 * 10, p99 * 10);
}
