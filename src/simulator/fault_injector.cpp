#include "simulator/fault_injector.h"

#include <algorithm>

#include "protocol/format/messages.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/object_format.h"
#include "simulator/protocol_inspection.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

constexpr uint32_t kCrashBudget = 2;
constexpr int kMinHostCount = 3;
constexpr Duration kDeclarationDelay = 10s;
constexpr Duration kSupervisionInterval = 20ms;

// Unlike a node, the forger stores no intent first, so the shard counts as fully replicated although its next members
// may have crashed.
bool has_pending_forged_entry(Cluster& cluster) {
  const std::optional<protocol::RecordLog> log = read_etcd_log(cluster.metadata);
  const uint64_t effective_index = cluster.log_monitor.get_log().get_effective_position().index;
  for (uint64_t index = effective_index + 1; log && log->find_entry(index) != nullptr; ++index) {
    if (log->find_entry(index)->proposer == kNoNode) return true;
  }
  return false;
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster)
    : cluster_(cluster), context_(cluster.context), random_(context_.random), hosts_(context_.config.max_host_count) {
  for (HostIndex host = 0; host < context_.config.initial_host_count; ++host) {
    hosts_[host] = {true, random_.draw_skewed_duration(300ms)};
  }
  supervise_hosts();
}

void FaultInjector::start_faults() {
  const SimulationConfig& config = context_.config;
  if (config.fault_kinds.empty()) return;
  const Duration delay = random_.draw_bool(0.4) ? random_.draw_skewed_duration(config.max_fault_interval)
                                                : random_.draw_duration({}, config.max_fault_interval);
  context_.scheduler.schedule_action(delay, [this, &config] {
    if (is_stopped_) return;
    if (Daemon* daemon = draw_daemon()) {
      const FaultKind kind = random_.draw_element(config.fault_kinds);
      inject_fault(kind, *daemon, random_.draw_duration({}, config.max_fault_duration));
    }
    start_faults();
  });
}

void FaultInjector::start_slow_sharer() {
  const SimulationConfig& config = context_.config;
  if (config.slow_sharer_delay == Duration::zero()) return;
  const Duration duration = random_.draw_duration(config.fault_phase_duration / 2, config.fault_phase_duration);
  const MessageFilter filter{.type_mask = kAllMessageTypes,
                             .host = random_.draw_index(config.initial_host_count),
                             .delay = config.slow_sharer_delay,
                             .end_time = context_.get_time() + duration};
  add_filter(filter);
}

Daemon* FaultInjector::draw_daemon() {
  const std::vector<NodeId>& members = cluster_.get_assignment(draw_shard()).members;
  if (!members.empty() && random_.draw_bool(0.6)) {
    Daemon& member = cluster_.get_daemon(random_.draw_bool(0.3) ? members.front() : random_.draw_element(members));
    if (member.is_running()) return &member;
  }
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  return daemons.empty() ? nullptr : random_.draw_element(daemons);
}

