#include "protocol/shards/replica_loader.h"

namespace coblob::protocol {
namespace {

constexpr size_t kLoadedBlobsPerStep = 512;

}  // namespace

void ReplicaLoader::start_load(std::vector<SavedReplica> replicas) {
  COBLOB_CHECK(table_.get_file_activity() == FileActivity::kLoading && !saved_replicas_, "the load has started before");
  saved_replicas_.emplace(std::make_move_iterator(replicas.begin()), std::make_move_iterator(replicas.end()));
}

bool ReplicaLoader::load_next_blobs() {
  if (!saved_replicas_) return false;
  if (saved_replicas_->empty()) {
    saved_replicas_.reset();
    table_.finish_loading();
    return false;
  }
  SavedReplica& saved = saved_replicas_->front();
  if (!replica_) replica_ = Replica::load_log(context_, saved, start_time_, shard_);
  if (!replica_ || shard_ >= context_.config.cluster.shard_count) {
    context_.report_failure("a saved replica is malformed or its shard does not exist");
    saved_replicas_.reset();
    return false;
  }
  for (const size_t end = std::min(blob_index_ + kLoadedBlobsPerStep, saved.blobs.size()); blob_index_ < end;)
    replica_->load_blob(std::exchange(saved.blobs[blob_index_++], {}), start_time_);
  if (blob_index_ < saved.blobs.size()) return true;
  blob_index_ = 0;
  context_.reclaimer.discard_container(std::move(saved.blobs));
  saved_replicas_->pop_front();
  table_.add_loaded_replica(shard_, std::move(replica_));
  return true;
}

void ReplicaLoader::finish_load() {
  while (load_next_blobs()) {
  }
}

}  // namespace coblob::protocol
