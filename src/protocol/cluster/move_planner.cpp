#include "protocol/cluster/move_planner.h"

namespace coblob::protocol {
namespace {

// These limit the new moves of one plan. In a large cluster, several nodes become weak or slow at a time.
constexpr size_t kMinReplacementCount = 16;
constexpr size_t kNodesPerReplacement = 8;
constexpr size_t kMinSuccessionCount = 8;
constexpr size_t kNodesPerSuccession = 16;
constexpr size_t kMaxCopyCount = 64;
// Each search for a target visits all nodes. This bounds the time for which a plan blocks the control thread.
constexpr size_t kMaxNodeVisitCount = 32'768;
// For a handover between two members with the same level.
constexpr Duration kMinRoundTripGain = 100ms;

bool is_later(Duration round_trip, Duration other_round_trip, Duration margin) {
  return round_trip > 2 * other_round_trip + margin;
}

// How many shards each pair of nodes shares. The nodes of a pair exchange heartbeats.
class SharedShardCounts {
 public:
  void add_member(NodeId node, std::span<const NodeId> other_members, int increment) {
    for (const NodeId member : other_members) counts_[std::minmax(node, member)] += increment;
  }
  int get_count(NodeId first, NodeId second) const {
    const auto found = counts_.find(std::minmax(first, second));
    return found != counts_.end() ? found->second : 0;
  }
  int get_min_count(NodeId node, std::span<const NodeId> members) const {
    return std::min(get_count(node, members.front()), get_count(node, members.back()));
  }

 private:
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> counts_;
};

class MovePlanner {
 public:
  MovePlanner(PlacementTable table, MoveRequest request) : table_(std::move(table)), request_(std::move(request)) {
    for (const auto& [shard, weight] : request_.shard_weights) {
      const NodeId owner = get_record(shard).get_owner();
      if (table_.find_node(owner) != nullptr) table_.get_node(owner).excess_weight += weight - 1;
    }
    for (const auto& [shard, move] : request_.pending_moves) apply_move(shard, move);
  }

  Moves make_plan() && {
    relieve_nodes();
    if (request_.allowances.size() < kReplicaCount) return std::move(moves_);
    const std::vector<ShardId> shards = list_shards([this](const ShardUpdate& update) {
      const auto has_allowance = [this](const ShardMember& member) {
        return request_.allowances.contains(member.node);
      };
      return update.record.is_fully_replicated() && !request_.pending_moves.contains(update.shard) &&
             !moves_.contains(update.shard) && std::ranges::all_of(update.record.members, has_allowance);
    });
    balance_replicas(shards);
    // If no node above its share has a suitable shard, another gives one up, and gets one of theirs later.
    if (is_filling_ && moves_.empty() && request_.pending_moves.empty()) {
      table_.lower_replica_shares();
      balance_replicas(shards);
    }
    for (const ShardId shard : shards) {
      if (!moves_.contains(shard) && !has_late_backup(get_record(shard))) balance_ownership(shard);
    }
    return std::move(moves_);
  }

 private:
  struct ReplicaCandidate {
    ShardId shard{};
    std::vector<NodeId> other_members;
  };

  const ShardRecord& get_record(ShardId shard) const { return request_.shards[shard].record; }
  double get_weight(ShardId shard) const {
    const auto found = request_.shard_weights.find(shard);
    return found != request_.shard_weights.end() ? found->second : 1;
  }
  // The failure detector deals with a member that has left the table.
  CapacityLevel get_level(NodeId id) const {
    const PlacementNode* node = table_.find_node(id);
    return node != nullptr ? node->level : CapacityLevel::kFull;
  }
  Duration get_round_trip(NodeId id) const {
    const PlacementNode* node = table_.find_node(id);
    return node != nullptr ? node->round_trip : Duration::zero();
  }
  bool is_newest_member(ShardId shard, NodeId node) const {
    const ShardRecord& record = get_record(shard);
    return record.membership_epoch > kFirstEpoch && record.get_join_epoch(node) == record.membership_epoch;
  }
  size_t count_slow_members(const ShardRecord& record) const {
    return std::ranges::count(record.members, CapacityLevel::kSlow,
                              [this](const ShardMember& member) { return get_level(member.node); });
  }

