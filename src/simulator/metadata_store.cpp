#include "simulator/metadata_store.h"

#include <algorithm>

namespace coblob::simulator {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kMaxLateSwapDelay = 4s;
constexpr Revision kMaxRevisionLag = 12;

}  // namespace

MetadataStore::MetadataStore(Context& context, ChangeObserver observer)
    : context_(context), observer_(std::move(observer)), hosts_(context.config.max_host_count) {}

void MetadataStore::read_changes(HostIndex host, Revision since_revision, const MetadataGuard& guard,
                                 ReadCallback callback) {
  if (draw_failure(host)) {
    schedule_timeout([callback = std::move(callback)] { callback(std::nullopt); });
    return;
  }
  schedule_transfer([this, host, since_revision, guard, callback = std::move(callback)] {
    Revision revision = std::min(data_.revision, hosts_[host].read_limit.value_or(data_.revision));
    if (context_.random.draw_bool(context_.rates.stale_metadata_probability)) {
      revision -= context_.random.draw_index(std::min(revision, kMaxRevisionLag));
    }
    MetadataChanges changes = collect_changes(since_revision, guard.witness_key, revision);
    const MetadataChanges all_items = collect_changes(0, {}, revision);
    changes.key_count = all_items.items.size();
    if (!guard.registration_key.empty()) changes.registration = all_items.find_item(guard.registration_key);
    changes.lacks_allocation_proof = lacks_allocation_proof(guard);
    schedule_transfer([callback, changes = std::move(changes)] { callback(changes); });
  });
}

void MetadataStore::swap_item(HostIndex host, MetadataItem item, const MetadataGuard& guard, SwapCallback callback) {
  if (!draw_failure(host)) {
    schedule_transfer([this, item = std::move(item), guard, callback = std::move(callback)] {
      schedule_transfer([callback, result = apply_guarded_swap(item, guard)] { callback(result); });
    });
    return;
  }
  schedule_timeout([callback = std::move(callback)] { callback(std::nullopt); });
  if (context_.rates.metadata_failure_probability > 0 && context_.random.draw_bool(0.6)) {
    const Duration max_delay = context_.random.draw_element({context_.rates.max_metadata_delay, kMaxLateSwapDelay});
    context_.scheduler.schedule_action(context_.random.draw_skewed_duration(max_delay),
                                       [this, item = std::move(item), guard] { apply_guarded_swap(item, guard); });
  }
}

SwapResult MetadataStore::apply_guarded_swap(const MetadataItem& item, const MetadataGuard& guard) {
  const auto read_item = [this](const std::string& key) { return apply_swap({.key = key, .revision = kMaxRevision}); };
  const bool has_passed_guard =
      guard.history == data_.history_id && !lacks_allocation_proof(guard) &&
      read_item(guard.witness_key).revision >= guard.witness_revision &&
      read_item(guard.registration_key).value.starts_with(guard.registration_prefix) &&
      (!guard.max_item_revision || collect_changes(*guard.max_item_revision, "", data_.revision).items.empty());
  const bool has_value = guard.replaced_value.empty() || read_item(item.key).value == guard.replaced_value;
  return {has_passed_guard && has_value ? apply_swap(item) : read_item(item.key), data_.history_id, has_passed_guard};
}

bool MetadataStore::lacks_allocation_proof(const MetadataGuard& guard) const {
  if (!guard.allocation_proof) return false;
  const auto found = data_.allocation_proofs.find(guard.allocation_proof->node_name);
  return found == data_.allocation_proofs.end() || found->second != *guard.allocation_proof;
}

NodeIdAllocation MetadataStore::allocate_node_id(const std::string& node_name) {
  if (data_.history_id == HistoryId()) data_.history_id = {std::to_string(++history_count_), data_.revision};
  const AllocationProof proof{node_name, std::to_string(++allocation_count_), data_.revision};
  data_.allocation_proofs[node_name] = proof;
  return {++data_.last_node_id, data_.history_id, proof};
}

void MetadataStore::replace_data(Data data) {
  context_.write_trace("etcd: restarts with revision={} last_node_id={}", data.revision, data.last_node_id);
  data_ = std::move(data);
}

bool MetadataStore::draw_failure(HostIndex host) {
  return context_.get_time() < hosts_[host].outage_end ||
         context_.random.draw_bool(context_.rates.metadata_failure_probability);
}

void MetadataStore::schedule_transfer(Scheduler::Action action) {
  const Duration delay = 100us + context_.random.draw_skewed_duration(context_.rates.max_metadata_delay);
  context_.scheduler.schedule_action(delay, std::move(action));
}

void MetadataStore::schedule_timeout(Scheduler::Action action) {
  context_.scheduler.schedule_action(1ms + context_.random.draw_skewed_duration(kRequestTimeout), std::move(action));
}

MetadataChanges MetadataStore::collect_changes(Revision since_revision, const std::string& extra_key,
                                               Revision revision) const {
  MetadataChanges changes{.revision = revision, .last_node_id = data_.last_node_id, .history = data_.history_id};
  for (const auto& [key, history] : data_.histories) {
    const auto next = std::ranges::upper_bound(history, revision, {}, &MetadataItem::revision);
    if (next != history.begin() && std::prev(next)->revision > (key == extra_key ? 0 : since_revision))
      changes.items.push_back(*std::prev(next));
  }
  return changes;
}

void MetadataStore::restore_snapshot(Revision revision, Revision next_revision) {
  context_.write_trace("etcd: returns to revision={} and continues after {}", revision, next_revision);
  for (auto& [key, history] : data_.histories) {
    std::erase_if(history, [revision](const MetadataItem& item) { return item.revision > revision; });
  }
  data_.revision = next_revision;
}

MetadataItem MetadataStore::apply_swap(const MetadataItem& item) {
  std::vector<MetadataItem>& history = data_.histories[item.key];
  if (history.empty()) history.push_back({.key = item.key});
  if (history.back().revision == item.revision) {
    history.push_back({item.key, item.value, ++data_.revision});
    observer_(history.back());
  }
  return history.back();
}

}  // namespace coblob::simulator
