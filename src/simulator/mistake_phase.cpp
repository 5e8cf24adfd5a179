#include "simulator/mistake_phase.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/lineage.h"
#include "protocol/cluster/record_restore.h"
#include "protocol/format/messages.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

constexpr Duration kExitTimeout = 60s;
// etcd restarts to load other data.
constexpr Duration kEtcdRestartTime = 600ms;

bool is_recorded_as_drained(const std::vector<protocol::NamedState>& states, const std::string& name) {
  std::pair newest(kNoNode, protocol::NodeState::kActive);
  for (const protocol::NamedState& named : states) {
    if (const std::optional<protocol::NodeRecord> node = protocol::find_registration(named.state, name))
      newest = std::max(newest, std::pair(node->id, node->state));
  }
  return newest.second == protocol::NodeState::kStopped;
}

}  // namespace

void MistakePhase::run_episodes(const std::function<void()>& stop_workload) {
  injector_.set_supervision(false);
  for (uint32_t count = random_.draw_integer(1, 2); count > 0; --count) {
    start_stopped_hosts();
    context_.run_for(random_.draw_duration(500ms, 1500ms));
    recovery_.wait_for_full_replication();
    if (context_.get_violation()) break;
    cluster_.are_failures_expected = true;
    if (count == 1 && random_.draw_bool(0.4)) {
      (this->*random_.draw_element({&MistakePhase::declare_loss, &MistakePhase::salvage_removed_replica,
                                    &MistakePhase::restore_outdated_file}))(stop_workload);
    } else {
      (this->*random_.draw_element({&MistakePhase::duplicate_names, &MistakePhase::regress_etcd,
                                    &MistakePhase::damage_shard_record, &MistakePhase::accept_loss_during_partition,
                                    &MistakePhase::accept_loss_after_unrecorded_stops,
                                    &MistakePhase::accept_loss_during_slow_recovery}))();
    }
    cluster_.are_failures_expected = false;
    start_stopped_hosts();
    if (std::exchange(has_restore_reported_loss_, false)) accept_loss_after_restore(stop_workload);
    recovery_.wait_for_full_replication();
    cluster_.is_loss_impossible = false;
  }
  injector_.set_supervision(true);
}

void MistakePhase::duplicate_names() {
  const std::vector<HostIndex> hosts = draw_member_hosts(random_.draw_integer(1, 3));
  const bool are_silent = random_.draw_bool(0.7);
  const Duration duration = random_.draw_duration(1500ms, 4s);
  context_.write_trace("cluster: daemons take the names of {} hosts, are_silent={}", hosts.size(), are_silent);
  cluster_.is_loss_impossible = true;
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
  stop_hosts(duplicate_hosts);
  for (const HostIndex host : duplicate_hosts) cluster_.delete_saved_file(host);
}

// A node that misses a handover can then learn every later record, but not that one.
void MistakePhase::damage_shard_record() {
  const ShardId shard = context_.get_shard(random_.draw_index(context_.get_key_count()));
  const HostIndex host = random_.draw_element(get_running_hosts());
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

  const MetadataItem item = protocol::encode_record(assignment.update);
  const MetadataItem damaged_item = cluster_.metadata.apply_swap({item.key, "damaged", item.revision});
  context_.run_for(duration / 2 + 2s);
  cluster_.metadata.apply_swap({item.key, item.value, damaged_item.revision});
}

