#include "client/channel.h"

#include "client/private_memory.h"
#include "client/view.h"

namespace coblob::client {
namespace {

// Further requests stay unencoded, so that a timeout can still withdraw them.
constexpr size_t kMaxEncodedSize = size_t{32} << 10;
constexpr const char* kConnectionLost = "the connection to the daemon was lost";

}  // namespace

bool Channel::has_requests() const {
  return !queued_requests_.empty() ||
         std::ranges::any_of(sent_attempts_, [](const auto& entry) { return entry.second.request != nullptr; });
}

bool Channel::has_hung_up() const { return client::has_hung_up(stream_.get_socket()); }

pollfd Channel::get_poll_request() const {
  return {.fd = has_failed_ ? -1 : stream_.get_socket(),
          .events = static_cast<int16_t>(POLLIN | (has_output() ? POLLOUT : 0))};
}

void Channel::queue_request(RequestPointer request) {
  request->channel = shared_from_this();
  request->request_id = 0;
  request->queue_time = read_clock();
  queued_requests_.push_back(std::move(request));
  queued_requests_.back()->queue_position = std::prev(queued_requests_.end());
}

void Channel::cancel_request(PendingRequest& request, Status read_status, const std::string& cause) {
  if (request.request_id == 0) {
    queued_requests_.erase(request.queue_position);
  } else {
    sent_attempts_.at(request.request_id).request = nullptr;
  }
  request.abandon_request(request.request_id != 0, read_status, cause);
  request.channel = nullptr;
}

void Channel::send_requests() {
  while (!has_failed_) {
    if (!stream_.send_output()) {
      // The daemon's last replies, and its shutdown notice, may still be unread.
      while (has_hung_up() && !has_failed_) receive_replies();
      return fail_channel(kConnectionLost);
    }
    if (has_output() || queued_requests_.empty()) return;
    const Time now = read_clock();
    for (; !queued_requests_.empty() && stream_.get_unsent_size() < kMaxEncodedSize; queued_requests_.pop_front()) {
      encode_request(std::move(queued_requests_.front()), now);
    }
  }
}

void Channel::encode_request(RequestPointer request, Time now) {
  // Under overload the oldest write is always close to its deadline. Sending it would make every outcome unknown.
  if (events_ != nullptr && request->has_waited_too_long(now)) {
    request->finish_request(
        {Status::kResourceExhausted,
         "the write waited behind earlier asynchronous calls for most of its timeout, and was not started"});
    return return_request(std::move(request));
  }
  request->prepare_attempt(now);
  request->request_id = ++last_request_id_;
  std::optional<uint32_t> pin_index;
  if (auto* read = std::get_if<ipc::ReadRequest>(&request->body)) {
    if (!read->is_prefetch && accepts_pinned_values_) pin_index = reader_.reserve_pin();
    read->pin_index = pin_index;
  }
  stream_.queue_frame(request->request_id, request->body);
  const uint64_t end_offset = stream_.get_total_sent_size() + stream_.get_unsent_size();
  sent_attempts_.emplace(last_request_id_, SentAttempt{std::move(request), pin_index, end_offset});
}

void Channel::receive_replies() {
  if (has_failed_) return;
  if (!stream_.receive_input()) return fail_channel(kConnectionLost);
  const Time now = read_clock();
  PrivateAllocator allocator;
  while (const std::optional<ByteSpan> frame = stream_.take_frame()) {
    std::optional<ipc::Reply> reply = decode_object<ipc::Reply>(*frame, allocator);
    if (!reply) return fail_channel("the daemon sent a malformed reply");
    process_reply(std::move(*reply), now);
  }
  if (stream_.is_input_malformed()) fail_channel("the daemon sent an oversized reply");
}

void Channel::process_reply(ipc::Reply reply, Time now) {
  if (std::holds_alternative<ipc::ShutdownNotice>(reply.payload)) return process_shutdown_notice(reply.id);
  if (const auto* notice = std::get_if<ipc::ChangeNotice>(&reply.payload)) {
    if (events_ != nullptr) events_->changed_key_hashes.push_back(notice->key_hash);
    return;
  }
  if (auto* notice = std::get_if<ipc::EventNotice>(&reply.payload)) {
    // The successor of a retired session subscribes again, and begins with a gap.
    if (events_ != nullptr && accepts_pinned_values_) events_->event_notices.push_back(std::move(*notice));
    return;
  }
  const bool has_file = std::holds_alternative<ipc::FilePayload>(reply.payload);
  const FileDescriptor file = has_file ? stream_.take_descriptor() : FileDescriptor();
  auto entry = sent_attempts_.extract(reply.id);
  if (!entry) return;

  SentAttempt& attempt = entry.mapped();
  if (attempt.request && (accepts_pinned_values_ || !std::holds_alternative<ipc::PinnedPayload>(reply.payload))) {
    try {
      load_value(attempt, reply, file);
      attempt.request->accept_reply(std::move(reply), now);
    } catch (const std::exception&) {
      attempt.request->finish_request(translate_exception());
    }
  }
  retire_attempt(attempt);
}

void Channel::process_shutdown_notice(uint64_t last_started_id) {
  is_daemon_stopping_ = true;
  for (auto entry = sent_attempts_.begin(); entry != sent_attempts_.end();) {
    if (entry->first > last_started_id) {
      retire_attempt(entry->second);
      entry = sent_attempts_.erase(entry);
    } else {
      ++entry;
    }
  }
  return_queued_requests();
}

void Channel::load_value(SentAttempt& attempt, const ipc::Reply& reply, const FileDescriptor& file) {
  View& view = attempt.request->view;
  if (std::holds_alternative<ipc::PinnedPayload>(reply.payload)) {
    mirror::PinnedValue value = reader_.get_pinned_value(std::exchange(attempt.pin_index, {}).value());
    value.version = reply.version;
    view = make_pinned_view(value);
  } else if (const auto* value = std::get_if<Value>(&reply.payload); value != nullptr && *value) {
    view = make_value_view(*value, reply.version);
  } else if (const auto* payload = std::get_if<ipc::FilePayload>(&reply.payload)) {
    if (!file) throw std::system_error(EMFILE, std::generic_category(), "cannot receive the value");
    view = map_file_to_view(file.get(), payload->size, reply.version);
  }
}

void Channel::fail_channel(const std::string& cause) {
  has_failed_ = true;
  for (auto& [id, attempt] : sent_attempts_) {
    const bool may_have_started = attempt.end_offset <= stream_.get_total_sent_size();
    if (attempt.request && attempt.request->is_write() && may_have_started) {
      attempt.request->abandon_request(may_have_started, Status::kUnavailable, cause);
    }
    retire_attempt(attempt);
  }
  sent_attempts_.clear();
  return_queued_requests();
}

void Channel::release_reserved_pins() {
  for (const auto& [id, attempt] : sent_attempts_) release_reserved_pin(attempt);
}

void Channel::release_reserved_pin(const SentAttempt& attempt) {
  if (attempt.pin_index) mirror::release_view_pin(reader_.get_pinned_value(*attempt.pin_index).pin);
}

void Channel::retire_attempt(SentAttempt& attempt) {
  release_reserved_pin(attempt);
  if (attempt.request) return_request(std::move(attempt.request));
}

void Channel::return_queued_requests() {
  for (RequestPointer& request : queued_requests_) return_request(std::move(request));
  queued_requests_.clear();
}

void Channel::return_request(RequestPointer request) {
  request->channel = nullptr;
  request->wakeup.notify_one();
  if (events_ != nullptr) events_->returned_requests.push_back(std::move(request));
}

void Channel::wait_for_request(PendingRequest& request, std::unique_lock<std::mutex>& lock, Deadline& deadline) {
  if (is_polled_) {
    waiting_requests_.push_back(&request);
    request.wakeup.wait_for(lock, deadline.get_wait_limit());
    std::erase(waiting_requests_, &request);
    return;
  }
  const pollfd descriptor = get_poll_request();
  is_polled_ = true;
  lock.unlock();
  wait_for_socket(descriptor, deadline);
  lock.lock();
  is_polled_ = false;
  receive_replies();
  send_requests();
}

void Channel::wake_next_waiter() {
  if (!is_polled_ && !waiting_requests_.empty()) waiting_requests_.back()->wakeup.notify_one();
}

}  // namespace coblob::client