void FaultInjector::inject_fault(FaultKind kind, Daemon& daemon, Duration duration) {
  context_.write_trace("cluster: fault {} at n{} on h{} for {:.3f} s", format_object(kind), daemon.get_id(),
                       daemon.get_host(), to_seconds(duration));
  switch (kind) {
    case FaultKind::kPause:
      return pause_daemon(daemon, duration);
    case FaultKind::kSuspension:
      return daemon.suspend_host(duration);
    case FaultKind::kCrash:
      return crash_daemon(daemon, random_.draw_bool(0.3) ? Duration::zero() : duration);
    case FaultKind::kIsolation:
      if (random_.draw_bool(0.5)) cluster_.metadata.set_outage(daemon.get_host(), duration);
      return cluster_.network.isolate_host(daemon.get_host(), duration);
    case FaultKind::kPartition:
      return partition_hosts(duration);
    case FaultKind::kLinkCut:
    case FaultKind::kLinkStall:
      return disturb_links(kind, daemon.get_host(), duration);
    case FaultKind::kMessageFilter:
      return filter_messages(daemon.get_host(), duration);
    case FaultKind::kGrantorChanges:
      return change_grantors(daemon, context_.get_time() + duration);
    case FaultKind::kUnnoticedTakeover:
      return take_over_unnoticed(duration);
    case FaultKind::kHandovers:
      return start_handovers(daemon, duration);
    case FaultKind::kForcedTakeover:
      return force_takeover(draw_shard(), daemon);
    case FaultKind::kSkippedTerm:
      // Until both leases have expired, the next owner awaits the nodes that have missed its term anyway.
      if (random_.draw_bool(0.5))
        duration += context_.config.node.cluster.ownership_lease + context_.config.node.cluster.cache_lease;
      return skip_term(daemon, duration);
    case FaultKind::kSlowBackfill:
      return depose_during_backfill(duration);
    case FaultKind::kLossAcceptance:
      return accept_loss(daemon);
    case FaultKind::kBandwidthLimit:
      return limit_bandwidth(daemon.get_host(), duration);
    case FaultKind::kCpuLoss:
      daemon.cpu_loss = random_.draw_fraction();
      return context_.scheduler.schedule_action(duration, [&daemon] { daemon.cpu_loss = 0; });
    case FaultKind::kFalseDeclaration:
      return declare_falsely(daemon, duration);
    case FaultKind::kFalseRefusal:
      for (Daemon* peer : cluster_.get_running_daemons()) {
        if (peer != &daemon && random_.draw_bool(0.5)) peer->deliver_refusal(daemon.get_id());
      }
      return;
    case FaultKind::kMetadataOutage:
      if (!context_.config.keeps_disks && random_.draw_bool(0.3)) return fail_state_disk(daemon, duration);
      return start_metadata_outage(daemon.get_host(), duration);
    case FaultKind::kDrain:
      if (random_.draw_bool(0.3)) repeat_during_backfill(kind, daemon, duration / 2);
      return drain_daemon(daemon, duration);
    case FaultKind::kFullStop:
      if (random_.draw_bool(0.6)) repeat_during_backfill(kind, daemon, duration / 2);
      for (Daemon* other : cluster_.get_running_daemons())
        drain_daemon(*other, random_.draw_duration(duration / 2, duration));
      return;
    case FaultKind::kJoin:
      if (const auto host = std::ranges::find(hosts_, false, &HostPlan::is_in_cluster); host != hosts_.end()) {
        host->is_in_cluster = true;
      }
      return;
    case FaultKind::kLeave:
      return remove_host(daemon);
  }
}

void FaultInjector::pause_daemon(Daemon& daemon, Duration duration) {
  if (random_.draw_bool(0.3)) {
    daemon.get_loop().pause_now(duration);
  } else {
    daemon.get_loop().pause_after_clock_read(duration, random_.draw_integer(1, 9));
  }
}

// A crash meanwhile loses the votes of daemon, as an empty disk does.
void FaultInjector::fail_state_disk(Daemon& daemon, Duration duration) {
  context_.write_trace("cluster: n{} cannot store its votes", daemon.get_id());
  hosts_[daemon.get_host()].has_lost_disk = true;
  daemon.is_disk_full = true;
  context_.scheduler.schedule_action(duration, [&daemon] { daemon.is_disk_full = false; });
}

void FaultInjector::crash_daemon(Daemon& daemon, Duration downtime) {
  if (!consume_crash_budget()) return;
  hosts_[daemon.get_host()].remaining_downtime = downtime;
  cluster_.crash_daemon(daemon, random_.draw_element({CrashKind::kProcess, CrashKind::kHost}));
}

void FaultInjector::drain_daemon(Daemon& daemon, Duration downtime) {
  hosts_[daemon.get_host()].remaining_downtime = downtime;
  const bool is_restart = hosts_[daemon.get_host()].is_in_cluster && random_.draw_bool(0.6);
  cluster_.drain_daemon(daemon, is_restart ? protocol::DrainPurpose::kRestart : protocol::DrainPurpose::kRemoval);
  if (!random_.draw_bool(0.2)) return;
  // An operator may end the drain early.
  context_.scheduler.schedule_action(random_.draw_skewed_duration(1s), [&daemon] {
    daemon.get_loop().post_handler([&daemon](Time now) { daemon.get_node().stop(now); });
  });
}

