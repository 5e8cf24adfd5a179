#include "protocol/write_admission.h"

namespace coblob::protocol {
namespace {

// After the replicas have a large value, the sharers get this multiple of the time that the replicas took.
constexpr int kSharerWaitFactor = 3;

}  // namespace

void WriteAdmission::handle_request(WriteRequest request) {
  uint64_t& last_attempt = last_attempts_[request.request.origin];
  if (request.attempt <= last_attempt) return;
  last_attempt = request.attempt;

  ShardOwner* owner = admit_request(request);
  if (owner == nullptr) return;
  if (request.is_inquiry) {
    return router_.send_message(request.request.origin, PayloadRequest{request.request.sequence, request.attempt});
  }
  if (request.payload.is_large() && stages_.contains(request.payload.id))
    return refuse_request(request, Status::kUnavailable);
  const uint64_t growth_bytes = owner->get_growth_bytes(request);
  if (request.payload.is_large()) return start_stage(*owner, std::move(request), growth_bytes);
  if (growth_bytes > owner->get_replicator().get_free_bytes()) return refuse_request(request, Status::kOutOfMemory);
  owner->order_write(std::move(request));
}

ShardOwner* WriteAdmission::admit_request(const WriteRequest& request) {
  ShardOwner* owner = table_.find_owner(request.shard, request.term);
  if (owner != nullptr && owner->handle_retry(request)) return nullptr;
  const Status status =
      owner != nullptr ? owner->get_write_status() : table_.redirect_request(request.request.origin, request.shard);
  if (status == Status::kOk) return owner;
  refuse_request(request, status);
  return nullptr;
}

void WriteAdmission::refuse_request(const WriteRequest& request, Status status) {
  ++context_.counters.writes_refused;
  router_.send_message(request.request.origin, WriteRefusal{request.request.sequence, request.attempt, status});
}

void WriteAdmission::start_stage(ShardOwner& owner, WriteRequest request, uint64_t reserved_bytes) {
  Stage& stage = stages_[request.payload.id];
  stage.members = context_.map.get_record(request.shard).get_nodes();
  stage.awaited_members = NodeSet(stage.members);
  stage.reserved_bytes = reserved_bytes;
  stage.start_time = context_.now;
  stage.request = std::move(request);
  send_stage_requests(stage);
  if (!context_.config.refill) return;

  // The members form a chain from the origin, and the sharers a binary tree below the last member.
  const NodeSet sharers = (owner.get_directory().get_sharers(stage.request.key) - stage.awaited_members) &
                          context_.detector.get_responsive_nodes();
  stage.awaited_sharers = sharers & grantor_.get_recent_requesters();
  std::vector<NodeId> tree = stage.awaited_sharers.to_vector();
  tree.insert(tree.begin(), stage.members.back());
  // A sharer that may have failed becomes a leaf, so that no other sharer's pull stalls on it.
  std::ranges::copy((sharers - stage.awaited_sharers).to_vector(), std::back_inserter(tree));
  for (size_t index = 1; index < tree.size(); ++index) {
    router_.send_message(tree[index], PreloadRequest{stage.request.key, stage.request.payload, tree[(index - 1) / 2]});
  }
}

void WriteAdmission::send_stage_requests(Stage& stage) {
  stage.resend_time = context_.now + context_.get_retry_timeout(0);
  NodeId source = stage.request.request.origin;
  for (const NodeId member : stage.members) {
    router_.send_message(member,
                         StageRequest{stage.request.payload, std::exchange(source, member), stage.reserved_bytes});
  }
}

void WriteAdmission::handle_stage_reply(NodeId sender, const StageReply& reply) {
  const auto found = stages_.find(reply.id);
  if (found == stages_.end()) return;
  Stage& stage = found->second;
  if (stage.awaited_members.contains(sender) && reply.status != Status::kOk)
    return finish_stage(reply.id, reply.status);
  stage.awaited_members.erase(sender);
  stage.awaited_sharers.erase(sender);
  if (!stage.awaited_members.empty()) return;
  if (stage.awaited_sharers.empty()) return finish_stage(reply.id, Status::kOk);
  const Duration sharer_wait =
      context_.get_retry_timeout(0) / 2 + (context_.now - stage.start_time) * kSharerWaitFactor;
  stage.sharer_deadline = std::min(stage.sharer_deadline, context_.now + sharer_wait);
}

void WriteAdmission::finish_stage(ValueId id, Status status) {
  Stage stage = std::move(stages_.extract(id).mapped());
  WriteRequest& request = stage.request;
  request.payload.value = staged_values_.release_value(id);
  if (status == Status::kOk && !request.payload.value) status = Status::kUnavailable;
  if (status != Status::kOk) {
    refuse_request(request, status);
  } else if (ShardOwner* owner = admit_request(request)) {
    return owner->order_write(std::move(request));
  }
  router_.multicast_message(stage.members, StageCancellation{id});
}

void WriteAdmission::run_timers() {
  for (auto next = stages_.begin(); next != stages_.end();) {
    auto& [id, stage] = *next++;
    stage.awaited_sharers &= context_.detector.get_responsive_nodes();
    if (context_.map.get_record(stage.request.shard).get_nodes() != stage.members) {
      finish_stage(id, Status::kUnavailable);
    } else if (context_.now >= stage.sharer_deadline || (stage.awaited_members | stage.awaited_sharers).empty()) {
      finish_stage(id, Status::kOk);
    } else if (context_.now >= stage.resend_time) {
      send_stage_requests(stage);
    }
  }
  // Messages from an ended incarnation are dropped before they get here.
  if (last_attempts_.size() > 2 * context_.map.get_sorted_roster().size()) {
    std::erase_if(last_attempts_,
                  [this](const auto& entry) { return context_.map.get_ended_nodes().contains(entry.first); });
  }
}

}  // namespace coblob::protocol