  // Returns the heaviest shards first.
  std::vector<ShardId> list_shards(absl::FunctionRef<bool(const ShardUpdate&)> predicate) const {
    std::vector<ShardId> shards;
    for (size_t offset = 0; offset < request_.shards.size(); ++offset) {
      const ShardUpdate& update = request_.shards[(request_.first_shard + offset) % request_.shards.size()];
      if (predicate(update)) shards.push_back(update.shard);
    }
    const auto light_shards =
        std::stable_partition(shards.begin(), shards.end(), [this](ShardId shard) { return get_weight(shard) > 1; });
    std::ranges::stable_sort(shards.begin(), light_shards, std::greater(),
                             [this](ShardId shard) { return get_weight(shard); });
    return shards;
  }

  void apply_move(ShardId shard, const Move& move) {
    if (table_.find_node(move.from) == nullptr || table_.find_node(move.to) == nullptr) return;
    PlacementNode& source = table_.get_node(move.from);
    PlacementNode& target = table_.get_node(move.to);
    if (move.kind == MoveKind::kCopy) {
      source.used_bytes -= std::min(move.shard_bytes, source.used_bytes);
      ++source.outgoing_count;
      target.used_bytes += move.shard_bytes;
      ++target.incoming_count;
      return;
    }
    --source.load.owned_shard_count;
    source.excess_weight -= get_weight(shard) - 1;
    ++target.load.owned_shard_count;
    target.excess_weight += get_weight(shard) - 1;
  }

  void add_move(ShardId shard, const Move& move) {
    apply_move(shard, move);
    moves_[shard] = move;
  }

  void relieve_nodes() {
    if (table_.get_weak_fraction() == 0) return;
    std::vector<ShardId> shards = list_shards([this](const ShardUpdate& update) {
      return std::ranges::any_of(update.record.members, [this](const ShardMember& member) {
        return get_level(member.node) >= CapacityLevel::kWeak;
      });
    });
    // A late owner delays reads too. So do two slow backups, whose ownership leases it needs.
    std::ranges::stable_sort(shards, std::greater(), [this](ShardId shard) {
      const ShardRecord& record = get_record(shard);
      return std::pair(count_slow_members(record), get_level(record.get_owner()));
    });
    size_t replacement_budget = std::max(kMinReplacementCount, table_.get_nodes().size() / kNodesPerReplacement);
    size_t succession_budget = kMinSuccessionCount + table_.get_nodes().size() / kNodesPerSuccession;
    for (const ShardId shard : shards) {
      const auto pending = request_.pending_moves.find(shard);
      const bool is_pending = pending != request_.pending_moves.end();
      // A second successor would compete with the first.
      const bool keeps_successor = is_pending && pending->second.kind == MoveKind::kSuccession &&
                                   get_level(pending->second.from) >= CapacityLevel::kWeak &&
                                   get_level(pending->second.to) < get_level(pending->second.from);
      const std::optional<Move> move = keeps_successor ? pending->second : choose_relief(shard);
      if (!move) continue;
      size_t& budget = move->kind == MoveKind::kSuccession ? succession_budget : replacement_budget;
      if (is_pending && *move == pending->second) {
        moves_[shard] = *move;
      } else if (budget > 0) {
        --budget;
        add_move(shard, *move);
      }
    }
  }

  // A new term serves nothing until each member has answered, so one that is far later than the owner must go first.
  bool has_late_backup(const ShardRecord& record) const {
    return std::ranges::any_of(record.members, [&](const ShardMember& member) {
      return is_later(get_round_trip(member.node), get_round_trip(record.get_owner()), kResponseTimeout);
    });
  }

  bool is_better_owner(NodeId successor_id, NodeId owner_id) const {
    const PlacementNode* successor = table_.find_node(successor_id);
    const PlacementNode& owner = *table_.find_node(owner_id);
    if (successor == nullptr || !successor->is_available) return false;
    return successor->level != owner.level ? successor->level < owner.level
                                           : is_later(owner.round_trip, successor->round_trip, kMinRoundTripGain);
  }

