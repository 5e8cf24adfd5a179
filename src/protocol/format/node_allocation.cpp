#include "protocol/format/node_allocation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace coblob::protocol {
namespace {

// The last node ID is the number of puts to the first key, plus the value of the second.
constexpr const char* kCounterKey = "node_counter";
constexpr const char* kCounterBaseKey = "node_counter_base";
constexpr const char* kWaitingKeyPrefix = "waiting_nodes/";

std::string get_proof_key(const std::string& node_name) { return "node_allocations/" + node_name; }

std::string format_proof_token(uint64_t attempt_id) { return absl::StrCat(absl::Hex(attempt_id, absl::kZeroPad16)); }

}  // namespace

MetadataCall make_allocation_call(const std::string& node_name) {
  return {[key = get_proof_key(node_name)](uint64_t attempt_id) {
    return MetadataTransaction{.on_success = {{MetadataOperation::Type::kPut, {kCounterKey}},
                                              {MetadataOperation::Type::kPut, {key}, format_proof_token(attempt_id)},
                                              make_node_counter_read()}};
  }};
}

std::optional<NodeIdAllocation> decode_allocation(const std::string& node_name, const TransactionResult& result) {
  const std::optional<NodeId> id = decode_node_counter(result.ranges.back());
  if (!id) return std::nullopt;
  return NodeIdAllocation{*id, {node_name, format_proof_token(result.attempt_id), result.revision}};
}

std::vector<MetadataComparison> make_allocation_comparisons(const AllocationProof& proof) {
  const KeyRange key{get_proof_key(proof.node_name)};
  return {{.range = key, .target = MetadataComparison::Target::kValue, .value = proof.token},
          {.range = key, .number = proof.revision}};
}

MetadataOperation make_node_counter_read() { return {MetadataOperation::Type::kRead, get_prefix_range(kCounterKey)}; }

std::optional<NodeId> decode_node_counter(const RangeResult& range) {
  uint64_t last_node_id = 0;
  for (const KeyState& state : range.keys) {
    uint32_t base = 0;
    if (state.key == kCounterBaseKey && !absl::SimpleAtoi(state.value, &base)) return std::nullopt;
    last_node_id += state.key == kCounterKey ? state.version : base;
  }
  return last_node_id <= UINT32_MAX ? std::optional(static_cast<NodeId>(last_node_id)) : std::nullopt;
}

std::vector<MetadataOperation> make_allocation_reset(NodeId last_node_id) {
  return {{MetadataOperation::Type::kPut, {kCounterBaseKey}, absl::StrCat(last_node_id)},
          {MetadataOperation::Type::kDelete, {kCounterKey}},
          {MetadataOperation::Type::kDelete, get_prefix_range(get_proof_key(""))},
          {MetadataOperation::Type::kDelete, get_prefix_range(kWaitingKeyPrefix)}};
}

std::vector<MetadataOperation> make_allocation_deletions(const std::string& node_name) {
  return {{MetadataOperation::Type::kDelete, {get_proof_key(node_name)}},
          {MetadataOperation::Type::kDelete, {kWaitingKeyPrefix + node_name}}};
}

MetadataTransaction make_waiting_notice(const std::string& node_name, const std::string& address) {
  const KeyRange key{kWaitingKeyPrefix + node_name};
  return {.comparisons = {{.range = key, .target = MetadataComparison::Target::kValue, .value = address}},
          .on_failure = {{MetadataOperation::Type::kPut, key, address}}};
}

MetadataOperation make_waiting_address_read() {
  return {MetadataOperation::Type::kRead, get_prefix_range(kWaitingKeyPrefix)};
}

}  // namespace coblob::protocol
