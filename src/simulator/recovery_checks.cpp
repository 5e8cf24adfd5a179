#include "simulator/recovery_checks.h"

#include "protocol/runtime/context.h"

#include <algorithm>

#include "simulator/cluster_operator.h"

namespace coblob::simulator {
namespace {

constexpr Duration kMaxMemoryReleaseDelay = 2s;
constexpr Duration kMaxExpiryDelay = 3s;
constexpr Duration kMaxDegradation = 520s;
constexpr Duration kMaxRebalancingTime = 30s;

}  // namespace

RecoveryChecks::RecoveryChecks(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {
  for (HostIndex host = 0; host < context_.config.max_host_count; ++host) clients_.emplace_back(cluster, host);
}

bool RecoveryChecks::is_fully_replicated() {
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  return !daemons.empty() &&
         std::ranges::all_of(daemons, [this](Daemon* daemon) { return cluster_.reports_full_replication(*daemon); });
}

bool RecoveryChecks::poll_full_replication(Duration timeout) {
  return context_.poll_until([this] { return is_fully_replicated(); }, timeout);
}

void RecoveryChecks::wait_for_full_replication(Duration timeout) {
  if (poll_full_replication(timeout)) {
    context_.write_trace("cluster: all nodes report full replication");
    return;
  }
  if (context_.get_violation()) return;
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  if (daemons.empty()) return context_.report_violation("no_recovery", "no daemon runs");
  const auto unready_daemon =
      std::ranges::find_if_not(daemons, [this](Daemon* daemon) { return cluster_.reports_full_replication(*daemon); });
  const protocol::NodeStatus status = (*unready_daemon)->get_status();
  context_.report_violation(
      status.lost_shard_count > 0 ? "data_lost" : "no_recovery",
      "lost_shard_count is {} and under_replicated_shard_count is {} after {} s without faults. {}",
      status.lost_shard_count, status.under_replicated_shard_count, to_seconds(kRecoveryTimeout), status.wait_reason);
}

bool RecoveryChecks::has_quorum_lease() {
  return std::ranges::any_of(cluster_.get_running_daemons(),
                             [](Daemon* daemon) { return daemon->get_status().quorum.has_quorum_lease; });
}

void RecoveryChecks::declare_destroyed(const std::vector<HostIndex>& hosts,
                                       const std::function<bool()>& start_missing_voters) {
  if (context_.get_violation() || hosts.empty()) return;
  ClusterOperator cluster_operator(cluster_);
  const HostIndex host = draw_daemon().get_host();
  if (cluster_operator.declare_destroyed(host, hosts, /*is_forced=*/false) == Status::kOk) return;
  context_.run_for(context_.config.node.quorum_lease);
  const bool is_forced = !has_quorum_lease();
  context_.coverage.forced_declarations += is_forced ? 1 : 0;
  Status status = cluster_operator.declare_destroyed(host, hosts, is_forced);
  if (status == Status::kTimeout && start_missing_voters && start_missing_voters())
    status = cluster_operator.declare_destroyed(host, hosts, is_forced);
  if (status != Status::kOk)
    context_.report_violation("no_progress", "a declaration does not end: {}", cluster_operator.get_last_output());
}

void RecoveryChecks::accept_data_loss(const std::map<KeyIndex, VersionFloor>& retained_floors, Daemon* operator_daemon,
                                      const std::function<bool()>& is_finished) {
  if (context_.get_violation()) return;
  Daemon& daemon = operator_daemon != nullptr ? *operator_daemon : draw_daemon();
  const protocol::NodeStatus status = daemon.get_status();
  if (status.lost_shard_count == 0) return;
  for (KeyIndex key = 0; key < context_.get_key_count(); ++key) {
    if (!status.shards[context_.get_shard(key)].is_lost) continue;
    const Status read_status = read_key(daemon, {.key = key}).status;
    if (read_status != Status::kDataLost) require_answer("a read in a lost shard", key, read_status);
    const auto retained = retained_floors.find(key);
    cluster_.checker.allow_loss(key, retained != retained_floors.end() ? retained->second : VersionFloor());
  }
  context_.write_trace("cluster: n{} accepts the loss of {} shards", daemon.get_id(), status.lost_shard_count);
  context_.coverage.accepted_losses += status.lost_shard_count;
  repeat_loss_acceptance(daemon, is_finished);
}

void RecoveryChecks::confirm_declarations() {
  if (context_.get_violation()) return;
  Daemon& daemon = draw_daemon();
  const protocol::Context& node_context = daemon.get_node().get_context();
  const auto is_declared = [&](const protocol::Membership& membership) {
    return membership.nodes.size() < protocol::kReplicaCount &&
           node_context.map.get_destroyed_nodes().contains_all(protocol::NodeSet(membership.nodes));
  };
  bool has_lost_shard = false;
  for (const auto& [shard, revision, record] : node_context.map.get_shards()) {
    if (!node_context.holders.is_lost(record)) continue;
    if (std::ranges::none_of(record.history, is_declared)) return;
    has_lost_shard = true;
  }
  if (has_lost_shard) repeat_loss_acceptance(daemon);
}

void RecoveryChecks::repeat_loss_acceptance(Daemon& daemon, const std::function<bool()>& is_finished) {
  const auto accept_loss = [&] {
    daemon.get_loop().post_handler([&daemon](Time now) { std::ignore = daemon.get_node().accept_data_loss(now); });
    return is_finished ? is_finished() : is_fully_replicated();
  };
  context_.poll_until(accept_loss, kRecoveryTimeout);
}

void RecoveryChecks::start_competing_writes(KeyIndex key) {
  const VersionFloor settled = cluster_.checker.get_operation_start(kNoDaemon, key).settled;
  const ClientWrite request{.key = key,
                            .condition = settled.is_present() ? WriteCondition::kIfVersion : WriteCondition::kIfAbsent,
                            .expected_version = settled.is_present() ? settled.value : 0};
  for (int count = 0; count < 3; ++count)
    clients_[draw_daemon().get_host()].write_key(request, [](const WriteOutcome& /*outcome*/) {});
}

std::vector<ReadOutcome> RecoveryChecks::read_all_keys() {
  std::vector<ReadOutcome> outcomes;
  for (KeyIndex key = 0; key < context_.get_key_count() && !context_.get_violation(); ++key) {
    outcomes.push_back(read_key(draw_daemon(), {.key = key}));
    require_answer("a read", key, outcomes.back().status);
  }
  outcomes.resize(context_.get_key_count(), {Status::kTimeout});
  return outcomes;
}

void RecoveryChecks::check_stability() {
  const auto has_no_degraded_node = [this] {
    return draw_daemon().get_node().get_context().health.get_levels().strained_nodes.empty();
  };
  const TrueTime start_time = context_.get_time();
  const Duration quiet_period = context_.config.node.rebalance_delay + 1s;
  const auto is_stable = [&] { return context_.get_time() - cluster_.get_last_record_change() > quiet_period; };
  if (context_.get_violation()) return;
  if (!context_.poll_until(has_no_degraded_node, kMaxDegradation) ||
      !context_.poll_until(is_stable, kMaxRebalancingTime + quiet_period)) {
    context_.report_violation("unstable_records",
                              "a node is degraded or records still change {:.0f} s after the recovery",
                              to_seconds(context_.get_time() - start_time));
  }
}

void RecoveryChecks::check_service() {
  if (context_.get_violation()) return;
  const KeyIndex key_count = context_.get_key_count();
  for (KeyIndex key = 0; key < key_count; ++key) check_expiry(key);
  check_caching();
  for (KeyIndex key = 0; key < key_count; ++key) write_key({.key = key, .value_size = std::nullopt});
  for (KeyIndex key = 0; key < key_count; ++key) {
    write_key({.key = key});
    write_key({.key = key, .value_size = std::nullopt});
  }
  check_memory_release();
}

// Deleting an absent key again could free a blob that a replica has leaked.
void RecoveryChecks::delete_present_keys() {
  for (KeyIndex key = 0; key < context_.get_key_count(); ++key) {
    if (read_key(draw_daemon(), {.key = key, .is_linearizable = true}).value) {
      write_key({.key = key, .value_size = std::nullopt});
    }
  }
}

Daemon& RecoveryChecks::draw_daemon() { return *context_.random.draw_element(cluster_.get_running_daemons()); }

ReadOutcome RecoveryChecks::read_key(const Daemon& daemon, const ClientRead& request) {
  const Future<ReadOutcome> future(context_);
  clients_[daemon.get_host()].read_key(request, future.get_callback());
  return future.wait_for_outcome();
}

void RecoveryChecks::write_key(const ClientWrite& request) {
  Status status = Status::kOk;
  const auto has_memory = [&] {
    const Future<WriteOutcome> future(context_);
    clients_[draw_daemon().get_host()].write_key(request, future.get_callback());
    status = future.wait_for_outcome().status;
    return status != Status::kOutOfMemory;
  };
  context_.poll_until(has_memory, request.value_size ? kMaxMemoryReleaseDelay : Duration::zero());
  require_answer("a write", request.key, status);
}

void RecoveryChecks::require_answer(std::string_view operation, KeyIndex key, Status status) {
  if (is_answered(status)) return;
  context_.report_violation("no_progress", "{} of key={:?} ended as {} without faults", operation,
                            context_.config.keys[key], get_status_name(status));
}

void RecoveryChecks::check_expiry(KeyIndex key) {
  const auto has_no_time_to_live = [&] {
    const ReadOutcome outcome = read_key(draw_daemon(), {.key = key, .is_linearizable = true});
    require_answer("a linearizable read", key, outcome.status);
    return !outcome.value ||
           cluster_.checker.find_write(key, *outcome.value, outcome.version)->request.time_to_live == Duration::zero();
  };
  if (!context_.poll_until(has_no_time_to_live, kMaxTimeToLive + kMaxExpiryDelay)) {
    context_.report_violation("missing_expiry", "key={:?} outlived its time to live", context_.config.keys[key]);
  }
}

// P6: once every node has read an unchanging key, all of them keep serving it from their caches.
void RecoveryChecks::check_caching() {
  const KeyIndex key = context_.random.draw_index(context_.get_key_count());
  std::vector<Daemon*> daemons;
  const auto has_miss = [&] {
    return std::ranges::any_of(daemons, [&](Daemon* daemon) { return !daemon->get_cache().find_readable_entry(key); });
  };
  // A handover by the balancer may still empty the caches, so the check is repeated.
  const auto stays_cached = [&] {
    daemons = cluster_.get_running_daemons();
    for (const Daemon* daemon : daemons) require_answer("a read", key, read_key(*daemon, {.key = key}).status);
    return !context_.run_until(has_miss, context_.config.node.cluster.cache_lease * 5 / 4);
  };
  if (!context_.poll_until(stays_cached, kRecoveryTimeout)) {
    context_.report_violation("not_cached", "key={:?} does not stay cached without faults", context_.config.keys[key]);
  }
}

void RecoveryChecks::check_memory_release() {
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    protocol::NodeStatus status;
    const auto is_empty = [&] {
      status = daemon->get_status();
      return status.replica_blob_count + status.replica_bytes + status.staging_bytes + status.pending_operation_count ==
             0;
    };
    if (context_.poll_until(is_empty, kRecoveryTimeout)) continue;
    // A write with an unknown outcome may have taken effect after the deletes.
    delete_present_keys();
    if (context_.poll_until(is_empty, kMaxMemoryReleaseDelay)) continue;
    context_.report_violation(
        "memory_leak",
        "n{} has replica_blob_count={} replica_bytes={} staging_bytes={} pending_operation_count={} with no keys",
        daemon->get_id(), status.replica_blob_count, status.replica_bytes, status.staging_bytes,
        status.pending_operation_count);
  }
}

}  // namespace coblob::simulator
