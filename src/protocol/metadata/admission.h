#pragma once

#include <optional>

#include "protocol/metadata/address_survey.h"
#include "protocol/metadata/earlier_release_files.h"
#include "protocol/metadata/last_run.h"
#include "protocol/metadata/saved_identity.h"

namespace coblob::protocol {

// Decides when this daemon may register. It waits while the record log in etcd lacks what the daemon's files know. It
// fails if it cannot read the records, if its settings differ, or if the daemon that has its name still answers.
class Admission {
 public:
  struct Result {
    std::optional<NodeRecord> name_holder;
    std::string name_value;              // Of this node's key, which may be malformed.
    bool is_name_holder_silent = false;  // It may still be running.
    bool is_saved_state_in_history = false;
    NodeSet predecessors;  // The incarnations for which the saved state answers.
    std::vector<Incarnation> ancestors;
    std::vector<MetadataComparison> comparisons;  // For the next entry of this daemon.
    bool needs_migration = false;                 // The records are those of a cluster without a log.
  };

  Admission(Context& context, EtcdLogReader& reader, const SavedState& state,
            const std::map<ShardId, Epoch>& log_epochs, const LastRun& last_run);

  // Advances the checks, and returns the result once they have passed. The next call starts them again.
  std::optional<Result> poll_result();
  // Returns what keeps this daemon from registering, or an empty string if it only awaits answers.
  const std::string& get_wait_reason() const { return wait_reason_; }

 private:
  enum class Stage : uint8_t { kIdle, kCheckingAllocation, kProbing };

  void start_attempt();
  void check_records();
  std::string find_wait_reason() const;
  void check_allocation();
  void handle_allocation_check(const TransactionResult& result, NodeId highest_id);
  void start_probes();
  bool check_probes();
  std::optional<Result> make_result();
  // Also tells a repair where this daemon listens.
  void wait_for_repair(std::string reason);

  Context& context_;
  EtcdLogReader& reader_;
  const SavedIdentity identity_;
  const EarlierReleaseFiles earlier_files_;
  const LastRun last_run_;
  const bool has_saved_replicas_;
  AddressSurvey survey_{context_};
  Stage stage_ = Stage::kIdle;
  Time retry_time_ = kDistantPast;
  RecordPositions checked_positions_;
  Time next_address_time_ = kDistantPast;
  std::string wait_reason_;
  // Of the present attempt:
  ClusterMap map_;
  Result result_;
  std::vector<NodeRecord> probed_nodes_;
};

// Ends this incarnation, which has not joined, so that the daemon continues with another ID.
void request_new_incarnation(Context& context, std::string_view cause);

}  // namespace coblob::protocol
