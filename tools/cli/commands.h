// Each function adds subcommands whose callbacks report a failure by an exception.
#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/connection.h"

namespace coblob::cli {

// connection must outlive app.
void add_blob_commands(CLI::App& app, ConnectionOptions& connection);
void add_dataset_commands(CLI::App& app, ConnectionOptions& connection);
void add_policy_commands(CLI::App& app, ConnectionOptions& connection);
void add_usage_command(CLI::App& app, ConnectionOptions& connection);
void add_export_command(CLI::App& app, ConnectionOptions& connection);
void add_import_command(CLI::App& app, ConnectionOptions& connection);
void add_admin_commands(CLI::App& app, ConnectionOptions& connection);
void add_quorum_commands(CLI::App& app, ConnectionOptions& connection);
void add_init_command(CLI::App& app);
void add_dev_command(CLI::App& app);

}  // namespace coblob::cli
