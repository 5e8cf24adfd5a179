#pragma once

#include "cli/connection.h"

namespace coblob::cli {

// Carries out `coblob upgrade status`.
void print_upgrade_status(const Client& client, bool is_json);

}  // namespace coblob::cli