void MistakePhase::regress_etcd() {
  const bool is_snapshot_of_full_stop = random_.draw_bool(0.3);
  if (is_snapshot_of_full_stop) stop_hosts(get_running_hosts());
  MetadataStore::Data snapshot = cluster_.metadata.get_data();
  if (is_snapshot_of_full_stop) {
    start_stopped_hosts();
    context_.run_for(2s);
    recovery_.wait_for_full_replication();
  }
  snapshot.revision += random_.draw_element({0, 1'000'000});
  HostIndex restarted_host = 0;
  for (uint32_t count = random_.draw_integer(1, 3); count > 0; --count) {
    restarted_host = draw_member_hosts(1).front();
    stop_hosts({restarted_host});
    start_stopped_hosts();
    recovery_.wait_for_full_replication();
  }
  const bool is_live = random_.draw_bool(0.5);
  std::optional<HostIndex> crashed_host;
  if (random_.draw_bool(0.6)) crashed_host = random_.draw_element({restarted_host, draw_member_hosts(1).front()});
  if (!is_live) stop_hosts(get_running_hosts());
  const MetadataStore::Data current_data =
      restart_etcd(random_.draw_bool(0.6) ? std::move(snapshot) : MetadataStore::Data(), /*is_wrong=*/true);
  if (crashed_host) {
    if (Daemon* daemon = cluster_.find_running_daemon(*crashed_host))
      cluster_.crash_daemon(*daemon, CrashKind::kProcess);
    cluster_.delete_saved_file(*crashed_host);
  }

  std::vector<bool> has_current_file(context_.config.initial_host_count);
  // The order decides which used ID a daemon gets.
  const size_t first_index =
      crashed_host && random_.draw_bool(0.5) ? *crashed_host : random_.draw_index(has_current_file.size());
  for (size_t index = 0; index < has_current_file.size(); ++index) {
    const HostIndex host = (first_index + index) % has_current_file.size();
    const bool is_running = cluster_.find_running_daemon(host) != nullptr;
    has_current_file[host] = is_running || cluster_.has_saved_file(host);
    if (!is_running) cluster_.start_daemon(host);
  }
  context_.run_for(5s);
  for (HostIndex host = 0; host < has_current_file.size(); ++host) {
    Daemon* daemon = is_live ? cluster_.find_running_daemon(host) : cluster_.find_foreign_daemon(host);
    if (daemon != nullptr && has_current_file[host] && !daemon->get_status().has_etcd_regressed) {
      context_.report_violation("undetected_regression", "n{} uses an etcd that has lost records", daemon->get_id());
    }
  }
  stop_foreign_daemons();

  if (random_.draw_bool(0.3)) {
    restart_etcd(current_data, /*is_wrong=*/false);
  } else {
    stop_hosts(get_running_hosts());
    restore_records(has_current_file);
  }
  start_stopped_hosts();
  context_.run_for(3s);
  for (HostIndex host = 0; host < has_current_file.size(); ++host) {
    if (!has_current_file[host] && cluster_.find_running_daemon(host) == nullptr) cluster_.delete_saved_file(host);
  }
}

MetadataStore::Data MistakePhase::restart_etcd(MetadataStore::Data data, bool is_wrong) {
  for (HostIndex host = 0; host < context_.config.initial_host_count; ++host)
    cluster_.metadata.set_outage(host, kEtcdRestartTime);
  context_.run_for(kEtcdRestartTime);
  MetadataStore::Data previous_data = cluster_.metadata.get_data();
  cluster_.metadata.replace_data(std::move(data));
  cluster_.has_wrong_metadata = is_wrong;
  return previous_data;
}

void MistakePhase::stop_foreign_daemons() {
  for (HostIndex host = 0; host < context_.config.initial_host_count; ++host) {
    Daemon* daemon = cluster_.find_foreign_daemon(host);
    if (daemon == nullptr) continue;
    // A daemon that cannot record its stop saves a file even without replicas.
    if (random_.draw_bool(0.7)) cluster_.metadata.set_outage(host, kExitTimeout);
    cluster_.drain_daemon(*daemon);
    if (!context_.poll_until([daemon] { return !daemon->is_running(); }, kExitTimeout))
      context_.report_violation("no_progress", "the drain of a foreign daemon does not end");
  }
}

void MistakePhase::restore_records(const std::vector<bool>& has_current_file) {
  if (context_.get_violation()) return;
  std::vector<protocol::NamedState> states;
  std::vector<std::string> destroyed_names;
  std::vector<protocol::NamedState> current_states;
  for (HostIndex host = 0; host < has_current_file.size(); ++host) {
    if (!cluster_.has_saved_file(host)) continue;
    states.push_back({get_host_name(host), cluster_.get_saved_file(host)});
    if (has_current_file[host]) current_states.push_back(states.back());
  }
  // A drained host is not declared, so it must not count as one of three crashes.
  for (HostIndex host = 0; host < has_current_file.size(); ++host) {
    const std::string name = get_host_name(host);
    const bool is_drained = is_recorded_as_drained(current_states, name) && is_recorded_as_drained(states, name);
    if (cluster_.has_saved_file(host) ? !has_current_file[host] : !is_drained) destroyed_names.push_back(name);
  }
  restart_etcd({}, /*is_wrong=*/false);
  try {
    const protocol::RestoredRecords restored = protocol::restore_records(states, destroyed_names);
    const auto is_declared = [&](NodeId node) {
      return !cluster_.has_daemon(node) ||
             std::ranges::count(destroyed_names, get_host_name(cluster_.get_daemon(node).get_host())) != 0;
    };
    for (const ShardId shard : restored.lost_shards) {
      if (destroyed_names.size() < protocol::kReplicaCount ||
          std::ranges::none_of(cluster_.get_assignment(shard).update.record.get_data_holders(), is_declared))
        context_.report_violation("data_lost", "the restore loses shard={}, which the declared nodes cannot write",
                                  shard);
    }
    has_restore_reported_loss_ = !restored.lost_shards.empty();
    for (const MetadataItem& item : restored.items) cluster_.metadata.apply_swap(item);
  } catch (const std::runtime_error& error) {
    context_.report_violation("restore_refused", "{}", error.what());
  }
}

