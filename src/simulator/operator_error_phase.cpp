#include "simulator/operator_error_phase.h"

#include <algorithm>
#include <utility>

#include "protocol/format/messages.h"
#include "protocol/metadata/last_run.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/etcd_error_episode.h"
#include "simulator/protocol_inspection.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

// The episodes about losses need spares for all members of a shard.
constexpr uint32_t kMinHostsWithSpares = 2 * protocol::kReplicaCount;
constexpr Duration kRepairTimeout = 15s;

const protocol::RecordLog& get_log(Daemon& daemon) { return daemon.get_node().get_context().log; }

// True if daemon lacks the entries that its predecessor has confirmed, and has not caught up.
bool has_lost_entries(Daemon* daemon) {
  const protocol::Context& context = daemon->get_node().get_context();
  const protocol::NodeRecord* record = context.log.find_node(daemon->get_id());
  return context.is_blank || (!context.has_joined && record != nullptr && record->has_lost_votes);
}

// True if the next registration of name from disk would have lost votes, as the last one in log has.
bool inherits_lost_votes(const Disk& disk, const std::string& name, const protocol::RecordLog& log) {
  const protocol::Record record = log.get_newest_record(protocol::get_node_key(name));
  const auto* newest = std::get_if<protocol::NodeRecord>(&record);
  return newest != nullptr && newest->has_lost_votes &&
         !protocol::has_complete_votes(protocol::decode_last_run(disk.last_run).value(), log);
}

}  // namespace

void OperatorErrorPhase::run_episodes() {
  injector_.set_supervision(false);
  for (uint32_t count = random_.draw_integer(1, 2); count > 0; --count) {
    start_stopped_hosts(cluster_);
    context_.run_for(random_.draw_duration(500ms, 1500ms));
    recovery_.wait_for_full_replication();
    if (context_.get_violation()) break;
    (this->*draw_episode(/*is_last=*/count == 1))();
    cluster_.are_failures_expected = false;
    start_stopped_hosts(cluster_);
    recovery_.wait_for_full_replication();
    cluster_.is_loss_impossible = false;
    if (context_.coverage.accepted_losses != 0) break;
  }
  injector_.set_supervision(true);
}

OperatorErrorPhase::Episode OperatorErrorPhase::draw_episode(bool is_last) {
  using Self = OperatorErrorPhase;
  if (find_expendable_domain().size() > 1 && random_.draw_bool(0.4)) return &Self::crash_isolated_domain;
  if (context_.config.initial_host_count < kMinHostsWithSpares || random_.draw_bool(0.4)) return &Self::corrupt_etcd;
  if (is_last && random_.draw_bool(0.5)) {
    return random_.draw_element({&Self::declare_loss, &Self::salvage_removed_replica, &Self::repair_from_outdated_file,
                                 &Self::declare_running_members});
  }
  return random_.draw_element({&Self::duplicate_names, &Self::damage_shard_record, &Self::accept_loss_during_partition,
                               &Self::accept_loss_after_unrecorded_stops, &Self::accept_loss_during_slow_recovery});
}

void OperatorErrorPhase::corrupt_etcd() {
  cluster_.is_loss_impossible = true;
  EtcdErrorEpisode episode(cluster_, injector_);
  episode.run_steps();
  if (repair_etcd()) return;
  if (episode.has_declared_host()) recovery_.confirm_declarations();
  if (!recovery_.poll_full_replication({}) || !do_all_nodes_follow_etcd()) force_repair(episode.has_exceeded_quarter());
}

bool OperatorErrorPhase::do_all_nodes_follow_etcd() {
  const std::optional<protocol::RecordLog> etcd_log = read_etcd_log(cluster_.metadata);
  return etcd_log && std::ranges::all_of(cluster_.get_running_daemons(), [&](Daemon* daemon) {
           return etcd_log->get_newest_position() == get_log(*daemon).get_effective_position();
         });
}

