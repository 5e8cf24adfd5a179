// The calls of Client for the policies of prefixes.
#include "base/codec.h"
#include "client/connection.h"
#include "client/private_memory.h"
#include "client/single_requests.h"
#include "dataset_format/keys.h"

namespace coblob {
namespace {

Outcome validate_policy(std::string_view prefix, const Policy& policy) {
  if (prefix.empty() || prefix.size() > kMaxPolicyPrefixSize) {
    return {Status::kInvalidArgument, "the prefix has " + std::to_string(prefix.size()) +
                                          " bytes; that of a policy must have 1 to " +
                                          std::to_string(kMaxPolicyPrefixSize)};
  }
  const std::optional<std::string_view> name = dataset::find_dataset_name(prefix);
  if (name && prefix != dataset::DatasetKeys(*name).get_prefix())
    return {Status::kInvalidArgument, "the prefix covers only some blobs of the dataset " + std::string(*name)};
  if (policy.quota_bytes != 0 && (policy.quota_bytes < kMinQuotaBytes || policy.quota_bytes > kMaxQuotaBytes)) {
    return {Status::kInvalidArgument,
            "the quota is " + std::to_string(policy.quota_bytes) + " bytes; it must be from 1 KiB to 1 EiB"};
  }
  return {};
}

Outcome update_policy(client::DaemonConnection& connection, std::string_view prefix,
                      const std::optional<Policy>& policy, Timeout timeout) {
  const Result<client::RequestPointer> request = client::create_policy_request(prefix, policy);
  if (!request) return request.get_outcome();
  connection.run_request(*request, timeout);
  return (*request)->outcome;
}

}  // namespace

Result<client::RequestPointer> client::create_policy_request(std::string_view prefix,
                                                             const std::optional<Policy>& policy) {
  if (Outcome outcome = validate_policy(prefix, policy.value_or(Policy())); !outcome) return outcome;
  WriteOperation operation{.key = std::string(prefix), .condition = WriteCondition::kPolicyUpdate};
  if (policy) operation.value = copy_to_private_value(as_byte_span(encode_object(*policy)));
  return std::make_shared<PendingRequest>(ipc::WriteRequest{std::move(operation)});
}

client::RequestPointer client::create_policy_list_request() {
  return std::make_shared<PendingRequest>(ipc::ListRequest{{.limit = 1, .lists_policies = {true}}});
}

Result<std::vector<PolicyInfo>> client::take_policies(PendingRequest& request) {
  Result<ListOutcome> listing = request.take_payload<ListOutcome>();
  if (!listing) return listing.get_outcome();
  return std::move(listing->policies.value);
}

Outcome Client::set_policy(std::string_view prefix, const Policy& policy, Timeout timeout) const {
  return update_policy(*connection_, prefix, policy, timeout);
}

Outcome Client::remove_policy(std::string_view prefix, Timeout timeout) const {
  return update_policy(*connection_, prefix, std::nullopt, timeout);
}

Result<std::vector<PolicyInfo>> Client::list_policies(Timeout timeout) const {
  const client::RequestPointer request = client::create_policy_list_request();
  connection_->run_request(request, timeout);
  return client::take_policies(*request);
}

}  // namespace coblob
