// Builds config files for coblobd.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <vector>

#include "cluster/cluster_state.h"

namespace coblob::cluster {

// See ClusterOptions::config_overrides. Only the syntax is checked; coblobd checks the keys and the values.
void apply_overrides(const std::vector<std::string>& overrides, toml::table& config);

// Returns the [tls] section for the files of issue_certificate in the directory of the config file.
toml::table make_tls_section();

std::string format_config(const toml::table& config);
std::string format_node_config(const ClusterState& state, uint32_t index);

}  // namespace coblob::cluster
