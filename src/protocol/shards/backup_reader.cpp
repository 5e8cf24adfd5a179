#include "protocol/shards/backup_reader.h"

namespace coblob::protocol {

void BackupReader::handle_request(NodeId sender, const BackupReadRequest& request) {
  // The reader would otherwise learn of a handover only from the late owner.
  if (request.term < context_.map.get_record(request.shard).term) table_.redirect_request(sender, request.shard);
  const Replica* replica = find_readable_replica(request);
  const Version latest_version = replica != nullptr ? replica->get_latest_state(request.key).version : 0;
  const WaitingRequest waiting{request, latest_version, context_.now + kMaxRetryTimeout};
  if (!answer_request(sender, waiting))
    waiting_shards_[request.shard].requests.try_emplace({sender, request.key}, waiting);
}

void BackupReader::answer_committed_requests() {
  for (auto& [id, waiting] : waiting_shards_) {
    const LocalShard* shard = table_.find_shard(id);
    if (shard == nullptr || shard->get_replica() == nullptr) continue;
    const uint64_t commit_index = shard->get_replica()->get_commit().index;
    if (std::exchange(waiting.commit_index, commit_index) != commit_index) answer_waiting_requests(waiting);
  }
}

void BackupReader::run_timers() {
  for (auto& [id, waiting] : waiting_shards_) answer_waiting_requests(waiting);
  std::erase_if(waiting_shards_, [](const auto& entry) { return entry.second.requests.empty(); });
}

void BackupReader::answer_waiting_requests(WaitingShard& shard) {
  std::erase_if(shard.requests, [this](const auto& entry) {
    return context_.now >= entry.second.expiry || answer_request(entry.first.first, entry.second);
  });
}

const Replica* BackupReader::find_readable_replica(const BackupReadRequest& request) {
  // A new owner publishes writes while the previous term still serves reads.
  if (request.term != context_.map.get_record(request.shard).term) return nullptr;
  const LocalShard* shard = table_.find_shard(request.shard);
  const Replica* replica = shard != nullptr && shard->has_backup_lease() ? shard->get_replica() : nullptr;
  if (replica == nullptr || replica->is_complete()) return replica;
  // A joiner has all entries after its base, so each key that it has is current. A salvage lowers the base over gaps.
  const bool has_key = replica->get_latest_state(request.key).version != 0;
  return has_key && !context_.map.get_record(request.shard).is_loss_accepted ? replica : nullptr;
}

bool BackupReader::answer_request(NodeId sender, const WaitingRequest& waiting) {
  BackupReadReply reply{waiting.request.id, waiting.request.key};
  reply.status = Status::kUnavailable;
  if (const Replica* replica = find_readable_replica(waiting.request)) {
    const Replica::Blob* blob = replica->find_blob(reply.key);
    const Version version = blob != nullptr ? blob->version : 0;
    if (version < waiting.min_version) return false;
    // Only the owner can give an absence its constant version, or order the delete of an expired blob.
    reply.status = Status::kNotFound;
    if (waiting.min_version != 0 && blob != nullptr && blob->expiry > context_.now && !blob->payload.is_large()) {
      reply.status = Status::kOk;
      reply.version = version;
      reply.value = blob->payload.value;
      reply.has_time_to_live = blob->expiry != kDistantFuture;
    }
  }
  router_.send_message(sender, std::move(reply));
  return true;
}

void BackupReader::handle_removal(NodeId sender, const RemovalNotice& notice) {
  context_.map.apply_shard(notice.update);
  router_.send_message(sender, RemovalAnswer{notice.update.shard, context_.map.get_record(notice.update.shard).epoch});
}

}  // namespace coblob::protocol
