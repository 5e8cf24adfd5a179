#include "client/datasets/entry_table.h"

#include <bit>
#include <utility>

namespace coblob::client {
namespace {

// A lookup compares names, so a collision is expensive.
constexpr size_t kMinSlotsPerEntry = 4;

TableEntry create_table_entry(const dataset::DatasetKeys& keys, dataset::Entry entry) {
  std::string key = entry.part.index == 0 ? "" : keys.get_part_key(entry.part);
  const uint64_t key_hash = hash_key(key);
  return {key_hash, std::move(entry.name), std::move(key), entry.part, entry.size};
}

}  // namespace

std::vector<const TableEntry*> EntryTable::get_entries() const {
  std::vector<const TableEntry*> entries;
  entries.reserve(used_slot_count_);
  for (const TableEntry* entry : slots_) {
    if (entry != nullptr && !entry->key.empty()) entries.push_back(entry);
  }
  return entries;
}

std::vector<dataset::Entry> EntryTable::to_stored_entries() const {
  std::vector<dataset::Entry> entries;
  entries.reserve(used_slot_count_);
  for (const TableEntry* entry : get_entries()) entries.push_back({entry->name, entry->part, entry->size});
  return entries;
}

void EntryTable::add_entries(const dataset::DatasetKeys& keys, std::vector<dataset::Entry> entries) {
  Block block;
  block.reserve(entries.size());
  for (dataset::Entry& entry : entries) block.push_back(create_table_entry(keys, std::move(entry)));
  add_block(std::move(block));
}

void EntryTable::apply_changes(const dataset::DatasetKeys& keys, const dataset::AttemptId& attempt,
                               const std::vector<dataset::Change>& changes) {
  Block block;
  block.reserve(changes.size());
  for (const dataset::Change& change : changes)
    block.push_back(create_table_entry(keys, {change.name, {attempt, change.part_index}, change.size}));
  add_block(std::move(block));
}

void EntryTable::add_block(Block block) {
  const size_t slot_count = std::bit_ceil(kMinSlotsPerEntry * (used_slot_count_ + block.size()));
  if (slot_count > slots_.size()) {
    const std::vector<const TableEntry*> entries = get_entries();
    slots_.assign(slot_count, nullptr);
    used_slot_count_ = 0;
    for (const TableEntry* entry : entries) insert_entry(*entry);
  }
  for (const TableEntry& entry : *blocks_.emplace_back(std::make_shared<const Block>(std::move(block))))
    insert_entry(entry);
}

void EntryTable::insert_entry(const TableEntry& entry) {
  if (std::exchange(slots_[find_slot(entry.name)], &entry) == nullptr) ++used_slot_count_;
}

}  // namespace coblob::client
