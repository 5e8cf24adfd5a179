#pragma once

#include <string>
#include <vector>

#include "bench/timing.h"
#include "delay_trace/delay_trace.h"

namespace coblob::bench {

// The command line of `coblob bench`.
struct Options {
  std::string workload_path;
  std::vector<std::string> workload_overrides;
  std::string report_path;
  std::string history_directory;
  bool print_memory = false;
  bool verify_all_bytes = false;
  bool use_key_handles = false;
  uint32_t read_timeout_ms = 10'000;
  uint32_t load_timeout_seconds = 300;
  uint32_t replication_timeout_seconds = 90;

  // For a local cluster.
  std::vector<std::string> daemon_overrides;
  bool use_tls = false;
  std::string cluster_directory;
  delay_trace::TraceOptions trace;

  // For an existing cluster.
  std::vector<std::string> sockets;
  std::string coordinator = "127.0.0.1:0";
  uint32_t machine_index = 0;
  uint32_t machine_count = 1;
  std::string listen_address;
  uint16_t peer_port = 0;
  uint32_t join_timeout_seconds = 300;
  uint32_t machine_timeout_seconds = 60;
  std::vector<uint32_t> faulted_machines;
};

}  // namespace coblob::bench
