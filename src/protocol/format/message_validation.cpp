#include "protocol/format/message_validation.h"

#include <ranges>

namespace coblob::protocol {
namespace {

bool is_logged_status(Status status) {
  return status == Status::kOk || status == Status::kNotFound || status == Status::kVersionMismatch;
}

bool is_consistent(const LogPosition& position) { return position.is_valid(); }
bool is_consistent(const NodeLeaseRequest& request) { return request.is_valid(); }
bool is_consistent(const LapseAnswer& answer) { return answer.is_valid(); }
bool is_consistent(const NodeLeaseGrant& grant) { return grant.is_valid(); }
bool is_consistent(const EvictableBlobs& blobs) { return blobs.is_valid(); }
bool is_consistent(const ShardUsage& usage) { return usage.is_valid(); }
bool is_consistent(const PolicyReport& report) { return report.is_valid(); }
bool is_consistent(const ExpiryAttestation& attestation) { return attestation.is_valid(); }
bool is_consistent(const GrantAge& grant) { return grant.age >= Duration::zero(); }
bool is_consistent(const ChangeEvent& event) { return event.changed_key.size() <= kMaxKeySize; }
bool is_consistent(const PrefixRegistration& message) { return message.prefixes.size() <= kMaxPrefixesPerNode; }
bool is_consistent(const ForwardedPull& pull) { return pull.payload.is_large(); }
bool is_consistent(const WriteResult& result) { return is_logged_status(result.outcome.status); }
bool is_consistent(const WriteReply& reply) { return is_logged_status(reply.outcome.status); }
bool is_consistent(const BackupReadReply& reply) { return (reply.status == Status::kOk) == (reply.value != nullptr); }
bool is_consistent(const WriteRefusal& refusal) { return !is_logged_status(refusal.status); }

bool is_consistent(const WriteRequest& request) {
  const bool keeps_value = request.attributes.kept_part == KeptPart::kValue;
  return request.request.origin != kNoNode && request.condition != WriteCondition::kPolicyUpdate &&
         !(keeps_value && request.payload.is_present()) &&
         is_valid_time_to_live(request.time_to_live, request.payload.is_present() || request.is_inquiry || keeps_value);
}

bool is_consistent(const LogEntry& entry) {
  return is_logged_status(entry.outcome.status) &&
         is_valid_time_to_live(entry.time_to_live, entry.payload.is_present() || entry.value_version);
}

// Visits every nested object, so that the rules for a type hold in each message that contains it.
template <typename T>
bool has_valid_fields([[maybe_unused]] const T& object, [[maybe_unused]] uint32_t shard_count) {
  // Their keys are those of etcd, and decode_record validates their values.
  constexpr bool kIsMetadata = std::is_same_v<T, MetadataItem> || std::is_same_v<T, RecordChange>;
  bool is_valid = true;
  if constexpr (std::is_same_v<T, ShardId>) {
    is_valid = object < shard_count;
  } else if constexpr (requires { object.has_value(); }) {
    is_valid = !object || has_valid_fields(*object, shard_count);
  } else if constexpr (std::ranges::range<T> && !std::is_same_v<T, std::string>) {
    for (const auto& element : object) is_valid = is_valid && has_valid_fields(element, shard_count);
  } else if constexpr (std::is_aggregate_v<T> && !kIsMetadata) {
    if constexpr (requires { object.key; }) is_valid = is_valid_key(object.key);
    if constexpr (requires { is_consistent(object); }) is_valid = is_valid && is_consistent(object);
    boost::pfr::for_each_field(object,
                               [&](const auto& field) { is_valid = is_valid && has_valid_fields(field, shard_count); });
  }
  return is_valid;
}

}  // namespace

bool is_valid_message(const Message& message, uint32_t shard_count) {
  return std::visit([shard_count](const auto& body) { return has_valid_fields(body, shard_count); }, message);
}

}  // namespace coblob::protocol
