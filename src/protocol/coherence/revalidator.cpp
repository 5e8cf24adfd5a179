#include "protocol/coherence/revalidator.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxBatchesPerEvent = 8;
// The number of owners that have an unanswered request.
constexpr size_t kOwnerWindowSize = 32;
// Batches double this many times, so that many copies take few round trips.
constexpr uint32_t kMaxBatchDoublings = 4;
// Multiplied by revalidation_batch_size, this is the total key size at which a batch stops growing.
constexpr size_t kBatchBytesPerKey = 256;

uint32_t get_next_chunk_count(uint32_t chunk_count, Duration queue_delay) {
  if (queue_delay > kMaxDoublingDelay) return std::max(chunk_count / 2, 1U);
  return std::min(chunk_count * 2, 1U << kMaxBatchDoublings);
}

// The end of a check also answers the owners of earlier terms, which may then acknowledge writes that the new owner has
// inherited. An older copy is therefore checked, although a round to replace it is in flight.
bool is_tracked_copy(const std::vector<TrackedKey>& tracked_keys, const std::string& key, Version version) {
  const auto tracked = std::ranges::find(tracked_keys, key, &TrackedKey::key);
  return tracked != tracked_keys.end() && version >= tracked->min_version;
}

}  // namespace

Revalidator::Revalidator(Context& context, Router& router, CacheStore& cache, LeaseHolder& leases)
    : context_(context), router_(router), cache_(cache), leases_(leases) {
  leases.set_inheritance_listener([this](ShardId shard) {
    if (const auto position = checks_.find(shard); position != checks_.end()) finish_check(position);
  });
}

void Revalidator::start_revalidation(ShardId shard) {
  cache_.mark_shard_entries(shard);
  leases_.suspend_shard(shard);
  Check& check = checks_[shard];
  check = {.needs_answer = check.needs_answer};
  // The new owner sends a TermNotice when it needs the requests and can answer. Earlier ones would only delay that.
  if (leases_.has_lease(shard) && has_copies(shard)) {
    check.send_time = std::max(context_.now + kMaxRetryTimeout,
                               leases_.get_suspended_expiry(shard) - context_.config.cluster.cache_lease / 2);
  }
  next_send_time_ = kDistantPast;
}

// Requires that all entries of shard are marked.
bool Revalidator::has_copies(ShardId shard) {
  if (cache_.take_marked_entries(shard, 1).empty()) return false;
  cache_.mark_shard_entries(shard);
  return true;
}

void Revalidator::record_fetch(ShardId shard) {
  if (const auto found = checks_.find(shard); found != checks_.end()) found->second.has_reader = true;
}

void Revalidator::handle_term_notice(NodeId sender, const TermNotice& notice) {
  const auto& [shard, revision, record] = notice.update;
  context_.map.apply_shard(notice.update);
  // The answer is final, but the lease from the earlier owner would return with the next quorum lease.
  if (notice.is_urgent || !leases_.has_lease(shard)) leases_.cancel_suspended_lease(shard);
  const TermNoticeAnswer answer{shard, record.term, notice.is_urgent};
  const auto check = checks_.find(shard);
  if (check != checks_.end() && check->second.wait_start == kDistantFuture)
    next_send_time_ = check->second.send_time = kDistantPast;
  if (check == checks_.end() || !leases_.has_lease(shard)) return send_answer(sender, answer);
  if (record.term == context_.map.get_record(shard).term) check->second.needs_answer = true;
}

void Revalidator::handle_wide_notice(const WideTermNotice& notice) {
  const auto position = checks_.find(notice.shard);
  if (position == checks_.end() || context_.map.get_record(notice.shard).term != notice.term) return;
  Check& check = position->second;
  if (check.tracked_keys) return;
  // After a gap, the owner may not have counted this node among the sharers of those keys.
  check.tracked_keys = leases_.has_lease(notice.shard) ? notice.tracked_keys : std::vector<TrackedKey>();
  if (check.wait_start != kDistantFuture) return;
  // The report that follows the notice can then already be the answer.
  if (check.request.id == 0 && !check.tracked_keys->empty() && !take_batch(notice.shard, check))
    return finish_check(position);
  next_send_time_ = check.send_time = kDistantPast;
}

const TermProgress& Revalidator::update_progress() {
  TermProgress progress{context_.map.get_revision()};
  for (const auto& [shard, check] : checks_) {
    if (leases_.get_suspended_expiry(shard) > context_.now) progress.unchecked_shards.push_back(shard);
  }
  if (!progress.unchecked_shards.empty()) progress.unchecked_sharers.insert(context_.config.id);
  context_.child_barrier.run_after_all_changes([this, progress = std::move(progress)] { progress_ = progress; });
  return progress_;
}

