#include "simulator/cluster_operator.h"

#include <set>

#include "protocol/runtime/context.h"
#include "simulator/host_control.h"

namespace coblob::simulator {
namespace {

constexpr Duration kCreationPollInterval = 20ms;
constexpr Duration kCreationHostInterval = 3s;

// An operator omits the nodes that the cluster has forgotten.
std::vector<std::string> select_listed_names(const protocol::Node& node, std::vector<std::string> names) {
  const protocol::RecordLog& log = node.get_context().log;
  std::erase_if(names, [&log](const std::string& name) {
    return log.get_deletion_index() != 0 && log.get_newest_value(protocol::get_node_key(name)).empty();
  });
  return names;
}

}  // namespace

// An operator whose command hangs repeats it on another node.
void start_cluster_creation(Cluster& cluster) {
  Context& context = cluster.context;
  context.scheduler.schedule_action(kCreationPollInterval, [&cluster, &context] {
    if (cluster.log_monitor.get_log().get_cluster_id() != 0) return;
    const std::vector<Daemon*> daemons = cluster.get_running_daemons();
    if (!daemons.empty()) {
      Daemon& daemon = *daemons[context.get_time() / kCreationHostInterval % daemons.size()];
      daemon.get_loop().post_handler([&daemon](Time now) { std::ignore = daemon.get_node().create_cluster(now); });
    }
    start_cluster_creation(cluster);
  });
}

Status ClusterOperator::create_cluster(HostIndex host, Duration timeout) {
  context_.write_trace("cluster: create on h{}", host);
  return run_command(host, &protocol::Node::create_cluster, timeout);
}

Status ClusterOperator::declare_destroyed(HostIndex host, const std::vector<HostIndex>& destroyed_hosts, bool is_forced,
                                          Duration timeout) {
  context_.write_trace("cluster: declare-destroyed {} on h{}, is_forced={}", fmt::join(destroyed_hosts, " "), host,
                       is_forced);
  // The command names hosts, so an expected declaration also covers a daemon that starts while the command runs.
  std::vector<HostIndex> expected_hosts = destroyed_hosts;
  std::erase_if(expected_hosts, [this](HostIndex destroyed_host) {
    const Daemon* daemon = cluster_.find_latest_daemon(destroyed_host);
    return daemon == nullptr || !daemon->is_declared_destroyed;
  });
  const auto declare = [&cluster = cluster_, expected_hosts, names = get_host_names(destroyed_hosts), is_forced](
                           protocol::Node& node, Time now) {
    for (const HostIndex expected_host : expected_hosts) cluster.expect_declaration(expected_host);
    const std::vector<std::string> listed_names = select_listed_names(node, names);
    if (listed_names.empty()) return Result<protocol::CommandProgress>(protocol::CommandProgress{true});
    return node.declare_destroyed(listed_names, is_forced, now);
  };
  return run_command(host, declare, timeout);
}

Status ClusterOperator::repair_etcd(HostIndex host, const protocol::RepairOptions& options, Duration timeout) {
  context_.write_trace("cluster: repair-etcd {} on h{}, is_forced={}", fmt::join(options.absent_names, " "), host,
                       options.is_forced);
  return run_command(
      host, [options](protocol::Node& node, Time now) { return node.repair_etcd(options, now); }, timeout);
}

Status ClusterOperator::finalize_upgrade(HostIndex host, Duration timeout) {
  context_.write_trace("cluster: upgrade finalize on h{}", host);
  return run_command(host, &protocol::Node::finalize_upgrade, timeout);
}

Status ClusterOperator::repair_etcd_from_longest_log(HostIndex host, const protocol::RepairOptions& options,
                                                     Duration timeout) {
  for (std::set<HostIndex> tried_hosts;;) {
    const Status status = repair_etcd(host, options, timeout);
    // An operator follows the advice in the error.
    if (last_output_.starts_with("the cluster has been upgraded") &&
        cluster_.find_latest_daemon(host)->get_release() == kEarlierRelease) {
      cluster_.install_release(host, kNextRelease);
      stop_hosts(cluster_, {host});
      cluster_.start_daemon(host);
      continue;
    }
    const size_t name_end = last_output_.find("' has a longer record log");
    if (name_end == std::string::npos || !tried_hosts.insert(host).second) return status;
    host = parse_host_name(last_output_.substr(last_output_.rfind('\'', name_end - 1) + 1));
  }
}

Status ClusterOperator::run_command(HostIndex host, const Command& command, Duration timeout) {
  // A paused daemon can run a handler after this call has returned.
  const auto status = std::make_shared<Status>(Status::kTimeout);
  const auto output = std::make_shared<std::string>();
  const auto poll_command = [&] {
    Daemon* daemon = cluster_.find_running_daemon(host);
    if (daemon == nullptr && *status == Status::kTimeout) *status = Status::kUnavailable;
    if (*status != Status::kTimeout) return true;
    daemon->get_loop().post_handler([&context = context_, daemon, command, status, output](Time now) {
      if (*status != Status::kTimeout) return;
      const Result<protocol::CommandProgress> progress = command(daemon->get_node(), now);
      const std::string text = progress ? progress->text : progress.get_message();
      if (std::exchange(*output, text) != text) context.write_trace("n{} command: {}", daemon->get_id(), text);
      if (!progress || progress->is_done) *status = progress.get_status();
    });
    return *status != Status::kTimeout;
  };
  context_.poll_until(poll_command, timeout);
  last_output_ = *output;
  return std::exchange(*status, Status::kUnavailable);
}

std::vector<HostIndex> ClusterOperator::find_missing_voters() {
  std::set<HostIndex> hosts;
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    for (const std::string& name : daemon->get_status().quorum.missing_voters) {
      if (cluster_.find_running_daemon(parse_host_name(name)) == nullptr) hosts.insert(parse_host_name(name));
    }
  }
  return {hosts.begin(), hosts.end()};
}

std::vector<std::string> get_host_names(const std::vector<HostIndex>& hosts) {
  std::vector<std::string> names(hosts.size());
  std::ranges::transform(hosts, names.begin(), get_host_name);
  return names;
}

}  // namespace coblob::simulator
