#include "protocol/metadata/regression_detector.h"

#include "protocol/cluster/branch_order.h"
#include "protocol/cluster/lineage.h"
#include "protocol/cluster/record_restore.h"
#include "protocol/format/rebuild_items.h"

namespace coblob::protocol {
namespace {

// The revision of an empty etcd, which no key has.
constexpr Revision kUnmatchableRevision = 1;
constexpr std::string_view kRebuildCause =
    "etcd was rebuilt with `coblobd --restore-records` while this node was running";

}  // namespace

MetadataItem make_reading_swap(std::string key) { return {.key = std::move(key), .revision = kUnmatchableRevision}; }

MetadataGuard make_guard(const Context& context, const RecordMark& witness) {
  return {context.config.history, witness.key, witness.revision};
}

bool is_in_own_lineage(const Context& context, const MetadataItem& item) {
  if (item.key != get_node_key(context.config.name)) return true;
  const std::optional<NodeRecord> node = decode_node_record(item);
  return node ? check_descent(*node, {context.config.id, get_incarnation_token(context.config)}) != Descent::kRefuted
              : item.revision != 0;
}

std::string describe_fork(const std::string& witness) {
  return absl::StrCat(
      witness, " shard records that contradict those of this node, so one of the two ",
      "has followed an etcd that was restored from an older state. That is probably this node, but its saved file can ",
      "be the current one, so keep it. Put the current etcd data back and start this node again: it ",
      "refuses to start if that data lacks its records");
}

std::string describe_declaration(const std::string& node_name) {
  return absl::StrCat("an operator has declared node '", node_name, "' destroyed");
}

void RegressionDetector::run_timers() {
  if (!context_.has_etcd_regressed || is_verification_in_flight_ || context_.now < next_verification_time_) return;
  check_own_declaration();
  verify_mark(lost_mark_);
}

void RegressionDetector::compare_branches(const std::vector<MetadataItem>& own_items) {
  if (std::exchange(is_comparison_in_flight_, true)) return;
  context_.environment.read_metadata(
      0, make_guard(context_, {}),
      [this, own_marks = get_record_marks(own_items)](std::optional<MetadataChanges> changes, Time now) {
        context_.now = now;
        is_comparison_in_flight_ = false;
        if (!changes || changes->history != context_.config.history ||
            get_record_mark(changes->find_item(std::string(kClusterKey))).value_hash != context_.map.get_cluster_id())
          return;
        if (find_forked_shard(get_record_marks(changes->items), own_marks))
          context_.report_failure(describe_fork("etcd now has"));
      });
}

// A rebuild starts another history, whose nodes may have taken over this one's shards. The token is valid in any.
void RegressionDetector::check_own_declaration() {
  if (std::exchange(is_declaration_read_in_flight_, true)) return;
  const std::string key = get_removal_key(context_.config.id);
  context_.environment.read_metadata(kMaxRevision, make_guard(context_, {key}),
                                     [this, key](std::optional<MetadataChanges> changes, Time now) {
                                       context_.now = now;
                                       is_declaration_read_in_flight_ = false;
                                       if (!changes) return;
                                       const Record record = decode_record(changes->find_item(key));
                                       const auto* removal = std::get_if<RemovalRecord>(&record);
                                       if (removal != nullptr && removal->is_destroyed &&
                                           removal->node.token == get_incarnation_token(context_.config))
                                         context_.report_failure(describe_declaration(context_.config.name));
                                       if (changes->history != context_.config.history && context_.has_joined)
                                         check_rebuild();
                                     });
}

// A rebuild requires that each node has stopped or is declared destroyed, also one whose start no file knew. It raises
// all epochs by kRestoreMargin, which distinguishes it from copied keys and from an earlier history. A second rebuild
// from the same files has the same epochs, but another time.
void RegressionDetector::check_rebuild() {
  constexpr ShardId kShard{};
  MetadataGuard guard = make_guard(context_, {get_shard_key(kShard)});
  guard.registration_key = kClusterKey;
  context_.environment.read_metadata(kMaxRevision, guard, [this](std::optional<MetadataChanges> changes, Time now) {
    context_.now = now;
    if (!changes || changes->history == context_.config.history || !changes->registration) return;
    const Record record = decode_record(*changes->registration);
    const auto* cluster = std::get_if<ClusterRecord>(&record);
    const Record shard_record = decode_record(changes->find_item(get_shard_key(kShard)));
    const auto* update = std::get_if<ShardUpdate>(&shard_record);
    if (cluster == nullptr || cluster->cluster_id != context_.map.get_cluster_id() || update == nullptr) return;
    const ShardRecord& known = context_.map.get_record(kShard);
    if (update->record.epoch + kRestoreMargin / 2 <= known.epoch) return;
    if (update->record.epoch > known.epoch + kRestoreMargin / 2 || update->record.rebuild_time > known.rebuild_time)
      return context_.report_failure(kRebuildCause);
    if (update->record.rebuild_time < known.rebuild_time) check_declared_name(changes->history);
  });
}

// A rebuild with an earlier time is either the first one in a restored etcd, or the second one with a wrong clock. Only
// the nodes that it declares exit, so that such a restore does not stop the cluster.
void RegressionDetector::check_declared_name(const HistoryId& history) {
  const std::string key = get_declaration_key(context_.config.name);
  context_.environment.read_metadata(
      kMaxRevision, make_guard(context_, {key}),
      [this, key, history](std::optional<MetadataChanges> changes, Time now) {
        context_.now = now;
        if (changes && changes->history == history && changes->find_item(key).revision != 0)
          context_.report_failure(kRebuildCause);
      });
}

void RegressionDetector::verify_mark(RecordMark mark) {
  if (std::exchange(is_verification_in_flight_, true)) return;
  next_verification_time_ = context_.now + kMaxRetryTimeout;
  const MetadataGuard guard = make_guard(context_, mark);
  MetadataItem swap = make_reading_swap(mark.key);
  context_.environment.swap_metadata(std::move(swap), guard,
                                     [this, mark = std::move(mark)](std::optional<SwapResult> result, Time now) {
                                       context_.now = now;
                                       is_verification_in_flight_ = false;
                                       if (!result || !check_transaction_result(*result, mark)) return;
                                       verified_mark_ = mark;
                                       if (mark == lost_mark_ && std::exchange(context_.has_etcd_regressed, false)) {
                                         context_.write_log(LogLevel::kInfo, "etcd has the current records again");
                                         has_exact_recovery_ = get_record_mark(result->item) == mark;
                                         on_change_();
                                       }
                                     });
}

bool RegressionDetector::is_successor(const MetadataItem& item, const RecordMark& known) const {
  if (!is_plausible_successor(item, known)) return false;
  if (!requires_ancestry_ || known.members.empty()) return true;
  const RecordMark mark = get_record_mark(item);
  return mark.proposal_times.empty() || mark.find_proposal_time(known.rank).has_value();
}

bool RegressionDetector::check_transaction_result(const SwapResult& result, const RecordMark& mark) {
  const bool is_same_history = result.history == context_.config.history;
  if (is_same_history && is_successor(result.item, mark) && is_in_own_lineage(context_, result.item)) return true;
  if (std::exchange(context_.has_etcd_regressed, true)) return false;
  requires_ancestry_ = true;
  lost_mark_ = mark;
  verified_mark_ = {};
  cause_ = is_same_history ? describe_regression(result.item, mark, "a running node") : std::string(kOtherHistoryCause);
  next_verification_time_ = context_.now + kMaxRetryTimeout;
  if (!context_.has_joined) context_.report_failure(cause_);
  context_.write_log(LogLevel::kWarning, cause_, ". Until then no shard can fail over");
  check_own_declaration();
  on_change_();
  return false;
}

}  // namespace coblob::protocol
