#include "protocol/cluster/record_restore.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <map>
#include <set>
#include <stdexcept>

#include "protocol/cluster/cluster_map.h"
#include "protocol/cluster/lineage.h"
#include "protocol/format/rebuild_items.h"
#include "protocol/format/record_format.h"

namespace coblob::protocol {
namespace {

struct KnownItem {
  MetadataItem item;
  RecordMark mark;
  std::string node_name;
};

template <typename... Parts>
[[noreturn]] void refuse_restore(const Parts&... parts) {
  throw std::runtime_error(absl::StrCat(parts...));
}

[[noreturn]] void refuse_contradiction(const std::string& first_name, const std::string& second_name,
                                       const std::string& subject) {
  refuse_restore("nodes ", first_name, " and ", second_name, " know different ", subject,
                 "; omit the one that started after etcd lost its data, and pass it to --destroyed");
}

// In one history of etcd, an ID has one incarnation, and each incarnation descends from the earlier ones of its name.
void require_one_history(const std::vector<NamedState>& states) {
  std::map<NodeId, std::pair<NodeRecord, std::string>> incarnations;  // With the name of a node that knows each.
  for (const auto& [node_name, state] : states) {
    for (const MetadataItem& item : state.records) {
      const std::optional<NodeRecord> node = decode_node_record(item);
      if (!node) continue;
      const auto& [known, witness_name] = incarnations.try_emplace(node->id, *node, node_name).first->second;
      if (known.token != node->token || known.name != node->name)
        refuse_contradiction(witness_name, node_name, absl::StrCat("daemons with ID ", node->id));
    }
  }
  std::map<std::string, NodeId> newest_ids;
  for (const auto& [id, entry] : incarnations) newest_ids[entry.first.name] = id;
  for (const auto& [id, entry] : incarnations) {
    const auto& [newest, witness_name] = incarnations.at(newest_ids.at(entry.first.name));
    if (check_descent(newest, {id, entry.first.token}) == Descent::kRefuted)
      refuse_contradiction(witness_name, entry.second, absl::StrCat("starts of node ", newest.name));
  }
}

// Returns the node records of etcd as of one revision, by name. There are none unless a start that led to state joined.
std::map<std::string, NodeRecord> get_joined_records(const SavedState& state) {
  std::map<std::string, NodeRecord> nodes;
  if (std::ranges::count(state.records, kClusterKey, &MetadataItem::key) == 0) return nodes;
  for (const MetadataItem& item : state.records) {
    // A key's later items are the node's own records from after that revision.
    if (const std::optional<NodeRecord> node = decode_node_record(item)) nodes.try_emplace(node->name, *node);
  }
  return nodes;
}

// A node that has joined knows the node records of etcd as of one revision. So of two such nodes in one history, one
// knows all that the other does, however far another branch has advanced its IDs and epochs.
void require_ordered_knowledge(const std::vector<NamedState>& states) {
  struct Knowledge {
    std::string node_name;
    std::map<std::string, uint64_t> ranks;
    uint64_t rank_sum = 0;
  };
  std::vector<Knowledge> knowledge;
  for (const auto& [node_name, state] : states) {
    Knowledge& known = knowledge.emplace_back(Knowledge{node_name});
    for (const auto& [name, node] : get_joined_records(state))
      known.rank_sum += known.ranks[name] = get_record_mark(encode_record(node)).rank;
  }
  std::ranges::sort(knowledge, {}, &Knowledge::rank_sum);
  for (size_t index = 1; index < knowledge.size(); ++index) {
    Knowledge& later = knowledge[index];
    for (const auto& [key, rank] : knowledge[index - 1].ranks) {
      if (later.ranks[key] < rank)
        refuse_contradiction(knowledge[index - 1].node_name, later.node_name, "starts and stops of nodes");
    }
  }
}

std::map<std::string, KnownItem> merge_items(const std::vector<NamedState>& states) {
  std::map<std::string, KnownItem> items;
  for (const auto& [node_name, state] : states) {
    for (const MetadataItem& item : state.records) {
      KnownItem& known = items[item.key];
      if (item.value == known.item.value) continue;
      const RecordMark mark = get_record_mark(item);
      if (known.mark.covers(mark)) continue;
      if (!mark.covers(known.mark))
        refuse_contradiction(known.node_name, node_name, absl::StrCat("versions of record '", item.key, "'"));
      known = {item, mark, node_name};
    }
  }
  return items;
}

NodeSet get_saved_incarnations(const NodeRecord& node) {
  NodeSet incarnations(node.predecessors);
  incarnations.insert(node.id);
  return incarnations;
}

// The newest known records.
class MergedRecords {
 public:
  explicit MergedRecords(const std::vector<NamedState>& states) {
    map_.set_shard_listener([](ShardId /*shard*/, const ShardRecord& /*previous*/) {});
    // The cluster record has the lowest key.
    for (const auto& [key, known] : merge_items(states)) {
      std::visit([this](const auto& record) { add_record(record); }, decode_record(known.item));
      witness_names_[key] = known.node_name;
    }
    if (cluster_.cluster_id == 0) refuse_restore("no file has the records of a cluster; files of version 1 have none");
    for (const auto& [name, state] : states) {
      add_base_records(state);
      last_node_id_ = std::max(last_node_id_, state.node_id);
      const auto node = nodes_.find(name);
      if (node != nodes_.end() && state.node_id >= node->second.id) {
        node->second.state = NodeState::kStoppedWithSavedState;
        saved_nodes_ |= get_saved_incarnations(node->second);
      }
    }
  }

