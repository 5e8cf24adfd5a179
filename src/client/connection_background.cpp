// The background thread of a DaemonConnection. It has no caller to throw to, and it must complete requests while
// memory is exhausted, because only that frees their values.
#include <sys/eventfd.h>

#include <boost/container/static_vector.hpp>

#include "client/connection.h"
#include "client/signal_blocker.h"
#include "platform/standard_streams.h"

namespace coblob::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReconnectTimeout = 10s;
constexpr Duration kOverlayStepInterval = 100us;  // Lets the calling threads take the mutex.
// run_maintenance reads the replies of any older ones.
constexpr size_t kMaxPolledSessionCount = 16;

size_t get_max_copied_bytes(const Session& retired_session) {
  if (!retired_session.has_daemon()) return kMaxCopiedBytesWithoutDaemon;
  return retired_session.reader->has_overlay_requests() ? SIZE_MAX : kMaxCopiedBytesWithDaemon;
}

}  // namespace

void Session::retire_session(size_t max_copied_bytes) {
  is_retired = true;
  for (const std::shared_ptr<Channel>& channel : channels) channel->refuse_pinned_values();
  try {
    is_mirror_released = reader->release_mirror(max_copied_bytes);
  } catch (const std::exception&) {
    // Lookups miss already. The next maintenance repeats the copy.
  }
  if (is_mirror_released) pin_socket.reset();
}

bool Session::has_daemon() const {
  return pin_socket ? !has_hung_up(pin_socket.get()) : !std::ranges::all_of(channels, &Channel::has_hung_up);
}

// Starts the thread if this process has none. If that fails, connection_failure_ names the cause.
void DaemonConnection::wake_background_thread() {
  if (state_->background_thread.joinable()) {
    eventfd_write(state_->wake_event.get(), 1);
    return;
  }
  try {
    state_->wake_event = create_descriptor([] { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); }, "eventfd");
    child_state_ = std::make_shared<ThreadState>(*this);
    const SignalBlocker blocker;
    state_->background_thread = std::thread(&DaemonConnection::run_background_thread, shared_from_this());
    needs_background_thread_ = false;
  } catch (const std::exception&) {
    connection_failure_ = translate_exception();
  }
}

void DaemonConnection::run_background_thread() {
  pthread_setname_np(pthread_self(), "coblob-client");
  // After dlopen, the first exception of a thread allocates its state, and glibc aborts if that fails.
  std::ignore = std::current_exception();
  Time maintenance_time = read_clock() + kMaintenanceInterval;
  Time reconnect_time;
  Lock lock(mutex_);
  state_->background_thread_id = std::this_thread::get_id();
  while (true) {
    if (read_clock() >= maintenance_time) {
      run_maintenance(lock);
      maintenance_time = read_clock() + kMaintenanceInterval;
    }
    update_sessions(false);
    if (!is_closed_ && find_active_session() == nullptr && read_clock() >= reconnect_time) {
      reconnect(lock);
      reconnect_time = read_clock() + kRetryInterval;
    }
    advance_async_requests(lock);
    if (state_->is_close_deferred && !is_closed_ && !state_->calls.has_async_writes()) {
      lock.unlock();
      disconnect();
      lock.lock();
    }
    if (is_closed_ && sessions_.empty() && !has_async_requests()) break;

    Time wake_time = std::min(maintenance_time, state_->calls.get_wake_time());
    if (!state_->events.returned_requests.empty()) wake_time = std::min(wake_time, read_clock() + kRetryInterval);
    if (!state_->async_requests.empty()) wake_time = std::min(wake_time, state_->async_requests.begin()->first);
    if (find_copying_channel()) wake_time = read_clock();
    const Session* session = find_active_session();
    if (session != nullptr && session->reader->run_overlay_step())
      wake_time = std::min(wake_time, read_clock() + kOverlayStepInterval);
    wait_for_events(lock, wake_time);
  }
  state_->background_thread_id = {};
  state_->wake_event.reset();
}

// Retires a session that takes no more requests. Its mirror thus misses before any other session opens.
void DaemonConnection::update_sessions(bool is_maintenance_due) {
  const Session* active_session = find_active_session();
  for (Session& session : sessions_) {
    session.reader->reclaim_lent_pins();
    if (&session == active_session || (session.is_retired && !is_maintenance_due)) continue;
    session.retire_session(get_max_copied_bytes(session));
    if (session.is_mirror_released && std::ranges::none_of(session.channels, &Channel::has_requests)) {
      for (const std::shared_ptr<Channel>& channel : session.channels) channel->close_channel();
      session.channels.clear();
    }
  }
  if (is_maintenance_due) std::erase_if(sessions_, std::mem_fn(&Session::has_ended));
}

std::shared_ptr<Channel> DaemonConnection::find_copying_channel() const {
  for (const Session& session : sessions_) {
    if (!session.channels.empty() && session.channels.front()->has_copies()) return session.channels.front();
  }
  return nullptr;
}

