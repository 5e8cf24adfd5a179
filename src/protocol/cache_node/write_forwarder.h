#pragma once

#include <set>

#include "protocol/cache_node/parent_link.h"

namespace coblob::protocol {

// Sends the writes of a child to its parent, which runs them as its own. A write is sent again only after a definite
// failure, so it takes effect at most once.
class WriteForwarder {
 public:
  WriteForwarder(CacheContext& context, ParentLink& link) : context_(context), link_(link) {}

  void start_write(WriteOperation operation, OperationService::WriteCallback callback);
  void handle_reply(StreamId stream, const ChildWriteReply& reply);
  void handle_closed_stream(StreamId stream);
  bool awaits_reply(StreamId stream) const;
  void send_writes();
  void run_timers();
  void abort_writes();
  size_t get_pending_count() const { return writes_.size(); }

 private:
  struct Write {
    WriteOperation operation;
    OperationService::WriteCallback callback;
    Time deadline;
    Time last_start_time;                     // A later attempt would probably end with an unknown outcome.
    StreamId stream = ParentLink::kNoStream;  // Set while an attempt is unanswered.
    Time retry_time = kDistantFuture;         // Set after a failure.
    uint32_t failure_count = 0;
    WriteOutcome failure{Status::kUnavailable};
  };
  using Writes = std::map<uint64_t, Write>;
  struct Upload {
    uint64_t write_id = 0;
    StreamId stream = ParentLink::kNoStream;
    uint32_t offset = 0;
  };

  std::set<uint64_t>& get_queue(const Write& write);
  void send_write(uint64_t id, bool is_uploaded);
  void send_next_chunk();
  void check_write(Writes::iterator position);
  void fail_write(Writes::iterator position);
  void finish_write(Writes::iterator position, WriteOutcome outcome);

  CacheContext& context_;
  ParentLink& link_;
  Writes writes_;
  std::set<uint64_t> queued_small_ids_;
  std::set<uint64_t> queued_large_ids_;  // They take turns with the small ones, one chunk at a time.
  Upload upload_;
  uint64_t last_checked_id_ = 0;
};

}  // namespace coblob::protocol
