#pragma once

#include <absl/container/flat_hash_map.h>

#include <asio/posix/stream_descriptor.hpp>
#include <map>

#include "ipc/frame_stream.h"
#include "ipc/messages.h"
#include "worker_server/channel_memory.h"
#include "worker_server/channel_subscriptions.h"
#include "worker_server/context.h"
#include "worker_server/inline_write_gate.h"
#include "worker_server/revocable_files.h"
#include "worker_server/staged_write_queue.h"

namespace coblob::worker_server {

// What the two channels of one worker share. Its pins are dropped when both channels are closed.
struct Worker {
  Worker(Context& context, int region_descriptor, FileDescriptor staging_file, PeerCredentials peer,
         std::function<void(uint64_t)> report_change);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  Context& context;
  mirror::WorkerId mirror_id;
  std::shared_ptr<FileDescriptor> staging_file;
  PeerCredentials peer;
  EncodingVersion protocol_version = ipc::kProtocolVersion;
};

// One socket of a worker: attaches the worker, starts its requests while it is within its limits, and sends replies.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // Adds a channel to context. worker is null for a socket that was just accepted.
  static void open_channel(Context& context, FileDescriptor socket, std::shared_ptr<Worker> worker);

  Channel(Context& context, FileDescriptor socket, std::shared_ptr<Worker> worker);
  ~Channel();

  Context& get_context() const { return context_; }
  const Worker& get_worker() const { return *worker_; }
  ChannelSubscriptions& get_subscriptions() { return subscriptions_; }
  bool has_failed() const { return has_failed_; }
  // True if the worker can learn the outcome of each request that it has sent, even if the daemon exits now.
  bool is_idle() const;

  // A stop is requested once the worker cancels the read, or no reply can reach it.
  std::stop_token add_waiting_read(uint64_t id, size_t key_size = 0);
  // The same for a listing. start_listing runs, in this call or in a later handler, once its page or a shorter one has
  // room.
  using StartListing = std::function<void(std::stop_token, uint64_t page_bytes)>;
  void add_waiting_listing(uint64_t id, size_t key_size, uint64_t page_bytes, StartListing start_listing);
  // Returns false if the read was cancelled, and so must not be answered again.
  bool remove_waiting_read(uint64_t id);
  // Completes a CancelRequest for the read with id.
  void cancel_read(uint64_t id);

  InlineWriteGate& get_inline_write_gate() { return inline_write_gate_; }
  StagedWriteQueue& get_write_queue() { return write_queue_; }
  // Call it with 1 when a delete starts and with -1 before its reply.
  void add_pending_deletes(int count) { pending_delete_count_ += count; }
  // The same for each write, deletes included.
  void add_pending_writes(int count, size_t key_size);
  // Returns false if the output has no room for a value inside a reply.
  bool reserve_inline_value(size_t size);
  // A file reply is the daemon's memory until the worker has read it. Returns false while earlier ones are unread.
  bool can_start_file();
  void record_started_file(uint64_t size) { unread_file_bytes_ += size; }
  // Keeps the reservation of a file reply until the worker has read it. revocable_file is invalid for a sealed file.
  void track_file(uint64_t size, mirror::MemoryReservation reservation, FileDescriptor revocable_file);
  bool has_revocable_files() const { return !revocable_files_.is_empty(); }
  // Since then, all calls of can_start_file have failed.
  Time get_file_wait_start() const { return file_wait_start_; }
  // The reply whose parts are being sent. The worker holds one incomplete value at a time.
  std::weak_ptr<const void>& get_partial_reply() { return partial_reply_; }
  // Answers a started request, unless reply has a part that others follow. file accompanies a FilePayload.
  void send_reply(ipc::Reply reply, FileDescriptor file = {});
  // Gives reply the message of ServerOptions::describe_local_failure, if there is one.
  void describe_local_failure(ipc::Reply& reply) const;
  // Sends the queued replies before the end of the batch if no other reply could share their write.
  void send_output_if_idle();

  // For the SendPool.
  bool can_detach_output() const { return !has_failed_ && stream_.can_detach_output(); }
  ipc::FrameStream::DetachedOutput detach_output() { return stream_.detach_output(); }
  void reattach_output(ipc::FrameStream::DetachedOutput output);

  void schedule_flush();
  void flush();
  void announce_shutdown();

 private:
  struct WaitingRead {
    std::stop_source stop_source;
    uint64_t request_bytes = 0;
    uint64_t page_bytes = 0;  // Of a listing that has started.
  };
  struct QueuedListing {
    uint64_t page_bytes = 0;
    StartListing start_listing;
  };

