#pragma once

#include "coblob/result.h"
#include "protocol/metadata/log_copy_writer.h"
#include "protocol/metadata/repair_check.h"

namespace coblob::protocol {

// Carries out Node::repair_etcd. The copy needs no trust: it is one more branch, which takes effect only by a quorum.
// A repeated command, also on a later incarnation, recognizes the repair in the log and waits for it.
class EtcdRepair {
 public:
  // save_time is that of the state with which this node has started, or zero.
  EtcdRepair(Context& context, MetadataSync& metadata, WallTime save_time)
      : context_(context), metadata_(metadata), save_time_(save_time) {}

  // missing_voters only appear in the progress text.
  Result<CommandProgress> poll_command(const RepairOptions& options, const NodeSet& missing_voters);

 private:
  enum class Stage : uint8_t {
    kIdle,
    kReadingLog,
    kReadingKeys,
    kSurveying,
    kCopying,
    kAwaitingEffect,
    kCheckingQuorum
  };

  Outcome validate_options() const;
  void read_keys();
  void compare_stored_log();
  void choose_next_stage();
  Result<CommandProgress> advance_command(const NodeSet& missing_voters);
  // True if etcd has this node's whole log and a usable node counter.
  bool is_etcd_current() const;
  // True if the log ends with a repair that does what options_ ask for, or with what has followed from that.
  bool has_requested_repair() const;
  void start_survey();
  std::vector<SurveyedDaemon> get_surveyed_daemons() const;
  Result<CommandProgress> finish_survey();
  Outcome check_cluster_id() const;
  // Returns the highest cluster version in etcd and in the greetings of daemons.
  ClusterVersion find_highest_version(const std::vector<SurveyedDaemon>& daemons) const;
  Outcome write_copy(const std::vector<SurveyedDaemon>& daemons);
  Outcome check_quorum(bool is_forced);
  Result<CommandProgress> await_effect(const NodeSet& missing_voters);

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("etcd_repair");
  MetadataSync& metadata_;
  const WallTime save_time_;
  AddressSurvey survey_{context_};
  LogCopyWriter copy_writer_{context_};
  Stage stage_ = Stage::kIdle;
  RepairOptions options_;
  Time last_poll_time_ = kDistantPast;
  uint64_t command_id_ = 0;
  uint64_t repair_index_ = 0;  // Of the awaited entry.
  uint64_t read_count_ = 0;    // Of the reader, when the stage began.
  Time quorum_check_time_;
  ClusterVersion etcd_version_ = kFirstClusterVersion;
  uint64_t etcd_cluster_id_ = 0;
  bool is_counter_usable_ = false;
  bool is_contradicted_ = false;  // Different entries with one index have taken effect in etcd and on this node.
  NodeId last_allocated_id_ = kNoNode;
  std::set<std::string> waiting_addresses_;
  std::string failure_;  // Of a request to etcd.
};

}  // namespace coblob::protocol
