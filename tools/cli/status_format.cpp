#include "cli/status_format.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

namespace coblob::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxNodeRowCount = 20;
constexpr size_t kMaxRankingRowCount = 5;

std::string format_number(const json& value) { return fmt::format("{:.0f}", value.get<double>()); }
std::string format_name(const json& value) { return absl::CHexEscape(value.get<std::string>()); }
// The daemon has escaped the key.
std::string format_key(const json& value) { return value.get<std::string>(); }

std::string format_bytes(const json& value) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  double amount = value.get<double>();
  size_t unit_index = 0;
  for (; amount >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) amount /= 1024;
  return fmt::format("{:.{}f} {}", amount, unit_index == 0 ? 0 : 1, kUnits[unit_index]);
}

struct Column {
  const char* heading;
  const char* field;
  std::string (*format_cell)(const json&) = format_number;
};

std::string format_table(const json& rows, size_t max_row_count, const std::vector<Column>& columns) {
  if (rows.empty()) return "";
  const size_t row_count = std::min(rows.size(), max_row_count);
  std::vector<std::string> lines(row_count + 1);
  size_t width = 0;
  for (const Column& column : columns) {
    const size_t offset = width == 0 ? 0 : width + 2;
    for (size_t index = 0; index <= row_count; ++index) {
      lines[index].resize(offset, ' ');
      lines[index] += index == 0 ? column.heading : column.format_cell(rows[index - 1].at(column.field));
      width = std::max(width, lines[index].size());
    }
  }
  if (rows.size() > row_count) lines.push_back(fmt::format("({} more with --json)", rows.size() - row_count));
  return fmt::format("\n{}\n", fmt::join(lines, "\n"));
}

std::string format_capacity(const json& capacity) {
  constexpr uint64_t kCopyCount = 3;
  const uint64_t used_bytes = capacity.at("used_bytes");
  if (capacity.at("limit_bytes") == 0) return "";
  return fmt::format("Capacity      {} of blobs stored, {} free; the fullest node, {}, has {} free\n",
                     format_bytes(used_bytes / kCopyCount), format_bytes(capacity.at("writable_bytes")),
                     format_name(capacity.at("fullest_node")), format_bytes(capacity.at("min_free_bytes")));
}

std::string format_network(const json& status) {
  const char* state = status.at("is_link_congested") ? "CONGESTED at this node" : "not congested";
  if (status.at("is_cluster_congested")) state = "CONGESTED at many nodes";
  return fmt::format("Network       {}; queueing delay to peers {} ms\n", state,
                     format_number(status.at("link_delay_ms")));
}

std::string format_stop_safety(const json& status) {
  const std::string consequence = format_name(status.at("stop_consequence"));
  if (!status.at("is_safe_to_stop")) return "no: " + consequence;
  return consequence.empty() ? "yes" : "only for the data: " + consequence;
}

// A daemon before release 0.5.0 has no quorum.
std::string format_quorum(const json& status) {
  const auto quorum = status.find("quorum");
  if (quorum == status.end() || quorum->at("voter_count") == 0) return "";
  std::vector<std::string> missing_names;
  for (const json& name : status.at("missing_voters")) missing_names.push_back(format_name(name));
  return fmt::format("Quorum        {}: {} voters, {} missing; record log entry {} of {} is in effect\n",
                     quorum->at("has_lease") ? "yes" : "NO", format_number(quorum->at("voter_count")),
                     missing_names.size(), format_number(quorum->at("effective_index")),
                     format_number(quorum->at("newest_index"))) +
         (missing_names.empty() ? "" : fmt::format("Missing       {}\n", fmt::join(missing_names, " ")));
}

std::string format_persistence(const json& status) {
  const auto persistence = status.find("persistence");
  if (persistence == status.end() || !persistence->at("is_enabled")) return "";
  const std::string failure = persistence->at("failure");
  return fmt::format("Disk log      {}; {} on disk, lag {} ms, {} replicas without a checkpoint\n",
                     failure.empty() ? "ok" : fmt::format("FAILING ({})", failure),
                     format_bytes(persistence->at("disk_bytes")), format_number(persistence->at("lag_ms")),
                     format_number(persistence->at("unlogged_replica_count")));
}

