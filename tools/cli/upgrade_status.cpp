#include "cli/upgrade_status.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

namespace coblob::cli {
namespace {

using NamesByVersion = std::map<int, std::vector<std::string>>;

std::string format_name_list(const std::vector<std::string>& names) {
  constexpr size_t kMaxNameCount = 20;
  std::string text = fmt::format("{} node{}:", names.size(), names.size() == 1 ? "" : "s");
  for (size_t index = 0; index < std::min(names.size(), kMaxNameCount); ++index)
    text += " " + absl::CHexEscape(names[index]);
  return names.size() > kMaxNameCount ? fmt::format("{} ({} more with --json)", text, names.size() - kMaxNameCount)
                                      : text;
}

std::string describe_finalization(int cluster_version, const NamesByVersion& names) {
  const int common_version = names.begin()->first;
  const int highest_version = names.rbegin()->first;
  if (common_version > cluster_version) return fmt::format("yes, to version {}; that cannot be undone", common_version);
  if (highest_version <= cluster_version) return "not needed";
  return fmt::format("no: the nodes that do not support version {} must be upgraded first", highest_version);
}

}  // namespace

void print_upgrade_status(const Client& client, bool is_json) {
  const auto status = nlohmann::json::parse(*check_outcome(client.run_admin_command("status")));
  if (status.value("role", "") == "cache")
    throw StatusError(Status::kInvalidArgument, "a cache-only node has no records; run this command on a storage node");
  if (!status.contains("cluster_version"))
    throw StatusError(Status::kInvalidArgument, "the daemon has a release before 0.5.0, which has no cluster version");
  NamesByVersion names;
  for (const nlohmann::json& node : status.at("nodes"))
    names[node.at("max_cluster_version")].push_back(node.at("name"));
  if (names.empty())
    throw StatusError(Status::kUnavailable, "this node has not joined the cluster; see `coblob status`");
  for (auto& [version, version_names] : names) std::ranges::sort(version_names);

  const int cluster_version = status.at("cluster_version");
  if (is_json) {
    nlohmann::ordered_json summary{{"cluster_version", cluster_version},
                                   {"can_finalize", names.begin()->first > cluster_version}};
    for (const auto& [version, version_names] : names)
      summary["nodes_by_max_cluster_version"][std::to_string(version)] = version_names;
    return fmt::print("{}\n", summary.dump(2, ' ', /*ensure_ascii=*/true));
  }
  fmt::print("Cluster version  {}\n", cluster_version);
  for (const auto& [version, version_names] : names)
    fmt::print("Up to version {:<3}{}\n", version, format_name_list(version_names));
  fmt::print("Can finalize     {}\n", describe_finalization(cluster_version, names));
}

}  // namespace coblob::cli
