#pragma once

#include <memory>

#include "base/key_hash.h"
#include "dataset_format/keys.h"

namespace coblob::client {

struct TableEntry {
  uint64_t key_hash = 0;
  std::string name;
  std::string key;  // Of the part that holds the value. Empty if the entry was deleted.
  dataset::PartId part;
  uint32_t size = 0;
};

// The entries of one generation of a dataset. A copy shares the TableEntry objects, so it costs only their index.
class EntryTable {
 public:
  // Returns null if the entry is absent.
  [[gnu::always_inline]] const TableEntry* find_entry(std::string_view name) const {
    const TableEntry* entry = slots_[find_slot(name)];
    return entry != nullptr && !entry->key.empty() ? entry : nullptr;
  }
  // In no particular order.
  std::vector<const TableEntry*> get_entries() const;
  std::vector<dataset::Entry> to_stored_entries() const;

  void add_entries(const dataset::DatasetKeys& keys, std::vector<dataset::Entry> entries);
  void apply_changes(const dataset::DatasetKeys& keys, const dataset::AttemptId& attempt,
                     const std::vector<dataset::Change>& changes);

 private:
  using Block = std::vector<TableEntry>;

  [[gnu::always_inline]] size_t find_slot(std::string_view name) const {
    const size_t mask = slots_.size() - 1;
    size_t index = hash_key(name) & mask;
    while (slots_[index] != nullptr && slots_[index]->name != name) index = (index + 1) & mask;
    return index;
  }
  void add_block(Block block);
  void insert_entry(const TableEntry& entry);

  std::vector<const TableEntry*> slots_{nullptr};  // Open addressing. The size is a power of two, and one is null.
  size_t used_slot_count_ = 0;
  std::vector<std::shared_ptr<const Block>> blocks_;
};

}  // namespace coblob::client
