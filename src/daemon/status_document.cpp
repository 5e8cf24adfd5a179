#include "daemon/status_document.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace coblob::daemon {
namespace {

using Json = nlohmann::ordered_json;

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

std::string serialize_json(const Json& json) { return json.dump(-1, ' ', true, Json::error_handler_t::replace); }

Json describe_read_waits(const protocol::ReadWaits& waits) {
  using Seconds = std::chrono::duration<double>;
  Json causes;
  for (size_t index = 0; index < waits.by_cause.size(); ++index) {
    const auto& [read_count, wait] = waits.by_cause[index];
    causes[kReadWaitCauseNames[index]] = {{"read_count", read_count}, {"seconds", Seconds(wait).count()}};
  }
  Json owners = Json::array();
  for (const auto& [name, wait] : waits.by_owner)
    owners.push_back({{"name", name}, {"seconds", Seconds(wait).count()}});
  return {{"by_cause", causes}, {"by_owner", owners}};
}

Json describe_summary(const Snapshot& snapshot) {
  const protocol::NodeConfig& config = snapshot.config.node;
  const std::optional<std::string> readiness_failure = find_readiness_failure(snapshot.node, config, snapshot.problems);
  Json summary = {{"name", config.name},
                  {"role", get_role_name(snapshot.config.role)},
                  {"id", config.id},
                  {"pid", getpid()},
                  {"version", COBLOB_VERSION},
                  {"uptime_seconds", std::chrono::duration<double>(snapshot.uptime).count()},
                  {"phase", get_phase_name(snapshot.node.phase)},
                  {"is_ready", !readiness_failure},
                  {"readiness_failure", readiness_failure.value_or("")},
                  {"is_cluster_state_known", snapshot.node.is_cluster_state_known},
                  {"is_safe_to_stop", snapshot.node.is_safe_to_stop},
                  {"stop_consequence", describe_stop_consequence(snapshot.problems, snapshot.node.is_safe_to_stop,
                                                                 snapshot.node.stop_consequence)},
                  {"is_link_congested", snapshot.node.is_link_congested},
                  {"is_cluster_congested", snapshot.node.is_cluster_congested},
                  {"link_delay_ms", convert_to_milliseconds(snapshot.node.link_delay)},
                  {"max_batch_duration_ms", convert_to_milliseconds(snapshot.max_batch_duration)},
                  {"capacity", {{"fullest_node", snapshot.node.fullest_node_name}}},
                  {"record_problem", snapshot.node.record_problem},
                  {"has_etcd_space_alarm", snapshot.problems.has_etcd_space_alarm},
                  {"wait_reason", snapshot.node.wait_reason},
                  {"quorum",
                   {{"is_voter", snapshot.node.quorum.is_voter},
                    {"has_lease", snapshot.node.quorum.has_quorum_lease},
                    {"ignored_branch", snapshot.node.quorum.ignored_branch}}},
                  {"persistence",
                   {{"is_enabled", snapshot.node.persistence.is_enabled},
                    {"failure", snapshot.node.persistence.failure},
                    {"lag_ms", convert_to_milliseconds(snapshot.node.persistence.lag)}}},
                  {"cluster_name", snapshot.config.transport.cluster_name},
                  {"cluster_id", fmt::format("{:016x}", snapshot.node.cluster_id)},
                  {"history_id", snapshot.node.history_id},
                  {"node_lease_ms", convert_to_milliseconds(config.node_lease)},
                  {"cache_lease_ms", convert_to_milliseconds(config.cluster.cache_lease)},
                  {"ownership_lease_ms", convert_to_milliseconds(config.cluster.ownership_lease)}};
  const std::optional<protocol::ParentStatus>& parent = snapshot.node.parent;
  summary["parent"] = parent ? Json{{"name", parent->name}, {"address", parent->address}} : Json();
  summary["read_waits"] = describe_read_waits(snapshot.node.read_waits);
  for (const MemoryBudget& budget : list_memory_budgets(snapshot)) {
    summary["memory"][budget.name] = {{"used_bytes", budget.used_bytes}, {"limit_bytes", budget.limit_bytes}};
  }
  for (const Measurement& measurement : list_measurements(snapshot)) {
    summary[Json::json_pointer(measurement.json_pointer)] = measurement.value;
  }
  return summary;
}

const char* describe_degradation(const protocol::PeerStatus& node) {
  if (node.is_slow) return "slow";
  return node.is_weak ? "weak" : "";
}

std::string format_element(const protocol::PeerStatus& node) {
  return fmt::format(R"({{"id":{},"name":{},"address":{},"failure_domain":{},"is_responsive":{},)"
                     R"("is_draining":{},"owned_shard_count":{},"replica_count":{},"write_delay_ms":{},)"
                     R"("degradation":"{}","max_cluster_version":{}}})",
                     node.id, serialize_json(node.name), serialize_json(node.address),
                     serialize_json(node.failure_domain), node.is_responsive, node.is_draining, node.owned_shard_count,
                     node.replica_count, convert_to_milliseconds(node.write_delay), describe_degradation(node),
                     node.max_cluster_version);
}

std::string format_element(const protocol::ShardStatus& shard) {
  return fmt::format(R"({{"epoch":{},"members":[{}],"is_under_replicated":{},"is_lost":{},"holders":[{}]}})",
                     shard.epoch, fmt::join(shard.members, ","), shard.is_under_replicated, shard.is_lost,
                     fmt::join(shard.holders, ","));
}

std::string format_element(const protocol::AwaitedNode& node) {
  return serialize_json({{"id", node.id},
                         {"name", node.name},
                         {"address", node.address},
                         {"state", protocol::get_holder_state_name(node.state)}});
}

std::string format_element(const protocol::ChildStatus& child) {
  return serialize_json({{"name", child.name},
                         {"has_lease", child.has_lease},
                         {"stream_version", child.stream_version},
                         {"acknowledgement_delay_ms", convert_to_milliseconds(child.acknowledgement_delay)}});
}

std::string format_element(const std::string& name) { return serialize_json(name); }

std::string format_element(const protocol::HotKey& key) {
  return serialize_json({{"key", absl::CHexEscape(key.key)}, {"invalidation_count", key.invalidation_count}});
}

std::string format_element(const protocol::PrefixStatus& status) {
  return serialize_json(
      {{"prefix", absl::CHexEscape(status.prefix)}, {"subscription_count", status.subscription_count}});
}

std::string format_element(const PolicyInfo& info) {
  return serialize_json({{"prefix", absl::CHexEscape(info.prefix)},
                         {"quota_bytes", info.policy.quota_bytes != 0 ? Json(info.policy.quota_bytes) : Json()},
                         {"is_evictable", info.policy.is_evictable},
                         {"used_bytes", info.used_bytes},
                         {"evictable_bytes", info.evictable_bytes}});
}

std::string format_element(const mirror::KeyStatistics& key) {
  return serialize_json({{"key", absl::CHexEscape(key.key)}, {"reads_per_second", key.reads_per_second}});
}

std::string format_element(const mirror::WorkerStatistics& worker) {
  return serialize_json({{"pid", worker.process_id},
                         {"hit_count", worker.hit_count},
                         {"pin_count", worker.pin_count},
                         {"pinned_bytes", worker.pinned_bytes},
                         {"retained_bytes", worker.retained_bytes}});
}

std::string format_element(const protocol::DomainStatus& domain) {
  return serialize_json({{"name", domain.name},
                         {"node_count", domain.node_count},
                         {"is_safe_to_stop", domain.is_safe_to_stop},
                         {"stop_consequence", domain.stop_consequence}});
}

// Adds an array to a serialized object. A JSON tree of thousands of shards would stall the control thread.
void append_array(std::string& object, std::string_view name, const auto& elements) {
  object.pop_back();
  object += fmt::format(R"(,"{}":[)", name);
  for (const auto& element : elements) {
    if (object.back() != '[') object += ',';
    object += format_element(element);
  }
  object += "]}";
}

}  // namespace

