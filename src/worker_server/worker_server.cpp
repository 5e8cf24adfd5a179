#include "worker_server/worker_server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <asio/steady_timer.hpp>

#include "mirror/writer.h"
#include "platform/clock.h"
#include "platform/file_identity.h"
#include "worker_server/channel.h"
#include "worker_server/listening_socket.h"

namespace coblob::worker_server {
namespace {

void move_stalled_writes(Context& context) {
  constexpr std::chrono::milliseconds kCheckInterval{50};
  StalledWrites& stalled_writes = context.stalled_writes;
  if (!stalled_writes.is_check_needed || read_clock() < stalled_writes.next_check_time) return;
  stalled_writes.next_check_time = read_clock() + kCheckInterval;
  stalled_writes.is_check_needed = false;
  // The started writes go first, or waiting ones could leave them no room.
  for (const std::shared_ptr<Channel>& channel : context.channels) channel->get_write_queue().move_started_writes();
  for (const std::shared_ptr<Channel>& channel : context.channels) channel->get_write_queue().move_waiting_writes();
}

}  // namespace

class WorkerServer::Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(asio::io_context& io_context, ServerOptions options, OperationService& service, mirror::MirrorWriter& mirror)
      : context{io_context, std::move(options), service, mirror},
        group_id_(resolve_socket_group(context.options.socket_group)),
        socket_(io_context),
        retry_timer_(io_context) {
    open_socket();
  }
  ~Listener() { stop_listening(); }

  void wait_for_workers() {
    if (!socket_.is_open()) return;
    if (!spare_descriptor_) spare_descriptor_.reset(fcntl(context.mirror.get_descriptor(), F_DUPFD_CLOEXEC, 0));
    socket_.async_wait(asio::posix::descriptor_base::wait_read, bind_method(&Listener::accept_worker));
  }

  // The handler of the canceled wait continues with the new socket.
  bool restore_socket() {
    if (!socket_.is_open() || has_socket_file()) return false;
    open_socket();
    return true;
  }

  void stop_listening() {
    if (!socket_.is_open()) return;
    // Unlinking first cannot remove the socket of a successor, which starts only when this one refuses connections.
    if (has_socket_file()) unlink(context.options.socket_path.c_str());
    socket_.close();
  }

  Context context;

 private:
  static constexpr std::chrono::milliseconds kAcceptRetryDelay{20};

  void open_socket() {
    socket_ =
        asio::posix::stream_descriptor(context.io_context, open_listening_socket(context.options, group_id_).release());
    file_identity_ = read_file_identity(context.options.socket_path);
  }

  bool has_socket_file() const {
    return file_identity_ && file_identity_ == read_file_identity(context.options.socket_path);
  }

  std::function<void(std::error_code)> bind_method(void (Listener::*method)()) {
    return [weak_listener = weak_from_this(), method](std::error_code /*error*/) {
      const auto listener = weak_listener.lock();
      if (listener && listener->socket_.is_open()) ((*listener).*method)();
    };
  }

  void accept_worker() {
    // With the spare descriptor closed, a worker can be accepted and told the cause even at the limit.
    spare_descriptor_.reset();
    FileDescriptor socket(accept4(socket_.native_handle(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket && errno != EAGAIN) {
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait(bind_method(&Listener::wait_for_workers));
      return;
    }
    if (socket) admit_worker(std::move(socket));
    wait_for_workers();
  }

  void admit_worker(FileDescriptor socket) {
    if (is_reserved_descriptor(socket.get())) {
      ++context.counters.workers_refused;
      const Outcome failure = make_descriptor_limit_failure();
      ipc::FrameStream stream(std::move(socket), 0);
      stream.queue_frame(ipc::AttachReply{failure.get_status(), failure.get_message()});
      stream.send_output();
      return;
    }
    try {
      Channel::open_channel(context, std::move(socket), nullptr);
    } catch (const std::system_error&) {
      ++context.counters.workers_refused;  // epoll has refused the socket, which is now closed.
    }
  }

  const gid_t group_id_;
  std::optional<FileIdentity> file_identity_;
  asio::posix::stream_descriptor socket_;
  asio::steady_timer retry_timer_;
  FileDescriptor spare_descriptor_;
};

WorkerServer::WorkerServer(asio::io_context& io_context, ServerOptions options, OperationService& service,
                           mirror::MirrorWriter& mirror)
    : listener_(std::make_shared<Listener>(io_context, std::move(options), service, mirror)) {
  listener_->wait_for_workers();
}

WorkerServer::~WorkerServer() {
  listener_->context.send_pool.stop();
  start_shutdown();
  flush();
  listener_->context.mirror.close_for_workers();
}

void WorkerServer::flush() {
  auto& channels = listener_->context.channels_to_flush;
  listener_->context.send_pool.start_sends(channels);
  for (const std::shared_ptr<Channel>& channel : channels) channel->flush();
  channels.clear();
  listener_->context.inline_write_budget.grant_waiting_reservations();
  move_stalled_writes(listener_->context);
  listener_->context.write_budget.grant_waiting_reservations();
  listener_->context.stalled_writes.budget.grant_waiting_reservations();
}

bool WorkerServer::restore_socket() { return listener_->restore_socket(); }

void WorkerServer::start_shutdown() {
  if (std::exchange(listener_->context.is_shutting_down, true)) return;
  listener_->stop_listening();
  for (const std::shared_ptr<Channel>& channel : listener_->context.channels) channel->announce_shutdown();
}

bool WorkerServer::is_idle() const { return std::ranges::all_of(listener_->context.channels, &Channel::is_idle); }

ServerCounters WorkerServer::get_counters() const { return listener_->context.counters; }

}  // namespace coblob::worker_server
