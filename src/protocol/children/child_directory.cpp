#include "protocol/children/child_directory.h"

namespace coblob::protocol {
namespace {

// The directory takes at most one part in this many of NodeConfig::total_bytes.
constexpr uint64_t kChildDirectoryDivisor = 32;
constexpr uint64_t kChildEntryOverheadBytes = 192;

absl::string_view to_lookup_key(std::string_view key) { return {key.data(), key.size()}; }

}  // namespace

CacheEntry ChildDirectory::make_delegated_entry(const Entry& entry) {
  return {.version = entry.version,
          .expiry = entry.expiry ? (*entry.expiry)->first : kDistantFuture,
          .is_pushed = entry.is_pushed,
          .is_delegated = true};
}

ChildDirectory::Entry* ChildDirectory::find_held_entry(std::string_view key) {
  if (entries_.empty()) return nullptr;
  const auto position = entries_.find(to_lookup_key(key));
  return position != entries_.end() && drop_copies(position->second, 0) ? &position->second : nullptr;
}

ChildDirectory::Entry& ChildDirectory::insert_entry(std::string_view key) {
  auto& [stored_key, entry] = *entries_.try_emplace(std::string(key)).first;
  entry.key = stored_key;
  key_bytes_ += key.size();
  entries_by_age_.push_back(entry);
  // The mirror may evict its own entry before that is revalidated.
  Shard& shard = shards_[context_.get_shard(key)];
  (shard.has_marks ? shard.marked_entries : shard.unmarked_entries).push_back(entry);
  return entry;
}

void ChildDirectory::set_expiry(Entry& entry, Time expiry) {
  if (entry.expiry) expiries_.erase(*std::exchange(entry.expiry, std::nullopt));
  if (expiry != kDistantFuture) entry.expiry = expiries_.emplace(expiry, &entry);
}

bool ChildDirectory::drop_copies(Entry& entry, ChildSet children) {
  entry.holders &= streams_.get_readers();
  if (children &= entry.holders; children != 0) {
    context_.child_barrier.record_change(entry.key, children);
    streams_.queue_item(children, CopyDrop{std::string(entry.key)});
    entry.holders &= ~children;
  }
  if (entry.holders != 0) return true;
  set_expiry(entry, kDistantFuture);
  key_bytes_ -= entry.key.size();
  entries_.erase(entries_.find(to_lookup_key(entry.key)));
  return false;
}

bool ChildDirectory::update_copies(Entry& entry, const CacheEntry& copy, ChildSet push_targets) {
  set_expiry(entry, copy.expiry);
  const Version previous_version = std::exchange(entry.version, copy.version);
  if (previous_version == copy.version) return true;
  entry.holders |= push_targets;
  ChildSet congested_children = 0;
  visit_children(entry.holders, [&](ChildIndex child) {
    if (streams_.is_congested(child)) congested_children |= make_child_set(child);
  });
  if (!drop_copies(entry, congested_children)) return false;

  context_.child_barrier.record_change(entry.key, entry.holders);
  if (copy.keeps_value) {
    streams_.queue_item(
        entry.holders,
        CopyUpdate{.key = std::string(entry.key), .version = copy.version, .value_version = previous_version});
    return true;
  }
  ParentItem update =
      CopyUpdate{std::string(entry.key), copy.version, values_.share_value(copy.value), copy.is_settled};
  streams_.queue_item(entry.holders & ~push_targets, update);
  std::get<CopyUpdate>(update).is_push = true;
  streams_.queue_item(entry.holders & push_targets, update);
  context_.counters.child_refills += std::popcount(entry.holders);
  return true;
}

std::optional<CacheEntry> ChildDirectory::add_holder(ChildIndex child, const std::string& key, Version version,
                                                     uint64_t fetch_id) {
  std::optional<CacheEntry> copy = find_entry(key);
  if (!copy || copy->version != version) return std::nullopt;
  Entry* entry = find_held_entry(key);
  if (entry == nullptr) {
    entry = &insert_entry(key);
    entry->version = version;
    set_expiry(*entry, copy->expiry);
  }
  entry->holders |= make_child_set(child);
  entry->fetch_id = std::max(entry->fetch_id, fetch_id);
  entry->is_pushed = false;
  entry->age_hook.unlink();
  entries_by_age_.push_back(*entry);
  return copy;
}

void ChildDirectory::remove_holder(ChildIndex child, const std::string& key) {
  if (Entry* entry = find_held_entry(key)) drop_copies(*entry, make_child_set(child));
}

ChildSet ChildDirectory::get_holders(const std::string& key) const {
  const auto position = entries_.find(key);
  return position == entries_.end() ? 0 : position->second.holders & streams_.get_readers();
}

bool ChildDirectory::has_fetched_since(const std::string& key, uint64_t id) const {
  const auto position = entries_.find(key);
  return position != entries_.end() && position->second.fetch_id > id;
}

void ChildDirectory::evict_entries() {
  const uint64_t max_bytes = streams_.get_readers() == 0 ? 0 : context_.config.total_bytes / kChildDirectoryDivisor;
  for (size_t count = 0;
       count < kMaxEntriesPerEvent && key_bytes_ + entries_.size() * kChildEntryOverheadBytes > max_bytes; ++count)
    drop_copies(entries_by_age_.front(), streams_.get_readers());
}

std::optional<CacheEntry> ChildDirectory::find_entry(std::string_view key) {
  std::optional<CacheEntry> copy = mirror_.find_entry(key);
  if (copy && !copy->is_pushed) return copy;
  const Entry* entry = find_held_entry(key);
  if (entry == nullptr) return copy;
  if (!copy) return make_delegated_entry(*entry);
  copy->is_pushed = entry->is_pushed;
  return copy;
}

bool ChildDirectory::store_entry(std::string_view key, const CacheEntry& copy) {
  Entry* entry = find_held_entry(key);
  CacheEntry mirror_copy = copy;
  // The children may drop the copy that this one replaces before it is revalidated, which erases its mark.
  mirror_copy.starts_marked = entry != nullptr && shards_[context_.get_shard(key)].has_marks;
  const bool is_stored = !copy.is_delegated && mirror_.store_entry(key, mirror_copy);
  const ChildSet push_targets =
      push_.children != 0 && !copy.keeps_value && key == push_.key && copy.version == push_.version ? push_.children
                                                                                                    : 0;
  if (entry == nullptr && push_targets != 0) entry = &insert_entry(key);
  return (entry != nullptr && update_copies(*entry, copy, push_targets)) || is_stored;
}

void ChildDirectory::erase_entry(std::string_view key) {
  mirror_.erase_entry(key);
  if (Entry* entry = find_held_entry(key)) drop_copies(*entry, entry->holders);
}

Time ChildDirectory::get_earliest_expiry() const {
  return std::min(mirror_.get_earliest_expiry(), expiries_.empty() ? kDistantFuture : expiries_.begin()->first);
}

void ChildDirectory::erase_earliest_entry() {
  if (expiries_.empty() || mirror_.get_earliest_expiry() < expiries_.begin()->first)
    return mirror_.erase_earliest_entry();
  erase_entry(std::string(expiries_.begin()->second->key));
}

void ChildDirectory::mark_shard_entries(ShardId shard) {
  mirror_.mark_shard_entries(shard);
  auto& [marked_entries, unmarked_entries, has_marks] = shards_[shard];
  marked_entries.splice(marked_entries.end(), unmarked_entries);
  has_marks = true;
}

std::vector<KeyedEntry> ChildDirectory::take_marked_entries(ShardId shard, size_t limit) {
  auto& [marked_entries, unmarked_entries, has_marks] = shards_[shard];
  const auto unmark_entry = [&unmarked_entries = unmarked_entries](Entry& entry) {
    entry.shard_hook.unlink();
    unmarked_entries.push_back(entry);
  };
  std::vector<KeyedEntry> taken = mirror_.take_marked_entries(shard, limit);
  for (const KeyedEntry& copy : taken) {
    if (Entry* entry = find_held_entry(copy.key)) unmark_entry(*entry);
  }
  while (taken.size() < limit && !marked_entries.empty()) {
    Entry& entry = marked_entries.front();
    unmark_entry(entry);
    taken.push_back({std::string(entry.key), make_delegated_entry(entry)});
  }
  has_marks = taken.size() == limit;
  return taken;
}

bool ChildDirectory::should_refill(std::string_view key) {
  return find_held_entry(key) != nullptr || mirror_.should_refill(key);
}

void ChildDirectory::extend_all_leases(Time deadline) {
  mirror_.extend_all_leases(deadline);
  streams_.extend_all_leases(deadline);
}

void ChildDirectory::extend_shard_lease(ShardId shard, Time deadline) {
  mirror_.extend_shard_lease(shard, deadline);
  streams_.extend_shard_lease(shard, deadline);
}

void ChildDirectory::shorten_leases(Time max_deadline) {
  mirror_.shorten_leases(max_deadline);
  streams_.shorten_leases(max_deadline);
}

void ChildDirectory::cancel_leases() {
  mirror_.cancel_leases();
  streams_.shorten_leases(kDistantPast);
}

}  // namespace coblob::protocol
