#include "etcd/operations.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace coblob::etcd {
namespace {

using nlohmann::json;
using OperationType = MetadataOperation::Type;

// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits fields that have the default value.

std::string decode_bytes(const json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes))
    throw std::runtime_error(fmt::format("response field {} is not base64", field));
  return bytes;
}

uint64_t decode_integer(const json& object, const char* field) {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(object.value(field, "0"), &number))
    throw std::runtime_error(fmt::format("response field {} is not an unsigned 64-bit integer", field));
  return number;
}

json encode_range(const KeyRange& range, const std::string& prefix) {
  json object = {{"key", absl::Base64Escape(prefix + range.key)}};
  if (!range.end.empty()) object["range_end"] = absl::Base64Escape(prefix + range.end);
  return object;
}

json encode_comparison(const MetadataComparison& comparison, const std::string& prefix) {
  constexpr std::array kRelationNames = {"EQUAL", "LESS", "GREATER"};
  json object = encode_range(comparison.range, prefix);
  object["result"] = kRelationNames[static_cast<size_t>(comparison.relation)];
  switch (comparison.target) {
    case MetadataComparison::Target::kValue:
      object.update({{"target", "VALUE"}, {"value", absl::Base64Escape(comparison.value)}});
      break;
    case MetadataComparison::Target::kRevision:
      object.update({{"target", "MOD"}, {"mod_revision", std::to_string(comparison.number)}});
      break;
    case MetadataComparison::Target::kVersion:
      object.update({{"target", "VERSION"}, {"version", std::to_string(comparison.number)}});
      break;
  }
  return object;
}

json encode_operation(const MetadataOperation& operation, const std::string& prefix) {
  json object = encode_range(operation.range, prefix);
  if (operation.type == OperationType::kDelete) return {{"request_delete_range", std::move(object)}};
  if (operation.type == OperationType::kPut) {
    object["value"] = absl::Base64Escape(operation.value);
    return {{"request_put", std::move(object)}};
  }
  if (operation.type == OperationType::kReadKeys) object["keys_only"] = true;
  if (operation.type == OperationType::kCount) object["count_only"] = true;
  if (operation.min_revision != 0) object["min_mod_revision"] = std::to_string(operation.min_revision);
  return {{"request_range", std::move(object)}};
}

json encode_transaction(const MetadataTransaction& transaction, const std::string& prefix) {
  json request = json::object();
  for (const MetadataComparison& comparison : transaction.comparisons)
    request["compare"].push_back(encode_comparison(comparison, prefix));
  for (const MetadataOperation& operation : transaction.on_success)
    request["success"].push_back(encode_operation(operation, prefix));
  for (const MetadataOperation& operation : transaction.on_failure)
    request["failure"].push_back(encode_operation(operation, prefix));
  return request;
}

bool is_write_operation(const MetadataOperation& operation) {
  return operation.type == OperationType::kPut || operation.type == OperationType::kDelete;
}

RangeResult decode_range(const json& response, const MetadataOperation& operation, const std::string& prefix) {
  if (is_write_operation(operation)) return {};
  const json& range = response.at("response_range");
  if (operation.type == OperationType::kCount) return {.key_count = decode_integer(range, "count")};
  RangeResult result;
  if (!range.contains("kvs")) return result;
  for (const json& pair : range.at("kvs")) {
    result.keys.push_back({decode_bytes(pair, "key").substr(prefix.size()), decode_bytes(pair, "value"),
                           decode_integer(pair, "mod_revision"), decode_integer(pair, "version")});
  }
  return result;
}

}  // namespace

bool is_write(const MetadataTransaction& transaction) {
  return std::ranges::any_of(transaction.on_success, is_write_operation) ||
         std::ranges::any_of(transaction.on_failure, is_write_operation);
}

TransactionResult post_transaction(Endpoint& endpoint, const EtcdOptions& options,
                                   const MetadataTransaction& transaction) {
  const json response =
      json::parse(endpoint.post_request("/v3/kv/txn", encode_transaction(transaction, options.key_prefix).dump(),
                                        is_write(transaction) ? options.write_timeout : options.read_timeout));
  TransactionResult result{.has_succeeded = response.value("succeeded", false),
                           .revision = decode_integer(response.at("header"), "revision")};
  const std::vector<MetadataOperation>& operations =
      result.has_succeeded ? transaction.on_success : transaction.on_failure;
  for (size_t index = 0; index < operations.size(); ++index)
    result.ranges.push_back(decode_range(response.at("responses").at(index), operations[index], options.key_prefix));
  return result;
}

// A member answers this from its own memory. /v3/maintenance/alarm would append to the Raft log for each poll.
bool read_space_alarm(Endpoint& endpoint, const EtcdOptions& options) {
  const json response = json::parse(endpoint.post_request("/v3/maintenance/status", "{}", options.read_timeout));
  return std::ranges::any_of(response.value("errors", std::vector<std::string>()),
                             [](const std::string& error) { return absl::StrContains(error, "NOSPACE"); });
}

}  // namespace coblob::etcd
