#include "etcd/operations.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

namespace coblob::etcd {
namespace {

using nlohmann::json;

// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits fields that have the default value.

std::string get_item_prefix(const EtcdOptions& options) { return options.key_prefix + "metadata/"; }

std::string decode_bytes(const json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes))
    throw std::runtime_error(fmt::format("response field {} is not base64", field));
  return bytes;
}

template <typename Integer>
Integer decode_integer(const json& object, const char* field) {
  Integer number = 0;
  if (!absl::SimpleAtoi(object.at(field).get<std::string>(), &number)) {
    throw std::runtime_error(
        fmt::format("response field {} is not an unsigned integer of {} bytes", field, sizeof number));
  }
  return number;
}

Revision decode_revision(const json& response) { return decode_integer<Revision>(response.at("header"), "revision"); }

std::vector<MetadataItem> decode_items(const json& range_response, const std::string& item_prefix) {
  std::vector<MetadataItem> items;
  if (!range_response.contains("kvs")) return items;
  for (const json& pair : range_response.at("kvs")) {
    items.push_back({decode_bytes(pair, "key").substr(item_prefix.size()), decode_bytes(pair, "value"),
                     decode_integer<Revision>(pair, "mod_revision")});
  }
  return items;
}

json encode_range_operation(const std::string& encoded_key) { return {{"request_range", {{"key", encoded_key}}}}; }

// Returns the lowest string above all that start with prefix.
std::string get_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xff') + 1);
  ++prefix.back();
  return prefix;
}

json encode_prefix_range(const std::string& prefix) {
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(get_prefix_end(prefix))}};
}

constexpr const char* kHistoryKey = "history";
// The last node ID is the number of puts to the first key, plus the value of the second, which a restore sets.
constexpr const char* kCounterKey = "node_counter";
constexpr const char* kCounterBaseKey = "node_counter_base";

NodeId decode_node_counter(const json& range_response, const EtcdOptions& options) {
  uint32_t last_node_id = 0;
  for (const json& pair : range_response.value("kvs", json::array())) {
    const std::string key = decode_bytes(pair, "key").substr(options.key_prefix.size());
    if (key == kCounterKey) last_node_id += decode_integer<uint32_t>(pair, "version");
    if (key == kCounterBaseKey) last_node_id += std::stoul(decode_bytes(pair, "value"));
  }
  return NodeId{last_node_id};
}

json encode_put_operation(const std::string& encoded_key, const std::string& value) {
  return {{"request_put", {{"key", encoded_key}, {"value", absl::Base64Escape(value)}}}};
}

// Compares the mod_revision of each key in range, or 0 if there is none.
json encode_revision_comparison(json range, const char* relation, Revision revision) {
  range.update({{"target", "MOD"}, {"result", relation}, {"mod_revision", std::to_string(revision)}});
  return range;
}

json encode_value_comparison(const std::string& encoded_key, const char* relation, const std::string& value) {
  return {{"key", encoded_key}, {"target", "VALUE"}, {"result", relation}, {"value", absl::Base64Escape(value)}};
}

json encode_swap_operation(const std::string& item_prefix, const MetadataItem& item,
                           const std::string& replaced_value = {}) {
  const std::string key = absl::Base64Escape(item_prefix + item.key);
  json comparisons = json::array({encode_revision_comparison({{"key", key}}, "EQUAL", item.revision)});
  if (!replaced_value.empty()) comparisons.push_back(encode_value_comparison(key, "EQUAL", replaced_value));
  return {{"request_txn",
           {{"compare", comparisons},
            {"success", json::array({encode_put_operation(key, item.value), encode_range_operation(key)})},
            {"failure", json::array({encode_range_operation(key)})}}}};
}

std::string encode_history_key(const EtcdOptions& options) {
  return absl::Base64Escape(options.key_prefix + kHistoryKey);
}

std::string encode_proof_key(const EtcdOptions& options, const AllocationProof& proof) {
  return absl::Base64Escape(options.key_prefix + "node_allocations/" + proof.node_name);
}

json encode_proof_creation(const EtcdOptions& options, const AllocationProof& proof) {
  const std::string key = encode_proof_key(options, proof);
  return {{"request_txn",
           {{"compare", json::array({encode_value_comparison(key, "EQUAL", proof.token)})},
            {"success", json::array({encode_range_operation(key)})},
            {"failure", json::array({encode_put_operation(key, proof.token), encode_range_operation(key)})}}}};
}

json encode_proof_comparisons(const EtcdOptions& options, const std::optional<AllocationProof>& proof) {
  if (!proof) return json::array();
  const std::string key = encode_proof_key(options, *proof);
  return json::array({encode_value_comparison(key, "EQUAL", proof->token),
                      encode_revision_comparison({{"key", key}}, "EQUAL", proof->revision)});
}

