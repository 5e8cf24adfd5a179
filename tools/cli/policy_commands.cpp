#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_format.h"

namespace coblob::cli {
namespace {

struct PolicyArguments {
  std::string prefix;
  Policy policy;
  bool is_json = false;
};

void set_policy(const Client& client, const PolicyArguments& arguments) {
  std::ignore = check_outcome(client.set_policy(arguments.prefix, arguments.policy));
}

void delete_policy(const Client& client, const PolicyArguments& arguments) {
  const Outcome outcome = client.remove_policy(arguments.prefix);
  if (outcome.get_status() == Status::kNotFound)
    throw StatusError(Status::kNotFound,
                      fmt::format("prefix \"{}\" has no policy", absl::CHexEscape(arguments.prefix)));
  std::ignore = check_outcome(outcome);
}

void list_policies(const Client& client, const PolicyArguments& arguments) {
  const nlohmann::json rows = convert_policies(*check_outcome(client.list_policies()));
  if (arguments.is_json) return fmt::print("{}\n", rows.dump(2));
  if (!rows.empty()) fmt::print("{}", format_policies(rows).substr(1));
}

}  // namespace

void add_policy_commands(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& group = add_client_command(app, "policy", "Set quotas and evictability for key prefixes", connection);
  group.require_subcommand(1);

  CLI::App& set_command = add_client_command(group, "set", "Create or replace the policy of a prefix", connection);
  PolicyArguments& arguments = bind_action(set_command, connection, set_policy);
  set_command.add_option("PREFIX", arguments.prefix)->required();
  add_size_option(set_command, "--quota", arguments.policy.quota_bytes,
                  "Limit of its blobs, each counted once, such as 200GiB [default: none]");
  set_command.add_flag("--evictable", arguments.policy.is_evictable,
                       "Let the cluster delete the blobs of later puts when it needs room");

  CLI::App& list_command = add_client_command(group, "list", "Print the policies and their use", connection);
  list_command.add_flag("--json", bind_action(list_command, connection, list_policies).is_json, "Print JSON");

  CLI::App& delete_command = add_client_command(group, "delete", "Delete a policy, but none of its blobs", connection);
  delete_command.add_option("PREFIX", bind_action(delete_command, connection, delete_policy).prefix)->required();
}

}  // namespace coblob::cli
