#include "simulator/etcd_data.h"

#include <algorithm>
#include <stdexcept>

namespace coblob::simulator {
namespace {

using OperationType = MetadataOperation::Type;

// etcd's default --max-request-bytes.
constexpr size_t kMaxRequestBytes = size_t{1536} << 10;

void validate_branch(const std::vector<MetadataOperation>& operations) {
  if (operations.size() > kMaxTransactionOperationCount)
    throw std::invalid_argument("a transaction has " + std::to_string(operations.size()) + " operations");
  for (const MetadataOperation& put : operations) {
    const auto is_conflict = [&put](const MetadataOperation& other) {
      return &other != &put && other.type >= OperationType::kPut && other.range.contains(put.range.key);
    };
    if (put.type == OperationType::kPut && std::ranges::any_of(operations, is_conflict))
      throw std::invalid_argument("a transaction changes key " + put.range.key + " twice");
  }
}

void validate_transaction(const MetadataTransaction& transaction) {
  if (transaction.comparisons.size() > kMaxTransactionOperationCount)
    throw std::invalid_argument("a transaction has " + std::to_string(transaction.comparisons.size()) + " comparisons");
  size_t byte_count = 0;
  for (const MetadataComparison& comparison : transaction.comparisons)
    byte_count += comparison.range.key.size() + comparison.value.size();
  for (const auto* operations : {&transaction.on_success, &transaction.on_failure}) {
    validate_branch(*operations);
    for (const MetadataOperation& operation : *operations)
      byte_count += operation.range.key.size() + operation.value.size();
  }
  if (byte_count > kMaxRequestBytes)
    throw std::invalid_argument("a transaction has " + std::to_string(byte_count) + " bytes");
}

bool compare_key(const KeyState& key, const MetadataComparison& comparison) {
  using Target = MetadataComparison::Target;
  using Relation = MetadataComparison::Relation;
  const uint64_t number = comparison.target == Target::kRevision ? key.revision : key.version;
  const std::strong_ordering order =
      comparison.target == Target::kValue ? key.value <=> comparison.value : number <=> comparison.number;
  if (comparison.relation == Relation::kEqual) return std::is_eq(order);
  return comparison.relation == Relation::kLess ? std::is_lt(order) : std::is_gt(order);
}

}  // namespace

TransactionResult EtcdData::apply_transaction(const MetadataTransaction& transaction) {
  validate_transaction(transaction);
  TransactionResult result{.has_succeeded = evaluate_comparisons(transaction)};
  const Revision next_revision = revision_ + 1;
  for (const MetadataOperation& operation : result.has_succeeded ? transaction.on_success : transaction.on_failure)
    result.ranges.push_back(apply_operation(operation, next_revision));
  result.revision = revision_;
  return result;
}

bool EtcdData::would_put(const MetadataTransaction& transaction) const {
  const auto& operations = evaluate_comparisons(transaction) ? transaction.on_success : transaction.on_failure;
  return std::ranges::count(operations, OperationType::kPut, &MetadataOperation::type) != 0;
}

void EtcdData::put_value(const std::string& key, std::string value) {
  apply_operation({OperationType::kPut, {key}, std::move(value)}, revision_ + 1);
}

KeyState EtcdData::get_key(const std::string& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() ? found->second : KeyState{key};
}

std::pair<EtcdData::KeyIterator, EtcdData::KeyIterator> EtcdData::find_range(const KeyRange& range) const {
  if (range.end.empty()) return keys_.equal_range(range.key);
  return {keys_.lower_bound(range.key), keys_.lower_bound(std::max(range.key, range.end))};
}

bool EtcdData::evaluate_comparison(const MetadataComparison& comparison) const {
  const auto [begin, end] = find_range(comparison.range);
  if (begin == end) return comparison.target != MetadataComparison::Target::kValue && compare_key({}, comparison);
  return std::all_of(begin, end, [&](const auto& element) { return compare_key(element.second, comparison); });
}

bool EtcdData::evaluate_comparisons(const MetadataTransaction& transaction) const {
  return std::ranges::all_of(transaction.comparisons, std::bind_front(&EtcdData::evaluate_comparison, this));
}

RangeResult EtcdData::apply_operation(const MetadataOperation& operation, Revision next_revision) {
  RangeResult result;
  const auto [begin, end] = find_range(operation.range);
  if (operation.type == OperationType::kPut) {
    revision_ = next_revision;
    KeyState& key = keys_[operation.range.key];
    key = {operation.range.key, operation.value, revision_, key.version + 1};
  } else if (operation.type == OperationType::kDelete) {
    if (begin != end) revision_ = next_revision;
    keys_.erase(begin, end);
  } else if (operation.type == OperationType::kCount) {
    result.key_count = std::distance(begin, end);
  } else {
    for (auto element = begin; element != end; ++element) {
      const auto& [name, key] = *element;
      if (key.revision < operation.min_revision) continue;
      result.keys.push_back({name, operation.type == OperationType::kRead ? key.value : "", key.revision, key.version});
    }
  }
  return result;
}

}  // namespace coblob::simulator
