#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "protocol/router.h"

namespace coblob::protocol {

// Sends the writes of this node's workers to their owners and retries them until they are decided or time out.
// A write fails definitely only if each of its attempts was refused.
class WriteGateway {
 public:
  WriteGateway(Context& context, Router& router) : context_(context), router_(router) {}

  void start_write(WriteOperation operation, OperationService::WriteCallback callback);
  void handle_reply(const WriteReply& reply);
  void handle_payload_request(const PayloadRequest& request);
  void handle_refusal(const WriteRefusal& refusal);
  void run_timers();
  void abort_writes();

  size_t get_pending_count() const { return writes_.size(); }
  uint64_t get_pending_bytes() const { return pending_bytes_; }

 private:
  struct PendingWrite {
    WriteRequest request;
    OperationService::WriteCallback callback;
    Time deadline;
    Time last_attempt_deadline;  // A later attempt would probably turn a definite failure into an unknown outcome.
    Time retry_time = kDistantPast;
    bool is_in_window = false;
    absl::InlinedVector<uint64_t, 2> unrefused_attempts;
    uint32_t refusal_count = 0;
    bool is_payload_requested = false;
    Status last_refusal = Status::kUnavailable;
  };
  using Writes = std::map<uint64_t, PendingWrite>;
  // Limits the unanswered writes to one shard, so that overload queues here and not in front of heartbeats.
  struct Window {
    uint64_t used_bytes = 0;
    std::list<uint64_t> waiting_sequences;
  };

  void fill_window(Window& window);
  void send_attempt(PendingWrite& write);
  Writes::iterator record_refused_attempt(uint64_t sequence, uint64_t attempt);
  void fail_write(Writes::iterator position);
  void finish_write(Writes::iterator position, WriteOutcome outcome);

  Context& context_;
  Router& router_;
  Writes writes_;
  absl::flat_hash_map<ShardId, Window> windows_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace coblob::protocol