std::string format_status_document(const Snapshot& snapshot) {
  std::vector<mirror::WorkerStatistics> workers = snapshot.mirror.workers;
  std::ranges::sort(workers, std::greater(), &mirror::WorkerStatistics::pinned_bytes);
  std::vector<protocol::DomainStatus> domains = snapshot.node.failure_domains;
  for (protocol::DomainStatus& domain : domains)
    domain.stop_consequence =
        describe_stop_consequence(snapshot.problems, domain.is_safe_to_stop, domain.stop_consequence);
  std::string document = format_status_summary(snapshot);
  append_array(document, "failure_domains", domains);
  append_array(document, "workers", workers);
  append_array(document, "most_read_keys", snapshot.mirror.most_read_keys);
  append_array(document, "most_invalidated_keys", snapshot.node.hot_keys);
  append_array(document, "subscriptions", snapshot.node.subscriptions);
  append_array(document, "policies", snapshot.node.policies);
  append_array(document, "nodes", snapshot.node.nodes);
  append_array(document, "children", snapshot.node.children);
  append_array(document, "awaited_nodes", snapshot.node.awaited_nodes);
  append_array(document, "missing_voters", snapshot.node.quorum.missing_voters);
  append_array(document, "nodes_without_persistence", snapshot.node.nodes_without_persistence);
  append_array(document, "shards", snapshot.node.shards);
  return document;
}

std::string format_status_summary(const Snapshot& snapshot) { return serialize_json(describe_summary(snapshot)); }

}  // namespace coblob::daemon
