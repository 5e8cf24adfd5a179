#include "bench/daemon_sample.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace coblob::bench {
namespace {

// Returns false if the process has exited.
bool read_process_usage(DaemonSample& sample) {
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(sample.pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu_time) != 0) return false;
  sample.cpu_time = cpu_time.tv_sec * kSecond + cpu_time.tv_nsec;

  uint64_t mapped_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", sample.pid)) >> mapped_pages >> resident_pages >> shared_pages;
  sample.resident_bytes = resident_pages * getpagesize();
  sample.private_bytes = (resident_pages - shared_pages) * getpagesize();
  return resident_pages > 0;
}

}  // namespace

std::optional<DaemonSample> sample_daemon(const Client& client, Nanoseconds timeout) {
  const Result<std::string> reply = client.run_admin_command("status_summary", Duration(timeout));
  if (!reply) return std::nullopt;
  const auto status = nlohmann::json::parse(*reply);
  DaemonSample sample;
  sample.pid = status.at("pid");
  sample.is_cache_only = status.value("role", "") == "cache";
  sample.under_replicated_shard_count = status.at("under_replicated_shard_count");
  sample.lost_shard_count = status.at("lost_shard_count");
  sample.node_lease = std::llround(status.at("node_lease_ms").get<double>() * kMillisecond);
  for (size_t index = 0; index < kDaemonCounterNames.size(); ++index) {
    sample.counters[index] = status.at("counters").value(kDaemonCounterNames[index], uint64_t{0});
  }
  if (const auto field = status.find("max_batch_duration_ms"); field != status.end()) {
    sample.max_batch_duration = std::llround(field->get<double>() * kMillisecond);
  }
  if (!read_process_usage(sample)) return std::nullopt;
  return sample;
}

}  // namespace coblob::bench
