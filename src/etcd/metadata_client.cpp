#include "etcd/metadata_client.h"

#include "etcd/operations.h"
#include "etcd/swap_batcher.h"

namespace coblob::etcd {

struct MetadataClient::Components {
  Components(asio::io_context& io_context, EtcdOptions etcd_options)
      : options(std::move(etcd_options)), gateway(io_context, options), batcher(io_context, options, gateway) {}

  const EtcdOptions options;
  const std::string allocation_token = draw_token();
  Gateway gateway;
  SwapBatcher batcher;
};

MetadataClient::MetadataClient(asio::io_context& io_context, EtcdOptions options)
    : components_(std::make_unique<Components>(io_context, std::move(options))) {}

MetadataClient::~MetadataClient() = default;

void MetadataClient::allocate_node_id(const std::string& node_name, const std::string& preferred_key,
                                      Callback<NodeIdAllocation> callback) {
  const EtcdOptions& options = components_->options;
  // A duplicate request would skip a number, so the next endpoint is tried only after a timeout.
  components_->gateway.run_operation<NodeIdAllocation>(
      [&options, preferred_key, proof = AllocationProof{node_name, components_->allocation_token}](Endpoint& endpoint) {
        return increment_node_counter(endpoint, options, preferred_key, proof);
      },
      [](const NodeIdAllocation& allocation) { return allocation.id != kNoNode; }, options.write_timeout,
      [this, node_name, preferred_key, callback = std::move(callback)](std::optional<NodeIdAllocation> allocation) {
        if (allocation && allocation->id == kNoNode && !preferred_key.empty())
          return allocate_node_id(node_name, "", callback);
        callback(std::move(allocation));
      });
}

void MetadataClient::initialize_node_counter(NodeId last_node_id, Callback<HistoryId> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_operation<HistoryId>(
      [&options, last_node_id](Endpoint& endpoint) {
        return etcd::initialize_node_counter(endpoint, options, last_node_id);
      },
      [](const HistoryId& /*history*/) { return true; }, options.write_timeout, std::move(callback));
}

void MetadataClient::read_metadata(Revision since_revision, const MetadataGuard& guard,
                                   Callback<MetadataChanges> callback) {
  const EtcdOptions& options = components_->options;
  components_->gateway.run_operation<MetadataChanges>(
      [&options, since_revision, guard](Endpoint& endpoint) {
        return read_changes(endpoint, options, since_revision, guard);
      },
      [guard](const MetadataChanges& changes) {
        return changes.history == guard.history && !changes.lacks_allocation_proof &&
               changes.find_item(guard.witness_key).revision >= guard.witness_revision;
      },
      options.read_hedge_delay, std::move(callback));
}

void MetadataClient::swap_metadata(MetadataItem item, const MetadataGuard& guard, Callback<SwapResult> callback) {
  components_->batcher.queue_swap(std::move(item), guard, std::move(callback));
}

const std::string& MetadataClient::get_last_error() const { return components_->gateway.get_last_error(); }

}  // namespace coblob::etcd
