#include "cluster/node_config.h"

#include <fmt/format.h>

#include <sstream>

#include "cluster/credentials.h"

namespace coblob::cluster {
namespace {

void apply_override(const std::string& assignment, toml::table& config) {
  const size_t dot_offset = assignment.find('.');
  const size_t equals_offset = assignment.find('=');
  if (equals_offset == std::string::npos || dot_offset > equals_offset) {
    throw std::runtime_error(fmt::format("config override '{}' does not have the form SECTION.KEY=VALUE", assignment));
  }
  toml::table& section = *config.emplace<toml::table>(assignment.substr(0, dot_offset)).first->second.as_table();
  const std::string key = assignment.substr(dot_offset + 1, equals_offset - dot_offset - 1);
  const std::string value = assignment.substr(equals_offset + 1);
  try {
    section.insert_or_assign(key, toml::parse("value=" + value).at("value"));
  } catch (const toml::parse_error&) {
    section.insert_or_assign(key, value);
  }
}

toml::table make_node_config(const ClusterState& state, uint32_t index) {
  const NodeRecord node = state.get_node(index);
  const std::string name = fmt::format("node{}", index);
  const bool allow_plain_tcp = state.network.has_namespaces && !state.options.use_tls;
  toml::array endpoints;
  for (uint32_t member_index = 0; member_index < state.etcd_members.size(); ++member_index) {
    endpoints.push_back(state.get_etcd_member(member_index).url);
  }
  toml::table config{
      {"node", toml::table{{"name", name},
                           {"failure_domain", name},
                           {"socket", node.socket},
                           {"state_directory", (state.get_data_directory() / name).string()}}},
      {"cluster", toml::table{{"expected_node_count", state.options.node_count}}},
      {"memory", make_memory_section(state.options.memory_bytes)},
      {"peer", toml::table{{"listen", node.peer_address}, {"allow_plain_tcp", allow_plain_tcp}}},
      {"etcd", toml::table{{"endpoints", endpoints}, {"allow_plain_tcp", allow_plain_tcp}}},
      {"admin", toml::table{{"listen", state.network.get_admin_endpoint(index).to_string()}}},
  };
  if (state.options.use_tls) config.insert("tls", make_tls_section());
  if (node.is_cache_only) {
    std::vector<std::string> addresses;
    for (uint32_t seed_index = 0; seed_index < state.options.node_count; ++seed_index)
      addresses.push_back(state.get_node(seed_index).peer_address);
    set_cache_role(addresses, config);
  }
  return config;
}

}  // namespace

void apply_overrides(const std::vector<std::string>& overrides, toml::table& config) {
  for (const std::string& assignment : overrides) apply_override(assignment, config);
}

toml::table make_memory_section(uint64_t total_bytes) {
  return total_bytes == 0 ? toml::table{} : toml::table{{"total", static_cast<int64_t>(total_bytes)}};
}

toml::table make_tls_section() {
  return toml::table{
      {"ca_file", kAuthorityFileName}, {"certificate_file", kCertificateFileName}, {"key_file", kPrivateKeyFileName}};
}

void remove_storage_settings(toml::table& config) {
  config.erase("etcd");
  config.erase("persistence");
  for (const auto& [section, key] : {std::pair("node", "state_directory"),
                                     {"memory", "replicas"},
                                     {"peer", "listen"},
                                     {"peer", "advertise"},
                                     {"cache", "max_child_count"}}) {
    if (toml::table* table = config[section].as_table()) table->erase(key);
  }
}

void set_cache_role(const std::vector<std::string>& storage_addresses, toml::table& config) {
  constexpr size_t kMaxSeedCount = 16;
  const size_t seed_count = std::min(storage_addresses.size(), kMaxSeedCount);
  toml::array seeds;
  for (size_t index = 0; index < seed_count; ++index)
    seeds.push_back(storage_addresses[index * storage_addresses.size() / seed_count]);
  remove_storage_settings(config);
  apply_override("node.role='cache'", config);
  config.emplace<toml::table>("cache").first->second.as_table()->insert_or_assign("seed_addresses", seeds);
}

std::string format_config(const toml::table& config) { return (std::ostringstream() << config << '\n').str(); }

std::string format_node_config(const ClusterState& state, uint32_t index) {
  const toml::table base_config = make_node_config(state, index);
  toml::table config = base_config;
  apply_overrides(state.options.config_overrides, config);
  if (state.get_node(index).is_cache_only) remove_storage_settings(config);
  for (const char* path :
       {"node.name", "node.role", "node.socket", "node.state_directory", "peer.listen", "admin.listen"}) {
    if (config.at_path(path).value<std::string>() != base_config.at_path(path).value<std::string>()) {
      throw std::runtime_error(fmt::format("{} differs between the nodes and cannot be overridden", path));
    }
  }
  return format_config(config);
}

}  // namespace coblob::cluster
