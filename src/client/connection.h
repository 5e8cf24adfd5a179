#pragma once

#include <set>
#include <thread>

#include "client/call_scheduler.h"
#include "client/channel.h"
#include "platform/file_identity.h"

namespace coblob::client {

// Views up to these totals become private copies, which frees the connection or the memory of an exited daemon.
inline constexpr size_t kMaxCopiedBytesWithDaemon = size_t{1} << 20;
inline constexpr size_t kMaxCopiedBytesWithoutDaemon = size_t{64} << 20;
inline constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(200);

// The attachment to one daemon process. A retired session takes no requests and serves no reads. It keeps its channels
// while they have requests or views need the daemon to honor their pins, and it ends with its last view.
struct Session {
  // Makes lookups miss, and unmaps the mirror if its views total at most max_copied_bytes. It may be repeated.
  void retire_session(size_t max_copied_bytes);
  bool has_daemon() const;
  bool has_ended() const { return is_mirror_released && channels.empty() && !reader->has_pins(); }

  std::shared_ptr<mirror::MirrorReader> reader;
  // Either none, or the asynchronous channel and then the blocking one.
  std::vector<std::shared_ptr<Channel>> channels;
  // In a forked child: a connection on which the daemon honors the pins of the inherited views. It is never read.
  FileDescriptor pin_socket;
  std::optional<FileIdentity> mirror_identity;
  bool is_retired = false;
  bool is_mirror_released = false;

  FileDescriptor child_socket;  // Only during a fork: the pin_socket of the child, if it has its own.
};

// Keeps object alive, and reachable for leak checkers. Takes no lock.
void retain_until_exit(std::shared_ptr<void> object) noexcept;

// Everything in a Client but the cached read: connections, requests and their retries. Thread-safe.
//
// Blocking callers read their replies themselves. A background thread completes asynchronous requests, notices the
// exit of the daemon, unmaps its memory and connects to the next one. The thread keeps the DaemonConnection alive until
// the last view ends. A forked child inherits that reference but not the thread, so it never destroys the object.
class DaemonConnection : public std::enable_shared_from_this<DaemonConnection> {
 public:
  static Result<std::shared_ptr<DaemonConnection>> connect(std::string socket_path, ClientOptions options);

  DaemonConnection(std::string socket_path, ClientOptions options);
  ~DaemonConnection();

  Outcome close(Timeout timeout);
  bool is_prefaulting() const { return options_.prefault.value_or(true); }
  const std::string& get_socket_path() const { return socket_path_; }
  Deadline create_deadline(Timeout timeout) const { return {options_, timeout}; }
  // Returns the reader of the newest session. It is valid for the lifetime of the DaemonConnection.
  mirror::MirrorReader& get_reader() const { return *newest_reader_; }

  // In a forked child that has made no other call, starts to connect in the background.
  void connect_after_fork();

  // Finishes every request that is not finished yet.
  void run_requests(std::span<const RequestPointer> requests, Deadline& deadline);
  void run_request(const RequestPointer& request, Timeout timeout);
  // Starts all requests or none. They are either one write or any number of reads.
  Outcome start_requests(std::span<const RequestPointer> requests, Timeout timeout);
  Outcome flush_requests(Timeout timeout);

  // See the functions of the same names in background_call.h. The limits and flush_requests ignore these calls.
  bool start_call(const CallPointer& call, std::function<void()> callback);
  void cancel_call(BackgroundCall& call, const char* cause = "the call was cancelled");
  void poll_call(const BackgroundCall& call);
  void run_call(const CallPointer& call);
  // True in a WriteCallback, where run_call would wait for its own thread.
  bool is_in_callback();
  // See the methods of SubscriptionCall.
  std::optional<Result<SubscriptionEvent>> take_event(SubscriptionCall& call);
  void close_subscription(SubscriptionCall& call);

  // has_mutex is for a step of a BackgroundCall.
  Result<std::shared_ptr<StagingExtent>> allocate_extent(size_t value_size, bool has_mutex = false);
  bool owns_extent(const StagingExtent& extent);

  std::atomic<uint64_t> miss_count{0};
  // What sync_writes compares with, like the error cursor of a file for fsync: the first ID that a daemon has sent, and
  // then that of each sync_writes that has returned kDataLost to its caller.
  std::atomic<HistoryId> sync_history_id{0};

 private:
  friend class CallScheduler;
  using Lock = std::unique_lock<std::mutex>;

