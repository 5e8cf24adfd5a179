#include "etcd/swap_batcher.h"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

#include "etcd/operations.h"

namespace coblob::etcd {
namespace {

// By default, etcd allows 128 operations, counted along each path of nested transactions, and 1.5 MiB per request.
constexpr size_t kMaxBatchItemCount = 96;
constexpr size_t kMaxBatchBytes = size_t{256} << 10;
constexpr size_t kMaxPendingBatchCount = 8;
// A busy etcd takes about 1 ms per swap, and the swaps of all nodes wait in one queue, which must not exceed a timeout.
constexpr size_t kMaxPendingItemCount = 2 * kMaxBatchItemCount;

}  // namespace

void SwapBatcher::queue_swap(MetadataItem item, MetadataGuard guard, Callback callback) {
  if (queue_.empty()) asio::post(io_context_, lifetime_.guard([this] { send_batches(); }));
  std::string replaced_value = std::exchange(guard.replaced_value, {});
  queue_.push_back({std::move(item), std::move(replaced_value), std::move(guard), std::move(callback)});
}

void SwapBatcher::send_batches() {
  while (!queue_.empty() && pending_batch_count_ < kMaxPendingBatchCount && pending_item_count_ < kMaxPendingItemCount)
    send_batch();
}

void SwapBatcher::send_batch() {
  std::vector<MetadataItem> items;
  std::vector<std::string> replaced_values;
  std::vector<Callback> callbacks;
  const MetadataGuard guard = queue_.front().guard;
  size_t byte_count = 0;
  for (; !queue_.empty() && items.size() < kMaxBatchItemCount; queue_.pop_front()) {
    Swap& swap = queue_.front();
    byte_count += swap.item.key.size() + swap.item.value.size() + swap.replaced_value.size();
    // etcd rejects a transaction that puts one key twice.
    const bool is_duplicate = std::ranges::find(items, swap.item.key, &MetadataItem::key) != items.end();
    if (is_duplicate || swap.guard != guard || (!items.empty() && byte_count > kMaxBatchBytes)) break;
    items.push_back(std::move(swap.item));
    replaced_values.push_back(std::move(swap.replaced_value));
    callbacks.push_back(std::move(swap.callback));
  }
  ++pending_batch_count_;
  pending_item_count_ += items.size();
  // A hedged duplicate is harmless: at most one of the attempts finds the expected revision.
  gateway_.run_operation<std::vector<SwapResult>>(
      [&options = options_, items = std::move(items), replaced_values = std::move(replaced_values),
       guard](Endpoint& endpoint) { return swap_items(endpoint, options, items, replaced_values, guard); },
      [](const std::vector<SwapResult>& results) { return results.front().has_passed_guard; },
      options_.swap_hedge_delay,
      [this, callbacks = std::move(callbacks)](auto states) { finish_batch(callbacks, std::move(states)); });
}

void SwapBatcher::finish_batch(const std::vector<Callback>& callbacks, std::optional<std::vector<SwapResult>> states) {
  --pending_batch_count_;
  pending_item_count_ -= callbacks.size();
  if (states) {
    for (size_t index = 0; index < callbacks.size(); ++index) callbacks[index](std::move((*states)[index]));
    return send_batches();
  }
  // No member responds, so the queued swaps fail now instead of after one timeout per batch.
  const std::list<Swap> queued_swaps = std::exchange(queue_, {});
  for (const Callback& callback : callbacks) callback(std::nullopt);
  for (const Swap& swap : queued_swaps) swap.callback(std::nullopt);
}

}  // namespace coblob::etcd
