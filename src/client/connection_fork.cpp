// Fork handlers.
//
// Before the fork, the parent copies its pins to a new region and attaches that on a new connection, so the views that
// the child inherits are pinned without a gap. If any of that fails, the parent lends its own pins instead. The child
// retires every inherited session. Its first call starts a thread and opens a new session, which maps the mirror and
// measures the clock offset again.
//
// A handler cannot report a failure, so the safety of a view depends on no allocation, descriptor or mapping.
#include <pthread.h>

#include "client/connection.h"
#include "client/private_memory.h"
#include "client/signal_blocker.h"

namespace coblob::client {

struct DaemonConnection::ForkRegistry {
  // Never destroyed, because background threads may run during exit.
  static ForkRegistry& get_instance() {
    static auto* const registry = new ForkRegistry;
    return *registry;
  }

  ForkRegistry() {
    mirror::set_forked_release_listener(record_view_release);
    pthread_atfork(prepare_fork, resume_in_parent, resume_in_child);
  }

  static void prepare_fork() {
    get_instance().mutex.lock();
    for (DaemonConnection* connection : get_instance().connections) connection->begin_fork();
    for (DaemonConnection* connection : get_instance().connections) connection->prepare_fork();
    for (DaemonConnection* connection : get_instance().connections) connection->finish_fork_preparation();
    lock_private_memory();
  }

  static void resume_in_parent() {
    unlock_private_memory();
    for (DaemonConnection* connection : get_instance().connections) connection->resume_in_parent();
    get_instance().mutex.unlock();
    get_instance().run_requested_release();
  }

  static void resume_in_child() {
    mirror::ResidentSet::resume_in_child();
    unlock_private_memory();
    StagingArea::disown_all_areas();
    for (DaemonConnection* connection : get_instance().connections) connection->resume_in_child();
    get_instance().release_inherited_mirrors();
    get_instance().mutex.unlock();
  }

  // The caller may hold the mutex of a connection, so this waits for no lock.
  static void record_view_release(uint64_t byte_count) noexcept {
    ForkRegistry& registry = get_instance();
    if (registry.release_threshold >= kNoExcess || (registry.released_bytes += byte_count) < registry.release_threshold)
      return;
    registry.request_release();
  }

  void request_release() {
    is_release_requested = true;
    run_requested_release();
  }

  // Each holder of mutex calls it after unlocking, on behalf of the threads that have found mutex locked.
  void run_requested_release() {
    while (is_release_requested) {
      const Lock lock(mutex, std::try_to_lock);
      if (!lock) return;
      release_inherited_mirrors();
    }
  }

  void release_inherited_mirrors() {
    is_release_requested = false;
    const uint64_t start_bytes = released_bytes;
    uint64_t excess_bytes = kNoExcess;
    for (DaemonConnection* connection : connections)
      excess_bytes = std::min(excess_bytes, connection->release_inherited_mirrors());
    release_threshold = start_bytes + excess_bytes;
  }

