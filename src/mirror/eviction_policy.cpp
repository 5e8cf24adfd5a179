#include "mirror/eviction_policy.h"

#include <bit>
#include <cmath>

namespace coblob::mirror {
namespace {

// journal/eviction.md has the measurements behind these values.
constexpr uint64_t kNewQueueDivisor = 32;
constexpr uint64_t kPushAllowanceDivisor = 8;
constexpr uint64_t kUnreadPushesPerRead = 64;  // Their eviction takes back the allowance that one read gives.
constexpr float kInitialReadCount = 0.125;
constexpr uint64_t kGhostsPerItem = 4;
// An epoch lasts for this many misses of known keys, or this many hits, per item. A scan of new keys ages nothing.
constexpr double kRepeatedMissesPerEpoch = 1;
constexpr double kReadsPerEpoch = 256;
// The value size whose transfer takes as long as the round trips of a miss.
constexpr double kBytesPerRoundTrip = 256 << 10;

constexpr uint64_t kMinGhostCount = 4096;
constexpr uint64_t kMinItemsPerEpoch = 256;
constexpr int kMaxCandidateCount = 8;
constexpr int kMaxPromotionCount = 256;

// The base-2 logarithm of the benefit per byte. Adding the epoch makes ranks of different epochs comparable.
double compute_rank(const EvictionItem& item) {
  const double miss_cost = 1 + item.value_bytes / kBytesPerRoundTrip;
  return std::log2(item.frequency.count * miss_cost / (item.metadata_bytes + item.value_bytes)) + item.frequency.epoch;
}

uint32_t get_fingerprint(uint64_t key_hash) { return (key_hash >> 32) | 1; }

}  // namespace

EvictionPolicy::EvictionPolicy(uint64_t budget, uint64_t max_item_count)
    : budget_(budget),
      ghost_mapping_(Mapping::map_anonymous(std::bit_ceil(std::max(kMinGhostCount, max_item_count * kGhostsPerItem)) *
                                            sizeof(Ghost))),
      ghost_count_(kMinGhostCount) {}

void EvictionPolicy::insert_item(EvictionItem& item, bool is_pushed) {
  if (ghost_count_ < get_item_count() * kGhostsPerItem && ghost_count_ * sizeof(Ghost) < ghost_mapping_.size()) {
    ghost_count_ *= 2;  // Loses half of the ghosts.
  }
  const Ghost& ghost = get_ghost(item.key_hash);
  const bool is_known = ghost.fingerprint == get_fingerprint(item.key_hash);
  item.frequency = is_known ? ghost.frequency : Frequency{};
  if (is_pushed) return enqueue_item(item, kPushed);
  // Only a push that was evicted before its first read leaves a ghost without reads.
  if (is_known && item.frequency.count == 0) raise_push_allowance(item);
  add_reads(item.frequency, is_known ? 1 : kInitialReadCount);
  if (is_known) advance_age(1 / kRepeatedMissesPerEpoch);
  enqueue_new_item(item);
}

void EvictionPolicy::enqueue_new_item(EvictionItem& item) {
  const uint64_t new_queue_budget = budget_ / kNewQueueDivisor;
  enqueue_item(item, item.value_bytes < new_queue_budget ? kNew : kMain);
  for (int count = 0; count < kMaxPromotionCount && queues_[kNew].charged_bytes > new_queue_budget; ++count) {
    requeue_item(*get_first_item(kNew), kMain);
  }
}

void EvictionPolicy::erase_item(EvictionItem& item) {
  dequeue_item(item);
  get_ghost(item.key_hash) = {get_fingerprint(item.key_hash), item.frequency};
}

void EvictionPolicy::set_value_bytes(EvictionItem& item, uint32_t value_bytes) {
  const bool has_grown = value_bytes > item.value_bytes;
  queues_[item.queue_index].charged_bytes -= get_charge(item);
  item.value_bytes = value_bytes;
  queues_[item.queue_index].charged_bytes += get_charge(item);
  if ((has_grown && !is_unread_push(item)) || item.queue_index == kShared) requeue_item(item, kMain);
}

// The item keeps its old, lower rank until select_victim examines it.
void EvictionPolicy::record_reads(EvictionItem& item, float read_count) {
  add_reads(item.frequency, read_count);
  advance_age(read_count / kReadsPerEpoch);
  if (!is_unread_push(item)) return;
  raise_push_allowance(item);
  dequeue_item(item);
  enqueue_new_item(item);
}

void EvictionPolicy::raise_push_allowance(const EvictionItem& item) {
  push_allowance_ = std::min(push_allowance_ + item.metadata_bytes + item.value_bytes, budget_ / kPushAllowanceDivisor);
}

EvictionItem* EvictionPolicy::select_victim(SharingTest is_shared) {
  const Queue& pushed = queues_[kPushed];
  if (pushed.charged_bytes > push_allowance_ || (!pushed.items.empty() && pushed.items.size() == get_item_count())) {
    push_allowance_ -= std::min(push_allowance_, get_charge(*get_first_item(kPushed)) / kUnreadPushesPerRead);
    return get_first_item(kPushed);
  }
  if (queues_[kShared].charged_bytes > budget_ / 2) return get_first_item(kShared);
  for (int count = 0; count < kMaxCandidateCount; ++count) {
    EvictionItem* item = get_first_item(kMain);
    if (item == nullptr) return get_first_item(queues_[kNew].items.empty() ? kShared : kNew);
    if (is_shared(*item)) {
      requeue_item(*item, kShared);
    } else if (compute_rank(*item) > item->rank) {
      requeue_item(*item, kMain);
    } else {
      return item;
    }
  }
  return nullptr;
}

void EvictionPolicy::review_sharing(size_t max_count, SharingTest is_shared) {
  for (size_t count = std::min<size_t>(max_count, queues_[kShared].items.size()); count > 0; --count) {
    EvictionItem& item = *get_first_item(kShared);
    requeue_item(item, is_shared(item) ? kShared : kMain);
  }
  if (get_charged_bytes() < budget_ / 2) return;
  for (size_t count = 0; count < max_count; ++count) {
    const auto position = queues_[kMain].items.upper_bound(review_cursor_);
    if (position == queues_[kMain].items.end()) {
      review_cursor_.first = -HUGE_VAL;
      return;
    }
    review_cursor_ = *position;
    if (is_shared(*review_cursor_.second)) requeue_item(*review_cursor_.second, kShared);
  }
}

uint64_t EvictionPolicy::get_charged_bytes() const {
  uint64_t byte_count = 0;
  for (const Queue& queue : queues_) byte_count += queue.charged_bytes;
  return byte_count;
}

uint64_t EvictionPolicy::get_item_count() const {
  uint64_t item_count = 0;
  for (const Queue& queue : queues_) item_count += queue.items.size();
  return item_count;
}

uint64_t EvictionPolicy::get_charge(const EvictionItem& item) {
  return item.metadata_bytes + (item.queue_index == kShared ? 0 : item.value_bytes);
}

void EvictionPolicy::enqueue_item(EvictionItem& item, QueueIndex queue_index) {
  item.queue_index = queue_index;
  item.rank = queue_index == kMain ? compute_rank(item) : static_cast<double>(++enqueue_count_);
  // The hint is right for the FIFO queues.
  queues_[queue_index].items.emplace_hint(queues_[queue_index].items.end(), item.rank, &item);
  queues_[queue_index].charged_bytes += get_charge(item);
}

void EvictionPolicy::dequeue_item(EvictionItem& item) {
  auto& items = queues_[item.queue_index].items;
  if (items.begin()->second != &item) {
    items.erase({item.rank, &item});
  } else if (const auto next = items.erase(items.begin()); next != items.end()) {
    prefetch_address(next->second);  // The next promotion or eviction takes it.
  }
  queues_[item.queue_index].charged_bytes -= get_charge(item);
}

void EvictionPolicy::requeue_item(EvictionItem& item, QueueIndex queue_index) {
  dequeue_item(item);
  enqueue_item(item, queue_index);
}

EvictionItem* EvictionPolicy::get_first_item(QueueIndex queue_index) const {
  const auto& items = queues_[queue_index].items;
  return items.empty() ? nullptr : items.begin()->second;
}

EvictionPolicy::Ghost& EvictionPolicy::get_ghost(uint64_t key_hash) const {
  return reinterpret_cast<Ghost*>(ghost_mapping_.data())[key_hash & (ghost_count_ - 1)];
}

void EvictionPolicy::add_reads(Frequency& frequency, float read_count) const {
  frequency = {frequency.get_count_at(epoch_) + read_count, epoch_};
}

void EvictionPolicy::advance_age(double amount) {
  age_in_epoch_ += amount;
  if (age_in_epoch_ < std::max(get_item_count(), kMinItemsPerEpoch)) return;
  age_in_epoch_ = 0;
  ++epoch_;
}

}  // namespace coblob::mirror
