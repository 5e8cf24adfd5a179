#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace coblob::cli {

// Renders the status document of docs/configuration.md for a terminal.
std::string format_status(const nlohmann::json& status);

}  // namespace coblob::cli
