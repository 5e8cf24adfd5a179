#include "bench/checker.h"

#include <fmt/format.h>

namespace coblob::bench {

void Violations::operator+=(const Violations& other) {
  counts += other.counts;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaxExampleCount));
}

void Checker::add_write(const WriteRecord& record) {
  if (record.kind == WriteKind::kDeleteStart) undecided_deletes_.insert(record.blob);
  if (record.status == Status::kOutcomeUnknown) return;
  const bool is_delete = record.kind == WriteKind::kDelete;
  if (is_delete) undecided_deletes_.erase(record.blob);
  if (record.status == Status::kOk) {
    insert_entry(record.blob, {record.version, record.tag, is_delete}).acknowledgement_time = record.end;
  } else if (!is_delete) {
    failed_tags_.emplace(record.blob, record.tag);
  } else if (record.status == Status::kNotFound) {
    // The delete is the last access to the blob, so it serves as its read-back.
    add_observation({.blob = record.blob, .start = record.due, .is_absent = true, .is_read_back = true}, 0);
  }
}

void Checker::add_observation(const Observation& observation, uint32_t worker_index) {
  const VersionEntry observed{observation.version,      observation.tag, observation.is_absent,
                              observation.is_read_back, worker_index,    observation.start};
  if (observation.violation) {
    add_violation(*observation.violation, observation.blob, observed, "");
    return;
  }
  VersionEntry& entry = insert_entry(observation.blob, observed);
  entry.is_read_back = entry.is_read_back || observation.is_read_back;
  if (observation.start > entry.last_read_start) {
    entry.last_read_start = observation.start;
    entry.last_reader = worker_index;
  }
}

Checker::VersionEntry& Checker::insert_entry(BlobId blob, const VersionEntry& entry) {
  VersionEntries& entries = blobs_[blob];
  // Nearly every record is about one of the newest versions.
  auto position = entries.end();
  while (position != entries.begin() && std::prev(position)->version >= entry.version) --position;
  if (position == entries.end() || position->version != entry.version) return *entries.insert(position, entry);
  if (position->tag != entry.tag || position->is_absent != entry.is_absent) {
    const bool is_read = entry.last_read_start != kInfinitePast;
    add_violation(
        ViolationKind::kWrongValue, blob, is_read ? entry : *position,
        fmt::format("; another operation has tag {:#x} for that version", is_read ? position->tag : entry.tag));
  }
  return *position;
}

Violations Checker::finish_checks(const std::function<BlobTraits(BlobId)>& get_traits) {
  for (const auto& [blob, entries] : blobs_) {
    const BlobTraits traits = get_traits(blob);
    check_freshness(blob, entries);
    if (traits.has_all_delete_records && !undecided_deletes_.contains(blob)) check_absences(blob, entries);
    if (traits.has_unique_tags) check_tags(blob, entries);
  }
  return violations_;
}

// P2, and P1 and P5 for a read-back: no read of a version starts after the acknowledgement of a higher one.
void Checker::check_freshness(BlobId blob, const VersionEntries& entries) {
  VersionEntry first_acknowledged;
  for (size_t index = entries.size(); index-- > 0;) {
    const VersionEntry* entry = &entries[index];
    if (entry->last_read_start > first_acknowledged.acknowledgement_time) {
      add_violation(
          entry->is_read_back ? ViolationKind::kLost : ViolationKind::kStale, blob, *entry,
          fmt::format(", {} ns after the acknowledgement of version {:#x}",
                      entry->last_read_start - first_acknowledged.acknowledgement_time, first_acknowledged.version));
    }
    if (entry->acknowledgement_time < first_acknowledged.acknowledgement_time) first_acknowledged = *entry;
  }
}

// P1 and P5: only a delete makes a stored blob absent.
void Checker::check_absences(BlobId blob, const VersionEntries& entries) {
  const VersionEntry* last_write = nullptr;
  for (const VersionEntry& entry : entries) {
    if (entry.acknowledgement_time != kInfiniteFuture) last_write = &entry;
    if (entry.is_absent && last_write != nullptr && !last_write->is_absent) {
      add_violation(ViolationKind::kLost, blob, entry,
                    fmt::format("; no delete followed the acknowledged version {:#x}", last_write->version));
    }
  }
}

// P3: a write that failed never takes effect, and no write takes effect twice.
void Checker::check_tags(BlobId blob, const VersionEntries& entries) {
  absl::flat_hash_map<uint64_t, Version> versions_by_tag;
  for (const VersionEntry& entry : entries) {
    if (entry.is_absent) continue;
    if (failed_tags_.contains({blob, entry.tag})) add_violation(ViolationKind::kFailedWriteVisible, blob, entry, "");
    const auto [first, is_new] = versions_by_tag.emplace(entry.tag, entry.version);
    if (!is_new) {
      add_violation(ViolationKind::kDuplicateWrite, blob, entry,
                    fmt::format("; version {:#x} has the same tag", first->second));
    }
  }
}

void Checker::add_violation(ViolationKind kind, BlobId blob, const VersionEntry& entry, std::string_view detail) {
  if (++violations_.counts[kind] > Violations::kMaxExampleCount / kViolationKindNames.size()) return;
  const std::string read = entry.last_read_start == kInfinitePast
                               ? ""
                               : fmt::format(", read by worker {} at {} ns", entry.last_reader, entry.last_read_start);
  violations_.examples.push_back(fmt::format(
      "{}: key {}, version {:#x}, {}{}{}", kViolationKindNames[static_cast<size_t>(kind)], BlobKey(blob).get_text(),
      entry.version, entry.is_absent ? "no value" : fmt::format("tag {:#x}", entry.tag), read, detail));
}

}  // namespace coblob::bench
