#pragma once

#include <stdexcept>
#include <string>

#include "coblob/client.h"

namespace coblob::cli {

struct ConnectionOptions {
  std::string socket_path;
  ClientOptions client;
};

class StatusError : public std::runtime_error {
 public:
  StatusError(Status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  Status get_status() const { return status_; }

 private:
  Status status_;
};

// Returns outcome if it is kOk, and throws StatusError otherwise.
template <typename OutcomeType>
OutcomeType check_outcome(OutcomeType outcome) {
  if (!outcome) throw StatusError(outcome.get_status(), outcome.get_message());
  return outcome;
}

inline Client connect_client(const ConnectionOptions& options) {
  return *check_outcome(Client::connect(options.socket_path, options.client));
}

// After a stat, a listing or a failed condition, this returns the state that they have shown or a newer one.
inline Result<View> read_uncached_blob(const Client& client, std::string_view key) {
  return std::move(client.get_many_uncached({&key, 1}).front());
}

}  // namespace coblob::cli
