#include "daemon/stop_signals.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

sigset_t make_stop_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

void block_stop_signals() {
  const sigset_t signals = make_stop_signal_set();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

StopSignals::StopSignals(asio::io_context& io_context) : descriptor_(io_context) {
  const sigset_t signals = make_stop_signal_set();
  descriptor_.assign(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

void StopSignals::watch_signals(std::function<void()> handler) {
  descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                         lifetime_.guard([this, handler = std::move(handler)](asio::error_code /*error*/) {
                           while (wait_for_signal({})) handler();
                           watch_signals(handler);
                         }));
}

bool StopSignals::wait_for_signal(std::chrono::milliseconds timeout) {
  pollfd request{.fd = descriptor_.native_handle(), .events = POLLIN};
  poll(&request, 1, static_cast<int>(timeout.count()));
  signalfd_siginfo information;
  return read(request.fd, &information, sizeof(information)) > 0;
}

}  // namespace coblob::daemon
