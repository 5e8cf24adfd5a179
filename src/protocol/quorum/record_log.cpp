#include "protocol/quorum/record_log.h"

#include <algorithm>

#include "base/key_hash.h"
#include "protocol/common/check.h"

namespace coblob::protocol {
namespace {

size_t count_change_bytes(const RecordEntry& entry) {
  size_t byte_count = 0;
  for (const auto& [key, previous_value, value] : entry.changes)
    byte_count += key.size() + previous_value.size() + value.size();
  return byte_count;
}

// True if entries follow start_index without a gap, and do not contradict effective.
bool is_valid_sequence(uint64_t start_index, const std::vector<RecordEntry>& entries, const RecordPosition& effective) {
  uint64_t index = start_index;
  for (const RecordEntry& entry : entries) {
    if (entry.position.index != ++index || entry.base.newest.index >= index ||
        entry.base.effective.index > entry.base.newest.index ||
        (index == effective.index && entry.position != effective)) {
      return false;
    }
  }
  return effective.index <= index;
}

}  // namespace

uint64_t hash_record(const std::string& key, const std::string& value) {
  if (value.empty() || !is_record_key(key)) return 0;
  return XXH3_64bits_withSeed(value.data(), value.size(), hash_key(key));
}

// A log that was copied from a peer starts at its effective position, so its first index is no bound.
uint64_t RecordLog::get_retention_index() const {
  const uint64_t effective_index = positions_.effective.index;
  const uint64_t expired_count = effective_index - std::min<uint64_t>(effective_index, retained_entry_count_);
  return std::max<uint64_t>(std::min(std::max(trimmed_index_, expired_count) + 1, recorded_effective_index_), 1);
}

const RecordEntry* RecordLog::find_entry(uint64_t index) const {
  return index >= get_first_index() && index <= positions_.newest.index ? &entries_[index - get_first_index()]
                                                                        : nullptr;
}

bool RecordLog::contains(const RecordPosition& position) const {
  const RecordEntry* entry = find_entry(position.index);
  return position.index == 0 || (entry != nullptr && entry->position == position);
}

bool RecordLog::contradicts(const RecordPosition& position) const {
  const RecordEntry* entry = find_entry(position.index);
  return entry != nullptr && entry->position != position;
}

const VoterSet& RecordLog::get_voters_after(uint64_t index) const {
  COBLOB_CHECK(index >= positions_.effective.index && index <= positions_.newest.index, "index ", index, " outside ",
               positions_.effective.index, " to ", positions_.newest.index);
  return std::prev(voter_sets_.upper_bound(index))->second;
}

NodeSet RecordLog::get_recent_voters() const {
  NodeSet voters;
  for (const auto& [index, voter_set] : voter_sets_) voters |= voter_set.get_nodes();
  return voters;
}

const VoterSet& RecordLog::get_deciding_voters(uint64_t index) const {
  const VoterSet& voters = get_voters_after(index - 1);
  const bool is_before_creation =
      !records_.contains(std::string(kClusterKey)) && voter_sets_.size() > 1 && &voters == &voter_sets_.begin()->second;
  return is_before_creation ? std::next(voter_sets_.begin())->second : voters;
}

const std::string& RecordLog::get_effective_value(const std::string& key) const {
  static const std::string kAbsentValue;
  const auto found = records_.find(key);
  return found == records_.end() ? kAbsentValue : found->second.value;
}

const std::string& RecordLog::get_newest_value(const std::string& key) const {
  const auto found = pending_records_.find(key);
  return found == pending_records_.end() ? get_effective_value(key) : found->second.value;
}

Record RecordLog::get_newest_record(const std::string& key) const {
  const std::string& value = get_newest_value(key);
  return value.empty() ? UnknownRecord() : decode_record({key, value});
}

DeletionRecord RecordLog::get_newest_deletion() const {
  const Record record = get_newest_record(std::string(kDeletionKey));
  const auto* deletion = std::get_if<DeletionRecord>(&record);
  return deletion != nullptr ? *deletion : DeletionRecord();
}

uint64_t RecordLog::get_deletion_index() const {
  for (const auto* records : {&pending_records_, &records_}) {
    if (const auto found = records->find(std::string(kDeletionKey)); found != records->end())
      return found->second.index;
  }
  return 0;
}

std::vector<MetadataItem> RecordLog::get_newest_records() const {
  std::map<std::string, StoredValue> records = pending_records_;
  records.insert(records_.begin(), records_.end());
  std::vector<MetadataItem> items;
  items.reserve(records.size());
  for (auto& [key, stored] : records) {
    if (!stored.value.empty()) items.push_back({key, std::move(stored.value), stored.index});
  }
  return items;
}

RecordChange RecordLog::make_change(MetadataItem item) const {
  std::string previous_value = get_newest_value(item.key);
  return {std::move(item.key), std::move(previous_value), std::move(item.value)};
}

RecordChange RecordLog::make_expulsion_change(NodeId node, bool is_expelled) const {
  const NodeRecord* record = find_node(node);
  COBLOB_CHECK(record != nullptr, "node ", node, " has no record");
  return make_expulsion_change(*record, is_expelled);
}

RecordChange RecordLog::make_expulsion_change(const NodeRecord& node, bool is_expelled) const {
  const Record previous_record = get_newest_record(get_expulsion_key(node.name));
  const auto* previous = std::get_if<ExpulsionRecord>(&previous_record);
  const uint64_t change_count = previous != nullptr ? previous->change_count + 1 : 1;
  return make_change(encode_record(ExpulsionRecord{node.name, node.id, is_expelled, change_count}));
}

RecordEntry RecordLog::make_entry(uint64_t id, EntryKind kind, NodeId proposer,
                                  std::vector<RecordChange> changes) const {
  return {{positions_.newest.index + 1, id}, kind, proposer, positions_, effective_digest_, std::move(changes)};
}

Adoption RecordLog::adopt_segment(const RecordSegment& segment) {
  const auto& [start, entries, effective] = segment;
  if (!is_valid_sequence(start.index, entries, effective)) return Adoption::kMalformed;
  // The entries connect to this log at start, or else at the oldest retained entry, which has taken effect.
  const bool is_start_trimmed = start.index != 0 && start.index < get_first_index();
  if (!is_start_trimmed && !contains(start)) return Adoption::kMissingStart;
  const auto first_new = std::ranges::find_if(entries, [this](const RecordEntry& entry) {
    return entry.position.index >= get_first_index() && !contains(entry.position);
  });
  if (first_new != entries.end() && first_new->position.index <= positions_.newest.index) {
    const uint64_t index = first_new->position.index;
    if (effective.index < index) return Adoption::kOtherBranch;
    if (index <= positions_.effective.index) return Adoption::kContradiction;
    entries_.resize(index - get_first_index());
    positions_.newest = entries_.empty() ? RecordPosition() : entries_.back().position;
    rebuild_pending_state();
  }
  for (auto entry = first_new; entry != entries.end(); ++entry) append_entry(*entry);
  apply_entries(std::max(contains(effective) ? effective.index : 0, recorded_effective_index_));
  notify_listeners();
  return Adoption::kAdopted;
}

Adoption RecordLog::adopt_image(RecordLogImage image) {
  const uint64_t first_index = image.entries.empty() ? 1 : image.entries.front().position.index;
  if (first_index == 0 || first_index > std::max<uint64_t>(image.effective.index, 1) ||
      !is_valid_sequence(first_index - 1, image.entries, image.effective)) {
    return Adoption::kMalformed;
  }
  // Branches that part at the first entry can start from different records of a release before 0.5.0.
  const bool replaces_first_entry = positions_.effective.index == 0 && image.effective.index != 0;
  if (first_index == 1 && !entries_.empty() && !replaces_first_entry)
    return adopt_segment({{}, std::move(image.entries), image.effective});
  if (const RecordPosition first = entries_.empty() ? RecordPosition() : image.entries.front().position;
      !entries_.empty() && (contains(first) || first_index < get_first_index())) {
    image.entries.erase(image.entries.begin());
    return adopt_segment({first, std::move(image.entries), image.effective});
  }
  // The first entry of image has taken effect, so this log is behind it or on a branch that never will.
  if (first_index <= positions_.effective.index) return Adoption::kContradiction;
  if (const auto cluster = std::ranges::find(image.records, kClusterKey, &MetadataItem::key);
      positions_.effective.index != 0 &&
      (cluster == image.records.end() || get_record_mark(*cluster).value_hash != get_cluster_id())) {
    return Adoption::kContradiction;
  }
  replace_contents(std::move(image));
  notify_listeners();
  return Adoption::kAdopted;
}

void RecordLog::replace_contents(RecordLogImage image) {
  const std::map<std::string, StoredValue> previous_records = std::exchange(records_, {});
  effective_digest_ = 0;
  passed_voters_.reset();
  for (MetadataItem& item : image.records) {
    const auto previous = previous_records.find(item.key);
    if (previous == previous_records.end() || previous->second.value != item.value) changed_keys_.push_back(item.key);
    effective_digest_ ^= hash_record(item.key, item.value);
    records_[item.key] = {std::move(item.value), std::min(item.revision, image.effective.index)};
  }
  for (const auto& [key, stored] : previous_records) {
    if (!records_.contains(key)) changed_keys_.push_back(key);
  }
  positions_ = {image.effective, image.get_newest_position()};
  entries_.assign(std::make_move_iterator(image.entries.begin()), std::make_move_iterator(image.entries.end()));
  effective_entry_bytes_ = 0;
  for (uint64_t index = get_first_index(); index <= positions_.effective.index; ++index)
    effective_entry_bytes_ += count_change_bytes(*find_entry(index));
  rebuild_pending_state();
  apply_entries(recorded_effective_index_);
}

bool RecordLog::mark_effective(const RecordPosition& position) {
  if (!contains(position)) return false;
  apply_entries(position.index);
  notify_listeners();
  return true;
}

std::optional<RecordSegment> RecordLog::make_segment(uint64_t start_index, size_t max_bytes) const {
  const RecordEntry* start = find_entry(start_index);
  if (start == nullptr && (start_index != 0 || get_first_index() != 1)) return std::nullopt;
  RecordSegment segment{.start = start != nullptr ? start->position : RecordPosition()};
  RecordPosition last = segment.start;
  for (size_t byte_count = 0; last != positions_.newest && byte_count < max_bytes;) {
    const RecordEntry& entry = segment.entries.emplace_back(*find_entry(last.index + 1));
    byte_count += sizeof entry + count_change_bytes(entry);
    last = entry.position;
  }
  segment.effective = last.index < positions_.effective.index ? last : positions_.effective;
  return segment;
}

RecordLogImage RecordLog::make_image(uint64_t first_index) const {
  RecordLogImage image{positions_.effective};
  for (const auto& [key, stored] : records_) image.records.push_back({key, stored.value, stored.index});
  first_index = std::max(std::min(first_index, positions_.effective.index), get_first_index());
  image.entries.assign(entries_.begin() + static_cast<ptrdiff_t>(first_index - get_first_index()), entries_.end());
  return image;
}

std::vector<MetadataItem> RecordLog::take_changed_records() {
  std::vector<std::string> keys = std::exchange(changed_keys_, {});
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::vector<MetadataItem> items;
  for (const std::string& key : keys) {
    const auto found = records_.find(key);
    items.push_back(found != records_.end() ? MetadataItem{key, found->second.value, found->second.index}
                                            : MetadataItem{key});
  }
  return items;
}

void RecordLog::append_entry(RecordEntry entry) {
  positions_.newest = entry.position;
  track_entry(entries_.emplace_back(std::move(entry)));
}

void RecordLog::track_entry(const RecordEntry& entry) {
  const uint64_t index = entry.position.index;
  if (contains(entry.base.effective))
    recorded_effective_index_ = std::max(recorded_effective_index_, entry.base.effective.index);
  if (index <= positions_.effective.index) {
    // The records before an effective entry are unknown, so its kind decides.
    if (entry.kind != EntryKind::kEmpty && entry.kind != EntryKind::kShardChange) last_voter_change_index_ = index;
    return;
  }
  bool has_changed_voters = false;
  for (const RecordChange& change : entry.changes) {
    pending_records_[change.key] = {change.value, index};
    has_changed_voters = tracker_.apply_record(change.key, change.value) || has_changed_voters;
  }
  if (has_changed_voters) voter_sets_[index] = tracker_.get_voters();
  // A node that is cut off, or has already been expelled, learns of the effect of these two only from etcd.
  if (has_changed_voters || entry.kind == EntryKind::kRepair || entry.kind == EntryKind::kDeclaration)
    last_voter_change_index_ = index;
}

void RecordLog::apply_entries(uint64_t last_index) {
  if (last_index <= positions_.effective.index) return;
  for (uint64_t index = positions_.effective.index + 1; index <= last_index; ++index) {
    const RecordEntry& entry = *find_entry(index);
    for (const RecordChange& change : entry.changes) set_effective_value(change.key, change.value, index);
    effective_entry_bytes_ += count_change_bytes(entry);
    positions_.effective = entry.position;
  }
  const auto first_pending_set = voter_sets_.upper_bound(last_index);
  for (auto set = voter_sets_.begin(); passed_voters_ && set != first_pending_set; ++set)
    *passed_voters_ |= set->second.get_nodes();
  voter_sets_.erase(voter_sets_.begin(), std::prev(first_pending_set));
  trim_entries();
}

void RecordLog::set_effective_value(const std::string& key, const std::string& value, uint64_t index) {
  StoredValue& stored = records_[key];
  const std::optional<NodeRecord> previous_node = decode_node_record({key, stored.value});
  if (const std::optional<NodeRecord> node = decode_node_record({key, value});
      previous_node && (value.empty() || (node && previous_node->id != node->id))) {
    tracker_.forget_node(previous_node->id);
  }
  effective_digest_ ^= hash_record(key, stored.value) ^ hash_record(key, value);
  stored = {value, index};
  if (value.empty()) records_.erase(key);
  changed_keys_.push_back(key);
  if (const auto pending = pending_records_.find(key);
      pending != pending_records_.end() && pending->second.index == index) {
    pending_records_.erase(pending);
  }
}

// A copy of the log in etcd tells only the recorded effective position, so it needs the entries from that one on.
void RecordLog::trim_entries() {
  while (get_first_index() < std::min(recorded_effective_index_, positions_.effective.index) &&
         (positions_.effective.index - get_first_index() >= retained_entry_count_ ||
          effective_entry_bytes_ > kMaxRetainedEntryBytes)) {
    effective_entry_bytes_ -= count_change_bytes(entries_.front());
    trimmed_index_ = get_first_index();
    entries_.pop_front();
  }
}

void RecordLog::rebuild_pending_state() {
  pending_records_.clear();
  tracker_ = {};
  for (const auto& [key, stored] : records_) tracker_.apply_record(key, stored.value);
  voter_sets_ = {{positions_.effective.index, tracker_.get_voters()}};
  recorded_effective_index_ = last_voter_change_index_ = 0;
  for (const RecordEntry& entry : entries_) track_entry(entry);
}

void RecordLog::notify_listeners() {
  if (std::exchange(notified_positions_, positions_) == positions_) return;
  for (const std::function<void()>& listener : listeners_) listener();
  passed_voters_ = NodeSet();
}

}  // namespace coblob::protocol
