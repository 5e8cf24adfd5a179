#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/metadata.h"
#include "etcd/options.h"

namespace coblob::etcd {

struct NewestItem;

// The metadata of one cluster, through etcd's v3 JSON gateway. Requests run on their own threads.
//
// Control thread only, which is the only thread that runs io_context. Each callback runs exactly once, as a later
// event of that thread, and not after the destructor. It gets nullopt on failure; get_last_error then names the cause.
class MetadataClient {
 public:
  template <typename Result>
  using Callback = std::function<void(std::optional<Result>)>;

  // Does not connect. Throws std::runtime_error, naming the cause, for a malformed endpoint or unusable TLS files.
  MetadataClient(asio::io_context& io_context, EtcdOptions options);
  ~MetadataClient();

  // Takes the next number from the cluster's counter, which starts at 1. A failed request may skip a number. An
  // endpoint without an item of preferred_key is used only if no endpoint that answers has one. Of a majority of
  // the endpoints, only those with the most frequent history and its newest item are used.
  void allocate_node_id(const std::string& node_name, const std::string& preferred_key,
                        Callback<NodeIdAllocation> callback);
  // Starts a history whose counter continues after last_node_id. The result has revision 0 if etcd has an item of
  // this cluster.
  void initialize_node_counter(NodeId last_node_id, Callback<HistoryId> callback);
  // These two follow the contracts of the same methods of protocol::Environment.
  void read_metadata(Revision since_revision, const MetadataGuard& guard, Callback<MetadataChanges> callback);
  void swap_metadata(MetadataItem item, const MetadataGuard& guard, Callback<SwapResult> callback);
  // The result is true if etcd has its NOSPACE alarm, under which it refuses every transaction with a put.
  void read_space_alarm(Callback<bool> callback);

  const std::string& get_last_error() const;

 private:
  // Returns the newest item of the selected endpoint, or one with revision 0 if none has preferred_key.
  void select_newest_endpoint(const std::string& preferred_key, Callback<NewestItem> callback);

  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace coblob::etcd
