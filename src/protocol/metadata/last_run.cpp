#include "protocol/metadata/last_run.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/metadata/earlier_release_files.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/operator_entries.h"

namespace coblob::protocol {
namespace {

constexpr char kVersionWithoutVotes = 1;
constexpr char kVersionWithVotes = 2;
// The stored effective position is at most this old, and an idle cluster writes nothing.
constexpr Duration kPositionWriteInterval = 1s;

StoredVotes make_stored_votes(const RecordLog& log, bool is_complete) {
  StoredVotes votes{{log.get_effective_position()}, is_complete};
  for (uint64_t index = log.get_effective_position().index + 1; index <= log.get_newest_position().index; ++index)
    votes.positions.push_back(log.find_entry(index)->position);
  return votes;
}

// Only a forced repair raises the epochs that much without the entries of run.
bool has_later_forced_repair(const LastRun& run, const RecordLog& log) {
  const Record record = log.get_newest_record(get_shard_key(ShardId{}));
  const auto* update = std::get_if<ShardUpdate>(&record);
  return update != nullptr && update->record.epoch > uint64_t{run.numbers.epoch} + kRestoreMargin / 2;
}

}  // namespace

std::string encode_last_run(const LastRun& run) {
  return run.votes.value ? kVersionWithVotes + encode_object(run, kFirstVersionWithStoredVotes)
                         : kVersionWithoutVotes + encode_object(run);
}

std::optional<LastRun> decode_last_run(const std::string& bytes) {
  if (bytes.empty()) return LastRun();
  const ByteSpan fields = as_byte_span(bytes).subspan(1);
  if (bytes.front() == kVersionWithoutVotes) return decode_object<LastRun>(fields);
  if (bytes.front() != kVersionWithVotes) return std::nullopt;
  std::optional<LastRun> run = decode_object<LastRun>(fields, kFirstVersionWithStoredVotes);
  return run && run->votes.value && !run->votes.value->positions.empty() ? run : std::nullopt;
}

// The last record is the node's own, with the token of the incarnation that saved the file. A disk log can add
// rolled-back incarnations, and the ID must be the same with and without it.
uint64_t get_saved_file_id(const SavedState& state) {
  if (state.cluster_id == 0 && state.record_log.empty()) return 0;
  const NodeSet incarnations = NodeSet(state.incarnations) - NodeSet(state.rolled_back_incarnations);
  return hash_key(encode_object(incarnations.to_vector()) + (state.records.empty() ? "" : state.records.back().value)) |
         1;
}

bool is_unused_file(const SavedState& state, const RecordPosition& saved_position, const std::optional<LastRun>& run) {
  const uint64_t file_id = get_saved_file_id(state);
  const bool is_rolled_back = std::ranges::count(state.rolled_back_incarnations, state.node_id) != 0;
  return file_id != 0 && !is_rolled_back && run && run->used_file_id != file_id &&
         run->position.index <= saved_position.index;
}

std::string find_last_run_fault(const LastRun& run, const RecordLog& log) {
  if (log.contains(run.position)) return "";
  if (run.cluster_id != log.get_cluster_id())
    return describe_other_cluster(run.cluster_id, log.get_cluster_id(), kLastRecordFileName);
  // An operator has given up the entries that the log of a later forced repair lacked.
  if (run.position.index < log.get_first_index() || has_later_forced_repair(run, log)) return "";
  return absl::StrCat("etcd was restored from an older state or has lost data: its record log lacks entry ",
                      run.position.index, ", which took effect during the last run of this node. Put the current etcd ",
                      "data back, or run `coblob repair-etcd` on a node that has the record log");
}

bool has_complete_votes(const LastRun& run, const RecordLog& log) {
  const bool has_joined = run.position.index != 0;
  if (!run.votes.value) return has_joined;
  const auto& [positions, is_complete] = *run.votes.value;
  // The writer has registered before its last position, and may have stopped before it learned of the effect.
  if (!is_complete)
    return positions.back().index <= log.get_effective_position().index && log.contains(positions.back());
  if (log.contains(positions.back())) return true;
  // A daemon that has not joined may know nothing of the earlier voters of its name on other branches.
  if (!has_joined || log.contradicts(positions.front())) return false;
  const auto is_replaced = [&log](const RecordPosition& position) {
    return position.index <= log.get_effective_position().index && log.contradicts(position);
  };
  return positions.back().index < log.get_first_index() || std::ranges::any_of(positions, is_replaced);
}

bool permits_volatile_votes(const RecordLog& log, const std::string& name, uint64_t last_index) {
  const std::string key = get_node_key(name);
  const auto has_flag = [&key](const std::string& value) {
    const std::optional<NodeRecord> record = decode_node_record({key, value});
    return record && record->has_volatile_votes;
  };
  for (uint64_t index = log.get_effective_position().index + 1; index <= last_index; ++index) {
    for (const RecordChange& change : log.find_entry(index)->changes) {
      if (change.key == key && !has_flag(change.value)) return false;
    }
  }
  return has_flag(log.get_effective_value(key));
}

LastRunWriter::LastRunWriter(Context& context, const LastRun& stored_run)
    : context_(context), stored_run_(stored_run), used_file_id_(stored_run.used_file_id) {
  context.log.add_listener([this] { follow_log(); });
}

void LastRunWriter::follow_log() {
  const RecordLog& log = context_.log;
  needs_stored_votes_ = log.get_cluster_id() == 0 || get_newest_version(log) >= kFirstVersionWithStoredVotes;
  const bool is_volatile =
      is_disk_failing_ && permits_volatile_votes(log, context_.config.name, log.get_newest_position().index);
  if (!needs_stored_votes_ || is_volatile) context_.stored_position = log.get_newest_position();
}

void LastRunWriter::set_disk_failure(bool is_failing) {
  if (std::exchange(is_disk_failing_, is_failing) != is_failing) follow_log();
}

bool LastRunWriter::has_unstored_votes(bool are_votes_complete) const {
  if (!needs_stored_votes_) return false;
  return context_.get_confirmed_position() != context_.log.get_newest_position() || !stored_run_.votes.value ||
         stored_run_.votes.value->is_complete != are_votes_complete;
}

void LastRunWriter::store_changes(bool is_urgent, bool are_votes_complete) {
  const RecordPosition& position = context_.log.get_effective_position();
  const bool is_blocking = !is_mark_stored() || has_unstored_votes(are_votes_complete);
  const bool is_due = context_.now >= next_write_time_ || (is_urgent && position != attempted_position_) ||
                      (failure_.empty() && is_blocking);
  const bool has_new_position = context_.has_joined && position != stored_run_.position;
  if (is_write_in_flight_ || !is_due || (!is_blocking && !has_new_position)) return;
  LastRun run = stored_run_;
  if (has_new_position) run = {0, context_.map.get_cluster_id(), position, get_used_numbers(context_.map)};
  run.used_file_id = used_file_id_;
  run.votes.value =
      needs_stored_votes_ ? std::optional(make_stored_votes(context_.log, are_votes_complete)) : std::nullopt;
  start_write(run);
}

void LastRunWriter::start_write(const LastRun& run) {
  context_.last_run_numbers.raise_to(run.numbers);
  is_write_in_flight_ = true;
  attempted_position_ = run.position;
  context_.environment.store_last_run(encode_last_run(run), [this, run](std::string failure, Time now) {
    context_.now = now;
    is_write_in_flight_ = false;
    if (failure.empty()) stored_run_ = run;
    if (failure.empty() && run.votes.value && needs_stored_votes_ &&
        run.votes.value->positions.back().index > context_.get_confirmed_position().index &&
        context_.log.contains(run.votes.value->positions.back())) {
      context_.stored_position = run.votes.value->positions.back();
    }
    if (!failure.empty() && failure != failure_)
      context_.write_log(LogLevel::kWarning, "cannot write ", kLastRecordFileName, ": ", failure);
    failure_ = std::move(failure);
    next_write_time_ = now + (context_.has_joined || !failure_.empty() ? kPositionWriteInterval : Duration::zero());
  });
}

}  // namespace coblob::protocol
