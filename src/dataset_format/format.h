// The stored form of a dataset: one head, and immutable parts that hold its values, change lists and manifests.
//
// Each object is a 4-byte signature, kFormatVersion and then its fields in the encoding of base/codec.h. These structs
// are therefore a stored format: tests/protocol/dataset_format_test.cpp has their golden bytes.
//
// The *index* of a generation counts the commits of its head. Its *number* is what users see, and is never reused, so
// it exceeds the index after a GenerationGap. Only Pin::generation and CommitUpdate::if_generation are numbers.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/encoding_version.h"
#include "base/types.h"

namespace coblob::dataset {

inline constexpr uint8_t kFormatVersion = 1;
// That of a Head with a gap. All other objects keep kFormatVersion, which release 0.5.0 reads.
inline constexpr uint8_t kGapFormatVersion = 2;

inline constexpr size_t kMaxEntryNameSize = 1024;
// Keeps a head small enough to travel inside a log entry.
inline constexpr size_t kMaxHeadSize = size_t{64} << 10;
// The part of that which only a commit with CommitUpdate::clears_entries can use.
inline constexpr size_t kHeadReserveSize = size_t{2} << 10;
inline constexpr Duration kMinCollectionInterval = std::chrono::milliseconds(10);
inline constexpr Duration kMaxCollectionInterval = std::chrono::hours(24);

// One attempt to write a commit or a manifest. The head accepts it only for a limited range of epochs.
struct AttemptId {
  uint64_t epoch = 0;
  uint64_t random_id = 0;

  friend auto operator<=>(const AttemptId&, const AttemptId&) = default;
};

// Determines the key of a part, which is never reused.
struct PartId {
  AttemptId attempt;
  uint32_t index = 0;  // 0 is the change list or the manifest of the attempt. Values count from 1.

  friend auto operator<=>(const PartId&, const PartId&) = default;
};

struct Change {
  std::string name;
  uint32_t part_index = 0;  // 0 deletes the entry.
  uint32_t size = 0;
};

struct ChangeList {
  bool clears_entries = false;  // All earlier entries are deleted first.
  std::vector<Change> changes;
};

struct Commit {
  AttemptId attempt;
  std::optional<ChangeList> change_list;  // If unset, it is part 0 of the attempt.
};

// The generations from base_generation on: a manifest, and one commit for each later generation.
struct CommitLog {
  uint64_t base_generation = 0;
  std::optional<AttemptId> manifest;  // Unset for generation 0, which is empty.
  std::vector<Commit> commits;

  uint64_t get_last_generation() const { return base_generation + commits.size(); }
};

struct Settings {
  uint32_t retained_generation_count = 2;
  Duration collection_interval = std::chrono::seconds(10);
};

// A commit that has skipped the numbers which a deleted dataset or a lost history can have used.
struct GenerationGap {
  uint64_t index = 0;
  uint64_t number = 0;
};

struct Head {
  uint64_t dataset_id = 0;  // Random. Distinguishes a dataset from a deleted one with the same name.
  Settings settings;
  uint64_t epoch = 0;                   // Counts the garbage collections.
  uint64_t min_epoch = 0;               // No attempt of an earlier epoch is accepted any more.
  uint64_t epoch_start_generation = 0;  // The last generation at the start of this epoch, or before.
  uint64_t min_generation = 0;          // The parts of earlier generations may be deleted, unless a pin names them.
  CommitLog log;
  Since<kGapFormatVersion, std::vector<GenerationGap>> gaps;  // In ascending order.
};

uint64_t get_generation_number(const Head& head, uint64_t index);
uint64_t get_last_generation_number(const Head& head);
// Returns the index of that generation, unless head does not have it or no longer retains it.
std::optional<uint64_t> find_retained_index(const Head& head, uint64_t number);

struct Entry {
  std::string name;
  PartId part;
  uint32_t size = 0;
};

// All entries of the last generation of previous_log, which leads to the generations before it.
struct Manifest {
  CommitLog previous_log;
  std::vector<Entry> entries;
};

// All entries of a pinned generation.
struct Pin {
  uint64_t dataset_id = 0;
  uint64_t generation = 0;
  bool is_confirmed = false;  // The head retained the generation after this pin had been stored.
  std::vector<Entry> entries;
};

// Appends a generation.
struct CommitUpdate {
  Commit commit;
  std::optional<uint64_t> if_generation;
  std::optional<uint32_t> retained_generation_count;
  std::optional<Duration> collection_interval;
  bool clears_entries = false;  // As in its change list. It must fit a head that a lost part keeps from compaction.
};

// Replaces the commits up to generation by a manifest.
struct CompactionUpdate {
  AttemptId manifest;
  uint64_t previous_base_generation = 0;
  uint64_t generation = 0;
};

// Starts an epoch. An automatic collection retains the attempts and the generations of the previous one.
struct CollectionUpdate {
  bool is_forced = false;
  std::optional<uint64_t> min_leased_epoch;  // The attempts from this epoch on are retained too.
};

// An automatic collection that no delay makes premature: it has only what its sender read before it started the timer.
// It changes nothing if another collection has ended the epoch since. Owners of release 0.5.0 refuse it.
struct TimedCollectionUpdate {
  uint64_t epoch = 0;
  uint64_t last_generation = 0;  // Becomes Head::epoch_start_generation.
  std::optional<uint64_t> min_leased_epoch;
};

// The value of a write with WriteCondition::kDatasetUpdate.
struct HeadUpdate {
  uint64_t dataset_id = 0;
  std::variant<CommitUpdate, CompactionUpdate, CollectionUpdate, TimedCollectionUpdate> change;
};

// Object is Head, HeadUpdate, ChangeList, Manifest or Pin.
template <typename Object>
std::string encode_stored_object(const Object& object);
// Accepts untrusted input. Returns nullopt if it is malformed, inconsistent, or has another type or format version.
template <typename Object>
std::optional<Object> decode_stored_object(ByteSpan bytes);

}  // namespace coblob::dataset
