#include "simulator/log_monitor.h"

#include <algorithm>

#include "protocol/metadata/last_run.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"
#include "protocol/runtime/context.h"
#include "simulator/cluster.h"
#include "simulator/object_format.h"
#include "simulator/protocol_inspection.h"

namespace coblob::simulator {
namespace {

using protocol::RecordLog;

bool has_any_lease(Daemon& daemon, uint32_t shard_count) {
  for (ShardId shard{}; shard < shard_count; ++shard) {
    if (daemon.get_cache().has_lease(shard)) return true;
  }
  return false;
}

}  // namespace

LogMonitor::LogMonitor(Cluster& cluster)
    : cluster_(cluster), context_(cluster.context), assignments_(context_.config.node.cluster.shard_count) {}

void LogMonitor::observe_daemon(Daemon& daemon) {
  const RecordLog& log = daemon.get_node().get_context().log;
  if (daemon.get_index() >= observed_positions_.size()) observed_positions_.resize(daemon.get_index() + 1);
  protocol::RecordPositions& observed = observed_positions_[daemon.get_index()];
  if (observed == log.get_positions() || ignored_hosts_.contains(daemon.get_host())) return;
  const auto& [effective, newest] = log.get_positions();
  context_.write_trace("n{} holds entry={}:{:x} effective={}:{:x}", daemon.get_id(), newest.index, newest.id,
                       effective.index, effective.id);
  // A confirmation never expires, so only the effect of another entry releases a node from it.
  const bool has_left_branch = newest.index < observed.newest.index || log.contradicts(observed.newest);
  if (has_left_branch && effective == observed.effective) {
    return context_.report_violation("abandoned_entry", "n{} has dropped entry {}, although no other has taken effect",
                                     daemon.get_id(), observed.newest.index);
  }
  record_holder(daemon, log);
  observed = log.get_positions();
  if (!check_branch(daemon, log)) return;

  for (uint64_t index = entry_ids_.size(); index <= effective.index; ++index) {
    if (!has_observed_quorum(log, index)) {
      return context_.report_violation(
          "unconfirmed_entry", "entry {} has taken effect on n{}, but no quorum has held it", index, daemon.get_id());
    }
    // The daemon may have paused since it read its clock.
    apply_entry(log, index, daemon.get_true_time(daemon.get_node().get_context().now));
  }
}

void LogMonitor::record_holder(Daemon& daemon, const RecordLog& log) {
  // A saved file can contain entries that no iteration has shown, and a daemon can change its branch.
  for (uint64_t index = log.get_newest_position().index; index > 0; --index) {
    const protocol::RecordEntry* entry = log.find_entry(index);
    if (entry == nullptr || (index < entry_ids_.size() && entry_ids_[index] == entry->position.id)) return;
    std::vector<const Daemon*>& holders = holders_[entry->position.id];
    if (std::ranges::count(holders, &daemon) != 0) return;
    holders.push_back(&daemon);
    if (entry->kind == protocol::EntryKind::kRepair && daemon.get_node().get_context().is_blank)
      blank_holders_.emplace(entry->position.id, &daemon);
  }
}

bool LogMonitor::check_branch(const Daemon& daemon, const RecordLog& log) {
  const uint64_t index = std::min<uint64_t>(log.get_effective_position().index, entry_ids_.size() - 1);
  if (!log.contradicts({index, entry_ids_[index]})) return true;
  context_.report_violation("forked_log", "entry {} has taken effect with ID {:x} on n{}, and with ID {:x} before",
                            index, log.find_entry(index)->position.id, daemon.get_id(), entry_ids_[index]);
  return false;
}

// This is independent of the protocol's counting, and accepts more than it: any daemon with the name of an ended voter
// is taken for its successor, and a later forced entry of log counts. A blank daemon counts for no repair without one.
bool LogMonitor::has_observed_quorum(const RecordLog& log, uint64_t index) const {
  // The entries up to the one that creates the cluster have no earlier voters.
  const protocol::NodeSet& voters = get_voters().get_nodes();
  if (log_.get_cluster_id() == 0) return true;
  protocol::NodeSet own_votes;
  protocol::NodeSet all_votes;
  bool has_forced_repair = false;
  for (uint64_t later = index; later <= log.get_newest_position().index; ++later) {
    all_votes |= protocol::NodeSet(log.find_entry(later)->forced_voters);
    has_forced_repair = has_forced_repair || protocol::is_forced_repair(*log.find_entry(later));
  }
  if (const auto holders = holders_.find(log.find_entry(index)->position.id); holders != holders_.end()) {
    for (const Daemon* holder : holders->second) {
      const std::optional<protocol::NodeRecord> voter = protocol::decode_node_record(get_node_item(holder->get_name()));
      if (!voter || (!has_forced_repair && blank_holders_.contains({holders->first, holder}))) continue;
      const bool is_voter = voter->token == holder->get_token();
      if (is_voter) own_votes.insert(voter->id);
      if (is_voter || !cluster_.get_daemon(voter->id).is_running()) all_votes.insert(voter->id);
    }
  }
  return get_voters().is_majority(own_votes) || 4 * (voters - (voters - all_votes)).size() > 3 * voters.size();
}

MetadataItem LogMonitor::get_node_item(const std::string& name) const {
  std::string key = protocol::get_node_key(name);
  return {key, log_.get_effective_value(key)};
}

bool LogMonitor::apply_confirmed_entries(const RecordLog& log) {
  if (!log.contains(log_.get_effective_position())) return false;
  for (uint64_t index = entry_ids_.size(); index <= log.get_newest_position().index; ++index) {
    protocol::NodeSet votes;
    for (const Daemon* holder : holders_[log.find_entry(index)->position.id]) {
      if (holder->is_registered) votes.insert(holder->get_id());
    }
    if (!get_voters().is_majority(votes)) return false;
    apply_entry(log, index, context_.get_time());
  }
  return true;
}

void LogMonitor::assume_quorum(const RecordLog& log) {
  for (uint64_t index = entry_ids_.size(); index <= log.get_newest_position().index; ++index)
    apply_entry(log, index, context_.get_time());
}

void LogMonitor::apply_entry(const RecordLog& log, uint64_t index, TrueTime effect_time) {
  const protocol::RecordEntry& entry = *log.find_entry(index);
  context_.write_trace("log: entry={}:{:x} of n{} takes effect: {} forced_voters={}", index, entry.position.id,
                       entry.proposer, format_object(entry.kind), format_object(entry.forced_voters));
  log_.adopt_segment({log_.get_effective_position(), {entry}, entry.position});
  entry_ids_.push_back(entry.position.id);
  holders_.erase(entry.position.id);
  if (voter_history_.empty() || voter_history_.rbegin()->second.to_vector() != get_voters().get_nodes().to_vector()) {
    context_.write_trace("log: voters={}", format_object(get_voters().get_nodes()));
    if (!voter_history_.empty()) effect_time = std::max(effect_time, voter_history_.rbegin()->first);
    voter_history_.emplace(effect_time, get_voters().get_nodes());
  }
  cluster_.version_monitor.check_effective_entry(log_);
  context_.coverage.expulsions += entry.kind == protocol::EntryKind::kExpulsion ? 1 : 0;
  context_.coverage.etcd_repairs += entry.kind == protocol::EntryKind::kRepair ? 1 : 0;
  for (const protocol::RecordChange& change : entry.changes) {
    if (change.value.empty() && entry.kind == protocol::EntryKind::kDeletion) {
      apply_deletion({change.key, change.previous_value, index});
    } else {
      apply_record({change.key, change.value, index});
    }
  }
}

void LogMonitor::apply_deletion(const MetadataItem& previous) {
  if (context_.is_tracing()) context_.write_trace("log: deletes {}", format_metadata(previous));
  const protocol::Record record = protocol::decode_record(previous);
  const auto* removal = std::get_if<protocol::RemovalRecord>(&record);
  const auto* node = removal != nullptr ? &removal->node : std::get_if<protocol::NodeRecord>(&record);
  if (node == nullptr) return;
  ++context_.coverage.deleted_nodes;
  deleted_nodes_.insert(node->id);
  for (const ShardAssignment& assignment : assignments_) check_holders(assignment.update);
  Daemon& daemon = cluster_.get_daemon(node->id);
  if (daemon.is_running() && !daemon.is_suspended() &&
      daemon.get_node().get_context().quorum_lease.get_deadline() > daemon.read_clock()) {
    context_.report_violation("deleted_node", "n{} has a quorum lease when its records are deleted", node->id);
  }
}

void LogMonitor::check_holders(const protocol::ShardUpdate& update) {
  if (!(protocol::NodeSet(update.record.get_data_holders()) & deleted_nodes_).empty())
    context_.report_violation("deleted_node", "{} names a node whose records are deleted", format_object(update));
}

void LogMonitor::apply_record(const MetadataItem& item) {
  if (context_.is_tracing()) context_.write_trace("log: {}", format_metadata(item));
  const protocol::Record record = protocol::decode_record(item);
  if (const auto* unreadable = std::get_if<protocol::UnreadableRecord>(&record);
      unreadable != nullptr && !cluster_.are_failures_expected) {
    context_.report_violation("invalid_record", "{}", unreadable->cause);
  }
  if (const auto* node = std::get_if<protocol::NodeRecord>(&record)) apply_node_record(*node);
  for (const protocol::ShardUpdate& update : decode_shard_updates(item)) apply_shard_record(update);
}

void LogMonitor::apply_node_record(const protocol::NodeRecord& node) {
  if (registrations_.try_emplace(node.id, node).first->second.token != node.token)
    return context_.report_violation("duplicate_node_id", "two incarnations have registered as n{}", node.id);
  if (deleted_nodes_.contains(node.id))
    return context_.report_violation("deleted_node", "n{} has a record again after its deletion", node.id);
  cluster_.record_registration(node);
  for (const NodeId predecessor : node.predecessors) {
    const auto registration = registrations_.find(predecessor);
    if (registration == registrations_.end() || registration->second.name == node.name) continue;
    context_.report_violation("foreign_predecessor", "n{} answers for n{}, which had another name", node.id,
                              predecessor);
  }
}

void LogMonitor::apply_shard_record(const protocol::ShardUpdate& update) {
  const auto& [shard, revision, record] = update;
  ShardAssignment& assignment = assignments_.at(shard);
  if (record.epoch <= assignment.get_epoch()) {
    return context_.report_violation("invalid_record", "{} follows epoch {}", format_object(update),
                                     assignment.get_epoch());
  }
  check_holders(update);
  // A shard without any replica is reset at once.
  if (const protocol::ShardRecord& previous = assignment.update.record;
      previous.epoch != kNoEpoch && !previous.is_loss_accepted &&
      (record.is_loss_accepted || record.reset_epoch == record.epoch)) {
    check_accepted_loss(assignment.update);
    cluster_.checker.record_accepted_loss(shard, record.epoch);
  }
  if (record.reset_epoch == record.epoch && record.epoch != kFirstEpoch) cluster_.checker.record_reset();
  if (record.is_loss_accepted && record.reset_epoch == record.epoch)
    cluster_.checker.record_salvage(shard, make_version(record.epoch, 0));
  if (record.term == record.epoch) {
    assignment.ownership_start = context_.get_time();
    if (assignment.get_epoch() != 0) ++context_.coverage.owner_changes;
  }
  if (record.membership_epoch == record.epoch) assignment.membership_start = context_.get_time();
  if (assignment.get_epoch() != 0)
    context_.coverage.new_members +=
        std::ranges::count(record.members, record.epoch, &protocol::ShardMember::join_epoch);
  last_record_change_ = context_.get_time();
  assignment.update = update;
  assignment.members = record.get_nodes();
  effective_members_[{shard, record.epoch}] = record.members;
}

void LogMonitor::check_accepted_loss(const protocol::ShardUpdate& previous) {
  for (const NodeId node : previous.record.get_data_holders()) {
    const protocol::Record record = log_.get_newest_record(protocol::get_removal_key(node));
    const auto* removal = std::get_if<protocol::RemovalRecord>(&record);
    if (removal == nullptr || !removal->is_destroyed || !cluster_.has_daemon(node)) continue;
    Daemon& daemon = cluster_.get_daemon(node);
    const bool has_quorum_lease = daemon.is_running() && !daemon.is_suspended() &&
                                  daemon.get_node().get_context().quorum_lease.get_deadline() > daemon.read_clock();
    if (!has_quorum_lease && !daemon.get_cache().has_lease(previous.shard)) continue;
    context_.report_violation("service_after_loss",
                              "the declared n{} has a lease on shard={} when its loss is accepted", node,
                              previous.shard);
  }
}

std::vector<protocol::NodeSet> LogMonitor::get_voters_since(TrueTime start, TrueTime end) const {
  auto element = voter_history_.lower_bound(start);
  if (element != voter_history_.begin()) --element;
  std::vector<protocol::NodeSet> voter_sets;
  for (; element != voter_history_.end() && element->first <= end; ++element) voter_sets.push_back(element->second);
  return voter_sets;
}

void LogMonitor::check_daemons() {
  const protocol::ClusterSettings& settings = context_.config.node.cluster;
  const TrueTime start = context_.get_time() - protocol::add_drift(context_.config.node.quorum_lease);
  protocol::NodeSet recent_voters;
  for (const protocol::NodeSet& voters : get_voters_since(start)) recent_voters |= voters;
  for (Daemon* daemon : cluster_.get_running_daemons()) {
    if (ignored_hosts_.contains(daemon->get_host())) continue;
    // A paused daemon can have unobserved entries.
    if (!daemon->get_loop().is_paused()) check_shard_records(*daemon);
    check_stored_votes(*daemon);
    const bool was_voter = daemon->is_registered && recent_voters.contains(daemon->get_id());
    if (was_voter || !has_any_lease(*daemon, settings.shard_count)) continue;
    context_.report_violation("lease_without_vote", "n{} has a lease, but has been no voter since {:.6f} s",
                              daemon->get_id(), to_seconds(start));
  }
}

void LogMonitor::check_stored_votes(Daemon& daemon) {
  const protocol::Context& node_context = daemon.get_node().get_context();
  const RecordLog& log = node_context.log;
  for (const auto& [position, nodes] : node_context.make_own_confirmation()) {
    if (position == log.get_effective_position() ||
        protocol::get_effective_version(log) < protocol::kFirstVersionWithStoredVotes)
      continue;
    const std::string key = protocol::get_node_key(node_context.config.name);
    const auto is_marked = [&key](const std::string& value) {
      return protocol::decode_node_record({key, value}).value_or(protocol::NodeRecord()).has_volatile_votes;
    };
    bool may_be_volatile = is_marked(log.get_effective_value(key));
    for (uint64_t index = log.get_effective_position().index + 1; index <= position.index; ++index) {
      for (const protocol::RecordChange& change : log.find_entry(index)->changes)
        may_be_volatile = may_be_volatile && (change.key != key || is_marked(change.value));
    }
    if (may_be_volatile) continue;
    const std::optional<protocol::LastRun> run =
        protocol::decode_last_run(cluster_.get_disk(daemon.get_host()).last_run);
    if (run && run->votes.value && run->votes.value->positions.back().index >= position.index) continue;
    context_.report_violation("unstored_vote", "n{} confirms entry {}, which is not on its disk", daemon.get_id(),
                              position.index);
  }
}

void LogMonitor::check_shard_records(Daemon& daemon) {
  for (const protocol::ShardUpdate& update : daemon.get_node().get_context().map.get_shards()) {
    const auto members = effective_members_.find({update.shard, update.record.epoch});
    if (members != effective_members_.end() && members->second == update.record.members) continue;
    context_.report_violation("ineffective_record", "n{} acts on {}, which has not taken effect", daemon.get_id(),
                              format_object(update));
  }
}

void LogMonitor::discard_missing_entries(const RecordLog& log) {
  uint64_t last_index = std::min<uint64_t>(log.get_newest_position().index, entry_ids_.size() - 1);
  while (log.contradicts({last_index, entry_ids_[last_index]})) --last_index;
  if (last_index + 1 == entry_ids_.size()) return;
  context_.write_trace("log: the entries after entry={} are lost", last_index);
  const protocol::RecordLog previous_log = std::exchange(log_, {});
  entry_ids_.resize(1);
  assignments_.assign(assignments_.size(), {});
  registrations_.clear();
  deleted_nodes_ = {};
  // The replay must not record the voters of the earlier entries as voters at the current time.
  auto previous_history = std::exchange(voter_history_, {});
  for (uint64_t index = 1; index <= last_index; ++index) apply_entry(previous_log, index, context_.get_time());
  voter_history_ = std::move(previous_history);
  voter_history_.emplace(context_.get_time(), get_voters().get_nodes());
}

}  // namespace coblob::simulator
