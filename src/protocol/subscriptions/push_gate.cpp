#include "protocol/subscriptions/push_gate.h"

namespace coblob::protocol {
namespace {

constexpr uint64_t kVersionSlotCount = 1 << 16;
constexpr size_t kMaxRecentKeyCount = 1 << 14;

}  // namespace

bool PushGate::is_push(const Invalidation& invalidation) const {
  if (!subscriptions_.is_subscribed(invalidation.key)) return false;
  const auto owner = owners_.find(invalidation.owner);
  const bool follows_restart = owner != owners_.end() && invalidation.round >= owner->second.min_round;
  const bool is_newest = invalidation.version > get_highest_version(hash_key(invalidation.key));
  return follows_restart && is_newest && invalidation.term == context_.map.get_record(invalidation.shard).term;
}

void PushGate::record_version(std::string_view key, Version version) {
  // A directory evicts only entries without an open or missed round, so the answer to an eviction covers no push.
  if (version == std::numeric_limits<Version>::max()) return;
  const uint64_t key_hash = hash_key(key);
  if (!subscriptions_.has_subscriptions()) {
    Version& shard_version = shard_versions_[get_shard_of_hash(key_hash, shard_versions_.size())];
    shard_version = std::max(shard_version, version);
    return;
  }
  if (recent_versions_.insert_or_assign(key_hash, std::max(version, get_highest_version(key_hash))).second)
    recent_key_hashes_.push_back(key_hash);
  if (recent_key_hashes_.size() <= kMaxRecentKeyCount) return;
  const auto oldest = recent_versions_.extract(recent_key_hashes_.front());
  recent_key_hashes_.pop_front();
  Version& slot_version = slot_versions_[get_slot(oldest.key())];
  slot_version = std::max(slot_version, oldest.mapped());
}

Version PushGate::get_highest_version(uint64_t key_hash) const {
  const Version shard_version = shard_versions_[get_shard_of_hash(key_hash, shard_versions_.size())];
  if (const auto recent = recent_versions_.find(key_hash); recent != recent_versions_.end())
    return std::max(shard_version, recent->second);
  const auto slot = slot_versions_.find(get_slot(key_hash));
  return std::max(shard_version, slot != slot_versions_.end() ? slot->second : 0);
}

uint64_t PushGate::get_slot(uint64_t key_hash) const {
  const uint32_t shard_count = context_.config.cluster.shard_count;
  return key_hash % (kVersionSlotCount / shard_count + 1) * shard_count + get_shard_of_hash(key_hash, shard_count);
}

void PushGate::record_restart(ShardId shard) {
  const NodeId owner = context_.map.get_record(shard).get_owner();
  get_owner(owner) = {.restart_id = context_.allocate_id()};
  registrar_.repeat_registration(owner);
}

void PushGate::handle_registration_reply(NodeId sender, const PrefixRegistrationReply& reply) {
  Owner& owner = get_owner(sender);
  if (reply.id > owner.restart_id) owner.min_round = std::min(owner.min_round, reply.min_round);
}

PushGate::Owner& PushGate::get_owner(NodeId owner) {
  if (owners_.size() > 2 * context_.map.get_node_count())
    absl::erase_if(owners_, [this](const auto& entry) { return context_.map.get_ended_nodes().contains(entry.first); });
  return owners_[owner];
}

}  // namespace coblob::protocol