bool OperatorErrorPhase::repair_etcd() {
  const auto is_repaired = [this] {
    // A node that was declared destroyed exits when it learns of that.
    start_stopped_hosts(cluster_);
    return recovery_.poll_full_replication({}) && do_all_nodes_follow_etcd();
  };
  if (context_.poll_until(is_repaired, random_.draw_duration({}, 5s))) return true;
  // A node without a log can only ask for a repair on another one.
  std::vector<HostIndex> hosts = get_running_hosts(cluster_);
  random_.shuffle_elements(hosts);
  const size_t max_attempt_count = 2 * hosts.size();
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
    const Status status = ClusterOperator(cluster_).repair_etcd_from_longest_log(hosts[index], {}, kRepairTimeout);
    if (context_.poll_until(is_repaired, status == Status::kOk ? kRepairTimeout : 1s)) return true;
    // A daemon restarts when it leaves its branch, so the last refusal may be outdated.
    const bool may_repeat = index + 1 == hosts.size() && hosts.size() < max_attempt_count;
    if (may_repeat && status != Status::kOk && daemons != cluster_.get_running_daemons()) hosts.push_back(hosts[index]);
  }
  return false;
}

std::vector<HostIndex> OperatorErrorPhase::find_contradicting_hosts(Daemon& daemon) {
  std::vector<HostIndex> hosts = get_running_hosts(cluster_);
  std::erase_if(hosts, [&](HostIndex host) {
    const protocol::RecordLog& other_log = get_log(*cluster_.find_running_daemon(host));
    return !other_log.contradicts(get_log(daemon).get_newest_position()) &&
           !get_log(daemon).contradicts(other_log.get_newest_position());
  });
  return hosts;
}

bool OperatorErrorPhase::can_reach_quorum(Daemon& daemon) {
  const protocol::RecordLog& log = get_log(daemon);
  if (log.get_cluster_id() == 0) return false;
  const std::vector<HostIndex> contradicting_hosts = find_contradicting_hosts(daemon);
  return std::ranges::all_of(log.get_voter_sets(), [&](const auto& element) {
    protocol::Tally tally;
    for (const NodeId node : element.second.get_nodes().to_vector()) {
      const protocol::NodeRecord& voter = *log.find_node(node);
      Daemon* holder = cluster_.find_running_daemon(parse_host_name(voter.address));
      if (holder == nullptr || std::ranges::count(contradicting_hosts, holder->get_host()) != 0) continue;
      if (holder->get_token() == voter.token) tally.by_voter.insert(node);
      if (holder->get_node().get_context().is_blank) continue;
      const protocol::NodeRecord* successor = log.find_node(holder->get_id());
      const bool lacks_votes = successor != nullptr && successor->token == holder->get_token()
                                   ? successor->has_lost_votes
                                   : inherits_lost_votes(cluster_.get_disk(holder->get_host()), voter.name, log);
      (lacks_votes ? tally.by_successor_without_votes : tally.by_proxy).insert(node);
    }
    return protocol::has_quorum(element.second, tally);
  });
}

void OperatorErrorPhase::force_repair(bool may_lose_commits) {
  if (context_.get_violation()) return;
  Daemon& daemon = *std::ranges::max(cluster_.get_running_daemons(), {}, [this](Daemon* candidate) {
    return std::pair(get_log(*candidate).contains(cluster_.log_monitor.get_log().get_effective_position()),
                     get_log(*candidate).get_newest_position().index);
  });
  if (can_reach_quorum(daemon)) {
    return context_.report_violation("no_repair", "repair-etcd has not restored service, although h{} has a quorum. {}",
                                     daemon.get_host(), daemon.get_status().wait_reason);
  }
  const std::vector<HostIndex> losing_hosts = find_contradicting_hosts(daemon);
  ++(losing_hosts.empty() ? context_.coverage.forced_repairs : context_.coverage.split_votes);
  cluster_.is_loss_impossible = false;
  // The crashed voters were then the only ones that knew the last commits, and a salvage drops uncommitted entries.
  const bool has_lost_commits = may_lose_commits &&
                                !get_log(daemon).contains(cluster_.log_monitor.get_log().get_effective_position()) &&
                                std::ranges::count_if(cluster_.get_running_daemons(), has_lost_entries) >= 2;
  // Nodes that drain completely keep only the position of their last entry.
  cluster_.log_monitor.discard_missing_entries(get_log(daemon));
  const HostIndex host = daemon.get_host();
  std::vector<HostIndex> absent_hosts = losing_hosts;
  std::erase_if(absent_hosts, [&](HostIndex losing_host) {
    return get_log(daemon).get_newest_value(protocol::get_node_key(get_host_name(losing_host))).empty();
  });
  stop_hosts(cluster_, losing_hosts);
  finish_forced_repair(host, absent_hosts, /*keeps_all_writes=*/losing_hosts.empty() && !has_lost_commits);
}

