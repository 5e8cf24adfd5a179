#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/format/record_format.h"
#include "protocol/metadata/greeting.h"
#include "protocol/metadata/saved_identity.h"
#include "protocol/runtime/context.h"

namespace coblob::protocol {

// What a saved state proves about etcd.
struct SavedKnowledge {
  SavedIdentity identity;
  uint64_t cluster_id = 0;
  NodeId highest_node_id = kNoNode;
  std::vector<RecordMark> marks;
  std::map<ShardId, Epoch> log_epochs;
};

// Decides whether this daemon may register, without writing a record. It refuses if the daemon cannot read the records
// or talk to the running nodes, if etcd is older than its saved state or than the running nodes, if its saved replicas
// are from another history of etcd, if etcd lacks the cluster it last ran in, or if the daemon that has its name still
// answers.
class Admission {
 public:
  struct Result {
    MetadataChanges snapshot;
    Revision name_revision = 0;
    std::optional<NodeRecord> name_holder;
    bool is_name_holder_displaced = false;  // It may still be running, or have a saved file.
    bool is_saved_state_in_history = false;
    NodeSet predecessors;  // The incarnations for which the saved state answers.
    std::vector<Incarnation> ancestors;
    MetadataGuard guard;  // For the registration.
  };

  Admission(Context& context, SavedKnowledge saved) : context_(context), saved_(std::move(saved)) {}

  // Advances the checks, and returns the result once they have passed. The next call starts them again.
  // A refusal sets Context::failure_reason.
  std::optional<Result> poll_result();

 private:
  // Returns the cause of a refusal, or an empty string.
  using FaultFinder = std::function<std::string(const MetadataItem&)>;
  enum class Stage : uint8_t { kIdle, kReading, kProbing, kVerifying, kPassed };

  void read_snapshot();
  void check_snapshot(MetadataChanges snapshot);
  void check_record(const MetadataItem& item, std::vector<NodeRecord>& nodes, NodeSet& removed_nodes);
  void start_probes(const NodeSet& removed_nodes);
  void probe_node(const NodeRecord& node);
  void handle_probe(const NodeRecord& node, const ProbeResult& probe);
  // True if the daemon that sent greeting from the address of node can know a later state of this etcd.
  bool may_be_own_cluster(const NodeRecord& node, const Greeting& greeting) const;
  void continue_probes();
  void verify_marks();
  void verify_record_count();
  bool verify_saved_knowledge();
  bool verify_node_id();
  bool verify_saved_identity();
  // Checks the snapshot's item of key.
  bool verify_item(const std::string& key, const FaultFinder& find_fault);
  // Returns true if read_item has no fault. It may be stale, so otherwise a transaction decides to refuse or to retry.
  bool check_item(const MetadataItem& read_item, const FaultFinder& find_fault);
  void schedule_retry();

  Context& context_;
  std::mt19937_64 random_ = context_.make_random_generator("admission");
  const SavedKnowledge saved_;
  Stage stage_ = Stage::kIdle;
  Time retry_time_ = kDistantPast;
  uint64_t attempt_id_ = 0;
  Result result_;  // The items of its snapshot are sorted by key.
  std::vector<NodeRecord> unprobed_nodes_;
  size_t pending_probe_count_ = 0;
  NodeSet required_probes_;  // The pending probes that one answer from another node does not replace.
  std::optional<Greeting> greeting_;
  std::string greeting_address_;
  uint32_t record_count_ = 0;  // As MetadataSync::get_record_count, for the snapshot.
  NodeSet recorded_nodes_;
  NodeSet shard_nodes_;  // The incarnations that the shards name.
  NodeSet other_nodes_;  // The known incarnations of other names.
};

}  // namespace coblob::protocol
