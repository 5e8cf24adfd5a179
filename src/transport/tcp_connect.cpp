#include "transport/tcp_connect.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <future>
#include <optional>
#include <thread>

#include "platform/clock.h"
#include "transport/address.h"
#include "transport/connection_error.h"

namespace coblob::transport {
namespace {

using asio::ip::tcp;
using TimerPointer = std::shared_ptr<asio::steady_timer>;

// One socket that connects. It cancels timer when it has a result.
class ConnectAttempt {
 public:
  ConnectAttempt(const tcp::endpoint& endpoint, const TimerPointer& timer) : socket_(timer->get_executor()) {
    asio::error_code error;
    // Asio would not set SOCK_CLOEXEC.
    const int descriptor = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) {
      *result_ = asio::error_code(errno, asio::system_category());
      return;
    }
    socket_.assign(endpoint.protocol(), descriptor);
    // The ephemeral port may be the listening port of a stopped node on this host, which must be able to restart.
    socket_.set_option(tcp::socket::reuse_address(true));
    disable_loopback_pacing(descriptor, endpoint);
    socket_.async_connect(endpoint, [result = result_, timer](asio::error_code error) {
      *result = error;
      if (error != asio::error::operation_aborted) timer->cancel();
    });
  }

  bool is_connected() const { return *result_ == asio::error_code(); }
  asio::error_code get_error() const { return result_->value_or(asio::error_code()); }
  FileDescriptor release_socket() { return FileDescriptor(socket_.release()); }

 private:
  tcp::socket socket_;
  std::shared_ptr<std::optional<asio::error_code>> result_ = std::make_shared<std::optional<asio::error_code>>();
};

struct EndpointAttempts {
  void start_attempt(const TimerPointer& timer, ExtraAttemptLimiter& budget) {
    if (!first || budget.take_attempt()) (first ? latest : first).emplace(endpoint, timer);
  }

  ConnectAttempt* find_connected_attempt() {
    if (first && first->is_connected()) return &*first;
    return latest && latest->is_connected() ? &*latest : nullptr;
  }

  asio::error_code get_error() const {
    if (latest && latest->get_error()) return latest->get_error();
    return first ? first->get_error() : asio::error_code();
  }

  tcp::endpoint endpoint;
  std::optional<ConnectAttempt> first;
  std::optional<ConnectAttempt> latest;
};

[[noreturn]] void throw_connect_error(const std::vector<EndpointAttempts>& targets) {
  std::vector<std::string> causes;
  FailureCause cause = FailureCause::kRefused;
  for (const EndpointAttempts& target : targets) {
    const asio::error_code error = target.get_error() ? target.get_error() : asio::error::timed_out;
    if (error != asio::error::connection_refused) cause = FailureCause::kUnreachable;
    if (error == asio::error::connection_reset) throw_socket_error(ECONNRESET);
    causes.push_back(fmt::format("{}: {}", format_endpoint(target.endpoint), error.message()));
  }
  throw ConnectionError(cause, fmt::format("{}", fmt::join(causes, "; ")));
}

// A lookup cannot be cancelled. In Asio's single resolver thread, a slow one would delay all others and the exit.
asio::awaitable<tcp::resolver::results_type> resolve_in_own_thread(HostAndPort address) {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  asio::posix::stream_descriptor completion(co_await asio::this_coro::executor, fcntl(event.get(), F_DUPFD_CLOEXEC, 0));
  std::packaged_task lookup([address = std::move(address)] {
    asio::io_context context;
    return tcp::resolver(context).resolve(address.host, std::to_string(address.port));
  });
  auto results = lookup.get_future();
  std::thread([lookup = std::move(lookup), event = std::move(event)]() mutable {
    lookup();
    eventfd_write(event.get(), 1);
  }).detach();
  co_await completion.async_wait(asio::posix::stream_descriptor::wait_read, asio::use_awaitable);
  co_return results.get();
}

}  // namespace

bool ExtraAttemptLimiter::take_attempt() {
  const std::lock_guard lock(mutex_);
  return attempts_.try_take_tokens(1, read_clock());
}

asio::awaitable<std::vector<tcp::endpoint>> resolve_address(std::string address) {
  const HostAndPort parts = parse_address(address);
  std::vector<tcp::endpoint> endpoints;
  asio::error_code error;
  if (const auto ip_address = asio::ip::make_address(parts.host, error); !error) {
    endpoints.emplace_back(ip_address, parts.port);
    co_return endpoints;
  }
  try {
    const tcp::resolver::results_type results = co_await resolve_in_own_thread(parts);
    endpoints.assign(results.begin(), results.end());
  } catch (const std::system_error& failure) {
    throw ConnectionError(FailureCause::kUnreachable,
                          fmt::format("cannot resolve {}: {}", parts.host, failure.code().message()));
  }
  co_return endpoints;
}

asio::awaitable<FileDescriptor> connect_to_endpoints(std::vector<tcp::endpoint> endpoints, Duration timeout,
                                                     CancellationFlag is_cancelled,
                                                     std::shared_ptr<ExtraAttemptLimiter> budget) {
  const auto timer = std::make_shared<asio::steady_timer>(co_await asio::this_coro::executor);
  std::vector<EndpointAttempts> targets;
  targets.reserve(endpoints.size());
  for (const tcp::endpoint& endpoint : endpoints) targets.push_back({endpoint});
  EndpointAttempts* current = nullptr;
  // Counting intervals excludes the time during which this process was paused.
  for (Duration elapsed{};;) {
    if (is_cancelled && *is_cancelled) throw ConnectionError(FailureCause::kCancelled, "the connection is not needed");
    for (EndpointAttempts& target : targets) {
      if (ConnectAttempt* attempt = target.find_connected_attempt()) co_return attempt->release_socket();
    }
    const bool have_all_failed = std::ranges::all_of(targets, [](const auto& target) { return !!target.get_error(); });
    if (have_all_failed || elapsed >= timeout) throw_connect_error(targets);
    if (current == nullptr || current->get_error() || timer->expiry() <= asio::steady_timer::clock_type::now()) {
      do {
        current = current == nullptr || current == &targets.back() ? &targets.front() : current + 1;
      } while (current->get_error());
      current->start_attempt(timer, *budget);
      timer->expires_after(kResponseTimeout);
      if (current->get_error()) continue;
    }
    asio::error_code cancellation;
    co_await timer->async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    if (!cancellation) elapsed += kResponseTimeout;
  }
}

}  // namespace coblob::transport
