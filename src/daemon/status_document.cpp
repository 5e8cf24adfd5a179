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

Json describe_summary(const Snapshot& snapshot) {
  const protocol::NodeConfig& config = snapshot.config.node;
  Json summary = {{"name", config.name},
                  {"id", config.id},
                  {"pid", getpid()},
                  {"version", COBLOB_VERSION},
                  {"uptime_seconds", std::chrono::duration<double>(snapshot.uptime).count()},
                  {"phase", get_phase_name(snapshot.node.phase)},
                  {"is_ready", !find_readiness_failure(snapshot.node, config)},
                  {"is_safe_to_stop", snapshot.node.is_safe_to_stop},
                  {"cluster_name", snapshot.config.transport.cluster_name},
                  {"cluster_id", fmt::format("{:016x}", snapshot.node.cluster_id)},
                  {"cache_lease_ms", convert_to_milliseconds(config.cluster.cache_lease)},
                  {"ownership_lease_ms", convert_to_milliseconds(config.cluster.ownership_lease)}};
  for (const MemoryBudget& budget : list_memory_budgets(snapshot)) {
    summary["memory"][budget.name] = {{"used_bytes", budget.used_bytes}, {"limit_bytes", budget.limit_bytes}};
  }
  for (const Measurement& measurement : list_measurements(snapshot)) {
    summary[Json::json_pointer(measurement.json_pointer)] = measurement.value;
  }
  return summary;
}

Json describe_element(const protocol::PeerStatus& node) {
  return {{"id", node.id},
          {"name", node.name},
          {"address", node.address},
          {"failure_domain", node.failure_domain},
          {"is_responsive", node.is_responsive},
          {"is_draining", node.is_draining},
          {"owned_shard_count", node.owned_shard_count},
          {"replica_count", node.replica_count},
          {"write_delay_ms", convert_to_milliseconds(node.write_delay)}};
}

Json describe_element(const protocol::ShardStatus& shard) {
  return {{"epoch", shard.epoch},
          {"members", shard.members},
          {"is_under_replicated", shard.is_under_replicated},
          {"is_lost", shard.is_lost}};
}

Json describe_element(const protocol::HotKey& key) {
  return {{"key", absl::CHexEscape(key.key)}, {"invalidation_count", key.invalidation_count}};
}

Json describe_element(const mirror::KeyStatistics& key) {
  return {{"key", absl::CHexEscape(key.key)}, {"reads_per_second", key.reads_per_second}};
}

Json describe_element(const mirror::WorkerStatistics& worker) {
  return {{"pid", worker.process_id},
          {"hit_count", worker.hit_count},
          {"pin_count", worker.pin_count},
          {"pinned_bytes", worker.pinned_bytes},
          {"retained_bytes", worker.retained_bytes}};
}

Json describe_array(const auto& elements) {
  Json array = Json::array();
  for (const auto& element : elements) array.push_back(describe_element(element));
  return array;
}

}  // namespace

std::string format_status_document(const Snapshot& snapshot) {
  std::vector<mirror::WorkerStatistics> workers = snapshot.mirror.workers;
  std::ranges::sort(workers, std::greater(), &mirror::WorkerStatistics::pinned_bytes);
  Json document = describe_summary(snapshot);
  document["workers"] = describe_array(workers);
  document["most_read_keys"] = describe_array(snapshot.mirror.most_read_keys);
  document["most_invalidated_keys"] = describe_array(snapshot.node.hot_keys);
  document["nodes"] = describe_array(snapshot.node.nodes);
  document["shards"] = describe_array(snapshot.node.shards);
  return serialize_json(document);
}

std::string format_status_summary(const Snapshot& snapshot) { return serialize_json(describe_summary(snapshot)); }

}  // namespace coblob::daemon
