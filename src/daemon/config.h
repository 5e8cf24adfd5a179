#pragma once

#include <spdlog/common.h>
#include <sys/types.h>

#include <filesystem>

#include "daemon/thread_priority.h"
#include "etcd/options.h"
#include "mirror/config.h"
#include "protocol/common/config.h"
#include "transport/options.h"

namespace coblob::daemon {

struct AccessRule {
  std::string group;  // A name or a number.
  std::vector<std::string> write_prefixes;
};

enum class NodeRole : uint8_t { kStorage, kCache };

// The validated contents of a file in the format of docs/configuration.md.
struct DaemonConfig {
  NodeRole role = NodeRole::kStorage;
  protocol::NodeConfig node;  // Without id, address and random_seed, which each start assigns.
  mirror::MirrorConfig mirror;
  transport::TransportOptions transport{.listen_address = "127.0.0.1:7400", .cluster_name = "default"};
  etcd::EtcdOptions etcd{.endpoints = {"http://127.0.0.1:2379"}};
  std::string socket_path = "/run/coblob/coblob.sock";
  mode_t socket_mode = 0660;
  std::string socket_group;
  std::vector<AccessRule> access_rules;
  std::string state_directory = "/var/lib/coblob";
  std::string persistence_directory;
  std::string admin_address = "127.0.0.1:7401";  // Empty disables the HTTP endpoints.
  SchedulingConfig scheduling;
  spdlog::level::level_enum log_level = spdlog::level::info;
};

// Throws std::runtime_error with the file, the key and the value that is wrong.
DaemonConfig load_config(const std::filesystem::path& path);
// Like load_config, as if the file had this text.
DaemonConfig parse_config(const std::filesystem::path& path, const std::string& text);

}  // namespace coblob::daemon
