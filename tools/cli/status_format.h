#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace coblob::cli {

// Renders the status document of docs/configuration.md for a terminal.
std::string format_status(const nlohmann::json& status);
// Renders its array "policies" as a table that starts with an empty line.
std::string format_policies(const nlohmann::json& policies);

}  // namespace coblob::cli
