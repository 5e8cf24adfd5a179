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

std::string format_config(const toml::table& config) { return (std::ostringstream() << config << '\n').str(); }

std::string format_node_config(const ClusterState& state, uint32_t index) {
  const toml::table base_config = make_node_config(state, index);
  toml::table config = base_config;
  apply_overrides(state.options.config_overrides, config);
  for (const char* path : {"node.name", "node.socket", "node.state_directory", "peer.listen", "admin.listen"}) {
    if (config.at_path(path).value<std::string>() != base_config.at_path(path).value<std::string>()) {
      throw std::runtime_error(fmt::format("{} differs between the nodes and cannot be overridden", path));
    }
  }
  return format_config(config);
}

}  // namespace coblob::cluster
