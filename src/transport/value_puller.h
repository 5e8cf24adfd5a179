#pragma once

#include <list>
#include <map>

#include "transport/connector.h"
#include "transport/frame_router.h"
#include "transport/value_server.h"

namespace coblob::transport {

// Pulls values from peers, each on a bulk connection of its own, and keeps idle connections for reuse.
// The bytes of a failed pull stay shared for a few stall timeouts, and the next pull of that ID continues after them.
class ValuePuller {
 public:
  struct Dependencies {
    ValueAllocator& allocator;
    Connector& connector;
    const FrameRouter& router;
    SharedValueTable& table;
    ValueServer& server;
    TaskPool& bulk_pool;
  };

  ValuePuller(TransportContext& context, Dependencies dependencies);

  void pull_value(ValueId id, size_t size, NodeId source, std::function<void(Value)> callback);
  void close_idle_streams(NodeId source);

 private:
  struct Pull {
    ValueId id;
    NodeId source = kNoNode;
    std::function<void(Value)> callback;
    Value result;
    MutableValue buffer;  // Null if the pull needs no transfer.
    std::shared_ptr<PullProgress> progress;
    bool is_value_missing = false;
  };
  using PullHandle = std::list<Pull>::iterator;

  struct PartialValue {
    MutableValue buffer;
    std::shared_ptr<PullProgress> progress;
    asio::steady_timer expiry_timer;
    std::unique_ptr<Lifetime> lifetime = std::make_unique<Lifetime>();
  };

  struct IdleStream {
    StreamPointer stream;
    Time expiry_time;
  };

  struct Source {
    size_t transfer_count = 0;
    std::list<PullHandle> queued_pulls;
    std::vector<IdleStream> idle_streams;  // The most recently used is last.
  };

  void start_queued_pulls(NodeId source_id);
  void connect_to_source(PullHandle pull);
  void start_transfer(PullHandle pull, StreamPointer stream, bool is_reused);
  void fail_queued_pulls(NodeId source_id);
  void finish_transfer(PullHandle pull);
  void post_completion(PullHandle pull);
  void complete_pull(PullHandle pull);
  void retain_partial_value(const Pull& pull);
  void discard_partial_value(ValueId id);
  void schedule_idle_sweep();

  TransportContext& context_;
  Dependencies dependencies_;
  std::list<Pull> pulls_;
  std::map<ValueId, PartialValue> partial_values_;
  std::map<NodeId, Source> sources_;  // The sweep timer runs while this is not empty.
  asio::steady_timer sweep_timer_;
  Lifetime lifetime_;
};

}  // namespace coblob::transport