void OperatorErrorPhase::finish_forced_repair(HostIndex host, const std::vector<HostIndex>& absent_hosts,
                                              bool keeps_all_writes) {
  ClusterOperator cluster_operator(cluster_);
  const Status status = cluster_operator.repair_etcd_from_longest_log(
      host, {.is_forced = true, .absent_names = get_host_names(absent_hosts)});
  // The repair can let a declaration of its own node take effect.
  if (status != Status::kOk &&
      !(status == Status::kUnavailable && cluster_.find_latest_daemon(host)->is_declared_destroyed))
    return context_.report_violation("no_repair", "a forced repair fails: {}", cluster_operator.get_last_output());
  const auto do_all_nodes_serve = [this] {
    start_stopped_hosts(cluster_);
    return std::ranges::all_of(cluster_.get_running_daemons(),
                               [](Daemon* daemon) { return daemon->get_status().quorum.has_quorum_lease; });
  };
  context_.poll_until(do_all_nodes_serve, kRepairTimeout);
  context_.run_for(5s);
  stop_workload_();
  std::map<KeyIndex, VersionFloor> retained_floors;
  for (KeyIndex key = 0; key < context_.get_key_count() && keeps_all_writes; ++key)
    retained_floors[key] = cluster_.checker.get_operation_start(kNoDaemon, key).settled;
  recovery_.accept_data_loss(retained_floors);
}

// One node saves its replicas, the others continue without it, and then they lose their disks and etcd its data.
void OperatorErrorPhase::repair_from_outdated_file() {
  const HostIndex saved_host = draw_member_hosts(1).front();
  context_.write_trace("cluster: etcd is repaired from an outdated file of h{}", saved_host);
  const bool is_full_stop = random_.draw_bool(0.5);
  if (!is_full_stop) cluster_.metadata.set_outage(saved_host, kExitTimeout);
  const std::vector<HostIndex> stopped_hosts = is_full_stop ? get_running_hosts(cluster_) : std::vector{saved_host};
  stop_hosts(cluster_, stopped_hosts);
  if (!cluster_.has_saved_file(saved_host)) return cluster_.metadata.set_outage(saved_host, {});
  for (const HostIndex host : stopped_hosts) {
    if (host != saved_host) cluster_.start_daemon(host);
  }
  if (is_full_stop) {
    // The others may be no quorum without it.
    context_.run_for(3s);
    recovery_.declare_destroyed({saved_host});
  }
  context_.run_for(random_.draw_duration(4s, 10s));
  const std::vector<HostIndex> lost_hosts = get_running_hosts(cluster_);
  crash_hosts(cluster_, lost_hosts, CrashKind::kProcess);
  for (const HostIndex host : lost_hosts) cluster_.get_disk(host) = {};
  cluster_.has_wrong_metadata = true;
  cluster_.metadata.replace_data({});
  cluster_.metadata.set_outage(saved_host, {});
  const bool are_hosts_absent = random_.draw_bool(0.5);
  if (!are_hosts_absent) {
    for (const HostIndex host : lost_hosts) cluster_.start_daemon(host);
  }
  const protocol::RecordLog& saved_log = get_log(cluster_.start_daemon(saved_host));
  cluster_.log_monitor.discard_missing_entries(saved_log);
  if (ClusterOperator(cluster_).repair_etcd(saved_host, {}, random_.draw_duration(1s, 8s)) == Status::kOk)
    return context_.report_violation("no_repair", "a repair from one of {} files needs no --force",
                                     lost_hosts.size() + 1);
  finish_forced_repair(saved_host, are_hosts_absent ? lost_hosts : std::vector<HostIndex>(),
                       /*keeps_all_writes=*/false);
}

std::vector<HostIndex> OperatorErrorPhase::find_expendable_domain() {
  const SimulationConfig& config = context_.config;
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < config.max_host_count; host += config.failure_domain_count) {
    if (is_cluster_host(cluster_, host)) hosts.push_back(host);
  }
  const auto is_in_domain = [&](HostIndex host) { return std::ranges::count(hosts, host) != 0; };
  for (ShardId shard{}; shard < config.node.cluster.shard_count; ++shard) {
    if (std::ranges::count_if(get_member_hosts(cluster_, shard), is_in_domain) > 1) return {};
  }
  return 2 * hosts.size() < config.initial_host_count ? hosts : std::vector<HostIndex>();
}

