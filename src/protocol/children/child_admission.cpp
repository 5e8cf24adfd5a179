#include "protocol/children/child_admission.h"

namespace coblob::protocol {
namespace {

using ChildState = ChildStreams::State;

// The second number lets a child leave a failure domain whose parents are full or have failed.
constexpr size_t kMaxNearCandidateCount = 24;
constexpr size_t kMaxCandidateCount = 32;
// Above the typical count. Each refusal costs the child and its next candidate a TLS handshake.
constexpr uint32_t kMaxExcessChildCount = 3;

bool is_valid_reading(Duration reading) {
  return reading >= Duration::zero() && reading < kDistantFuture.time_since_epoch() / 2;
}

}  // namespace

bool ChildAdmission::receive_frame(StreamId stream, ByteSpan bytes) {
  std::optional<ChildFrame> frame =
      decode_object<ChildFrame>(bytes, allocator_, kDefaultEncodingVersion, context_.config.max_cluster_version);
  if (!frame || !is_valid_reading(frame->clock_reading)) return false;
  std::optional<ChildIndex> child = streams_.find_child(stream);
  if (!child) {
    const auto* request = frame->items.size() == 1 ? std::get_if<AdmissionRequest>(frame->items.data()) : nullptr;
    if (request == nullptr || request->name.size() > kMaxChildNameSize) return false;
    child = admit_child(stream, *request);
    if (!child) return true;
  }
  return streams_.record_frame(*child, *frame, bytes.size()) && std::ranges::all_of(frame->items, [&](ChildItem& item) {
           return std::visit([&](auto& body) { return handle_item(*child, body); }, item);
         });
}

std::optional<ChildIndex> ChildAdmission::admit_child(StreamId stream, const AdmissionRequest& request) {
  const NodeConfig& config = context_.config;
  AdmissionReply reply{config.id,
                       config.name,
                       context_.map.get_cluster_id(),
                       config.cluster.shard_count,
                       static_cast<uint32_t>(std::popcount(streams_.get_current_children())),
                       find_refusal(request),
                       choose_candidates(request.failure_domain),
                       suggest_parent(request)};
  reply.stream_version = std::min(request.max_version, config.max_cluster_version);
  reply.raises_tolerance = context_.has_joined && !reply.refusal.empty();
  const uint32_t limit = std::max(request.child_count_limit, sample_.get_typical_child_count() + kMaxExcessChildCount);
  if (reply.refusal.empty() && reply.child_count >= limit) reply.refusal = "other parents have fewer children";
  const std::optional<ChildIndex> child =
      reply.refusal.empty() ? streams_.add_child(stream, request, reply.stream_version) : std::nullopt;
  if (child) {
    streams_.send_item(*child, std::move(reply));
    if (is_weak_) streams_.send_item(*child, ParentCapacity{true});
    return child;
  }
  if (reply.refusal.empty()) reply.refusal = "it still awaits former children";
  const ClusterVersion version = reply.stream_version;
  context_.environment.send_child_frame(stream,
                                        as_byte_span(encode_object(ParentFrame{.items = {std::move(reply)}}, version)));
  return std::nullopt;
}

std::string ChildAdmission::find_refusal(const AdmissionRequest& request) const {
  const auto child_count = static_cast<uint32_t>(std::popcount(streams_.get_current_children()));
  if (request.max_version < context_.config.min_cluster_version) {
    return absl::StrCat("it needs a child that supports cluster version ", context_.config.min_cluster_version,
                        ", but this one supports at most version ", request.max_version);
  }
  if (dismissal_number_ != 0) return "it is stopping";
  if (!context_.has_joined) return "it has not joined the cluster";
  if (child_count >= context_.config.max_child_count)
    return absl::StrCat("it has reached its cache.max_child_count of ", context_.config.max_child_count);
  // While all shards are lost, no node has a lease, and only a parent can tell the workers of the child why.
  if (!streams_.has_lease() && !(request.tolerance == ParentTolerance::kAny && has_lost_shard()))
    return "it holds no lease";
  return find_better_parent(request);
}

bool ChildAdmission::has_lost_shard() const {
  return context_.quorum_lease.is_valid() && context_.holders.count_faults().lost_count > 0;
}

std::string ChildAdmission::find_better_parent(const AdmissionRequest& request) const {
  if (is_weak_ && request.tolerance != ParentTolerance::kAny) return "it is weak";
  if (request.tolerance == ParentTolerance::kPreferred) {
    const NodeSet near_nodes =
        context_.map.get_domain_ranking().find_domain_nodes(request.failure_domain) & context_.get_healthy_nodes();
    if (request.failure_domain != context_.config.failure_domain && !near_nodes.empty())
      return "it is in another failure domain";
    if (sample_.is_slow(context_.parent_load)) return "other parents answer faster";
  }
  return "";
}

std::string ChildAdmission::suggest_parent(const AdmissionRequest& request) {
  const std::vector<NodeId> nodes = sample_.find_nodes_with_room();
  if (request.tolerance == ParentTolerance::kPreferred || nodes.empty()) return "";
  const NodeRecord* record = context_.map.find_node(nodes[random_() % nodes.size()]);
  return record != nullptr ? record->address : "";
}

void ChildAdmission::update_load() {
  const auto child_count = static_cast<uint8_t>(std::popcount(streams_.get_current_children()));
  context_.parent_load = {
      static_cast<uint16_t>(
          std::min<int64_t>(context_.health.get_mean_round_trip() / ParentLoad::kRoundTripUnit, UINT16_MAX)),
      child_count, child_count < context_.config.max_child_count && dismissal_number_ == 0 && streams_.has_lease()};
  if (is_weak_ == context_.health.is_weak(context_.config.id)) return;
  is_weak_ = !is_weak_;
  visit_children(streams_.get_current_children(),
                 [this](ChildIndex child) { streams_.send_item(child, ParentCapacity{is_weak_}); });
}

void ChildAdmission::announce_shard_faults() {
  if (streams_.get_current_children() == 0) return;
  if (context_.now >= next_fault_count_time_) {
    next_fault_count_time_ = context_.now + context_.get_retry_timeout(0);
    const ShardFaultCounts counts = context_.holders.count_faults();
    shard_faults_ = {counts.lost_count, counts.read_only_count, context_.health.get_unlogged_shard_count()};
  }
  visit_children(streams_.get_current_children(),
                 [this](ChildIndex child) { streams_.announce_shard_faults(child, shard_faults_); });
}

std::vector<std::string> ChildAdmission::choose_candidates(const std::string& failure_domain) {
  if (!context_.has_joined) return {};
  std::vector<NodeId> nodes = context_.detector.get_available_nodes().to_vector();
  std::erase(nodes, context_.config.id);
  std::ranges::shuffle(nodes, random_);
  std::vector<std::string> near_addresses;
  std::vector<std::string> far_addresses;
  for (const NodeId node : nodes) {
    const NodeRecord* record = context_.map.find_node(node);
    if (record == nullptr) continue;
    const bool is_near = record->failure_domain == failure_domain;
    std::vector<std::string>& addresses = is_near ? near_addresses : far_addresses;
    if (addresses.size() < (is_near ? kMaxNearCandidateCount : kMaxCandidateCount))
      addresses.push_back(record->address);
  }
  far_addresses.resize(std::min(far_addresses.size(), kMaxCandidateCount - near_addresses.size()));
  std::ranges::move(far_addresses, std::back_inserter(near_addresses));
  return near_addresses;
}

bool ChildAdmission::handle_item(ChildIndex child, StreamStart& /*start*/) {
  if (streams_.get_state(child) != ChildState::kAdmitted) return false;
  streams_.set_state(child, ChildState::kStarting);
  starting_children_[child] = {context_.now};
  return true;
}

bool ChildAdmission::handle_item(ChildIndex child, StreamEnd& /*end*/) {
  end_service(child, ChildState::kEnded);
  streams_.request_flush(child);
  return true;
}

template <typename Item>
bool ChildAdmission::handle_item(ChildIndex child, Item& item) {
  if (streams_.get_state(child) != ChildState::kServing) return false;
  // The child repeats the read at its next parent.
  return (is_stopped_ && std::is_same_v<Item, ChildRead>) || operations_.handle_item(child, item);
}

void ChildAdmission::end_service(ChildIndex child, ChildState state) {
  streams_.set_state(child, state);
  starting_children_.erase(child);
  operations_.end_service(child);
}

void ChildAdmission::handle_closed_stream(StreamId stream) {
  if (const std::optional<ChildIndex> child = streams_.find_child(stream)) end_service(*child, ChildState::kClosed);
}

void ChildAdmission::dismiss_children() {
  if (dismissal_number_ != 0) return;
  dismissal_number_ = context_.child_barrier.allocate_number();
  visit_children(streams_.get_current_children(), [this](ChildIndex child) { streams_.send_item(child, Dismissal()); });
}

void ChildAdmission::stop_service() {
  dismiss_children();
  is_stopped_ = true;
}

bool ChildAdmission::is_dismissal_finished() const {
  bool is_finished = !operations_.has_pending_writes();
  visit_children(streams_.get_children(ChildState::kServing), [&](ChildIndex child) {
    is_finished = is_finished && streams_.has_applied_frame(child, dismissal_number_);
  });
  return is_finished;
}

// A deposed owner still serves fetches, and the workers of the child may have seen a write of its successor. A renewal
// of the quorum lease shows that the log holds every entry that had taken effect before its request.
bool ChildAdmission::has_current_records(StartingChild& child) const {
  if (context_.quorum_lease.get_request_time() <= child.start_time) return false;
  child.min_revision = std::min(child.min_revision.value_or(UINT64_MAX), context_.log.get_newest_position().index);
  return static_cast<uint64_t>(context_.map.get_revision()) >= *child.min_revision;
}

void ChildAdmission::run_timers() {
  update_load();
  announce_shard_faults();
  visit_children(streams_.find_stalled_children(), [this](ChildIndex child) {
    context_.environment.close_child_stream(streams_.get_stream(child));
    end_service(child, ChildState::kClosed);
  });
  for (auto next = starting_children_.begin(); next != starting_children_.end() && !is_stopped_;) {
    const auto current = next++;
    const ChildIndex child = current->first;
    if (!has_current_records(current->second)) continue;
    starting_children_.erase(current);
    streams_.set_state(child, ChildState::kServing);
    operations_.start_service(child);
    streams_.send_item(child, ServiceStart());
  }
}

}  // namespace coblob::protocol
