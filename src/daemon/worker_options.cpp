#include "daemon/worker_options.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "daemon/inherited_memory.h"
#include "platform/available_memory.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

std::string describe_failure(Status status, const std::string& node_name, bool is_local) {
  if (status == Status::kOutOfMemory)
    return fmt::format("memory.total or memory.replicas of node {} is full", node_name);
  if (status == Status::kOutcomeUnknown) {
    return fmt::format("node {} did not acknowledge the write before the timeout; it may or may not take effect",
                       node_name);
  }
  if (status == Status::kInvalidArgument)
    return fmt::format("durable writes and sync_writes need persistence.enabled, which node {} lacks", node_name);
  if (status == Status::kTimeout) return fmt::format("node {} did not answer before the timeout", node_name);
  if (status != Status::kResourceExhausted) {
    return fmt::format("node {} was unreachable, or the key's shard had too few replicas, until the timeout",
                       node_name);
  }
  return fmt::format("more is written than node {} or its link can carry{}, or open views use its memory", node_name,
                     is_local ? ", or than its memory.staging and protocol.max_pending_operations permit" : "");
}

void log_pin_refusal(int process_id, uint64_t byte_count) {
  spdlog::warn(
      "the open views of worker process {} keep {} bytes, so its reads are now private copies; "
      "release the views, or raise memory.pins",
      process_id, byte_count);
}

}  // namespace

worker_server::ServerOptions make_server_options(const DaemonConfig& config, const AccessControl& access_control,
                                                 WriteStatistics& write_statistics,
                                                 std::function<std::string(NodeId)> get_node_name) {
  return {.socket_path = config.socket_path,
          .socket_mode = config.socket_mode,
          .socket_group = config.socket_group,
          .staging_bytes = config.node.staging_bytes,
          .send_nice_increment = config.transport.handshake_nice_increment,
          .describe_failure =
              [&config, get_node_name = std::move(get_node_name)](Status status, NodeId node) {
                return describe_failure(status, get_node_name(node), node == config.node.id);
              },
          .record_write_latency =
              [&write_statistics](Status status, Duration latency) {
                ++write_statistics.counts_by_status[static_cast<size_t>(status)];
                write_statistics.latencies.record_duration(latency);
              },
          .check_write_access = std::bind_front(&AccessControl::check_write, &access_control)};
}

FileDescriptor monitor_memory(mirror::MirrorWriter& mirror) {
  FileDescriptor statm_file(
      check_system_call(open("/proc/self/statm", O_RDONLY | O_CLOEXEC), "opening /proc/self/statm"));
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // Their shadow memory is private memory too.
  mirror.set_private_memory_source(
      [&mirror, descriptor = statm_file.get(), inherited = InheritedMemory(mirror.get_descriptor())]() mutable {
        const uint64_t inherited_bytes = inherited.measure_excess_bytes();
        mirror.set_inherited_bytes(inherited_bytes);
        return read_private_memory(descriptor) + inherited_bytes;
      });
#endif
  mirror.set_pin_refusal_listener(log_pin_refusal);
  return statm_file;
}

}  // namespace coblob::daemon
