#include "protocol/voting/confirmation_collector.h"

#include "protocol/leases/leader_reservation.h"

namespace coblob::protocol {
namespace {

// The receivers request any further entries.
constexpr size_t kMaxRoundSegmentBytes = size_t{32} << 10;
constexpr size_t kMaxRequestSegmentBytes = size_t{2} << 10;
// The entries of one failover arrive one by one, and must not use up the budget at once.
constexpr Duration kRoundGapPerTarget = 50us;

}  // namespace

ConfirmationCollector::ConfirmationCollector(Context& context, Router& router, MetadataSync& sync,
                                             const LeaseTree& tree)
    : context_(context), router_(router), sync_(sync), tree_(tree) {
  sync.get_reader().add_listener([this] { has_new_entries_ = true; });
}

NodeSet ConfirmationCollector::get_recent_confirmers() const {
  return get_own_confirmers() | (context_.now < report_time_ + kConfirmerRetention ? reported_confirmers_ : NodeSet());
}

NodeSet ConfirmationCollector::get_own_confirmers() const {
  NodeSet nodes = answer_times_.get_nodes_since(context_.now - kConfirmerRetention);
  if (context_.can_confirm) nodes.insert(context_.config.id);
  return nodes;
}

void ConfirmationCollector::handle_collection_request(NodeId sender, const CollectionRequest& request) {
  if (!request.segment.entries.empty()) sync_.get_peers().adopt_segment(sender, request.segment);
  sync_.record_peer_positions(sender, request.positions);
  if (context_.log.get_effective_position().index > request.positions.effective.index)
    router_.send_message(sender, RecordNotice{context_.log.get_positions()});
  notified_nodes_.insert(sender);
  if (tree_.is_root()) return;
  if (!tree_.is_member()) {
    is_round_due_ = is_round_due_ || context_.log.get_newest_position().index > requested_index_;
  } else if (!context_.map.get_roster().contains(sender)) {
    has_new_entries_ = true;  // A starting node does not know the roots.
  }
}

void ConfirmationCollector::record_request(const ConfirmationRequest& request) {
  requested_index_ = std::max(requested_index_, request.positions.newest.index);
  reported_confirmers_ = request.confirmers;
  report_time_ = context_.now;
  const bool is_same_position = request.positions.newest == context_.log.get_newest_position();
  // While many nodes register, two of them rarely have the same position.
  const bool is_better_collector = !context_.log.contradicts(request.positions.newest) &&
                                   hash_node(request.collector, 0) < hash_node(context_.config.id, 0);
  // Each root has other leaders, so it repeats a round that stalls.
  if (!tree_.is_root() && (is_same_position || is_better_collector) && retry_time_ != kDistantFuture)
    retry_time_ = context_.now + kMaxRetryTimeout + get_takeover_delay();
}

void ConfirmationCollector::handle_reply(const ConfirmationReply& reply) {
  context_.tally.record_confirmations(reply.confirmations);
  for (const Confirmation& confirmation : reply.confirmations)
    answer_times_.raise_times(confirmation.nodes, context_.now);
}

void ConfirmationCollector::run_timers() {
  count_confirmations();
  if (context_.log.has_pending_entries()) {
    handle_new_entries();
  } else {
    has_new_entries_ = is_round_due_ = false;
    notified_nodes_ = {};
    retry_time_ = root_round_time_ = kDistantFuture;
  }
  if (context_.now >= get_next_round_time()) start_round();
}

void ConfirmationCollector::count_confirmations() {
  if (!context_.log.has_pending_entries()) return;
  context_.tally.record_confirmations(context_.make_own_confirmation());
  const std::optional<RecordPosition> position = context_.tally.find_confirmed_position();
  if (!position) return;
  // The router sends nothing to a node whose stop has taken effect, but that node waits for the notice.
  router_.multicast_message(notified_nodes_.to_vector(), RecordNotice{{*position, context_.log.get_newest_position()}});
  context_.log.mark_effective(*position);
  retry_count_ = 0;
}

void ConfirmationCollector::handle_new_entries() {
  if (retry_time_ == kDistantFuture) retry_time_ = context_.now + get_takeover_delay();
  if (tree_.is_root()) {
    has_new_entries_ = false;
    if (context_.log.get_newest_position().index <= requested_index_) {
      root_round_time_ = kDistantFuture;
    } else if (root_round_time_ == kDistantFuture) {
      const Duration rank_delay = kMinRankDelay + context_.health.get_round_trip();
      root_round_time_ = context_.now + rank_delay * static_cast<int64_t>(tree_.get_root_rank());
    }
  }
  if (std::exchange(has_new_entries_, false)) request_collection();
}

void ConfirmationCollector::request_collection() {
  const RecordLog& log = context_.log;
  std::vector<NodeId> targets = tree_.get_active_roots();
  if (targets.empty()) {
    targets = log.get_newest_roster().to_vector();
    std::ranges::sort(targets, {}, [](NodeId node) { return hash_node(node, 0); });
  }
  targets.resize(std::min(targets.size(), kRootCount));
  const RecordSegment segment =
      log.make_segment(log.get_effective_position().index, kMaxRequestSegmentBytes).value_or(RecordSegment());
  router_.multicast_message(targets, CollectionRequest{segment, log.get_positions()});
}

Time ConfirmationCollector::get_next_round_time() const {
  Time time = is_round_due_ ? kDistantPast : is_collector() ? retry_time_ : kDistantFuture;
  // A root has one round at a time, so that a slow network gets fewer.
  if (tree_.is_root() && sent_position_.index <= context_.log.get_effective_position().index)
    time = std::min(time, root_round_time_);
  return std::max({time, min_round_time_, budget_.get_ready_time()});
}

Time ConfirmationCollector::get_next_timer_time() const {
  return has_new_entries_ ? context_.now : get_next_round_time();
}

void ConfirmationCollector::start_round() {
  const RecordLog& log = context_.log;
  ConfirmationRequest request = make_request();
  // A repeated round carries no entries. A node that lacks some requests them.
  const bool has_sent_entries =
      log.contains(sent_position_) && sent_position_.index > log.get_effective_position().index;
  const uint64_t start_index = has_sent_entries ? sent_position_.index : log.get_effective_position().index;
  // Starting nodes have read most entries from etcd.
  const size_t max_bytes = tree_.is_member() ? kMaxRoundSegmentBytes : kMaxRequestSegmentBytes;
  request.segment = log.make_segment(start_index, max_bytes).value_or(RecordSegment());
  sent_position_ = log.get_newest_position();
  requested_index_ = sent_position_.index;

  NodeSet targets = find_targets();
  const size_t target_count = std::max<size_t>(targets.size(), 1);
  budget_.take_tokens(target_count, context_.now);
  min_round_time_ = context_.now + kRoundGapPerTarget * static_cast<int64_t>(target_count);
  root_round_time_ = kDistantFuture;
  if (std::exchange(is_round_due_, false)) retry_count_ = 0;
  retry_time_ = context_.now + context_.get_retry_timeout(retry_count_++);

  // Each node that gets the request from this one also gets a notice of the effect. The lease cycles tell the others.
  for (const auto& [leader, children] : tree_.get_groups()) {
    if (leader == context_.config.id) continue;
    request.children = children;
    router_.send_message(leader, request);
    notified_nodes_.insert(leader);
    targets -= children;
    targets.erase(leader);
  }
  request.children = {};
  router_.multicast_message(targets.to_vector(), std::move(request));
  notified_nodes_ |= targets;
}

void ConfirmationCollector::probe_nodes(const NodeSet& nodes) {
  router_.multicast_message(nodes.to_vector(), make_request());
}

ConfirmationRequest ConfirmationCollector::make_request() {
  answer_times_.erase_times_before(context_.now - kConfirmerRetention);
  return {.collector = context_.config.id,
          .round = ++last_round_number_,
          .positions = context_.log.get_positions(),
          .confirmers = get_own_confirmers()};
}

// A voter whose stop has not taken effect still confirms. One that has been replaced or declared does not.
NodeSet ConfirmationCollector::find_targets() const {
  const RecordLog& log = context_.log;
  const NodeSet voters = log.get_recent_voters();
  NodeSet targets = log.get_newest_roster();
  for (const NodeId voter : (voters - targets - context_.map.get_ended_nodes()).to_vector()) {
    const NodeRecord* record = log.find_node(voter);
    if (record == nullptr || record->state < NodeState::kStopped) continue;
    const Record newest_record = log.get_newest_record(get_node_key(record->name));
    if (const auto* newest = std::get_if<NodeRecord>(&newest_record); newest != nullptr && newest->id == voter)
      targets.insert(voter);
  }
  targets.erase(context_.config.id);
  return targets;
}

Duration ConfirmationCollector::get_takeover_delay() const {
  const uint64_t own_hash = hash_node(context_.config.id, 0);
  const auto rank = std::ranges::count_if(context_.log.get_newest_roster().to_vector(),
                                          [own_hash](NodeId node) { return hash_node(node, 0) < own_hash; });
  return kResponseTimeout * (1 + rank);
}

}  // namespace coblob::protocol
