#include "protocol/metadata/etcd_repair.h"

#include <absl/strings/escaping.h>

#include "protocol/format/node_allocation.h"
#include "protocol/metadata/version_checks.h"
#include "protocol/quorum/operator_entries.h"

namespace coblob::protocol {
namespace {

// The first read to end after a request can have started before it.
constexpr uint64_t kFreshReadCount = 2;
constexpr const char* kChangedEtcd = "etcd or this node's record log has changed during the repair; repeat it";
constexpr const char* kUnansweredRead = "etcd does not answer; check etcd.endpoints";

// True if the last repair was one with --new-cluster.
bool has_new_cluster_id(const RecordLog& log) {
  const RecordEntry* repair = find_last_repair(log);
  return repair != nullptr && std::ranges::count(repair->changes, kClusterKey, &RecordChange::key) != 0;
}

}  // namespace

Result<CommandProgress> EtcdRepair::poll_command(const RepairOptions& options, const NodeSet& missing_voters) {
  const bool is_abandoned = options != options_ || context_.now > last_poll_time_ + kMaxRetryTimeout;
  if (is_abandoned && copy_writer_.is_running()) return CommandProgress{false, "Waiting for an earlier repair."};
  last_poll_time_ = context_.now;
  if (is_abandoned || stage_ == Stage::kIdle) {
    stage_ = Stage::kIdle;
    options_ = options;
    if (Outcome outcome = validate_options(); !outcome) return outcome;
    stage_ = Stage::kReadingLog;
    command_id_ = context_.allocate_id();
    read_count_ = metadata_.get_reader().get_read_count();
    failure_.clear();
    is_contradicted_ = false;
  }
  Result<CommandProgress> progress = advance_command(missing_voters);
  if (!progress || progress->is_done) stage_ = Stage::kIdle;
  return progress;
}

Outcome EtcdRepair::validate_options() const {
  if (!options_.is_forced && (options_.is_new_cluster || !options_.absent_names.empty()))
    return {Status::kInvalidArgument, "node names and --new-cluster require --force"};
  for (const std::string& name : options_.absent_names) {
    if (name == context_.config.name)
      return {Status::kInvalidArgument, absl::StrCat("node '", name, "' is the one that runs this command")};
    if (context_.log.get_cluster_id() != 0 && context_.log.get_newest_value(get_node_key(name)).empty())
      return {Status::kInvalidArgument, "the cluster has no node with the name '" + absl::CHexEscape(name) + "'"};
  }
  return {};
}

void EtcdRepair::read_keys() {
  stage_ = Stage::kReadingKeys;
  const std::string cluster_key(kClusterKey);
  const EtcdLogLocation location = metadata_.get_reader().get_anchor().location;
  const MetadataOperation cluster_read{.range = {get_etcd_record_key(location, cluster_key)}};
  const MetadataOperation version_read{.range = {get_etcd_record_key(location, kVersionKey)}};
  const NodeId highest_id = get_used_numbers(build_newest_map(context_.log)).node_id;
  context_.environment.run_transaction(
      make_fixed_call(
          {.on_success = {make_node_counter_read(), make_waiting_address_read(), cluster_read, version_read}}),
      [this, cluster_key, highest_id, id = command_id_](const std::optional<TransactionResult>& result, Time now) {
        context_.now = now;
        if (id != command_id_) return;
        if (!result) return void(failure_ = kUnansweredRead);
        last_allocated_id_ = decode_node_counter(result->ranges[0]).value_or(kNoNode);
        is_counter_usable_ = last_allocated_id_ >= highest_id;
        waiting_addresses_.clear();
        for (const KeyState& state : result->ranges[1].keys) waiting_addresses_.insert(state.value);
        const std::vector<KeyState>& keys = result->ranges[2].keys;
        const Record record = decode_record({cluster_key, keys.empty() ? "" : keys.front().value});
        const auto* cluster = std::get_if<ClusterRecord>(&record);
        etcd_cluster_id_ = cluster != nullptr ? cluster->cluster_id : 0;
        const std::vector<KeyState>& version_keys = result->ranges[3].keys;
        etcd_version_ = decode_cluster_version(version_keys.empty() ? "" : version_keys.front().value);
        context_.has_etcd_regressed ? compare_stored_log() : choose_next_stage();
      });
}

void EtcdRepair::compare_stored_log() {
  const EtcdLogAnchor anchor = metadata_.get_reader().get_anchor();
  const auto compare_logs = [this, anchor, id = command_id_](const std::optional<TransactionResult>& result, Time now) {
    context_.now = now;
    if (id != command_id_) return;
    if (!result) return void(failure_ = kUnansweredRead);
    const std::optional<EtcdLogLocation> location = decode_log_state(anchor, *result).location;
    if (location && location != anchor.location) return void(failure_ = kChangedEtcd);
    auto image = decode_image(anchor, *result);
    if (auto* stored_log = std::get_if<RecordLogImage>(&image)) {
      // The operator may delete these records, and then repeat the command.
      if (RecordLog log;
          log.adopt_image(*stored_log) == Adoption::kAdopted && log.get_cluster_id() == context_.log.get_cluster_id())
        context_.last_run_numbers.raise_to(get_used_numbers(build_newest_map(log)));
      RecordLog log;
      log.adopt_image(context_.log.make_image());
      is_contradicted_ = log.adopt_image(std::move(*stored_log)) == Adoption::kContradiction;
    }
    choose_next_stage();
  };
  context_.environment.run_transaction(make_fixed_call(make_image_read(anchor)), compare_logs);
}

void EtcdRepair::choose_next_stage() {
  if (is_etcd_current() && has_pending_repair(context_.log) && has_requested_repair()) {
    stage_ = Stage::kAwaitingEffect;
    quorum_check_time_ = context_.now + kQuorumCheckDelay;
    repair_index_ = find_last_repair(context_.log)->position.index;
  } else {
    stage_ = Stage::kSurveying;
    start_survey();
  }
}

Result<CommandProgress> EtcdRepair::advance_command(const NodeSet& missing_voters) {
  if (!failure_.empty()) return Outcome(Status::kOutcomeUnknown, failure_);
  EtcdLogReader& reader = metadata_.get_reader();
  const bool has_fresh_read = reader.get_read_count() >= read_count_ + kFreshReadCount;
  if (!has_fresh_read && stage_ != Stage::kCopying) reader.request_audit();
  if (stage_ == Stage::kReadingLog && has_fresh_read) read_keys();
  if (stage_ <= Stage::kReadingKeys)
    return CommandProgress{
        false, context_.has_etcd_read_failed ? "Waiting for etcd, which does not answer." : "Reading etcd."};
  if (stage_ == Stage::kSurveying)
    return survey_.is_complete() ? finish_survey() : CommandProgress{false, "Asking the voters for their positions."};
  if (stage_ == Stage::kCopying || !has_fresh_read) return CommandProgress{false, "Copying the record log to etcd."};
  return await_effect(missing_voters);
}

bool EtcdRepair::is_etcd_current() const {
  return !context_.has_etcd_regressed && metadata_.describe_problem().empty() && context_.log.get_cluster_id() != 0 &&
         is_counter_usable_;
}

bool EtcdRepair::has_requested_repair() const {
  const RecordLog& log = context_.log;
  const RecordEntry* repair = find_last_repair(log);
  if (repair == nullptr || (options_.is_forced && !is_forced_repair(*repair))) return false;
  if (options_.is_new_cluster && !has_new_cluster_id(log)) return false;
  if (!plan_declaration(log, build_newest_map(log), options_.absent_names, {}).changes.empty()) return false;
  for (uint64_t index = repair->position.index; index <= log.get_newest_position().index; ++index) {
    if (log.find_entry(index)->kind == EntryKind::kShardChange) return false;
  }
  return true;
}

void EtcdRepair::start_survey() {
  std::set<std::string> addresses = waiting_addresses_;
  const RecordLog& log = context_.log;
  // The recorded addresses of a copy are those of the original cluster.
  if (!options_.is_new_cluster) {
    const NodeSet voters = log.get_recent_voters();
    for (const NodeId voter : voters.to_vector()) addresses.insert(log.find_node(voter)->address);
  }
  addresses.erase(context_.config.address);
  survey_.start_survey(addresses);
}

std::vector<SurveyedDaemon> EtcdRepair::get_surveyed_daemons() const {
  const uint64_t cluster_id = context_.log.get_cluster_id();
  std::vector<SurveyedDaemon> daemons{{context_.config.address, make_greeting(context_)}};
  for (const auto& [address, answer] : survey_.get_answers()) {
    const std::optional<Greeting>& greeting = answer.greeting;
    if (greeting && (cluster_id == 0 || greeting->cluster_id == 0 || greeting->cluster_id == cluster_id))
      daemons.push_back({address, *greeting});
  }
  return daemons;
}

Result<CommandProgress> EtcdRepair::finish_survey() {
  const RecordLog& log = context_.log;
  const std::vector<SurveyedDaemon> daemons = get_surveyed_daemons();
  // A copy would drop the entries that a working cluster appends meanwhile.
  if (is_etcd_current() && find_longer_log(log, daemons, /*accepts_pending=*/false).empty()) {
    if (!has_pending_repair(log) && has_requested_repair()) return await_effect({});
    const bool has_quorum =
        options_.is_forced ? find_repair_obstacle(log, daemons, {}).empty() : !has_pending_repair(log);
    if (has_quorum && (context_.has_joined || !options_.is_new_cluster))
      return CommandProgress{true, "etcd has the whole record log of this node, and needs no repair."};
  }
  if (Outcome outcome = check_cluster_id(); !outcome) return outcome;
  // This release takes the entries of a later one for damage.
  if (const ClusterVersion version = find_highest_version(daemons); version > context_.config.max_cluster_version)
    return Outcome(Status::kPermissionDenied, describe_later_version(context_.config, version));
  if (is_contradicted_) {
    return Outcome(
        Status::kPermissionDenied,
        "etcd holds entries that have taken effect and contradict those of this node, as after `coblob "
        "repair-etcd --force` without it, and other nodes may be serving from them. To join those, move this "
        "node's files out of node.state_directory and persistence.directory. To give up their writes instead, stop all "
        "of them, "
        "delete the cluster's keys in etcd, and repeat this command");
  }
  for (const auto& [address, greeting] : daemons) {
    if (std::ranges::count(options_.absent_names, greeting.node_name) == 0) continue;
    return Outcome(Status::kInvalidArgument,
                   absl::StrCat("node '", greeting.node_name, "' at ", address, " is running; stop it, or omit it"));
  }
  if (std::string obstacle = find_repair_obstacle(log, daemons, options_); !obstacle.empty())
    return Outcome(Status::kPermissionDenied, std::move(obstacle));
  if (Outcome outcome = write_copy(daemons); !outcome) return outcome;
  return CommandProgress{false, "Copying the record log to etcd."};
}

// A repair replaces all records in etcd, and another cluster may be using them.
Outcome EtcdRepair::check_cluster_id() const {
  if (options_.is_new_cluster && context_.has_joined)
    return {Status::kInvalidArgument, "--new-cluster opens copies of saved files, but this node is serving"};
  const uint64_t cluster_id = context_.log.get_cluster_id();
  const bool is_own_etcd =
      etcd_cluster_id_ == cluster_id && (!options_.is_new_cluster || has_new_cluster_id(context_.log));
  if (etcd_cluster_id_ == 0 || cluster_id == 0 || is_own_etcd) return {};
  return {
      Status::kPermissionDenied,
      absl::StrCat("etcd holds cluster ", etcd_cluster_id_, ", whose records a repair of ",
                   options_.is_new_cluster ? "a new cluster" : absl::StrCat("cluster ", cluster_id),
                   " would replace. Check etcd.endpoints and cluster.name. If no node needs those records, delete the "
                   "cluster's keys in etcd first")};
}

ClusterVersion EtcdRepair::find_highest_version(const std::vector<SurveyedDaemon>& daemons) const {
  ClusterVersion version = etcd_version_;
  for (const auto& [address, greeting] : daemons) version = std::max(version, greeting.cluster_version);
  return version;
}

Outcome EtcdRepair::write_copy(const std::vector<SurveyedDaemon>& daemons) {
  const RecordLog& log = context_.log;
  const ClusterMap map = build_newest_map(log);
  Declaration declaration = plan_declaration(log, map, options_.absent_names, {});
  UsedNumbers used = get_used_numbers(map);
  used.raise_to({.node_id = last_allocated_id_});
  for (const auto& [address, greeting] : daemons) used.raise_to(greeting.last_run_numbers);
  std::vector<RecordChange> changes;
  if (options_.is_forced) {
    const bool has_state_age = !context_.has_joined && save_time_ > WallTime::zero();
    const Duration state_age = has_state_age ? context_.environment.read_wall_clock() - save_time_ : Duration::zero();
    used.epoch = Epoch{used.epoch + count_skipped_epochs(used.epoch, state_age, random_())};
    std::optional<std::vector<RecordChange>> losses = plan_shard_losses(log, map, used);
    if (!losses) return {Status::kResourceExhausted, absl::StrCat("the next epoch exceeds the limit of ", kMaxEpoch)};
    changes = std::move(*losses);
    // Only a forced repair can drop a finalization that has taken effect, and the replicas can have its formats.
    if (const ClusterVersion version = find_highest_version(daemons); version > get_newest_version(log))
      changes.push_back(log.make_change(encode_record(VersionRecord{version})));
  }
  std::ranges::move(declaration.changes, std::back_inserter(changes));
  if (options_.is_new_cluster) {
    auto cluster = std::get<ClusterRecord>(log.get_newest_record(std::string(kClusterKey)));
    cluster.cluster_id = random_() | 1;
    changes.push_back(log.make_change(encode_record(cluster)));
  }
  RecordLogImage image = append_repair_entries(log, context_.config.id, changes, declaration.forced_voters,
                                               kMaxChangesPerEntry, [this] { return random_() | 1; });
  context_.write_log(LogLevel::kWarning, "an operator copies the record log up to entry ",
                     log.get_newest_position().index, " to etcd", options_.is_forced ? " with --force" : "");
  stage_ = Stage::kCopying;
  repair_index_ = image.get_newest_position().index;
  copy_writer_.write_copy(std::move(image), make_allocation_reset(get_last_reserved_id(used)),
                          [this](std::string failure) {
                            failure_ = std::move(failure);
                            stage_ = Stage::kAwaitingEffect;
                            quorum_check_time_ = context_.now + kQuorumCheckDelay;
                            read_count_ = metadata_.get_reader().get_read_count();
                            metadata_.get_reader().request_read();
                          });
  return {};
}

// A voter can have stopped since the repair was written.
Outcome EtcdRepair::check_quorum(bool is_forced) {
  if (stage_ == Stage::kAwaitingEffect && context_.now >= quorum_check_time_) {
    stage_ = Stage::kCheckingQuorum;
    start_survey();
  }
  if (stage_ != Stage::kCheckingQuorum || !survey_.is_complete()) return {};
  stage_ = Stage::kAwaitingEffect;
  quorum_check_time_ = context_.now + kQuorumCheckDelay;
  const std::string obstacle = find_repair_obstacle(context_.log, get_surveyed_daemons(), {.is_forced = is_forced});
  return obstacle.empty() ? Outcome() : Outcome(Status::kPermissionDenied, "the repair is in etcd, but " + obstacle);
}

Result<CommandProgress> EtcdRepair::await_effect(const NodeSet& missing_voters) {
  const RecordLog& log = context_.log;
  const RecordEntry* repair = find_last_repair(log);
  // A log trims only entries that have taken effect.
  const bool is_trimmed = repair == nullptr && log.get_first_index() > repair_index_;
  if (context_.has_etcd_regressed || (repair == nullptr && !is_trimmed))
    return Outcome(Status::kOutcomeUnknown, kChangedEtcd);
  if (has_pending_repair(log)) {
    if (Outcome outcome = check_quorum(is_forced_repair(*repair)); !outcome) return outcome;
    return CommandProgress{false, missing_voters.empty()
                                      ? "Waiting for a quorum to confirm the repair."
                                      : absl::StrCat("Waiting for a quorum to confirm the repair. Missing voters: ",
                                                     format_node_names(get_node_names(log, missing_voters)), ".")};
  }
  return CommandProgress{true, (is_trimmed ? options_.is_forced : is_forced_repair(*repair))
                                   ? "Repaired etcd. Every shard answers data_lost until you run `coblob "
                                     "accept-data-loss`."
                                   : "Repaired etcd."};
}

}  // namespace coblob::protocol
