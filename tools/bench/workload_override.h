#pragma once

#include <toml++/toml.h>

#include <string>

namespace coblob::bench {

// Applies "PATH=VALUE" to a workload document. PATH selects an array element by its index or its name field. VALUE is
// TOML, or else a bare string; an empty VALUE removes the field or element. Throws std::runtime_error.
void apply_override(toml::table& document, const std::string& assignment);

}  // namespace coblob::bench
