#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "platform/tls_files.h"

namespace httplib {
class ClientImpl;
}

namespace coblob::etcd {

// The HTTP connections to one etcd member. Thread-safe.
class Endpoint {
 public:
  // Throws std::runtime_error if url is malformed or does not match tls, or if the TLS files are unusable.
  Endpoint(std::string url, std::optional<TlsFiles> tls);

  const std::string& get_url() const { return url_; }

  // Blocks, and returns the body of a successful response. Throws std::runtime_error otherwise.
  std::string post_request(const std::string& path, const std::string& body, Duration timeout);
  // Makes the calls of post_request that are waiting for a response fail.
  void interrupt_requests();

 private:
  using ClientPointer = std::shared_ptr<httplib::ClientImpl>;

  ClientPointer create_client() const;
  ClientPointer acquire_client();
  void release_client(const ClientPointer& client, bool is_reusable);

  std::string url_;
  std::string host_;
  int port_ = 0;
  std::optional<TlsFiles> tls_;
  std::mutex mutex_;
  std::vector<ClientPointer> idle_clients_;
  std::vector<ClientPointer> busy_clients_;
};

}  // namespace coblob::etcd