  bool has_node(const std::string& name) const { return nodes_.contains(name); }

  // True if these records list the incarnation that saved named.
  bool has_registration(const NamedState& named) const {
    const std::optional<NodeRecord> registration = find_registration(named.state, named.node_name);
    const auto node = nodes_.find(named.node_name);
    return named.state.cluster_id == cluster_.cluster_id && registration && registration->token != 0 &&
           node != nodes_.end() &&
           check_descent(node->second, {registration->id, registration->token}) == Descent::kConfirmed;
  }

  // Such a file is either from a restored etcd or the only current one, and only the operator knows which.
  void refuse_newer_records(const NamedState& named) const {
    if (named.state.cluster_id != cluster_.cluster_id) return;
    for (const MetadataItem& item : named.state.records) {
      const Record record = decode_record(item);
      const auto* update = std::get_if<ShardUpdate>(&record);
      if (update == nullptr || update->shard >= map_.get_shards().size() ||
          update->record.epoch <= map_.get_record(update->shard).epoch)
        continue;
      refuse_restore("--destroyed ", named.node_name,
                     ": its file has newer shard records than the other files. If it joined a cluster after etcd lost "
                     "its data, omit its file. Otherwise do not pass it to --destroyed");
    }
  }

  void declare_destroyed(const std::string& name) {
    declared_names_.insert(name);
    // A node that these records lack, or list as drained or destroyed, may have started since.
    crashed_nodes_.try_emplace(name, kNoNode);
    if (const auto node = nodes_.find(name); node != nodes_.end() && !is_accounted_for(node->second)) {
      removals_[node->second.id].node = node->second;
      crashed_nodes_[name] = node->second.id;
    }
    for (auto& [id, removal] : removals_) removal.is_destroyed = removal.is_destroyed || removal.node.name == name;
  }

  // A start that these records lack saved no file. It may have loaded the file of an earlier start and left it behind.
  void add_last_start(const LastStart& start) {
    if (start.cluster_id != cluster_.cluster_id) return;
    // It may have run after a rebuild that no saved file knows.
    last_node_id_ = std::max(last_node_id_, start.node.id);
    last_epoch_ = std::max(last_epoch_, start.max_epoch);
    reloaded_nodes_ |= NodeSet(start.destroyed_nodes);
    if (const auto node = nodes_.find(start.node.name); node != nodes_.end()) {
      if (check_descent(node->second, {start.node.id, start.node.token}) != Descent::kRefuted) return;
      reloaded_nodes_ |= get_saved_incarnations(node->second);
    }
    crashed_nodes_.try_emplace(start.node.name, kNoNode);
  }

