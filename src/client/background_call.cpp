#include "client/background_call.h"

#include "client/connection.h"

namespace coblob::client {

bool BackgroundCall::register_request(const RequestPointer& request, size_t tag, Duration min_timeout) {
  if (is_aborted_ || is_finished_) return false;
  if (Outcome outcome = ipc::validate_request(request->body); !outcome) {
    finish_call(std::move(outcome));
    return false;
  }
  request->call = shared_from_this();
  request->set_deadline(deadline_);  // The call's own deadline decides whether a failure shows an outage.
  request->deadline = std::max(deadline_, read_clock() + min_timeout);
  requests_.emplace(request, tag);
  has_sent_write_ = has_sent_write_ || request->is_write();
  return true;
}

void BackgroundCall::send_request(RequestPointer request, size_t tag, Duration min_timeout) {
  if (register_request(request, tag, min_timeout)) scheduler_->queue_request(std::move(request));
}

void BackgroundCall::request_copy(RequestPointer request, size_t tag, Duration min_timeout) {
  if (register_request(request, tag, min_timeout)) scheduler_->queue_copy(std::move(request));
}

void BackgroundCall::watch_keys(std::span<Watch> watches) {
  for (Watch& watch : watches) {
    watch.call = this;
    scheduler_->get_watches().add_watch(watch);
    watches_ = watches.first(watches_.size() + 1);
  }
}

void BackgroundCall::renew_default_timeout() {
  if (!timeout_) deadline_ = scheduler_->get_default_deadline();
}

void BackgroundCall::finish_call(Outcome outcome) {
  if (!std::exchange(is_finished_, true)) outcome_ = std::move(outcome);
}

bool start_call(const Client& client, const CallPointer& call, std::function<void()> callback) {
  return ClientAccess::get_connection(client).start_call(call, std::move(callback));
}

void cancel_call(const Client& client, BackgroundCall& call) { ClientAccess::get_connection(client).cancel_call(call); }

void poll_call(const Client& client, const BackgroundCall& call) {
  ClientAccess::get_connection(client).poll_call(call);
}

const Outcome& run_call(const Client& client, const CallPointer& call) {
  ClientAccess::get_connection(client).run_call(call);
  return call->get_outcome();
}

}  // namespace coblob::client
