#include "protocol/shards/spare_memory.h"

namespace coblob::protocol {
namespace {

constexpr Duration kShortageWarningInterval = 60s;
// Tombstones of up to this fraction of the replica budget do not end the delay of any backfill.
constexpr uint64_t kTombstoneBudgetDivisor = 64;

}  // namespace

MemoryFit SpareMemory::reserve_memory(const SpareRequest& request) {
  // Since the last tick, the reservations have only shrunk. Visiting them for each request would take quadratic time.
  if (!has_counted_loaded_replicas_ || find_fit(request) > request.max_fit) update_reservations();
  const MemoryFit fit = find_fit(request);
  const bool is_reserved = fit <= request.max_fit;
  // A refusal keeps the reservation of an earlier consent, which its receiver may still use.
  if (!is_reserved && request.purpose != SparePurpose::kLeaseGrantor) return fit;
  const uint64_t shard_bytes = std::min(request.shard_bytes, get_repair_limit());
  Reservation& reservation = reservations_[request.shard];
  reservation = {shard_bytes, context_.now + 2 * kMaxRetryTimeout, !is_reserved, reservation.reserved_bytes,
                 is_third_member(request.shard)};
  set_reserved_bytes(request.shard, reservation, is_reserved ? shard_bytes : 0);
  return std::min(fit, request.max_fit);
}

bool SpareMemory::is_third_member(ShardId id) const {
  const ShardRecord& record = context_.map.get_record(id);
  const auto self = std::ranges::find(record.members, context_.config.id, &ShardMember::node);
  const LocalShard* shard = self != record.members.end() ? table_.find_shard(id) : nullptr;
  if (shard != nullptr && shard->get_repair_state().complete_replica_count >= kReplicaCount - 1) return true;
  const auto is_responsive = [this](const ShardMember& member) { return context_.detector.is_responsive(member.node); };
  return std::cmp_greater_equal(std::count_if(record.members.begin(), self, is_responsive), kReplicaCount - 1);
}

MemoryFit SpareMemory::find_fit(const SpareRequest& request) {
  const auto fits_within = [&](uint64_t limit_bytes, uint64_t margin_bytes) {
    const uint64_t needed_bytes = request.shard_bytes + margin_bytes;
    return needed_bytes <= limit_bytes && uses_at_most(request.shard, limit_bytes - needed_bytes);
  };
  const bool is_third_copy = request.purpose == SparePurpose::kThirdCopy ||
                             (request.purpose == SparePurpose::kLeaseGrantor && is_third_member(request.shard));
  const uint64_t second_copy_bytes =
      is_third_copy ? count_awaited_second_copy_bytes() + estimate_second_copy_bytes(request.shard_bytes) : 0;
  if (fits_within(get_repair_limit(), second_copy_bytes)) {
    for (const MemoryFit fit : {MemoryFit::kAmple, MemoryFit::kTight, MemoryFit::kFull}) {
      const uint64_t limit_bytes = context_.config.replica_bytes;
      if (fits_within(limit_bytes, get_headroom_bytes(fit, limit_bytes, request.free_share_bytes))) return fit;
    }
    return MemoryFit::kOverLimit;
  }
  // A retired replica stays for as long as its shard lacks a member, so a refusal would save nothing. And a shard that
  // has outgrown every node needs a third member before deletes can shrink it.
  const bool is_last_resort = request.shard_bytes <= get_retired_bytes(request.shard) || uses_at_most(request.shard, 0);
  return is_last_resort ? MemoryFit::kLastResort : MemoryFit::kNone;
}

void SpareMemory::record_shard_sizes(const std::vector<OwnershipRequest>& requests) {
  for (const OwnershipRequest& request : requests) {
    if (!request.shard_bytes || request.epoch != context_.map.get_record(request.shard).epoch) continue;
    check_tombstones(request.shard, *request.shard_bytes);
    const auto found = reservations_.find(request.shard);
    if (found == reservations_.end()) continue;
    Reservation& reservation = found->second;
    // The substitute of a restarting node takes only new writes, unless that node stays away.
    const bool is_substitute = reservation.shard_bytes == 0;
    if (is_substitute && request.is_backfill_delayed) continue;
    const uint64_t shard_bytes = std::min(*request.shard_bytes, get_repair_limit());
    const bool has_grown = shard_bytes > std::max(reservation.shard_bytes, get_retired_bytes(request.shard));
    reservation.shard_bytes = shard_bytes;
    // The writes between the consent and the join did not ask this node for memory. The first size arrives before the
    // backfill starts.
    const LocalShard* shard = table_.find_shard(request.shard);
    const bool has_blobs =
        shard != nullptr && shard->get_replica() != nullptr && shard->get_replica()->get_blob_bytes() > 0;
    if (has_grown && (!has_blobs || is_substitute) && !uses_at_most(request.shard, get_repair_limit() - shard_bytes))
      reservation.is_awaiting_memory = true;
  }
}

void SpareMemory::check_tombstones(ShardId id, uint64_t shard_bytes) {
  const LocalShard* shard = table_.find_shard(id);
  const Replica* replica = shard != nullptr ? shard->get_replica() : nullptr;
  if (replica == nullptr) return;
  const uint64_t missing_bytes = shard_bytes - std::min(shard_bytes, replica->get_blob_bytes());
  const uint64_t min_bytes = context_.config.replica_bytes / kTombstoneBudgetDivisor / context_.active_replica_count;
  if (replica->get_tombstone_bytes() > std::max(missing_bytes, min_bytes)) {
    excess_tombstone_shards_.insert(id);
  } else {
    excess_tombstone_shards_.erase(id);
  }
}

bool SpareMemory::is_awaiting_memory(ShardId id) const {
  const auto found = reservations_.find(id);
  return found != reservations_.end() && found->second.is_awaiting_memory;
}

uint64_t SpareMemory::get_reserved_bytes(ShardId id) const {
  const auto found = reservations_.find(id);
  return found != reservations_.end() ? found->second.reserved_bytes : 0;
}

bool SpareMemory::uses_at_most(ShardId id, uint64_t max_bytes) const {
  const uint64_t replaced_bytes = get_reserved_bytes(id);
  // Retired replicas stay until their shards have three copies, so they must not keep their holder from rejoining.
  const uint64_t retired_bytes = get_retired_bytes(id) > 0 ? 0 : retired_excess_bytes_;
  const auto fits_beside = [&](uint64_t used_bytes) {
    return used_bytes - replaced_bytes + retired_bytes <= max_bytes + context_.evictable_bytes;
  };
  // The upper and the lower bound usually decide without a visit to all logs.
  return fits_beside(context_.replica_bytes) || (fits_beside(context_.blob_bytes + reserved_bytes_) &&
                                                 fits_beside(context_.replica_bytes - table_.count_overwrite_bytes()));
}

// Two members cannot commit their log, so counting both the entries and the blobs that they replace could keep a shard
// that fits from ever getting its third member.
uint64_t SpareMemory::estimate_shard_bytes(ShardId id) const {
  const LocalShard& shard = *table_.find_shard(id);
  const uint64_t active_bytes = shard.get_replica() != nullptr ? shard.get_replica()->compute_settled_bytes() : 0;
  if (shard.is_complete()) return active_bytes;
  const auto reservation = reservations_.find(id);
  return std::max(
      {active_bytes, get_retired_bytes(id), reservation != reservations_.end() ? reservation->second.shard_bytes : 0});
}

uint64_t SpareMemory::get_retired_bytes(ShardId id) const {
  uint64_t byte_count = 0;
  if (const LocalShard* shard = table_.find_shard(id)) {
    for (const auto& replica : shard->get_retired_replicas())
      byte_count = std::max(byte_count, replica->get_byte_count());
  }
  return byte_count;
}

void SpareMemory::update_retired_excess(ShardId id) {
  if (const auto previous = retired_excesses_.extract(id)) retired_excess_bytes_ -= previous.mapped();
  const uint64_t retired_bytes = get_retired_bytes(id);
  if (retired_bytes == 0) return;
  const Replica* replica = table_.find_shard(id)->get_replica();
  const auto reservation = reservations_.find(id);
  const uint64_t counted_bytes = (replica != nullptr ? replica->get_blob_bytes() : 0) +
                                 (reservation != reservations_.end() ? reservation->second.reserved_bytes : 0);
  retired_excesses_[id] = retired_bytes - std::min(retired_bytes, counted_bytes);
  retired_excess_bytes_ += retired_excesses_[id];
}

uint64_t SpareMemory::count_awaited_second_copy_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, reservation] : reservations_)
    byte_count += reservation.is_awaiting_memory && !reservation.is_third_member ? reservation.shard_bytes : 0;
  return byte_count;
}

