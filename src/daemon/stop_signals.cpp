#include "daemon/stop_signals.h"

#include <sys/signalfd.h>

#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

sigset_t make_stop_signal_set() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGQUIT, SIGPWR, SIGXCPU, kRestartSignal}) sigaddset(&signals, signal);
  return signals;
}

}  // namespace

void block_stop_signals() {
  const sigset_t signals = make_stop_signal_set();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_stop_signal(std::chrono::nanoseconds timeout) {
  constexpr std::chrono::seconds kSecond(1);
  const sigset_t signals = make_stop_signal_set();
  const timespec duration{timeout / kSecond, (timeout % kSecond).count()};
  return sigtimedwait(&signals, nullptr, &duration) > 0;
}

StopSignals::StopSignals(asio::io_context& io_context) : descriptor_(io_context) {
  const sigset_t signals = make_stop_signal_set();
  descriptor_.assign(check_system_call(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "signalfd"));
}

void StopSignals::watch_signals(std::function<void(int)> handler) {
  descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                         lifetime_.guard([this, handler = std::move(handler)](asio::error_code /*error*/) {
                           signalfd_siginfo information;
                           while (read(descriptor_.native_handle(), &information, sizeof(information)) > 0)
                             handler(static_cast<int>(information.ssi_signo));
                           watch_signals(handler);
                         }));
}

}  // namespace coblob::daemon
