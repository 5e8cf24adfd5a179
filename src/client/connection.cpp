// Connection setup and the paths of the calling threads.
#include "client/connection.h"

#include "client/scope_exit.h"

namespace coblob::client {
namespace {

constexpr const char* kOtherClusterMessage =
    "the client is closed, because its daemon now belongs to another cluster, in which earlier versions are invalid; "
    "connect again";

// Returns the first requests of a call, which are the only ones under way. That bounds the work after each reply.
std::span<const RequestPointer> get_window(std::span<const RequestPointer> requests) {
  return requests.first(std::min(requests.size(), ipc::kMaxWaitingReadCount));
}

Outcome validate_request(const PendingRequest& request, const Deadline& deadline) {
  Outcome outcome = deadline.validate_timeout();
  return outcome ? ipc::validate_request(request.body) : outcome;
}

}  // namespace

Result<std::shared_ptr<DaemonConnection>> DaemonConnection::connect(std::string socket_path, ClientOptions options) {
  auto connection = std::make_shared<DaemonConnection>(std::move(socket_path), std::move(options));
  Deadline deadline = connection->create_deadline({});
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  if (Outcome outcome = connection->open_session(deadline); !outcome) return outcome;
  {
    const Lock lock(connection->mutex_);
    connection->wake_background_thread();
    if (!connection->state_->background_thread.joinable()) return connection->connection_failure_;
  }
  return connection;
}

DaemonConnection::DaemonConnection(std::string socket_path, ClientOptions options)
    : socket_path_(std::move(socket_path)), options_(std::move(options)) {
  register_for_fork();
}

DaemonConnection::~DaemonConnection() { unregister_for_fork(); }

// The caller does not hold the mutex.
Outcome DaemonConnection::open_session(Deadline& deadline) try {
  Lock lock(mutex_);
  const std::shared_ptr<StagingArea> staging_area = get_staging_area();
  // A child that is forked meanwhile closes these descriptors. They would keep this process's pins and subscriptions.
  Attachment attachment{.lock = &lock, .region_file = mirror::create_worker_region()};
  state_->attachment = &attachment;
  const ScopeExit unregister_attachment([&] {
    if (!lock) lock.lock();
    state_->attachment = nullptr;
  });

  if (Outcome outcome = attachment.attach_worker(socket_path_, staging_area->get_descriptor(), deadline); !outcome)
    return outcome;
  const Result<Duration> clock_offset = attachment.measure_clock_offset(deadline);
  if (!clock_offset) return clock_offset.get_outcome();
  // The mutex keeps a fork from inheriting a mapping that attachment does not own.
  const uint64_t cluster_id = mirror::read_cluster_id(attachment.mirror_file.get());
  lock.unlock();
  if (Outcome outcome = check_cluster_id(cluster_id); !outcome) return outcome;
  lock.lock();
  std::shared_ptr<mirror::MirrorReader>& reader = attachment.reader;
  reader = std::make_shared<mirror::MirrorReader>(attachment.mirror_file.get(), attachment.region_file.get(),
                                                  attachment.ledger_file.get(), *clock_offset,
                                                  attachment.vm_clock_file.get());
  if (!is_prefaulting()) reader->disable_prefaulting();
  lock.unlock();
  reader->update_page_tables();

  lock.lock();
  if (is_closed_) return make_failure(Status::kUnavailable, close_cause_);
  if (sync_history_id == 0) sync_history_id = attachment.history_id;
  Session session{.reader = reader, .mirror_identity = read_file_identity(attachment.mirror_file.get())};
  session.channels = {
      std::make_shared<Channel>(std::move(*attachment.async_stream), *reader, sync_history_id, &state_->events),
      std::make_shared<Channel>(std::move(*attachment.blocking_stream), *reader, sync_history_id, nullptr)};
  sessions_.reserve(sessions_.size() + 1);
  readers_.push_back(reader);
  newest_reader_ = reader.get();
  sessions_.push_back(std::move(session));
  state_->calls.attach_reader(*reader);
  state_->state_changed.notify_all();
  return {};
} catch (const std::exception&) {
  return translate_exception();
}

// The versions of a new cluster start again, so those that the application holds would match other values.
Outcome DaemonConnection::check_cluster_id(uint64_t cluster_id) {
  Lock lock(mutex_);
  const uint64_t known_cluster_id = readers_.empty() ? 0 : readers_.back()->get_cluster_id();
  if (known_cluster_id == 0 || known_cluster_id == cluster_id) return {};
  if (cluster_id == 0) return make_failure(Status::kUnavailable, "the restarted daemon has not joined the cluster");
  close_cause_ = kOtherClusterMessage;
  lock.unlock();
  disconnect();
  return make_failure(Status::kUnavailable, kOtherClusterMessage);
}

template <typename Predicate>
bool DaemonConnection::wait_until(Deadline& deadline, Predicate predicate) {
  do {
    Lock lock(mutex_);
    if (state_->state_changed.wait_for(lock, deadline.get_wait_limit(), predicate)) return true;
    lock.unlock();
    deadline.check_interruption();
  } while (!deadline.has_expired());
  return false;
}

Outcome DaemonConnection::close(Timeout timeout) {
  Deadline deadline = create_deadline(timeout.value_or(Duration::max()));
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  Lock lock(mutex_);
  is_closing_ = true;
  if (state_->calls.has_async_writes() && is_background_thread()) {
    state_->is_close_deferred = true;
  } else {
    lock.unlock();
    try {
      wait_until(deadline, [this] { return !state_->calls.has_async_writes(); });
    } catch (const std::exception&) {
      // An exception from should_interrupt ends the wait like an interruption.
    }
    disconnect();
    lock.lock();
  }
  return std::exchange(state_->write_failure, {});
}

void DaemonConnection::disconnect() {
  Lock lock(mutex_);
  const auto wait_for_callbacks = [&] {
    if (!is_background_thread()) state_->state_changed.wait(lock, [this] { return !has_async_requests(); });
  };
  if (std::exchange(is_closed_, true)) return wait_for_callbacks();
  // The daemon must be told, because the sockets stay open for as long as views need their pins.
  if (state_->calls.has_subscriptions()) {
    state_->calls.abort_subscriptions(make_failure(Status::kUnavailable, close_cause_));
    send_async_requests(Time::max());
  }
  for (const Session& session : sessions_) {
    for (const std::shared_ptr<Channel>& channel : session.channels) channel->fail_channel(close_cause_);
  }
  state_->calls.abort_all_calls(make_failure(Status::kUnavailable, close_cause_));
  update_sessions(true);
  staging_area_ = nullptr;
  state_->state_changed.notify_all();
  if (!sessions_.empty() || state_->background_thread.joinable()) wake_background_thread();

  std::thread thread = std::move(state_->background_thread);
  if (!thread.joinable()) return;
  wait_for_callbacks();
  if (is_background_thread() || !sessions_.empty()) return thread.detach();
  lock.unlock();
  thread.join();
}

Session* DaemonConnection::find_active_session() {
  if (sessions_.empty()) return nullptr;
  Session& session = sessions_.back();
  return !session.is_retired && std::ranges::all_of(session.channels, &Channel::accepts_requests) ? &session : nullptr;
}

const std::shared_ptr<StagingArea>& DaemonConnection::get_staging_area() {
  if (!staging_area_) staging_area_ = std::make_shared<StagingArea>();
  return staging_area_;
}

Result<std::shared_ptr<StagingExtent>> DaemonConnection::allocate_extent(size_t value_size, bool has_mutex) try {
  if (Outcome outcome = ipc::validate_value_size(value_size); !outcome) return outcome;
  Lock lock = has_mutex ? Lock() : lock_for_async_call();
  if (is_closed_) return Outcome(Status::kUnavailable, close_cause_);
  const std::shared_ptr<StagingArea> area = get_staging_area();
  if (lock) lock.unlock();
  if (std::shared_ptr<StagingExtent> extent = area->allocate_extent(value_size)) return extent;
  return Outcome(Status::kResourceExhausted, "the buffers and unfinished writes of this client would exceed " +
                                                 std::to_string(ipc::kStagingFileSize) + " bytes");
} catch (const std::exception&) {
  return translate_exception();
}

bool DaemonConnection::owns_extent(const StagingExtent& extent) {
  const Lock lock(mutex_);
  return extent.get_area() == staging_area_.get();
}

void DaemonConnection::run_request(const RequestPointer& request, Timeout timeout) {
  Deadline deadline = create_deadline(timeout);
  run_requests({&request, 1}, deadline);
}

void DaemonConnection::run_requests(std::span<const RequestPointer> requests, Deadline& deadline) {
  const Time now = read_clock();
  for (const RequestPointer& request : requests) {
    request->set_deadline(deadline.get_time(), now);
    if (Outcome outcome = validate_request(*request, deadline); !outcome) request->finish_request(std::move(outcome));
  }
  Lock lock(mutex_);
  std::shared_ptr<Channel> awaited_channel;
  const auto switch_channel = [&awaited_channel](const std::shared_ptr<Channel>& channel) {
    if (awaited_channel && awaited_channel != channel) awaited_channel->wake_next_waiter();
    awaited_channel = channel;
  };
  const ScopeExit cancel_unfinished_requests([&] {
    if (!lock) lock.lock();
    for (const RequestPointer& request : requests) {
      if (!request->is_finished) cancel_request(*request, deadline.describe_expiry());
    }
    switch_channel(nullptr);
  });
  while (!is_closed_ && !deadline.has_expired()) {
    while (!requests.empty() && requests.front()->is_finished) requests = requests.subspan(1);
    PendingRequest* request = send_blocking_requests(get_window(requests));
    if (request == nullptr) break;
    if (deadline.is_check_due()) {
      switch_channel(nullptr);
      lock.unlock();
      deadline.check_interruption();
      lock.lock();
      continue;
    }
    switch_channel(request->channel);
    awaited_channel ? awaited_channel->wait_for_request(*request, lock, deadline) : wait_for_retry(lock, deadline);
  }
  for (const RequestPointer& request : get_window(requests)) {
    // A caller that was paused past its deadline still gets a reply that has arrived.
    if (const std::shared_ptr<Channel> channel = request->channel; channel && channel->is_unattended()) {
      channel->receive_replies();
    }
  }
}

// Returns an unfinished request, one that is in a channel if possible, or null.
PendingRequest* DaemonConnection::send_blocking_requests(std::span<const RequestPointer> requests) {
  if (const Session* session = find_active_session()) {
    Channel& channel = *session->channels.back();
    const Time now = read_clock();
    for (const RequestPointer& request : requests) {
      if (!request->is_finished && !request->channel && request->retry_time <= now) channel.queue_request(request, now);
    }
    channel.send_requests();
  }
  PendingRequest* unfinished_request = nullptr;
  for (const RequestPointer& request : requests) {
    if (request->channel) return request.get();
    if (!request->is_finished) unfinished_request = request.get();
  }
  return unfinished_request;
}

void DaemonConnection::wait_for_retry(Lock& lock, Deadline& deadline) {
  if (find_active_session() == nullptr) wake_background_thread();
  state_->state_changed.wait_for(lock, std::min(deadline.get_wait_limit(), kRetryInterval));
}

void DaemonConnection::cancel_request(PendingRequest& request, std::string_view cause) {
  if (request.channel) {
    const Outcome expiry = make_failure(Status::kTimeout, cause, " before the daemon replied");
    request.channel->cancel_request(request, Status::kTimeout, expiry.get_message());
  } else if (is_closed_) {
    request.finish_request(make_failure(Status::kUnavailable, close_cause_));
  } else if (find_active_session() == nullptr && !connection_failure_) {
    const bool is_timeout = request.has_short_timeout && connection_failure_.get_status() == Status::kUnavailable;
    request.finish_request(is_timeout ? make_failure(Status::kTimeout, connection_failure_.get_message())
                                      : connection_failure_);
  } else if (!request.outcome) {
    request.finish_request(request.outcome);
  } else {
    request.finish_request(
        make_failure(Status::kTimeout, cause, request.is_write() ? "; the write was not started" : ""));
  }
}

Outcome DaemonConnection::start_requests(std::span<const RequestPointer> requests, Timeout timeout) {
  const Deadline deadline = create_deadline(timeout);
  size_t value_bytes = 0;
  for (const RequestPointer& request : requests) {
    if (Outcome outcome = validate_request(*request, deadline); !outcome) return outcome;
    request->set_deadline(deadline.get_time());
    value_bytes += request->get_value_size();
  }

  const Lock lock = lock_for_async_call();
  if (Outcome outcome = admit_async_requests(requests.size(), value_bytes); !outcome) return outcome;
  register_async_requests(requests);
  state_->async_bytes += value_bytes;
  for (const RequestPointer& request : requests) queue_async_request(request);
  const bool may_delegate = lock.mutex() == &mutex_;  // During a fork, the background thread cannot run.
  if (!may_delegate || !delegate_async_requests()) send_async_requests(deadline.get_time());
  return {};
}

// The requests that are queued until the background thread has woken then share one system call.
bool DaemonConnection::delegate_async_requests() {
  const Session* session = find_active_session();
  if (!state_->is_waiting_for_events || session == nullptr || !session->channels.front()->may_delay_requests())
    return false;
  if (std::exchange(state_->wake_time, Time::min()) != Time::min()) wake_background_thread();
  return true;
}

// Has no effect if it throws.
void DaemonConnection::register_async_requests(std::span<const RequestPointer> requests) {
  decltype(state_->async_requests) entries;
  for (const RequestPointer& request : requests) entries.emplace(request->deadline, request);
  if (!requests.empty() && requests.front()->is_write())
    requests.front()->write_position = state_->calls.add_async_write();
  state_->async_requests.merge(entries);
}

void DaemonConnection::queue_async_request(RequestPointer request) {
  if (const Session* session = find_active_session())
    return session->channels.front()->queue_request(std::move(request));
  state_->events.returned_requests.push_request(std::move(request));
}

void DaemonConnection::send_async_requests(Time wake_time) {
  const Session* session = find_active_session();
  Channel* channel = session != nullptr ? session->channels.front().get() : nullptr;
  bool should_wake = channel == nullptr || wake_time < state_->wake_time;
  // While output is pending, the background thread already waits for room in the socket.
  if (channel != nullptr && !channel->has_output()) {
    channel->send_requests();
    should_wake =
        should_wake || channel->has_output() || channel->has_copies() || !state_->events.returned_requests.empty();
  }
  if (should_wake) wake_background_thread();
}

Outcome DaemonConnection::require_background_thread() {
  if (is_closed_) return make_failure(Status::kUnavailable, close_cause_);
  if (!state_->background_thread.joinable()) wake_background_thread();
  return state_->background_thread.joinable() ? Outcome() : connection_failure_;
}

Outcome DaemonConnection::admit_async_requests(size_t request_count, size_t value_bytes) {
  if (is_closing_) return make_failure(Status::kUnavailable, close_cause_);
  if (Outcome outcome = require_background_thread(); !outcome) return outcome;
  const size_t total_count = state_->async_requests.size() + request_count;
  if (total_count <= 1 ||
      (total_count <= options_.max_async_count && state_->async_bytes + value_bytes <= options_.max_async_bytes)) {
    return {};
  }
  return {Status::kResourceExhausted, "the unfinished asynchronous calls would exceed max_async_count (" +
                                          std::to_string(options_.max_async_count) + ") or max_async_bytes (" +
                                          std::to_string(options_.max_async_bytes) + ")"};
}

Outcome DaemonConnection::flush_requests(Timeout timeout) {
  Deadline deadline = create_deadline(timeout);
  if (Outcome outcome = deadline.validate_timeout(); !outcome) return outcome;
  if (wait_until(deadline, [this] { return !has_async_requests(); })) return {};
  return {Status::kTimeout, std::string(deadline.describe_expiry()) + " before the asynchronous calls finished"};
}

}  // namespace coblob::client
