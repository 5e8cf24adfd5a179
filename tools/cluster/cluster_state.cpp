#include "cluster/cluster_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/un.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/text_file.h"
#include "platform/system_error.h"

namespace coblob::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessId, pid, start_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Network, base_address, base_port, has_namespaces)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterOptions, node_count, etcd_member_count, memory_bytes, config_overrides,
                                   use_tls, use_network_namespaces, owner_pid, binary_directory)

namespace {

constexpr const char* kStateFileName = "cluster.json";
constexpr const char* kBackupFileName = "watchdog.json";

// A copy of a cluster's directory names the processes and the state directories of the original.
void reject_copy(const ClusterState& state, const std::filesystem::path& node_config_path) {
  const std::filesystem::path original = node_config_path.parent_path().parent_path();
  std::error_code error;
  if (!exists(original / state.get_data_directory().filename(), error) ||
      equivalent(original, state.options.directory, error) || error) {
    return;
  }
  throw std::runtime_error(fmt::format("{} is a copy of the cluster in {}; use that directory, or delete the copy",
                                       state.options.directory.string(), original.string()));
}

ClusterState parse_state_file(const std::string& path, const std::filesystem::path& directory) {
  std::ifstream stream(path);
  if (!stream) throw_errno("cannot open " + path);
  try {
    const nlohmann::json document = nlohmann::json::parse(stream);
    ClusterState state{.options = document.at("options"),
                       .network = document.at("network"),
                       .watchdog = document.at("watchdog"),
                       .nodes = document.at("nodes"),
                       .etcd_members = document.at("etcd")};
    state.options.directory = directory;
    for (const nlohmann::json& node : document.at("nodes")) {
      if (node.value("role", "") == "cache") state.cache_node_indices.insert(node.at("index").get<uint32_t>());
    }
    reject_copy(state, document.at("nodes").at(0).at("config").get<std::string>());
    return state;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} does not describe a local cluster: {}", path, error.what()));
  }
}

}  // namespace

bool ClusterState::is_stored_in(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kStateFileName);
}

ClusterState ClusterState::load(const std::filesystem::path& directory) {
  return parse_state_file(directory / kStateFileName, directory);
}

void ClusterState::save() const {
  nlohmann::json document = {
      {"options", options}, {"network", network}, {"watchdog", watchdog}, {"nodes", nodes}, {"etcd", etcd_members}};
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    const NodeRecord node = get_node(index);
    document["nodes"][index].update({{"index", index},
                                     {"role", node.is_cache_only ? "cache" : "storage"},
                                     {"socket", node.socket},
                                     {"peer_address", node.peer_address},
                                     {"admin_url", node.admin_url},
                                     {"metrics_url", node.admin_url + "/metrics"},
                                     {"config", node.config_path},
                                     {"log", node.log_path}});
  }
  for (uint32_t index = 0; index < etcd_members.size(); ++index) {
    const EtcdRecord member = get_etcd_member(index);
    document["etcd"][index].update({{"index", index}, {"url", member.url}, {"log", member.log_path}});
  }
  std::ofstream(options.directory / kBackupFileName) << document;  // Keeps the inode that StateBackup has open.
  write_text_file(options.directory / kStateFileName, document.dump(2) + "\n");
}

NodeRecord ClusterState::get_node(uint32_t index) const {
  if (index >= nodes.size()) {
    throw std::runtime_error(fmt::format("node index {} is not below the node count {}", index, nodes.size()));
  }
  return {.index = index,
          .process = nodes[index],
          .socket = get_socket_directory() / fmt::format("node{}.sock", index),
          .peer_address = network.get_peer_endpoint(index).to_string(),
          .admin_url = "http://" + network.get_admin_endpoint(index).to_string(),
          .config_path = get_node_directory(index) / "coblobd.toml",
          .log_path = get_node_directory(index) / "coblobd.log",
          .is_cache_only = cache_node_indices.contains(index)};
}

EtcdRecord ClusterState::get_etcd_member(uint32_t index) const {
  if (index >= etcd_members.size()) {
    throw std::runtime_error(fmt::format("etcd index {} is not below the member count {}", index, etcd_members.size()));
  }
  const std::string scheme = options.use_tls ? "https://" : "http://";
  // Members connect from 127.0.0.1, which etcd would reject as an address that is not in their certificates.
  return {.process = etcd_members[index],
          .url = scheme + network.get_etcd_client_endpoint(index).to_string(),
          .peer_url = "http://" + network.get_etcd_peer_endpoint(index).to_string(),
          .log_path = get_etcd_directory(index) / "etcd.log"};
}

std::filesystem::path ClusterState::get_node_directory(uint32_t index) const {
  return options.directory / fmt::format("node{}", index);
}

std::filesystem::path ClusterState::get_etcd_directory(uint32_t index) const {
  return options.directory / fmt::format("etcd{}", index);
}

std::filesystem::path ClusterState::get_data_directory() const {
  return options.directory / fmt::format("data-{:x}", network.base_address);
}

std::filesystem::path ClusterState::get_socket_directory() const {
  constexpr size_t kMaxDirectorySize = sizeof(sockaddr_un::sun_path) - sizeof("/node999.sock");
  if (options.directory.native().size() <= kMaxDirectorySize) return options.directory;
  return fmt::format("/tmp/coblob-{:x}-{}", network.base_address, network.base_port);
}

StateBackup::StateBackup(const std::filesystem::path& directory)
    : directory_(directory), file_(open((directory / kBackupFileName).c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_) throw_errno("cannot open " + (directory / kBackupFileName).string());
}

ClusterState StateBackup::load() const {
  return parse_state_file(fmt::format("/proc/self/fd/{}", file_.get()), directory_);
}

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || TEMP_FAILURE_RETRY(flock(descriptor.get(), LOCK_EX)) < 0) {
    throw_errno("cannot lock " + directory.string());
  }
  return descriptor;
}

}  // namespace coblob::cluster
