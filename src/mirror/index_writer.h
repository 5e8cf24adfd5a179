#pragma once

#include "mirror/entry.h"
#include "mirror/mirror_file.h"

namespace coblob::mirror {

// Maintains the hash index: linear probing without tombstones, which grows in place by linear hashing.
class IndexWriter {
 public:
  explicit IndexWriter(MirrorFile& file);

  Entry* find_entry(std::string_view key, uint64_t key_hash) const;
  // Returns null if slot_index is out of range or free.
  Entry* get_entry_at(uint64_t slot_index) const {
    return slot_index < get_slot_count() ? entries_[slot_index] : nullptr;
  }
  // These start loads, so that the cache misses of several entries overlap.
  void prefetch_slot(uint64_t slot_index) const {
    if (slot_index < get_slot_count()) prefetch_address(&entries_[slot_index]);
  }
  void prefetch_hint(uint64_t key_hash) const;
  void prefetch_home(uint64_t key_hash) const;
  // Of the entries that find_entry compares. It reads what prefetch_home loads.
  void prefetch_candidates(uint64_t key_hash) const;

  // The result is valid until the next change of the index or the arena.
  std::string_view get_key(const Entry& entry) const;

  // Assigns a slot and publishes entry. Returns false if no slot within the maximum probe distance is free.
  bool insert_entry(Entry& entry, std::string_view key);
  // Makes the current fields of entry visible to readers. They miss while its key or value is not resident.
  void publish_entry(const Entry& entry);
  void erase_entry(const Entry& entry);
  // Makes entry the owner of its value hint, unless the current owner is read at least half as often.
  void claim_value_hint(const Entry& entry);

  bool is_overloaded() const { return entry_count_ > file_.get_max_bucket_count() / 4 * 3; }
  uint64_t get_entry_count() const { return entry_count_; }
  uint64_t get_slot_count() const { return bucket_count_ + slot_state::kMaxProbeDistance; }

 private:
  uint64_t get_home(const Entry& entry) const { return get_home_slot(entry.key_hash, bucket_count_); }
  uint64_t get_probe_distance(uint64_t home) const;
  void set_probe_distance(uint64_t home, uint64_t distance);
  void shrink_probe_distance(uint64_t home);
  bool place_entry(Entry& entry, std::string_view key, uint64_t max_distance);
  const Entry*& get_hint_owner(uint64_t key_hash) { return hint_owners_[get_value_hint_index(key_hash)]; }
  void write_value_hint(const Entry& entry);
  void clear_slot(uint64_t slot_index);
  void grow_index();
  bool split_bucket();

  MirrorFile& file_;
  IndexSlot* slots_;
  Mapping entry_mapping_;
  Entry** entries_;                        // Parallel to slots_. Null marks a free slot.
  std::vector<const Entry*> hint_owners_;  // By value hint. Null if the hint is free.
  uint64_t bucket_count_;
  uint64_t entry_count_ = 0;
};

}  // namespace coblob::mirror
