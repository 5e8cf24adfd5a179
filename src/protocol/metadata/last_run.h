// What a node keeps on its disk while it runs, and so also knows after a crash or a complete drain.
#pragma once

#include <optional>

#include "protocol/format/saved_state.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// From this cluster version on, a node stores each entry's position before it confirms it.
inline constexpr ClusterVersion kFirstVersionWithStoredVotes = 7;

// What the daemons on this machine may have confirmed.
struct StoredVotes {
  std::vector<RecordPosition> positions;  // The effective position, and each pending one.
  bool is_complete = false;               // False if an earlier daemon of this name may have confirmed another branch.

  friend bool operator==(const StoredVotes&, const StoredVotes&) = default;
};

// This is a stored format: every later release must read it.
struct LastRun {
  uint64_t used_file_id = 0;  // Of the last saved file after whose loading a daemon may have confirmed an entry.
  uint64_t cluster_id = 0;    // 0 unless position is set.
  RecordPosition position;    // Has taken effect.
  UsedNumbers numbers;        // At position.
  Since<kFirstVersionWithStoredVotes, std::optional<StoredVotes>> votes;

  friend bool operator==(const LastRun&, const LastRun&) = default;
};

std::string encode_last_run(const LastRun& run);
// Returns the default for an empty string, and nullopt for a malformed one.
std::optional<LastRun> decode_last_run(const std::string& bytes);

// Returns the ID of the file with state, which is 0 unless state is from a cluster.
uint64_t get_saved_file_id(const SavedState& state);

// True if state includes everything that daemons on this machine have confirmed. saved_position ends its log.
bool is_unused_file(const SavedState& state, const RecordPosition& saved_position, const std::optional<LastRun>& run);

// Returns why a daemon must not follow log after run, or an empty string.
std::string find_last_run_fault(const LastRun& run, const RecordLog& log);

// True if run shows that no daemon of this name has confirmed an entry that log lacks and that can have taken effect.
bool has_complete_votes(const LastRun& run, const RecordLog& log);

// True if the record of name has NodeRecord::has_volatile_votes at the effective position and at each later one up to
// last_index. Any branch that a successor can find then has that flag, or lacks an entry that a majority has stored.
bool permits_volatile_votes(const RecordLog& log, const std::string& name, uint64_t last_index);

// Keeps the LastRun on the disk current. It is the only writer of Context::stored_position, the last entry that a
// successor would know of, or that needs no stored vote.
class LastRunWriter {
 public:
  LastRunWriter(Context& context, const LastRun& stored_run);
  LastRunWriter(const LastRunWriter&) = delete;
  LastRunWriter& operator=(const LastRunWriter&) = delete;

  void mark_file_as_used(uint64_t file_id) { used_file_id_ = file_id; }
  // True once the last call of mark_file_as_used is durable.
  bool is_mark_stored() const { return stored_run_.used_file_id == used_file_id_; }
  // While is_failing is set, the node confirms entries from memory if permits_volatile_votes holds.
  void set_disk_failure(bool is_failing);
  // Requires that the log has passed find_last_run_fault. Unless is_urgent, a new effective position can wait for a
  // later call. are_votes_complete is the value for StoredVotes::is_complete.
  void store_changes(bool is_urgent, bool are_votes_complete);
  bool is_write_in_flight() const { return is_write_in_flight_; }
  // Returns the cause of the failure of the last write, or an empty string.
  const std::string& get_failure() const { return failure_; }

 private:
  bool has_unstored_votes(bool are_votes_complete) const;
  void follow_log();
  void start_write(const LastRun& run);

  Context& context_;
  bool needs_stored_votes_ = true;  // The newest cluster version requires them, or the cluster does not exist yet.
  bool is_disk_failing_ = false;
  RecordPosition attempted_position_;
  LastRun stored_run_;
  uint64_t used_file_id_;
  bool is_write_in_flight_ = false;
  Time next_write_time_ = kDistantPast;
  std::string failure_;
};

}  // namespace coblob::protocol
