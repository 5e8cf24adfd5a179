#pragma once

#include <unordered_map>

#include "client/deadline.h"
#include "client/handshake.h"
#include "client/request_queue.h"
#include "client/stepped_copy.h"
#include "ipc/frame_stream.h"
#include "mirror/reader.h"
#include "platform/poll_predictor.h"

namespace coblob::client {

// What the channels of asynchronous requests hand to the background thread.
struct ChannelEvents {
  RequestQueue returned_requests;  // Those that have left a channel other than by cancel_request.
  std::vector<uint64_t> changed_key_hashes;
  std::vector<ipc::EventNotice> event_notices;
  bool has_lost_notices = false;  // For lack of memory.

  bool has_notices() const { return !changed_key_hashes.empty() || !event_notices.empty() || has_lost_notices; }
};

// One socket to a daemon, with the requests that wait on it. The DaemonConnection's mutex guards it.
//
// A request leaves the channel finished, or unfinished if it may be sent again. No method throws: a failed
// allocation finishes the request that needed it, and never changes the status of a write that was sent.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // events may be null.
  Channel(ipc::FrameStream stream, mirror::MirrorReader& reader, std::atomic<HistoryId>& sync_history_id,
          ChannelEvents* events)
      : stream_(std::move(stream)), reader_(reader), sync_history_id_(sync_history_id), events_(events) {}

  bool accepts_requests() const { return !has_failed_ && !is_daemon_stopping_; }
  bool has_output() const { return stream_.get_unsent_size() > 0; }
  bool has_requests() const;
  // True if so many requests are unanswered, and so few unsent, that the unsent ones may wait for more.
  bool may_delay_requests() const;
  bool awaits_only(const BackgroundCall& call) const;
  bool has_hung_up() const;
  // True if replies are due and no thread waits for them.
  bool is_unattended() const { return !is_polled_ && !sent_attempts_.empty(); }
  pollfd get_poll_request() const;

  void queue_request(RequestPointer request, Time now = read_clock());
  void cancel_request(PendingRequest& request, Status read_status, std::string_view cause);
  void send_requests();
  void receive_replies();
  // True if a large file reply has to be copied. Its request stays in the channel until then.
  bool has_copies() const { return !file_copies_.empty(); }
  // Requires has_copies. Releases lock meanwhile. One thread at a time may call it.
  void run_copy_step(std::unique_lock<std::mutex>& lock);

  // Waits, for at most the wait limit of deadline, until request may have left. One waiting thread reads the socket for
  // all, so a single caller has no thread hand-off. A thread that stops waiting must call wake_next_waiter.
  void wait_for_request(PendingRequest& request, std::unique_lock<std::mutex>& lock, Deadline& deadline);
  void wake_next_waiter();

  // The mirror is about to be unmapped: a read that is answered through a pin is sent again.
  void refuse_pinned_values() { accepts_pinned_values_ = false; }
  // Returns all requests. The socket stays open, because the daemon honors the pins until it is closed.
  void fail_channel(std::string_view cause);
  // Also closes the socket. A polling thread may keep the Channel alive, and a child that is forked meanwhile would
  // keep the pins. Such a thread reads nothing from a failed channel, so the descriptor's reuse is harmless.
  void close_channel() {
    fail_channel({});
    stream_.take_socket();
  }
  // For a forked child, which must not use the channel afterwards.
  void release_pins_and_files();
  FileDescriptor take_socket() { return stream_.take_socket(); }

 private:
  struct SentAttempt {
    RequestPointer request;  // Null after cancel_request.
    std::optional<uint32_t> pin_index;
    uint64_t end_offset;  // In the output stream.
    bool is_read = false;
    size_t write_weight = 0;
    bool needs_cancellation = false;
    SteppedCopy::Destination destination;  // Set by the first part of a file reply.
    uint64_t part_offset = 0;              // Of the latest part.
  };

  struct FileCopy {
    uint64_t request_id;
    Version version;
    std::shared_ptr<SteppedCopy> copy;  // A running step shares it.
  };

  struct Waiter : boost::intrusive::list_base_hook<> {
    PendingRequest* request = nullptr;
  };

  void wait_for_input(pollfd descriptor, Deadline& deadline);
  bool is_read_window_full() const;
  bool is_write_window_full() const;
  RequestQueue& get_deferred_queue(const PendingRequest& request) {
    return request.is_write() ? deferred_writes_ : deferred_requests_;
  }
  // Returns null if no request may be sent.
  RequestPointer take_next_request();
  void encode_cancellations();
  void encode_request(RequestPointer request, Time now);
  void process_frame(ByteSpan frame, Time now);
  // Only needs the start of the frame.
  void process_frame_without_payload(ByteSpan frame, Time now);
  void process_reply(ipc::Reply reply, Time now);
  void process_shutdown_notice(uint64_t last_started_id);
  void process_file_reply(const ipc::Reply& reply, const ipc::FilePayload& payload, FileDescriptor file);
  // Returns false if the request has no copy.
  bool remove_copy(uint64_t request_id);
  void load_value(SentAttempt& attempt, const ipc::Reply& reply, const FileDescriptor& file);
  void release_reserved_pin(const SentAttempt& attempt);
  void retire_attempt(SentAttempt& attempt);
  void return_queued_requests();
  void return_request(RequestPointer request);

  ipc::FrameStream stream_;
  mirror::MirrorReader& reader_;
  std::atomic<HistoryId>& sync_history_id_;  // Of the DaemonConnection.
  ChannelEvents* events_;

  RequestQueue queued_requests_;
  RequestQueue deferred_requests_;  // They found the read window full, and must not block the writes behind them.
  RequestQueue deferred_writes_;    // They found the write window full, and must not block the reads behind them.
  std::unordered_map<uint64_t, SentAttempt> sent_attempts_;
  std::list<FileCopy> file_copies_;
  size_t sent_read_count_ = 0;
  size_t sent_write_weight_ = 0;
  size_t new_request_count_ = 0;           // Since the last send_requests.
  std::optional<Time> cancellation_time_;  // Set if an attempt needs a CancelRequest.
  uint64_t last_request_id_ = kMaxHandshakeRequestId;

  boost::intrusive::list<Waiter> waiters_;
  bool is_polled_ = false;
  PollPredictor poll_predictor_;  // Used without the mutex by the thread that has set is_polled_.
  bool accepts_pinned_values_ = true;
  bool is_daemon_stopping_ = false;
  bool has_failed_ = false;
};

}  // namespace coblob::client
