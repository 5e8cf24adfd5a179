// What a node keeps on its disk while it runs, and so also knows after a crash or a complete drain.
#pragma once

#include <optional>

#include "protocol/format/saved_state.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// This is a stored format: every later release must read it.
struct LastRun {
  uint64_t used_file_id = 0;  // Of the last saved file after whose loading a daemon may have confirmed an entry.
  uint64_t cluster_id = 0;    // 0 unless position is set.
  RecordPosition position;    // Has taken effect.
  UsedNumbers numbers;        // At position.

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

// Keeps the LastRun on the disk current.
class LastRunWriter {
 public:
  LastRunWriter(Context& context, const LastRun& stored_run)
      : context_(context), stored_run_(stored_run), used_file_id_(stored_run.used_file_id) {}

  void mark_file_as_used(uint64_t file_id) { used_file_id_ = file_id; }
  // True once the last call of mark_file_as_used is durable.
  bool is_mark_stored() const { return stored_run_.used_file_id == used_file_id_; }
  // Requires that the log has passed find_last_run_fault. Unless is_urgent, a new position can wait for a later call.
  void store_changes(bool is_urgent);
  bool is_write_in_flight() const { return is_write_in_flight_; }
  // Returns the cause of the failure of the last write, or an empty string.
  const std::string& get_failure() const { return failure_; }

 private:
  Context& context_;
  RecordPosition attempted_position_;
  LastRun stored_run_;
  uint64_t used_file_id_;
  bool is_write_in_flight_ = false;
  Time next_write_time_ = kDistantPast;
  std::string failure_;
};

}  // namespace coblob::protocol