void OperatorErrorPhase::crash_isolated_domain() {
  const std::vector<HostIndex> hosts = find_expendable_domain();
  const Duration duration = random_.draw_duration(1s, 12s);
  context_.write_trace("cluster: a failure domain reaches only etcd, and then crashes");
  cluster_.is_loss_impossible = true;
  separate_hosts(cluster_, hosts, duration);
  // The other nodes then change no shard first, because they lack etcd or spares.
  const Duration outage = random_.draw_bool(0.3) ? random_.draw_duration({}, duration) : Duration::zero();
  const bool has_spares = random_.draw_bool(0.3);
  for (const HostIndex host : get_running_hosts(cluster_)) {
    if (std::ranges::count(hosts, host) != 0) continue;
    cluster_.metadata.set_outage(host, outage);
    if (has_spares) continue;
    cluster_.network.add_filter(
        {get_type_mask<protocol::SpareRequest>(), host, true, std::nullopt, context_.get_time() + duration});
  }
  // A firewall that rejects connections makes each side take the other for ended.
  const Duration refusal_delay = random_.draw_duration({}, random_.draw_element<Duration>({100ms, 1s}));
  context_.run_for(refusal_delay);
  for (const HostIndex host : random_.draw_bool(0.8) ? hosts : std::vector<HostIndex>()) {
    Daemon& daemon = *cluster_.find_running_daemon(host);
    for (Daemon* peer : cluster_.get_running_daemons()) {
      if (std::ranges::count(hosts, peer->get_host()) != 0) continue;
      daemon.deliver_refusal(peer->get_id());
      peer->deliver_refusal(daemon.get_id());
    }
  }
  context_.run_for(duration - refusal_delay);
  crash_hosts(cluster_, hosts, random_.draw_element({CrashKind::kProcess, CrashKind::kHost}));
  context_.run_for(random_.draw_duration({}, 3s));
}

// The members keep their cached copies, and can renew each other's leases.
void OperatorErrorPhase::declare_running_members() {
  if (context_.config.initial_host_count == kMinHostsWithSpares) return declare_loss();
  context_.write_trace("cluster: an operator declares all members of a shard, which still run");
  stop_workload_();
  const std::vector<HostIndex> hosts = draw_member_hosts(protocol::kReplicaCount);
  const Duration duration = random_.draw_duration(15s, 25s);
  separate_hosts(cluster_, hosts, duration);
  std::vector<HostIndex> other_hosts = get_running_hosts(cluster_);
  for (const HostIndex host : hosts) {
    cluster_.metadata.set_outage(host, duration);
    cluster_.expect_declaration(host);
    std::erase(other_hosts, host);
  }
  Daemon& daemon = *cluster_.find_running_daemon(random_.draw_element(other_hosts));
  const auto declare_hosts = [&] {
    return ClusterOperator(cluster_).declare_destroyed(daemon.get_host(), hosts, /*is_forced=*/false) == Status::kOk;
  };
  if (!context_.poll_until(declare_hosts, 10s)) return context_.report_violation("no_progress", "a declaration fails");
  const auto are_all_losses_known = [&] {
    const auto is_running = [&](NodeId node) {
      return std::ranges::count(hosts, cluster_.get_daemon(node).get_host()) == 0;
    };
    return std::ranges::all_of(daemon.get_status().shards, [&](const protocol::ShardStatus& shard) {
      return shard.is_lost || (!shard.is_under_replicated && std::ranges::all_of(shard.members, is_running));
    });
  };
  context_.poll_until(are_all_losses_known, 10s);
  recovery_.accept_data_loss({}, &daemon);
}

