#include "ipc/messages.h"

#include <cstring>

#include "dataset_format/deletion_marker.h"

namespace coblob::ipc {
namespace {

template <typename Integer>
Outcome validate_range(const char* name, Integer value, std::type_identity_t<Integer> minimum,
                       std::type_identity_t<Integer> maximum) {
  if (value >= minimum && value <= maximum) return {};
  return {Status::kInvalidArgument, std::string(name) + " is " + std::to_string(value) + "; it must be from " +
                                        std::to_string(minimum) + " to " + std::to_string(maximum)};
}

Outcome validate_timeout(Duration timeout) {
  return validate_range("the timeout in nanoseconds", timeout.count(), 0, kMaxRequestTimeout.count());
}

Outcome validate_body(const ReadRequest& request) {
  if (Outcome outcome = validate_key(request.operation.key); !outcome) return outcome;
  return validate_timeout(request.operation.timeout);
}

Outcome validate_write_options(const WriteOperation& operation, bool has_value) {
  const auto [kept_part, is_evictable, frees_memory] = operation.attributes.value;
  const bool is_if_absent = operation.condition == WriteCondition::kIfAbsent;
  const bool has_ttl = operation.time_to_live != Duration::zero();
  if (kept_part == KeptPart::kValue) {
    if (!has_value && !is_if_absent && !is_evictable) return {};
    return {Status::kInvalidArgument, "a value, if_absent and evictable are not valid for set_ttl"};
  }
  if (!has_value && (is_if_absent || has_ttl))
    return {Status::kInvalidArgument, "if_absent and ttl are not valid for a delete"};
  if (!has_value && (kept_part == KeptPart::kTimeToLive || is_evictable))
    return {Status::kInvalidArgument, "keep_ttl and evictable are not valid for a delete"};
  if (has_ttl && kept_part == KeptPart::kTimeToLive)
    return {Status::kInvalidArgument, "ttl and keep_ttl exclude each other"};
  return {};
}

Outcome validate_body(const WriteRequest& request) {
  const WriteOperation& operation = request.operation;
  if (Outcome outcome = validate_key(operation.key); !outcome) return outcome;
  if (operation.key.starts_with(dataset::kDeletionMarkerPrefix))
    return {Status::kInvalidArgument, "keys that start with a zero byte and deleted-dataset/ are reserved"};
  if (Outcome outcome = validate_timeout(operation.timeout); !outcome) return outcome;
  if (const auto& staged = request.staged_value) {
    if (Outcome outcome = validate_value_size(staged->size); !outcome) return outcome;
    Outcome outcome =
        validate_range("the staging offset", staged->offset, sizeof(staged->token), kStagingFileSize - staged->size);
    if (!outcome) return outcome;
  }
  if (Outcome outcome = validate_write_options(operation, operation.value || request.staged_value); !outcome)
    return outcome;
  return validate_range("the ttl in nanoseconds", operation.time_to_live.count(), 0, kMaxTimeToLive.count());
}

Outcome validate_body(const ListRequest& request) {
  const ListOperation& operation = request.operation;
  Outcome outcome = operation.is_exact
                        ? validate_key(operation.prefix)
                        : validate_range("the prefix size in bytes", operation.prefix.size(), 0, kMaxKeySize);
  if (outcome) outcome = validate_range("the start_after size in bytes", operation.start_after.size(), 0, kMaxKeySize);
  if (outcome) outcome = validate_range("the list limit", operation.limit, 1, kMaxListLimit);
  return outcome ? validate_timeout(operation.timeout) : outcome;
}

Outcome validate_body(const PrefixDeletionRequest& request) { return validate_body(ListRequest{request.operation}); }

Outcome validate_body(const AdminRequest& request) {
  return validate_range("the command size in bytes", request.command.size(), 1, kMaxCommandSize);
}

Outcome validate_body(const SubscribeRequest& request) {
  const Outcome outcome = validate_range("the prefix size in bytes", request.operation.prefix.size(), 1, kMaxKeySize);
  return outcome ? validate_timeout(request.operation.timeout) : outcome;
}

Outcome validate_body(const UnsubscribeRequest& /*request*/) { return {}; }
Outcome validate_body(const CancelRequest& /*request*/) { return {}; }
Outcome validate_body(const ClockRequest& /*request*/) { return {}; }

}  // namespace

std::span<std::string_view> peek_read_keys(ByteSpan input, std::span<std::string_view> keys) {
  struct [[gnu::packed]] Prefix {
    uint32_t frame_size;
    uint64_t id;
    uint8_t body_index;
    uint32_t key_size;
  };
  static_assert(std::is_same_v<std::variant_alternative_t<0, RequestBody>, ReadRequest>);
  size_t count = 0;
  for (Prefix prefix{}; count < keys.size() && input.size() >= sizeof(prefix); ++count) {
    std::memcpy(&prefix, input.data(), sizeof(prefix));
    const size_t size = sizeof(uint32_t) + prefix.frame_size;
    if (prefix.body_index != 0 || size > input.size() || sizeof(prefix) + prefix.key_size > size) break;
    keys[count] = {reinterpret_cast<const char*>(input.data()) + sizeof(prefix), prefix.key_size};
    input = input.subspan(size);
  }
  return keys.first(count);
}

bool starts_with_write(ByteSpan input) {
  constexpr size_t kBodyIndexOffset = sizeof(uint32_t) + sizeof(Request::id);
  static_assert(std::is_same_v<std::variant_alternative_t<1, RequestBody>, WriteRequest>);
  return input.size() > kBodyIndexOffset && input[kBodyIndexOffset] == std::byte{1};
}

Outcome validate_key(std::string_view key) {
  return validate_range("the key size in bytes", key.size(), 1, kMaxKeySize);
}

Outcome validate_value_size(uint64_t size) { return validate_range("the value size in bytes", size, 0, kMaxValueSize); }

Outcome validate_request(const RequestBody& body) {
  return std::visit([](const auto& request) { return validate_body(request); }, body);
}

}  // namespace coblob::ipc
