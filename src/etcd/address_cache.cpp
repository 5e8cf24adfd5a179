#include "etcd/address_cache.h"

#include <fmt/format.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

namespace coblob::etcd {

struct AddressCache::State {
  void run_lookup() {
    std::vector<std::string> found_addresses;
    std::string cause;
    try {
      asio::io_context io_context;
      for (const auto& entry : asio::ip::tcp::resolver(io_context).resolve(host, "")) {
        const asio::ip::address address = entry.endpoint().address();
        found_addresses.push_back(address.is_v6() ? fmt::format("[{}]", address.to_string()) : address.to_string());
      }
    } catch (const std::exception& exception) {
      cause = exception.what();
    }
    const std::lock_guard lock(mutex);
    if (!found_addresses.empty()) addresses = std::move(found_addresses);
    error = std::move(cause);
    is_lookup_running = false;
    state_changed.notify_all();
  }

  std::string host;
  std::mutex mutex;
  std::condition_variable state_changed;
  std::vector<std::string> addresses;
  std::string error;  // Of the last lookup.
  bool is_lookup_running = false;
  uint64_t interruption_count = 0;
};

AddressCache::AddressCache(std::string host) : state_(std::make_shared<State>()) { state_->host = std::move(host); }

std::string AddressCache::find_addresses(Duration timeout) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  try {
    if (!state.is_lookup_running) std::thread(&State::run_lookup, state_).detach();
    state.is_lookup_running = true;
  } catch (const std::system_error& error) {
    state.error = fmt::format("cannot start a thread: {}", error.what());
  }
  state.state_changed.wait_for(lock, timeout, [&state, count = state.interruption_count] {
    return !state.addresses.empty() || !state.is_lookup_running || state.interruption_count != count;
  });
  if (!state.addresses.empty()) return fmt::format("{}", fmt::join(state.addresses, ","));
  if (!state.is_lookup_running)
    throw std::runtime_error(fmt::format("Could not resolve host {}: {}", state.host, state.error));
  throw std::runtime_error(fmt::format("Resolving timed out after {} ms", timeout / std::chrono::milliseconds(1)));
}

void AddressCache::interrupt_waits() {
  const std::lock_guard lock(state_->mutex);
  ++state_->interruption_count;
  state_->state_changed.notify_all();
}

}  // namespace coblob::etcd
