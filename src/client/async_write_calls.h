// The BackgroundCalls that start and await the writes for which Client::close waits.
#pragma once

#include "client/call_scheduler.h"

namespace coblob::client {

// Like Client::put_async, but it can be cancelled and has no limit on its number. Its outcome is that of the request.
class AsyncWriteCall final : public BackgroundCall {
 public:
  // If the write starts, callback runs before the call finishes, with the mutex of the connection held.
  AsyncWriteCall(RequestPointer request, Timeout timeout, Client::WriteCallback callback)
      : BackgroundCall(timeout), request_(std::move(request)), write_callback_(std::move(callback)) {}

 private:
  void start_steps() override {
    if (get_scheduler().is_closing()) return finish_call({Status::kUnavailable, kClosedMessage});
    write_position_ = get_scheduler().add_async_write();
    request_->is_bulk_write = true;
    send_request(std::move(request_));
  }

  void process_reply(PendingRequest& request, size_t /*tag*/) override {
    finish_call(request.outcome);
    std::exchange(write_callback_, nullptr)(request.outcome);
  }

  void process_removal() override {
    if (const auto position = std::exchange(write_position_, std::nullopt))
      get_scheduler().remove_async_write(*position);
  }

  RequestPointer request_;
  Client::WriteCallback write_callback_;
  std::optional<WritePosition> write_position_;
};

// Waits for the asynchronous writes that started before it, and for their callbacks. Without a timeout, only the
// timeouts of these writes apply.
class WriteBarrierCall final : public BackgroundCall {
 public:
  explicit WriteBarrierCall(Timeout timeout) : BackgroundCall(timeout.value_or(Duration::max())) {}

 private:
  void start_steps() override { get_scheduler().add_write_barrier(shared_from_this()); }
  void process_reply(PendingRequest& /*request*/, size_t /*tag*/) override {}
  Outcome describe_abort(const Outcome& cause) const override {
    return {cause.get_status(), std::string(cause.get_message()) + " before the asynchronous calls finished"};
  }
};

}  // namespace coblob::client
