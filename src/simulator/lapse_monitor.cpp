#include "simulator/lapse_monitor.h"

#include <algorithm>
#include <set>

#include "protocol/runtime/context.h"

namespace coblob::simulator {
namespace {

class LapseMonitor {
 public:
  explicit LapseMonitor(Cluster& cluster) : cluster_(cluster), context_(cluster.context) {}

  static void schedule_check(const std::shared_ptr<LapseMonitor>& monitor) {
    monitor->context_.scheduler.schedule_action(kInterval, [monitor] {
      monitor->check_nodes();
      schedule_check(monitor);
    });
  }

 private:
  static constexpr Duration kInterval = 50ms;
  static constexpr Duration kRoundingError = 1us;

  struct Period {
    TrueTime start;
    TrueTime end;

    bool contains(TrueTime time) const { return start <= time && time <= end; }
  };

  void check_nodes() {
    std::vector<Daemon*> observers = cluster_.get_running_daemons();
    std::erase_if(observers, [](const Daemon* daemon) { return !daemon->is_registered; });
    for (const Daemon* daemon : observers) leases_.try_emplace(daemon->get_id());
    std::erase_if(observers, [](const Daemon* daemon) { return daemon->is_suspended(); });
    for (auto& [node, periods] : leases_) {
      record_lease(cluster_.get_daemon(node), periods);
      check_proofs(node, observers);
      check_attestations(node, observers);
      check_read_lease(cluster_.get_daemon(node), observers);
    }
  }

  void record_lease(Daemon& daemon, std::vector<Period>& periods) {
    // The node may have lapsed and obtained another lease since the last check, so an empty period starts.
    if (!daemon.is_running() && ended_nodes_.insert(daemon.get_id()).second)
      periods.push_back({context_.get_time(), TrueTime::min()});
    if (daemon.is_running() && !daemon.is_suspended()) {
      const protocol::NodeLease& lease = daemon.get_node().get_context().node_lease;
      if (lease.get_deadline() > lease.get_start_time()) {
        const Period period{daemon.get_true_time(lease.get_start_time()) + kRoundingError,
                            daemon.get_true_time(std::min(lease.get_deadline(), daemon.read_clock())) - kRoundingError};
        if (periods.empty() || periods.back().end < period.start) periods.push_back(period);
        periods.back().end = std::max(periods.back().end, period.end);
      }
    }
    for (ShardId shard{}; shard < context_.config.node.cluster.shard_count && !periods.empty(); ++shard) {
      if (daemon.get_cache().has_lease(shard)) periods.back().end = context_.get_time();
    }
  }

  bool had_lease(NodeId node, TrueTime time) const {
    return std::ranges::any_of(leases_.at(node), [time](const Period& period) { return period.contains(time); });
  }

  bool may_have_had_quorum_lease(NodeId node, TrueTime time) const {
    const TrueTime start = time - protocol::subtract_drift(context_.config.node.quorum_lease);
    return std::ranges::any_of(cluster_.log_monitor.get_voters_since(start, time - kRoundingError),
                               [node](const protocol::NodeSet& voters) { return voters.contains(node); });
  }

  void check_proofs(NodeId node, const std::vector<Daemon*>& observers) {
    for (Daemon* observer : observers) {
      const protocol::Context& state = observer->get_node().get_context();
      const Time lapse_time = state.proofs.get_lapse_time(node);
      if (lapse_time == kDistantPast) continue;
      const TrueTime time = observer->get_true_time(lapse_time);
      const bool is_proved_by_removal = lapse_time == state.quorum_lease.get_lapse_time(node);
      if (is_proved_by_removal ? may_have_had_quorum_lease(node, time) : had_lease(node, time)) {
        context_.report_violation("false_lapse", "n{} has proved a lapse of n{} at {:.6f} s, when that had a lease",
                                  observer->get_id(), node, to_seconds(time));
      }
    }
  }

  // Covers the queries that no node has sent.
  void check_attestations(NodeId node, const std::vector<Daemon*>& observers) {
    std::vector<std::pair<protocol::LapseAnswer, Period>> attestations;
    for (Daemon* grantor : observers) {
      const protocol::Context& state = grantor->get_node().get_context();
      const std::optional<protocol::LapseAnswer> answer = state.node_lease_grantor.answer_query({node});
      if (!answer || answer->time_to_expiry > Duration::zero() ||
          grantor->get_node().get_phase() != protocol::NodePhase::kServing) {
        continue;
      }
      const TrueTime expiry = grantor->get_true_time(state.now + answer->time_to_expiry);
      attestations.emplace_back(*answer, Period{expiry, grantor->get_true_time(state.now)});
    }
    for (const auto& attestation : attestations) {
      for (const TrueTime time : {attestation.second.start, attestation.second.end}) {
        const int64_t grantor_count = std::ranges::count_if(attestations, [&](const auto& other) {
          return other.first.generation == attestation.first.generation && other.second.contains(time);
        });
        if (grantor_count < attestation.first.proof_size || !had_lease(node, time)) continue;
        context_.report_violation("provable_lapse",
                                  "{} grantors could attest against n{} at {:.6f} s, when it had a lease",
                                  grantor_count, node, to_seconds(time));
      }
    }
  }

  void check_read_lease(Daemon& holder, const std::vector<Daemon*>& observers) {
    if (!holder.is_running() || holder.is_suspended()) return;
    const protocol::NodeLease& lease = holder.get_node().get_context().node_lease;
    if (lease.get_read_deadline() <= holder.read_clock()) return;
    const TrueTime start = holder.get_true_time(lease.get_read_start_time()) + kRoundingError;
    std::map<uint64_t, int> attestation_counts;
    for (Daemon* observer : observers) {
      const protocol::Context& state = observer->get_node().get_context();
      const Time lapse_time = state.proofs.get_read_lapse_time(holder.get_id());
      if (lapse_time != state.proofs.get_lapse_time(holder.get_id()) && observer->get_true_time(lapse_time) > start) {
        context_.report_violation("false_lapse",
                                  "n{} knows of a lapse of the read lease that n{} has held since {:.6f} s",
                                  observer->get_id(), holder.get_id(), to_seconds(start));
      }
      const auto attestation = state.node_lease_grantor.get_read_attestation(holder.get_id());
      if (!attestation || attestation->time_to_expiry > Duration::zero() ||
          observer->get_true_time(state.now) < context_.get_time() - kInterval ||
          observer->get_node().get_phase() != protocol::NodePhase::kServing)
        continue;
      if (++attestation_counts[attestation->generation] >= attestation->proof_size)
        context_.report_violation("provable_lapse", "the grantors of n{} could attest against its read lease",
                                  holder.get_id());
    }
  }

  Cluster& cluster_;
  Context& context_;
  std::map<NodeId, std::vector<Period>> leases_;
  std::set<NodeId> ended_nodes_;
};

}  // namespace

void start_lapse_monitor(Cluster& cluster) { LapseMonitor::schedule_check(std::make_shared<LapseMonitor>(cluster)); }

}  // namespace coblob::simulator
