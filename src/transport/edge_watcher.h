#pragma once

#include <asio/detail/reactor.hpp>
#include <asio/io_context.hpp>
#include <memory>

#include "transport/stream.h"

namespace coblob::transport {

// Waits for edge-triggered readiness of a descriptor without a system call. Asio's public interface cannot:
// async_wait calls epoll_ctl each time, and async_read_some tries a read that returns EAGAIN. So this class, and no
// other, uses Asio's reactor directly. See journal/transport.md.
class EdgeWatcher {
 public:
  // descriptor must stay open until this object is destroyed.
  EdgeWatcher(asio::io_context& io_context, int descriptor)
      : reactor_(asio::use_service<Reactor>(io_context)), descriptor_(descriptor) {
    reactor_.init_task();
    if (const int error_number = reactor_.register_descriptor(descriptor_, state_); error_number != 0) {
      reactor_.cleanup_descriptor_data(state_);
      throw_socket_error(error_number);
    }
  }
  EdgeWatcher(const EdgeWatcher&) = delete;
  EdgeWatcher& operator=(const EdgeWatcher&) = delete;
  ~EdgeWatcher() {
    reactor_.deregister_descriptor(descriptor_, state_, /*closing=*/false);
    reactor_.cleanup_descriptor_data(state_);
  }

  // handler runs as a later event, once the descriptor has become ready since the previous wait of the same direction
  // completed. It can also run spuriously, and it runs after this object is destroyed.
  template <typename Handler>
  void wait_for_input(Handler handler) {
    start_wait(Reactor::read_op, std::move(handler));
  }
  template <typename Handler>
  void wait_for_output_space(Handler handler) {
    start_wait(Reactor::write_op, std::move(handler));
  }

 private:
  using Reactor = asio::detail::reactor;

  template <typename Handler>
  class Wait : public asio::detail::reactor_op {
   public:
    explicit Wait(Handler handler)
        : reactor_op(
              {}, [](reactor_op*) { return done_and_exhausted; }, complete_wait),
          handler_(std::move(handler)) {}

   private:
    // scheduler is null when the io_context is being destroyed.
    static void complete_wait(void* scheduler, asio::detail::operation* operation, const asio::error_code& /*error*/,
                              size_t /*size*/) {
      const std::unique_ptr<Wait> wait(static_cast<Wait*>(operation));
      if (scheduler != nullptr) wait->handler_();
    }

    Handler handler_;
  };

  template <typename Handler>
  void start_wait(int type, Handler handler) {
    reactor_.start_op(type, descriptor_, state_, new Wait<Handler>(std::move(handler)), /*is_continuation=*/true,
                      /*allow_speculative=*/true);
  }

  Reactor& reactor_;
  int descriptor_;
  Reactor::per_descriptor_data state_ = nullptr;
};

}  // namespace coblob::transport
