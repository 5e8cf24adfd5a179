#pragma once

#include <memory>
#include <utility>

namespace coblob {

// A member of an object that may be destroyed while its handlers are still queued in an event loop.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a handler that calls function unless this object has been destroyed. The handler may move between
  // threads, but must be called on the thread that destroys this object.
  template <typename Function>
  auto guard(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace coblob