  void receive_input();
  void process_frames();
  void prefetch_reads();
  bool process_frame(ByteSpan frame);
  // Starts or refuses a request for which the node's budget has no memory.
  void start_unreserved_request(ipc::Request request);
  bool process_attach_request(ByteSpan frame);
  Outcome attach_worker(const ipc::AttachRequest& request);
  void send_change_notice(uint64_t key_hash);
  void update_reply_end_offset() { reply_end_offset_ = stream_.get_total_sent_size() + stream_.get_unsent_size(); }
  bool is_within_limits() const;
  uint64_t get_used_bytes() const { return request_bytes_ + page_bytes_ + stream_.get_unsent_size(); }
  // Also counts the likely replies to the waiting reads.
  uint64_t get_expected_bytes() const { return get_used_bytes() + waiting_reads_.size() * mean_inline_value_bytes_; }
  bool reserve_next_request();
  // Returns true if the next request can be started or refused. Otherwise, a later flush is scheduled.
  bool check_memory();
  bool reserve_next_page();
  void start_queued_listings();
  void post_handler(void (Channel::*handle)());
  bool has_unread_output() const;
  // After delay, releases the memory of the file replies that the worker has read. It repeats that while others remain.
  void release_read_files(Duration delay);
  bool send_output();
  void wait_for_socket(asio::posix::descriptor_base::wait_type type, bool& is_waiting, void (Channel::*handle)());
  void handle_hangup();
  void stop_waiting_reads();
  void fail_channel();

  Context& context_;
  ipc::FrameStream stream_;
  asio::posix::stream_descriptor readiness_;  // Does not own the socket.
  std::shared_ptr<Worker> worker_;
  ChannelSubscriptions subscriptions_{context_, *this};
  absl::flat_hash_map<uint64_t, WaitingRead> waiting_reads_;
  std::map<uint64_t, QueuedListing> queued_listings_;  // Their IDs are also in waiting_reads_.

  ChannelMemory memory_{context_.channel_budget};
  uint64_t request_bytes_ = 0;            // Of waiting_reads_ and the pending writes.
  uint64_t page_bytes_ = 0;               // Of waiting_reads_.
  uint64_t mean_inline_value_bytes_ = 0;  // Of the recent replies to reads.
  size_t pending_write_count_ = 0;
  asio::steady_timer memory_timer_{context_.io_context};
  Time memory_wait_start_ = kDistantFuture;  // Since then, no request has had memory.
  size_t remaining_refusal_count_ = 0;
  std::vector<uint64_t> short_read_ids_;  // From start_unreserved_request. Some may have ended.
  bool has_request_memory_ = true;        // The result of the last reserve_next_request.
  bool is_waiting_for_memory_ = false;

  RevocableFiles revocable_files_{context_.io_context, context_.copy_pool};
  std::vector<mirror::MemoryReservation> sealed_file_reservations_;
  asio::steady_timer file_timer_{context_.io_context};
  std::weak_ptr<const void> partial_reply_;
  uint64_t unread_file_bytes_ = 0;
  Time file_wait_start_ = kDistantFuture;
  uint64_t last_request_id_ = 0;
  // The output offset after the last reply, or after the ShutdownNotice if that answers a discarded request.
  uint64_t reply_end_offset_ = 0;
  size_t pending_request_count_ = 0;
  size_t pending_delete_count_ = 0;  // Part of pending_request_count_.
  InlineWriteGate inline_write_gate_{context_.io_context, context_.inline_write_budget};
  StagedWriteQueue write_queue_{context_.io_context, context_.write_budget, &context_.stalled_writes};
  std::vector<std::pair<ipc::Reply, FileDescriptor>> file_replies_;  // Each is sent once the output is empty.

  bool is_throttled_ = false;
  bool has_failed_ = false;
  bool is_closed_ = false;
  bool is_flush_scheduled_ = false;
  bool is_waiting_for_input_ = false;
  bool is_waiting_for_output_ = false;
  bool is_waiting_for_hangup_ = false;
};

// Returns a callback that calls handle(channel, arguments...) if the channel still exists.
template <typename Handler>
auto bind_to_channel(Channel& channel, Handler handle) {
  return [weak_channel = channel.weak_from_this(), handle = std::move(handle)](const auto&... arguments) mutable {
    const std::shared_ptr<Channel> open_channel = weak_channel.lock();
    using ReturnType = decltype(handle(*open_channel, arguments...));
    return open_channel ? handle(*open_channel, arguments...) : ReturnType();
  };
}

ipc::Reply make_failure_reply(uint64_t id, const Outcome& failure);
// The refusal of a worker for which the daemon has no descriptors.
Outcome make_descriptor_limit_failure();
// True if descriptor is among the highest numbers below RLIMIT_NOFILE, which are kept for peers and etcd.
bool is_reserved_descriptor(int descriptor);

}  // namespace coblob::worker_server
