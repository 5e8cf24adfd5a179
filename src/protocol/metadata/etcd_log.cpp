#include "protocol/metadata/etcd_log.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "protocol/format/node_allocation.h"
#include "protocol/quorum/record_log.h"

namespace coblob::protocol {
namespace {

using Operation = MetadataOperation;
using Relation = MetadataComparison::Relation;
using Target = MetadataComparison::Target;

constexpr const char* kCopyPrefix = "copies/";
constexpr const char* kRecordPrefix = "metadata/";
constexpr const char* kEntryPrefix = "log/";
constexpr const char* kHeadKey = "log_head";
// Each swap of release 0.4.0 requires this key, so its deletion fences a daemon that was paused during the upgrade.
constexpr const char* kHistoryKey = "history";
// The number of ranges that decode_log_state reads.
constexpr size_t kStateRangeCount = 3;
// A read that is not exhaustive includes the proposers that were up to this many entries behind that of the anchor.
constexpr uint64_t kBaseIndexMargin = 64;

std::string format_number(uint64_t number) { return absl::StrCat(absl::Hex(number, absl::kZeroPad16)); }

std::string get_copy_prefix(const EtcdLogLocation& location) {
  return location.copy_id == 0 ? "" : absl::StrCat(kCopyPrefix, format_number(location.copy_id), "/");
}

std::string get_head_key(const EtcdLogLocation& location) { return get_copy_prefix(location) + kHeadKey; }

KeyRange get_entry_range(const EtcdLogLocation& location) {
  return get_prefix_range(get_copy_prefix(location) + kEntryPrefix);
}

KeyRange get_record_range(const EtcdLogLocation& location) {
  return get_prefix_range(get_etcd_record_key(location, ""));
}

std::string get_entry_key(const EtcdLogLocation& location, uint64_t base_index, uint64_t id) {
  return absl::StrCat(get_copy_prefix(location), kEntryPrefix, format_number(base_index), "/", format_number(id));
}

std::string get_anchor_key(const EtcdLogAnchor& anchor) {
  return get_entry_key(anchor.location, anchor.base_index, anchor.position.id);
}

Operation make_put(std::string key, std::string value) {
  return {Operation::Type::kPut, {std::move(key)}, std::move(value)};
}

// An empty value deletes the record.
Operation make_record_write(const EtcdLogLocation& location, const std::string& key, std::string value) {
  const Operation::Type type = value.empty() ? Operation::Type::kDelete : Operation::Type::kPut;
  return {type, {get_etcd_record_key(location, key)}, std::move(value)};
}

Operation make_entry_put(const EtcdLogLocation& location, const RecordEntry& entry) {
  return make_put(get_entry_key(location, entry.base.newest.index, entry.position.id), encode_entry(entry));
}

// An empty value requires that key is absent.
MetadataComparison require_value(std::string key, std::string value) {
  if (value.empty()) return {.range = {std::move(key)}};
  return {.range = {std::move(key)}, .target = Target::kValue, .value = std::move(value)};
}

MetadataComparison require_location(const EtcdLogLocation& location) {
  return require_value(kLogLocationKey, location.copy_id == 0 ? "" : encode_object(location));
}

// Returns a transaction with no comparison that reads the state of the log, and then runs operations.
MetadataTransaction make_state_read(const EtcdLogAnchor& anchor, const std::vector<Operation>& operations = {}) {
  MetadataTransaction transaction{.on_success = {{Operation::Type::kRead, {kLogLocationKey}},
                                                 {Operation::Type::kRead, {get_head_key(anchor.location)}},
                                                 {Operation::Type::kReadKeys, {get_anchor_key(anchor)}}}};
  transaction.on_success.insert(transaction.on_success.end(), operations.begin(), operations.end());
  return transaction;
}

// Like make_state_read, but operations run only under the conditions of EtcdLogState::contains.
MetadataTransaction make_guarded_transaction(const EtcdLogAnchor& anchor, const std::vector<Operation>& operations) {
  const auto& [location, position, base_index] = anchor;
  MetadataTransaction transaction = make_state_read(anchor, operations);
  transaction.on_failure = make_state_read(anchor).on_success;
  transaction.comparisons = {require_location(location)};
  if (position.index == 0) return transaction;
  transaction.comparisons.push_back({.range = {get_anchor_key(anchor)}, .relation = Relation::kGreater});
  // Keys that were copied one by one have lost their order, and the head its version.
  if (position.index > location.index_offset) {
    transaction.comparisons.push_back(
        {{get_head_key(location)}, Target::kVersion, Relation::kGreater, position.index - location.index_offset - 1});
  }
  return transaction;
}

// Returns the entries of keys in the order of the log, or else the first key that is malformed.
std::variant<std::vector<RecordEntry>, std::string> decode_entries(const std::vector<KeyState>& keys) {
  std::vector<std::pair<Revision, RecordEntry>> stored_entries;
  for (const KeyState& state : keys) {
    std::optional<RecordEntry> entry = decode_entry(state.value);
    if (!entry || !state.key.ends_with(get_entry_key({}, entry->base.newest.index, entry->position.id)))
      return state.key;
    stored_entries.emplace_back(state.revision, std::move(*entry));
  }
  // Only the entries of a copy share a revision, and only they are stored with their index.
  std::ranges::sort(stored_entries, {},
                    [](const auto& stored) { return std::pair(stored.first, stored.second.position.index); });
  std::vector<RecordEntry> entries;
  entries.reserve(stored_entries.size());
  for (auto& [revision, entry] : stored_entries) entries.push_back(std::move(entry));
  return entries;
}

// Numbers entries so that they end with head. Returns false if that contradicts a position which one of them names.
bool assign_indexes(std::vector<RecordEntry>& entries, const RecordPosition& head) {
  if (entries.empty()) return head.index == 0;
  if (entries.size() > head.index || entries.back().position.id != head.id) return false;
  const uint64_t first_index = head.index - entries.size() + 1;
  for (uint64_t index = first_index; RecordEntry & entry : entries) {
    const uint64_t stored_index = std::exchange(entry.position.index, index);
    if (stored_index != 0 && stored_index != index) return false;
    for (const RecordPosition& earlier : {entry.base.effective, entry.base.newest}) {
      if (earlier.index >= index) return false;
      if (earlier.index >= first_index && entries[earlier.index - first_index].position != earlier) return false;
    }
    ++index;
  }
  return true;
}

// result is that of make_image_read. Omits the keys that this release does not use.
std::map<std::string, MetadataItem> decode_records(const EtcdLogAnchor& anchor, const TransactionResult& result,
                                                   uint64_t entry_index) {
  std::map<std::string, MetadataItem> records;
  const size_t prefix_size = get_etcd_record_key(anchor.location, "").size();
  for (const KeyState& state : result.ranges.at(kStateRangeCount + 1).keys) {
    if (const std::string key = state.key.substr(prefix_size); is_record_key(key))
      records[key] = {key, state.value, entry_index};
  }
  return records;
}

// records are those after the last entry. The entries also restore the ones that were damaged in etcd.
void rewind_records(std::map<std::string, MetadataItem>& records, const RecordLogImage& image) {
  for (const RecordEntry& entry : image.entries) {
    if (entry.position.index > image.effective.index) break;
    for (const RecordChange& change : entry.changes) {
      records[change.key] = {change.key, change.value, entry.position.index};
      if (change.value.empty()) records.erase(change.key);
    }
  }
  for (auto entry = image.entries.rbegin(); entry != image.entries.rend(); ++entry) {
    if (entry->position.index <= image.effective.index) break;
    for (const RecordChange& change : entry->changes) {
      MetadataItem& item =
          records.try_emplace(change.key, MetadataItem{change.key, "", image.effective.index}).first->second;
      item.value = change.previous_value;
      if (item.value.empty()) records.erase(change.key);
    }
  }
}

// Returns the operations that delete every copy of the log except that of location.
std::vector<Operation> make_other_copy_deletions(const EtcdLogLocation& location) {
  const KeyRange copies = get_prefix_range(kCopyPrefix);
  const KeyRange own_copy = get_prefix_range(get_copy_prefix(location));
  const KeyRange first_records = get_record_range({});
  const std::string cluster_key = get_etcd_record_key({}, std::string(kClusterKey));
  return {{Operation::Type::kDelete, {copies.key, own_copy.key}},
          {Operation::Type::kDelete, {own_copy.end, copies.end}},
          {Operation::Type::kDelete, get_entry_range({})},
          {Operation::Type::kDelete, {get_head_key({})}},
          {Operation::Type::kDelete, {kHistoryKey}},
          {Operation::Type::kDelete, {first_records.key, cluster_key}},
          {Operation::Type::kDelete, {cluster_key + '\0', first_records.end}},
          // A daemon of a release before 0.5.0 cannot read this, and so creates no cluster of its own.
          make_put(cluster_key, "\xff")};
}

}  // namespace

bool EtcdLogState::contains(const EtcdLogAnchor& anchor) const {
  return location == anchor.location &&
         (anchor.position.index == 0 || (anchor_revision != 0 && head.index >= anchor.position.index));
}

std::string get_etcd_record_key(const EtcdLogLocation& location, const std::string& key) {
  return absl::StrCat(get_copy_prefix(location), kRecordPrefix, key);
}

bool is_etcd_entry_key(const std::string& key) {
  const size_t offset = key.starts_with(kCopyPrefix) ? std::min(get_copy_prefix({1}).size(), key.size()) : 0;
  return std::string_view(key).substr(offset).starts_with(kEntryPrefix);
}

EtcdLogAnchor make_anchor(const EtcdLogLocation& location, const RecordEntry* newest_entry) {
  if (newest_entry == nullptr) return {location};
  return {location, newest_entry->position, newest_entry->base.newest.index};
}

EtcdLogState decode_log_state(const EtcdLogAnchor& anchor, const TransactionResult& result) {
  if (result.ranges.size() < kStateRangeCount) return {};
  EtcdLogState state{EtcdLogLocation()};
  if (const std::vector<KeyState>& keys = result.ranges[0].keys; !keys.empty())
    state.location = decode_object<EtcdLogLocation>(as_byte_span(keys.front().value));
  if (const std::vector<KeyState>& keys = result.ranges[1].keys; !keys.empty()) {
    state.head = {anchor.location.index_offset + keys.front().version,
                  decode_object<uint64_t>(as_byte_span(keys.front().value)).value_or(0)};
  }
  if (const std::vector<KeyState>& keys = result.ranges[2].keys; !keys.empty())
    state.anchor_revision = keys.front().revision;
  return state;
}

MetadataTransaction make_append_transaction(const EtcdLogAnchor& anchor, RecordEntry entry, bool is_exclusive) {
  const EtcdLogLocation& location = anchor.location;
  entry.position.index = 0;
  MetadataTransaction transaction = make_guarded_transaction(
      anchor, {make_entry_put(location, entry), make_put(get_head_key(location), encode_object(entry.position.id))});
  if (anchor.position.index == 0) transaction.on_success.push_back({Operation::Type::kDelete, {kHistoryKey}});
  // Every log contains the position before the first entry.
  is_exclusive = is_exclusive || anchor.position.index == 0;
  if (is_exclusive) {
    transaction.comparisons.push_back(
        require_value(get_head_key(location), anchor.position.index == 0 ? "" : encode_object(anchor.position.id)));
  }
  for (RecordChange& change : entry.changes) {
    if (!is_exclusive)
      transaction.comparisons.push_back(
          require_value(get_etcd_record_key(location, change.key), std::move(change.previous_value)));
    if (const std::optional<std::string> name = change.value.empty() ? parse_node_key(change.key) : std::nullopt)
      std::ranges::move(make_allocation_deletions(*name), std::back_inserter(transaction.on_success));
    transaction.on_success.push_back(make_record_write(location, change.key, std::move(change.value)));
  }
  return transaction;
}

std::vector<MetadataComparison> make_record_comparisons(const EtcdLogLocation& location, const std::string& key,
                                                        std::string value) {
  return {require_location(location), require_value(get_etcd_record_key(location, key), std::move(value))};
}

MetadataComparison make_unchanged_records_comparison(const EtcdLogLocation& location, Revision revision) {
  return {get_record_range(location), Target::kRevision, Relation::kLess, revision + 1};
}

MetadataTransaction make_poll_transaction(const EtcdLogAnchor& anchor) {
  return make_state_read(anchor, {{Operation::Type::kCount, get_entry_range(anchor.location)}});
}

uint64_t decode_entry_count(const TransactionResult& result) { return result.ranges.at(kStateRangeCount).key_count; }

MetadataTransaction make_segment_read(const EtcdLogAnchor& anchor, Revision anchor_revision, bool is_exhaustive) {
  KeyRange range = get_entry_range(anchor.location);
  if (!is_exhaustive && anchor.base_index > kBaseIndexMargin)
    range.key = get_entry_key(anchor.location, anchor.base_index - kBaseIndexMargin, 0);
  return make_state_read(anchor, {{.range = std::move(range), .min_revision = anchor_revision}});
}

std::optional<RecordSegment> decode_segment(const EtcdLogAnchor& anchor, const TransactionResult& result) {
  const EtcdLogState state = decode_log_state(anchor, result);
  if (!state.contains(anchor)) return std::nullopt;
  auto decoded = decode_entries(result.ranges.at(kStateRangeCount).keys);
  auto* entries = std::get_if<std::vector<RecordEntry>>(&decoded);
  if (entries == nullptr) return std::nullopt;
  const auto is_anchor = [&](const RecordEntry& entry) { return entry.position.id == anchor.position.id; };
  entries->erase(entries->begin(), std::ranges::find_if(*entries, is_anchor));
  if (entries->size() != state.head.index - anchor.position.index + 1 || !assign_indexes(*entries, state.head))
    return std::nullopt;
  entries->erase(entries->begin());
  return RecordSegment{anchor.position, std::move(*entries)};
}

MetadataTransaction make_image_read(const EtcdLogAnchor& anchor) {
  return make_state_read(anchor,
                         {{.range = get_entry_range(anchor.location)}, {.range = get_record_range(anchor.location)}});
}

std::variant<RecordLogImage, std::string> decode_image(const EtcdLogAnchor& anchor, const TransactionResult& result) {
  auto decoded = decode_entries(result.ranges.at(kStateRangeCount).keys);
  if (const auto* key = std::get_if<std::string>(&decoded))
    return absl::StrCat("entry '", absl::CHexEscape(*key), "' is malformed, or has the format of a later release");
  RecordLogImage image{.entries = std::get<std::vector<RecordEntry>>(std::move(decoded))};
  if (!assign_indexes(image.entries, decode_log_state(anchor, result).head))
    return "entries are missing, or have lost their order because the keys were copied one by one";

  const uint64_t first_index = image.entries.empty() ? 1 : image.entries.front().position.index;
  const auto witness =
      std::ranges::max_element(image.entries, {}, [](const RecordEntry& entry) { return entry.base.effective.index; });
  if (witness != image.entries.end()) image.effective = witness->base.effective;
  if (first_index > std::max<uint64_t>(image.effective.index, 1))
    return absl::StrCat("the entries before index ", first_index, " are missing");

  std::map<std::string, MetadataItem> records = decode_records(anchor, result, first_index - 1);
  rewind_records(records, image);
  uint64_t digest = 0;
  for (auto& [key, item] : records) {
    digest ^= hash_record(key, item.value);
    image.records.push_back(std::move(item));
  }
  if (witness == image.entries.end() || digest == witness->effective_digest) return image;
  for (const MetadataItem& item : image.records) {
    const Record record = decode_record(item);
    if (const auto* unreadable = std::get_if<UnreadableRecord>(&record)) return unreadable->cause;
  }
  return "a record was changed, added or deleted without an entry";
}

std::string find_image_value(const EtcdLogAnchor& anchor, const TransactionResult& result, const std::string& key) {
  const std::vector<KeyState>& keys = result.ranges.at(kStateRangeCount + 1).keys;
  const auto found = std::ranges::find(keys, get_etcd_record_key(anchor.location, key), &KeyState::key);
  return found != keys.end() ? found->value : "";
}

std::vector<RecordChange> find_damaged_records(const EtcdLogAnchor& anchor, const TransactionResult& result,
                                               const std::vector<MetadataItem>& expected_records) {
  std::map<std::string, MetadataItem> records = decode_records(anchor, result, 0);
  std::vector<RecordChange> changes;
  for (const MetadataItem& expected : expected_records) {
    const auto stored = records.extract(expected.key);
    if (is_record_key(expected.key) && (!stored || stored.mapped().value != expected.value))
      changes.push_back({.key = expected.key, .value = expected.value});
  }
  for (const auto& [key, item] : records) changes.push_back({key});
  changes.resize(std::min(changes.size(), kMaxChangesPerEntry));
  return changes;
}

MetadataTransaction make_restoring_transaction(const EtcdLogAnchor& anchor, const std::vector<RecordChange>& changes) {
  std::vector<Operation> operations;
  operations.reserve(changes.size());
  for (const RecordChange& change : changes)
    operations.push_back(make_record_write(anchor.location, change.key, change.value));
  MetadataTransaction transaction = make_guarded_transaction(anchor, operations);
  transaction.comparisons.push_back(require_value(get_head_key(anchor.location), encode_object(anchor.position.id)));
  return transaction;
}

MetadataTransaction make_entry_key_read(const EtcdLogAnchor& anchor) {
  return make_state_read(anchor, {{Operation::Type::kReadKeys, get_entry_range(anchor.location)}});
}

std::vector<MetadataTransaction> make_trim_transactions(const EtcdLogAnchor& anchor, const TransactionResult& result,
                                                        uint64_t first_kept_index) {
  const EtcdLogState state = decode_log_state(anchor, result);
  std::vector<KeyState> keys = result.ranges.at(kStateRangeCount).keys;
  if (!state.contains(anchor) || first_kept_index > anchor.position.index) return {};
  const uint64_t kept_count = state.head.index - first_kept_index + 1;
  std::ranges::sort(keys, {}, &KeyState::revision);
  std::vector<MetadataTransaction> transactions;
  size_t start = 0;
  // The order within one revision is unknown here, so its keys are deleted together.
  for (size_t end = 0, index = 1; index + kept_count <= keys.size(); ++index) {
    if (keys[index].revision != keys[index - 1].revision) end = index;
    if (end == start || (index - start < kMaxChangesPerEntry && index + kept_count < keys.size())) continue;
    std::vector<Operation> deletions;
    for (size_t key_index = start; key_index < end; ++key_index)
      deletions.push_back({Operation::Type::kDelete, {keys[key_index].key}});
    transactions.push_back(make_guarded_transaction(anchor, deletions));
    // A restore between two of the transactions must not leave a gap.
    if (start != 0) transactions.back().comparisons.push_back(require_value(keys[start - 1].key, ""));
    start = end;
  }
  return transactions;
}

std::vector<MetadataTransaction> make_copy_transactions(const RecordLogImage& image, uint64_t copy_id,
                                                        Revision location_revision,
                                                        const std::vector<MetadataOperation>& switch_operations) {
  const RecordPosition head = image.get_newest_position();
  const EtcdLogLocation location{copy_id, head.index - 1};
  std::map<std::string, std::string> records;
  for (const MetadataItem& item : image.records) records[item.key] = item.value;
  std::vector<Operation> puts;
  for (const RecordEntry& entry : image.entries) {
    puts.push_back(make_entry_put(location, entry));
    if (entry.position.index <= image.effective.index) continue;
    for (const RecordChange& change : entry.changes) records[change.key] = change.value;
  }
  std::erase_if(records, [](const auto& record) { return record.second.empty(); });
  for (auto& [key, value] : records) puts.push_back(make_put(get_etcd_record_key(location, key), std::move(value)));

  std::vector<MetadataTransaction> transactions;
  // Each transaction deletes the marker of the previous one, so that etcd applies none twice or out of order.
  const auto get_marker_key = [&](size_t number) { return absl::StrCat(get_copy_prefix(location), "step/", number); };
  const auto add_transaction = [&]() -> MetadataTransaction& {
    const size_t number = transactions.size();
    MetadataTransaction& transaction = transactions.emplace_back();
    transaction.comparisons = {{.range = {kLogLocationKey}, .number = location_revision}};
    if (number == 0) {
      transaction.comparisons.push_back({.range = get_prefix_range(get_copy_prefix(location))});
    } else {
      transaction.comparisons.push_back({.range = {get_marker_key(number)}, .relation = Relation::kGreater});
      transaction.on_success.push_back({Operation::Type::kDelete, {get_marker_key(number)}});
    }
    transaction.on_success.push_back(make_put(get_marker_key(number + 1), ""));
    transaction.on_failure = {{Operation::Type::kCount, {get_marker_key(number + 1)}}};
    return transaction;
  };
  size_t byte_count = 0;
  for (Operation& put : puts) {
    byte_count += put.value.size();
    if (transactions.empty() || transactions.back().on_success.size() >= kMaxChangesPerEntry ||
        byte_count > kMaxTransactionBytes) {
      add_transaction();
      byte_count = put.value.size();
    }
    transactions.back().on_success.push_back(std::move(put));
  }
  std::vector<Operation>& operations = add_transaction().on_success;
  operations.push_back(make_put(get_head_key(location), encode_object(head.id)));
  operations.push_back(make_put(kLogLocationKey, encode_object(location)));
  std::ranges::copy(make_other_copy_deletions(location), std::back_inserter(operations));
  std::ranges::copy(switch_operations, std::back_inserter(operations));
  return transactions;
}

bool is_copy_step_applied(const TransactionResult& result) {
  return result.has_succeeded || result.ranges.at(0).key_count != 0;
}

}  // namespace coblob::protocol
