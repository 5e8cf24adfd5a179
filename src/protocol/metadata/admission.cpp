#include "protocol/metadata/admission.h"

#include <algorithm>

#include "protocol/cluster/branch_order.h"
#include "protocol/cluster/lineage.h"
#include "protocol/cluster/record_restore.h"
#include "protocol/metadata/metadata_sync.h"

namespace coblob::protocol {
namespace {

// One answer from a running node is enough. These bound the search for it.
constexpr size_t kMaxPendingProbes = 3;
constexpr size_t kMaxProbedNodes = 24;
constexpr uint32_t kFirstWireVersionWithTokens = 5;

// Returns an empty string if item is the record of known_cluster_id.
std::string describe_cluster_mismatch(uint64_t known_cluster_id, const MetadataItem& item) {
  const Record record = decode_record(item);
  const auto* cluster = std::get_if<ClusterRecord>(&record);
  if (cluster != nullptr && cluster->cluster_id == known_cluster_id) return "";
  return absl::StrCat("cluster ", known_cluster_id, ", but etcd holds ",
                      cluster != nullptr ? absl::StrCat("cluster ", cluster->cluster_id) : "no cluster");
}

std::string find_cluster_fault(uint64_t known_cluster_id, const char* witness, const MetadataItem& item) {
  const std::string mismatch = describe_cluster_mismatch(known_cluster_id, item);
  if (mismatch.empty()) return "";
  return absl::StrCat(witness, " belong to ", mismatch,
                      ". If etcd has lost its data, rebuild it with `coblobd --restore-records`");
}

// Another cluster would answer not_found for the blobs of the last one, and any registration counts toward a new one.
std::string find_last_cluster_fault(uint64_t last_cluster_id, const MetadataItem& item) {
  const std::string mismatch = describe_cluster_mismatch(last_cluster_id, item);
  if (last_cluster_id == 0 || mismatch.empty()) return "";
  return absl::StrCat("this node last ran in ", mismatch,
                      ". Check etcd.endpoints. If etcd has lost its data, put it back, or rebuild it with `coblobd "
                      "--restore-records`. If that is done, or to create or join another cluster, move ",
                      kLastRecordFileName, " out of node.state_directory");
}

std::string find_mark_fault(const RecordMark& mark, const char* witness, const MetadataItem& item) {
  return is_plausible_successor(item, mark) ? "" : describe_regression(item, mark, witness);
}

std::string find_file_fault(const RecordMark& mark, const char* file, const MetadataItem& item) {
  if (is_plausible_successor(item, mark)) return "";
  return absl::StrCat(describe_regression(item, mark, file),
                      ". If that is done, and this node ran on the wrong data or was passed to --destroyed, move ",
                      file, " out of node.state_directory");
}

std::string find_epoch_fault(Epoch log_epoch, const MetadataItem& item) {
  const RecordMark known{item.key, log_epoch};
  if (log_epoch <= 1 || get_record_mark(item).rank >= log_epoch) return "";
  return describe_regression(item, known, "the saved file");
}

std::string describe_other_history(const Greeting& greeting, const std::string& address) {
  return absl::StrCat(
      "node '", greeting.node_name, "' at ", address,
      ", an address in this etcd's records, runs on other etcd data. If it belongs to a separate cluster made from "
      "copies of the same saved files, stop that cluster while this one starts. If this cluster was rebuilt in "
      "another etcd, correct etcd.endpoints. Otherwise ",
      std::string(kOtherHistoryCause));
}

// A member that was restored alone has the history of the others, but its own node counter.
MetadataGuard make_admission_guard(const Context& context, const RecordMark& witness) {
  MetadataGuard guard = make_guard(context, witness);
  guard.allocation_proof = context.config.allocation_proof;
  return guard;
}

std::string describe_lost_allocation(const NodeConfig& config) {
  return absl::StrCat("etcd does not hold the allocation of node ID ", config.id,
                      ": a newer daemon has started with node.name '", config.name,
                      "', or etcd or one of its members was restored from an older state");
}

MetadataGuard make_registration_guard(const Context& context, const MetadataChanges& snapshot) {
  const auto newest = std::ranges::max_element(snapshot.items, {}, &MetadataItem::revision);
  MetadataGuard guard =
      make_admission_guard(context, newest != snapshot.items.end() ? get_record_mark(*newest) : RecordMark());
  // A daemon of an earlier release exits if it starts after a record with a token. Until there is one, such a daemon
  // can register after the snapshot, and so without being probed.
  for (const MetadataItem& item : snapshot.items) {
    const std::optional<NodeRecord> node = decode_node_record(item);
    if (node && node->token != 0) return guard;
  }
  guard.max_item_revision = snapshot.revision;
  return guard;
}

}  // namespace

std::optional<Admission::Result> Admission::poll_result() {
  if (stage_ == Stage::kIdle && context_.now >= retry_time_) read_snapshot();
  if (stage_ != Stage::kPassed) return std::nullopt;
  stage_ = Stage::kIdle;
  return std::move(result_);
}

void Admission::read_snapshot() {
  stage_ = Stage::kReading;
  attempt_id_ = context_.allocate_id();
  context_.environment.read_metadata(0, make_admission_guard(context_, {}),
                                     [this](std::optional<MetadataChanges> snapshot, Time now) {
                                       context_.now = now;
                                       if (snapshot) return check_snapshot(std::move(*snapshot));
                                       schedule_retry();
                                     });
}

void Admission::check_snapshot(MetadataChanges snapshot) {
  if (snapshot.history != context_.config.history) return context_.report_failure(kOtherHistoryCause);
  if (snapshot.lacks_allocation_proof) return context_.report_failure(describe_lost_allocation(context_.config));
  result_ = {std::move(snapshot)};
  result_.guard = make_registration_guard(context_, result_.snapshot);
  std::ranges::sort(result_.snapshot.items, {}, &MetadataItem::key);
  greeting_.reset();
  record_count_ = 0;
  recorded_nodes_ = shard_nodes_ = other_nodes_ = NodeSet();
  unprobed_nodes_.clear();
  NodeSet removed_nodes;
  for (const MetadataItem& item : result_.snapshot.items) check_record(item, unprobed_nodes_, removed_nodes);
  const auto is_node_record = [](const MetadataItem& item) { return item.key.starts_with(get_node_key("")); };
  if (!recorded_nodes_.empty() && std::ranges::none_of(result_.snapshot.items, is_node_record)) {
    context_.report_failure(
        "etcd has a cluster record but no node records. Put them back, or rebuild etcd with `coblobd "
        "--restore-records`");
  }
  if (context_.failure_reason.empty()) start_probes(removed_nodes);
}

void Admission::start_probes(const NodeSet& removed_nodes) {
  stage_ = Stage::kProbing;
  pending_probe_count_ = 0;
  required_probes_ = NodeSet();
  const auto require_probe = [this](const NodeRecord& node) {
    required_probes_.insert(node.id);
    probe_node(node);
  };
  std::erase_if(unprobed_nodes_, [&](const NodeRecord& node) { return removed_nodes.contains(node.id); });
  const auto is_stopped = [](const NodeRecord& node) { return node.state >= NodeState::kStopped; };
  std::vector<NodeRecord> stopped_nodes;
  std::ranges::copy_if(unprobed_nodes_, std::back_inserter(stopped_nodes), is_stopped);
  std::erase_if(unprobed_nodes_, is_stopped);
  // A node without a token has an earlier release. Those that started last are the likeliest to be running.
  const auto earlier_nodes = std::partition(unprobed_nodes_.begin(), unprobed_nodes_.end(),
                                            [](const NodeRecord& node) { return node.token != 0; });
  std::ranges::sort(earlier_nodes, unprobed_nodes_.end(), std::greater(), &NodeRecord::id);
  for (auto node = earlier_nodes; node != unprobed_nodes_.end() && pending_probe_count_ < kMaxProbedNodes; ++node)
    require_probe(*node);
  unprobed_nodes_.erase(earlier_nodes, unprobed_nodes_.end());
  std::ranges::shuffle(unprobed_nodes_, random_);
  unprobed_nodes_.resize(std::min(unprobed_nodes_.size(), kMaxProbedNodes));
  // If etcd was restored from a snapshot of a stopped cluster, the running nodes are among these. They are probed last.
  // Names that were retired have no saved file, or have older IDs.
  std::ranges::sort(stopped_nodes, std::greater(), [](const NodeRecord& node) {
    return std::pair(node.state == NodeState::kStoppedWithSavedState, node.id);
  });
  stopped_nodes.resize(std::min(stopped_nodes.size(), kMaxProbedNodes));
  unprobed_nodes_.insert(unprobed_nodes_.begin(), stopped_nodes.begin(), stopped_nodes.end());
  const std::optional<NodeRecord>& holder = result_.name_holder;
  if (holder && holder->state < NodeState::kStopped && !removed_nodes.contains(holder->id)) require_probe(*holder);
  continue_probes();
}

void Admission::check_record(const MetadataItem& item, std::vector<NodeRecord>& nodes, NodeSet& removed_nodes) {
  Record record = decode_record(item);
  if (!std::holds_alternative<UnknownRecord>(record)) ++record_count_;
  const bool is_own_key = item.key == get_node_key(context_.config.name);
  if (is_own_key) result_.name_revision = item.revision;
  if (const auto* unreadable = std::get_if<UnreadableRecord>(&record)) {
    if (!is_own_key || !unreadable->is_malformed) context_.report_failure(unreadable->cause);
  } else if (const auto* cluster = std::get_if<ClusterRecord>(&record)) {
    context_.report_failure(find_settings_mismatch(*cluster, context_.config.cluster));
    recorded_nodes_ |= NodeSet(cluster->initial_members);
    shard_nodes_ |= NodeSet(cluster->initial_members);
  } else if (const auto* removal = std::get_if<RemovalRecord>(&record)) {
    if (removal->is_destroyed) removed_nodes.insert(removal->node.id);
  } else if (auto* node = std::get_if<NodeRecord>(&record)) {
    recorded_nodes_.insert(node->id);
    if (is_own_key) {
      result_.name_holder = *node;
      return;
    }
    for (const Incarnation& incarnation : get_lineage(*node)) other_nodes_.insert(incarnation.id);
    nodes.push_back(std::move(*node));
  } else if (const auto* update = std::get_if<ShardUpdate>(&record)) {
    shard_nodes_ |= update->record.include_predecessors(update->record.get_data_holders());
    if (result_.snapshot.items.front().key != kClusterKey) context_.report_failure(kIncompleteRestoreCause);
  }
}

void Admission::probe_node(const NodeRecord& node) {
  ++pending_probe_count_;
  context_.environment.probe_address(node.address, [this, node, id = attempt_id_](const ProbeResult& probe, Time now) {
    context_.now = now;
    if (id != attempt_id_ || stage_ != Stage::kProbing) return;
    --pending_probe_count_;
    handle_probe(node, probe);
    if (context_.failure_reason.empty()) continue_probes();
  });
}

void Admission::handle_probe(const NodeRecord& node, const ProbeResult& probe) {
  required_probes_.erase(node.id);
  if (node.name == context_.config.name) result_.is_name_holder_displaced = probe.state == ProbeResult::State::kSilent;
  if (probe.state != ProbeResult::State::kAnswered) return;
  if (probe.wire_version != kWireVersion) {
    // No daemon without a token registers after one with a token, so it belongs to another cluster.
    if (node.state >= NodeState::kStopped || (node.token != 0 && probe.wire_version < kFirstWireVersionWithTokens))
      return;
    return context_.report_failure(absl::StrCat(
        "the running node '", node.name, "' at ", node.address, " has peer message version ", probe.wire_version,
        ", but this daemon has version ", kWireVersion, "; stop all nodes before you upgrade them"));
  }
  const std::optional<Greeting> greeting = decode_object<Greeting>(as_byte_span(probe.greeting));
  // A daemon that has not registered, such as this one, has no name yet.
  if (!greeting || greeting->witness.rank == 0 || !may_be_own_cluster(node, *greeting)) return;
  if (greeting->node_name == context_.config.name) {
    return context_.report_failure(absl::StrCat("node.name '", greeting->node_name, "' belongs to the daemon at ",
                                                node.address, ", which is still running"));
  }
  // A node that followed a restored etcd exits at its next read of the current data.
  const RecordMark& shard_mark = greeting->branch.shard_mark;
  if (find_forked_shard({get_record_mark(result_.snapshot.find_item(shard_mark.key))}, {shard_mark})) return;
  // A daemon that waits for a new cluster on other etcd data knows nothing about this one.
  if (greeting->history != context_.config.history && greeting->cluster_id == 0) return;
  greeting_ = greeting;
  greeting_address_ = node.address;
}

// The address of a stopped or crashed node may now belong to another cluster. A snapshot keeps the history, and a
// rebuild keeps the cluster ID and raises the node IDs. A rebuilt cluster counts whichever etcd it uses: it may have
// moved to other endpoints, and nothing distinguishes that from a separate cluster made of copied files.
bool Admission::may_be_own_cluster(const NodeRecord& node, const Greeting& greeting) const {
  if (greeting.history == context_.config.history) return true;
  const bool has_cluster_id =
      find_cluster_fault(greeting.cluster_id, "", result_.snapshot.find_item(std::string(kClusterKey))).empty();
  if (node.state >= NodeState::kStopped) return has_cluster_id && greeting.node_id > context_.config.id;
  return has_cluster_id || greeting.lacks_etcd || greeting.etcd_endpoints_hash == context_.config.etcd_endpoints_hash;
}

void Admission::continue_probes() {
  for (; !greeting_ && !unprobed_nodes_.empty(); unprobed_nodes_.pop_back()) {
    // Stopped nodes are probed all at once, so that machines that are off delay a start by only one timeout.
    if (pending_probe_count_ >= kMaxPendingProbes && unprobed_nodes_.back().state < NodeState::kStopped) break;
    probe_node(unprobed_nodes_.back());
  }
  if (required_probes_.empty() && (pending_probe_count_ == 0 || greeting_)) verify_marks();
}

void Admission::verify_marks() {
  stage_ = Stage::kVerifying;
  if (!verify_saved_knowledge() || !verify_node_id() || !verify_saved_identity()) return;
  if (const std::string fault = find_base_record_fault(result_.snapshot.items, saved_.marks); !fault.empty())
    return context_.report_failure(fault);
  if (!greeting_) {
    stage_ = Stage::kPassed;
    return;
  }
  if (greeting_->cluster_id != 0 &&
      !verify_item(std::string(kClusterKey),
                   std::bind_front(find_cluster_fault, greeting_->cluster_id, "the running nodes"))) {
    return;
  }
  if (greeting_->history != context_.config.history)
    return context_.report_failure(describe_other_history(*greeting_, greeting_address_));
  // In a busy cluster the peer's record is usually newer than the snapshot.
  const RecordMark& mark = greeting_->witness;
  context_.environment.read_metadata(kMaxRevision, make_admission_guard(context_, mark),
                                     [this, mark](std::optional<MetadataChanges> changes, Time now) {
                                       context_.now = now;
                                       if (!changes || changes->lacks_allocation_proof) return schedule_retry();
                                       const MetadataItem item = changes->find_item(mark.key);
                                       if (check_item(item, std::bind_front(find_mark_fault, mark, "a running node")))
                                         verify_record_count();
                                     });
}

// Without its record, a shard would seem to have its initial members, and a node to have ended.
void Admission::verify_record_count() {
  if (record_count_ >= greeting_->record_count) {
    stage_ = Stage::kPassed;
  } else if (result_.snapshot.revision < greeting_->revision) {
    schedule_retry();
  } else {
    context_.report_failure(
        absl::StrCat("etcd has lost data: it has ", record_count_, " records, but the running node '",
                     greeting_->node_name, "' knows ", greeting_->record_count,
                     ". Put the deleted keys back, or rebuild etcd with `coblobd --restore-records`"));
  }
}

bool Admission::verify_saved_knowledge() {
  const RecordMark last_mark = get_record_mark(context_.config.last_record);
  if (!verify_item(last_mark.key, std::bind_front(find_file_fault, last_mark, kLastRecordFileName))) return false;
  const std::string cluster_key(kClusterKey);
  if (find_cluster_fault(context_.config.last_cluster_id, "", result_.snapshot.find_item(cluster_key)).empty()) {
    for (ShardId shard{}; shard < context_.config.last_epochs.size(); ++shard) {
      const RecordMark shard_mark{get_shard_key(shard), context_.config.last_epochs[shard]};
      const auto find_fault = [shard_mark](const MetadataItem& item) {
        const bool is_older = shard_mark.rank > std::max<uint64_t>(get_record_mark(item).rank, kFirstEpoch);
        return is_older ? find_file_fault(shard_mark, kLastRecordFileName, item) : "";
      };
      if (!verify_item(shard_mark.key, find_fault)) return false;
    }
  }
  if (saved_.cluster_id == 0)
    return verify_item(cluster_key, std::bind_front(find_last_cluster_fault, context_.config.last_cluster_id));
  return verify_item(std::string(kClusterKey),
                     std::bind_front(find_cluster_fault, saved_.cluster_id, "the saved replicas")) &&
         std::ranges::all_of(saved_.log_epochs,
                             [this](const auto& entry) {
                               return verify_item(get_shard_key(entry.first),
                                                  std::bind_front(find_epoch_fault, entry.second));
                             }) &&
         std::ranges::all_of(saved_.marks, [this](const RecordMark& mark) {
           return verify_item(mark.key, std::bind_front(find_file_fault, mark, "the saved file"));
         });
}

bool Admission::verify_node_id() {
  const NodeId id = context_.config.id;
  const NodeId highest_recorded_id = recorded_nodes_.empty() ? kNoNode : recorded_nodes_.to_vector().back();
  const NodeId highest_saved_id = saved_.cluster_id != 0 ? saved_.highest_node_id : kNoNode;
  if ((recorded_nodes_ | shard_nodes_ | other_nodes_).contains(id) ||
      highest_recorded_id > result_.snapshot.last_node_id || highest_saved_id >= id) {
    context_.report_failure(
        absl::StrCat("etcd has lost data: its node counter gave ID ", id, ", but ID ",
                     std::max(highest_recorded_id, highest_saved_id),
                     " has been used. Put the current etcd data back, or rebuild it with `coblobd --restore-records`"));
  } else if (result_.name_holder && result_.name_holder->id > id) {
    context_.report_failure(describe_newer_daemon(*result_.name_holder));
  }
  return context_.failure_reason.empty();
}

bool Admission::verify_saved_identity() {
  const SavedIdentity& identity = saved_.identity;
  result_.is_saved_state_in_history = identity.is_in_history(result_.name_holder, other_nodes_);
  if (!result_.is_saved_state_in_history && !saved_.log_epochs.empty()) {
    context_.report_failure(absl::StrCat("the saved replicas are from a start of node '", context_.config.name,
                                         "' that etcd does not know: it ran on other etcd data. To start without these "
                                         "replicas, move the saved file away"));
    return false;
  }
  result_.predecessors = identity.select_predecessors(result_.name_holder, other_nodes_);
  // The record in etcd may be malformed.
  const std::optional<NodeRecord>& parent =
      result_.name_holder || !result_.is_saved_state_in_history ? result_.name_holder : identity.get_registration();
  if (parent) result_.ancestors = select_ancestors(*parent, shard_nodes_ | result_.predecessors);
  return true;
}

bool Admission::verify_item(const std::string& key, const FaultFinder& find_fault) {
  const std::vector<MetadataItem>& items = result_.snapshot.items;
  const auto found = std::ranges::lower_bound(items, key, {}, &MetadataItem::key);
  return check_item(found != items.end() && found->key == key ? *found : MetadataItem{key}, find_fault);
}

bool Admission::check_item(const MetadataItem& read_item, const FaultFinder& find_fault) {
  if (find_fault(read_item).empty()) return true;
  context_.environment.swap_metadata(make_reading_swap(read_item.key), make_admission_guard(context_, {}),
                                     [this, find_fault](std::optional<SwapResult> result, Time now) {
                                       context_.now = now;
                                       if (result) context_.report_failure(find_fault(result->item));
                                       schedule_retry();
                                     });
  return false;
}

void Admission::schedule_retry() {
  stage_ = Stage::kIdle;
  retry_time_ = context_.now + kIoRetryDelay;
}

}  // namespace coblob::protocol