// Injects the fault again as soon as the successor of daemon has merged a backfill page.
void FaultInjector::repeat_during_backfill(FaultKind kind, const Daemon& daemon, Duration duration) {
  // A phase that chooses its own faults treats all other nodes as healthy.
  if (context_.config.fault_kinds.empty()) return;
  context_.scheduler.schedule_action(2ms, [this, kind, &daemon, duration] {
    if (is_stopped_) return;
    Daemon* successor = cluster_.find_running_daemon(daemon.get_host());
    if (successor == nullptr || successor == &daemon ||
        successor->get_node().get_context().counters.backfill_bytes == 0)
      return repeat_during_backfill(kind, daemon, duration);
    lose_messages(get_type_mask<protocol::BackfillPage>(), *successor, duration);
    inject_fault(kind, *successor, duration);
  });
}

void FaultInjector::partition_hosts(Duration duration) {
  std::array<std::vector<HostIndex>, 2> sides;
  for (HostIndex host = 0; host < hosts_.size(); ++host) sides[random_.draw_index(2)].push_back(host);
  const bool is_one_way = random_.draw_bool(0.3);
  context_.write_trace("cluster: hosts {} cannot send to the others, is_one_way={}", format_object(sides[0]),
                       is_one_way);
  for (const HostIndex first : sides[0]) {
    for (const HostIndex second : sides[1]) {
      cluster_.network.cut_link(first, second, duration);
      if (!is_one_way) cluster_.network.cut_link(second, first, duration);
    }
  }
}

// Affects one direction or both, between host and one or all other hosts.
void FaultInjector::disturb_links(FaultKind kind, HostIndex host, Duration duration) {
  const bool affects_only_data = kind == FaultKind::kLinkStall && random_.draw_bool(0.3);
  const auto disturb_link = [&](HostIndex source, HostIndex destination) {
    if (affects_only_data) return cluster_.network.cut_data_connection(source, destination, duration, 0);
    if (kind == FaultKind::kLinkCut) return cluster_.network.cut_link(source, destination, duration);
    cluster_.network.stall_link(source, destination, duration);
  };
  const uint32_t directions = random_.draw_index(3);
  const bool is_outgoing = directions != 0;
  const bool is_incoming = directions != 1;
  for (const Daemon* peer : random_.draw_bool(0.3) ? cluster_.get_running_daemons() : std::vector{draw_daemon()}) {
    context_.write_trace(
        "cluster: the fault affects the link with n{}, is_outgoing={} is_incoming={} affects_only_data={}",
        peer->get_id(), is_outgoing, is_incoming, affects_only_data);
    if (is_outgoing) disturb_link(host, peer->get_host());
    if (is_incoming) disturb_link(peer->get_host(), host);
  }
}

