// Outcomes for the paths that must not throw. If a message cannot be allocated, the Outcome has only its status.
#pragma once

#include <string_view>

#include "coblob/result.h"

namespace coblob::client {

// create_message returns a std::string.
template <typename CreateMessage>
Outcome make_described_outcome(Status status, CreateMessage create_message, uint64_t version = 0) noexcept {
  try {
    return {status, create_message(), version};
  } catch (const std::exception&) {
    return Outcome(status, version);
  }
}

inline Outcome make_failure(Status status, std::string_view message, std::string_view suffix = {}) noexcept {
  return make_described_outcome(status, [=] { return std::string(message).append(suffix); });
}

Outcome make_allocation_failure() noexcept;

// Translates the std::exception that is being handled.
Outcome translate_exception();

}  // namespace coblob::client
