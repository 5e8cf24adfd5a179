#include "mirror/index_writer.h"

#include <cstring>

namespace coblob::mirror {
namespace {

using namespace slot_state;

constexpr uint64_t kEntryStateMask = kKeySizeMask | kAbsent | kSettled | kWriting;
constexpr int kSplitsPerInsertion = 32;

// An entry outside its home slot costs a reader another cache miss, so a small index is kept sparse.
uint64_t get_max_entry_count(uint64_t bucket_count) {
  constexpr uint64_t kMaxSparseBucketCount = 1 << 17;
  return bucket_count / (bucket_count < kMaxSparseBucketCount ? 4 : 2);
}

// Returns the state of slot without an entry and with the next sequence number.
uint64_t get_next_empty_state(const IndexSlot& slot) {
  return (slot.state.load(std::memory_order_relaxed) & ~kEntryStateMask) + kSequenceIncrement;
}

}  // namespace

IndexWriter::IndexWriter(MirrorFile& file)
    : file_(file),
      slots_(reinterpret_cast<IndexSlot*>(file.get_address(file.get_header().index_offset))),
      entry_mapping_(Mapping::map_anonymous((file.get_max_bucket_count() + kMaxProbeDistance) * sizeof(void*))),
      entries_(reinterpret_cast<Entry**>(entry_mapping_.data())),
      hint_owners_(kValueHintCount),
      bucket_count_(file.get_header().bucket_count) {}

Entry* IndexWriter::find_entry(std::string_view key, uint64_t key_hash) const {
  const uint64_t home = get_home_slot(key_hash, bucket_count_);
  prefetch_slot(home);
  prefetch_hint(key_hash);  // Most searches precede a store.
  for (Entry* entry : std::span(entries_ + home, get_probe_distance(home) + 1)) {
    if (entry != nullptr && entry->key_hash == key_hash && get_key(*entry) == key) return entry;
  }
  return nullptr;
}

std::string_view IndexWriter::get_key(const Entry& entry) const {
  if (!entry.key_block) return {slots_[entry.slot_index].key.data(), entry.key_size};
  return {reinterpret_cast<const char*>(entry.key_block->get_bytes().data()), entry.key_size};
}

bool IndexWriter::insert_entry(Entry& entry, std::string_view key) {
  prefetch_hint(entry.key_hash);
  grow_index();
  if (!place_entry(entry, key, kMaxProbeDistance)) return false;
  ++entry_count_;
  return true;
}

void IndexWriter::publish_entry(const Entry& entry) {
  IndexSlot& slot = slots_[entry.slot_index];
  if (entry.value) entry.value->slot_index = entry.slot_index;
  if (entry.key_block) entry.key_block->slot_index = entry.slot_index;
  uint64_t state = get_next_empty_state(slot);
  const Location value_location = entry.get_value_location();
  const Location key_location = entry.get_key_location();
  if (value_location != Location::kNone && key_location != Location::kNone) {
    slot.state.store(state | kWriting, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);  // A reader that sees a new field also sees a new state.
    slot.location.store(value_location, std::memory_order_relaxed);
    slot.version.store(entry.version, std::memory_order_relaxed);
    if (entry.key_block) {
      const LongKeyReference reference{entry.key_hash, key_location};
      std::memcpy(slot.key.data(), &reference, sizeof(reference));
    }
    state |= entry.key_size | (entry.value ? 0 : kAbsent) | (entry.is_settled ? kSettled : 0);
  }
  // Publishes the fields and the value bytes. Sequential consistency makes it visible before any later message.
  slot.state.store(state);
  const Entry* hint_owner = get_hint_owner(entry.key_hash);
  if (hint_owner == nullptr || hint_owner == &entry) write_value_hint(entry);
}

void IndexWriter::claim_value_hint(const Entry& entry) {
  const Entry* owner = get_hint_owner(entry.key_hash);
  if (owner == nullptr || entry.frequency.count > 2 * owner->frequency.get_count_at(entry.frequency.epoch)) {
    write_value_hint(entry);
  }
}

void IndexWriter::prefetch_hint(uint64_t key_hash) const {
  prefetch_address(&hint_owners_[get_value_hint_index(key_hash)]);
}

void IndexWriter::prefetch_home(uint64_t key_hash) const {
  const uint64_t home = get_home_slot(key_hash, bucket_count_);
  prefetch_address(&slots_[home]);
  prefetch_slot(home);
  prefetch_hint(key_hash);
}

void IndexWriter::prefetch_candidates(uint64_t key_hash) const {
  const uint64_t home = get_home_slot(key_hash, bucket_count_);
  for (const Entry* entry : std::span(entries_ + home, get_probe_distance(home) + 1)) {
    if (entry != nullptr) prefetch_address(&entry->key_hash);
  }
}

void IndexWriter::write_value_hint(const Entry& entry) {
  const size_t hint_index = get_value_hint_index(entry.key_hash);
  hint_owners_[hint_index] = &entry;
  const uint64_t offset = get_offset(slots_[entry.slot_index].location.load(std::memory_order_relaxed));
  file_.get_header().value_hints[hint_index].store(offset / kCacheLineSize, std::memory_order_relaxed);
}

void IndexWriter::erase_entry(const Entry& entry) {
  if (const Entry*& hint_owner = get_hint_owner(entry.key_hash); hint_owner == &entry) hint_owner = nullptr;
  clear_slot(entry.slot_index);
  shrink_probe_distance(get_home(entry));
  --entry_count_;
}

uint64_t IndexWriter::get_probe_distance(uint64_t home) const {
  return slot_state::get_probe_distance(slots_[home].state.load(std::memory_order_relaxed));
}

void IndexWriter::set_probe_distance(uint64_t home, uint64_t distance) {
  if (distance == get_probe_distance(home)) return;
  std::atomic<uint64_t>& state = slots_[home].state;
  const uint64_t other_fields = state.load(std::memory_order_relaxed) & ~(kMaxProbeDistance << kProbeDistanceShift);
  state.store(other_fields | distance << kProbeDistanceShift, std::memory_order_release);
}

void IndexWriter::shrink_probe_distance(uint64_t home) {
  uint64_t last = home + get_probe_distance(home);
  while (last > home && (entries_[last] == nullptr || get_home(*entries_[last]) != home)) --last;
  set_probe_distance(home, last - home);
}

bool IndexWriter::place_entry(Entry& entry, std::string_view key, uint64_t max_distance) {
  const uint64_t home = get_home(entry);
  for (uint64_t distance = 0; distance <= max_distance; ++distance) {
    if (entries_[home + distance] != nullptr) continue;
    entry.slot_index = home + distance;
    entries_[entry.slot_index] = &entry;
    if (!entry.key_block) {
      std::atomic_thread_fence(std::memory_order_release);  // A reader that sees the new key sees the slot cleared.
      std::copy(key.begin(), key.end(), slots_[entry.slot_index].key.begin());
    }
    publish_entry(entry);
    set_probe_distance(home, std::max(distance, get_probe_distance(home)));
    return true;
  }
  return false;
}

void IndexWriter::clear_slot(uint64_t slot_index) {
  slots_[slot_index].state.store(get_next_empty_state(slots_[slot_index]));
  entries_[slot_index] = nullptr;
}

// A doubling, once started, continues with each insertion, because buckets that are not yet split have twice the load.
void IndexWriter::grow_index() {
  if (bucket_count_ == file_.get_max_bucket_count()) return;
  if (std::has_single_bit(bucket_count_)) {
    const uint64_t max_entry_count = get_max_entry_count(bucket_count_);
    if (entry_count_ >= max_entry_count - max_entry_count / 32) file_.commit_index(2 * bucket_count_);
    if (entry_count_ < max_entry_count) return;
  }
  for (int split_count = 0; split_count < kSplitsPerInsertion; ++split_count) {
    if (!split_bucket() || std::has_single_bit(bucket_count_)) return;
  }
}

// An entry that moves exists in both slots until the new bucket count is published.
bool IndexWriter::split_bucket() {
  constexpr uint64_t kPrefetchDistance = 32;
  const uint64_t old_home = bucket_count_ - std::bit_floor(bucket_count_);
  if (const Entry* later_entry = get_entry_at(old_home + kPrefetchDistance)) later_entry->prefetch_fields();
  const uint64_t candidate_count = get_probe_distance(old_home) + 1;
  uint64_t free_count = 0;
  for (uint64_t distance = 0; free_count < candidate_count; ++distance) {
    if (distance > kMaxProbeDistance) return false;
    if (entries_[bucket_count_ + distance] == nullptr) ++free_count;
  }

  const uint64_t new_home = bucket_count_++;
  std::array<uint32_t, kMaxProbeDistance + 1> vacated_slots;
  size_t vacated_count = 0;
  for (uint64_t distance = 0; distance < candidate_count; ++distance) {
    Entry* entry = entries_[old_home + distance];
    if (entry == nullptr) continue;
    const uint64_t home = get_home(*entry);
    if (home != old_home && home != new_home) continue;
    // An entry that keeps its home moves closer to it if it can.
    if (place_entry(*entry, get_key(*entry), home == new_home ? kMaxProbeDistance : distance)) {
      vacated_slots[vacated_count++] = old_home + distance;
    }
  }
  file_.get_header().bucket_count.store(bucket_count_, std::memory_order_release);
  for (const uint32_t slot_index : std::span(vacated_slots.data(), vacated_count)) clear_slot(slot_index);
  shrink_probe_distance(old_home);
  return true;
}

}  // namespace coblob::mirror
