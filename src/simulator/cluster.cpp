#include "simulator/cluster.h"

#include <algorithm>

#include "base/codec.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {

std::string get_host_name(HostIndex host) { return fmt::format("h{}", host); }

HostIndex parse_host_name(const std::string& name) { return std::stoul(name.substr(1)); }

Cluster::Cluster(SimulationConfig config, TraceSink trace_sink)
    : context(std::move(config), std::move(trace_sink)),
      network(context),
      metadata(context, [this](const MetadataItem& item) { observe_metadata(item); }),
      checker(context),
      hosts_(context.config.max_host_count),
      assignments_(context.config.node.cluster.shard_count) {
  for (Host& host : hosts_) {
    host.clock.offset = context.random.draw_duration(10s, context.random.draw_element<Duration>({11s, 1000h}));
    host.clock.drift_ppm = context.config.max_drift_ppm * context.random.draw_element({-1, -1, 0, 1, 1});
  }
}

Daemon& Cluster::start_daemon(HostIndex host, std::optional<HostIndex> name_host) {
  Host& state = hosts_[host];
  protocol::NodeConfig config = context.config.node;
  if (!has_wrong_metadata) metadata.set_last_node_id(static_cast<NodeId>(daemons_.size()));
  config.name = get_host_name(name_host.value_or(host));
  const NodeIdAllocation allocation = metadata.allocate_node_id(config.name);
  config.id = allocation.id;
  config.history = allocation.history;
  config.allocation_proof = allocation.proof;
  config.address = get_host_name(host);
  config.failure_domain = fmt::format("d{}", host % context.config.failure_domain_count);
  if (host % 2 == 1) config.node_lease = context.config.short_node_lease.value_or(config.node_lease);
  config.random_seed = context.random.draw_bits();
  context.write_trace("cluster: n{} starts on h{} with {} saved replicas, drift_ppm={}", config.id, host,
                      state.saved_file.replicas.size(), state.clock.drift_ppm);

  Daemon& daemon = *(has_wrong_metadata ? foreign_daemons_ : daemons_)
                        .emplace_back(std::make_unique<Daemon>(*this, host, state.clock, config.id));
  daemon.is_foreign = has_wrong_metadata;
  if (daemon.is_foreign) {
    state.foreign_daemon = &daemon;
  } else {
    checker.add_node(config.id, state.latest_node, daemon.get_cache());
    state.latest_node = config.id;
  }
  state.is_silent = false;
  if (host == context.config.wrong_clock_host)
    daemon.wall_clock_error = context.random.draw_element<Duration>({-2h, 0h, 2h});
  daemon.start_node(std::move(config), state.saved_file);
  return daemon;
}

void Cluster::crash_daemon(Daemon& daemon, CrashKind kind) {
  context.write_trace("cluster: n{} crashes{}", daemon.get_id(), kind == CrashKind::kHost ? " with its host" : "");
  hosts_[daemon.get_host()].is_silent = kind == CrashKind::kHost;
  ++context.coverage.crashes;
  daemon.end_process();
}

void Cluster::drain_daemon(Daemon& daemon) {
  context.write_trace("cluster: n{} drains", daemon.get_id());
  daemon.get_loop().post_handler([&daemon](Time now) { daemon.get_node().start_drain(now); });
}

void Cluster::restore_old_saved_file(HostIndex host) {
  Host& state = hosts_[host];
  if (!state.old_saved_files.empty()) state.saved_file = context.random.draw_element(state.old_saved_files);
}

void Cluster::update_saved_file(Daemon& daemon) {
  Host& host = hosts_[daemon.get_host()];
  protocol::Node& node = daemon.get_node();
  if (node.get_phase() >= protocol::NodePhase::kStopped) {
    protocol::SavedState state = node.export_state(daemon.read_clock());
    context.write_trace("cluster: n{} exits with {} saved replicas", daemon.get_id(), state.replicas.size());
    if (state.incarnations.empty()) return;
    host.saved_file = std::move(state);
    host.old_saved_files.push_back(host.saved_file);
    ++context.coverage.saved_files;
  } else if (has_saved_file(daemon.get_host()) && !node.is_saved_state_needed()) {
    context.write_trace("cluster: n{} deletes its saved file", daemon.get_id());
    delete_saved_file(daemon.get_host());
  }
}

Daemon* Cluster::find_latest_daemon(HostIndex host) {
  const NodeId node = hosts_[host].latest_node;
  return node != kNoNode ? &get_daemon(node) : nullptr;
}

Daemon* Cluster::find_running_daemon(HostIndex host) {
  Daemon* daemon = find_latest_daemon(host);
  return daemon != nullptr && daemon->is_running() ? daemon : nullptr;
}

Daemon* Cluster::find_foreign_daemon(HostIndex host) {
  Daemon* daemon = hosts_[host].foreign_daemon;
  return daemon != nullptr && daemon->is_running() ? daemon : nullptr;
}

std::vector<Daemon*> Cluster::get_running_daemons() {
  std::vector<Daemon*> daemons;
  for (const std::unique_ptr<Daemon>& daemon : daemons_) {
    if (daemon->is_running()) daemons.push_back(daemon.get());
  }
  return daemons;
}

void Cluster::store_record(ShardId shard, const protocol::ShardRecord& record) {
  const protocol::ShardUpdate& current = assignments_[shard].update;
  protocol::ShardUpdate update{shard, current.revision, record};
  if (!record.proposal_times.empty())
    update.record.proposal_times.back() = get_daemon(record.get_owner()).read_wall_clock();
  metadata.apply_swap(protocol::encode_record(update));
  get_daemon(record.get_owner()).deliver_frame(record.members.back().node, encode_object(protocol::Message(current)));
}