// The files cannot show that a declared holder never started again. None did, so the salvage must keep every write.
void MistakePhase::accept_loss_after_restore(const std::function<void()>& stop_workload) {
  stop_workload();
  context_.run_for(5s);
  cluster_.checker.check_histories();
  std::map<KeyIndex, VersionFloor> retained_floors;
  for (KeyIndex key = 0; key < context_.get_key_count(); ++key)
    retained_floors[key] = cluster_.checker.get_operation_start(kNoDaemon, key).settled;
  recovery_.accept_data_loss(retained_floors);
}

// One node saves its replicas, the others continue without it, and then they crash and etcd loses its data.
void MistakePhase::restore_outdated_file(const std::function<void()>& stop_workload) {
  const HostIndex saved_host = draw_member_hosts(1).front();
  context_.write_trace("cluster: etcd is rebuilt from an outdated file of h{}", saved_host);
  if (random_.draw_bool(0.5)) {
    cluster_.metadata.set_outage(saved_host, kExitTimeout);
    stop_hosts({saved_host});
  } else {
    stop_hosts(get_running_hosts());
    if (!cluster_.has_saved_file(saved_host)) return;
    for (HostIndex host = 0; host < context_.config.initial_host_count; ++host) {
      if (host != saved_host) cluster_.start_daemon(host);
    }
  }
  context_.run_for(random_.draw_duration(4s, 10s));
  for (const HostIndex host : get_running_hosts()) {
    cluster_.crash_daemon(*cluster_.find_running_daemon(host), CrashKind::kProcess);
    cluster_.delete_saved_file(host);
  }
  std::vector<std::string> destroyed_names;
  for (HostIndex host = 0; host < context_.config.initial_host_count; ++host) {
    if (host != saved_host) destroyed_names.push_back(get_host_name(host));
  }
  restart_etcd({}, /*is_wrong=*/false);
  const protocol::NamedState state{get_host_name(saved_host), cluster_.get_saved_file(saved_host)};
  for (const MetadataItem& item : protocol::restore_records({state}, destroyed_names).items)
    cluster_.metadata.apply_swap(item);
  start_stopped_hosts();
  context_.run_for(5s);
  stop_workload();
  context_.run_for(10s);
  recovery_.accept_data_loss();
}

void MistakePhase::accept_loss_during_partition() {
  const Duration duration = random_.draw_duration(2s, 14s);
  context_.write_trace("cluster: an operator accepts losses during a partition");
  cluster_.is_loss_impossible = true;
  std::vector<HostIndex> hosts = draw_member_hosts(3);
  std::ranges::shuffle(hosts, std::minstd_rand(random_.draw_bits()));
  // The only complete copy may be on a member that has been removed.
  const size_t silent_count = random_.draw_element({1, 3});
  silence_hosts({hosts.begin(), hosts.begin() + static_cast<ptrdiff_t>(silent_count)}, duration);
  context_.run_for(random_.draw_duration({}, 1s));
  for (size_t index = silent_count; index < hosts.size(); ++index) {
    cluster_.crash_daemon(*cluster_.find_running_daemon(hosts[index]), CrashKind::kProcess);
  }
  try_to_accept_loss(duration);
}

void MistakePhase::declare_loss(const std::function<void()>& stop_workload) {
  const std::vector<HostIndex> hosts = draw_member_hosts(3);
  cluster_.is_loss_impossible = true;
  for (const HostIndex host : hosts) cluster_.crash_daemon(*cluster_.find_running_daemon(host), CrashKind::kHost);
  try_to_accept_loss(random_.draw_duration(1s, 12s));
  cluster_.is_loss_impossible = false;
  // An accepted loss resets the counters and forgets which writes have been applied.
  stop_workload();
  recovery_.declare_destroyed(hosts);
  context_.run_for(5s);
  recovery_.accept_data_loss();
}

