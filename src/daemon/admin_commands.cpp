#include "daemon/admin_commands.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemon/alarm_monitor.h"
#include "daemon/status_document.h"
#include "ipc/messages.h"

namespace coblob::daemon {
namespace {

std::string format_acceptance(uint32_t lost_shard_count, protocol::Node& node, Time now) {
  nlohmann::json reply{{"accepted_shard_count", lost_shard_count},
                       {"lost_shards", nlohmann::json::array()},
                       {"salvage_sources", nlohmann::json::object()},
                       {"last_write_times_ms", nlohmann::json::object()}};
  const std::vector<protocol::ShardStatus> shards = node.get_status(now, protocol::StatusDetail::kFull).shards;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].is_lost) reply["lost_shards"].push_back(shard);
    if (const WallTime time = shards[shard].salvaged_write_time; time != WallTime::zero())
      reply["last_write_times_ms"][std::to_string(shard)] = time / std::chrono::milliseconds(1);
    for (const NodeId source : shards[shard].salvage_sources) {
      reply["salvage_sources"][std::to_string(shard)].push_back(node.get_node_name(source));
    }
  }
  return reply.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

constexpr std::string_view kLocatePrefix = "locate ";
constexpr Duration kMaxRepeatInterval = std::chrono::seconds(1);

Result<std::string> format_key_location(const protocol::Node& node, std::string_view key) {
  if (Outcome outcome = ipc::validate_key(key); !outcome) return outcome;
  const Result<protocol::KeyLocation> location = node.locate_key(key);
  if (!location) return location.get_outcome();
  nlohmann::ordered_json document = {{"shard", static_cast<uint32_t>(location->shard)},
                                     {"owner", ""},
                                     {"backups", nlohmann::json::array()},
                                     {"is_cached", location->is_cached}};
  for (const NodeId member : location->members) {
    (member == location->members.front() ? document["owner"] : document["backups"].emplace_back()) =
        node.get_node_name(member);
  }
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

using NameList = std::vector<std::string>;

struct LogCommand {
  std::string_view name;
  bool takes_names;
  Result<protocol::CommandProgress> (*run_command)(protocol::Node&, const NameList&, Time);
};

constexpr std::array<LogCommand, 7> kLogCommands = {{
    {"create", false, [](auto& node, const auto& /*names*/, Time now) { return node.create_cluster(now); }},
    {"repair_etcd", false, [](auto& node, const auto& /*names*/, Time now) { return node.repair_etcd({}, now); }},
    {"repair_etcd_forced", true,
     [](auto& node, const auto& names, Time now) {
       return node.repair_etcd({.is_forced = true, .absent_names = names}, now);
     }},
    {"repair_etcd_as_new_cluster", true,
     [](auto& node, const auto& names, Time now) {
       return node.repair_etcd({.is_forced = true, .absent_names = names, .is_new_cluster = true}, now);
     }},
    {"declare_destroyed", true,
     [](auto& node, const auto& names, Time now) { return node.declare_destroyed(names, /*is_forced=*/false, now); }},
    {"declare_destroyed_forced", true,
     [](auto& node, const auto& names, Time now) { return node.declare_destroyed(names, /*is_forced=*/true, now); }},
    {"finalize_upgrade", false, [](auto& node, const auto& /*names*/, Time now) { return node.finalize_upgrade(now); }},
}};

Result<std::string> run_log_command(const LogCommand& command, const NameList& names, protocol::Node& node,
                                    const DaemonProblems& problems, Time now) {
  if (!command.takes_names && !names.empty())
    return Outcome(Status::kInvalidArgument, fmt::format("the admin command {} takes no argument", command.name));
  Result<protocol::CommandProgress> progress = command.run_command(node, names, now);
  if (!progress) return progress.get_outcome();
  if (!progress->is_done && problems.has_etcd_space_alarm) return Outcome(Status::kPermissionDenied, kSpaceAlarmText);
  if (!progress->is_done && !problems.etcd_failure.empty())
    progress->text = "Waiting for etcd: " + problems.etcd_failure;
  nlohmann::ordered_json reply = {{"is_done", progress->is_done}, {"text", progress->text}};
  if (command.name.starts_with("declare_destroyed")) reply["pending_node_count"] = progress->is_done ? 0 : names.size();
  return reply.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<std::string> accept_data_loss(protocol::Node& node, Time now) {
  const Result<uint32_t> count = node.accept_data_loss(now);
  if (!count) return count.get_outcome();
  return format_acceptance(*count, node, now);
}

}  // namespace

Result<std::string> AdminCommands::run_command(std::string_view command, bool is_privileged, protocol::Node& node,
                                               const DaemonProblems& problems, Time now) {
  if (command == "status") return format_status_document(take_snapshot_(protocol::StatusDetail::kFull));
  if (command == "status_summary") return format_status_summary(take_snapshot_(protocol::StatusDetail::kSummary));
  if (command.starts_with(kLocatePrefix)) return format_key_location(node, command.substr(kLocatePrefix.size()));
  const NameList words = absl::StrSplit(std::string(command), ' ');
  const auto* log_command = std::ranges::find(kLogCommands, words.front(), &LogCommand::name);
  if (log_command == kLogCommands.end() && command != "accept_data_loss") {
    std::string names;
    for (const LogCommand& known_command : kLogCommands) names += fmt::format(", {}", known_command.name);
    return Outcome(Status::kInvalidArgument,
                   fmt::format("unknown admin command {:?}; expected status, status_summary, locate{} or "
                               "accept_data_loss",
                               command.substr(0, 64), names));
  }
  if (!is_privileged) {
    return Outcome(Status::kPermissionDenied,
                   "this command can destroy data or cannot be undone, so only root and the daemon's user may run it");
  }
  log_command_once(command, now);
  if (log_command == kLogCommands.end()) return accept_data_loss(node, now);
  return run_log_command(*log_command, {words.begin() + 1, words.end()}, node, problems, now);
}

void AdminCommands::log_command_once(std::string_view command, Time now) {
  if (command != last_command_ || now - last_command_time_ > kMaxRepeatInterval)
    spdlog::log(command == "create" ? spdlog::level::info : spdlog::level::warn, "an operator runs {:?}", command);
  last_command_ = command;
  last_command_time_ = now;
}

}  // namespace coblob::daemon
