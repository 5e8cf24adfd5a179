#pragma once

#include <set>

#include "protocol/cache_node/copy_table.h"

namespace coblob::protocol {

// Sends the misses and listings of a child to its parent, and again to the next parent.
class ReadForwarder {
 public:
  ReadForwarder(CacheContext& context, ParentLink& link, CopyTable& copies, ValuePulls& pulls)
      : context_(context), link_(link), copies_(copies), pulls_(pulls) {}

  void start_read(ReadOperation operation, OperationService::ReadCallback callback, std::stop_token stop_token);
  void start_list(ListOperation operation, OperationService::ListCallback callback, std::stop_token stop_token);
  void handle_item(ChildReadReply& reply);
  void handle_item(ChildListReply& reply);
  // Forgets all requests to the previous parent.
  void restart_requests();
  // Requires a parent in service.
  void send_requests();
  void run_timers();
  void abort_requests();
  size_t get_pending_count() const { return requests_.size(); }
  const ReadWaits& get_waits() const { return waits_; }

 private:
  enum class Stage : uint8_t { kQueued, kSent, kDelayed };
  struct Read {
    ReadOperation operation;
    OperationService::ReadCallback callback;
    Time start_time;
    ReadWaitCause cause = ReadWaitCause::kNewKey;
    CacheEntry known_entry;
    ValuePulls::Handle pull;
  };
  struct List {
    ListOperation operation;
    OperationService::ListCallback callback;
  };
  struct Request {
    std::variant<Read, List> body;
    Time deadline;
    std::stop_token stop_token;
    Stage stage = Stage::kQueued;
    Time stage_end;  // kSent: when it stops counting against the window. kDelayed: when it is queued again.
    uint32_t failure_count = 0;
    Status failure = Status::kUnavailable;  // Reported at the deadline.
    NodeId limiting_node = kNoNode;
  };
  using Requests = std::map<uint64_t, Request>;

  void add_request(Request request);
  // Returns false if the cache cannot answer read.
  bool answer_from_cache(Read& read);
  void finish_read(const Read& read, const ReadOutcome& outcome);
  void send_request(Requests::iterator position);
  // Ends the request, or repeats it if its failure may pass.
  void handle_failure(Requests::iterator position, Status status, NodeId limiting_node);
  void check_request(Requests::iterator position);
  void fail_request(Requests::iterator position);
  Request take_request(Requests::iterator position);

  CacheContext& context_;
  ParentLink& link_;
  CopyTable& copies_;
  ValuePulls& pulls_;
  Requests requests_;
  std::set<uint64_t> queued_ids_;
  std::set<uint64_t> window_ids_;
  uint64_t last_checked_id_ = 0;
  ReadWaits waits_;
};

}  // namespace coblob::protocol
