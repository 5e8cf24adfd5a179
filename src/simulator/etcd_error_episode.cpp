#include "simulator/etcd_error_episode.h"

#include <algorithm>

#include "protocol/metadata/last_run.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster_operator.h"
#include "simulator/host_control.h"
#include "simulator/record_forger.h"

namespace coblob::simulator {
namespace {

constexpr Duration kUnlimitedDuration = 1h;

}  // namespace

EtcdErrorEpisode::EtcdErrorEpisode(Cluster& cluster, FaultInjector& injector)
    : cluster_(cluster),
      context_(cluster.context),
      random_(context_.random),
      injector_(injector),
      start_time_(context_.get_time()),
      is_etcd_only_emptied_(!cluster.has_wrong_metadata && random_.draw_bool(0.2)),
      has_stored_votes_(protocol::get_effective_version(cluster.log_monitor.get_log()) >=
                        protocol::kFirstVersionWithStoredVotes),
      hosts_(get_running_hosts(cluster)),
      sides_{Side{hosts_}} {}

void EtcdErrorEpisode::run_steps() {
  context_.write_trace("cluster: an episode of etcd errors starts, is_etcd_only_emptied={}", is_etcd_only_emptied_);
  cluster_.has_wrong_metadata = true;
  context_.rates.metadata_failure_probability = random_.draw_element({0.0, 0.0, 0.1});
  context_.rates.hedged_metadata_probability = random_.draw_element({0.0, 0.3});
  const bool is_snapshot_of_full_stop = random_.draw_bool(0.15);
  if (is_snapshot_of_full_stop) stop_hosts(cluster_, get_running_hosts(cluster_));
  take_snapshot();
  if (is_snapshot_of_full_stop) run_step(&EtcdErrorEpisode::start_hosts);
  if (is_etcd_only_emptied_) {
    if (random_.draw_bool(0.5)) run_step(&EtcdErrorEpisode::crash_during_repair);
  } else if (random_.draw_bool(0.1)) {
    start_fork_of_drained_hosts();
  } else if (random_.draw_bool(0.6)) {
    start_fork();
  }
  const std::vector<Step> steps = draw_steps();
  for (uint32_t count = random_.draw_integer(2, 12); count > 0; --count) run_step(random_.draw_element(steps));
  end_faults();
}

// Omits a random subset of the steps, since some bugs appear only while another step is absent.
std::vector<EtcdErrorEpisode::Step> EtcdErrorEpisode::draw_steps() {
  using Self = EtcdErrorEpisode;
  std::vector<Step> steps{&Self::start_hosts, &Self::restart_hosts, &Self::restore_snapshot};
  for (const Step step :
       {&Self::take_snapshot, &Self::restore_snapshot, &Self::copy_etcd, &Self::empty_etcd, &Self::repair_etcd,
        &Self::raise_space_alarm, &Self::change_etcd_access, &Self::partition_hosts, &Self::move_host,
        &Self::end_partition, &Self::drain_hosts, &Self::restart_hosts, &Self::start_hosts, &Self::add_hosts,
        &Self::crash_host, &Self::replace_disk, &Self::pause_host, &Self::declare_falsely,
        &Self::set_wrong_wall_clock}) {
    steps.insert(steps.end(), random_.draw_element<size_t>({0, 0, 1, 1, 3}), step);
  }
  if (is_etcd_only_emptied_) std::ranges::replace(steps, &Self::copy_etcd, &Self::crash_host);
  return steps;
}

void EtcdErrorEpisode::run_step(Step step) {
  if (context_.get_violation()) return;
  (this->*step)();
  context_.run_for(random_.draw_duration({}, random_.draw_element<Duration>({50ms, 1s, 3s, 3s, 8s})));
  for (const EtcdIndex etcd : {kMainEtcd, kSecondEtcd}) check_etcd_log(etcd);
}

void EtcdErrorEpisode::check_etcd_log(EtcdIndex etcd) {
  const std::optional<protocol::RecordLog> log = read_etcd_log(cluster_.metadata, etcd);
  if (!log) return context_.report_violation("unguarded_swap", "the log in etcd={} is damaged", etcd);
  for (uint64_t index = log->get_first_index(); index <= log->get_newest_position().index; ++index) {
    if (!log->contradicts(log->find_entry(index)->base.newest)) continue;
    context_.report_violation("unguarded_swap", "entry {} in etcd={} is from a node on another branch", index, etcd);
  }
}

// The first side appends entries that the second never sees, and the second then gets an etcd without them.
void EtcdErrorEpisode::start_fork() {
  partition_hosts();
  sides_[0].endpoints = {kMainEtcd};
  sides_[1].endpoints = {};
  apply_sides();
  context_.run_for(random_.draw_duration(500ms, 4s));
  const EtcdIndex etcd = random_.draw_element({kMainEtcd, kSecondEtcd});
  has_second_etcd_ = etcd == kSecondEtcd;
  replace_etcd_data(snapshots_.front(), etcd);
  sides_[1].endpoints = {etcd};
  run_step(&EtcdErrorEpisode::apply_sides);
  if (random_.draw_bool(0.5)) run_step(&EtcdErrorEpisode::move_host);
  if (random_.draw_bool(0.5)) run_step(&EtcdErrorEpisode::move_crashed_hosts);
}

// New hosts replace all others, which then start on a snapshot in which they are the voters.
void EtcdErrorEpisode::start_fork_of_drained_hosts() {
  const std::vector<HostIndex> former_hosts = hosts_;
  add_unused_hosts(sides_[1]);
  end_partition();
  context_.run_for(random_.draw_duration(1s, 3s));
  stop_hosts(cluster_, former_hosts);
  replace_etcd_data(snapshots_.front(), kMainEtcd);
  apply_sides();
  run_step(&EtcdErrorEpisode::start_hosts);
}

void EtcdErrorEpisode::end_faults() {
  context_.write_trace("cluster: the episode ends, and one etcd remains");
  if (draw_etcd() == kSecondEtcd) cluster_.metadata.replace_data(cluster_.metadata.get_data(kSecondEtcd));
  sides_ = {Side{hosts_}};
  apply_sides();
  cluster_.metadata.set_space_alarm({});
  context_.rates = context_.config.rates;
  for (Daemon* daemon : cluster_.get_running_daemons()) daemon->get_loop().end_pause();
}

void EtcdErrorEpisode::take_snapshot() { snapshots_.push_back(cluster_.metadata.get_data(draw_etcd())); }

void EtcdErrorEpisode::restore_snapshot() {
  if (is_etcd_only_emptied_) return empty_etcd();
  EtcdData snapshot = random_.draw_element(snapshots_);
  snapshot.bump_revision(random_.draw_element({0, 1'000'000}));
  replace_etcd_data(std::move(snapshot), draw_etcd());
}

void EtcdErrorEpisode::copy_etcd() {
  replace_etcd_data(random_.draw_bool(0.6) ? cluster_.metadata.get_data() : random_.draw_element(snapshots_),
                    kSecondEtcd);
  has_second_etcd_ = true;
  if (sides_[1].hosts.empty()) partition_hosts();
  sides_[0].endpoints = {kMainEtcd};
  sides_[1].endpoints = {kSecondEtcd};
  apply_sides();
  // The hosts can also reach each other while they use different etcd clusters.
  if (random_.draw_bool(0.3)) cluster_.network.restore_links();
}

void EtcdErrorEpisode::empty_etcd() { replace_etcd_data({}, draw_etcd()); }

void EtcdErrorEpisode::replace_etcd_data(EtcdData data, EtcdIndex etcd) {
  if (etcd == kMainEtcd) snapshots_.push_back(cluster_.metadata.get_data());
  cluster_.metadata.replace_data(std::move(data), etcd);
}

// A repair is safe at any time and on any node, also if the operator interrupts it.
void EtcdErrorEpisode::repair_etcd() {
  if (const Daemon* daemon = draw_daemon())
    ClusterOperator(cluster_).repair_etcd(daemon->get_host(), {}, random_.draw_duration({}, 5s));
}

// Voters that have answered the command lose their logs before they can confirm its entry.
void EtcdErrorEpisode::crash_during_repair() {
  const Daemon* daemon = draw_daemon();
  if (daemon == nullptr) return;
  const HostIndex host = daemon->get_host();
  empty_etcd();
  const auto has_repair = [this] {
    const std::optional<protocol::RecordLog> log = read_etcd_log(cluster_.metadata);
    return log && protocol::has_pending_repair(*log);
  };
  const auto poll_repair = [&] {
    Daemon* repairer = cluster_.find_running_daemon(host);
    if (repairer == nullptr) return true;
    repairer->get_loop().post_handler(
        [repairer](Time now) { std::ignore = repairer->get_node().repair_etcd({}, now); });
    return context_.run_until(has_repair, 50ms);
  };
  if (!context_.poll_until(poll_repair, 5s)) return;
  for (const HostIndex other : get_running_hosts(cluster_)) {
    if (other == host || !consume_fault_budget(other)) continue;
    crash_hosts(cluster_, {other}, CrashKind::kProcess);
    cluster_.start_daemon(other);
  }
}

void EtcdErrorEpisode::raise_space_alarm() {
  const Duration duration = random_.draw_duration(1s, 15s);
  context_.write_trace("etcd: NOSPACE for {:.3f} s", to_seconds(duration));
  cluster_.metadata.set_space_alarm(duration);
}

void EtcdErrorEpisode::change_etcd_access() {
  std::vector<EtcdIndex>& endpoints = sides_[random_.draw_index(2)].endpoints;
  endpoints = {draw_etcd()};
  if (has_second_etcd_ && random_.draw_bool(0.3)) endpoints.push_back(kSecondEtcd - endpoints.front());
  if (random_.draw_bool(0.3)) endpoints.clear();
  apply_sides();
}

// The first side is usually the smallest majority, so that one host that changes sides matters.
void EtcdErrorEpisode::partition_hosts() {
  std::vector<HostIndex> hosts = hosts_;
  random_.shuffle_elements(hosts);
  const auto host_count = static_cast<uint32_t>(hosts.size());
  const auto boundary = hosts.begin() + random_.draw_element({(host_count + 1) / 2, host_count / 2 + 1,
                                                              random_.draw_integer(1, host_count - 1)});
  sides_[0].hosts.assign(hosts.begin(), boundary);
  sides_[1].hosts.assign(boundary, hosts.end());
  apply_sides();
}

// The host often arrives as a new incarnation, which has its saved file or has forgotten its entries.
void EtcdErrorEpisode::move_host() {
  const size_t source = sides_[1].hosts.empty() || random_.draw_bool(0.8) ? 0 : 1;
  if (sides_[source].hosts.empty()) return;
  const HostIndex host = random_.draw_element(sides_[source].hosts);
  Daemon* daemon = cluster_.find_running_daemon(host);
  if (daemon != nullptr && random_.draw_bool(0.5) && consume_fault_budget(host)) {
    cluster_.crash_daemon(*daemon, CrashKind::kProcess);
    if (random_.draw_bool(0.7)) cluster_.get_disk(host) = {};
  } else if (random_.draw_bool(0.5)) {
    stop_hosts(cluster_, {host});
  }
  std::erase(sides_[source].hosts, host);
  sides_[1 - source].hosts.push_back(host);
  apply_sides();
  if (cluster_.find_running_daemon(host) == nullptr) cluster_.start_daemon(host);
}

// With the second side, their successors can be over three quarters of the voters.
void EtcdErrorEpisode::move_crashed_hosts() {
  std::vector<HostIndex> hosts;
  while (hosts.size() < protocol::kReplicaCount - 1 && !sides_[0].hosts.empty() &&
         consume_fault_budget(sides_[0].hosts.back())) {
    hosts.push_back(sides_[0].hosts.back());
    sides_[0].hosts.pop_back();
    sides_[1].hosts.push_back(hosts.back());
    crash_hosts(cluster_, {hosts.back()}, CrashKind::kProcess);
  }
  apply_sides();
  for (const HostIndex host : hosts) {
    if (random_.draw_bool(0.7)) cluster_.get_disk(host) = {};
    cluster_.start_daemon(host);
  }
}

void EtcdErrorEpisode::end_partition() {
  context_.write_trace("cluster: the partition ends");
  cluster_.network.restore_links();
  if (random_.draw_bool(0.5)) cluster_.close_connections();
}

void EtcdErrorEpisode::apply_sides() {
  end_partition();
  if (!sides_[1].hosts.empty()) separate_hosts(cluster_, sides_[1].hosts, kUnlimitedDuration);
  for (const auto& [hosts, endpoints] : sides_) {
    context_.write_trace("cluster: hosts [{}] reach etcd=[{}]", fmt::join(hosts, " "), fmt::join(endpoints, " "));
    for (const HostIndex host : hosts) {
      cluster_.metadata.set_outage(host, endpoints.empty() ? kUnlimitedDuration : Duration::zero());
      if (!endpoints.empty()) cluster_.metadata.set_endpoints(host, endpoints);
    }
  }
}

void EtcdErrorEpisode::drain_hosts() {
  for (const HostIndex host : draw_hosts()) {
    if (Daemon* daemon = cluster_.find_running_daemon(host)) cluster_.drain_daemon(*daemon);
  }
}

void EtcdErrorEpisode::restart_hosts() {
  const std::vector<HostIndex> hosts = draw_hosts();
  stop_hosts(cluster_, hosts);
  if (random_.draw_bool(0.3)) restore_snapshot();
  for (const HostIndex host : hosts) {
    if (cluster_.find_running_daemon(host) == nullptr) cluster_.start_daemon(host);
  }
}

// The order decides which used ID a daemon gets.
void EtcdErrorEpisode::start_hosts() {
  std::vector<HostIndex> hosts = hosts_;
  random_.shuffle_elements(hosts);
  const double probability = random_.draw_element({0.6, 1.0});
  for (const HostIndex host : hosts) {
    if (cluster_.find_running_daemon(host) == nullptr && random_.draw_bool(probability)) cluster_.start_daemon(host);
  }
}

// They are blank, and can be as many as cluster.expected_node_count.
void EtcdErrorEpisode::add_hosts() {
  if (random_.draw_bool(0.5)) empty_etcd();
  add_unused_hosts(sides_[random_.draw_index(2)]);
}

void EtcdErrorEpisode::add_unused_hosts(Side& side) {
  for (HostIndex host = 0; host < context_.config.max_host_count; ++host) {
    if (cluster_.find_latest_daemon(host) != nullptr) continue;
    hosts_.push_back(host);
    side.hosts.push_back(host);
  }
  apply_sides();
  for (const HostIndex host : side.hosts) {
    if (cluster_.find_latest_daemon(host) == nullptr) cluster_.start_daemon(host);
  }
}

void EtcdErrorEpisode::crash_host() {
  Daemon* daemon = draw_daemon();
  if (daemon == nullptr || !consume_fault_budget(daemon->get_host())) return;
  cluster_.crash_daemon(*daemon, random_.draw_element({CrashKind::kProcess, CrashKind::kHost}));
  if (random_.draw_bool(0.5)) cluster_.start_daemon(daemon->get_host());
}

// A backup can be older than any snapshot, and so from a time with few voters. So only one is used.
void EtcdErrorEpisode::replace_disk() {
  const HostIndex host = random_.draw_element(hosts_);
  const bool is_backup = !has_false_vote_ && random_.draw_bool(0.7);
  if (!consume_fault_budget(host, /*is_false_vote=*/is_backup)) return;
  context_.write_trace("cluster: h{} gets another disk, is_backup={}", host, is_backup);
  crash_hosts(cluster_, {host}, CrashKind::kProcess);
  if (!is_backup || !cluster_.restore_old_disk(host)) cluster_.get_disk(host) = {};
  cluster_.start_daemon(host);
}

void EtcdErrorEpisode::pause_host() {
  if (Daemon* daemon = draw_daemon()) {
    injector_.inject_fault(random_.draw_element({FaultKind::kPause, FaultKind::kSuspension}), *daemon,
                           random_.draw_duration({}, 8s));
  }
}

// One node that --force names is no majority with those that the command can do without.
void EtcdErrorEpisode::declare_falsely() {
  if (has_declared_host_ || sides_[0].hosts.empty() || sides_[1].hosts.empty()) return;
  const size_t side = random_.draw_index(2);
  const HostIndex host = random_.draw_element(sides_[side].hosts);
  const bool is_forced = !has_false_vote_ && random_.draw_bool(0.4);
  if (!(is_forced ? consume_fault_budget(host, /*is_false_vote=*/true) : injector_.consume_crash_budget())) return;
  has_declared_host_ = true;
  cluster_.is_loss_impossible = false;
  cluster_.expect_declaration(host);
  ClusterOperator(cluster_).declare_destroyed(random_.draw_element(sides_[1 - side].hosts), {host}, is_forced,
                                              random_.draw_duration({}, 3s));
}

void EtcdErrorEpisode::set_wrong_wall_clock() {
  // With one wrong wall clock, no time to live may end early.
  if (Daemon* daemon = cluster_.find_running_daemon(context_.config.wrong_clock_host.value()))
    daemon->wall_clock_error = random_.draw_element<Duration>({-2h, 2h});
}

EtcdIndex EtcdErrorEpisode::draw_etcd() { return has_second_etcd_ && random_.draw_bool(0.5) ? kSecondEtcd : kMainEtcd; }

std::vector<HostIndex> EtcdErrorEpisode::draw_hosts() {
  if (random_.draw_bool(0.4)) return {random_.draw_element(hosts_)};
  return random_.draw_bool(0.6) ? sides_[random_.draw_index(2)].hosts : hosts_;
}

Daemon* EtcdErrorEpisode::draw_daemon() {
  const std::vector<Daemon*> daemons = cluster_.get_running_daemons();
  return daemons.empty() ? nullptr : random_.draw_element(daemons);
}

bool EtcdErrorEpisode::consume_fault_budget(HostIndex host, bool is_false_vote) {
  // Two branches can part at any position that has been the newest one since the first snapshot.
  size_t voter_count = SIZE_MAX;
  for (const protocol::NodeSet& voters : cluster_.log_monitor.get_voters_since(start_time_))
    voter_count = std::min(voter_count, voters.size());
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    for (const auto& [index, voters] : daemon->get_node().get_context().log.get_voter_sets())
      voter_count = std::min(voter_count, voters.size());
  }
  const size_t host_count = forgetful_hosts_.size() + (forgetful_hosts_.contains(host) ? 0 : 1);
  const size_t max_host_count = voter_count < protocol::kReplicaCount ? 0 : std::max<size_t>(voter_count / 4, 1);
  const bool is_limited = (is_false_vote || has_false_vote_ || !has_stored_votes_) && !is_etcd_only_emptied_;
  if ((is_limited && host_count > max_host_count) || !injector_.consume_crash_budget()) return false;
  has_false_vote_ = has_false_vote_ || is_false_vote;
  if (host_count > max_host_count && !is_etcd_only_emptied_) has_exceeded_quarter_ = true;
  forgetful_hosts_.insert(host);
  return true;
}

}  // namespace coblob::simulator
