#pragma once

#include <utility>

namespace coblob::client {

// Runs action at the end of the scope, also if should_interrupt throws or the thread is cancelled.
template <typename Action>
class ScopeExit {
 public:
  explicit ScopeExit(Action action) : action_(std::move(action)) {}
  ScopeExit(const ScopeExit&) = delete;
  ScopeExit& operator=(const ScopeExit&) = delete;
  ~ScopeExit() { action_(); }

 private:
  Action action_;
};

}  // namespace coblob::client
