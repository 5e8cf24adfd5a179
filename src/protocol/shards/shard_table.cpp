#include "protocol/shards/shard_table.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxDirectLeases = 32;

}  // namespace

void ShardTable::add_loaded_replica(ShardId id, std::unique_ptr<Replica> replica) {
  // An owner may have committed more entries after the snapshot.
  if (!rolled_back_incarnations_.empty()) replica->set_tail_origin({});
  get_or_add_shard(id).retire_replica(std::move(replica));
}

void ShardTable::finish_loading() {
  context_.file_activity = FileActivity::kNone;
  if (context_.map.get_cluster_id() == 0) return;
  for (auto next = shards_.begin(); next != shards_.end();) update_retired_replicas((next++)->first);
}

std::vector<ReplicaSource> ShardTable::make_replica_sources() const {
  std::vector<ReplicaSource> sources;
  std::map<ShardId, std::vector<const Replica*>> earlier_replicas;
  const auto add_source = [&](ShardId id, const Replica& replica) {
    // A checkpoint has no log, so nothing remains of it without its blobs, and no header could describe that.
    if (replica.get_disk_origin() && replica.has_omitted_blobs()) return;
    sources.push_back(replica.make_source(id, earlier_replicas[id]));
    earlier_replicas[id].push_back(&replica);
  };
  for (const auto& [id, shard] : shards_) {
    for (const Replica* replica : shard.get_replicas()) add_source(id, *replica);
  }
  for (const auto& [id, revision, replica] : superseded_replicas_) add_source(id, *replica);
  return sources;
}

NodeSet ShardTable::get_needed_incarnations() const {
  if (!context_.has_joined || context_.file_activity == FileActivity::kLoading) return context_.incarnations;
  NodeSet holders;
  // A record that this node has not seen yet can name it.
  if (!shards_.empty() || !superseded_replicas_.empty()) holders.insert(context_.config.id);
  for (const auto& [id, shard] : shards_) holders |= NodeSet(context_.map.get_record(id).get_data_holders());
  return holders & context_.incarnations;
}

// A holder without a replica still matters: a recovery needs its answer that it has no log.
bool ShardTable::is_holder(ShardId id) const {
  return !(NodeSet(context_.map.get_record(id).get_data_holders()) & context_.incarnations).empty();
}

void ShardTable::apply_record(ShardId id, const ShardRecord& previous) {
  const NodeId self = context_.config.id;
  const ShardRecord& record = context_.map.get_record(id);
  if (!is_holder(id) && !shards_.contains(id)) return;
  LocalShard& shard = get_or_add_shard(id);
  if (record.get_owner() == self) {
    owned_shards_[id] = &shard;
  } else {
    owned_shards_.erase(id);
  }
  ++change_count_;
  activate_shard(id);

  if (shard.is_term_ending(previous)) {
    services_.grantor.record_ended_term(id, previous.term);
    const OwnerHandle owner = shard.borrow_owner();
    directory_sender_.start_transfer(id, previous, owner->get_directory(), owner->get_backup_readers());
  }
  shard.apply_record(previous);
  if (!is_file_active()) update_retired_replicas(id);
}

void ShardTable::update_retired_replicas(ShardId id) {
  LocalShard& shard = shards_.at(id);
  renew_rolled_back_replicas(id, shard);
  discard_obsolete_replicas(id, shard);
  if (!is_holder(id) && shard.has_role<LocalShard::FormerMember>() && shard.get_retired_replicas().empty())
    shards_.erase(id);
}

// A replica from a snapshot or the disk log stays a source for a salvage while the record names its incarnation.
void ShardTable::renew_rolled_back_replicas(ShardId id, LocalShard& shard) {
  const ShardRecord& record = context_.map.get_record(id);
  if (rolled_back_incarnations_.empty() || (NodeSet(record.get_data_holders()) & rolled_back_incarnations_).empty())
    return;
  const auto& replicas = shard.get_retired_replicas();
  const Epoch needed_epoch = record.get_oldest_needed_epoch();
  const bool has_needed_snapshot = std::ranges::any_of(replicas, [&](const std::unique_ptr<Replica>& replica) {
    return !replica->get_disk_origin() && replica->get_log_epoch() >= needed_epoch;
  });
  for (const std::unique_ptr<Replica>& replica : replicas) {
    // Until the history is cleared, the disks may have only the checkpoints from before an accepted loss.
    const bool is_renewed = replica->get_disk_origin()
                                ? replica->get_log_epoch() >= record.reset_epoch || needed_epoch < record.reset_epoch
                                : !has_needed_snapshot && replica->get_log_epoch() >= record.reset_epoch;
    if (!is_renewed || replica->get_log_epoch() >= needed_epoch) continue;
    replica->discard_log();  // A later epoch may have replaced these entries.
    replica->set_log_epoch(needed_epoch);
  }
}