  // A start that only registered saves a file, but knows nothing about what its crashed ancestors have done.
  void add_hidden_crashes(const std::vector<NamedState>& states) {
    std::map<std::string, NodeId> first_unknown_ids;  // Of the first incarnation whose end no joined node has seen.
    for (const NamedState& named : states) {
      for (const auto& [name, node] : get_joined_records(named.state)) {
        const NodeId id{node.state >= NodeState::kStopped ? node.id + 1 : node.id};
        first_unknown_ids[name] = std::max(first_unknown_ids[name], id);
      }
    }
    for (const auto& [name, node] : nodes_) {
      const NodeSet saved_incarnations = get_saved_incarnations(node);
      for (const Incarnation& ancestor : node.ancestors) {
        if (ancestor.id < first_unknown_ids[name] || saved_incarnations.contains(ancestor.id)) continue;
        crashed_nodes_.try_emplace(name, kNoNode);
        reloaded_nodes_ |= saved_incarnations;
      }
    }
  }

  // A start that did not join saves the records that it loaded, and an incarnation in between can have known more.
  bool is_joined_last_start(const std::string& name, const SavedState& state) const {
    const auto node = nodes_.find(name);
    return node != nodes_.end() && state.node_id == node->second.id &&
           get_joined_records(state)[name].id == state.node_id;
  }

  // A shard leaves its holders only through a recovery, in which one of them learns a later record, or through a reset.
  // So if all holders of a record have stopped without a later one, a record with other holders is from another branch.
  // Unlike the proposal times, that proves a fork after any number of epochs.
  void require_handovers(const std::vector<NamedState>& states) const {
    struct LastRecord {
      std::string node_name;
      NodeSet incarnations;  // These have never known a later record.
      ShardRecord record;
    };
    std::map<ShardId, std::vector<LastRecord>> unlisted_records;
    for (const auto& [name, state] : states) {
      if (!is_joined_last_start(name, state)) continue;
      const NodeSet incarnations = get_saved_incarnations(nodes_.at(name)) - reloaded_nodes_;
      for (const MetadataItem& item : state.records) {
        const Record record = decode_record(item);
        const auto* update = std::get_if<ShardUpdate>(&record);
        if (update == nullptr || update->shard >= map_.get_shards().size()) continue;
        const ShardRecord& newest = map_.get_record(update->shard);
        if (!find_proposal_time(newest.proposal_times, newest.epoch, update->record.epoch))
          unlisted_records[update->shard].push_back({name, incarnations, update->record});
      }
    }
    for (const auto& [shard, last_records] : unlisted_records) {
      const ShardRecord& newest = map_.get_record(shard);
      const NodeSet newest_holders = newest.include_predecessors(newest.get_data_holders());
      for (const LastRecord& last : last_records) {
        const NodeSet holders(last.record.get_data_holders());
        if (last.record.proposal_times.empty() || newest.reset_epoch > last.record.epoch ||
            !(holders & newest_holders).empty())
          continue;
        NodeSet possible_sources = holders;
        for (const LastRecord& other : last_records) {
          if (other.record.epoch <= last.record.epoch) possible_sources -= other.incarnations;
        }
        const std::string key = get_shard_key(shard);
        if (possible_sources.empty())
          refuse_contradiction(last.node_name, witness_names_.at(key), absl::StrCat("versions of record '", key, "'"));
      }
    }
  }

  void require_all_nodes() const {
    std::vector<std::string> missing_names;
    for (const auto& [name, node] : nodes_) {
      if (!is_accounted_for(node)) missing_names.push_back(name);
    }
    if (missing_names.empty()) return;
    refuse_restore("the current records of these nodes are missing: ", absl::StrJoin(missing_names, " "),
                   ". Stop them and pass their files, or pass those without a saved file to --destroyed");
  }