bool Cluster::reports_full_replication(Daemon& daemon) {
  if (daemon.get_loop().is_paused()) return false;
  for (const ShardAssignment& assignment : assignments_) {
    if (!std::ranges::all_of(assignment.members,
                             [&](NodeId node) { return has_daemon(node) && get_daemon(node).is_running(); })) {
      return false;
    }
  }
  const protocol::NodeStatus status = daemon.get_status();
  return status.phase == protocol::NodePhase::kServing && status.under_replicated_shard_count == 0 &&
         status.lost_shard_count == 0 &&
         std::ranges::equal(status.shards, assignments_, {}, &protocol::ShardStatus::epoch,
                            &ShardAssignment::get_epoch);
}

void Cluster::route_frame(Daemon& sender, NodeId receiver, std::string frame, bool is_urgent) {
  context.update_digest(as_byte_span(frame));
  if (context.is_tracing()) context.write_trace("n{} -> n{} {}", sender.get_id(), receiver, format_frame(frame));
  if (interceptor_ && interceptor_(sender.get_id(), receiver, frame)) return;
  Daemon* found = find_destination(sender, receiver);
  if (found == nullptr || (found->is_running() && !exchange_greetings(sender, *found))) return;
  Daemon& destination = *found;
  const FrameInfo info{get_message_index(frame), frame.size(), is_urgent};
  network.transmit_frame(sender.get_host(), destination.get_host(), info,
                         [this, &sender, &destination, frame = std::move(frame)]() mutable {
                           if (is_refusing(destination)) send_refusal(destination, sender);
                           destination.deliver_frame(sender.get_id(), std::move(frame));
                         });
}

Daemon* Cluster::find_destination(const Daemon& sender, NodeId receiver) {
  Daemon* daemon = has_daemon(receiver) ? &get_daemon(receiver) : nullptr;
  if (!sender.is_foreign && daemon == nullptr) return nullptr;
  const HostIndex host = sender.is_foreign ? sender.foreign_peer_hosts.at(receiver) : daemon->get_host();
  if (Daemon* foreign = find_foreign_daemon(host); foreign != nullptr && foreign->get_id() == receiver) return foreign;
  return daemon != nullptr && daemon->get_host() == host ? daemon : nullptr;
}

bool Cluster::exchange_greetings(Daemon& sender, Daemon& destination) {
  if (sender.greeted_peers.contains(&destination)) return true;
  const auto find_fault = [](Daemon& receiver, Daemon& peer) {
    return receiver.get_node().find_peer_fault(peer.get_id(), as_byte_span(peer.get_node().get_greeting()));
  };
  if (const std::string fault = find_fault(destination, sender) + find_fault(sender, destination); !fault.empty()) {
    context.write_trace("n{} -> n{} rejected: {}", sender.get_id(), destination.get_id(), fault);
    if (!are_failures_expected) context.report_violation("peer_rejected", "{}", fault);
    return false;
  }
  if (sender.is_foreign != destination.is_foreign) {
    context.report_violation("histories_merged",
                             "n{} on h{} and n{} on h{} use different histories of etcd, but connect", sender.get_id(),
                             sender.get_host(), destination.get_id(), destination.get_host());
  }
  if (destination.is_foreign) destination.foreign_peer_hosts[sender.get_id()] = sender.get_host();
  sender.greeted_peers.insert(&destination);
  destination.greeted_peers.insert(&sender);
  return true;
}

void Cluster::send_refusal(const Daemon& ended_daemon, Daemon& sender) {
  network.transmit_frame(ended_daemon.get_host(), sender.get_host(), {std::variant_size_v<protocol::Message>},
                         [&sender, peer = ended_daemon.get_id()] { sender.deliver_refusal(peer); });
}

void Cluster::observe_metadata(const MetadataItem& item) {
  if (context.is_tracing()) context.write_trace("etcd: {}", format_metadata(item));
  if (has_wrong_metadata) return;
  const protocol::Record stored = protocol::decode_record(item);
  if (const auto* unreadable = std::get_if<protocol::UnreadableRecord>(&stored);
      unreadable != nullptr && !are_failures_expected) {
    context.report_violation("invalid_record", "{}", unreadable->cause);
  }
  if (const auto* node = std::get_if<protocol::NodeRecord>(&stored)) {
    hosts_[get_daemon(node->id).get_host()].recorded_state = node->state;
    recorded_names_[node->id] = node->name;
    for (const NodeId predecessor : node->predecessors) {
      if (recorded_names_.try_emplace(predecessor, node->name).first->second == node->name) continue;
      context.report_violation("foreign_predecessor", "n{} answers for n{}, which had another name", node->id,
                               predecessor);
    }
  }
  for (const auto& [shard, revision, record] : decode_shard_updates(item)) {
    ShardAssignment& assignment = assignments_.at(shard);
    if (record.epoch <= assignment.get_epoch()) {
      if (record.epoch == assignment.get_epoch()) assignment.update.revision = revision;
      if (are_failures_expected) continue;
      return context.report_violation("invalid_record", "{} follows epoch {}", format_metadata(item),
                                      assignment.get_epoch());
    }
    if (record.is_loss_accepted && record.reset_epoch == record.epoch)
      checker.record_salvage(shard, make_version(record.epoch, 0));
    if (record.term == record.epoch) {
      assignment.ownership_start = context.get_time();
      if (assignment.get_epoch() != 0) ++context.coverage.owner_changes;
    }
    if (record.membership_epoch == record.epoch) assignment.membership_start = context.get_time();
    last_record_change_ = context.get_time();
    assignment.update = {shard, revision, record};
    assignment.members = record.get_nodes();
  }
}

}  // namespace coblob::simulator
