#include "resp_server/server.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <list>

#include "resp_server/event_loop.h"
#include "transport/address.h"

namespace coblob::resp {
namespace {

using asio::ip::tcp;

// So many connections above the limit get an error reply at once. Further ones are closed without one.
constexpr size_t kMaxRefusedConnectionCount = 64;
constexpr size_t kReservedDescriptorCount = 64;
constexpr std::chrono::seconds kClientCheckInterval(1);
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);
constexpr int kKeepaliveIdleSeconds = 300;
constexpr int kMaxLoopbackUnsentSize = 16 << 10;

std::vector<tcp::endpoint> resolve_endpoints(const ServerOptions& options) {
  const bool is_protected = !options.tls_files.certificate_file.empty() && !options.password_file.empty();
  asio::io_context context;
  std::vector<tcp::endpoint> endpoints;
  for (const std::string& address : options.listen_addresses) {
    try {
      const auto [host, port] = transport::parse_address(address);
      for (const auto& result : tcp::resolver(context).resolve(host, std::to_string(port), tcp::resolver::passive)) {
        if (!is_protected && !result.endpoint().address().is_loopback()) {
          throw std::runtime_error(
              "an address outside loopback needs --tls-certificate-file, --tls-key-file and --password-file");
        }
        if (std::ranges::count(endpoints, result.endpoint()) == 0) endpoints.push_back(result.endpoint());
      }
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("--listen {}: {}", address, error.what()));
    }
  }
  return endpoints;
}

void fit_connections_to_descriptor_limit(ServerOptions& options) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const size_t reserved_count = kReservedDescriptorCount + kMaxRefusedConnectionCount + 2 * options.thread_count;
  const size_t available_count = std::max<size_t>(limit.rlim_cur, reserved_count + 1) - reserved_count;
  if (options.max_connection_count <= available_count) return;
  spdlog::warn("RLIMIT_NOFILE ({}) lowers --max-connections to {}", limit.rlim_cur, available_count);
  options.max_connection_count = available_count;
}

class Server {
 public:
  Server(ServerOptions options, Client client, std::shared_ptr<const Credentials> credentials)
      : state_(std::move(options), std::move(client)), credentials_(std::move(credentials)) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() {
    listeners_.clear();
    state_.is_stopping = true;
  }

  void serve_endpoints(const std::vector<tcp::endpoint>& endpoints) {
    for (size_t index = 0; index < state_.options.thread_count; ++index) loops_.emplace_back(state_, pool_);
    for (const tcp::endpoint& endpoint : endpoints) open_listener(endpoint);
    for (Listener& listener : listeners_) {
      spdlog::info("listening on {}", transport::format_endpoint(listener.acceptor.local_endpoint()));
      accept_connection(listener);
    }
    wait_for_signal();
    check_client();
    sd_notify(0, "READY=1");
    context_.run();
    sd_notify(0, "STOPPING=1");
  }

 private:
  struct Listener {
    explicit Listener(asio::io_context& context) : acceptor(context), retry_timer(context) {}

    tcp::acceptor acceptor;
    asio::steady_timer retry_timer;
    tcp::endpoint peer;
  };

  void open_listener(const tcp::endpoint& endpoint) {
    try {
      tcp::acceptor& acceptor = listeners_.emplace_back(context_).acceptor;
      acceptor.open(endpoint.protocol());
      // The accepted sockets inherit these.
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      acceptor.set_option(tcp::no_delay(true));
      acceptor.set_option(tcp::acceptor::keep_alive(true));
      setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepaliveIdleSeconds, sizeof(int));
      transport::disable_loopback_pacing(acceptor.native_handle(), endpoint);
      // On loopback, queued bytes are transmitted on the core of the client whose recv opens the window.
      if (endpoint.address().is_loopback())
        setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxLoopbackUnsentSize, sizeof(int));
      acceptor.bind(endpoint);
      acceptor.listen();
    } catch (const std::system_error& error) {
      throw std::runtime_error(
          fmt::format("cannot listen on {}: {}", transport::format_endpoint(endpoint), error.code().message()));
    }
  }

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept(listener.peer, [this, &listener](std::error_code error, tcp::socket socket) {
      if (!error) socket.native_non_blocking(true, error);
      if (!error) {
        start_connection(FileDescriptor(socket.release()), listener.peer);
        return accept_connection(listener);
      }
      spdlog::warn("cannot accept a connection: {}", error.message());
      listener.retry_timer.expires_after(kAcceptRetryDelay);
      listener.retry_timer.async_wait([this, &listener](std::error_code) { accept_connection(listener); });
    });
  }

  void start_connection(FileDescriptor socket, const tcp::endpoint& peer) {
    const bool is_refused = state_.connection_count >= state_.options.max_connection_count;
    if (is_refused && state_.refused_connection_count >= kMaxRefusedConnectionCount) {
      // With TLS, a reply would need a handshake.
      const std::string reply = fmt::format("-{}\r\n", Connection::kRefusalError);
      if (credentials_->get_tls_context() == nullptr) send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
      return;
    }
    loops_[next_loop_index_++ % loops_.size()].add_connection(std::make_unique<Connection>(
        state_, std::move(socket), transport::format_endpoint(peer), credentials_, is_refused));
  }

  void wait_for_signal() {
    signals_.async_wait([this](std::error_code, int signal) {
      if (signal != SIGHUP) return context_.stop();
      try {
        credentials_ = std::make_shared<Credentials>(state_.options.password_file, state_.options.tls_files);
        spdlog::info("reloaded the password and the TLS files");
      } catch (const std::runtime_error& error) {
        spdlog::error("keeping the previous password and TLS files: {}", error.what());
      }
      wait_for_signal();
    });
  }

  // The client closes itself if its daemon joins a new cluster. The versions that connections hold are invalid there,
  // so the process ends. An empty prefetch fails only for a closed client.
  void check_client() {
    const Outcome outcome = state_.client.prefetch({});
    if (outcome.get_status() == Status::kUnavailable) throw std::runtime_error(outcome.get_message());
    client_timer_.expires_after(kClientCheckInterval);
    client_timer_.async_wait([this](std::error_code) { check_client(); });
  }

  ServerState state_;
  std::shared_ptr<const Credentials> credentials_;
  asio::io_context context_{1};
  asio::signal_set signals_{context_, SIGTERM, SIGINT, SIGHUP};
  asio::steady_timer client_timer_{context_};
  BlockingPool pool_;
  std::deque<EventLoop> loops_;
  size_t next_loop_index_ = 0;
  std::list<Listener> listeners_;
};

}  // namespace

void run_server(ServerOptions options) {
  const std::vector<tcp::endpoint> endpoints = resolve_endpoints(options);
  auto credentials = std::make_shared<const Credentials>(options.password_file, options.tls_files);
  fit_connections_to_descriptor_limit(options);
  Result<Client> client = Client::connect(options.socket_path, {.timeout = options.timeout});
  if (!client) throw std::runtime_error(client.get_message());
  Server(std::move(options), std::move(*client), std::move(credentials)).serve_endpoints(endpoints);
}

}  // namespace coblob::resp
