#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_format.h"

namespace coblob::cli {
namespace {

nlohmann::json run_admin_command(const Client& client, std::string_view command) {
  return nlohmann::json::parse(*check_outcome(client.run_admin_command(command)));
}

uint32_t get_lost_shard_count(const Client& client) {
  return run_admin_command(client, "status_summary").at("lost_shard_count");
}

void print_status(const ConnectionOptions& connection, bool is_json) {
  const nlohmann::json status = run_admin_command(connect_client(connection), "status");
  fmt::print("{}", is_json ? status.dump(2, ' ', /*ensure_ascii=*/true) + "\n" : format_status(status));
}

void accept_data_loss(const ConnectionOptions& connection, bool is_confirmed) {
  const Client client = connect_client(connection);
  const uint32_t initial_count = get_lost_shard_count(client);
  if (initial_count == 0) {
    fmt::print("No shard is lost.\n");
    return;
  }
  if (!is_confirmed) {
    throw std::runtime_error(
        fmt::format("{} shards are lost. They recover if a node with their data returns. Pass --yes to discard their "
                    "missing blobs permanently.",
                    initial_count));
  }
  const auto start_time = std::chrono::steady_clock::now();
  for (uint32_t count = initial_count; count > 0; count = get_lost_shard_count(client)) {
    if (std::chrono::steady_clock::now() - start_time > connection.client.timeout) {
      throw StatusError(Status::kTimeout, fmt::format("{} shards are still lost; repeat the command", count));
    }
    run_admin_command(client, "accept_data_loss");
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  fmt::print("{} shards are back in service without their missing blobs.\n", initial_count);
}

}  // namespace

void add_admin_commands(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& status = add_client_command(app, "status", "Print the state of this node and the cluster", connection);
  const CLI::Option* json_flag = status.add_flag("--json")->description("Print the complete status as JSON");
  status.callback([&connection, json_flag] { print_status(connection, json_flag->count() > 0); });

  CLI::App& accept = add_client_command(app, "accept-data-loss",
                                        "Return lost shards to service without their missing blobs", connection);
  const CLI::Option* yes_flag = accept.add_flag("--yes")->description("Confirm the loss")->disable_flag_override();
  accept.callback([&connection, yes_flag] { accept_data_loss(connection, yes_flag->count() > 0); });
}

}  // namespace coblob::cli
