// The miss path beside its floor, and the CPU cost of the write path.
#include <asio.hpp>
#include <thread>

#include "benchmark_cluster.h"

namespace coblob::test {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr size_t kValueSize = 512;

// The floor of a miss: a Unix socket round trip around a loopback TCP round trip, with blocking calls.
class BareRoundTrips {
 public:
  BareRoundTrips() {
    asio::local::connect_pair(worker_socket_, relay_unix_socket_);
    asio::ip::tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
    relay_tcp_socket_.connect(acceptor.local_endpoint());
    acceptor.accept(owner_socket_);
    for (auto* socket : {&relay_tcp_socket_, &owner_socket_}) socket->set_option(asio::ip::tcp::no_delay(true));
    relay_ = std::jthread([this] {
      while (forward_message(relay_unix_socket_, relay_tcp_socket_))
        forward_message(relay_tcp_socket_, relay_unix_socket_);
      relay_tcp_socket_.shutdown(asio::socket_base::shutdown_send);
    });
    owner_ = std::jthread([this] {
      while (forward_message(owner_socket_, owner_socket_)) continue;
    });
  }
  ~BareRoundTrips() { worker_socket_.shutdown(asio::socket_base::shutdown_send); }

  void exchange_message() {
    std::array<char, kValueSize> message{};
    asio::write(worker_socket_, asio::buffer(message));
    asio::read(worker_socket_, asio::buffer(message));
  }

 private:
  static bool forward_message(auto& source, auto& destination) {
    std::array<char, kValueSize> message{};
    asio::error_code error;
    asio::read(source, asio::buffer(message), error);
    return !error && asio::write(destination, asio::buffer(message)) > 0;
  }

  asio::io_context io_context_;
  asio::local::stream_protocol::socket worker_socket_{io_context_};
  asio::local::stream_protocol::socket relay_unix_socket_{io_context_};
  asio::ip::tcp::socket relay_tcp_socket_{io_context_};
  asio::ip::tcp::socket owner_socket_{io_context_};
  std::jthread relay_;
  std::jthread owner_;
};

class LatencySamples {
 public:
  void time_call(const std::function<void()>& call) {
    const auto start = std::chrono::steady_clock::now();
    call();
    microseconds_.push_back(Seconds(std::chrono::steady_clock::now() - start).count() * 1e6);
  }
  double get_percentile(size_t percent) {
    std::ranges::sort(microseconds_);
    return microseconds_.at(microseconds_.size() * percent / 100);
  }

 private:
  std::vector<double> microseconds_;
};

// A fifth of the keys have their owner on the reading node, so the 60th percentile is the median of the remote misses.
void time_small_miss(benchmark::State& state) {
  const Client reader = connect_to_node(0);
  const Client writer = connect_to_node(1);
  const std::vector<std::byte> value(kValueSize);
  BareRoundTrips floor;
  LatencySamples floor_samples;
  LatencySamples miss_samples;
  static uint64_t key_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::string> keys(500);
    for (std::string& key : keys) {
      key = "miss/" + std::to_string(++key_count);
      require_ok(writer.put_async(key, value, require_ok));
    }
    require_ok(writer.flush());
    for (const std::string& key : keys) miss_samples.time_call([&] { require_ok(reader.get(key)); });
    for (size_t count = 0; count < keys.size(); ++count) floor_samples.time_call([&] { floor.exchange_message(); });
  }
  state.counters["miss_us"] = miss_samples.get_percentile(60);
  state.counters["miss_p99_us"] = miss_samples.get_percentile(99);
  state.counters["floor_us"] = floor_samples.get_percentile(50);
  state.counters["ratio"] = state.counters["miss_us"] / state.counters["floor_us"];
}
BENCHMARK(time_small_miss)->Name("small_miss")->Iterations(20)->Unit(benchmark::kMillisecond);

double read_daemon_cpu_seconds() {
  double seconds = 0;
  for (const cluster::NodeRecord& node : get_cluster_nodes()) {
    clockid_t clock = 0;
    timespec reading{};
    clock_getcpuclockid(node.process.pid, &clock);
    clock_gettime(clock, &reading);
    seconds += Seconds(std::chrono::seconds(reading.tv_sec) + std::chrono::nanoseconds(reading.tv_nsec)).count();
  }
  return seconds;
}

// Each writer has its own client on node 0. The CPU time is that of all daemons.
void time_concurrent_writes(benchmark::State& state) {
  const Client client = connect_to_node(0);
  const std::vector<std::byte> value(kValueSize);
  const double start_seconds = read_daemon_cpu_seconds();
  uint64_t write_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    require_ok(client.put("writes/" + std::to_string(state.thread_index() * 100 + ++write_count % 100), value));
  }
  state.SetItemsProcessed(state.iterations());
  if (state.thread_index() != 0) return;
  state.counters["writes_per_daemon_cpu_second"] =
      static_cast<double>(write_count * state.threads()) / (read_daemon_cpu_seconds() - start_seconds);
}
BENCHMARK(time_concurrent_writes)->Name("concurrent_writes")->Threads(64)->Iterations(3000)->UseRealTime();

// A new client has no staging pages yet, like one that writes a large value every few seconds.
void time_first_large_write(benchmark::State& state) {
  const std::vector<std::byte> value(size_t{64} << 20, std::byte{1});
  LatencySamples samples;
  for ([[maybe_unused]] auto iteration : state) {
    const Client client = connect_to_node(0);
    samples.time_call([&] { require_ok(client.put("large", value)); });
  }
  state.counters["put_us"] = samples.get_percentile(50);
}
BENCHMARK(time_first_large_write)->Name("first_large_write")->Iterations(15)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace coblob::test
