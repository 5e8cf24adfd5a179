#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "ipc/frame_stream.h"
#include "platform/lifetime.h"

namespace coblob::worker_server {

class Channel;

// Sends the replies of a batch on other threads if it answers several workers. Each send wakes a worker, which takes
// longer than the rest of a small write, so the control thread then pays for one wake-up instead of one per worker.
// See journal/batched-operations.md.
class SendPool {
 public:
  // nice_increment is added to the nice value of the threads, if that is permitted.
  SendPool(asio::io_context& io_context, int nice_increment);

  // Takes the queued output of some or none of channels. Each gets the unsent rest back in a later event.
  void start_sends(std::span<const std::shared_ptr<Channel>> channels);
  // Waits for the sends and returns their output at once. Later calls of start_sends take nothing.
  void stop();

 private:
  struct Send {
    std::shared_ptr<Channel> channel;  // Keeps the socket open. Only the control thread uses it.
    ipc::FrameStream::DetachedOutput output;
  };
  using Jobs = std::list<std::vector<Send>>;

  void start_job(std::span<const std::shared_ptr<Channel>> channels);
  void finish_job(Jobs::iterator job);

  asio::io_context& io_context_;
  const int nice_increment_;
  bool is_stopped_ = false;
  Jobs jobs_;
  Lifetime lifetime_;
  asio::thread_pool threads_;  // Last, so that it is joined first.
};

}  // namespace coblob::worker_server
