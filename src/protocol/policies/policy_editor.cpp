#include "protocol/policies/policy_editor.h"

#include "protocol/format/record_format.h"

namespace coblob::protocol {
namespace {

constexpr size_t kMaxPendingUpdateCount = 1024;
// After its effect, an update waits this long for all owners to enforce it.
constexpr Duration kMaxEnforcementWait = 4s;

}  // namespace

Status PolicyEditor::Update::get_timeout_status() const {
  if (has_taken_effect) return Status::kOk;
  return is_proposal_in_flight || may_be_stored ? Status::kOutcomeUnknown : Status::kUnavailable;
}

void PolicyEditor::start_update(const WriteOperation& operation, OperationService::WriteCallback callback) {
  const std::optional<Policy> policy =
      operation.value ? decode_object<Policy>(operation.value->get_bytes()) : std::nullopt;
  if (operation.value && !policy) return callback({Status::kInvalidArgument});
  if (updates_.size() >= kMaxPendingUpdateCount) return callback({Status::kResourceExhausted});
  updates_.push_back(
      {context_.allocate_id(), operation.key, policy, std::move(callback), context_.get_deadline(operation.timeout)});
}

std::optional<Status> PolicyEditor::advance_update(Update& update) {
  accounts_.update_table();
  if (update.has_taken_effect) return accounts_.is_confirmed() ? std::optional(Status::kOk) : std::nullopt;
  if (update.is_proposal_in_flight || context_.now < update.retry_time || !context_.has_joined ||
      !context_.quorum_lease.is_valid())
    return std::nullopt;
  const Record record = context_.log.get_newest_record(std::string(kPoliciesKey));
  const PolicyTable table =
      std::holds_alternative<PolicyTable>(record) ? std::get<PolicyTable>(record) : *context_.map.get_policies();
  if (table.get_revision() != context_.map.get_policies()->get_revision()) return std::nullopt;
  if (!update.policy && !update.may_be_stored && table.find_prefix(update.prefix) == kNoPolicy)
    return Status::kNotFound;
  const std::optional<PolicyTable> successor = table.make_successor(update.prefix, update.policy);
  if (!successor) return update.may_be_stored ? Status::kOutcomeUnknown : Status::kInvalidArgument;
  update.is_proposal_in_flight = true;
  metadata_.propose_entry(
      {.kind = EntryKind::kPolicyChange, .changes = {context_.log.make_change(encode_record(*successor))}},
      std::bind_front(&PolicyEditor::record_outcome, this, update.id));
  return std::nullopt;
}

void PolicyEditor::record_outcome(uint64_t id, ProposalOutcome outcome) {
  if (updates_.empty() || updates_.front().id != id) return;
  Update& update = updates_.front();
  update.is_proposal_in_flight = false;
  update.has_taken_effect = outcome == ProposalOutcome::kStored;
  if (update.has_taken_effect) update.deadline = std::min(update.deadline, context_.now + kMaxEnforcementWait);
  if (outcome != ProposalOutcome::kUnknown) return;
  update.may_be_stored = true;
  update.retry_time = context_.now + kIoRetryDelay;
}

void PolicyEditor::continue_updates() {
  for (auto update = updates_.begin(); update != updates_.end();) {
    std::optional<Status> status;
    if (context_.now >= update->deadline) {
      status = update->get_timeout_status();
    } else if (update == updates_.begin()) {
      status = advance_update(*update);
    }
    if (!status) {
      ++update;
      continue;
    }
    const OperationService::WriteCallback callback = std::move(update->callback);
    update = updates_.erase(update);
    callback({*status});
  }
}

void PolicyEditor::abort_updates() {
  for (const Update& update : std::exchange(updates_, {})) update.callback({update.get_timeout_status()});
}

}  // namespace coblob::protocol
