#pragma once

#include <utility>

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/timeouts.h"
#include "congestion/token_bucket.h"
#include "transport/stream.h"

namespace coblob::transport {

// Any thread may set it to end a connection attempt. Null if nothing does.
using CancellationFlag = std::shared_ptr<std::atomic<bool>>;

// Limits the rate of the extra attempts of all calls to connect_to_endpoints that share it. Thread-safe.
class ExtraAttemptLimiter {
 public:
  bool take_attempt();

 private:
  std::mutex mutex_;
  congestion::TokenBucket attempts_{32, kResponseTimeout};
};

// Returns all endpoints of HOST:PORT. Throws ConnectionError.
asio::awaitable<std::vector<asio::ip::tcp::endpoint>> resolve_address(std::string address);

// Returns the first connection that one of the endpoints accepts. The first attempt on each endpoint lasts until
// timeout, which a long queue needs. Beside them, a new attempt starts four times per second if budget permits, so that
// the end of a partition does not wait for the kernel's backoff. The ConnectionError names the failure of each
// endpoint, and is kRefused only if all have refused.
asio::awaitable<FileDescriptor> connect_to_endpoints(std::vector<asio::ip::tcp::endpoint> endpoints, Duration timeout,
                                                     CancellationFlag is_cancelled,
                                                     std::shared_ptr<ExtraAttemptLimiter> budget);

}  // namespace coblob::transport
