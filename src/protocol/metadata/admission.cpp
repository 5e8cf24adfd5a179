#include "protocol/metadata/admission.h"

#include <algorithm>

#include "protocol/cluster/lineage.h"
#include "protocol/format/node_allocation.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/newest_records.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxProbedEarlierNodeCount = 64;
constexpr uint32_t kFirstWireVersionWithTokens = 5;
constexpr const char* kSavedLogAdvice =
    ". If this node's files are from another cluster or are obsolete, move them out of node.state_directory and "
    "persistence.directory instead";

}  // namespace

void request_new_incarnation(Context& context, std::string_view cause) {
  if (!context.failure_reason.empty()) return;
  context.needs_new_incarnation = true;
  context.report_failure(cause);
}

Admission::Admission(Context& context, EtcdLogReader& reader, const SavedState& state,
                     const std::map<ShardId, Epoch>& log_epochs, const LastRun& last_run)
    : context_(context),
      reader_(reader),
      identity_(state, context.config.name),
      earlier_files_(context.config, state, log_epochs),
      last_run_(last_run),
      has_saved_replicas_(!log_epochs.empty() || state.has_unloaded_replicas) {}

std::optional<Admission::Result> Admission::poll_result() {
  if (stage_ == Stage::kIdle && (context_.now >= retry_time_ || checked_positions_ != context_.log.get_positions()))
    start_attempt();
  if (stage_ != Stage::kProbing || !survey_.is_complete()) return std::nullopt;
  stage_ = Stage::kIdle;
  retry_time_ = context_.now + kIoRetryDelay;
  return check_probes() ? make_result() : std::nullopt;
}

void Admission::start_attempt() {
  if (reader_.get_read_count() == 0) return;
  checked_positions_ = context_.log.get_positions();
  retry_time_ = context_.now + kMaxRetryTimeout;
  if (context_.has_etcd_regressed || !reader_.has_adopted_log()) {
    const bool has_saved_log = context_.has_etcd_regressed && context_.log.get_cluster_id() != 0;
    return wait_for_repair(absl::StrCat(reader_.get_problem(), has_saved_log ? kSavedLogAdvice : ""));
  }
  context_.report_failure(find_version_mismatch(context_.config, context_.log));
  if (!context_.failure_reason.empty()) return;
  map_ = build_newest_map(context_.log);
  if (std::string reason = find_wait_reason(); !reason.empty()) return wait_for_repair(std::move(reason));
  check_records();
  if (!context_.failure_reason.empty()) return;
  context_.log.mark_effective(last_run_.position);
  result_ = {.name_value = context_.log.get_newest_value(get_node_key(context_.config.name)),
             .comparisons = make_allocation_comparisons(context_.config.allocation_proof)};
  // The cluster version can rise until this daemon has registered.
  std::ranges::move(
      make_record_comparisons(reader_.get_anchor().location, kVersionKey, context_.log.get_newest_value(kVersionKey)),
      std::back_inserter(result_.comparisons));
  if (const NodeRecord* holder = map_.find_node_by_name(context_.config.name)) result_.name_holder = *holder;
  if (checked_positions_.newest.index == 0) {
    // A daemon of an earlier release can register after the probes. One that comes later cannot read the records.
    result_.comparisons.push_back(
        make_unchanged_records_comparison(reader_.get_anchor().location, reader_.get_base_revision()));
    result_.needs_migration = map_.get_cluster_id() != 0;
  }
  check_allocation();
}

void Admission::check_records() {
  bool has_node_record = false;
  for (const MetadataItem& item : context_.log.get_newest_records()) {
    const Record record = decode_record(item);
    has_node_record = has_node_record || item.key.starts_with(get_node_key(""));
    if (const auto* cluster = std::get_if<ClusterRecord>(&record)) {
      context_.report_failure(find_settings_mismatch(*cluster, context_.config.cluster));
    } else if (std::holds_alternative<ShardUpdate>(record) && map_.get_cluster_id() == 0) {
      context_.report_failure("etcd has shard records but no cluster record. Put it back");
    } else if (const auto* unreadable = std::get_if<UnreadableRecord>(&record)) {
      const bool is_replaceable = unreadable->is_malformed && item.key == get_node_key(context_.config.name);
      if (!is_replaceable) context_.report_failure(unreadable->cause);
    }
  }
  if (map_.get_cluster_id() != 0 && !has_node_record)
    context_.report_failure("etcd has a cluster record but no node records. Put them back");
}

std::string Admission::find_wait_reason() const {
  const RecordLog& log = context_.log;
  if (std::string fault = find_last_run_fault(last_run_, log); !fault.empty()) return fault;
  if (std::string fault = earlier_files_.find_fault(log); !fault.empty()) return fault;
  if (const ClusterVersion version = context_.saved_cluster_version; version > get_newest_version(log)) {
    return absl::StrCat("this node's files have cluster version ", version, ", but etcd has version ",
                        get_newest_version(log), ". Run `coblob upgrade finalize` on another node", kSavedLogAdvice);
  }
  // A repair can come from an outdated node, and only the voters that have kept their logs can tell.
  if (context_.is_blank && has_pending_repair(log) && !is_forced_repair(*find_last_repair(log))) {
    return "this node has lost its record log, and waits until the other voters have confirmed the repair of etcd. If "
           "too few of them have a log, run `coblob repair-etcd --force`";
  }
  return "";
}

