#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cmath>
#include <cstdint>

#include "base/prefetch.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

// A read count that halves with each epoch.
struct Frequency {
  float count = 0;
  uint32_t epoch = 0;

  float get_count_at(uint32_t later_epoch) const {
    return later_epoch == epoch ? count : std::ldexp(count, -static_cast<int>(std::min(later_epoch - epoch, 100U)));
  }
};

struct EvictionItem {
  uint64_t key_hash = 0;
  uint32_t metadata_bytes = 0;
  uint32_t value_bytes = 0;

  // The state of the EvictionPolicy.
  Frequency frequency;
  double rank = 0;
  uint8_t queue_index = 0;
};

// Evicts the item whose hits save the least miss time per byte: frequency x miss cost / size.
//
// A new item first collects reads in a small FIFO queue. The frequency of a key survives its eviction or invalidation
// in a table of ghosts. An item that was never read again has a fraction of one read, so a scan evicts only itself.
// A value that has another owner, usually a replica, is not charged, because its eviction would free nothing.
//
// Pushed items wait for their first read in a FIFO queue, which is evicted first while it exceeds its allowance. Only
// reads of pushed keys raise that allowance, by what their misses would have evicted, so unread pushes evict no other
// item.
class EvictionPolicy {
 public:
  using SharingTest = absl::FunctionRef<bool(const EvictionItem&)>;

  EvictionPolicy(uint64_t budget, uint64_t max_item_count);

  void insert_item(EvictionItem& item, bool is_pushed = false);
  static bool is_unread_push(const EvictionItem& item) { return item.queue_index == kPushed; }
  void erase_item(EvictionItem& item);
  void prefetch_ghost(uint64_t key_hash) const { prefetch_address(&get_ghost(key_hash)); }
  void set_value_bytes(EvictionItem& item, uint32_t value_bytes);
  void record_reads(EvictionItem& item, float read_count);

  // Returns the item to evict next, which the caller erases, or null if a bounded search has not found it yet.
  EvictionItem* select_victim(SharingTest is_shared);
  // Tests the next max_count charged and uncharged values for other owners.
  void review_sharing(size_t max_count, SharingTest is_shared);

  uint64_t get_charged_bytes() const;
  bool is_over_budget() const { return get_charged_bytes() > budget_; }

 private:
  enum QueueIndex : uint8_t { kNew, kMain, kShared, kPushed, kQueueCount };

  struct Queue {
    absl::btree_set<std::pair<double, EvictionItem*>> items;  // By ascending rank.
    uint64_t charged_bytes = 0;
  };

  struct Ghost {
    uint32_t fingerprint;
    Frequency frequency;
  };

  void enqueue_item(EvictionItem& item, QueueIndex queue_index);
  void enqueue_new_item(EvictionItem& item);
  void dequeue_item(EvictionItem& item);
  void requeue_item(EvictionItem& item, QueueIndex queue_index);
  EvictionItem* get_first_item(QueueIndex queue_index) const;
  uint64_t get_item_count() const;
  static uint64_t get_charge(const EvictionItem& item);
  Ghost& get_ghost(uint64_t key_hash) const;
  void add_reads(Frequency& frequency, float read_count) const;
  void advance_age(double amount);
  void raise_push_allowance(const EvictionItem& item);

  uint64_t budget_;
  std::array<Queue, kQueueCount> queues_;
  std::pair<double, EvictionItem*> review_cursor_{-HUGE_VAL, nullptr};
  uint64_t enqueue_count_ = 0;
  uint64_t push_allowance_ = 0;
  uint32_t epoch_ = 0;
  double age_in_epoch_ = 0;
  Mapping ghost_mapping_;
  uint64_t ghost_count_;
};

}  // namespace coblob::mirror
