// Options that several subcommands have.
#pragma once

#include <CLI/CLI.hpp>
#include <chrono>
#include <string>
#include <vector>

#include "cli/connection.h"
#include "platform/duration_option.h"

namespace coblob::cli {

// Like CLI::App::parse, but "++" is an ordinary value and not the end of a subcommand. arguments omits the program
// name.
void parse_arguments(CLI::App& app, std::vector<std::string> arguments);

// CLI11 alone would wrap a negative number around, saturate an overflow, and read a leading zero as octal.
CLI::Validator make_decimal_transformer();

void add_connection_options(CLI::App& command, ConnectionOptions& connection);
CLI::App& add_client_command(CLI::App& app, const std::string& name, const std::string& description,
                             ConnectionOptions& connection);

// Sets the callback of command, and returns the arguments that it passes to action. They live as long as command.
template <typename Arguments>
Arguments& bind_action(CLI::App& command, const ConnectionOptions& connection,
                       void (*action)(const Client&, const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  command.callback([arguments, &connection, action] { action(connect_client(connection), *arguments); });
  return *arguments;
}

// Accepts a positive size such as "512MiB".
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description);
CLI::Option* add_memory_option(CLI::App& command, uint64_t& memory_bytes);
void add_override_option(CLI::App& command, std::vector<std::string>& config_overrides);

}  // namespace coblob::cli