// A daemon before release 0.6.0 has neither is_cluster_state_known nor nodes_without_persistence.
std::string format_cluster_state(const json& status) {
  if (!status.value("is_cluster_state_known", true)) return "Shards        unknown until this node has joined\n";
  std::vector<std::string> names;
  for (const json& name : status.value("nodes_without_persistence", json::array())) names.push_back(format_name(name));
  return fmt::format("Shards        {} in total, {} under-replicated, {} lost\n",
                     format_number(status.at("shard_count")), format_number(status.at("under_replicated_shard_count")),
                     format_number(status.at("lost_shard_count"))) +
         format_capacity(status.at("capacity")) +
         (names.empty() ? "" : fmt::format("Persistence   MIXED: disabled on {}\n", fmt::join(names, " ")));
}

std::string format_node_line(const json& status) {
  const auto get_count = [&](const char* field) { return format_number(status.at(field)); };
  return fmt::format("Node          {} (pid {}): {}, {}, up {} s\n", format_name(status.at("name")), get_count("pid"),
                     format_name(status.at("phase")),
                     status.at("is_ready")
                         ? "ready"
                         : fmt::format("not ready ({})", status.at("readiness_failure").get<std::string>()),
                     get_count("uptime_seconds"));
}

std::string format_cache_node_summary(const json& status) {
  const json& parent = status.at("parent");
  return format_node_line(status) +
         fmt::format(
             "Cluster       {}: this node is cache-only\nParent        {}\n", format_name(status.at("cluster_name")),
             parent.is_null() ? "none" : format_name(parent.at("name")) + " at " + format_name(parent.at("address")));
}

std::string format_summary(const json& status) {
  if (status.value("role", "") == "cache") return format_cache_node_summary(status);
  const json evictable_bytes = status.value("evictable_bytes", json(0));
  const auto get_count = [&](const char* field) { return format_number(status.at(field)); };
  return format_node_line(status) +
         fmt::format("Cluster       {}: {} of {} nodes responsive\n", format_name(status.at("cluster_name")),
                     get_count("responsive_node_count"), get_count("node_count")) +
         format_quorum(status) + format_cluster_state(status) + format_network(status) +
         fmt::format("Stored here   {} blobs in {} shards{}\n", get_count("replica_blob_count"),
                     get_count("replica_count"),
                     evictable_bytes == 0 ? "" : "; " + format_bytes(evictable_bytes) + " are evictable") +
         format_persistence(status) + fmt::format("Safe to stop  {}\n", format_stop_safety(status));
}

std::string format_memory(const json& memory) {
  json rows = json::array();
  for (const char* name : {"replicas", "cache", "staging", "pins", "total"}) {
    rows.push_back(memory.at(name));
    rows.back()["name"] = name;
  }
  return format_table(
      rows, rows.size(),
      {{"MEMORY", "name", format_name}, {"USED", "used_bytes", format_bytes}, {"LIMIT", "limit_bytes", format_bytes}});
}

std::string format_read_waits(const json& status) {
  const auto waits = status.find("read_waits");
  if (waits == status.end()) return "";
  const auto format_seconds = [](const json& value) { return fmt::format("{:.3f}", value.get<double>()); };
  json causes = json::array();
  for (const auto& [name, cause] : waits->at("by_cause").items()) {
    if (cause.at("read_count") == 0) continue;
    causes.push_back(cause);
    causes.back()["name"] = name;
  }
  return format_table(causes, causes.size(),
                      {{"READ WAIT CAUSE", "name", format_name},
                       {"READS", "read_count"},
                       {"SECONDS", "seconds", format_seconds}}) +
         format_table(waits->at("by_owner"), kMaxRankingRowCount,
                      {{"READ WAIT (s)", "seconds", format_seconds}, {"FOR OWNER", "name", format_name}});
}

