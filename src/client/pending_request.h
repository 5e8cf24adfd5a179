#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <condition_variable>
#include <list>

#include "client/failures.h"
#include "client/staging_area.h"
#include "coblob/client.h"
#include "ipc/messages.h"
#include "platform/clock.h"

namespace coblob::client {

class BackgroundCall;
class Channel;

// The delay before another attempt of a refused request or a failed connection.
inline constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
// The daemon's timeout is this much shorter than the caller's, so that a definite failure arrives in time.
inline constexpr Duration kMaxReplyMargin = std::chrono::milliseconds(100);

inline constexpr const char* kClosedMessage = "the client is closed";

// Identifies an unfinished asynchronous write in its CallScheduler.
using WritePosition = std::list<std::shared_ptr<BackgroundCall>>::iterator;

// Limits the total size of the values that several reads keep.
class ValueLimit {
 public:
  explicit ValueLimit(size_t max_bytes) : remaining_bytes_(max_bytes) {}

  // Closes view if it does not fit. Returns the size of its value in any case.
  size_t apply_limit(View& view);

 private:
  size_t remaining_bytes_;
};

// One request with all its attempts. While a DaemonConnection runs it, the DaemonConnection's mutex guards it.
//
// An unfinished request is in a channel, or else no attempt so far can take effect and it may be sent again.
struct PendingRequest : boost::intrusive::list_base_hook<> {
  explicit PendingRequest(ipc::RequestBody body) : body(std::move(body)) {}

  bool is_write() const { return std::holds_alternative<ipc::WriteRequest>(body); }
  // True if the request can wait for other nodes and changes no blob, so that the daemon can cancel it.
  bool is_read() const {
    return std::holds_alternative<ipc::ReadRequest>(body) || std::holds_alternative<ipc::ListRequest>(body) ||
           std::holds_alternative<ipc::PrefixDeletionRequest>(body) ||
           std::holds_alternative<ipc::SubscribeRequest>(body);
  }
  size_t get_value_size() const;
  // Returns the part of its channel's write window that the request takes, in deletes.
  size_t get_write_weight() const;
  void set_staged_value(std::shared_ptr<StagingExtent> extent);
  void set_deadline(Time time, Time now = read_clock());

  // True if this write has spent so much of its time in the queue of a channel that it would probably not finish.
  bool has_waited_too_long(Time now) const;
  // Updates the timeout and the staging token in the request.
  void prepare_attempt(Time now);
  // Records the reply. The request stays unfinished if a refusal came early enough for another attempt.
  void accept_reply(ipc::Reply reply, Time now);
  // Finishes the request without a reply. may_have_started tells whether a daemon may have received this attempt.
  void abandon_request(bool may_have_started, Status read_status, std::string_view cause);
  void finish_request(Outcome final_outcome);

  // Returns the payload of a finished request, or its failure.
  template <typename Payload>
  Result<Payload> take_payload() {
    if (!outcome) return outcome;
    if (auto* contents = std::get_if<Payload>(&payload)) return std::move(*contents);
    return Outcome(Status::kUnavailable, "the daemon sent a reply of the wrong type");
  }

  ipc::RequestBody body;
  std::shared_ptr<StagingExtent> staged_value;
  Time deadline;
  bool has_short_timeout = false;  // Too short to detect an outage.
  // Of put_async and remove_async. It waits in the socket, so that it starts without a wake-up of the client.
  bool is_bulk_write = false;
  HistoryId history_id = 0;  // Of the daemon at its last reply.
  Client::WriteCallback callback;
  WritePosition write_position;             // Only of a write that start_requests has admitted.
  std::shared_ptr<BackgroundCall> call;     // If set, it takes the reply and enforces the deadline.
  std::shared_ptr<ValueLimit> value_limit;  // Optional, for a read.

  std::shared_ptr<Channel> channel;
  uint64_t request_id = 0;                          // 0 until the channel encodes the request.
  std::shared_ptr<PendingRequest> queue_reference;  // This object, while it is in a RequestQueue.
  bool is_deferred = false;                         // It waits in its channel for room in its window.
  Time queue_time;
  Time attempt_deadline;
  Time retry_time;
  bool can_detect_outage = false;  // An attempt had enough time for a healthy shard to answer.
  std::condition_variable wakeup;  // Notified when the request leaves its channel or its thread should read the socket.

  bool is_finished = false;
  Outcome outcome;
  View view;
  size_t limited_value_size = 0;  // The result of value_limit.
  ipc::Payload payload;
};

using RequestPointer = std::shared_ptr<PendingRequest>;

// A failed condition and an absent key are answers, which neither a flush nor close reports.
inline bool is_write_failure(const Outcome& outcome) {
  return !outcome && outcome.get_status() != Status::kVersionMismatch && outcome.get_status() != Status::kNotFound;
}

}  // namespace coblob::client
