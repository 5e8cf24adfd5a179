// The commands that change the record log. Each also works on a node that waits to join.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/upgrade_status.h"

namespace coblob::cli {
namespace {

constexpr std::chrono::milliseconds kCommandPollInterval(20);
constexpr std::string_view kRunningNodeWarning =
    "If a declared node still runs, writes that it acknowledges can be lost and its workers can read stale values.";

struct QuorumArguments {
  std::vector<std::string> names;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_new_cluster = false;
  bool is_json = false;
};

std::string format_admin_command(std::string_view name, const std::vector<std::string>& node_names) {
  std::string command(name);
  for (const std::string& node_name : node_names) {
    if (node_name.empty() || node_name.find(' ') != std::string::npos)
      throw StatusError(Status::kInvalidArgument, fmt::format("{:?} is not a node.name", node_name));
    command += " " + node_name;
  }
  return command;
}

// Repeats command until the daemon reports that it is done, and prints each new text of its progress.
void run_until_done(const ConnectionOptions& connection, const std::string& command) {
  const auto deadline = std::chrono::steady_clock::now() + connection.client.timeout;
  Result<Client> client = connect_client(connection);
  for (std::set<std::string> printed_texts;; std::this_thread::sleep_for(kCommandPollInterval)) {
    if (!client) client = Client::connect(connection.socket_path, connection.client);
    Result<std::string> result =
        client ? client->run_admin_command(command) : Result<std::string>(client.get_outcome());
    const bool is_late = std::chrono::steady_clock::now() > deadline;
    // A repair replaces a waiting node by a new incarnation, which can belong to another cluster.
    if (result.get_status() == Status::kUnavailable && !is_late) {
      client = result.get_outcome();
      continue;
    }
    const auto reply = nlohmann::json::parse(*check_outcome(std::move(result)));
    const std::string text = reply.value("text", "");
    if (reply.at("is_done")) return fmt::print("{}\n", text);
    if (is_late)
      throw StatusError(Status::kTimeout, fmt::format("the command has not finished, and can be repeated. {}", text));
    if (printed_texts.insert(text).second) fmt::print(stderr, "{}\n", text);
  }
}

void create_cluster(const ConnectionOptions& connection, const QuorumArguments& /*arguments*/) {
  run_until_done(connection, "create");
}

void repair_etcd(const ConnectionOptions& connection, const QuorumArguments& arguments) {
  const char* name = arguments.is_forced ? "repair_etcd_forced" : "repair_etcd";
  if (arguments.is_new_cluster) name = "repair_etcd_as_new_cluster";
  run_until_done(connection, format_admin_command(name, arguments.names));
}

void declare_destroyed(const ConnectionOptions& connection, const QuorumArguments& arguments) {
  if (!arguments.is_confirmed && !arguments.is_forced)
    throw std::runtime_error(fmt::format("{} Pass --yes once the machines are off.", kRunningNodeWarning));
  const char* name = arguments.is_forced ? "declare_destroyed_forced" : "declare_destroyed";
  run_until_done(connection, format_admin_command(name, arguments.names));
  fmt::print("{}\n", kRunningNodeWarning);
}

}  // namespace

void add_quorum_commands(CLI::App& app, ConnectionOptions& connection) {
  // Only one subcommand runs, so they all bind their options to one instance.
  const auto arguments = std::make_shared<QuorumArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto action) -> CLI::App& {
    return *add_client_command(app, name, description, connection).callback([&connection, arguments, action] {
      action(connection, *arguments);
    });
  };
  const auto add_flag = [](CLI::App& command, const std::string& name, bool& value, const std::string& description) {
    return command.add_flag(name, value, description)->disable_flag_override();
  };

  add_command("create", "Create an empty cluster from the nodes that have registered", create_cluster);

  CLI::App& repair =
      add_command("repair-etcd", "Copy the records of the nodes to an emptied or restored etcd", repair_etcd);
  CLI::Option* force = add_flag(repair, "--force", arguments->is_forced,
                                "Repair without a quorum; every shard answers data_lost until accept-data-loss");
  repair.add_option("names", arguments->names, "The node.name of each voter that is off and will not return")
      ->type_name("NAME")
      ->needs(force);
  add_flag(repair, "--new-cluster", arguments->is_new_cluster, "Open copies of saved files as a separate cluster")
      ->needs(force);

  CLI::App& declare =
      add_command("declare-destroyed", "Stop waiting for nodes that will never return", declare_destroyed);
  declare.add_option("names", arguments->names, "The node.name of each")->type_name("NAME")->required();
  add_flag(declare, "--yes", arguments->is_confirmed, "Confirm that they are off");
  add_flag(declare, "--force", arguments->is_forced, "Like --yes, and also if the other voters are no quorum");

  CLI::App& upgrade = add_client_command(app, "upgrade", "Follow and complete a rolling upgrade", connection);
  upgrade.require_subcommand(1);
  CLI::App& status =
      add_client_command(upgrade, "status", "Print the cluster version and those that the nodes support", connection);
  status.callback([&connection, arguments] { print_upgrade_status(connect_client(connection), arguments->is_json); });
  add_flag(status, "--json", arguments->is_json, "Print JSON");
  add_client_command(upgrade, "finalize",
                     "Raise the cluster version; no node can return to the earlier release afterwards", connection)
      .callback([&connection] { run_until_done(connection, "finalize_upgrade"); });
}

}  // namespace coblob::cli