  std::optional<Move> choose_relief(ShardId shard) const {
    const ShardRecord& record = get_record(shard);
    const NodeId owner = record.get_owner();
    const bool are_all_complete = record.is_fully_replicated() || record.is_intent();
    std::vector<NodeId> backups;
    std::vector<NodeId> complete_backups;
    for (const ShardMember& member : std::span(record.members).subspan(1)) {
      backups.push_back(member.node);
      if (record.history.empty() || std::ranges::count(record.history.front().nodes, member.node) > 0)
        complete_backups.push_back(member.node);
    }
    if (backups.empty()) return std::nullopt;
    const bool is_owner_weak = get_level(owner) >= CapacityLevel::kWeak;
    const bool needs_successor =
        get_level(owner) == CapacityLevel::kSlow || (is_owner_weak && !has_late_backup(record));
    const NodeId worst_backup =
        std::ranges::max(backups, {}, [this](NodeId node) { return std::pair(get_level(node), get_round_trip(node)); });
    // A joiner accepts the proposal only once it is complete, which must not keep a slow backup in the shard.
    if (get_level(worst_backup) == CapacityLevel::kSlow && get_level(owner) < CapacityLevel::kSlow) backups.clear();
    for (const std::vector<NodeId>* candidates : {&complete_backups, &backups}) {
      if (!needs_successor || candidates->empty()) continue;
      const NodeId successor = choose_successor(table_, shard, get_weight(shard), *candidates);
      if (is_better_owner(successor, owner)) return Move{MoveKind::kSuccession, owner, successor};
    }
    // A weak backup is only likely to hold up writes. That is worth a copy for a shard that lacks a successor, and for
    // the few that have most of the writes.
    const bool is_copy_useful = is_owner_weak || get_weight(shard) >= kMinHeavyWeight;
    const CapacityLevel min_level = is_copy_useful && are_all_complete ? CapacityLevel::kWeak : CapacityLevel::kSlow;
    if (get_level(worst_backup) < min_level) return std::nullopt;
    return Move{MoveKind::kReplacement, worst_backup};
  }

  // True if node has taken its replica of shard in a repair, and is above its share. It can give it up only as a
  // backup.
  bool should_return_replica(ShardId shard, const PlacementNode& node) {
    if (table_.get_weak_fraction() > 0 || table_.count_excess_replicas(node) <= 0 || !is_newest_member(shard, node.id))
      return false;
    std::vector<NodeId> members = get_record(shard).get_nodes();
    std::erase(members, node.id);
    const SharedShardCounts& counts = get_shared_counts();
    return 2 * counts.get_min_count(node.id, members) < counts.get_count(members.front(), members.back());
  }

  void balance_ownership(ShardId shard) {
    std::vector<NodeId> backups = get_record(shard).get_nodes();
    const PlacementNode& owner = table_.get_node(backups.front());
    backups.erase(backups.begin());
    const PlacementNode& target = table_.get_node(choose_successor(table_, shard, get_weight(shard), backups));
    int& allowance = request_.allowances[target.id].handover_count;
    if (allowance <= 0 || !evens_out_ownership(table_, owner, target, get_weight(shard))) return;
    if (should_return_replica(shard, target)) return;
    --allowance;
    add_move(shard, {MoveKind::kHandover, owner.id, target.id});
  }

  // Returns the replicas that may have to move, by node, in the order of the first of shards on each node.
  std::vector<std::pair<NodeId, std::vector<ReplicaCandidate>>> find_replica_candidates(
      const std::vector<ShardId>& shards, const PlacementNode& emptiest) {
    std::vector<std::pair<NodeId, std::vector<ReplicaCandidate>>> sources;
    absl::flat_hash_map<NodeId, size_t> source_indexes;
    for (const ShardId shard : shards) {
      const std::vector<NodeId> nodes = get_record(shard).get_nodes();
      for (size_t index = 0; index < kReplicaCount; ++index) {
        const PlacementNode& node = table_.get_node(nodes[index]);
        std::vector<NodeId> other_members = nodes;
        std::erase(other_members, node.id);
        if (!may_need_move(table_, node, other_members, emptiest) ||
            (index == 0 && !(is_filling_ && should_return_replica(shard, node))))
          continue;
        const auto [entry, is_new] = source_indexes.try_emplace(nodes[index], sources.size());
        if (is_new) sources.emplace_back().first = nodes[index];
        sources[entry->second].second.push_back({shard, std::move(other_members)});
      }
    }
    return sources;
  }