// Returns what an operation of encode_range_operation, or the last one of a nested transaction, has read.
const json& get_last_range(const json& operation_response) {
  if (!operation_response.contains("response_txn")) return operation_response.at("response_range");
  const json& responses = operation_response.at("response_txn").at("responses");
  return responses.at(responses.size() - 1).at("response_range");
}

HistoryId decode_history(const json& operation_response) {
  const std::vector<MetadataItem> items = decode_items(get_last_range(operation_response), "");
  return items.empty() ? HistoryId() : HistoryId{items.front().value, items.front().revision};
}

json encode_item_requirement(const EtcdOptions& options, const std::string& key, Revision min_revision) {
  return encode_revision_comparison({{"key", absl::Base64Escape(get_item_prefix(options) + key)}}, "GREATER",
                                    min_revision - 1);
}

json encode_guard(const EtcdOptions& options, const MetadataGuard& guard) {
  const std::string history_key = encode_history_key(options);
  json comparisons = encode_proof_comparisons(options, guard.allocation_proof);
  comparisons.push_back(encode_revision_comparison({{"key", history_key}}, "EQUAL", guard.history.revision));
  if (guard.history.revision != 0)
    comparisons.push_back(encode_value_comparison(history_key, "EQUAL", guard.history.token));
  if (!guard.registration_key.empty()) {
    const std::string key = absl::Base64Escape(get_item_prefix(options) + guard.registration_key);
    comparisons.push_back(encode_value_comparison(key, "GREATER", guard.registration_prefix));
    comparisons.push_back(encode_value_comparison(key, "LESS", get_prefix_end(guard.registration_prefix)));
  }
  if (guard.witness_revision != 0)
    comparisons.push_back(encode_item_requirement(options, guard.witness_key, guard.witness_revision));
  if (guard.max_item_revision) {
    comparisons.push_back(encode_revision_comparison(encode_prefix_range(get_item_prefix(options)), "LESS",
                                                     *guard.max_item_revision + 1));
  }
  return comparisons;
}

json post_transaction(Endpoint& endpoint, const json& request, Duration timeout) {
  return json::parse(endpoint.post_request("/v3/kv/txn", request.dump(), timeout));
}

json encode_counter_range(const EtcdOptions& options) {
  return {{"request_range", encode_prefix_range(options.key_prefix + kCounterKey)}};
}

}  // namespace

std::string draw_token() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}", device(), device());
}

// A member answers this from its own memory. /v3/maintenance/alarm would append to the Raft log for each poll.
bool read_space_alarm(Endpoint& endpoint, const EtcdOptions& options) {
  const json response = json::parse(endpoint.post_request("/v3/maintenance/status", "{}", options.read_timeout));
  return std::ranges::any_of(response.value("errors", std::vector<std::string>()),
                             [](const std::string& error) { return absl::StrContains(error, "NOSPACE"); });
}

NewestItem read_newest_item(Endpoint& endpoint, const EtcdOptions& options, const std::string& required_key) {
  const std::string item_prefix = get_item_prefix(options);
  json range = encode_prefix_range(item_prefix);
  range.update({{"sort_target", "MOD"}, {"sort_order", "DESCEND"}, {"limit", "1"}, {"keys_only", true}});
  const json request = {
      {"compare", json::array({encode_item_requirement(options, required_key, 1)})},
      {"success", json::array({json{{"request_range", range}}, encode_range_operation(encode_history_key(options))})}};
  const json response = post_transaction(endpoint, request, options.read_timeout);
  if (!response.value("succeeded", false)) return {};
  const json& responses = response.at("responses");
  return {decode_items(get_last_range(responses.at(0)), item_prefix).at(0), decode_history(responses.at(1)),
          endpoint.get_url()};
}

NodeIdAllocation increment_node_counter(Endpoint& endpoint, const EtcdOptions& options, const NewestItem& witness,
                                        AllocationProof proof) {
  const json put = encode_put_operation(absl::Base64Escape(options.key_prefix + kCounterKey), "");
  const json history_creation = encode_swap_operation(options.key_prefix, {kHistoryKey, draw_token()});
  json request = {{"success", json::array({put, encode_counter_range(options), history_creation,
                                           encode_proof_creation(options, proof)})}};
  if (const MetadataItem& item = witness.item; item.revision != 0) {
    // Another daemon can create the history of an etcd that an earlier release has filled.
    request["compare"] = witness.history.revision != 0
                             ? encode_guard(options, {witness.history, item.key, item.revision})
                             : json::array({encode_item_requirement(options, item.key, item.revision)});
  }
  const json response = post_transaction(endpoint, request, options.write_timeout);
  if (!response.value("succeeded", false)) throw std::runtime_error("it lacks a record that another endpoint has");
  const json& responses = response.at("responses");
  proof.revision = decode_items(get_last_range(responses.at(3)), "").at(0).revision;
  return {decode_node_counter(get_last_range(responses.at(1)), options), decode_history(responses.at(2)),
          std::move(proof)};
}