void OperatorErrorPhase::duplicate_names() {
  if (is_cluster_host(cluster_, context_.config.max_host_count - 1)) return corrupt_etcd();
  const std::vector<HostIndex> hosts = draw_member_hosts(random_.draw_integer(1, 3));
  const bool are_silent = random_.draw_bool(0.7);
  const Duration duration = random_.draw_duration(1500ms, 4s);
  context_.write_trace("cluster: daemons take the names of {} hosts, are_silent={}", hosts.size(), are_silent);
  cluster_.is_loss_impossible = cluster_.are_failures_expected = true;
  if (are_silent) silence_hosts(hosts, duration);
  std::vector<HostIndex> duplicate_hosts;
  for (const HostIndex host : hosts) {
    duplicate_hosts.push_back(context_.config.initial_host_count + duplicate_hosts.size());
    cluster_.start_daemon(duplicate_hosts.back(), host);
  }
  try_to_accept_loss(duration);

  const auto has_one_daemon_per_name = [&] {
    return std::ranges::none_of(are_silent ? hosts : duplicate_hosts,
                                [this](HostIndex host) { return cluster_.find_running_daemon(host) != nullptr; });
  };
  if (!context_.poll_until(has_one_daemon_per_name, kExitTimeout)) {
    context_.report_violation("duplicate_name", "two daemons with one name keep running");
  }
  // Each duplicate takes what it cannot hand over with it, which counts as a crash.
  cluster_.is_loss_impossible = false;
  stop_hosts(cluster_, duplicate_hosts);
  for (const HostIndex host : duplicate_hosts) {
    cluster_.delete_saved_file(host);
    cluster_.get_disk(host).log = {};
  }
}

// A node that misses a handover can then learn every later record, but not that one.
void OperatorErrorPhase::damage_shard_record() {
  const ShardId shard = context_.get_shard(random_.draw_index(context_.get_key_count()));
  const HostIndex host = random_.draw_element(get_running_hosts(cluster_));
  const Duration duration = random_.draw_duration(1s, 2 * context_.config.node.cluster.cache_lease);
  context_.write_trace("cluster: h{} misses a handover of shard={}, whose record becomes unreadable", host, shard);
  cluster_.network.isolate_host(host, duration);
  cluster_.metadata.set_outage(host, duration / 2);
  // Its workers would otherwise be redirected to the new owner at once.
  cluster_.network.add_filter(
      {get_type_mask<protocol::ShardUpdate>(), host, true, std::nullopt, context_.get_time() + duration + 2s});
  const ShardAssignment& assignment = cluster_.get_assignment(shard);
  std::vector<NodeId> members = assignment.members;
  std::swap(members[0], members[1]);
  cluster_.store_record(shard, assignment.update.record.make_successor(members));
  context_.run_for(duration / 2);

  EtcdData& etcd = cluster_.metadata.get_data();
  const KeyState key = etcd.get_key(get_etcd_record_key(cluster_.metadata, protocol::get_shard_key(shard)));
  etcd.put_value(key.key, "damaged");
  context_.run_for(duration / 2 + 2s);
  if (etcd.get_key(key.key).value == "damaged") etcd.put_value(key.key, key.value);
}

void OperatorErrorPhase::accept_loss_during_partition() {
  const Duration duration = random_.draw_duration(2s, 14s);
  context_.write_trace("cluster: an operator accepts losses during a partition");
  cluster_.is_loss_impossible = true;
  std::vector<HostIndex> hosts = draw_member_hosts(3);
  random_.shuffle_elements(hosts);
  // The only complete copy may be on a member that has been removed.
  const size_t silent_count = random_.draw_element({1, 3});
  silence_hosts({hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(silent_count)}, duration);
  context_.run_for(random_.draw_duration({}, 1s));
  for (size_t index = silent_count; index < hosts.size(); ++index) {
    cluster_.crash_daemon(*cluster_.find_running_daemon(hosts[index]), CrashKind::kProcess);
  }
  try_to_accept_loss(duration);
}

void OperatorErrorPhase::declare_loss() {
  const std::vector<HostIndex> hosts = draw_member_hosts(3);
  cluster_.is_loss_impossible = true;
  crash_hosts(cluster_, hosts, CrashKind::kHost);
  try_to_accept_loss(random_.draw_duration(1s, 12s));
  cluster_.is_loss_impossible = false;
  // An accepted loss resets the counters and forgets which writes have been applied.
  stop_workload_();
  recovery_.declare_destroyed(hosts);
  context_.run_for(5s);
  recovery_.accept_data_loss();
}

void OperatorErrorPhase::accept_loss_after_unrecorded_stops() {
  context_.write_trace("cluster: an operator accepts losses after members stopped during an etcd outage");
  cluster_.is_loss_impossible = true;
  const std::vector<HostIndex> hosts = get_running_hosts(cluster_);
  for (const HostIndex host : hosts) cluster_.metadata.set_outage(host, kExitTimeout);
  stop_hosts(cluster_, draw_member_hosts(3));
  context_.run_for(random_.draw_duration({}, 3s));
  for (const HostIndex host : hosts) cluster_.metadata.set_outage(host, {});
  try_to_accept_loss(random_.draw_duration(1s, 6s));
}

