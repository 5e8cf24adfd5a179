#pragma once

#include <deque>

#include "protocol/metadata/metadata_sync.h"
#include "protocol/shards/quota_accounts.h"

namespace coblob::protocol {

// Carries out the writes with WriteCondition::kPolicyUpdate, one at a time.
class PolicyEditor {
 public:
  PolicyEditor(Context& context, MetadataSync& metadata, QuotaAccounts& accounts)
      : context_(context), metadata_(metadata), accounts_(accounts) {}

  void start_update(const WriteOperation& operation, OperationService::WriteCallback callback);
  bool has_updates() const { return !updates_.empty(); }
  void continue_updates();
  void abort_updates();

 private:
  struct Update {
    uint64_t id = 0;
    std::string prefix;
    std::optional<Policy> policy;
    OperationService::WriteCallback callback;
    Time deadline;
    Time retry_time = kDistantPast;
    bool is_proposal_in_flight = false;
    bool may_be_stored = false;  // By a proposal with an unknown outcome.
    bool has_taken_effect = false;

    Status get_timeout_status() const;
  };

  // Returns nullopt while update must wait.
  std::optional<Status> advance_update(Update& update);
  void record_outcome(uint64_t id, ProposalOutcome outcome);

  Context& context_;
  MetadataSync& metadata_;
  QuotaAccounts& accounts_;
  std::deque<Update> updates_;
};

}  // namespace coblob::protocol
