#pragma once

#include "client/request_queue.h"
#include "client/stepped_copy.h"

namespace coblob::client {

// The reads of cached values that one thread has to copy; see BackgroundCall::request_copy.
struct CopyQueue {
  RequestQueue requests;
  std::optional<SteppedCopy> copy;            // For the first request, so that only one value is pinned at a time.
  std::condition_variable* wakeup = nullptr;  // Notified for each new request. Null for the background thread.
};

}  // namespace coblob::client
