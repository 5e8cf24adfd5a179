#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "etcd/address_cache.h"
#include "etcd/http_connection.h"
#include "platform/tls_files.h"

namespace coblob::etcd {

// The HTTP connections to one etcd member. Thread-safe.
class Endpoint {
 public:
  static constexpr Duration kBackgroundConnectTimeout = std::chrono::seconds(60);

  // Throws std::runtime_error if url is malformed or does not match tls, or if the TLS files are unreadable.
  Endpoint(std::string url, const std::optional<TlsFiles>& tls);
  ~Endpoint() { interrupt_requests(); }

  const std::string& get_url() const { return url_; }

  // Blocks, and returns the body of a successful response. Throws std::runtime_error otherwise.
  std::string post_request(const std::string& path, const std::string& body, Duration timeout);
  // Makes the calls of post_request that are waiting for a response fail.
  void interrupt_requests();

 private:
  using ConnectionPointer = std::shared_ptr<HttpConnection>;

  ConnectionPointer acquire_connection(Duration timeout);
  void release_connection(const ConnectionPointer& connection, bool is_reusable);
  // Returns true if it has taken over connection, which is busy.
  bool start_background_connect(const ConnectionPointer& connection);

  std::string url_;
  std::optional<TlsCredentials> credentials_;
  std::optional<AddressCache> address_cache_;  // Only if the host needs a name server.
  std::mutex mutex_;
  std::vector<ConnectionPointer> idle_connections_;
  std::vector<ConnectionPointer> busy_connections_;
  std::future<void> background_connect_;  // Last, because its destructor joins a thread that uses the other members.
};

}  // namespace coblob::etcd