void FaultInjector::limit_bandwidth(HostIndex host, Duration duration) {
  const BandwidthLimit limit{random_.draw_element<uint64_t>({10'000, 40'000, 200'000}),
                             random_.draw_element<Duration>({20ms, 200ms, 1s}), context_.get_time() + duration};
  const bool is_total = random_.draw_bool(0.5);
  context_.write_trace("cluster: {}, is_total={}", format_object(limit), is_total);
  for (HostIndex other = 0; other < hosts_.size(); ++other) {
    if (is_total || other == host) cluster_.network.limit_bandwidth(other, limit);
  }
}

TypeMask FaultInjector::draw_type_mask() {
  TypeMask mask;
  for (size_t offset = 0; offset <= std::variant_size_v<protocol::Message>; offset += 64) {
    mask |= TypeMask(random_.draw_bits()) << offset;
  }
  return mask;
}

void FaultInjector::filter_messages(HostIndex host, Duration duration) {
  MessageFilter filter{
      .type_mask = draw_type_mask(), .is_lossy = random_.draw_bool(0.5), .end_time = context_.get_time() + duration};
  for (uint32_t count = random_.draw_integer(1, 2); count > 0; --count) filter.type_mask &= draw_type_mask();
  // A backlog on the data connections lets only the urgent messages through.
  if (random_.draw_bool(0.2)) {
    filter.type_mask =
        ~get_type_mask<protocol::LeaseAnnouncement, protocol::LeaseReport, protocol::Heartbeat, protocol::LinkProbe>();
  }
  if (random_.draw_bool(0.6)) filter.host = host;
  add_filter(filter);
}

void FaultInjector::change_grantors(Daemon& daemon, TrueTime end_time) {
  if (is_stopped_ || context_.get_time() > end_time) return;
  const HostIndex host = daemon.get_host();
  const Duration node_lease = context_.config.node.node_lease;
  const Duration duration = random_.draw_duration({}, 6 * node_lease);
  lose_messages(get_type_mask<protocol::Forwarded>(), daemon, duration);
  if (random_.draw_bool(0.3)) cluster_.network.delay_host(host, random_.draw_duration({}, node_lease), duration / 2);
  for (const Daemon* peer : cluster_.get_running_daemons()) {
    if (peer == &daemon || random_.draw_bool(0.7)) continue;
    const uint32_t directions = random_.draw_index(4);
    if (directions != 0) cluster_.network.cut_link(host, peer->get_host(), duration);
    if (directions != 1) cluster_.network.cut_link(peer->get_host(), host, duration);
    if (random_.draw_bool(0.5)) daemon.deliver_refusal(peer->get_id());
  }
  context_.scheduler.schedule_action(random_.draw_duration({}, 2 * node_lease),
                                     [this, &daemon, end_time] { change_grantors(daemon, end_time); });
}

// Some of the uninformed nodes also lose their node leases for a moment, before or after a takeover.
void FaultInjector::take_over_unnoticed(Duration duration) {
  const ShardId shard = draw_shard();
  const std::vector<NodeId>& members = cluster_.get_assignment(shard).members;
  if (members.empty()) return;
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    cluster_.metadata.set_outage(daemon->get_host(), 2 * duration);
    if (daemon->get_id() != members.front() && random_.draw_bool(0.7)) continue;
    lose_messages(get_record_type_mask(), *daemon, random_.draw_duration(duration / 2, 2 * duration));
    if (random_.draw_bool(0.5)) continue;
    context_.scheduler.schedule_action(random_.draw_skewed_duration(duration), [this, daemon] {
      if (!is_stopped_) daemon->get_loop().pause_now(context_.config.node.node_lease * 5 / 4);
    });
  }
  for (uint32_t count = random_.draw_integer(1, 2); count > 0; --count)
    context_.scheduler.schedule_action(random_.draw_duration({}, duration),
                                       [this, shard] { promote_backup(shard, 0); });
}

void FaultInjector::promote_backup(ShardId shard, double handover_probability) {
  Daemon* spare = is_stopped_ ? nullptr : draw_daemon();
  const ShardAssignment& assignment = cluster_.get_assignment(shard);
  if (spare == nullptr || assignment.members.empty()) return;
  std::vector<NodeId> members(assignment.members.begin() + 1, assignment.members.end());
  const bool keeps_owner = std::ranges::count(members, spare->get_id()) != 0 || random_.draw_bool(handover_probability);
  members.push_back(keeps_owner ? assignment.members.front() : spare->get_id());
  for (const NodeId member : members) {
    Daemon& daemon = cluster_.get_daemon(member);
    if (!daemon.is_running() || daemon.get_node().get_phase() != protocol::NodePhase::kServing) return;
  }
  cluster_.store_record(shard, assignment.update.record.make_successor(members));
}

void FaultInjector::start_handovers(Daemon& daemon, Duration duration) {
  using namespace protocol;
  for (const TypeMask& type_mask :
       {get_type_mask<Invalidation>(), get_type_mask<DirectoryPage>(), get_record_type_mask(),
        get_type_mask<FetchReply>(), get_type_mask<AppendReply>()}) {
    if (random_.draw_bool(0.7)) continue;
    add_filter({type_mask, daemon.get_host(), random_.draw_bool(0.3), std::nullopt,
                context_.get_time() + random_.draw_duration({}, 2 * duration)});
  }
  const ShardId shard = draw_shard();
  for (uint32_t count = random_.draw_integer(1, 4); count > 0; --count)
    context_.scheduler.schedule_action(random_.draw_duration({}, duration),
                                       [this, shard] { promote_backup(shard, 0.8); });
}

// Every valid successor record must be safe, whoever proposes it and whatever it suspects.
std::optional<protocol::ShardRecord> FaultInjector::draw_takeover(ShardId shard, Daemon& owner) {
  const ShardAssignment& assignment = cluster_.get_assignment(shard);
  if (assignment.members.empty() || assignment.members.front() == owner.get_id()) return std::nullopt;
  std::vector<NodeId> members;
  for (Daemon* daemon : {&owner, draw_daemon(), draw_daemon(), draw_daemon()}) {
    if (daemon->get_node().get_phase() != protocol::NodePhase::kServing) return std::nullopt;
    if (members.size() < protocol::kReplicaCount && std::ranges::count(members, daemon->get_id()) == 0) {
      members.push_back(daemon->get_id());
    }
  }
  if (members.size() < protocol::kReplicaCount - 1) return std::nullopt;
  return assignment.update.record.make_successor(members);
}

void FaultInjector::force_takeover(ShardId shard, Daemon& owner) {
  if (const auto record = draw_takeover(shard, owner)) cluster_.store_record(shard, *record);
}

// The reply to the swap of `owner` is lost, so other nodes can learn of its term before it does, or instead.
void FaultInjector::skip_term(Daemon& owner, Duration duration) {
  const ShardId shard = draw_shard();
  const auto record = draw_takeover(shard, owner);
  if (!record) return;
  confirm_record(cluster_, shard, *record, [this, &owner, duration](const protocol::ShardUpdate& update) {
    if (!is_stopped_) spread_skipped_term(update, owner, duration);
  });
}

void FaultInjector::spread_skipped_term(const protocol::ShardUpdate& update, Daemon& owner, Duration duration) {
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    cluster_.metadata.set_outage(daemon->get_host(), duration);
    if (daemon == &owner || random_.draw_bool(0.5)) continue;
    daemon->deliver_frame(owner.get_id(), encode_object(protocol::Message(update)));
    lose_messages(get_record_type_mask(), *daemon, duration);
    lose_messages(get_type_mask<protocol::Invalidation>(), *daemon, 2 * duration);
  }
  context_.scheduler.schedule_action(random_.draw_skewed_duration(200ms), [this, shard = update.shard, duration] {
    Daemon* next_owner = is_stopped_ ? nullptr : draw_daemon();
    if (next_owner == nullptr) return;
    force_takeover(shard, *next_owner);
    lose_messages(get_type_mask<protocol::LeaseAnnouncement, protocol::LeaseReport>(), *next_owner, 2 * duration);
  });
}