  RestoredRecords encode_records(WallTime rebuild_time) const {
    RestoredRecords restored{NodeId{last_node_id_ + kRestoreMargin}};
    for (const auto& [name, id] : crashed_nodes_) restored.crashed_names.push_back(name);
    const std::vector<NodeId> crashed_members = select_crashed_members(restored.last_node_id);
    // These unused IDs stand for the memberships that no file knows. Any real node might return with an old file, and
    // so prove to a recovery that its membership committed nothing.
    std::vector<NodeId> unknown_members(kReplicaCount);
    for (uint32_t index = 0; index < kReplicaCount; ++index)
      unknown_members[index] = NodeId{restored.last_node_id - uint32_t{kReplicaCount} - index};
    for (const auto& [id, removal] : removals_) restored.items.push_back(encode_record(removal));
    for (const auto& [name, node] : nodes_) restored.items.push_back(encode_record(node));
    for (const auto& [key, item] : base_items_) restored.items.push_back(item);
    for (const std::string& name : declared_names_) restored.items.push_back(encode_declaration(name));
    Epoch epoch{last_epoch_ + kRestoreMargin};
    for (const ShardUpdate& update : map_.get_shards())
      epoch = std::max(epoch, Epoch{update.record.epoch + kRestoreMargin});
    if (epoch > kMaxEpoch) refuse_restore("the next epoch, ", epoch, ", exceeds the limit of ", kMaxEpoch);
    for (ShardUpdate update : map_.get_shards()) {
      update.revision = 0;
      if (may_be_outdated(update.record)) {
        restored.lost_shards.push_back(update.shard);
        restored.items.push_back(encode_base_record(update));
        update.record.epoch = Epoch{epoch - 2};
        update.record = update.record.make_successor(crashed_members).make_successor(unknown_members);
        update.record.is_loss_accepted = false;
      }
      update.record.epoch = epoch;
      update.record.proposal_times = {rebuild_time};
      update.record.rebuild_time = rebuild_time;
      restored.items.push_back(encode_record(update));
    }
    restored.items.push_back(encode_record(cluster_));
    return restored;
  }

 private:
  void add_record(const UnknownRecord& /*record*/) {}
  void add_record(const UnreadableRecord& /*record*/) {}
  void add_record(const ClusterRecord& cluster) { map_.apply_cluster(cluster_ = cluster); }
  void add_record(const ShardUpdate& update) { map_.apply_shard(update); }
  void add_record(const RemovalRecord& removal) { removals_[removal.node.id] = removal; }
  void add_record(const NodeRecord& node) {
    nodes_[node.name] = node;
    last_node_id_ = std::max(last_node_id_, node.id);
  }

  // Keeps the base records of earlier rebuilds for as long as a salvage can use the replicas from before them.
  void add_base_records(const SavedState& state) {
    for (const MetadataItem& item : state.records) {
      const std::optional<ShardUpdate> base = decode_base_record(item);
      if (base && base->shard < map_.get_shards().size() &&
          map_.get_record(base->shard).get_oldest_needed_epoch() <= base->record.epoch)
        base_items_.try_emplace(item.key, MetadataItem{item.key, item.value});
    }
  }

  bool is_accounted_for(const NodeRecord& node) const {
    const auto removal = removals_.find(node.id);
    return node.state == NodeState::kStopped || saved_nodes_.contains(node.id) ||
           (removal != removals_.end() && removal->second.is_destroyed);
  }

  // A commit that no file knows needs three crashed nodes, one of which held the shard. No file can rule it out: even
  // an etcd that was down or empty at its save can have returned.
  bool may_be_outdated(const ShardRecord& record) const {
    return crashed_nodes_.size() >= kReplicaCount &&
           !(saved_nodes_ - reloaded_nodes_).contains_all(NodeSet(record.get_data_holders()));
  }

  // Returns the nodes that a salvage asks besides the known holders, filled up with unused IDs up to last_node_id.
  std::vector<NodeId> select_crashed_members(NodeId last_node_id) const {
    std::vector<NodeId> members;
    for (const auto& [name, id] : crashed_nodes_) {
      if (id != kNoNode && members.size() < kReplicaCount) members.push_back(id);
    }
    for (uint32_t offset = 0; members.size() < kReplicaCount; ++offset)
      members.push_back(NodeId{last_node_id - offset});
    return members;
  }

