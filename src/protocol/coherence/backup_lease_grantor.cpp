#include "protocol/coherence/backup_lease_grantor.h"

namespace coblob::protocol {

void BackupLeaseGrantor::record_grant(NodeId backup) {
  const ShardRecord& record = context_.map.get_record(shard_);
  std::erase_if(grants_, [&](const Grant& grant) { return grant.holder.node == backup && !is_removed(grant.holder); });
  grants_.push_back(
      {{backup, record.get_join_epoch(backup)}, context_.now + add_drift(context_.config.cluster.cache_lease)});
}

NodeSet BackupLeaseGrantor::get_holders() const {
  NodeSet holders;
  for (const Grant& grant : grants_) holders.insert(grant.holder.node);
  return holders;
}

bool BackupLeaseGrantor::is_removed(const ShardMember& holder) const {
  return context_.map.get_record(shard_).get_join_epoch(holder.node) != holder.join_epoch;
}

bool BackupLeaseGrantor::has_removed_holder() const {
  return std::ranges::any_of(grants_, [this](const Grant& grant) { return is_removed(grant.holder); });
}

void BackupLeaseGrantor::handle_answer(NodeId sender, const RemovalAnswer& answer) {
  std::erase_if(grants_, [&](const Grant& grant) {
    return grant.holder.node == sender && grant.removal_epoch && answer.epoch >= grant.removal_epoch;
  });
}

void BackupLeaseGrantor::check_removed_holders() {
  if (!has_removed_holder()) return;
  std::erase_if(grants_, [this](const Grant& grant) {
    return context_.now >= grant.expiry || !grantor_.get_readers().contains(grant.holder.node);
  });
  for (Grant& grant : grants_) {
    if (!is_removed(grant.holder) || context_.now < grant.notice_time) continue;
    if (!grant.removal_epoch) grant.removal_epoch = context_.map.get_record(shard_).epoch;
    router_.send_request(grant.holder.node, RemovalNotice{context_.map.get_update(shard_)}, grant.notice_count);
    grant.notice_time = context_.now + context_.get_retry_timeout(grant.notice_count++);
  }
}

}  // namespace coblob::protocol
