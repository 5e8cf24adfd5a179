#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "platform/tls_files.h"

namespace coblob::etcd {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // https://HOST:PORT if tls is set, otherwise http://HOST:PORT.
  std::string key_prefix;              // One per cluster, such as "/coblob/NAME/".
  std::optional<TlsFiles> tls;         // The server's certificate must name the HOST of its endpoint.

  // Timeouts of one request to one endpoint.
  Duration read_timeout = std::chrono::seconds(5);
  Duration write_timeout = std::chrono::seconds(2);
  // A request that has no response after this delay is also sent to the next endpoint.
  Duration read_hedge_delay = std::chrono::milliseconds(500);
  Duration write_hedge_delay = std::chrono::milliseconds(50);
};

}  // namespace coblob::etcd
