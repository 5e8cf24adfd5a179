#pragma once

#include <unordered_set>

#include "base/byte_budget.h"
#include "base/event_queue.h"
#include "mirror/writer.h"
#include "worker_server/copy_pool.h"
#include "worker_server/send_pool.h"
#include "worker_server/staged_write_queue.h"
#include "worker_server/worker_server.h"

namespace coblob::worker_server {

class Channel;

// The state that the channels of one server share.
struct Context {
  asio::io_context& io_context;
  ServerOptions options;
  OperationService& service;
  mirror::MirrorWriter& mirror;

  ServerCounters counters;
  bool is_shutting_down = false;
  EventBudget event_budget{.max_queue_bytes = 1 << 20};
  ByteBudget inline_write_budget{4 * options.staging_bytes};  // Only its quarter for small values is used.
  ByteBudget write_budget{options.staging_bytes};             // For staged values.
  ByteBudget channel_budget{4 * options.staging_bytes};       // For ChannelMemory, which uses only that quarter too.
  StalledWrites stalled_writes{service, ByteBudget(options.staging_bytes)};
  CopyPool copy_pool{io_context};
  // The only lasting owners of channels. Handlers and callbacks hold weak references.
  std::unordered_set<std::shared_ptr<Channel>> channels;
  std::vector<std::shared_ptr<Channel>> channels_to_flush;
  SendPool send_pool{io_context, options.send_nice_increment};
};

}  // namespace coblob::worker_server
