#include <fmt/format.h>

#include "bench/command.h"
#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/options.h"
#include "platform/standard_streams.h"

namespace coblob::cli {
namespace {

constexpr int kUsageExitCode = 2;
constexpr int kStatusExitCodeOffset = 10;

int run_command_line(int argument_count, char** arguments) {
  int exit_code = EXIT_SUCCESS;
  ConnectionOptions connection;
  CLI::App app("A distributed in-memory blob store that workers read through shared memory", "coblob");
  app.set_version_flag("--version", "coblob " COBLOB_VERSION);
  add_connection_options(app, connection);
  add_blob_commands(app, connection);
  add_dataset_commands(app, connection);
  add_policy_commands(app, connection);
  add_usage_command(app, connection);
  add_export_command(app, connection);
  add_import_command(app, connection);
  add_admin_commands(app, connection);
  add_quorum_commands(app, connection);
  add_init_command(app);
  add_dev_command(app);
  bench::add_bench_command(app, exit_code);
  app.require_subcommand(1);
  try {
    parse_arguments(app, {arguments + 1, arguments + argument_count});
  } catch (const CLI::ParseError& error) {
    // CLI11 reports a misspelled subcommand as a missing one.
    const std::vector<std::string> unknown_arguments = app.remaining(/*recurse=*/true);
    const bool is_misspelled =
        dynamic_cast<const CLI::RequiredError*>(&error) != nullptr && app.remaining_size(/*recurse=*/true) > 0;
    if ((is_misspelled ? app.exit(CLI::ExtrasError({unknown_arguments.front()})) : app.exit(error)) != 0)
      return kUsageExitCode;
  }
  flush_standard_output();
  return exit_code;
}

}  // namespace
}  // namespace coblob::cli

int main(int argument_count, char** arguments) {
  coblob::initialize_standard_streams();
  try {
    return coblob::cli::run_command_line(argument_count, arguments);
  } catch (const coblob::cli::StatusError& error) {
    const std::string name = coblob::get_status_name(error.get_status());
    fmt::print(stderr, "coblob: {}\n", name == error.what() ? name : name + ": " + error.what());
    return coblob::cli::kStatusExitCodeOffset + static_cast<int>(error.get_status());
  } catch (const std::exception& error) {
    fmt::print(stderr, "coblob: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