void DaemonConnection::advance_async_requests(Lock& lock) {
  if (const std::shared_ptr<Channel> channel = find_copying_channel()) channel->run_copy_step(lock);
  state_->calls.run_copy_steps(state_->calls.get_background_copies(), lock);
  const Time now = read_clock();
  RequestQueue finished_requests;
  for (const auto& [deadline, request] : state_->async_requests) {
    if (deadline > now && !is_closed_) break;
    const bool was_in_channel = request->channel != nullptr;
    if (!request->is_finished) cancel_request(*request, "the timeout expired");
    if (was_in_channel) finished_requests.push_request(request);
  }

  for (const uint64_t key_hash : std::exchange(state_->events.changed_key_hashes, {})) {
    state_->calls.process_change(key_hash);
  }
  for (ipc::EventNotice& notice : std::exchange(state_->events.event_notices, {})) {
    state_->calls.process_events(std::move(notice));
  }
  if (std::exchange(state_->events.has_lost_notices, false)) state_->calls.process_lost_notices();
  const Session* session = find_active_session();
  RequestQueue returned_requests;
  returned_requests.swap(state_->events.returned_requests);
  while (RequestPointer request = returned_requests.pop_request()) {
    if (request->is_finished) {
      request->call ? state_->calls.process_reply(request) : finished_requests.push_request(std::move(request));
    } else if (session != nullptr && request->retry_time <= now) {
      session->channels.front()->queue_request(std::move(request));
    } else {
      state_->events.returned_requests.push_request(std::move(request));
    }
  }
  state_->calls.run_timers(now);
  if (session != nullptr) session->channels.front()->send_requests();
  if (!finished_requests.empty()) complete_async_requests(lock, finished_requests);
}

void DaemonConnection::complete_async_requests(Lock& lock, RequestQueue& requests) {
  for (const PendingRequest& request : requests) {
    if (request.is_write() && (is_closing_ || !request.callback)) record_write_failure(request);
    state_->async_requests.erase({request.deadline, request.queue_reference});
    state_->async_bytes -= request.get_value_size();
  }
  state_->is_running_callbacks = true;
  lock.unlock();
  for (PendingRequest& request : requests) {
    try {
      if (const Client::WriteCallback callback = std::exchange(request.callback, nullptr)) callback(request.outcome);
    } catch (const std::bad_alloc&) {
      // A callback may call put_async, which throws it. The other callbacks must still run.
    }
    request.staged_value = nullptr;
  }
  lock.lock();
  state_->is_running_callbacks = false;
  while (const RequestPointer request = requests.pop_request()) {
    if (request->is_write()) state_->calls.remove_async_write(request->write_position);
  }
  if (!has_async_requests()) state_->state_changed.notify_all();
}

void DaemonConnection::record_write_failure(const PendingRequest& request) {
  if (!is_write_failure(request.outcome) || !state_->write_failure.is_ok()) return;
  state_->write_failure =
      make_failure(request.outcome.get_status(), "an asynchronous write failed: ", request.outcome.get_message());
}

void DaemonConnection::reconnect(Lock& lock) {
  // A daemon may take long to answer, and asynchronous requests must expire meanwhile.
  const auto serve_other_events = [this] {
    Lock event_lock(mutex_);
    wait_for_events(event_lock, {});
    advance_async_requests(event_lock);
    return is_closed_;
  };
  const ClientOptions options{.timeout = kReconnectTimeout, .should_interrupt = serve_other_events};
  Deadline deadline(options, {});
  connection_failure_ = make_described_outcome(
      Status::kUnavailable, [this] { return "the daemon at " + socket_path_ + " does not accept a connection"; });
  lock.unlock();
  Outcome outcome = open_session(deadline);
  lock.lock();
  connection_failure_ = std::move(outcome);
}

void DaemonConnection::run_maintenance(Lock& lock) {
  // The replies to cancelled blocking reads release their pins.
  for (const Session& session : sessions_) {
    for (const std::shared_ptr<Channel>& channel : session.channels) {
      if (!channel->is_unattended()) continue;
      channel->receive_replies();
      channel->send_requests();
    }
  }
  update_sessions(true);

  const Session* session = find_active_session();
  mirror::MirrorReader* reader = session != nullptr ? session->reader.get() : nullptr;
  if (reader != nullptr) reader->remove_unused_overlays();
  const std::shared_ptr<StagingArea> staging_area = staging_area_;
  lock.unlock();
  if (reader != nullptr) reader->update_page_tables();
  if (staging_area) staging_area->trim_free_pages(read_clock());
  lock.lock();
}

void DaemonConnection::wait_for_events(Lock& lock, Time wake_time) {
  boost::container::static_vector<std::shared_ptr<Channel>, kMaxPolledSessionCount> channels;
  boost::container::static_vector<pollfd, kMaxPolledSessionCount + 1> descriptors;
  for (auto session = sessions_.rbegin(); session != sessions_.rend() && channels.size() < kMaxPolledSessionCount;
       ++session) {
    if (session->channels.empty()) continue;
    channels.push_back(session->channels.front());
    descriptors.push_back(channels.back()->get_poll_request());
  }
  descriptors.push_back({.fd = state_->wake_event.get(), .events = POLLIN});
  state_->wake_time = wake_time;
  state_->is_waiting_for_events = true;
  lock.unlock();
  poll_descriptors({descriptors.data(), descriptors.size()}, wake_time - read_clock());
  lock.lock();
  state_->is_waiting_for_events = false;

  eventfd_t wake_count = 0;
  if (descriptors.back().revents != 0) eventfd_read(descriptors.back().fd, &wake_count);
  for (size_t index = 0; index < channels.size(); ++index) {
    if (descriptors[index].revents != 0) channels[index]->receive_replies();
    channels[index]->send_requests();
  }
}

}  // namespace coblob::client
