#pragma once

#include <memory>

#include "base/cache_store.h"
#include "base/operations.h"
#include "protocol/cache_node/cache_environment.h"
#include "protocol/common/config.h"
#include "protocol/runtime/node_status.h"

namespace coblob::protocol {

// The whole protocol of a cache-only node: the child of one storage node, under whose leases its workers read. It holds
// no replica and has no record. The caller follows the rules of Node. See docs/cache-nodes.md.
class CacheNode final : public OperationService {
 public:
  // config.seed_addresses is not empty.
  CacheNode(NodeConfig config, CacheEnvironment& environment, CacheStore& cache, ValueAllocator& allocator, Time now);
  ~CacheNode() override;

  Time advance(Time now);
  // Returns false if the frame is malformed. The caller then closes the stream and reports that.
  bool receive_frame(StreamId stream, ByteSpan bytes, Time now);
  // is_rejection: one side has refused the certificate, the cluster name or the wire version of the other.
  void report_stream_closed(StreamId stream, const std::string& cause, bool is_rejection, Time now);
  void report_clock_disruption(Time now);

  void start_read(ReadOperation operation, Time now, ReadCallback callback, std::stop_token stop_token) override;
  void start_write(WriteOperation operation, Time now, WriteCallback callback) override;
  void start_list(ListOperation operation, Time now, ListCallback callback, std::stop_token stop_token) override;
  HistoryId get_history_id() const override;
  SubscriptionId start_subscription(SubscribeOperation operation, Time now, SubscribeCallback callback,
                                    EventCallback event_callback) override;
  void end_subscription(SubscriptionId id) override;

  // Fails all pending and later operations, and returns the leases, so that no write waits for this node. The phase
  // becomes kStopped within a second.
  void stop(Time now);

  // True if a worker waits for the parent.
  bool is_reply_due() const;
  // kFailed if every seed rejects this node before it has had a parent.
  NodePhase get_phase() const;
  const std::string& get_failure_reason() const;
  // Returns the message for an operation that has just failed without a limiting node, or an empty string.
  std::string describe_failure(Status status) const;
  uint64_t get_cluster_id() const;  // 0 until the node has had a parent.
  // For the limiting node of an outcome.
  std::string get_node_name(NodeId node) const;
  // The fields about replicas, records and other nodes are empty.
  NodeStatus get_status(Time now);

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace coblob::protocol