HistoryId initialize_node_counter(Endpoint& endpoint, const EtcdOptions& options, NodeId last_node_id) {
  const std::string history_key = encode_history_key(options);
  const json put =
      encode_put_operation(absl::Base64Escape(options.key_prefix + kCounterBaseKey), std::to_string(last_node_id));
  const json request = {
      {"compare", json::array({encode_revision_comparison(encode_prefix_range(get_item_prefix(options)), "EQUAL", 0)})},
      {"success",
       json::array({put, encode_put_operation(history_key, draw_token()), encode_range_operation(history_key)})}};
  const json response = post_transaction(endpoint, request, options.write_timeout);
  return response.value("succeeded", false) ? decode_history(response.at("responses").at(2)) : HistoryId();
}

// A transaction without a put is a linearizable read, so a member that has lost its quorum fails and the caller moves
// to another one.
MetadataChanges read_changes(Endpoint& endpoint, const EtcdOptions& options, Revision since_revision,
                             const MetadataGuard& guard) {
  const std::string item_prefix = get_item_prefix(options);
  json operations = json::array({encode_range_operation(encode_history_key(options)),
                                 encode_range_operation(absl::Base64Escape(item_prefix + guard.witness_key))});
  if (!guard.registration_key.empty())
    operations.push_back(encode_range_operation(absl::Base64Escape(item_prefix + guard.registration_key)));
  const size_t range_index = operations.size();
  MetadataChanges changes;
  const auto read_operations = [&] {
    json request = {{"success", operations}};
    if (guard.allocation_proof)
      request.update({{"compare", encode_proof_comparisons(options, guard.allocation_proof)}, {"failure", operations}});
    json response = post_transaction(endpoint, request, options.read_timeout);
    json& responses = response.at("responses");
    changes = {.revision = decode_revision(response),
               .items = decode_items(get_last_range(responses.at(1)), item_prefix),
               .history = decode_history(responses.at(0)),
               .lacks_allocation_proof = !response.value("succeeded", false)};
    if (!guard.registration_key.empty()) {
      const std::vector<MetadataItem> found = decode_items(get_last_range(responses.at(2)), item_prefix);
      changes.registration = found.empty() ? MetadataItem{guard.registration_key} : found.front();
    }
    return std::move(responses);
  };
  // etcd loads the whole range before it filters by revision, so a cheaper read first checks for any change.
  if (since_revision > 0) {
    read_operations();
    if (changes.revision <= since_revision) return changes;
  }
  json range = encode_prefix_range(item_prefix);
  range["min_mod_revision"] = std::to_string(since_revision + 1);
  operations.push_back({{"request_range", range}});
  if (since_revision == 0) operations.push_back(encode_counter_range(options));
  const json responses = read_operations();
  std::erase_if(changes.items, [&](const MetadataItem& item) { return item.revision > since_revision; });
  const json& items = get_last_range(responses.at(range_index));
  std::ranges::move(decode_items(items, item_prefix), std::back_inserter(changes.items));
  // The count precedes the filter by revision.
  changes.key_count = items.contains("count") ? decode_integer<uint64_t>(items, "count") : 0;
  if (since_revision == 0)
    changes.last_node_id = decode_node_counter(get_last_range(responses.at(range_index + 1)), options);
  return changes;
}

std::vector<SwapResult> swap_items(Endpoint& endpoint, const EtcdOptions& options,
                                   const std::vector<MetadataItem>& items,
                                   const std::vector<std::string>& replaced_values, const MetadataGuard& guard) {
  const std::string item_prefix = get_item_prefix(options);
  json request = {{"compare", encode_guard(options, guard)}};
  for (size_t index = 0; index < items.size(); ++index) {
    const MetadataItem& item = items[index];
    request["success"].push_back(encode_swap_operation(item_prefix, item, replaced_values[index]));
    request["failure"].push_back(encode_range_operation(absl::Base64Escape(item_prefix + item.key)));
  }
  request["failure"].push_back(encode_range_operation(encode_history_key(options)));
  const json response = post_transaction(endpoint, request, options.write_timeout);
  const json& responses = response.at("responses");
  const bool has_passed_guard = response.value("succeeded", false);
  const HistoryId history = has_passed_guard ? guard.history : decode_history(responses.at(items.size()));

  std::vector<SwapResult> results;
  for (size_t index = 0; index < items.size(); ++index) {
    auto found = decode_items(get_last_range(responses.at(index)), item_prefix);
    results.push_back(
        {found.empty() ? MetadataItem{items[index].key} : std::move(found.front()), history, has_passed_guard});
  }
  return results;
}

}  // namespace coblob::etcd
