// The contents of a workload file. docs/benchmark.md describes the fields.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/timing.h"
#include "cluster/local_cluster.h"

namespace coblob::bench {

struct Group {
  std::string name;
  uint64_t blob_count = 0;   // In the cluster.
  bool is_per_node = false;  // The file gave blob_count_per_node.
  uint64_t min_size = 0;
  uint64_t max_size = 0;
  double zipf_exponent = 0;
  double write_zipf_exponent = 0;
  std::optional<uint32_t> reader_node_count;  // nullopt means all nodes.
  bool is_on_cache_nodes =
      false;  // The writers and the counted readers are the cache-only nodes, not the storage nodes.
  uint64_t cache_node_blob_count = 0;  // Each cache-only node also reads this many blobs of one storage node.
  double reads_per_second_per_node = 0;
  double writes_per_second = 0;  // In the cluster.
  bool creates_keys = false;
  Nanoseconds burst_period = 0;
  bool copies_values = false;
  bool is_linearizable = false;
  Nanoseconds view_hold_time = 0;
  bool preload_cache = false;
  bool is_subscribed = false;
};

enum class FaultKind : uint8_t {
  kPause,
  kPauseDaemon,
  kKill,
  kTerminate,
  kKillWorker,
  kIsolate,
  kIsolateFromPeers,
  kCutLink,
  kCutLinkOneWay,
  kKillEtcd,
  kPauseEtcd,
  kLimitBandwidth,
  kPacketLoss,
  kSlowCpu,
  kDelay,
};

inline constexpr std::array<std::string_view, 15> kFaultKindNames = {
    "pause",      "pause_daemon",       "kill",        "terminate",        "kill_worker",
    "isolate",    "isolate_from_peers", "cut_link",    "cut_link_one_way", "kill_etcd",
    "pause_etcd", "limit_bandwidth",    "packet_loss", "slow_cpu",         "delay"};

constexpr std::string_view get_fault_kind_name(FaultKind kind) { return kFaultKindNames[static_cast<size_t>(kind)]; }
constexpr bool is_link_fault(FaultKind kind) {
  return kind == FaultKind::kCutLink || kind == FaultKind::kCutLinkOneWay;
}
constexpr bool is_etcd_fault(FaultKind kind) { return kind == FaultKind::kKillEtcd || kind == FaultKind::kPauseEtcd; }
constexpr bool is_isolation_fault(FaultKind kind) {
  return kind == FaultKind::kIsolate || kind == FaultKind::kIsolateFromPeers;
}
// The nodes keep running and stay reachable.
constexpr bool is_slowdown(FaultKind kind) {
  return kind == FaultKind::kLimitBandwidth || kind == FaultKind::kPacketLoss || kind == FaultKind::kSlowCpu ||
         kind == FaultKind::kDelay;
}
constexpr bool is_network_fault(FaultKind kind) {
  return is_link_fault(kind) || is_isolation_fault(kind) || kind == FaultKind::kLimitBandwidth ||
         kind == FaultKind::kPacketLoss || kind == FaultKind::kDelay;
}

struct Fault {
  FaultKind kind = FaultKind::kPause;
  Nanoseconds start = 0;  // From the end of warm-up.
  Nanoseconds end = 0;    // At most Workload::duration.
  std::vector<uint32_t> nodes;
  // For a random fault, when its episode starts. The episode is skipped unless replication is complete at that time.
  std::optional<Nanoseconds> episode_start;
  cluster::BandwidthLimit bandwidth_limit;  // For kLimitBandwidth.
  double loss_percent = 0;                  // For kPacketLoss.
  double core_count = 0;                    // For kSlowCpu.
  double delay_ms = 0;                      // For kDelay.

  friend bool operator==(const Fault&, const Fault&) = default;
};

struct Workload {
  std::string name;
  uint32_t node_count = 0;  // With the cache-only nodes, whose indices follow those of the storage nodes.
  uint32_t storage_node_count = 0;
  uint32_t workers_per_node = 0;
  Nanoseconds warmup = 0;
  Nanoseconds duration = 0;
  uint64_t seed = 0;
  Nanoseconds tick = kMillisecond;
  std::optional<uint64_t> cache_bytes_per_node;
  std::vector<Group> groups;
  std::vector<Fault> faults;   // In order of start.
  std::string canonical_text;  // The TOML with the overrides applied and without comments.

  uint32_t get_cache_node_count() const { return node_count - storage_node_count; }
  uint32_t get_writer_count(const Group& group) const {
    return group.is_on_cache_nodes ? get_cache_node_count() : storage_node_count;
  }
};

// Each override is "PATH=VALUE". Throws std::runtime_error with a message that names file_name, the line and the field.
Workload parse_workload(std::string_view text, const std::string& file_name, const std::vector<std::string>& overrides);
Workload read_workload(const std::string& path, const std::vector<std::string>& overrides);

}  // namespace coblob::bench