uint64_t SpareMemory::estimate_second_copy_bytes(uint64_t shard_bytes) {
  const NodeSet& responsive_nodes = context_.detector.get_responsive_nodes();
  if (responsive_nodes.contains_all(context_.map.get_members())) return 0;

  if (!shard_scan_ || !responsive_nodes.contains_all(shard_scan_->responsive_nodes) ||
      !shard_scan_->responsive_nodes.contains_all(responsive_nodes)) {
    shard_scan_ = scan_shards(responsive_nodes);
  }
  // Spares and shard sizes are uneven, so this node expects twice the mean count, each as large as its largest shard.
  const uint64_t node_count = std::max<size_t>(responsive_nodes.size(), 2);
  return (2 * shard_scan_->single_copy_count + node_count - 1) / node_count *
         std::max(shard_bytes, shard_scan_->max_shard_bytes);
}

SpareMemory::ShardScan SpareMemory::scan_shards(const NodeSet& responsive_nodes) const {
  ShardScan scan{responsive_nodes};
  const auto is_responsive = [&](const ShardMember& member) { return responsive_nodes.contains(member.node); };
  scan.single_copy_count = std::ranges::count_if(context_.map.get_shards(), [&](const ShardUpdate& update) {
    return std::ranges::count_if(update.record.members, is_responsive) == 1 &&
           !update.record.has_member(context_.config.id);
  });
  for (const auto& [id, shard] : table_.get_shards()) {
    if (const Replica* replica = shard.get_replica())
      scan.max_shard_bytes = std::max(scan.max_shard_bytes, replica->get_byte_count());
  }
  return scan;
}

