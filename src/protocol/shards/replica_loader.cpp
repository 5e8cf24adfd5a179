#include "protocol/shards/replica_loader.h"

namespace coblob::protocol {
namespace {

constexpr size_t kSharedValuesPerStep = 512;

bool is_superseded(const ReplicaHeader& header, const std::optional<Supersession>& supersession) {
  const LogPosition commit = header.tail.commit;
  return supersession &&
         (header.tail.log_epoch < supersession->min_log_epoch ||
          (commit.index <= supersession->commit_index && commit.version <= supersession->commit_version));
}

// A saved file has the replicas that its writer had loaded from the disk log and still needed.
bool repeats_checkpoint(const ReplicaHeader& header, const Replica* logged_replica) {
  return logged_replica != nullptr && header.disk_origin &&
         header.disk_origin->reset_epoch == logged_replica->get_disk_origin()->reset_epoch &&
         header.tail.commit.index == logged_replica->get_commit().index &&
         header.tail.commit.version == logged_replica->get_commit().version;
}

}  // namespace

std::vector<Replica*> ReplicaLoader::LoadedShard::get_replicas() const {
  std::vector<Replica*> replicas;
  for (const auto& replica : saved_replicas) replicas.push_back(replica.get());
  for (const auto& [id, replica] : checkpoints) replicas.push_back(replica.get());
  if (logged_replica) replicas.push_back(logged_replica.get());
  return replicas;
}

void ReplicaLoader::apply_step(LoadStep step) {
  COBLOB_CHECK(table_.get_file_activity() == FileActivity::kLoading && !finished_replicas_, "the load has ended");
  is_malformed_ = is_malformed_ || !std::visit([this](auto& alternative) { return apply(alternative); }, step);
}

ReplicaLoader::LoadedShard* ReplicaLoader::find_shard(ShardId id) {
  return id < context_.config.cluster.shard_count ? &shards_[id] : nullptr;
}

bool ReplicaLoader::apply(LoggedBlob& step) {
  LoadedShard* shard = find_shard(step.shard);
  if (shard == nullptr) return false;
  std::unique_ptr<Replica>& replica = shard->checkpoints[step.replica_id];
  if (!replica) replica = Replica::create_loaded_replica(context_);
  if (step.keeps_value) {
    const Replica::Blob* blob = replica->find_blob(step.blob.key);
    if (blob == nullptr) return true;
    step.blob.value = blob->payload.value;
    step.blob.value_id = blob->payload.id;
    step.blob.is_evictable = blob->payload.is_evictable;
  }
  const SharedKey* equal_key = share_equal_value(*shard, *replica, step.blob, /*is_duplicate=*/false);
  replica->load_blob(step.blob, start_time_, equal_key);
  return true;
}

bool ReplicaLoader::apply(const LoggedReplicaEnd& step) {
  LoadedShard* shard = find_shard(step.shard);
  if (shard == nullptr) return false;
  auto checkpoint = shard->checkpoints.extract(step.replica_id);
  if (step.header.empty()) return true;
  const std::optional<ReplicaHeader> header = decode_replica_header(step.header);
  if (!header || !header->disk_origin) return false;
  shard->logged_replica = checkpoint ? std::move(checkpoint.mapped()) : Replica::create_loaded_replica(context_);
  shard->logged_replica->load_header(*header, start_time_, step.elapsed_time);
  return true;
}

bool ReplicaLoader::apply(const Supersession& step) {
  if (LoadedShard* shard = find_shard(step.shard)) shard->supersession = step;
  return true;
}

bool ReplicaLoader::apply(const FileReplicaStart& step) {
  std::optional<ReplicaHeader> header = decode_replica_header(step.header);
  LoadedShard* shard = header ? find_shard(header->shard) : nullptr;
  if (shard == nullptr || header->tail.entries.size() > step.blob_count || file_.remaining_count != 0) return false;
  // The later replicas of the shard can refer to the values of the first, so that one decides for all.
  if (shard->saved_replicas.empty()) {
    if (repeats_checkpoint(*header, shard->logged_replica.get())) {
      shard->logged_replica.reset();
    } else {
      shard->omits_saved_blobs = is_superseded(*header, shard->supersession);
    }
  }
  Replica& replica = *shard->saved_replicas.emplace_back(Replica::create_loaded_replica(context_));
  replica.load_header(*header, start_time_);
  // A recovery may still need its log, which proves that no write is missing.
  if (shard->omits_saved_blobs) replica.omit_committed_blobs();
  std::vector<LogEntry>& entries = header->tail.entries;
  file_ = {shard, step.blob_count, {std::make_move_iterator(entries.begin()), std::make_move_iterator(entries.end())}};
  return true;
}

bool ReplicaLoader::apply(FileBlob& step) {
  if (file_.remaining_count == 0) return false;
  Replica& replica = *file_.shard->saved_replicas.back();
  const bool is_committed = file_.remaining_count-- > file_.entries.size();
  if (is_committed && file_.shard->omits_saved_blobs) return true;
  const SharedKey* equal_key = share_equal_value(*file_.shard, replica, step.blob, step.is_duplicate);
  if (step.is_duplicate && !step.blob.value) return false;
  if (is_committed) {
    replica.load_blob(step.blob, start_time_, equal_key);
  } else {
    replica.load_entry(std::move(file_.entries.front()), step.blob, start_time_);
    file_.entries.pop_front();
  }
  return true;
}

// The replicas of a shard shared their values in the memory of the writer too.
const SharedKey* ReplicaLoader::share_equal_value(const LoadedShard& shard, const Replica& replica, SavedBlob& blob,
                                                  bool is_duplicate) {
  if (shard.saved_replicas.size() + shard.checkpoints.size() + (shard.logged_replica ? 1 : 0) == 1) return nullptr;
  const SharedKey* equal_key = nullptr;
  for (const Replica* other : shard.get_replicas()) {
    const auto* entry = other != &replica ? other->find_entry(blob.key) : nullptr;
    if (entry == nullptr) continue;
    equal_key = &entry->first;
    const Payload& payload = entry->second.payload;
    if (!payload.value) continue;
    if (is_duplicate ? entry->second.version == blob.version
                     : blob.value && payload.id == blob.value_id &&
                           std::ranges::equal(payload.value->get_bytes(), blob.value->get_bytes())) {
      blob.value = payload.value;
      break;
    }
  }
  return equal_key;
}

void ReplicaLoader::end_load() {
  COBLOB_CHECK(table_.get_file_activity() == FileActivity::kLoading && !finished_replicas_, "the load has ended");
  if (is_malformed_ || file_.remaining_count != 0)
    return context_.report_failure("a saved replica is malformed or its shard does not exist");
  finished_replicas_.emplace();
  for (auto& [id, shard] : shards_) {
    for (std::unique_ptr<Replica>& replica : shard.saved_replicas)
      finished_replicas_->emplace_back(id, std::move(replica));
    if (shard.logged_replica) finished_replicas_->emplace_back(id, std::move(shard.logged_replica));
  }
  shards_.clear();
}

bool ReplicaLoader::add_next_replicas() {
  if (!finished_replicas_) return false;
  if (finished_replicas_->empty()) {
    finished_replicas_.reset();
    table_.finish_loading();
    return false;
  }
  auto& [id, replica] = finished_replicas_->front();
  if (replica->share_large_values(next_key_, kSharedValuesPerStep)) return true;
  table_.add_loaded_replica(id, std::move(replica));
  finished_replicas_->pop_front();
  return true;
}

void ReplicaLoader::finish_load() {
  while (add_next_replicas()) {
  }
}

}  // namespace coblob::protocol
