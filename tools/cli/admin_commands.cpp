#include <absl/time/time.h>
#include <fmt/format.h>

#include <functional>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/status_format.h"

namespace coblob::cli {
namespace {

nlohmann::json run_admin_command(const Client& client, std::string_view command) {
  return nlohmann::json::parse(*check_outcome(client.run_admin_command(command)));
}

// Repeats run_command until the count that it returns is 0.
void repeat_admin_command(const std::function<uint32_t()>& run_command, std::chrono::nanoseconds timeout,
                          const std::string& pending_text) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (const uint32_t count = run_command()) {
    if (std::chrono::steady_clock::now() > deadline)
      throw StatusError(Status::kTimeout, fmt::format("{} {}; repeat the command", count, pending_text));
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

// Replaces the verdict on a stop of this node by that on a restart of the whole domain.
void select_failure_domain(nlohmann::json& status, const std::string& name) {
  std::vector<std::string> names;
  for (const nlohmann::json& domain : status.value("failure_domains", nlohmann::json::array())) {
    names.push_back(domain.at("name"));
    if (names.back() != name) continue;
    status["stopped_failure_domain"] = name;
    for (const char* field : {"is_safe_to_stop", "stop_consequence"}) status[field] = domain.at(field);
    return;
  }
  if (names.empty())
    throw StatusError(Status::kUnavailable, "--failure-domain needs a storage node that has joined the cluster");
  constexpr size_t kMaxListedCount = 20;
  if (names.size() > kMaxListedCount) {
    names.resize(kMaxListedCount);
    names.emplace_back("...");
  }
  throw StatusError(Status::kInvalidArgument, fmt::format("no node has the failure domain {:?}; expected one of {:?}",
                                                          name, fmt::join(names, ", ")));
}

void print_status(const ConnectionOptions& connection, bool is_json, const CLI::Option& domain_option) {
  const Client client = connect_client(connection);
  nlohmann::json status = run_admin_command(client, "status");
  // Only its parent has them, and the status must not wait for one that has failed.
  if (status.value("role", "") == "cache" && status.at("is_ready"))
    status["policies"] = convert_policies(*client.list_policies(std::chrono::milliseconds(250)));
  if (domain_option.count() > 0) select_failure_domain(status, domain_option.as<std::string>());
  fmt::print("{}", is_json ? status.dump(2, ' ', /*ensure_ascii=*/true) + "\n" : format_status(status));
}

struct LocateArguments {
  std::string key;
  bool is_json = false;
};

void print_key_location(const Client& client, const LocateArguments& arguments) {
  const nlohmann::json location = run_admin_command(client, "locate " + arguments.key);
  if (arguments.is_json) return fmt::print("{}\n", location.dump(2, ' ', /*ensure_ascii=*/true));
  fmt::print("shard\t{}\nowner\t{}\nbackups\t{}\ncached\t{}\n", location.at("shard").get<uint32_t>(),
             location.at("owner").get<std::string>(),
             fmt::join(location.at("backups").get<std::vector<std::string>>(), "\t"),
             location.at("is_cached") ? "yes" : "no");
}

// A shard without a lease may turn out to be lost, once its holders have loaded their files and answered.
uint32_t count_unleased_shards(const nlohmann::json& status) {
  return status.at("shard_count").get<uint32_t>() - status.at("leased_shard_count").get<uint32_t>();
}

[[noreturn]] void throw_undecided_shards(uint32_t shard_count) {
  throw StatusError(
      Status::kTimeout,
      fmt::format(
          "{} shards are not in service, and may turn out to be lost; see `coblob status`, and repeat the command",
          shard_count));
}

void accept_data_loss(const ConnectionOptions& connection, bool is_confirmed) {
  const Client client = connect_client(connection);
  auto deadline = std::chrono::steady_clock::now() + connection.client.timeout;
  if (!is_confirmed) {
    nlohmann::json status = run_admin_command(client, "status");
    if (!status.value("is_cluster_state_known", true))
      throw StatusError(Status::kUnavailable, "accept-data-loss needs a storage node that has joined the cluster");
    while (status.at("lost_shard_count") == 0 && status.at("awaited_nodes").empty()) {
      if (count_unleased_shards(status) == 0) return fmt::print("No shard is lost.\n");
      if (std::chrono::steady_clock::now() > deadline) throw_undecided_shards(count_unleased_shards(status));
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      status = run_admin_command(client, "status");
    }
    throw std::runtime_error(fmt::format(
        "{} shards are lost, and {} nodes that may have data are awaited; see `coblob status`. Shards "
        "recover if a node with their data returns. "
        "Pass --yes to continue from the newest remaining replicas, and discard the missing writes permanently.",
        status.at("lost_shard_count").get<uint32_t>(), status.at("awaited_nodes").size()));
  }
  std::set<uint32_t> lost_shards;
  nlohmann::json salvage_sources;
  nlohmann::json last_write_times;
  uint32_t pending_count = 0;
  std::string pending_text;
  const auto request_acceptance = [&] {
    Result<std::string> result = client.run_admin_command("accept_data_loss");
    pending_text = "shards are not yet back in service";
    // The daemon refuses while a holder is silent, but a salvage that has begun continues without this command.
    if (result.get_status() == Status::kPermissionDenied && !lost_shards.empty()) {
      pending_text += fmt::format(", and {}", result.get_message());
      return std::max(pending_count, 1U);
    }
    const auto reply = nlohmann::json::parse(*check_outcome(std::move(result)));
    lost_shards.merge(reply.at("lost_shards").get<std::set<uint32_t>>());
    salvage_sources = reply.at("salvage_sources");
    last_write_times = reply.value("last_write_times_ms", nlohmann::json::object());
    return pending_count = reply.at("accepted_shard_count");
  };
  const auto accept_losses = [&] { repeat_admin_command(request_acceptance, connection.client.timeout, pending_text); };
  accept_losses();
  deadline = std::chrono::steady_clock::now() + connection.client.timeout;
  uint32_t unleased_count = 0;
  while (true) {
    const nlohmann::json status = run_admin_command(client, "status_summary");
    const uint32_t lost_count = status.at("lost_shard_count");
    if (lost_count != 0) accept_losses();
    unleased_count = std::max(count_unleased_shards(status), lost_count);
    if (unleased_count == 0 || std::chrono::steady_clock::now() > deadline) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  if (lost_shards.empty() && unleased_count == 0) return fmt::print("No shard is lost.\n");
  for (const uint32_t shard : lost_shards) {
    const auto sources = salvage_sources.value(std::to_string(shard), std::vector<std::string>());
    if (sources.empty()) {
      fmt::print("Shard {}: no replica was left, so it is empty.\n", shard);
    } else if (const int64_t time = last_write_times.value(std::to_string(shard), int64_t{0}); time != 0) {
      fmt::print("Shard {}: salvaged from {:?}; the last recovered write is from {}.\n", shard,
                 fmt::join(sources, ", "),
                 absl::FormatTime("%Y-%m-%d %H:%M:%E3S UTC", absl::FromUnixMillis(time), absl::UTCTimeZone()));
    } else {
      fmt::print("Shard {}: salvaged from {:?}.\n", shard, fmt::join(sources, ", "));
    }
  }
  if (unleased_count != 0) throw_undecided_shards(unleased_count);
  fmt::print("{} shards are back in service without their missing writes.\n", lost_shards.size());
}

}  // namespace

void add_admin_commands(CLI::App& app, ConnectionOptions& connection) {
  CLI::App& status = add_client_command(app, "status", "Print the state of this node and the cluster", connection);
  const CLI::Option* json_flag = status.add_flag("--json")->description("Print the complete status as JSON");
  const CLI::Option* domain_option =
      status.add_option("--failure-domain")
          ->description("Let `Safe to stop` refer to a restart of all nodes of this failure domain")
          ->type_name("NAME");
  status.callback(
      [&connection, json_flag, domain_option] { print_status(connection, json_flag->count() > 0, *domain_option); });

  CLI::App& locate = add_client_command(app, "locate", "Print the shard and the nodes that hold a key", connection);
  LocateArguments& locate_arguments = bind_action(locate, connection, print_key_location);
  locate.add_option("KEY", locate_arguments.key)->required();
  locate.add_flag("--json", locate_arguments.is_json, "Print JSON");

  CLI::App& accept = add_client_command(
      app, "accept-data-loss", "Return lost shards to service from their newest remaining replicas", connection);
  const CLI::Option* yes_flag = accept.add_flag("--yes")->description("Confirm the loss")->disable_flag_override();
  accept.callback([&connection, yes_flag] { accept_data_loss(connection, yes_flag->count() > 0); });
}

}  // namespace coblob::cli
