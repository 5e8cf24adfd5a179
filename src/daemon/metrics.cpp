#include "daemon/metrics.h"

#include <absl/strings/escaping.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <boost/core/demangle.hpp>
#include <limits>

#include "protocol/format/messages.h"

namespace coblob::daemon {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The result is valid until the next call.
MetricFamily& add_family(Families& families, std::string_view name, const char* description) {
  const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
  return families.emplace_back(MetricFamily{"coblob_" + std::string(name), description, type});
}

void add_sample(MetricFamily& family, double value, std::vector<ClientMetric::Label> labels = {}) {
  ClientMetric& sample = family.metric.emplace_back();
  sample.label = std::move(labels);
  sample.counter.value = sample.gauge.value = value;
}

void add_histogram(Families& families, std::string_view name, const char* description, const LatencyHistogram& source) {
  MetricFamily& family = add_family(families, name, description);
  family.type = MetricType::Histogram;
  ClientMetric::Histogram& histogram = family.metric.emplace_back().histogram;
  histogram.sample_sum = convert_to_seconds(source.sum);
  for (size_t index = 0; index < source.bucket_counts.size(); ++index) {
    histogram.sample_count += source.bucket_counts[index];
    histogram.bucket.push_back({histogram.sample_count, convert_to_seconds(LatencyHistogram::get_upper_bound(index))});
  }
  histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
}

void add_node_families(Families& families, const Snapshot& snapshot) {
  const DaemonConfig& config = snapshot.config;
  add_sample(add_family(families, "node_info", "Identity of this node."), 1,
             {{"node", config.node.name}, {"cluster", config.transport.cluster_name}, {"version", COBLOB_VERSION}});
  add_sample(add_family(families, "cache_only", "1 if this node has node.role = \"cache\"."),
             config.role == NodeRole::kCache);
  add_sample(add_family(families, "ready", "1 if this node is serving and holds its cache leases."),
             !find_readiness_failure(snapshot.node, config.node, snapshot.problems));
  add_sample(add_family(families, "safe_to_stop", "1 if the other nodes have and can keep all data of this one."),
             snapshot.node.is_safe_to_stop);
  if (config.role == NodeRole::kStorage) {
    add_sample(add_family(families, "quorum_lease", "1 if a majority of the voters lets this node serve."),
               snapshot.node.quorum.has_quorum_lease);
  }
  add_sample(
      add_family(families, "ignored_branch", "1 if etcd or a peer has a record log that contradicts this node's."),
      !snapshot.node.quorum.ignored_branch.empty());
  add_sample(add_family(families, "etcd_space_alarm", "1 if etcd has its NOSPACE alarm, and refuses all changes."),
             snapshot.problems.has_etcd_space_alarm);
  add_sample(
      add_family(families, "persistence_lag_seconds", "Age of the oldest commit that waits for this node's disk."),
      convert_to_seconds(snapshot.node.persistence.lag));
  add_sample(add_family(families, "persistence_failing", "1 if this node's disk is full, failing or beyond max_lag."),
             !snapshot.node.persistence.failure.empty());
  add_sample(add_family(families, "link_delay_seconds", "Queueing delay to the median peer."),
             convert_to_seconds(snapshot.node.link_delay));
  MetricFamily& congestion =
      add_family(families, "congested", "1 if this node (link), or many nodes (cluster), limit their send rate.");
  add_sample(congestion, snapshot.node.is_link_congested, {{"scope", "link"}});
  add_sample(congestion, snapshot.node.is_cluster_congested, {{"scope", "cluster"}});
  MetricFamily& degradation = add_family(families, "degraded_node", "1 for each slow node.");
  for (const protocol::PeerStatus& node : snapshot.node.nodes) {
    if (node.is_slow) add_sample(degradation, 1, {{"peer", node.name}, {"cause", "slow"}});
  }
  // Each daemon exports only its own level, because a busy cluster has many weak nodes.
  add_sample(add_family(families, "weak_node", "1 if this node owns no shards for lack of capacity."),
             std::ranges::any_of(snapshot.node.nodes, [&](const protocol::PeerStatus& node) {
               return node.is_weak && node.name == snapshot.config.node.name;
             }));
  add_sample(add_family(families, "uptime_seconds", "Time since this daemon started."),
             convert_to_seconds(snapshot.uptime));
  MetricFamily& expiry = add_family(families, "certificate_expiry_timestamp_seconds",
                                    "Unix time at which this node's certificate or its authority expires.");
  if (const auto time = snapshot.certificate_expiry_time) add_sample(expiry, time->time_since_epoch().count());
}

void add_memory_families(Families& families, const std::vector<MemoryBudget>& budgets) {
  MetricFamily& usage = add_family(families, "memory_used_bytes", "Memory charged to each budget.");
  for (const MemoryBudget& budget : budgets) add_sample(usage, budget.used_bytes, {{"budget", budget.name}});
  MetricFamily& limits = add_family(families, "memory_limit_bytes", "Size of each memory budget.");
  for (const MemoryBudget& budget : budgets) add_sample(limits, budget.limit_bytes, {{"budget", budget.name}});
}

void add_policy_families(Families& families, const std::vector<PolicyInfo>& policies) {
  const auto add_policy_family = [&](const char* name, const char* description, const auto& get_bytes) {
    MetricFamily& family = add_family(families, name, description);
    for (const PolicyInfo& info : policies) {
      if (const std::optional<uint64_t> byte_count = get_bytes(info))
        add_sample(family, *byte_count, {{"prefix", absl::CHexEscape(info.prefix)}});
    }
  };
  add_policy_family("policy_used_bytes", "Size of the blobs of each policy in the whole cluster, each counted once.",
                    std::mem_fn(&PolicyInfo::used_bytes));
  add_policy_family("policy_evictable_bytes", "The part of that which is evictable.",
                    std::mem_fn(&PolicyInfo::evictable_bytes));
  add_policy_family("policy_quota_bytes", "Quota of each policy that has one.", [](const PolicyInfo& info) {
    return info.policy.quota_bytes != 0 ? std::optional(info.policy.quota_bytes) : std::nullopt;
  });
}

void add_read_families(Families& families, const protocol::ReadWaits& waits) {
  MetricFamily& counts = add_family(families, "read_waits_total", "Reads that waited in the daemon, by cause.");
  for (size_t index = 0; index < waits.by_cause.size(); ++index) {
    add_sample(counts, waits.by_cause[index].read_count, {{"cause", kReadWaitCauseNames[index]}});
  }
  MetricFamily& causes = add_family(families, "read_wait_seconds_total", "Time that reads waited, by cause.");
  for (size_t index = 0; index < waits.by_cause.size(); ++index) {
    add_sample(causes, convert_to_seconds(waits.by_cause[index].wait), {{"cause", kReadWaitCauseNames[index]}});
  }
  MetricFamily& owners = add_family(families, "owner_read_wait_seconds_total",
                                    "Time that reads waited, for the 16 owners with the longest recent waits.");
  for (const auto& [name, wait] : waits.by_owner) add_sample(owners, convert_to_seconds(wait), {{"owner", name}});
}

template <typename... MessageTypes>
void add_message_family(Families& families, const protocol::MessageCounts& counts,
                        std::variant<MessageTypes...>* /*tag*/) {
  MetricFamily& family = add_family(families, "sent_messages_by_type_total",
                                    "Messages to other nodes. The types can change in any release.");
  const auto add_type = [&](uint8_t type_id, const std::type_info& type) {
    if (counts[type_id] == 0) return;
    const std::string name = boost::core::demangle(type.name());
    add_sample(family, counts[type_id], {{"type", name.substr(name.rfind(':') + 1)}});
  };
  (add_type(MessageTypes::kTypeId, typeid(MessageTypes)), ...);
}

void add_stage_family(Families& families, const protocol::WaitingWrites& writes) {
  MetricFamily& family = add_family(families, "waiting_writes", "Writes that wait on this node, by stage.");
  add_sample(family, writes.writer_queue, {{"stage", "writer_queue"}});
  add_sample(family, writes.owner_queue, {{"stage", "owner_queue"}});
  add_sample(family, writes.quota, {{"stage", "quota"}});
  add_sample(family, writes.staging, {{"stage", "staging"}});
  add_sample(family, writes.replication, {{"stage", "replication"}});
  add_sample(family, writes.invalidation, {{"stage", "invalidation"}});
  add_sample(family, writes.term_barrier, {{"stage", "term_barrier"}});
}

void add_write_families(Families& families, const Snapshot& snapshot) {
  add_stage_family(families, snapshot.node.waiting_writes);
  MetricFamily& counts = add_family(families, "writes_total", "Writes of this node's workers, by outcome.");
  for (size_t index = 0; index < snapshot.writes.counts_by_status.size(); ++index) {
    add_sample(counts, snapshot.writes.counts_by_status[index],
               {{"status", get_status_name(static_cast<Status>(index))}});
  }
  add_histogram(families, "write_duration_seconds", "Time from the receipt of a write until its reply.",
                snapshot.writes.latencies);
  add_histogram(families, "invalidation_duration_seconds", "Time until an invalidation round settles.",
                snapshot.invalidation_latencies);

  MetricFamily& delay = add_family(families, "slowest_peer_write_delay_seconds",
                                   "How long owned writes recently waited for the slowest peer.");
  const auto slowest = std::ranges::max_element(snapshot.node.nodes, {}, &protocol::PeerStatus::write_delay);
  if (slowest == snapshot.node.nodes.end() || slowest->write_delay == Duration::zero()) return;
  add_sample(delay, convert_to_seconds(slowest->write_delay), {{"peer", slowest->name}});
}

}  // namespace

std::string format_metrics(const Snapshot& snapshot) {
  Families families;
  add_node_families(families, snapshot);
  add_memory_families(families, list_memory_budgets(snapshot));
  add_policy_families(families, snapshot.node.policies);
  add_read_families(families, snapshot.node.read_waits);
  add_write_families(families, snapshot);
  add_message_family(families, snapshot.node.sent_message_counts, static_cast<protocol::Message*>(nullptr));
  add_histogram(families, "control_batch_duration_seconds",
                "Time that the control thread spends on one batch of events.", snapshot.batch_durations);
  for (const Measurement& measurement : list_known_measurements(snapshot)) {
    add_sample(add_family(families, measurement.metric_name, measurement.description), measurement.value);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace coblob::daemon
