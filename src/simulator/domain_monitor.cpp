#include "simulator/domain_monitor.h"

#include "protocol/runtime/context.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kDomainSampleInterval = 2ms;

using NodeSetsByNode = std::map<NodeId, protocol::NodeSet>;

// The owner proposes a record at some time after etcd has stored its predecessor, so only a node that it has counted as
// available in all samples since then was certainly a candidate.
class DomainMonitor : public std::enable_shared_from_this<DomainMonitor> {
 public:
  explicit DomainMonitor(Cluster& cluster)
      : cluster_(cluster), shards_(cluster.context.config.node.cluster.shard_count) {}

  void check_periodically() {
    NodeSetsByNode sample;
    protocol::NodeSet refusing_nodes;
    for (Daemon* daemon : cluster_.get_running_daemons()) {
      sample[daemon->get_id()] = daemon->get_node().get_context().detector.get_available_nodes();
      if (daemon->get_node().get_phase() != protocol::NodePhase::kServing || daemon->get_node().is_loading_replicas())
        refusing_nodes.insert(daemon->get_id());
    }
    for (auto& [node, nodes] : sample) nodes -= refusing_nodes;
    for (ShardId shard{}; shard < shards_.size(); ++shard) check_shard(shard, sample);
    last_sample_ = std::move(sample);
    cluster_.context.scheduler.schedule_action(kDomainSampleInterval,
                                               [self = shared_from_this()] { self->check_periodically(); });
  }

  void record_frame(NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage routed = decode_frame(sender, receiver, frame);
    const auto* request = std::get_if<protocol::SpareRequest>(&routed.message);
    if (request == nullptr) return;
    searches_.try_emplace({request->shard, request->epoch, routed.origin}, Search{cluster_.context.get_time()})
        .first->second.asked_nodes.insert(routed.destination);
  }

 private:
  struct ObservedEpoch {
    Epoch epoch = kNoEpoch;
    std::vector<NodeId> members;
    NodeSetsByNode available_nodes;  // By observer.
  };

  struct Search {
    TrueTime start_time{};
    protocol::NodeSet asked_nodes;
  };

  uint32_t get_domain(NodeId node) {
    return cluster_.get_daemon(node).get_host() % cluster_.context.config.failure_domain_count;
  }

  // A node that leaves the requests of a search unanswered for the fallback timeout is not responsive. A search can
  // begin in the epoch before an intent.
  bool has_search_timed_out(ShardId shard, Epoch epoch, NodeId owner) {
    const Duration timeout = get_fallback_timeout(cluster_.get_daemon(owner).get_node().get_context().config);
    return std::ranges::any_of(std::array{static_cast<Epoch>(epoch - 1), epoch}, [&](Epoch request_epoch) {
      const auto found = searches_.find({shard, request_epoch, owner});
      return found != searches_.end() &&
             cluster_.context.get_time() - found->second.start_time >= protocol::subtract_drift(timeout);
    });
  }

  void check_shard(ShardId shard, const NodeSetsByNode& sample) {
    ObservedEpoch& observed = shards_[shard];
    const ShardAssignment& assignment = cluster_.get_assignment(shard);
    const auto add_sample = [&] {
      for (auto& [node, nodes] : observed.available_nodes)
        nodes &= sample.contains(node) ? sample.at(node) : protocol::NodeSet();
    };
    add_sample();
    if (assignment.get_epoch() == observed.epoch) return;
    if (observed.epoch != kNoEpoch && assignment.get_epoch() == observed.epoch + 1) check_change(shard, observed);
    observed = {assignment.get_epoch(), assignment.members, last_sample_};
    add_sample();
  }

  void check_change(ShardId shard, ObservedEpoch& previous) {
    const std::vector<NodeId>& members = cluster_.get_assignment(shard).members;
    const protocol::NodeSet previous_members(previous.members);
    if (members.size() < protocol::kReplicaCount || previous_members.contains_all(protocol::NodeSet(members))) return;
    // A forged record follows no search, but can name the nodes that a concurrent one has asked.
    if (cluster_.forged_epochs.contains({shard, cluster_.get_assignment(shard).get_epoch()})) return;
    const auto search = searches_.find({shard, previous.epoch, members.front()});
    if (search == searches_.end() ||
        !search->second.asked_nodes.contains_all(protocol::NodeSet(members) - previous_members)) {
      return;
    }
    const auto is_in_owner_domain = [&](NodeId node) { return get_domain(node) == get_domain(members.front()); };
    if (!std::ranges::all_of(members, is_in_owner_domain)) return;
    for (const NodeId node : (previous.available_nodes[members.front()] - previous_members).to_vector()) {
      if (is_in_owner_domain(node) || has_search_timed_out(shard, previous.epoch, members.front())) continue;
      cluster_.context.report_violation("single_failure_domain",
                                        "n{}, n{} and n{} of shard={} share a failure domain, but n{} is available",
                                        members[0], members[1], members[2], shard, node);
    }
  }

  Cluster& cluster_;
  std::vector<ObservedEpoch> shards_;
  NodeSetsByNode last_sample_;
  std::map<std::tuple<ShardId, Epoch, NodeId>, Search> searches_;  // The node is the one that asks.
};

}  // namespace

void start_domain_monitor(Cluster& cluster) {
  const SimulationConfig& config = cluster.context.config;
  const bool can_share_domain =
      config.failure_domain_count > 1 && 2 * config.failure_domain_count < config.max_host_count;
  // With little memory any spare may refuse, and an operator who repairs etcd writes records too.
  if (!can_share_domain || config.has_small_memory() || config.profile == Profile::kOperatorErrors) return;
  const auto monitor = std::make_shared<DomainMonitor>(cluster);
  cluster.set_frame_interceptor([monitor](NodeId sender, NodeId receiver, const std::string& frame) {
    monitor->record_frame(sender, receiver, frame);
    return false;
  });
  monitor->check_periodically();
}

}  // namespace coblob::simulator