  // connection.cpp
  Outcome open_session(Deadline& deadline);
  // Closes the client if an earlier session had another cluster. The caller does not hold the mutex.
  Outcome check_cluster_id(uint64_t cluster_id);
  // Ends all unfinished calls. The caller does not hold the mutex.
  void disconnect();
  Session* find_active_session();
  const std::shared_ptr<StagingArea>& get_staging_area();
  PendingRequest* send_blocking_requests(std::span<const RequestPointer> requests);
  void wait_for_retry(Lock& lock, Deadline& deadline);
  void cancel_request(PendingRequest& request, std::string_view cause);
  Outcome admit_async_requests(size_t request_count, size_t value_bytes);
  Outcome require_background_thread();
  void register_async_requests(std::span<const RequestPointer> requests);
  void queue_async_request(RequestPointer request);
  // Returns true if the background thread will soon send the queued requests.
  bool delegate_async_requests();
  // Makes sure that the background thread wakes by wake_time.
  void send_async_requests(Time wake_time);
  // Returns false if deadline expires first. The caller does not hold the mutex.
  template <typename Predicate>
  bool wait_until(Deadline& deadline, Predicate predicate);
  bool is_background_thread() const { return state_->background_thread_id == std::this_thread::get_id(); }
  bool has_async_requests() const { return !state_->async_requests.empty() || state_->is_running_callbacks; }

  // connection_background.cpp
  void wake_background_thread();
  void run_background_thread();
  void update_sessions(bool is_maintenance_due);
  void advance_async_requests(Lock& lock);
  // Returns null if no asynchronous channel has a file reply to copy.
  std::shared_ptr<Channel> find_copying_channel() const;
  void complete_async_requests(Lock& lock, RequestQueue& requests);
  void record_write_failure(const PendingRequest& request);
  void reconnect(Lock& lock);
  void run_maintenance(Lock& lock);
  void wait_for_events(Lock& lock, Time wake_time);

  // connection_fork.cpp
  struct ForkRegistry;
  void register_for_fork();
  void unregister_for_fork();
  // Returns a lock that is as good as one of mutex_ for starting a request, without waiting for a fork's handshake.
  Lock lock_for_async_call();
  void begin_fork();
  void prepare_fork();
  bool pin_views_for_child(Session& session, Lock& fork_lock);
  void finish_fork_preparation();
  void resume_in_parent();
  // In a child without a background thread, a temporary thread reclaims the pins that it has lent to its own child.
  bool needs_reclaiming_thread() const;
  void start_reclaiming_thread();
  void run_reclaiming_thread();
  void resume_in_child();
  // In a child without a background thread, unmaps each mirror whose views are small enough to copy. Returns how many
  // bytes of views must be released before another one is, or kNoExcess.
  uint64_t release_inherited_mirrors();
  static constexpr uint64_t kNoExcess = UINT64_MAX / 2;

  // The part that a forked child abandons, because it belongs to threads that the child does not have.
  struct ThreadState {
    explicit ThreadState(DaemonConnection& connection) : calls(connection) {}

    std::thread background_thread;
    std::thread::id background_thread_id;  // While it runs, also once it is detached.
    Attachment* attachment = nullptr;      // During open_session.
    bool has_reclaiming_thread = false;
    FileDescriptor wake_event;
    Time wake_time;  // Of the background thread, if no event comes first.
    bool is_waiting_for_events = false;
    std::condition_variable state_changed;

    std::set<std::pair<Time, RequestPointer>> async_requests;  // All that are not completed, by deadline.
    size_t async_bytes = 0;
    bool is_running_callbacks = false;
    bool is_close_deferred = false;  // A callback has called close.
    Outcome write_failure;           // The result of close.
    CallScheduler calls;
    ChannelEvents events;  // Every asynchronous request is here or in a channel.
  };

  const std::string socket_path_;
  const ClientOptions options_;
  std::atomic<mirror::MirrorReader*> newest_reader_{nullptr};

  // A fork holds mutex_ while it waits for the daemon. Meanwhile, fork_mutex_ guards the members below in its stead.
  // The lock order is fork_start_mutex_, mutex_, fork_mutex_.
  std::mutex fork_start_mutex_;  // Keeps a fork from taking mutex_ ahead of an asynchronous call.
  std::mutex fork_mutex_;
  bool is_forking_ = false;  // Guarded by fork_mutex_.

  std::mutex mutex_;
  std::vector<std::shared_ptr<mirror::MirrorReader>> readers_;  // Never removed: cached reads take no lock.
  std::vector<Session> sessions_;                               // Only the last may be active.
  std::shared_ptr<StagingArea> staging_area_;
  std::shared_ptr<ThreadState> state_ = std::make_shared<ThreadState>(*this);
  std::shared_ptr<ThreadState> child_state_;  // Allocated with the background thread, because a fork cannot fail.
  std::atomic<bool> needs_background_thread_ = false;
  Outcome connection_failure_;
  bool is_closing_ = false;  // Stays set.
  bool is_closed_ = false;
  const char* close_cause_ = kClosedMessage;
};

struct ClientAccess {
  static DaemonConnection& get_connection(const Client& client) { return *client.connection_; }
  static void close_and_print_failure(Client& client) { client.close_and_print_failure(); }
  static const std::shared_ptr<StagingExtent>& get_extent(const Buffer& buffer) { return buffer.extent_; }
};

}  // namespace coblob::client