void Admission::check_allocation() {
  const NodeId highest_id = get_used_numbers(map_).node_id;
  MetadataCall call =
      make_fixed_call({make_allocation_comparisons(context_.config.allocation_proof), {make_node_counter_read()}});
  call.is_expected = std::mem_fn(&TransactionResult::has_succeeded);
  stage_ = Stage::kCheckingAllocation;
  context_.environment.run_transaction(std::move(call),
                                       [this, highest_id](const std::optional<TransactionResult>& result, Time now) {
                                         context_.now = now;
                                         stage_ = Stage::kIdle;
                                         retry_time_ = now + (result ? kMaxRetryTimeout : kIoRetryDelay);
                                         if (result) handle_allocation_check(*result, highest_id);
                                       });
}

void Admission::handle_allocation_check(const TransactionResult& result, NodeId highest_id) {
  const NodeId id = context_.config.id;
  if (!result.has_succeeded)
    return request_new_incarnation(context_, absl::StrCat("etcd no longer holds the allocation of node ID ", id));
  if (const NodeId last_id = decode_node_counter(result.ranges.front()).value_or(kNoNode); last_id < highest_id) {
    return wait_for_repair(absl::StrCat("etcd has lost data: its node counter is ", last_id, ", but ID ", highest_id,
                                        " has been used. Put the current etcd data back, or run `coblob repair-etcd`"));
  }
  if (get_recorded_nodes(map_).contains(id) || (result_.name_holder && result_.name_holder->id > id))
    return request_new_incarnation(context_, absl::StrCat("node ID ", id, " is not new"));
  wait_reason_.clear();
  start_probes();
}

void Admission::start_probes() {
  probed_nodes_.clear();
  const std::optional<NodeRecord>& holder = result_.name_holder;
  if (holder && map_.get_roster().contains(holder->id)) probed_nodes_.push_back(*holder);
  // Before the first entry, any node can have an earlier release. Those that started last are the likeliest to run.
  std::vector<NodeId> nodes;
  if (checked_positions_.newest.index == 0) nodes = map_.get_roster().to_vector();
  for (; !nodes.empty() && probed_nodes_.size() < kMaxProbedEarlierNodeCount; nodes.pop_back())
    probed_nodes_.push_back(*map_.find_node(nodes.back()));
  std::set<std::string> addresses;
  for (const NodeRecord& node : probed_nodes_) addresses.insert(node.address);
  stage_ = Stage::kProbing;
  survey_.start_survey(addresses);
}

bool Admission::check_probes() {
  for (const NodeRecord& node : probed_nodes_) {
    const AddressSurvey::Answer& answer = survey_.get_answers().at(node.address);
    // No daemon without a token registers after one with a token, so it belongs to another cluster.
    const bool is_other_cluster = node.token != 0 && answer.wire_version < kFirstWireVersionWithTokens;
    if (answer.state == ProbeResult::State::kAnswered && answer.wire_version != kWireVersion && !is_other_cluster) {
      context_.report_failure(absl::StrCat(
          "the running node '", node.name, "' at ", node.address, " has peer message version ", answer.wire_version,
          ", but this daemon has version ", kWireVersion, "; stop all nodes before you upgrade them"));
    }
    if (node.name != context_.config.name) continue;
    result_.is_name_holder_silent = answer.state == ProbeResult::State::kSilent;
    if (survey_.has_answered(node)) {
      context_.report_failure(absl::StrCat("node.name '", node.name, "' belongs to the daemon at ", node.address,
                                           ", which is still running"));
    }
  }
  return context_.failure_reason.empty();
}

std::optional<Admission::Result> Admission::make_result() {
  const std::optional<NodeRecord>& holder = result_.name_holder;
  NodeSet other_nodes;  // The known incarnations of other names.
  for (const NodeId node : (map_.get_roster() | map_.get_ended_nodes()).to_vector()) {
    const NodeRecord* record = map_.find_node(node);
    if (record == nullptr || record->name == context_.config.name) continue;
    for (const Incarnation& incarnation : get_lineage(*record)) other_nodes.insert(incarnation.id);
  }
  result_.is_saved_state_in_history = identity_.is_in_history(holder, other_nodes);
  if (!result_.is_saved_state_in_history && has_saved_replicas_) {
    context_.report_failure(absl::StrCat("the saved replicas are from a start of node '", context_.config.name,
                                         "' that etcd does not know: it ran on other etcd data. To start without these "
                                         "replicas, move the saved file away"));
    return std::nullopt;
  }
  result_.predecessors = identity_.select_predecessors(holder, other_nodes);
  // The record in etcd may be malformed.
  const std::optional<NodeRecord>& parent =
      holder || !result_.is_saved_state_in_history ? holder : identity_.get_registration();
  if (parent) result_.ancestors = select_ancestors(*parent, get_shard_nodes(map_) | result_.predecessors);
  map_ = {};
  return std::move(result_);
}

void Admission::wait_for_repair(std::string reason) {
  if (reason != wait_reason_ && !reason.empty() && !context_.has_etcd_regressed)
    context_.write_log(LogLevel::kWarning, reason);
  wait_reason_ = std::move(reason);
  if (wait_reason_.empty()) retry_time_ = context_.now;
  if (wait_reason_.empty() || context_.now < next_address_time_) return;
  // etcd can lose the key again.
  next_address_time_ = context_.now + kMaxRetryTimeout + 20ms * context_.config.expected_node_count;
  reader_.request_read();
  context_.environment.run_transaction(
      make_fixed_call(make_waiting_notice(context_.config.name, context_.config.address)),
      [](const std::optional<TransactionResult>& /*result*/, Time /*now*/) {});
}

}  // namespace coblob::protocol
