#pragma once

#include "base/metadata.h"
#include "etcd/gateway.h"

namespace coblob::etcd {

// Combines the compare-and-swaps that one event of the control thread requests into few transactions.
class SwapBatcher {
 public:
  using Callback = std::function<void(std::optional<SwapResult>)>;

  // options must outlive gateway.
  SwapBatcher(asio::io_context& io_context, const EtcdOptions& options, Gateway& gateway)
      : io_context_(io_context), options_(options), gateway_(gateway) {}

  void queue_swap(MetadataItem item, MetadataGuard guard, Callback callback);

 private:
  struct Swap {
    MetadataItem item;
    std::string replaced_value;
    MetadataGuard guard;  // Without replaced_value, so that it can equal that of other swaps.
    Callback callback;
  };

  void send_batches();
  void send_batch();
  void finish_batch(const std::vector<Callback>& callbacks, std::optional<std::vector<SwapResult>> states);

  asio::io_context& io_context_;
  const EtcdOptions& options_;
  Gateway& gateway_;
  std::list<Swap> queue_;
  size_t pending_batch_count_ = 0;
  size_t pending_item_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace coblob::etcd
