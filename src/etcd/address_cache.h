#pragma once

#include <memory>
#include <string>

#include "base/types.h"

namespace coblob::etcd {

// The last known addresses of a DNS name. A lookup can take longer than a request's timeout, as it does beside a silent
// name server, so it runs on a detached thread and serves later requests. Thread-safe.
class AddressCache {
 public:
  explicit AddressCache(std::string host);

  // Starts a lookup unless one is running, and returns the known addresses, separated by commas. If there are none, it
  // waits for at most timeout, and then throws std::runtime_error.
  std::string find_addresses(Duration timeout);
  // Ends the current waits of find_addresses.
  void interrupt_waits();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace coblob::etcd