// A node without a replica takes over, and gets its pages only after a complete member has taken over from it.
void FaultInjector::depose_during_backfill(Duration duration) {
  const ShardId shard = draw_shard();
  const std::vector<NodeId> members = cluster_.get_assignment(shard).members;
  std::vector<Daemon*> spares = cluster_.get_running_daemons();
  std::erase_if(spares, [&](const Daemon* daemon) { return std::ranges::count(members, daemon->get_id()) != 0; });
  if (members.empty() || spares.empty()) return;
  Daemon& owner = *random_.draw_element(spares);
  Daemon& next_owner = cluster_.get_daemon(members.back());
  const TrueTime backfill_time = context_.get_time() + duration + random_.draw_duration({}, 400ms);
  add_filter(
      {.type_mask = get_type_mask<protocol::BackfillRequest>(), .host = owner.get_host(), .end_time = backfill_time});
  add_filter({.type_mask = get_type_mask<protocol::WriteRequest>(),
              .host = owner.get_host(),
              .end_time = backfill_time + random_.draw_duration({}, 200ms)});
  force_takeover(shard, owner);
  context_.scheduler.schedule_action(duration, [this, shard, &owner, &next_owner] {
    if (is_stopped_ || !next_owner.is_running()) return;
    cluster_.metadata.set_outage(owner.get_host(), 1s);
    lose_messages(get_record_type_mask(), owner, 1s);
    lose_messages(get_type_mask<protocol::Invalidation>(), next_owner, 1s);
    force_takeover(shard, next_owner);
  });
}

void FaultInjector::add_filter(const MessageFilter& filter) {
  context_.write_trace("cluster: {}", format_object(filter));
  cluster_.network.add_filter(filter);
}

void FaultInjector::lose_messages(const TypeMask& type_mask, const Daemon& daemon, Duration duration) {
  if (random_.draw_bool(0.2)) return;
  const MessageFilter filter{type_mask, daemon.get_host(), true, std::nullopt, context_.get_time() + duration};
  add_filter(filter);
}

void FaultInjector::accept_loss(Daemon& daemon) {
  daemon.get_loop().post_handler([this, &daemon](Time now) {
    // An operator who declares the last holder destroyed and then accepts the loss has erased the data.
    if (!has_declared_last_holder()) std::ignore = daemon.get_node().accept_data_loss(now);
  });
}

