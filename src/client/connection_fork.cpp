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

namespace coblob::client {

struct DaemonConnection::ForkRegistry {
  // Never destroyed, because background threads may run during exit.
  static ForkRegistry& get_instance() {
    static auto* const registry = new ForkRegistry;
    return *registry;
  }

  ForkRegistry() { pthread_atfork(prepare_fork, resume_in_parent, resume_in_child); }

  static void prepare_fork() {
    get_instance().mutex.lock();
    for (DaemonConnection* connection : get_instance().connections) connection->prepare_fork();
    lock_private_memory();
  }

  static void resume_in_parent() {
    unlock_private_memory();
    for (DaemonConnection* connection : get_instance().connections) connection->resume_in_parent();
    get_instance().mutex.unlock();
  }

  static void resume_in_child() {
    unlock_private_memory();
    StagingArea::disown_all_areas();
    for (DaemonConnection* connection : get_instance().connections) connection->resume_in_child();
    get_instance().mutex.unlock();
  }

  std::mutex mutex;
  std::vector<DaemonConnection*> connections;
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
  const std::lock_guard lock(ForkRegistry::get_instance().mutex);
  ForkRegistry::get_instance().connections.push_back(this);
}

void DaemonConnection::unregister_for_fork() {
  const std::lock_guard lock(ForkRegistry::get_instance().mutex);
  std::erase(ForkRegistry::get_instance().connections, this);
}

void DaemonConnection::connect_after_fork() {
  if (!needs_background_thread_) return;
  if (const Lock lock(mutex_, std::try_to_lock); lock) std::ignore = require_background_thread();
}

void DaemonConnection::prepare_fork() {
  mutex_.lock();
  for (Session& session : sessions_) {
    if (!pin_views_for_child(session)) session.reader->lend_pins_to_child();
  }
}

bool DaemonConnection::pin_views_for_child(Session& session) try {
  Attachment attachment{.region_file = session.reader->prepare_fork()};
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

void DaemonConnection::resume_in_parent() {
  for (Session& session : sessions_) {
    session.reader->resume_in_parent();
    session.child_socket.reset();
  }
  mutex_.unlock();
}

void DaemonConnection::resume_in_child() {
  // The requests of the parent are never destroyed: their callbacks and condition variables belong to its threads.
  state_->wake_event.reset();
  if (state_->attachment != nullptr) state_->attachment->close_descriptors();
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
      channel->release_reserved_pins();
      if (FileDescriptor socket = channel->take_socket(); !session.pin_socket) session.pin_socket = std::move(socket);
      retain_until_exit(std::move(channel));
    }
    if (session.is_mirror_released) session.pin_socket.reset();
  }
  mutex_.unlock();
}

}  // namespace coblob::client
