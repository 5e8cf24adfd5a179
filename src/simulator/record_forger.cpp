#include "simulator/record_forger.h"

#include <algorithm>

#include "protocol/cluster/cluster_map.h"
#include "protocol/format/messages.h"
#include "protocol/metadata/etcd_log.h"
#include "protocol/quorum/deletion_planner.h"

namespace coblob::simulator {
namespace {

constexpr Duration kEffectCheckInterval = 1ms;
constexpr int kMaxEffectCheckCount = 50;

protocol::EtcdLogLocation read_log_location(MetadataStore& metadata, EtcdIndex etcd) {
  const TransactionResult result = metadata.get_data(etcd).apply_transaction(protocol::make_poll_transaction({}));
  return protocol::decode_log_state({}, result).location.value_or(protocol::EtcdLogLocation());
}

// Returns the largest group of responsive voters that one of them can reach, starting with that one.
std::vector<Daemon*> find_connected_voters(Cluster& cluster) {
  std::vector<Daemon*> voters = cluster.get_running_daemons();
  std::erase_if(voters, [&](Daemon* daemon) {
    return !daemon->is_registered || daemon->get_loop().is_paused() ||
           !cluster.log_monitor.get_voters().contains(daemon->get_id());
  });
  std::vector<Daemon*> largest_group;
  for (Daemon* sender : voters) {
    std::vector<Daemon*> group{sender};
    std::ranges::copy_if(voters, std::back_inserter(group), [&](const Daemon* receiver) {
      return receiver != sender && !cluster.network.is_cut(sender->get_host(), receiver->get_host());
    });
    if (group.size() > largest_group.size()) largest_group = std::move(group);
    if (largest_group.size() == voters.size()) break;
  }
  return largest_group;
}

// The owner is first. The nodes that scripts keep uninformed are last: those that are no roots, and earlier members.
void send_to_majority(Cluster& cluster, const protocol::RecordLog& log, ShardId shard, NodeId owner) {
  std::vector<Daemon*> voters = find_connected_voters(cluster);
  const protocol::ShardRecord& previous = cluster.get_assignment(shard).update.record;
  std::ranges::sort(voters, {}, [&](const Daemon* daemon) {
    const NodeId node = daemon->get_id();
    return std::tuple(node != owner, previous.has_member(node), protocol::hash_node(node, 0));
  });
  const uint64_t start_index = log.get_first_index() == 1 ? 0 : log.get_first_index();
  const std::string frame = encode_object(
      protocol::Message(protocol::RecordReply{log.get_positions(), log.make_segment(start_index).value()}));
  protocol::NodeSet receivers;
  for (size_t index = 0; index < voters.size() && !cluster.log_monitor.get_voters().is_majority(receivers); ++index) {
    const NodeId sender = voters[index == 0 ? voters.size() - 1 : 0]->get_id();
    Daemon& receiver = *voters[index];
    if (sender == receiver.get_id() || cluster.intercept_frame(sender, receiver.get_id(), frame)) continue;
    receiver.deliver_frame(sender, frame);
    receivers.insert(receiver.get_id());
  }
}

void await_effect(Cluster& cluster, const std::shared_ptr<protocol::RecordLog>& log,
                  const Scheduler::Action& handle_effect, int check_count) {
  if (cluster.log_monitor.get_log().contains(log->get_newest_position()) ||
      cluster.log_monitor.apply_confirmed_entries(*log)) {
    return handle_effect();
  }
  if (check_count == kMaxEffectCheckCount) return;
  cluster.context.scheduler.schedule_action(
      kEffectCheckInterval, [=, &cluster] { await_effect(cluster, log, handle_effect, check_count + 1); });
}

}  // namespace

std::optional<protocol::RecordLog> read_etcd_log(MetadataStore& metadata, EtcdIndex etcd) {
  const protocol::EtcdLogAnchor anchor{read_log_location(metadata, etcd)};
  auto decoded =
      protocol::decode_image(anchor, metadata.get_data(etcd).apply_transaction(protocol::make_image_read(anchor)));
  auto* image = std::get_if<protocol::RecordLogImage>(&decoded);
  protocol::RecordLog log;
  if (image == nullptr || log.adopt_image(std::move(*image)) != protocol::Adoption::kAdopted) return std::nullopt;
  return log;
}

std::string get_etcd_record_key(MetadataStore& metadata, const std::string& key) {
  return protocol::get_etcd_record_key(read_log_location(metadata, kMainEtcd), key);
}

void append_to_etcd_log(MetadataStore& metadata, const MetadataItem& item) {
  const protocol::RecordLog log = read_etcd_log(metadata).value();
  const protocol::EtcdLogAnchor anchor =
      protocol::make_anchor(read_log_location(metadata, kMainEtcd), log.find_entry(log.get_newest_position().index));
  metadata.apply_call({[&](uint64_t attempt_id) {
    return protocol::make_append_transaction(
        anchor, log.make_entry(attempt_id, protocol::EntryKind::kShardChange, kNoNode, {log.make_change(item)}),
        /*is_exclusive=*/true);
  }});
}

std::optional<protocol::RecordLog> append_record(Cluster& cluster, const MetadataItem& item) {
  const protocol::RecordLog& effective_log = cluster.log_monitor.get_log();
  std::optional<protocol::RecordLog> log = read_etcd_log(cluster.metadata);
  if (!log || !log->contains(effective_log.get_effective_position()) ||
      log->get_newest_value(item.key) != effective_log.get_effective_value(item.key)) {
    return std::nullopt;
  }
  append_to_etcd_log(cluster.metadata, item);
  return read_etcd_log(cluster.metadata);
}

void confirm_record(Cluster& cluster, ShardId shard, const protocol::ShardRecord& record,
                    std::function<void(const protocol::ShardUpdate&)> handle_effect) {
  const std::optional<protocol::RecordLog> etcd_log = read_etcd_log(cluster.metadata);
  if (etcd_log && protocol::adds_departed_member(*etcd_log, cluster.get_assignment(shard).update.record, record))
    return;
  protocol::ShardUpdate update{shard, 0, record};
  std::optional<protocol::RecordLog> log = append_record(cluster, protocol::encode_record(update));
  cluster.context.write_trace("cluster: forges epoch={} of shard={}, is_stored={}", record.epoch, shard,
                              log.has_value());
  if (!log) return;
  cluster.forged_epochs.emplace(shard, record.epoch);
  update.revision = log->get_newest_position().index;
  send_to_majority(cluster, *log, shard, record.get_owner());
  const auto report_effect = [update, handle_effect = std::move(handle_effect)] {
    if (handle_effect) handle_effect(update);
  };
  await_effect(cluster, std::make_shared<protocol::RecordLog>(std::move(*log)), report_effect, 0);
}

}  // namespace coblob::simulator
