#include "simulator/quota_monitor.h"

#include "protocol/replication/replica.h"

namespace coblob::simulator {
namespace {

constexpr Duration kQuotaSampleInterval = 10ms;

class QuotaMonitor : public std::enable_shared_from_this<QuotaMonitor> {
 public:
  explicit QuotaMonitor(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  void check_periodically() {
    std::vector<Daemon*> daemons = cluster_.get_running_daemons();
    std::erase_if(daemons, [](Daemon* daemon) { return !daemon->get_node().get_context().has_joined; });
    for (Daemon* daemon : daemons) adopt_table(daemon->get_node().get_context().map.get_policies());
    const auto policy_count = static_cast<protocol::PolicyIndex>(policies_.size());
    for (protocol::PolicyIndex policy = 0; policy < policy_count; ++policy) {
      if (table_->get_policies()[policy].policy.quota_bytes != 0) check_policy(policy, daemons);
    }
    context_.scheduler.schedule_action(kQuotaSampleInterval,
                                       [self = shared_from_this()] { self->check_periodically(); });
  }

 private:
  struct ObservedPolicy {
    uint64_t first_revision = 0;  // Since which it has had its quota and its keys.
    // Those that enforce the policy, and have no staged write that they admitted earlier.
    std::set<const Daemon*> enforcing_daemons;
    // A new quota can be below the use, which then must not rise. It is unset until all nodes enforce the policy.
    std::optional<uint64_t> limit_bytes;
    uint64_t reset_epoch_sum = 0;
  };

  // Of the blobs of a policy, over the outcomes of its uncommitted writes.
  struct UsageRange {
    uint64_t min_bytes = 0;
    uint64_t max_bytes = 0;
    uint64_t reset_epoch_sum = 0;
  };

  void adopt_table(const std::shared_ptr<const protocol::PolicyTable>& table) {
    if (table->get_revision() <= table_->get_revision()) return;
    std::vector<ObservedPolicy> policies;
    while (policies.size() < table->get_policies().size()) {
      const auto previous = table->find_same_quota(static_cast<protocol::PolicyIndex>(policies.size()), *table_);
      policies.push_back(previous ? policies_[*previous] : ObservedPolicy{table->get_revision()});
    }
    policies_ = std::move(policies);
    table_ = table;
  }

  // Returns the complete replica of a member with the most commits, or null.
  const protocol::Replica* find_newest_replica(ShardId shard, const protocol::ShardRecord& record) {
    const protocol::Replica* newest = nullptr;
    for (const NodeId node : record.get_nodes()) {
      if (!cluster_.has_daemon(node) || !cluster_.get_daemon(node).is_running()) continue;
      const protocol::Replica* replica = cluster_.get_daemon(node).get_node().find_replica(shard);
      if (replica != nullptr && replica->is_complete() &&
          (newest == nullptr || replica->get_commit().version > newest->get_commit().version))
        newest = replica;
    }
    return newest;
  }

  // Returns nullopt if a shard is lost or has no complete replica.
  std::optional<UsageRange> measure_usage(protocol::PolicyIndex policy) {
    UsageRange usage;
    for (KeyIndex key = 0; key < context_.config.keys.size(); ++key) {
      const std::string& name = context_.config.keys[key];
      if (table_->find_policy(name) != policy) continue;
      const ShardId shard = context_.get_shard(key);
      const protocol::ShardRecord& record = cluster_.get_assignment(shard).update.record;
      const protocol::Replica* replica = record.is_lost ? nullptr : find_newest_replica(shard, record);
      if (replica == nullptr) return std::nullopt;
      const protocol::Replica::Blob* blob = replica->find_blob(name);
      uint64_t min_bytes = blob != nullptr ? protocol::Replica::get_footprint(name, blob->payload) : 0;
      // A former owner may have committed a part of the log.
      if (min_bytes != 0) min_bytes = std::min(min_bytes, replica->get_latest_state(name).footprint);
      usage.min_bytes += min_bytes;
      usage.max_bytes += find_max_footprint(shard, name);
      usage.reset_epoch_sum += record.reset_epoch;
    }
    return usage;
  }

  uint64_t find_max_footprint(ShardId shard, const std::string& key) {
    uint64_t footprint = 0;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      if (const protocol::Replica* replica = daemon->get_node().find_replica(shard))
        footprint = std::max(footprint, replica->find_max_footprint(key));
    }
    return footprint;
  }

  bool is_enforced(ObservedPolicy& observed, const std::vector<Daemon*>& daemons) {
    for (Daemon* daemon : daemons) {
      const protocol::Context& context = daemon->get_node().get_context();
      if (!observed.enforcing_daemons.contains(daemon) && context.is_feature_enabled(7) &&
          context.map.get_policies()->get_revision() >= observed.first_revision && !daemon->get_loop().is_paused() &&
          daemon->get_status().waiting_writes.staging == 0)
        observed.enforcing_daemons.insert(daemon);
    }
    return std::ranges::all_of(daemons, [&](Daemon* daemon) { return observed.enforcing_daemons.contains(daemon); });
  }

  void check_policy(protocol::PolicyIndex policy, const std::vector<Daemon*>& daemons) {
    ObservedPolicy& observed = policies_[policy];
    const std::optional<UsageRange> usage = measure_usage(policy);
    // An accepted loss can bring back deleted blobs.
    if (!usage || std::exchange(observed.reset_epoch_sum, usage->reset_epoch_sum) != usage->reset_epoch_sum)
      return observed.limit_bytes.reset();
    if (!observed.limit_bytes && !is_enforced(observed, daemons)) return;
    const auto& [prefix, settings] = table_->get_policies()[policy];
    observed.limit_bytes =
        std::max(settings.quota_bytes, std::min(observed.limit_bytes.value_or(UINT64_MAX), usage->max_bytes));
    if (usage->min_bytes <= *observed.limit_bytes) return;
    context_.report_violation("quota_overshoot", "the blobs of prefix={:?} have grown to {} bytes with quota_bytes={}",
                              prefix, usage->min_bytes, settings.quota_bytes);
  }

  Cluster& cluster_;
  Context& context_;
  std::shared_ptr<const protocol::PolicyTable> table_ = std::make_shared<protocol::PolicyTable>();  // The newest.
  std::vector<ObservedPolicy> policies_;
};

}  // namespace

void start_quota_monitor(Cluster& cluster) { std::make_shared<QuotaMonitor>(cluster)->check_periodically(); }

}  // namespace coblob::simulator