  SharedShardCounts& get_shared_counts() {
    if (shared_counts_) return *shared_counts_;
    shared_counts_.emplace();
    for (const ShardUpdate& update : request_.shards) {
      std::vector<NodeId> nodes = update.record.get_nodes();
      const auto pending = request_.pending_moves.find(update.shard);
      if (pending != request_.pending_moves.end() && pending->second.kind == MoveKind::kCopy)
        std::ranges::replace(nodes, pending->second.from, pending->second.to);
      for (size_t index = 1; index < nodes.size(); ++index)
        shared_counts_->add_member(nodes[index], std::span(nodes).first(index), 1);
    }
    return *shared_counts_;
  }

  // To fill a node, the others first give up the shards with whose members they share the fewest others, which they
  // have taken in a repair. So a node that returns gets its former shards, and the heartbeat pairs of the repair end.
  // Between nodes that have their shares, that order would give the same few members a new peer with each move.
  void balance_replicas(const std::vector<ShardId>& shards) {
    for (const auto& [node, allowance] : request_.allowances) {
      if (allowance.replica_count > table_.get_node(node).incoming_count) targets_.insert(node);
    }
    const auto get_load = [this](const auto& entry) {
      const PlacementNode& node = table_.get_node(entry.first);
      return std::pair(node.level, get_count_per_byte(node, node.load.replica_count + node.incoming_count, false));
    };
    const PlacementNode& emptiest = table_.get_node(std::ranges::min_element(request_.allowances, {}, get_load)->first);
    is_filling_ = table_.count_excess_replicas(emptiest) < 0;
    auto sources = find_replica_candidates(shards, emptiest);
    if (sources.empty() || targets_.empty()) return;
    size_t search_budget = kMaxNodeVisitCount / table_.get_nodes().size();
    size_t copy_budget = kMaxCopyCount;
    for (auto& [source, candidates] : sources) {
      if (!is_filling_) break;
      std::ranges::stable_sort(candidates, {}, [this, source = source](const ReplicaCandidate& candidate) {
        return std::tuple(request_.refused_shards.contains(candidate.shard),
                          get_shared_counts().get_min_count(source, candidate.other_members),
                          !is_newest_member(candidate.shard, source));
      });
    }
    // The sources take turns, so that each gives up its first choice before any gives up its second.
    for (size_t rank = 0; !sources.empty(); ++rank) {
      for (const auto& [source, candidates] : sources) {
        if (search_budget-- == 0 || copy_budget == 0 || targets_.empty()) return;
        if (!moves_.contains(candidates[rank].shard) && move_replica(source, candidates[rank])) --copy_budget;
      }
      std::erase_if(sources, [rank](const auto& entry) { return entry.second.size() == rank + 1; });
    }
  }

  bool move_replica(NodeId source, const ReplicaCandidate& candidate) {
    const PlacementNode& source_node = table_.get_node(source);
    // Only the members know the size of a shard. The target refuses one that is too large, and the next plan tries
    // others.
    MemberRequest request{candidate.shard,
                          source_node.used_bytes / (source_node.load.replica_count - source_node.outgoing_count),
                          candidate.other_members, targets_};
    for (const NodeId node : targets_.to_vector()) {
      if (get_shared_counts().get_min_count(node, candidate.other_members) > 0) request.fellow_members.insert(node);
    }
    const std::optional<MemberChoice> target = choose_move(table_, source, request);
    if (!target) return false;
    if (get_record(candidate.shard).get_owner() == source) {
      // A later plan moves this replica, so no other takes its place.
      ++table_.get_node(source).outgoing_count;
      add_move(candidate.shard,
               {MoveKind::kHandover, source,
                choose_successor(table_, candidate.shard, get_weight(candidate.shard), candidate.other_members)});
      return true;
    }
    add_move(candidate.shard, {MoveKind::kCopy, source, target->node, target->fit, request.shard_bytes});
    get_shared_counts().add_member(source, candidate.other_members, -1);
    get_shared_counts().add_member(target->node, candidate.other_members, 1);
    if (request_.allowances[target->node].replica_count <= table_.get_node(target->node).incoming_count)
      targets_.erase(target->node);
    return true;
  }

  PlacementTable table_;
  MoveRequest request_;
  Moves moves_;
  bool is_filling_ = false;                         // A node is below its share of the replicas.
  NodeSet targets_;                                 // The nodes that may get another replica.
  std::optional<SharedShardCounts> shared_counts_;  // Most plans do not need them.
};

}  // namespace

Moves plan_moves(PlacementTable table, MoveRequest request) {
  return MovePlanner(std::move(table), std::move(request)).make_plan();
}

}  // namespace coblob::protocol