bool FaultInjector::has_declared_last_holder() const {
  const auto is_declared = [this](NodeId node) { return cluster_.get_daemon(node).get_host() == declared_host_; };
  const auto is_gone = [&](NodeId node) {
    const Daemon& daemon = cluster_.get_daemon(node);
    const protocol::SavedState& file = cluster_.get_saved_file(daemon.get_host());
    return is_declared(node) || (!daemon.is_running() && std::ranges::count(file.incarnations, node) == 0);
  };
  const auto has_no_other_holder = [&](std::vector<NodeId> nodes) {
    std::erase(nodes, kNoNode);
    return std::ranges::any_of(nodes, is_declared) && std::ranges::all_of(nodes, is_gone);
  };
  for (ShardId shard{}; shard < context_.config.node.cluster.shard_count; ++shard) {
    const ShardAssignment& assignment = cluster_.get_assignment(shard);
    if (has_no_other_holder(assignment.members) ||
        std::ranges::any_of(assignment.update.record.history, has_no_other_holder, &protocol::Membership::nodes)) {
      return true;
    }
  }
  return false;
}

// Two declared nodes could still serve a read-only shard together, so this happens once at most.
void FaultInjector::declare_falsely(Daemon& daemon, Duration duration) {
  if (declared_host_ || !consume_crash_budget()) return;
  declared_host_ = daemon.get_host();
  cluster_.network.isolate_host(daemon.get_host(), duration);
  context_.scheduler.schedule_action(random_.draw_duration({}, duration), [this, &daemon] {
    Daemon* operator_daemon = is_stopped_ ? nullptr : draw_daemon();
    if (operator_daemon == nullptr || !daemon.is_running()) return;
    daemon.is_declared_destroyed = true;
    operator_daemon->get_loop().post_handler([operator_daemon, &daemon](Time now) {
      if (!daemon.is_running()) return;
      std::ignore =
          operator_daemon->get_node().declare_destroyed({get_host_name(daemon.get_host())}, /*is_forced=*/false, now);
    });
  });
}

void FaultInjector::start_metadata_outage(HostIndex host, Duration duration) {
  const bool is_total = random_.draw_bool(0.5);
  for (HostIndex other = 0; other < hosts_.size(); ++other) {
    if (is_total || other == host) cluster_.metadata.set_outage(other, duration);
  }
}

void FaultInjector::remove_host(Daemon& daemon) {
  if (std::ranges::count(hosts_, true, &HostPlan::is_in_cluster) <= kMinHostCount) return;
  // Until the cluster exists, it needs all the expected nodes.
  if (cluster_.get_assignment(ShardId{0}).members.empty()) return;
  hosts_[daemon.get_host()].is_in_cluster = false;
  if (random_.draw_bool(0.4)) crash_daemon(daemon, {});
  if (daemon.is_running()) drain_daemon(daemon, {});
}

bool FaultInjector::has_removed_hosts() const {
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (!hosts_[host].is_in_cluster && cluster_.find_latest_daemon(host) != nullptr) return true;
  }
  return false;
}

std::vector<HostIndex> FaultInjector::get_destroyed_hosts() const {
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (!hosts_[host].is_in_cluster && cluster_.has_unreported_exit(host)) hosts.push_back(host);
  }
  return hosts;
}

bool FaultInjector::consume_crash_budget() {
  if (context_.config.profile == Profile::kPlannedChanges) return false;
  const auto reports_full_replication = [this](Daemon* daemon) { return cluster_.reports_full_replication(*daemon); };
  if (std::ranges::any_of(cluster_.get_running_daemons(), reports_full_replication) &&
      !has_pending_forged_entry(cluster_)) {
    recent_crash_count_ = 0;
  }
  if (recent_crash_count_ >= kCrashBudget) {
    if (context_.config.profile != Profile::kExcessCrashes) return false;
    has_exceeded_crash_budget_ = true;
  }
  ++recent_crash_count_;
  return true;
}

void FaultInjector::supervise_hosts() {
  for (HostIndex host = 0; host < hosts_.size() && is_supervising_; ++host) {
    // A host that left with saved state has not been decommissioned, so an operator starts it again.
    const bool is_needed = hosts_[host].is_in_cluster || (is_stopped_ && cluster_.is_awaited(host));
    if (!is_needed || cluster_.find_running_daemon(host) != nullptr) continue;
    hosts_[host].remaining_downtime -= kSupervisionInterval;
    if (is_stopped_ || hosts_[host].remaining_downtime < Duration::zero()) restart_host(host);
  }
  context_.scheduler.schedule_action(kSupervisionInterval, [this] { supervise_hosts(); });
}

