#include "protocol/metadata/etcd_log_reader.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/metadata/greeting.h"
#include "protocol/metadata/version_checks.h"

namespace coblob::protocol {
namespace {

// A writer that finds at most this many unknown entries in etcd reads them at once.
constexpr uint64_t kMaxEagerReadCount = 8;
constexpr Duration kReadDelayPerNode = 1ms;

std::string describe_etcd_problem(std::string_view finding) {
  return absl::StrCat(std::string(finding), ". Check etcd.endpoints, leave one etcd, and run `coblob repair-etcd`");
}

std::string describe_damage(const std::string& damage) {
  return describe_etcd_problem("the record log in etcd is damaged: " + damage);
}

std::string describe_short_log(const RecordPosition& head, const RecordPosition& own_position) {
  return describe_etcd_problem(
      absl::StrCat("etcd was restored from an older state or has lost data: its record log ",
                   head.index == 0 ? "is missing" : absl::StrCat("ends with entry ", head.index),
                   ", but this node holds entry ", own_position.index));
}

std::string describe_other_branch(const RecordPosition& head, const RecordPosition& own_position) {
  return describe_etcd_problem(
      absl::StrCat("etcd was restored from an older state, filled with copied keys or given to another cluster: its "
                   "record log, which "
                   "ends with entry ",
                   head.index, ", does not contain entry ", own_position.index, " of this node"));
}

}  // namespace

std::string EtcdLogReader::get_problem() const {
  return !problem_.empty() || auditor_.get_damage().empty() ? problem_ : describe_damage(auditor_.get_damage());
}

EtcdLogAnchor EtcdLogReader::get_anchor() const {
  return make_anchor(location_, context_.log.find_entry(context_.log.get_newest_position().index));
}

void EtcdLogReader::run_timers() {
  if (is_read_in_flight_) return;
  const RecordPosition& newest = context_.log.get_newest_position();
  // The new entries come from an etcd that has this node's branch, perhaps after a repair.
  if (context_.has_etcd_regressed && newest != read_start_position_ && check_time_ == kDistantFuture) request_check();
  if (newest.index >= required_index_) delayed_read_time_ = kDistantFuture;
  check_isolation();
  if (context_.now < get_next_read_time()) return;
  is_read_in_flight_ = true;
  is_check_in_flight_ = check_time_ != kDistantFuture;
  next_read_time_ = delayed_read_time_ = check_time_ = kDistantFuture;
  read_start_position_ = newest;
  poll_head();
}

// Peers ignore a node that has been removed, so only etcd can tell it.
void EtcdLogReader::check_isolation() {
  if (!context_.has_joined || context_.now < next_isolation_check_time_) return;
  next_isolation_check_time_ = context_.now + kIoRetryDelay;
  if (2 * context_.detector.get_responsive_nodes().size() > context_.detector.get_expected_nodes().size()) return;
  // In an overload all nodes are in this state, so the interval grows with their number.
  const Duration interval = 2 * context_.detector.get_responsiveness_timeout() + draw_poll_interval() / 8;
  next_read_time_ = std::min(next_read_time_, context_.now + interval);
}

void EtcdLogReader::record_transaction(const EtcdLogAnchor& anchor, const EtcdLogState& state,
                                       std::optional<RecordEntry> stored_entry) {
  if (state.contains(anchor) == context_.has_etcd_regressed) request_read();
  if (state.location && anchor.location == location_) location_ = *state.location;
  if (!state.contains(anchor)) return;
  const uint64_t head_index = state.head.index + (stored_entry ? 1 : 0);
  if (stored_entry && context_.log.contains(state.head)) {
    stored_entry->position.index = head_index;
    context_.log.adopt_segment({state.head, {std::move(*stored_entry)}});
    return notify_listeners();
  }
  const uint64_t newest_index = context_.log.get_newest_position().index;
  if (head_index <= newest_index + kMaxEagerReadCount) return request_index(head_index);
  // A failover has many writers, and each would read the entries of all others. The roots read them instead.
  required_index_ = std::max(required_index_, head_index);
  if (delayed_read_time_ == kDistantFuture) delayed_read_time_ = draw_delayed_read_time();
}

void EtcdLogReader::request_index(uint64_t index) {
  if (index <= context_.log.get_newest_position().index) return;
  required_index_ = std::max(required_index_, index);
  delayed_read_time_ = kDistantPast;
}

Time EtcdLogReader::draw_delayed_read_time() {
  const Duration spread = kReadDelayPerNode * static_cast<int64_t>(1 + context_.log.get_newest_roster().size());
  return context_.now + spread / 4 + Duration(random_() % spread.count());
}

void EtcdLogReader::run_read(const EtcdLogAnchor& anchor, MetadataTransaction transaction,
                             ResultHandler handle_result) {
  MetadataCall call = make_fixed_call(std::move(transaction));
  // Another endpoint may have the log that this one lacks.
  call.is_expected = [anchor](const TransactionResult& result) {
    const EtcdLogState state = decode_log_state(anchor, result);
    return state.contains(anchor) && state.head.index != 0;
  };
  context_.environment.run_transaction(std::move(call), [this, anchor, handle_result = std::move(handle_result)](
                                                            const std::optional<TransactionResult>& result, Time now) {
    context_.now = context_.etcd_read_time = now;
    context_.has_etcd_read_failed = !result;
    if (!result) return schedule_next_read();
    const EtcdLogState state = decode_log_state(anchor, *result);
    if (!state.location)
      return finish_read(describe_etcd_problem(absl::StrCat("key '", kLogLocationKey, "' in etcd is malformed")));
    if (*state.location != anchor.location) {
      location_ = *state.location;
      // Endpoints that disagree must not cause a busy loop.
      if (std::exchange(has_followed_location_, true)) return schedule_next_read();
      return poll_head();
    }
    etcd_head_ = state.head;
    handle_result(*result, state);
  });
}

void EtcdLogReader::poll_head() {
  const EtcdLogAnchor anchor = get_anchor();
  run_read(anchor, make_poll_transaction(anchor),
           [this, anchor](const TransactionResult& result, const EtcdLogState& state) {
             if (anchor.position.index == 0) return read_image();
             if (!state.contains(anchor)) return handle_missing_anchor(anchor, state.head, decode_entry_count(result));
             if (context_.has_joined) trimmer_.record_poll(anchor, state.head.index, decode_entry_count(result));
             if (!context_.log.contains(state.head))
               return read_segment(anchor, state.anchor_revision, /*is_exhaustive=*/false);
             if (auditor_.is_audit_due(result.revision, decode_entry_count(result))) return audit_log(anchor);
             finish_read("");
           });
}

// The whole log is read only if that can help, because all nodes do this after a restore.
void EtcdLogReader::handle_missing_anchor(const EtcdLogAnchor& anchor, const RecordPosition& head,
                                          uint64_t entry_count) {
  const uint64_t index = anchor.position.index;
  if (head.index < index && context_.log.contains(head)) return finish_read(describe_short_log(head, anchor.position));
  const bool may_be_trimmed = index + entry_count <= head.index;
  if (may_be_trimmed || index > context_.log.get_effective_position().index) return read_image();
  finish_read(describe_other_branch(head, anchor.position));
}

void EtcdLogReader::read_segment(const EtcdLogAnchor& anchor, Revision anchor_revision, bool is_exhaustive) {
  run_read(
      anchor, make_segment_read(anchor, anchor_revision, is_exhaustive),
      [this, anchor, anchor_revision, is_exhaustive](const TransactionResult& result, const EtcdLogState& /*state*/) {
        const std::optional<RecordSegment> segment = decode_segment(anchor, result);
        if (!segment && !is_exhaustive) return read_segment(anchor, anchor_revision, /*is_exhaustive=*/true);
        const RecordPosition previous = context_.log.get_newest_position();
        if (!segment || context_.log.adopt_segment(*segment) != Adoption::kAdopted) return read_image();
        finish_read("");
        if (context_.log.get_newest_position() != previous) notify_listeners();
      });
}

void EtcdLogReader::read_image() {
  const EtcdLogAnchor anchor = get_anchor();
  run_read(anchor, make_image_read(anchor),
           [this, anchor](const TransactionResult& result, const EtcdLogState& /*state*/) {
             if (const ClusterVersion version = decode_cluster_version(find_image_value(anchor, result, kVersionKey));
                 version > context_.config.max_cluster_version)
               return refuse_later_version(version, find_image_value(anchor, result, std::string(kClusterKey)));
             auto image = decode_image(anchor, result);
             if (const auto* damage = std::get_if<std::string>(&image)) return finish_read(describe_damage(*damage));
             adopt_image(anchor, std::get<RecordLogImage>(std::move(image)), result.revision);
           });
}

// A joined node has been removed, unless this etcd has another cluster or branch. It cannot read which, so it continues
// while it has a quorum.
void EtcdLogReader::refuse_later_version(ClusterVersion version, const std::string& cluster_value) {
  const bool is_own_cluster = cluster_value == context_.log.get_newest_value(std::string(kClusterKey));
  const std::string cause = describe_later_version(context_.config, version);
  if (!context_.has_joined || (is_own_cluster && !context_.quorum_lease.is_valid()))
    return context_.report_failure(cause);
  finish_read(cause);
}

void EtcdLogReader::audit_log(const EtcdLogAnchor& anchor) {
  run_read(anchor, make_image_read(anchor),
           [this, anchor](const TransactionResult& result, const EtcdLogState& /*state*/) {
             auditor_.record_audit(anchor, result);
             finish_read("");
           });
}

void EtcdLogReader::adopt_image(const EtcdLogAnchor& anchor, RecordLogImage image, Revision revision) {
  const RecordPosition head = image.get_newest_position();
  const RecordPosition previous = context_.log.get_newest_position();
  adopt_reported_branch(image);
  const Adoption adoption = context_.log.adopt_image(std::move(image));
  if (adoption == Adoption::kOtherBranch) probe_voter();
  if (adoption == Adoption::kContradiction) {
    return finish_read(
        "etcd holds entries that have taken effect and contradict those of this node: it has another cluster, or was "
        "repaired with --force, and other nodes may be serving from it. Check etcd.endpoints, and run "
        "`coblob repair-etcd` for the ways back");
  }
  if (adoption != Adoption::kAdopted) return finish_read(describe_other_branch(head, anchor.position));
  const RecordPosition& newest = context_.log.get_newest_position();
  if (head.index < anchor.position.index && newest != head)
    return finish_read(describe_short_log(head, anchor.position));
  base_revision_ = revision;
  finish_read("");
  if (newest != previous) notify_listeners();
}

// Only a later entry shows in etcd that an entry has taken effect, and a starting node adopts nothing from its peers.
void EtcdLogReader::probe_voter() {
  const RecordLog& log = context_.log;
  const std::vector<NodeId> voters = log.get_voters_after(log.get_effective_position().index).get_nodes().to_vector();
  if (context_.has_joined || voters.empty()) return;
  const auto handle_answer = [this](const ProbeResult& probe, Time now) {
    context_.now = now;
    if (probe.wire_version != kWireVersion) return;
    if (const auto greeting = decode_extensible_object<Greeting>(as_byte_span(probe.greeting)))
      reported_effective_position_ = greeting->positions.effective;
  };
  context_.environment.probe_address(log.find_node(voters[random_() % voters.size()])->address, handle_answer);
}

// The ID of a position is random, so an answer from another branch or cluster matches no entry of image.
void EtcdLogReader::adopt_reported_branch(const RecordLogImage& image) {
  const RecordPosition effective = std::exchange(reported_effective_position_, {});
  const std::vector<RecordEntry>& entries = image.entries;
  if (effective.index <= image.effective.index || std::ranges::count(entries, effective, &RecordEntry::position) == 0)
    return;
  context_.log.adopt_segment({entries.front().position, {entries.begin() + 1, entries.end()}, effective});
}

void EtcdLogReader::finish_read(std::string problem) {
  ++read_count_;
  has_adopted_log_ = has_adopted_log_ || problem.empty();
  const bool had_regressed = std::exchange(context_.has_etcd_regressed, !problem.empty());
  has_discovered_change_ = context_.has_etcd_regressed != had_regressed && !is_check_in_flight_;
  if (context_.has_etcd_regressed && !had_regressed) context_.write_log(LogLevel::kWarning, problem);
  if (had_regressed && !context_.has_etcd_regressed)
    context_.write_log(LogLevel::kInfo, "etcd has the current records again");
  problem_ = std::move(problem);
  schedule_next_read();
}

void EtcdLogReader::schedule_next_read() {
  is_read_in_flight_ = has_followed_location_ = false;
  // Another transaction sets it again if the entries exist.
  if (delayed_read_time_ == kDistantFuture) required_index_ = 0;
  next_read_time_ = std::min(next_read_time_, context_.now + draw_poll_interval());
}

Duration EtcdLogReader::draw_poll_interval() {
  const auto node_count = static_cast<int64_t>(std::max(context_.log.get_newest_roster().size(), kReplicaCount));
  const int64_t starting_count = std::max<int64_t>(node_count, context_.config.expected_node_count);
  const Duration mean =
      context_.has_joined || context_.has_etcd_regressed ? 250ms * node_count : kIoRetryDelay + 20ms * starting_count;
  return mean / 2 + Duration(random_() % mean.count());
}

void EtcdLogReader::notify_listeners() {
  for (const std::function<void()>& listener : listeners_) listener();
}

}  // namespace coblob::protocol
