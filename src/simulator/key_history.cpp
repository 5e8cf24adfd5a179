#include "simulator/key_history.h"

#include <algorithm>
#include <set>

namespace coblob::simulator {
namespace {

// Returns the earliest time at which write can have made its key absent.
TrueTime get_earliest_removal(const WriteRecord& write) {
  if (!write.request.value_size || write.may_be_evicted) return write.start_time;
  const Duration time_to_live = write.request.time_to_live;
  if (time_to_live == Duration::zero()) return TrueTime::max();
  return write.start_time + time_to_live - time_to_live / protocol::kClockDriftDivisor;
}

// A condition applies only to the first version of a value.
WriteCondition get_condition(const WriteRecord& write, Version version) {
  return is_salvaged_version(version) || write.may_follow_lost_state ? WriteCondition::kNone : write.request.condition;
}

bool is_undecided(const WriteRecord& write) { return write.status == Status::kOutcomeUnknown && !write.has_version(); }

}  // namespace

void KeyHistory::add_state(Version version, bool is_present, const WriteRecord* write) {
  State& state = states_.try_emplace(version, State{is_present, write, context_.get_time()}).first->second;
  if (state.is_present != is_present) {
    context_.report_violation("duplicate_version", "key={:?} is both present and absent at version {}",
                              context_.config.keys[key_], format_version(version));
  }
  if (write != nullptr) state.write = write;
}

void KeyHistory::add_unversioned_absence(VersionFloor floor) {
  if (floor.is_present()) unversioned_absences_.emplace_back(floor.value, context_.get_time());
}

void KeyHistory::truncate_history(VersionFloor retained) {
  check_consistency();
  const Version first_lost_version = retained.value + (retained.is_present() ? 1 : 0);
  states_.erase(states_.lower_bound(first_lost_version), states_.end());
  unversioned_absences_.clear();
  for (WriteRecord* write : writes_) {
    if (write->salvaged_version >= first_lost_version) {
      write->salvaged_version = 0;
      for (const auto& [version, state] : states_) {
        if (state.write == write && is_salvaged_version(version)) write->salvaged_version = version;
      }
    }
    if (write->version != 0 && write->version >= first_lost_version)
      write->lost_version = std::exchange(write->version, 0);
    if (write->has_version()) continue;
    if (write->status == Status::kOk) write->status = Status::kOutcomeUnknown;
    write->may_follow_lost_state = true;
  }
}

void KeyHistory::check_consistency() const {
  std::vector<TrueTime> put_times;
  std::vector<TrueTime> removal_times;
  for (const WriteRecord* write : writes_) {
    if (!is_undecided(*write)) continue;
    if (write->request.value_size) put_times.push_back(write->start_time);
    removal_times.push_back(get_earliest_removal(*write));
  }
  Changes changes = find_unexplained_changes();
  check_conditions();
  match_changes(std::move(changes.removals), std::move(removal_times), "unexplained_absence");
  match_changes(std::move(changes.puts), std::move(put_times), "unexplained_value");
  for (const auto& [floor, time] : unversioned_absences_) check_unversioned_absence(floor, time);
}

KeyHistory::Changes KeyHistory::find_unexplained_changes() const {
  Changes changes;
  State previous;
  Version previous_version = 0;
  bool previous_replaced_value = false;
  std::set<const WriteRecord*> salvaged_writes;  // Those whose original version is unknown.
  for (const auto& [version, state] : states_) {
    if (is_salvaged_version(version) && state.is_present && state.write == nullptr && previous.is_present) continue;
    const Change change{state.first_observed, version};
    const bool has_write = state.write != nullptr;
    // A list, an event or a failed condition reveals a version without its write. If a write was first read after a
    // salvage, only the state directly before that salvage can be its earlier version.
    const bool is_first_read = has_write && state.write->version == 0 && salvaged_writes.insert(state.write).second;
    if (is_first_read && previous.is_present && previous.write == nullptr &&
        can_explain_version(*state.write, previous_version, previous_replaced_value)) {
      changes.puts.pop_back();
      // The write may instead have followed previous, so its removal has the deadline of the salvaged state.
      if (previous_replaced_value && get_condition(*state.write, previous_version) == WriteCondition::kIfAbsent) {
        changes.removals.push_back(change);
      }
    }

    const bool follows_absence =
        has_write ? get_condition(*state.write, version) == WriteCondition::kIfAbsent : !state.is_present;
    const bool has_expired = previous.write != nullptr && get_earliest_removal(*previous.write) <= change.deadline;
    const bool replaces_value = previous.is_present && !has_expired;
    if (follows_absence && replaces_value) changes.removals.push_back(change);

    const bool is_delete_of_unknown_value = has_write && !state.is_present && !previous.is_present;
    if (is_delete_of_unknown_value || (!has_write && state.is_present)) changes.puts.push_back(change);
    previous = state;
    previous_version = version;
    previous_replaced_value = replaces_value;
  }
  return changes;
}

bool KeyHistory::can_explain_version(const WriteRecord& write, Version version, bool needs_removal) const {
  const auto entry = states_.find(version);
  const TrueTime deadline = entry->second.first_observed;
  if (write.start_time > deadline) return false;
  // A write takes effect at most once, so only a salvage gives it another version.
  if (write.lost_version != 0)
    return version == write.lost_version || (is_salvaged_version(version) && version > write.lost_version);
  const WriteCondition condition = get_condition(write, version);
  if (condition == WriteCondition::kIfVersion) {
    if (entry == states_.begin()) return false;
    const auto& [replaced_version, replaced_state] = *std::prev(entry);
    return replaced_state.is_present && replaced_version == write.request.expected_version;
  }
  if (condition != WriteCondition::kIfAbsent || !needs_removal) return true;
  return std::ranges::any_of(writes_, [&](const WriteRecord* cause) {
    return is_undecided(*cause) && get_earliest_removal(*cause) <= deadline;
  });
}

void KeyHistory::match_changes(std::vector<Change> changes, std::vector<TrueTime> cause_times,
                               std::string_view kind) const {
  std::ranges::stable_sort(changes, {}, &Change::deadline);
  std::ranges::sort(cause_times);
  for (size_t index = 0; index < changes.size(); ++index) {
    if (index < cause_times.size() && cause_times[index] <= changes[index].deadline) continue;
    context_.report_violation(
        kind, "no write or expiry explains key={:?} at or just before version {}, seen at {:.6f} s",
        context_.config.keys[key_], format_version(changes[index].version), to_seconds(changes[index].deadline));
  }
}

void KeyHistory::check_conditions() const {
  Version current_version = 0;
  for (const auto& [version, state] : states_) {
    if (state.write != nullptr && get_condition(*state.write, version) == WriteCondition::kIfVersion &&
        (current_version == 0 || state.write->request.expected_version != current_version)) {
      context_.report_violation("condition_ignored", "version {} of key={:?} expected version {} but replaced {}",
                                format_version(version), context_.config.keys[key_],
                                format_version(state.write->request.expected_version), format_version(current_version));
    }
    current_version = state.is_present ? version : 0;
  }
}

void KeyHistory::check_unversioned_absence(Version floor, TrueTime time) const {
  const bool is_explained = std::ranges::any_of(writes_, [&](const WriteRecord* write) {
    return (is_undecided(*write) || std::max(write->version, write->salvaged_version) >= floor) &&
           get_earliest_removal(*write) <= time;
  });
  if (!is_explained) {
    context_.report_violation("unexplained_absence",
                              "key={:?} was reported absent at {:.6f} s, after settled version {}",
                              context_.config.keys[key_], to_seconds(time), format_version(floor));
  }
}

}  // namespace coblob::simulator