void MistakePhase::accept_loss_after_unrecorded_stops() {
  context_.write_trace("cluster: an operator accepts losses after members stopped during an etcd outage");
  cluster_.is_loss_impossible = true;
  const std::vector<HostIndex> hosts = get_running_hosts();
  for (const HostIndex host : hosts) cluster_.metadata.set_outage(host, kExitTimeout);
  stop_hosts(draw_member_hosts(3));
  context_.run_for(random_.draw_duration({}, 3s));
  for (const HostIndex host : hosts) cluster_.metadata.set_outage(host, {});
  try_to_accept_loss(random_.draw_duration(1s, 6s));
}

void MistakePhase::accept_loss_during_slow_recovery() {
  context_.write_trace("cluster: an operator accepts losses while a slow node has the only complete replica");
  cluster_.is_loss_impossible = true;
  const Duration duration = random_.draw_duration(3s, 10s);
  const ShardId shard = draw_shard();
  replace_slow_member(shard, duration);
  restart_hosts(get_member_hosts(shard, 2));
  try_to_accept_loss(duration);
}

void MistakePhase::salvage_removed_replica(const std::function<void()>& stop_workload) {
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
  std::vector<HostIndex> hosts = get_member_hosts(shard, 3);
  // A second joiner that survives has the writes after a gap.
  if (random_.draw_bool(0.5)) replace_member(shard, protocol::kReplicaCount - 1);
  restart_hosts(hosts);
  stop_workload();
  context_.run_for(15s);
  recovery_.accept_data_loss(retained_floors);
}

void MistakePhase::replace_slow_member(ShardId shard, Duration duration) {
  const size_t index = random_.draw_index(protocol::kReplicaCount);
  const HostIndex slow_host = get_member_hosts(shard, 3).at(index);
  const auto drop_messages = [&](const protocol::Message& message, std::optional<HostIndex> host, Duration time) {
    cluster_.network.add_filter({.type_mask = uint64_t{1} << message.index(),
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

void MistakePhase::replace_member(ShardId shard, size_t index) {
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

void MistakePhase::restart_hosts(const std::vector<HostIndex>& hosts) {
  for (const HostIndex host : hosts) cluster_.crash_daemon(*cluster_.find_running_daemon(host), CrashKind::kProcess);
  start_stopped_hosts();
}

std::vector<HostIndex> MistakePhase::get_member_hosts(ShardId shard, size_t count) {
  std::vector<HostIndex> hosts;
  for (const NodeId node : cluster_.get_assignment(shard).members)
    hosts.push_back(cluster_.get_daemon(node).get_host());
  hosts.resize(std::min(hosts.size(), count));
  return hosts;
}

void MistakePhase::silence_hosts(const std::vector<HostIndex>& hosts, Duration duration) {
  const bool is_paused = random_.draw_bool(0.5);
  for (const HostIndex host : hosts) {
    if (is_paused) {
      cluster_.find_running_daemon(host)->get_loop().pause_now(duration);
      continue;
    }
    for (HostIndex other = 0; other < context_.config.max_host_count; ++other) {
      if (std::ranges::count(hosts, other) != 0) continue;
      cluster_.network.cut_link(host, other, duration);
      cluster_.network.cut_link(other, host, duration);
    }
  }
}

void MistakePhase::try_to_accept_loss(Duration duration) {
  const auto accept_loss = [this] {
    Daemon& daemon = *random_.draw_element(cluster_.get_running_daemons());
    daemon.get_loop().post_handler([&daemon](Time now) { std::ignore = daemon.get_node().accept_data_loss(now); });
    return false;
  };
  context_.poll_until(accept_loss, duration);
}

void MistakePhase::stop_hosts(const std::vector<HostIndex>& hosts) {
  const auto is_running = [this](HostIndex host) { return cluster_.find_running_daemon(host) != nullptr; };
  for (const HostIndex host : hosts) {
    if (is_running(host)) cluster_.drain_daemon(*cluster_.find_running_daemon(host));
  }
  if (!context_.poll_until([&] { return std::ranges::none_of(hosts, is_running); }, kExitTimeout)) {
    context_.report_violation("no_progress", "a drain does not end");
  }
}

void MistakePhase::start_stopped_hosts() {
  for (HostIndex host = 0; host < context_.config.initial_host_count; ++host) {
    if (cluster_.find_running_daemon(host) == nullptr) cluster_.start_daemon(host);
  }
}

std::vector<HostIndex> MistakePhase::get_running_hosts() {
  std::vector<HostIndex> hosts;
  for (const Daemon* daemon : cluster_.get_running_daemons()) hosts.push_back(daemon->get_host());
  return hosts;
}

}  // namespace coblob::simulator