void FaultInjector::restart_host(HostIndex host) {
  if (!is_stopped_ && !context_.config.keeps_disks && random_.draw_bool(0.2) &&
      (!cluster_.has_saved_file(host) || consume_crash_budget())) {
    context_.write_trace("cluster: h{} has an empty or old disk", host);
    const std::string last_run = empty_disk(host).last_run;
    if (random_.draw_bool(0.8)) cluster_.restore_old_disk(host);
    // Only the saved file may be old or missing.
    if (random_.draw_bool(0.3)) cluster_.get_disk(host).last_run = last_run;
  }
  cluster_.start_daemon(host);
}

Disk FaultInjector::empty_disk(HostIndex host) {
  hosts_[host].has_lost_disk = true;
  return std::exchange(cluster_.get_disk(host), {});
}

bool FaultInjector::has_lost_disks() const { return std::ranges::any_of(hosts_, &HostPlan::has_lost_disk); }

bool FaultInjector::declare_lost_disks() {
  const auto find_lost_hosts = [this](Daemon& daemon) {
    std::vector<HostIndex> hosts;
    const protocol::NodeStatus status = daemon.get_status();
    if (status.wait_reason.find("without their votes") == std::string::npos) return hosts;
    for (const std::string& name : status.quorum.missing_voters) {
      if (hosts_[parse_host_name(name)].has_lost_disk) hosts.push_back(parse_host_name(name));
    }
    return hosts;
  };
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    const std::vector<HostIndex> hosts = find_lost_hosts(*daemon);
    if (hosts.empty()) continue;
    ++context_.coverage.forced_declarations;
    ClusterOperator cluster_operator(cluster_);
    if (cluster_operator.declare_destroyed(daemon->get_host(), hosts, /*is_forced=*/true) != Status::kOk)
      context_.report_violation("no_progress", "a declaration does not end: {}", cluster_operator.get_last_output());
    return true;
  }
  return false;
}

std::vector<HostIndex> FaultInjector::find_hosts_to_declare() {
  std::vector<HostIndex> hosts = get_destroyed_hosts();
  if (hosts.empty() || has_any_quorum_lease()) return hosts;
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    for (const std::string& name : daemon->get_status().quorum.missing_voters) {
      const HostIndex host = parse_host_name(name);
      Daemon* successor = cluster_.find_running_daemon(host);
      if (successor == nullptr || !hosts_[host].has_lost_disk || std::ranges::count(hosts, host) != 0) continue;
      const protocol::Context& node_context = successor->get_node().get_context();
      const protocol::NodeRecord* record = node_context.log.find_node(successor->get_id());
      if (!node_context.has_joined && record != nullptr && record->has_lost_votes) hosts.push_back(host);
    }
  }
  return hosts;
}

bool FaultInjector::has_any_quorum_lease() {
  return std::ranges::any_of(cluster_.get_running_daemons(),
                             [](Daemon* daemon) { return daemon->get_status().quorum.has_quorum_lease; });
}

// A host that has drained stays a voter for a restarted cluster that cannot tell whether its stop took effect.
bool FaultInjector::start_missing_voters() {
  if (has_any_quorum_lease()) return false;
  std::vector<HostIndex> hosts = ClusterOperator(cluster_).find_missing_voters();
  for (const HostIndex host : get_destroyed_hosts()) std::erase(hosts, host);
  for (const HostIndex host : hosts) add_host(host);
  return !hosts.empty();
}

void FaultInjector::add_all_hosts() {
  for (HostPlan& host : hosts_) host.is_in_cluster = true;
}

void FaultInjector::stop_faults() {
  context_.write_trace("cluster: all faults end");
  is_stopped_ = true;
  context_.rates = {};
  context_.has_stopped_faults = true;
  cluster_.network.restore_links();
  for (HostIndex host = 0; host < hosts_.size(); ++host) cluster_.metadata.set_outage(host, {});
  for (Daemon* daemon : cluster_.get_running_daemons()) daemon->get_loop().end_pause();
  // A declaration can reach etcd late, and its node learns of it only by polling.
  if (declared_host_) context_.run_for(kDeclarationDelay);
}

}  // namespace coblob::simulator