void Revalidator::handle_reply(RevalidationReply& reply, const std::function<void(Invalidation&)>& apply_refill) {
  const auto found = checks_.find(reply.shard);
  if (found == checks_.end() || found->second.request.id != reply.id || reply.id == 0) return;
  Check& check = found->second;
  const Duration round_trip = context_.now - std::min(std::exchange(check.wait_start, kDistantFuture), context_.now);
  std::vector<CachedCopy>& copies = check.request.copies;
  check.is_refused = reply.is_tracked.empty();
  if (!check.is_refused && reply.is_tracked.size() <= copies.size()) {
    for (size_t index = 0; index < reply.is_tracked.size(); ++index) {
      if (reply.is_tracked[index] != 0) continue;
      cache_.erase_entry(copies[index].key);
      context_.dropped_keys.insert(copies[index].key);
      ++context_.counters.copies_dropped;
    }
    for (Invalidation& refill : reply.refills) {
      // The time to live counts from the request, so that a late reply does not prolong it.
      if (refill.time_to_live != Duration::zero()) {
        refill.time_to_live -= std::min(refill.time_to_live, context_.now - check.first_send_time);
        if (refill.time_to_live == Duration::zero()) refill.successor.reset();
      }
      apply_refill(refill);
    }
    copies.erase(copies.begin(), copies.begin() + std::ssize(reply.is_tracked));
    check.request.id = copies.empty() ? 0 : context_.allocate_id();
    check.chunk_count = get_next_chunk_count(check.chunk_count, round_trip - context_.health.get_mean_round_trip());
    check.first_reply_time = std::min(check.first_reply_time, context_.now);
    check.retry_count = 0;
    check.send_time = kDistantPast;
    leases_.record_direct_grants(reply.leases, std::exchange(check.first_send_time, context_.now));
  } else {
    // The members are few, so their retries delay nothing.
    const bool can_wait =
        leases_.has_lease(reply.shard) && !context_.map.get_record(reply.shard).has_member(context_.config.id);
    check.send_time = context_.now + (can_wait ? kResponseTimeout : context_.get_backoff(check.retry_count));
  }
  next_send_time_ = std::min(next_send_time_, check.send_time);
}

bool Revalidator::send_batches() {
  if (context_.now < next_send_time_) return false;
  next_send_time_ = kDistantFuture;
  size_t batch_count = 0;
  std::vector<Check*> waiting_checks;
  for (auto next = checks_.begin(); next != checks_.end();) {
    const auto current = next++;
    auto& [shard, check] = *current;
    if (context_.now >= check.send_time && (check.request.id != 0 || batch_count++ < kMaxBatchesPerEvent)) {
      if (check.request.id == 0 && !take_batch(shard, check)) {
        --batch_count;  // Each event visits all checks, so thousands of empty shards must not take as many events.
        finish_check(current);
        continue;
      }
      if (check.retry_count == 0) {
        waiting_checks.push_back(&check);
        continue;
      }
      send_request(check);
    }
    next_send_time_ = std::min(next_send_time_, check.send_time);
  }
  const bool has_due_batches = context_.now >= next_send_time_;
  if (!waiting_checks.empty() && !has_due_batches) send_first_requests(std::move(waiting_checks));
  return has_due_batches;
}

void Revalidator::finish_check(Checks::iterator position) {
  const ShardId shard = position->first;
  const ShardRecord& record = context_.map.get_record(shard);
  leases_.resume_shard(shard);
  if (position->second.needs_answer) send_answer(record.get_owner(), TermNoticeAnswer{shard, record.term});
  checks_.erase(position);
}

void Revalidator::send_answer(NodeId owner, const TermNoticeAnswer& answer) {
  context_.child_barrier.run_after_all_changes([this, owner, answer] { router_.send_message(owner, answer); });
}

void Revalidator::send_request(Check& check) {
  const NodeId owner = context_.map.get_record(check.request.shard).get_owner();
  check.wait_start = std::min(check.wait_start, context_.now);
  check.request.is_prolonged = check.first_reply_time <= context_.now - context_.config.max_revalidation_wait;
  router_.send_request(owner, check.request, check.retry_count);
  // Behind the requests of all other nodes, the first timeout is four times as long.
  check.send_time = context_.now + context_.get_retry_timeout(check.retry_count++ + 2);
}

void Revalidator::send_first_requests(std::vector<Check*> waiting_checks) {
  const std::vector<NodeId>& owners = context_.map.get_shard_owners();
  NodeSet window;
  for (const auto& [shard, check] : checks_) {
    // After its first timeout, a silent owner no longer delays the others.
    if (check.retry_count == 1 && !check.is_refused) window.insert(owners[shard]);
  }
  // In a common order, all nodes would ask the same owners at once.
  const auto first_index = static_cast<ptrdiff_t>(random_() % waiting_checks.size());
  std::rotate(waiting_checks.begin(), waiting_checks.begin() + first_index, waiting_checks.end());
  std::stable_partition(waiting_checks.begin(), waiting_checks.end(), std::mem_fn(&Check::has_reader));
  for (Check* check : waiting_checks) {
    const NodeId owner = owners[check->request.shard];
    if (window.size() < kOwnerWindowSize) window.insert(owner);
    if (!window.contains(owner)) continue;
    send_request(*check);
    next_send_time_ = std::min(next_send_time_, check->send_time);
  }
}

bool Revalidator::take_batch(ShardId shard, Check& check) {
  const size_t chunk_size = context_.config.revalidation_batch_size;
  std::vector<CachedCopy> copies;
  size_t key_bytes = 0;
  for (size_t chunk_count = 1; chunk_count <= check.chunk_count || copies.empty(); ++chunk_count) {
    std::vector<KeyedEntry> entries = cache_.take_marked_entries(shard, chunk_size);
    for (auto& [key, entry] : entries) {
      if (check.tracked_keys && is_tracked_copy(*check.tracked_keys, key, entry.version)) continue;
      key_bytes += key.size();
      copies.push_back({std::move(key), entry.version, context_.get_time_to_live(entry.expiry)});
    }
    // Stops after the last marked entry, or if another chunk of the mean size would exceed the byte limit.
    if (entries.size() < chunk_size || key_bytes + key_bytes / chunk_count > chunk_size * kBatchBytesPerKey) break;
  }
  if (copies.empty()) return false;
  context_.counters.revalidated_copies += copies.size();
  check.request = {shard, context_.map.get_record(shard).term, context_.allocate_id(), std::move(copies)};
  check.first_send_time = context_.now;
  return true;
}

}  // namespace coblob::protocol
