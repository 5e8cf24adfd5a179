#pragma once

#include <boost/intrusive/list.hpp>

#include "client/pending_request.h"

namespace coblob::client {

// A FIFO queue that owns its requests and never allocates. A request is in at most one queue.
class RequestQueue {
 public:
  RequestQueue() = default;
  RequestQueue(const RequestQueue&) = delete;
  RequestQueue& operator=(const RequestQueue&) = delete;
  ~RequestQueue() {
    while (!empty()) pop_request();
  }

  bool empty() const { return requests_.empty(); }
  auto begin() { return requests_.begin(); }
  auto end() { return requests_.end(); }
  void swap(RequestQueue& other) noexcept { requests_.swap(other.requests_); }

  void push_request(RequestPointer request) {
    requests_.push_back(*request);
    requests_.back().queue_reference = std::move(request);
  }
  void prepend_request(RequestPointer request) {
    requests_.push_front(*request);
    requests_.front().queue_reference = std::move(request);
  }
  RequestPointer remove_request(PendingRequest& request) {
    requests_.erase(requests_.iterator_to(request));
    return std::move(request.queue_reference);
  }
  // Returns null if the queue is empty.
  RequestPointer pop_request() { return empty() ? nullptr : remove_request(requests_.front()); }

 private:
  boost::intrusive::list<PendingRequest> requests_;
};

}  // namespace coblob::client