void ShardTable::confirm_replacements() {
  std::erase_if(unreplaced_log_epochs_, [this](const auto& entry) {
    const ShardRecord& record = context_.map.get_record(entry.first);
    const bool is_given_up = record.reset_epoch > std::max(entry.second, kFirstEpoch);
    has_loaded_lost_blobs_ = has_loaded_lost_blobs_ || is_given_up;
    return is_given_up || !context_.holders.is_under_replicated(record);
  });
}

void ShardTable::discard_obsolete_replicas(ShardId id, LocalShard& shard) {
  const auto& [shard_id, revision, record] = context_.map.get_update(id);
  // Only the saved file has their blobs, and a save would replace it.
  for (const std::unique_ptr<Replica>& replica : shard.get_retired_replicas()) {
    if (replica->has_omitted_blobs() && record.reset_epoch > std::max(replica->get_log_epoch(), kFirstEpoch))
      has_loaded_lost_blobs_ = true;
  }
  for (std::unique_ptr<Replica>& replica : shard.take_obsolete_replicas()) {
    const bool has_blobs = replica->get_byte_count() > 0 || replica->has_omitted_blobs();
    if (replica->is_loaded() && has_blobs && context_.holders.is_under_replicated(record))
      unreplaced_log_epochs_.try_emplace(id, replica->get_log_epoch());
    if (record.reset_epoch <= std::max(replica->get_log_epoch(), kFirstEpoch)) continue;
    if (replica->is_loaded()) has_loaded_lost_blobs_ = true;
    superseded_replicas_.push_back({id, revision, std::move(replica)});
  }
}

void ShardTable::install_log(ShardId id, LogTail tail) {
  shards_.at(id).install_log(std::move(tail));
  ++change_count_;
  activate_shard(id);
}

bool ShardTable::handle_append(NodeId sender, Append append) {
  const ShardId id = append.shard;
  const ShardRecord& record = context_.map.get_record(id);
  if (append.epoch < record.epoch) redirect_request(sender, id);
  LocalShard* shard = find_backup(id, sender);
  if (append.epoch != record.epoch || shard == nullptr) return false;
  if (!shard->accept_append(std::move(append))) {
    services_.router.send_message(sender, AppendRefusal{id});
    return false;
  }
  send_append_reply(id);
  return true;
}

bool ShardTable::grant_ownership_lease(NodeId sender, const OwnershipRequest& request, const NodeSet& listed_sharers) {
  const ShardRecord& record = context_.map.get_record(request.shard);
  if (request.epoch < record.epoch) redirect_request(sender, request.shard);
  LocalShard* shard = find_backup(request.shard, sender);
  if (request.term != record.term || shard == nullptr) return false;
  shard->grant_ownership_lease(request, listed_sharers);
  return true;
}

LocalShard* ShardTable::find_backup(ShardId id, NodeId owner) {
  LocalShard* shard = context_.map.get_record(id).get_owner() == owner ? find_shard(id) : nullptr;
  return shard != nullptr && shard->has_role<LocalShard::Backup>() ? shard : nullptr;
}

void ShardTable::send_append_reply(ShardId id) {
  const Replica& replica = *shards_.at(id).get_replica();
  const NodeId owner = context_.map.get_record(id).get_owner();
  const AppendReply reply{id,
                          replica.get_log_epoch(),
                          replica.get_last_index(),
                          replica.is_complete(),
                          context_.get_write_allowance(),
                          replica.get_commit().index,
                          shards_.at(id).get_retired_bound()};
  // Reads from the backups wait for the commit, so the reply passes the data that is queued for a late owner.
  if (context_.health.is_late_peer(owner)) return services_.router.send_urgent_message(owner, reply);
  services_.router.send_message(owner, reply);
}

LocalShard* ShardTable::find_shard(ShardId id) {
  const auto found = shards_.find(id);
  return found == shards_.end() ? nullptr : &found->second;
}

CacheEntry ShardTable::find_backup_copy(ShardId id, const std::string& key) {
  const LocalShard* shard = find_shard(id);
  const Replica* replica = shard != nullptr && shard->has_role<LocalShard::Backup>() ? shard->get_replica() : nullptr;
  const Replica::Blob* blob = replica != nullptr ? replica->find_blob(key) : nullptr;
  return blob != nullptr && blob->payload.value ? CacheEntry{blob->version, blob->payload.value} : CacheEntry();
}

OwnerHandle ShardTable::activate_owner(ShardId id) {
  const auto found = owned_shards_.find(id);
  if (found == owned_shards_.end()) return {};
  activate_shard(id);
  return found->second->borrow_owner();
}

OwnerHandle ShardTable::activate_owner(ShardId id, Epoch term) {
  return context_.map.get_record(id).term == term ? activate_owner(id) : OwnerHandle();
}

void ShardTable::activate_shard(ShardId id) {
  if (is_active_[id]) return;
  is_active_[id] = true;
  active_shards_.push_back(id);
}

Status ShardTable::redirect_request(NodeId sender, ShardId id) {
  services_.router.send_message(sender, context_.map.get_update(id));
  return is_owner(id) && context_.map.get_record(id).is_lost ? Status::kDataLost : Status::kUnavailable;
}

