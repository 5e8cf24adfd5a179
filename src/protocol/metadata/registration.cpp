#include "protocol/metadata/registration.h"

#include <algorithm>

#include "protocol/cluster/placement.h"

namespace coblob::protocol {
namespace {

// A swap that etcd applies late can name an incarnation that no record named when it stopped. Each successor answers
// recoveries for this many of them.
constexpr size_t kMaxUnnamedIncarnations = 8;

NodeSet select_newest_incarnations(const NodeSet& incarnations) {
  std::vector<NodeId> nodes = incarnations.to_vector();
  std::ranges::reverse(nodes);
  nodes.resize(std::min(nodes.size(), kMaxUnnamedIncarnations));
  return NodeSet(nodes);
}

SavedKnowledge collect_knowledge(const SavedState& state, const std::string& node_name,
                                 std::map<ShardId, Epoch> log_epochs) {
  SavedKnowledge knowledge{{state, node_name}, state.cluster_id, state.node_id, {}, std::move(log_epochs)};
  for (const NodeId node : state.incarnations) knowledge.highest_node_id = std::max(knowledge.highest_node_id, node);
  if (state.cluster_id == 0) return knowledge;
  // A rebuild of etcd changes the revisions.
  for (const MetadataItem& item : state.records) knowledge.marks.push_back(get_record_mark({item.key, item.value}));
  return knowledge;
}

}  // namespace

Registration::Registration(Context& context, MetadataSync& metadata, const SavedState& saved_state,
                           std::map<ShardId, Epoch> log_epochs)
    : context_(context),
      metadata_(metadata),
      admission_(context, collect_knowledge(saved_state, context.config.name, std::move(log_epochs))),
      saved_cluster_id_(saved_state.cluster_id),
      saved_records_(saved_state.records),
      saved_incarnations_(saved_state.incarnations),
      own_record_{.id = context.config.id,
                  .name = context.config.name,
                  .address = context.config.address,
                  .failure_domain = context.config.failure_domain,
                  .token = get_incarnation_token(context.config)} {
  context.incarnations.insert(own_record_.id);
}

void Registration::run_timers() {
  if (is_swap_in_flight_ || context_.now < next_swap_time_ || context_.has_etcd_regressed) return;
  if (!stored_state_) return advance_registration();
  if (stored_state_ != own_record_.state) return store_node_state();
  if (context_.has_joined) return saved_records_.clear();
  const size_t required_node_count = std::max<size_t>(context_.config.expected_node_count, kReplicaCount);
  if (context_.map.get_cluster_id() == 0 && metadata_.is_current() &&
      context_.map.get_roster().size() >= required_node_count) {
    create_cluster();
  }
}

void Registration::complete_saved_state(SavedState& state) const {
  // Without the record in etcd, only a saved state tells a recovery that this node did not crash.
  if (!state.incarnations.empty() || !is_node_state_stored())
    state.incarnations = (NodeSet(state.incarnations) | select_newest_incarnations(context_.incarnations)).to_vector();
  if (!stored_state_) state.incarnations = (NodeSet(state.incarnations) | saved_incarnations_).to_vector();
  state.cluster_id = saved_cluster_id_ != 0 ? saved_cluster_id_ : context_.map.get_cluster_id();
  state.node_id = own_record_.id;
  state.records = context_.has_joined ? metadata_.export_records() : saved_records_;
  state.records.push_back(stored_state_ ? stored_item_ : encode_proposed_record(own_record_));
}

void Registration::advance_registration() {
  if (!admitted_) {
    admitted_ = admission_.poll_result();
    if (!admitted_) return;
    adopt_predecessors();
    if (admitted_->name_holder && may_have_unloaded_file(*admitted_->name_holder))
      admitted_->is_name_holder_displaced = true;
  }
  if (admitted_->is_name_holder_displaced) return record_displaced_holder();
  propose_first_record();
}

// This daemon's state directory is no evidence about that of a daemon at another address.
bool Registration::may_have_unloaded_file(const NodeRecord& name_holder) const {
  return name_holder.address != own_record_.address && name_holder.state != NodeState::kStopped &&
         !context_.incarnations.contains(name_holder.id);
}

// The name is taken only after etcd says that its holder may still have data.
void Registration::record_displaced_holder() {
  swap_before_registration(encode_record(RemovalRecord{*admitted_->name_holder}),
                           [this](const MetadataItem& /*item*/) { admitted_->is_name_holder_displaced = false; });
}

void Registration::adopt_predecessors() {
  NodeSet predecessors = admitted_->predecessors;
  // A shard record can name a node that stopped before it learned of that. Its successor answers recoveries for it.
  if (const std::optional<NodeRecord>& holder = admitted_->name_holder;
      holder && holder->state == NodeState::kStopped) {
    predecessors |= select_newest_incarnations(NodeSet(holder->predecessors));
    predecessors.insert(holder->id);
  }
  own_record_.predecessors = predecessors.to_vector();
  own_record_.ancestors = admitted_->ancestors;
  context_.incarnations = std::move(predecessors);
  context_.incarnations.insert(own_record_.id);
}

void Registration::propose_first_record() {
  has_proposed_record_ = true;
  MetadataItem proposal = encode_record(own_record_);
  proposal.revision = admitted_->name_revision;
  swap_before_registration(std::move(proposal), [this](const MetadataItem& item) {
    Admission::Result admitted = *std::exchange(admitted_, std::nullopt);
    const std::optional<NodeRecord> node = decode_node_record(item);
    if (!node || node->token != own_record_.token) return;
    if (!admitted.is_saved_state_in_history) saved_records_.clear();
    stored_state_ = node->state;
    stored_item_ = item;
    std::erase_if(admitted.snapshot.items,
                  [&](const MetadataItem& old_item) { return old_item.key == item.key && !admitted.name_holder; });
    metadata_.start_sync(std::move(admitted.snapshot), item);
  });
}

void Registration::store_node_state() {
  MetadataItem proposal = encode_record(own_record_);
  proposal.revision = std::max(stored_item_.revision, metadata_.get_key_revision(proposal.key));
  metadata_.swap_record(std::move(proposal), start_swap([this](const MetadataItem& item) {
                          const Record record = decode_record(item);
                          const auto* node = std::get_if<NodeRecord>(&record);
                          if (node == nullptr) return;
                          if (node->id != own_record_.id) return context_.report_failure(describe_newer_daemon(*node));
                          stored_state_ = node->state;
                          stored_item_ = item;
                        }));
}

// MetadataSync is not current after the swap, which prevents another one.
void Registration::create_cluster() {
  const ClusterSettings& settings = context_.config.cluster;
  const ClusterRecord cluster{random_() | 1, settings, place_initial_members(context_.map, settings.shard_count)};
  metadata_.swap_record(encode_record(cluster), start_swap([](const MetadataItem& /*item*/) {}));
}

MetadataSync::SwapCallback Registration::start_swap(std::function<void(const MetadataItem&)> handle_result) {
  is_swap_in_flight_ = true;
  return [this, handle_result = std::move(handle_result)](const std::optional<MetadataItem>& item) {
    is_swap_in_flight_ = false;
    if (item) return handle_result(*item);
    next_swap_time_ = context_.now + kIoRetryDelay;
  };
}

void Registration::swap_before_registration(MetadataItem proposal,
                                            std::function<void(const MetadataItem&)> handle_result) {
  auto finish_swap = [this, value = proposal.value, callback = start_swap(std::move(handle_result))](
                         const std::optional<SwapResult>& result, Time now) {
    context_.now = now;
    if (!result) return callback(std::nullopt);
    // An earlier attempt that stored the value makes this one fail MetadataGuard::max_item_revision.
    // That attempt can have had another NodeState.
    const std::optional<NodeRecord> node = decode_node_record(result->item);
    const bool is_stored = result->item.value == value || (node && node->token == own_record_.token);
    if (result->has_passed_guard || (result->history == context_.config.history && is_stored))
      return callback(result->item);
    admitted_.reset();
    has_proposed_record_ = false;
    is_swap_in_flight_ = false;
  };
  context_.environment.swap_metadata(std::move(proposal), admitted_->guard, std::move(finish_swap));
}

}  // namespace coblob::protocol