  std::mutex mutex;
  std::vector<DaemonConnection*> connections;
  // Of inherited views. Counting the remaining ones at each release would take quadratic time.
  std::atomic<uint64_t> released_bytes = 0;
  std::atomic<uint64_t> release_threshold = kNoExcess;
  std::atomic<bool> is_release_requested = false;
};

void retain_until_exit(std::shared_ptr<void> object) noexcept {
  struct Node {
    std::shared_ptr<void> object;
    Node* next;
  };
  static std::atomic<Node*> head{nullptr};
  if (auto* node = new (std::nothrow) Node{object}) {
    node->next = head.exchange(node);
  } else {
    alignas(Node) std::array<std::byte, sizeof(Node)> storage;
    new (storage.data()) Node{std::move(object)};  // Its destructor never runs.
  }
}

void DaemonConnection::register_for_fork() {
  ForkRegistry& registry = ForkRegistry::get_instance();
  Lock lock(registry.mutex);
  registry.connections.push_back(this);
  lock.unlock();
  registry.run_requested_release();
}

void DaemonConnection::unregister_for_fork() {
  ForkRegistry& registry = ForkRegistry::get_instance();
  Lock lock(registry.mutex);
  std::erase(registry.connections, this);
  lock.unlock();
  registry.run_requested_release();
}

void DaemonConnection::connect_after_fork() {
  if (!needs_background_thread_) return;
  if (const Lock lock(mutex_, std::try_to_lock); lock) std::ignore = require_background_thread();
}

DaemonConnection::Lock DaemonConnection::lock_for_async_call() {
  if (Lock lock(mutex_, std::try_to_lock); lock) return lock;
  const Lock start_lock(fork_start_mutex_);
  if (Lock fork_lock(fork_mutex_); is_forking_) return fork_lock;
  return Lock(mutex_);
}

void DaemonConnection::begin_fork() {
  const Lock start_lock(fork_start_mutex_);
  mutex_.lock();
  const Lock fork_lock(fork_mutex_);
  is_forking_ = true;
}

void DaemonConnection::prepare_fork() {
  Lock fork_lock(fork_mutex_);
  for (Session& session : sessions_) {
    if (!pin_views_for_child(session, fork_lock)) session.reader->lend_pins_to_child();
  }
}

bool DaemonConnection::pin_views_for_child(Session& session, Lock& fork_lock) try {
  Attachment attachment{.lock = &fork_lock, .region_file = session.reader->prepare_fork()};
  if (!attachment.region_file) return false;
  if (session.is_mirror_released || !session.reader->has_pins() || !session.has_daemon()) return true;
  const ClientOptions options{.timeout = std::chrono::seconds(1)};
  Deadline deadline(options, {});
  if (!attachment.attach_worker(socket_path_, get_staging_area()->get_descriptor(), deadline)) return false;
  // socket_path_ may lead to another daemon by now.
  if (read_file_identity(attachment.mirror_file.get()) != session.mirror_identity) return false;
  session.child_socket = attachment.async_stream->take_socket();
  return true;
} catch (const std::exception&) {
  return false;
}

void DaemonConnection::finish_fork_preparation() {
  fork_mutex_.lock();
  if (staging_area_) staging_area_->prepare_fork();
}

void DaemonConnection::resume_in_parent() {
  if (staging_area_) staging_area_->resume_in_parent();
  for (Session& session : sessions_) {
    session.reader->resume_in_parent();
    session.child_socket.reset();
  }
  start_reclaiming_thread();
  is_forking_ = false;
  fork_mutex_.unlock();
  mutex_.unlock();
}

bool DaemonConnection::needs_reclaiming_thread() const {
  return needs_background_thread_ &&
         std::ranges::any_of(sessions_, [](const Session& session) { return session.reader->has_lent_pins(); });
}

// The background thread would need a descriptor, whose lack is the usual cause of a loan, and would connect.
void DaemonConnection::start_reclaiming_thread() try {
  if (state_->has_reclaiming_thread || !needs_reclaiming_thread()) return;
  const SignalBlocker blocker;
  std::thread(&DaemonConnection::run_reclaiming_thread, shared_from_this()).detach();
  state_->has_reclaiming_thread = true;
} catch (const std::exception&) {
  // The next fork tries again, and the next call starts the background thread.
}

void DaemonConnection::run_reclaiming_thread() {
  for (bool is_needed = true; is_needed;) {
    std::this_thread::sleep_for(kMaintenanceInterval);
    Lock lock(mutex_);
    for (const Session& session : sessions_) session.reader->reclaim_lent_pins();
    is_needed = state_->has_reclaiming_thread = needs_reclaiming_thread();
    lock.unlock();
    ForkRegistry::get_instance().request_release();
  }
}

void DaemonConnection::resume_in_child() {
  if (staging_area_) staging_area_->resume_in_child();
  // The requests of the parent are never destroyed: their callbacks and condition variables belong to its threads.
  state_->wake_event.reset();
  if (state_->attachment != nullptr) state_->attachment->close_descriptors();
  CallScheduler* const parent_calls = child_state_ ? &state_->calls : nullptr;
  if (child_state_) {
    retain_until_exit(std::exchange(state_, std::exchange(child_state_, nullptr)));
  } else {
    std::construct_at(state_.get(), *this);  // No call has started without a background thread, so none refers to it.
  }
  needs_background_thread_ = true;
  staging_area_ = nullptr;
  connection_failure_ = {};

  for (Session& session : sessions_) {
    if (session.child_socket) session.pin_socket = std::move(session.child_socket);
    session.reader->resume_in_child();
    session.is_retired = true;
    // A child that makes no call has no thread, which could notice the exit of the daemon and copy the views then.
    session.is_mirror_released = session.reader->release_inherited_mirror(kMaxCopiedBytesWithoutDaemon);
    for (std::shared_ptr<Channel>& channel : std::exchange(session.channels, {})) {
      channel->release_pins_and_files();
      if (FileDescriptor socket = channel->take_socket(); !session.pin_socket) session.pin_socket = std::move(socket);
      retain_until_exit(std::move(channel));
    }
    if (session.is_mirror_released) session.pin_socket.reset();
  }
  if (parent_calls != nullptr) parent_calls->release_copied_view();
  std::construct_at(&fork_start_mutex_);  // Another thread of the parent may hold it.
  is_forking_ = false;
  fork_mutex_.unlock();
  mutex_.unlock();
}

uint64_t DaemonConnection::release_inherited_mirrors() {
  if (!needs_background_thread_) return kNoExcess;
  const Lock lock(mutex_, std::try_to_lock);
  if (!lock) return 0;
  uint64_t excess_bytes = kNoExcess;
  for (Session& session : sessions_) {
    if (!session.is_retired || session.is_mirror_released) continue;
    const uint64_t view_bytes = session.reader->count_view_bytes();
    if (view_bytes <= kMaxCopiedBytesWithoutDaemon) {
      session.retire_session(kMaxCopiedBytesWithoutDaemon);
    } else {
      excess_bytes = std::min(excess_bytes, view_bytes - kMaxCopiedBytesWithoutDaemon);
    }
  }
  return excess_bytes;
}

}  // namespace coblob::client