uint64_t ShardTable::count_replaced_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, shard] : shards_) {
    if (const Replica* replica = shard.get_replica()) byte_count += replica->get_replaced_bytes();
  }
  return byte_count;
}

uint64_t ShardTable::count_evictable_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, shard] : shards_) {
    if (const Replica* replica = shard.get_replica(); replica != nullptr && !context_.map.get_record(id).is_lost)
      byte_count += replica->compute_settled_evictable_bytes();
  }
  return byte_count;
}

uint64_t ShardTable::count_overwrite_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, shard] : shards_) {
    if (const Replica* replica = shard.get_replica(); replica != nullptr && replica->get_log_bytes() > 0)
      byte_count += replica->get_byte_count() - std::max(replica->get_blob_bytes(), replica->compute_settled_bytes());
  }
  return byte_count;
}

std::vector<ShardTerm> ShardTable::grant_direct_leases(NodeId sharer, ShardId shard) {
  std::vector<ShardTerm> terms;
  auto next = owned_shards_.find(shard);
  for (size_t count = std::min(owned_shards_.size(), kMaxDirectLeases); count > 0; --count, ++next) {
    if (next == owned_shards_.end()) next = owned_shards_.begin();
    const auto& [id, owned] = *next;
    const OwnerHandle owner = owned->borrow_owner();
    if (owner && owner->grant_direct_lease(sharer)) terms.push_back({id, context_.map.get_record(id).term});
  }
  return terms;
}

LeaseSummary ShardTable::grant_cache_leases(uint64_t cycle, const NodeSet& requesters) {
  std::vector<ShardTerm> withheld;
  std::vector<ShardTerm> inherited_terms;
  std::vector<WideTermNotice> notices;
  Time ownership_time = kDistantFuture;
  for (const auto& [id, shard] : owned_shards_) {
    if (const OwnerHandle owner = shard->borrow_owner(); owner && owner->can_grant_leases()) {
      ownership_time = std::min(ownership_time, owner->get_replicator().get_ownership_time());
      if (owner->get_directory_receiver().has_recent_transfer())
        inherited_terms.push_back({id, context_.map.get_record(id).term});
      if (std::optional<WideTermNotice> notice = owner->take_wide_notice()) {
        notices.push_back(std::move(*notice));
        activate_shard(id);
      }
    } else {
      withheld.push_back({id, context_.map.get_record(id).term});
    }
  }
  LeaseSummary report = services_.grantor.grant_leases(cycle, requesters, std::move(withheld), ownership_time);
  report.inherited_terms = std::move(inherited_terms);
  report.term_notices = std::move(notices);
  return report;
}

void ShardTable::record_term_progress(const NodeSet& reporters, const TermProgress& progress) {
  for (const auto& [id, shard] : owned_shards_) {
    const OwnerHandle owner = shard->borrow_owner();
    if (!owner || owner->get_directory().get_barrier().is_open()) continue;
    owner->get_directory().record_term_progress(reporters, progress);
    activate_shard(id);
  }
}

bool ShardTable::can_release_term(ShardId id) const {
  const OwnerHandle owner = shards_.at(id).borrow_owner();
  return owner && owner->get_directory().get_barrier().is_open();
}

void ShardTable::send_batches() {
  for (const ShardId id : active_shards_) {
    is_active_[id] = false;
    const LocalShard* shard = find_shard(id);
    if (const OwnerHandle owner = shard != nullptr ? shard->borrow_owner() : OwnerHandle()) owner->send_batches();
  }
  active_shards_.clear();
}

void ShardTable::run_timers() {
  NodeSet outdated_sharers;
  for (const auto& [id, shard] : owned_shards_) {
    const OwnerHandle owner = shard->borrow_owner();
    if (!owner) continue;
    owner->run_timers();
    outdated_sharers |= owner->get_directory().get_outdated_sharers();
    activate_shard(id);
  }
  services_.grantor.update_awaited_sharers(std::move(outdated_sharers));
  if (is_file_active()) return;
  confirm_replacements();
  for (auto& [id, shard] : shards_) {
    if (shard.get_retired_replicas().empty() || !shard.is_complete()) continue;
    discard_obsolete_replicas(id, shard);
  }
  for (auto& [id, shard] : shards_) shard.discard_covered_replicas();
  std::erase_if(superseded_replicas_, [this](const SupersededReplica& superseded) {
    return superseded.revision <= context_.map.get_revision();
  });
  if (context_.now < next_result_cleanup_time_) return;
  next_result_cleanup_time_ = context_.now + kResultRetention;
  NodeSet origins;
  for (auto& [id, shard] : shards_) {
    if (Replica* replica = shard.get_replica()) {
      replica->erase_results(long_ended_nodes_);
      origins |= replica->get_result_origins();
    }
  }
  long_ended_nodes_ = {};
  for (const NodeId origin : origins.to_vector()) {
    if (context_.map.has_ended(origin)) long_ended_nodes_.insert(origin);
  }
}

}  // namespace coblob::protocol
