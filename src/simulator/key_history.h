#pragma once

#include <map>

#include "base/operations.h"
#include "protocol/replication/salvaged_versions.h"
#include "simulator/context.h"

namespace coblob::simulator {

struct ClientWrite {
  KeyIndex key = 0;
  std::optional<uint32_t> value_size = 16;  // nullopt deletes the key.
  WriteCondition condition = WriteCondition::kNone;
  Version expected_version = 0;
  Duration time_to_live{};
  Duration timeout = kDefaultTimeout;
  uint64_t counter = 0;  // The number that the value of a counter key stands for.
  bool is_durable = false;
  std::optional<bool> is_evictable;
  // Changes only the time to live. It needs kIfVersion, for a version that Checker::can_change_time_to_live permits.
  bool keeps_value = false;
};

// The lowest versions that a read may return.
struct VersionFloor {
  Version value = 0;
  Version absence = 0;  // The version of an absence is a log position, so two absences need not be ordered.

  // True if the newest state behind this floor is the value with version `value`.
  bool is_present() const { return absence > value; }
  bool admits_state(Version version, bool has_value) const { return version >= (has_value ? value : absence); }
  void include_state(Version version, bool has_value) {
    value = std::max(value, has_value ? version : version + 1);
    if (has_value) absence = std::max(absence, version + 1);
  }
};

// What was known about a key when an operation started.
struct OperationStart {
  VersionFloor settled;         // From acknowledged writes and other replies that reveal settled state.
  VersionFloor seen;            // From earlier reads on the same host.
  Version highest_version = 0;  // From all hosts.
};

struct WriteRecord {
  uint32_t id = 0;
  ClientWrite request;
  TrueTime start_time{};
  OperationStart start;
  Status status = Status::kOutcomeUnknown;
  Version version = 0;           // Nonzero once the write was acknowledged or its value was read.
  Version salvaged_version = 0;  // Nonzero once its value was read with the version of a salvage.
  Version lost_version = 0;      // The value of `version` that truncate_history has cleared.
  TrueTime end_time{};
  bool may_be_evicted = false;
  bool may_follow_lost_state = false;  // The state that met its condition may be lost.
  WriteRecord* ttl_change = nullptr;   // The only write that can give the same value a later version.

  bool has_version() const { return version != 0 || salvaged_version != 0; }
};

// A salvage gives its blobs sequence numbers that no write has.
constexpr bool is_salvaged_version(Version version) {
  const uint64_t sequence = version & kMaxVersionSequence;
  return version != 0 && (sequence == 0 || sequence >= protocol::SalvagedVersions::kFirstSequence);
}

// All that clients learned about one key. Versions give the order, so no search for a linearization is needed: each
// change between two observed states must be explained by a write with an unknown outcome, an expiry, an eviction or
// accepted loss.
class KeyHistory {
 public:
  KeyHistory(Context& context, KeyIndex key) : context_(context), key_(key) {}

  // write outlives this object.
  void add_write(WriteRecord& write) { writes_.push_back(&write); }
  // Records the state of the key at version. write is the write with that version, or null if it is not known.
  void add_state(Version version, bool is_present, const WriteRecord* write);
  // Records a reply without a version that said "absent", to an operation that started with the given floor.
  void add_unversioned_absence(VersionFloor floor);
  // Checks the history, forgets the states above retained, and makes the outcomes of their writes unknown.
  void truncate_history(VersionFloor retained);

  // Reports a violation unless one sequence of writes explains all the recorded states.
  void check_consistency() const;

 private:
  struct State {
    bool is_present = false;
    const WriteRecord* write = nullptr;
    TrueTime first_observed{};
  };
  // A put or a removal that no known version accounts for. It took effect by `version` and before `deadline`.
  struct Change {
    TrueTime deadline{};
    Version version = 0;
  };
  struct Changes {
    std::vector<Change> puts;
    std::vector<Change> removals;
  };

  Changes find_unexplained_changes() const;
  // Returns true if write, first read after a salvage, can have produced the value at version. needs_removal says that
  // the key held an unexpired value before version.
  bool can_explain_version(const WriteRecord& write, Version version, bool needs_removal) const;
  void match_changes(std::vector<Change> changes, std::vector<TrueTime> cause_times, std::string_view kind) const;
  void check_conditions() const;
  void check_unversioned_absence(Version floor, TrueTime time) const;

  Context& context_;
  KeyIndex key_;
  std::vector<WriteRecord*> writes_;
  std::map<Version, State> states_;
  std::vector<std::pair<Version, TrueTime>> unversioned_absences_;
};

}  // namespace coblob::simulator