  ClusterRecord cluster_;
  ClusterMap map_;
  std::map<std::string, NodeRecord> nodes_;
  std::map<NodeId, RemovalRecord> removals_;
  std::map<std::string, MetadataItem> base_items_;    // Of earlier rebuilds, by key.
  std::map<std::string, std::string> witness_names_;  // By key, the node whose state has the newest record.
  std::set<std::string> declared_names_;
  NodeSet saved_nodes_;     // With the predecessors whose replicas they loaded.
  NodeSet reloaded_nodes_;  // A start that these records lack may have loaded or replaced their replicas.
  std::map<std::string, NodeId> crashed_nodes_;  // With the incarnation that this restore declares, or kNoNode.
  NodeId last_node_id_ = kNoNode;
  Epoch last_epoch_ = kNoEpoch;  // Of the last starts.
};

}  // namespace

RestoredRecords restore_records(std::vector<NamedState> states, const std::vector<std::string>& destroyed_names,
                                const std::vector<LastStart>& last_starts, WallTime rebuild_time) {
  const auto is_destroyed = [&](const NamedState& named) {
    return std::ranges::count(destroyed_names, named.node_name) != 0;
  };
  std::vector<NamedState> used_states;
  std::ranges::copy_if(states, std::back_inserter(used_states),
                       [&](const NamedState& named) { return named.state.cluster_id != 0 && !is_destroyed(named); });
  const MergedRecords trusted_records(used_states);
  std::vector<const NamedState*> ignored_states;
  for (NamedState& named : states) {
    if (named.state.cluster_id == 0 || (is_destroyed(named) && !trusted_records.has_registration(named))) {
      ignored_states.push_back(&named);
    } else if (is_destroyed(named)) {
      named.state.node_id = kNoNode;  // Its records count, but not its replicas.
      used_states.push_back(std::move(named));
    }
  }
  MergedRecords records(used_states);
  require_one_history(used_states);
  require_ordered_knowledge(used_states);
  for (const NamedState* named : ignored_states) records.refuse_newer_records(*named);
  for (const std::string& name : destroyed_names) records.declare_destroyed(name);
  for (const LastStart& start : last_starts) records.add_last_start(start);
  records.add_hidden_crashes(used_states);
  records.require_handovers(used_states);
  records.require_all_nodes();
  RestoredRecords restored = records.encode_records(rebuild_time);
  for (const std::string& name : destroyed_names) {
    const auto has_name = [&](const LastStart& start) { return start.node.name == name; };
    if (!records.has_node(name) && std::ranges::none_of(last_starts, has_name)) restored.unknown_names.push_back(name);
  }
  for (const NamedState* named : ignored_states) restored.ignored_names.push_back(named->node_name);
  return restored;
}

std::string find_base_record_fault(const std::vector<MetadataItem>& items, const std::vector<RecordMark>& saved_marks) {
  std::multimap<std::string, RecordMark> base_marks;
  for (const MetadataItem& item : items) {
    if (const std::optional<ShardUpdate> base = decode_base_record(item))
      base_marks.emplace(get_shard_key(base->shard), get_record_mark(encode_record(*base)));
  }
  for (const RecordMark& mark : saved_marks) {
    for (auto [base, end] = base_marks.equal_range(mark.key); base != end; ++base) {
      if (base->second.covers(mark) || mark.covers(base->second)) continue;
      return absl::StrCat("record '", mark.key, "' of epoch ", mark.rank,
                          " in the saved file contradicts that of epoch ", base->second.rank,
                          " in the files from which etcd was rebuilt. If this node ran on a restored etcd, move the "
                          "saved file out of node.state_directory. If the nodes of those files did, repeat `coblobd "
                          "--restore-records` without them");
    }
  }
  return "";
}

}  // namespace coblob::protocol