void SpareMemory::set_reserved_bytes(ShardId id, Reservation& reservation, uint64_t byte_count) {
  const uint64_t change = byte_count - std::exchange(reservation.reserved_bytes, byte_count);
  reserved_bytes_ += change;
  context_.replica_bytes += change;
  update_retired_excess(id);
}

void SpareMemory::record_backfill(ShardId id) {
  if (const auto found = reservations_.find(id); found != reservations_.end()) update_reservation(id, found->second);
}

bool SpareMemory::update_reservation(ShardId id, Reservation& reservation) {
  const LocalShard* shard =
      context_.map.get_record(id).has_member(context_.config.id) ? table_.find_shard(id) : nullptr;
  const bool has_ended = shard != nullptr ? shard->is_complete() : context_.now >= reservation.expiry;
  const Replica* replica = shard != nullptr ? shard->get_replica() : nullptr;
  const uint64_t copied_bytes = replica != nullptr ? replica->get_blob_bytes() : 0;
  const uint64_t missing_bytes = reservation.shard_bytes - std::min(reservation.shard_bytes, copied_bytes);
  set_reserved_bytes(id, reservation, has_ended || reservation.is_awaiting_memory ? 0 : missing_bytes);
  return !has_ended;
}

void SpareMemory::update_reservations() {
  for (auto next = reservations_.begin(); next != reservations_.end();)
    next = update_reservation(next->first, next->second) ? std::next(next) : reservations_.erase(next);
  retired_excesses_.clear();
  retired_excess_bytes_ = 0;
  for (const auto& [id, shard] : table_.get_shards()) {
    if (!shard.get_retired_replicas().empty()) update_retired_excess(id);
  }
  has_counted_loaded_replicas_ = true;
}

void SpareMemory::retry_reservation(ShardId id, Reservation& reservation, uint64_t awaited_second_copy_bytes) {
  const uint64_t margin_bytes =
      reservation.is_third_member ? awaited_second_copy_bytes + estimate_second_copy_bytes(reservation.shard_bytes) : 0;
  // The replica has the blobs that were written since this node joined.
  const LocalShard* shard = table_.find_shard(id);
  const Replica* replica = shard != nullptr ? shard->get_replica() : nullptr;
  const uint64_t missing_bytes =
      reservation.shard_bytes - std::min(reservation.shard_bytes, replica != nullptr ? replica->get_blob_bytes() : 0);
  const uint64_t needed_bytes = missing_bytes + margin_bytes;
  if (needed_bytes > get_repair_limit() || !uses_at_most(id, get_repair_limit() - needed_bytes)) return;
  reservation.is_awaiting_memory = false;
  set_reserved_bytes(id, reservation, missing_bytes);
}

void SpareMemory::run_timers() {
  shard_scan_.reset();
  context_.max_blob_count = 0;
  for (const auto& [id, shard] : table_.get_shards()) {
    if (const Replica* replica = shard.get_replica())
      context_.max_blob_count = std::max<uint64_t>(context_.max_blob_count, replica->get_blob_count());
  }
  std::erase_if(excess_tombstone_shards_, [this](ShardId id) {
    const LocalShard* shard = table_.find_shard(id);
    return shard == nullptr || shard->get_replica() == nullptr || shard->get_replica()->get_tombstone_bytes() == 0;
  });
  update_reservations();
  const bool is_report_due = context_.now >= next_report_time_;
  if (is_report_due) next_report_time_ = context_.now + kMaxRetryTimeout;
  for (auto& [id, reservation] : reservations_)
    reservation.is_third_member = reservation.is_awaiting_memory && is_third_member(id);
  const uint64_t awaited_second_copy_bytes = count_awaited_second_copy_bytes();
  size_t waiting_shard_count = 0;
  for (auto& [id, reservation] : reservations_) {
    if (reservation.is_awaiting_memory) retry_reservation(id, reservation, awaited_second_copy_bytes);
    if (!reservation.is_awaiting_memory || !is_report_due) continue;
    const ShardRecord& record = context_.map.get_record(id);
    if (!record.has_member(context_.config.id)) continue;
    router_.send_message(record.get_owner(), MemoryShortage{id, record.epoch});
    ++waiting_shard_count;
  }
  if (waiting_shard_count == 0 || context_.now < next_warning_time_) return;
  next_warning_time_ = context_.now + kShortageWarningInterval;
  context_.write_log(LogLevel::kWarning, waiting_shard_count,
                     " shards stay under-replicated, because their copies do not fit in memory.replicas of this node: "
                     "delete blobs or add a node");
}

}  // namespace coblob::protocol