// The table may be truncated, so unresponsive and slow nodes are first.
std::string format_nodes(json nodes) {
  for (json& node : nodes) {
    node["state"] = node.at("is_draining") ? "draining" : "responsive";
    if (const std::string cause = node.at("degradation"); !cause.empty()) node["state"] = "DEGRADED: " + cause;
    if (!node.at("is_responsive")) node["state"] = "UNRESPONSIVE";
  }
  const auto get_sort_key = [](const json& node) {
    const std::string name = node.at("name");
    return std::tuple(node.at("is_responsive").get<bool>(), node.at("degradation").get<std::string>().empty(),
                      -node.at("write_delay_ms").get<int64_t>(), !node.at("is_draining"), name.size(), name);
  };
  std::sort(nodes.begin(), nodes.end(),
            [&](const json& left, const json& right) { return get_sort_key(left) < get_sort_key(right); });
  return format_table(nodes, kMaxNodeRowCount,
                      {{"NODE", "name", format_name},
                       {"ADDRESS", "address", format_name},
                       {"STATE", "state", format_name},
                       {"OWNED SHARDS", "owned_shard_count"},
                       {"REPLICAS", "replica_count"},
                       {"DELAYS WRITES (ms)", "write_delay_ms"}});
}

}  // namespace

json convert_policies(const std::vector<PolicyInfo>& policies) {
  json rows = json::array();
  for (const auto& [prefix, policy, used_bytes, evictable_bytes] : policies) {
    rows.push_back({{"prefix", absl::CHexEscape(prefix)},
                    {"quota_bytes", policy.quota_bytes != 0 ? json(policy.quota_bytes) : json()},
                    {"is_evictable", policy.is_evictable},
                    {"used_bytes", used_bytes},
                    {"evictable_bytes", evictable_bytes}});
  }
  return rows;
}

std::string format_policies(const json& policies) {
  const auto format_quota = [](const json& value) { return value.is_null() ? "none" : format_bytes(value); };
  return format_table(
      policies, SIZE_MAX,
      {{"POLICY", "prefix", format_key},
       {"QUOTA", "quota_bytes", format_quota},
       {"USED", "used_bytes", format_bytes},
       {"EVICTABLE", "evictable_bytes", format_bytes},
       {"NEW BLOBS", "is_evictable", [](const json& value) { return std::string(value ? "evictable" : "kept"); }}});
}

std::string format_status(const json& status) {
  std::vector<json> pinning_workers = status.at("workers");
  std::erase_if(pinning_workers, [](const json& worker) { return worker.at("pin_count") == 0; });
  const std::string record_problem = status.at("record_problem");
  return format_summary(status) + (record_problem.empty() ? "" : fmt::format("Records       {}\n", record_problem)) +
         format_table(status.at("awaited_nodes"), SIZE_MAX,
                      {{"MAY HAVE THE ONLY COPY", "name", format_name},
                       {"ADDRESS", "address", format_name},
                       {"STATE", "state", format_name}}) +
         format_memory(status.at("memory")) + format_policies(status.value("policies", json::array())) +
         format_nodes(status.at("nodes")) +
         format_table(status.value("children", json::array()), kMaxNodeRowCount,
                      {{"CACHE-ONLY CHILD", "name", format_key},
                       {"LEASE", "has_lease", [](const json& value) { return std::string(value ? "yes" : "NO"); }},
                       {"DELAY (ms)", "acknowledgement_delay_ms"}}) +
         format_read_waits(status) +
         format_table(status.at("most_read_keys"), kMaxRankingRowCount,
                      {{"READS/S", "reads_per_second"}, {"KEY", "key", format_key}}) +
         format_table(status.at("most_invalidated_keys"), kMaxRankingRowCount,
                      {{"INVALIDATIONS", "invalidation_count"}, {"KEY", "key", format_key}}) +
         format_table(status.value("subscriptions", json::array()), kMaxNodeRowCount,
                      {{"SUBSCRIPTIONS", "subscription_count"}, {"PREFIX", "prefix", format_key}}) +
         format_table(pinning_workers, kMaxRankingRowCount,
                      {{"WORKER PID", "pid"},
                       {"VIEWS", "pin_count"},
                       {"PINNED", "pinned_bytes", format_bytes},
                       {"RETAINED", "retained_bytes", format_bytes}});
}

}  // namespace coblob::cli
