#include "scenario.h"

#include "protocol/cluster/cluster_map.h"

#include <algorithm>

#include "simulator/record_forger.h"
#include "simulator/recovery_checks.h"

namespace coblob::simulator {

void deliver_message(Cluster& cluster, const RoutedMessage& routed) {
  cluster.get_daemon(routed.destination)
      .deliver_frame(routed.origin, encode_object(routed.message, cluster.version_monitor.get_version()));
}

bool MessageHold::intercept_message(const RoutedMessage& message) {
  if (!predicate_ || !predicate_(message)) return false;
  messages_.push_back(message);
  return true;
}

void MessageHold::wait_for_message() {
  EXPECT_TRUE(cluster_.context.run_until([this] { return !messages_.empty(); }, 1s));
}

void MessageHold::deliver_first_message() {
  ASSERT_FALSE(messages_.empty());
  deliver_message(cluster_, messages_.front());
}

void MessageHold::release_messages() {
  EXPECT_FALSE(messages_.empty());
  stop_holding();
  for (const RoutedMessage& message : messages_) deliver_message(cluster_, message);
}

Scenario::Scenario() {
  config_.initial_host_count = config_.max_host_count = config_.failure_domain_count = 9;
  config_.node.expected_node_count = config_.initial_host_count;
  config_.node.cluster.shard_count = 1;
  config_.node.refill = false;
  config_.keys = {"k"};
}

void Scenario::TearDown() {
  cluster_->log_monitor.check_daemons();
  cluster_->checker.check_histories();
  const Violation violation = cluster_->context.get_violation().value_or(Violation());
  EXPECT_EQ(violation.kind, expected_violation_kind_) << violation.description;
}

void Scenario::start_cluster() {
  const bool is_tracing = std::getenv("COBLOB_SIMULATOR_TRACE") != nullptr;
  cluster_ = std::make_unique<Cluster>(config_, is_tracing ? print_trace_line : TraceSink());
  cluster_->set_frame_interceptor([this](NodeId sender, NodeId receiver, const std::string& frame) {
    const RoutedMessage message = decode_frame(sender, receiver, frame);
    return std::ranges::any_of(holds_, [&](MessageHold& hold) { return hold.intercept_message(message); });
  });
  protocol::NodeSet nodes;
  for (HostIndex host = 0; host < config_.initial_host_count; ++host) {
    nodes.insert(cluster_->start_daemon(host).get_id());
    clients_.emplace_back(*cluster_, host);
  }
  RecoveryChecks(*cluster_).wait_for_full_replication();
  run_for(2 * config_.node.cluster.cache_lease);

  const std::vector<NodeId> members = get_record().get_nodes();
  std::vector<NodeId> others = (nodes - protocol::NodeSet(members)).to_vector();
  // writer_ and reader_ are not roots of lease trees, so they get all their leases through messages.
  std::ranges::sort(others, std::greater(), [](NodeId node) { return protocol::hash_node(node, 0); });
  owner_ = members.at(0);
  first_backup_ = members.at(1);
  second_backup_ = members.at(2);
  writer_ = others.at(0);
  reader_ = others.at(1);
  spares_.assign(others.begin() + 2, others.end());
}

Version Scenario::start_with_cached_value() {
  start_cluster();
  const Version version = write_key(writer_);
  EXPECT_EQ(read_version(reader_), version);
  EXPECT_NE(get_daemon(reader_).get_cache().find_readable_entry(0), nullptr);
  return version;
}

Future<WriteOutcome> Scenario::start_write(NodeId node, const ClientWrite& request) {
  Future<WriteOutcome> future(cluster_->context);
  clients_[get_daemon(node).get_host()].write_key(request, future.get_callback());
  run_for(kStepDuration);
  return future;
}

Future<ReadOutcome> Scenario::start_read(NodeId node, const ClientRead& request) {
  Future<ReadOutcome> future(cluster_->context);
  clients_[get_daemon(node).get_host()].read_key(request, future.get_callback());
  run_for(kStepDuration);
  return future;
}

Version Scenario::finish_write(const Future<WriteOutcome>& write) {
  const WriteOutcome outcome = write.wait_for_outcome();
  EXPECT_STREQ(get_status_name(outcome.status), "ok");
  return outcome.version;
}

Version Scenario::read_version(NodeId node, const ClientRead& request) {
  const ReadOutcome outcome = start_read(node, request).wait_for_outcome();
  EXPECT_TRUE(is_answered(outcome.status)) << get_status_name(outcome.status);
  return outcome.version;
}

MessageHold& Scenario::hold_records(NodeId node) {
  const TypeMask type_mask = get_record_type_mask() | get_type_mask<protocol::SwapRequest>();
  return hold_matching_messages(
      [=](const RoutedMessage& routed) { return routed.destination == node && type_mask[routed.message.index()]; });
}

void Scenario::hold_lease_cycles(NodeId origin, NodeId destination) {
  hold_messages<protocol::LeaseAnnouncement>(origin, destination);
  hold_messages<protocol::LeaseReport>(origin, destination);
}

MessageHold& Scenario::hide_revocations() {
  return hold_matching_messages([](const RoutedMessage& routed) {
    const auto has_revocation = [](const protocol::LeaseSummary& summary) { return !summary.revoked_readers.empty(); };
    const auto* announcement = std::get_if<protocol::LeaseAnnouncement>(&routed.message);
    const auto* report = std::get_if<protocol::LeaseReport>(&routed.message);
    return report != nullptr ? has_revocation(report->summary)
                             : announcement != nullptr && std::ranges::any_of(announcement->summaries, has_revocation);
  });
}

MessageHold& Scenario::hide_read_lapses(NodeId node) {
  return hold_matching_messages([this, node](RoutedMessage routed) {
    if (routed.destination != node) return false;
    if (auto* announcement = std::get_if<protocol::LeaseAnnouncement>(&routed.message)) {
      for (protocol::LeaseSummary& summary : announcement->summaries) summary.lapsed_readers = {};
    } else if (auto* report = std::get_if<protocol::LeaseReport>(&routed.message)) {
      report->summary.attestations.clear();
      report->summary.lapsed_readers = {};
    } else {
      return false;
    }
    deliver_message(*cluster_, routed);
    return true;
  });
}

void Scenario::restart_node(NodeId node) {
  crash_node(node);
  cluster_->start_daemon(get_daemon(node).get_host());
}

void Scenario::partition_nodes(const std::vector<NodeId>& nodes, Duration duration) {
  for (const Daemon* other : cluster_->get_running_daemons()) {
    if (std::ranges::count(nodes, other->get_id()) != 0) continue;
    for (const NodeId node : nodes) {
      cluster_->network.cut_link(get_daemon(node).get_host(), other->get_host(), duration);
      cluster_->network.cut_link(other->get_host(), get_daemon(node).get_host(), duration);
    }
  }
}

void Scenario::set_etcd_reachable(bool is_reachable) {
  is_etcd_reachable_ = is_reachable;
  for (HostIndex host = 0; host < config_.max_host_count; ++host)
    cluster_->metadata.set_outage(host, is_reachable ? 0h : 1h);
}

protocol::ShardUpdate Scenario::store_record_silently(const protocol::ShardRecord& record) {
  if (is_etcd_reachable_) {
    confirm_record(*cluster_, kShard, record);
  } else if (const auto log =
                 append_record(*cluster_, protocol::encode_record(protocol::ShardUpdate{kShard, 0, record}))) {
    cluster_->log_monitor.assume_quorum(*log);
  }
  EXPECT_EQ(get_record().members, record.members) << "the record has not taken effect";
  return cluster_->get_assignment(kShard).update;
}

protocol::ShardUpdate Scenario::store_members_silently(const std::vector<NodeId>& members) {
  return store_record_silently(get_record().make_successor(members));
}

protocol::ShardUpdate Scenario::store_record(const protocol::ShardRecord& record) {
  const bool is_takeover = record.term == record.epoch && !transfers_directories_;
  if (is_takeover) {
    hold_matching_messages([term = record.term](const RoutedMessage& routed) {
      const auto* page = std::get_if<protocol::DirectoryPage>(&routed.message);
      return page != nullptr && page->update.record.term == term;
    });
  }
  const protocol::ShardUpdate update = store_record_silently(record);
  const protocol::Message message = is_takeover ? protocol::Message(protocol::DirectoryPage{update}) : update;
  deliver_message(*cluster_, {update.record.members.back().node, update.record.get_owner(), message});
  run_for(kStepDuration);
  return cluster_->get_assignment(kShard).update;
}

}  // namespace coblob::simulator
