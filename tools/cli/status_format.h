#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "coblob/policy.h"

namespace coblob::cli {

// Renders the status document of docs/configuration.md for a terminal.
std::string format_status(const nlohmann::json& status);
// Returns the array "policies" of that document.
nlohmann::json convert_policies(const std::vector<PolicyInfo>& policies);
// Renders that array as a table that starts with an empty line.
std::string format_policies(const nlohmann::json& policies);

}  // namespace coblob::cli
