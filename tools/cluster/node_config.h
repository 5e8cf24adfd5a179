// Builds config files for coblobd.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <vector>

#include "cluster/cluster_state.h"

namespace coblob::cluster {

// See ClusterOptions::config_overrides. Only the syntax is checked; coblobd checks the keys and the values.
void apply_overrides(const std::vector<std::string>& overrides, toml::table& config);

toml::table make_memory_section(uint64_t total_bytes);  // Empty if total_bytes is 0.
// Returns the [tls] section for the files of issue_certificate in the directory of the config file.
toml::table make_tls_section();

// Removes what a cache-only node does not use.
void remove_storage_settings(toml::table& config);
// Turns config into that of a cache-only node, with some of storage_addresses as its seeds.
void set_cache_role(const std::vector<std::string>& storage_addresses, toml::table& config);

std::string format_config(const toml::table& config);
std::string format_node_config(const ClusterState& state, uint32_t index);

}  // namespace coblob::cluster
