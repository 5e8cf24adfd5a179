// Each benchmark starts the servers that it needs, checks every result and prints its rows. Failures throw.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

namespace coblob::peers {

inline constexpr size_t kSmallValueSize = 512;
// The clients use one of this many nodes, so that most requests need a hop to the owner.
inline constexpr uint32_t kGatewayClusterSize = 5;

struct Options {
  std::filesystem::path directory;  // Empty at the start of each benchmark.
  double seconds = 1;
  int repeat_count = 3;
  uint64_t seed = 0;
  uint32_t key_count = 1'000'000;
  size_t large_value_mib = 64;
  uint32_t max_reader_count = std::thread::hardware_concurrency();
  uint32_t writer_count = 64;
  bool use_tls = false;
  std::string redis_program = "redis-server";
  std::vector<std::string> config_overrides;
};

void compare_warm_views(const Options& options);
void compare_cold_views(const Options& options);
void compare_view_sizes(const Options& options);
void compare_reader_counts(const Options& options);
void compare_misses(const Options& options);
void compare_miss_batches(const Options& options);
void compare_lone_writes(const Options& options);
void compare_async_writes(const Options& options);
void compare_gateway_writes(const Options& options);
void compare_small_writes(const Options& options);
void compare_large_writes(const Options& options);

}  // namespace coblob::peers