void OperatorErrorPhase::accept_loss_during_slow_recovery() {
  context_.write_trace("cluster: an operator accepts losses while a slow node has the only complete replica");
  cluster_.is_loss_impossible = true;
  const Duration duration = random_.draw_duration(3s, 10s);
  const ShardId shard = draw_shard();
  replace_slow_member(shard, duration);
  restart_hosts(get_member_hosts(cluster_, shard, 2));
  try_to_accept_loss(duration);
}

void OperatorErrorPhase::salvage_removed_replica() {
  context_.write_trace("cluster: an operator accepts a loss after which a removed member has a replica");
  const ShardId shard = draw_shard();
  std::map<KeyIndex, VersionFloor> retained_floors;
  for (KeyIndex key = 0; key < context_.get_key_count(); ++key) {
    if (context_.get_shard(key) == shard)
      retained_floors[key] = cluster_.checker.get_operation_start(kNoDaemon, key).settled;
  }
  // The backups learn that these states are committed.
  context_.run_for(300ms);
  replace_slow_member(shard, 3s);
  std::vector<HostIndex> hosts = get_member_hosts(cluster_, shard, 3);
  // A second joiner that survives has the writes after a gap.
  if (random_.draw_bool(0.5)) replace_member(shard, protocol::kReplicaCount - 1);
  restart_hosts(hosts);
  stop_workload_();
  context_.run_for(15s);
  recovery_.accept_data_loss(retained_floors);
}

void OperatorErrorPhase::replace_slow_member(ShardId shard, Duration duration) {
  const size_t index = random_.draw_index(protocol::kReplicaCount);
  const HostIndex slow_host = get_member_hosts(cluster_, shard, 3).at(index);
  const auto drop_messages = [&](const protocol::Message& message, std::optional<HostIndex> host, Duration time) {
    cluster_.network.add_filter({.type_mask = TypeMask(1) << message.index(),
                                 .host = host,
                                 .is_lossy = true,
                                 .end_time = context_.get_time() + time});
  };
  // A slow owner has entries that the other members lack, and whose retries can fail.
  const Duration append_delay = random_.draw_duration({}, 200ms);
  drop_messages(protocol::Append(), slow_host, append_delay);
  for (KeyIndex key = kCounterKeyCount; key < context_.get_key_count(); ++key) {
    if (context_.get_shard(key) == shard) recovery_.start_competing_writes(key);
  }
  context_.run_for(append_delay);
  drop_messages(protocol::SpareRequest(), slow_host, duration);
  drop_messages(protocol::BackfillPage(), std::nullopt, duration);
  replace_member(shard, index);
}

void OperatorErrorPhase::replace_member(ShardId shard, size_t index) {
  const protocol::ShardRecord& record = cluster_.get_assignment(shard).update.record;
  std::vector<Daemon*> spares = cluster_.get_running_daemons();
  std::erase_if(spares,
                [&](Daemon* daemon) { return std::ranges::count(record.get_data_holders(), daemon->get_id()) != 0; });
  std::vector<NodeId> nodes = record.get_nodes();
  nodes.erase(nodes.begin() + static_cast<ptrdiff_t>(index));
  nodes.push_back(random_.draw_element(spares)->get_id());
  cluster_.store_record(shard, record.make_successor(nodes));
  context_.run_for(random_.draw_duration({}, 1400ms));
}

void OperatorErrorPhase::restart_hosts(const std::vector<HostIndex>& hosts) {
  crash_hosts(cluster_, hosts, CrashKind::kProcess);
  start_stopped_hosts(cluster_);
}

void OperatorErrorPhase::silence_hosts(const std::vector<HostIndex>& hosts, Duration duration) {
  if (random_.draw_bool(0.5)) return separate_hosts(cluster_, hosts, duration);
  for (const HostIndex host : hosts) cluster_.find_running_daemon(host)->get_loop().pause_now(duration);
}

void OperatorErrorPhase::try_to_accept_loss(Duration duration) {
  const auto accept_loss = [this] {
    Daemon& daemon = *random_.draw_element(cluster_.get_running_daemons());
    daemon.get_loop().post_handler([&daemon](Time now) { std::ignore = daemon.get_node().accept_data_loss(now); });
    return false;
  };
  context_.poll_until(accept_loss, duration);
}

}  // namespace coblob::simulator
