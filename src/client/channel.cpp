#include "client/channel.h"

#include "client/private_memory.h"
#include "client/scope_exit.h"
#include "client/view.h"
#include "ipc/memory_file.h"

namespace coblob::client {
namespace {

// Further requests stay unencoded, so that a timeout can still withdraw them.
constexpr size_t kMaxEncodedSize = size_t{32} << 10;
// The daemon starts on the first requests of a batch while the client encodes the others.
constexpr size_t kMaxEncodedCount = 128;
// A cancelled read keeps its slot for this long unless another request needs it, so that it can still fill the cache.
constexpr Duration kCancellationDelay = std::chrono::seconds(1);
constexpr const char* kConnectionLost = "the connection to the daemon was lost";

}  // namespace

bool Channel::has_requests() const {
  return !queued_requests_.empty() || !deferred_requests_.empty() || !deferred_writes_.empty() ||
         std::ranges::any_of(sent_attempts_, [](const auto& entry) { return entry.second.request != nullptr; });
}

bool Channel::may_delay_requests() const {
  constexpr size_t kMinUnansweredCount = 8;
  constexpr size_t kMaxDelayedCount = 32;
  return sent_attempts_.size() >= kMinUnansweredCount && new_request_count_ < kMaxDelayedCount;
}

bool Channel::awaits_only(const BackgroundCall& call) const {
  if (sent_attempts_.size() != 1) return false;
  const RequestPointer& request = sent_attempts_.begin()->second.request;
  return request && request->call.get() == &call;
}

bool Channel::has_hung_up() const { return client::has_hung_up(stream_.get_socket()); }

pollfd Channel::get_poll_request() const {
  return {.fd = has_failed_ ? -1 : stream_.get_socket(),
          .events = static_cast<int16_t>(POLLIN | (has_output() ? POLLOUT : 0))};
}

void Channel::queue_request(RequestPointer request, Time now) {
  request->channel = shared_from_this();
  request->queue_time = now;
  request->is_deferred = false;
  ++new_request_count_;
  // A repeated request is older than all that have never been sent.
  if (std::exchange(request->request_id, 0) == 0) return queued_requests_.push_request(std::move(request));
  request->is_deferred = !deferred_writes_.empty() && request->get_write_weight() != 0;
  RequestQueue& queue = request->is_deferred ? deferred_writes_ : queued_requests_;
  queue.prepend_request(std::move(request));
}

void Channel::cancel_request(PendingRequest& request, Status read_status, std::string_view cause) {
  if (request.request_id == 0) {
    (request.is_deferred ? get_deferred_queue(request) : queued_requests_).remove_request(request);
  } else if (remove_copy(request.request_id)) {
    auto entry = sent_attempts_.extract(request.request_id);
    entry.mapped().request = nullptr;
    retire_attempt(entry.mapped());
  } else {
    SentAttempt& attempt = sent_attempts_.at(request.request_id);
    attempt.request = nullptr;
    attempt.needs_cancellation = attempt.is_read;
    if (attempt.is_read && !cancellation_time_) cancellation_time_ = read_clock() + kCancellationDelay;
  }
  request.abandon_request(request.request_id != 0, read_status, cause);
  request.channel = nullptr;
}

// Reads can wait for an hour. They have slots of their own, so the daemon keeps reading and sees a CancelRequest.
bool Channel::is_read_window_full() const { return sent_read_count_ >= ipc::kMaxWaitingReadCount; }

// A further write would stop the daemon from reading the socket, and could not be withdrawn when it is cancelled.
bool Channel::is_write_window_full() const {
  return sent_write_weight_ >= ipc::kMaxPendingRequestCount * ipc::kDeletesPerRequest;
}

RequestPointer Channel::take_next_request() {
  if (!deferred_requests_.empty() && !is_read_window_full()) return deferred_requests_.pop_request();
  if (!deferred_writes_.empty() && !is_write_window_full()) return deferred_writes_.pop_request();
  while (RequestPointer request = queued_requests_.pop_request()) {
    request->is_deferred =
        request->is_write() ? !request->is_bulk_write && is_write_window_full() : is_read_window_full();
    if (!request->is_deferred) return request;
    RequestQueue& queue = get_deferred_queue(*request);
    queue.push_request(std::move(request));
  }
  return nullptr;
}

void Channel::encode_cancellations() try {
  if (!cancellation_time_ || (!is_read_window_full() && read_clock() < *cancellation_time_)) return;
  for (auto& [id, attempt] : sent_attempts_) {
    if (attempt.needs_cancellation) stream_.queue_frame(ipc::Request{++last_request_id_, ipc::CancelRequest{id}});
    attempt.needs_cancellation = false;
  }
  cancellation_time_.reset();
} catch (const std::bad_alloc&) {
  // cancellation_time_ is still set, so the next call continues.
}

void Channel::send_requests() {
  new_request_count_ = 0;
  while (!has_failed_) {
    encode_cancellations();
    if (!stream_.send_output()) {
      // The daemon's last replies, and its shutdown notice, may still be unread.
      while (has_hung_up() && !has_failed_) receive_replies();
      return fail_channel(kConnectionLost);
    }
    RequestPointer request = has_output() ? nullptr : take_next_request();
    if (!request) return;
    const Time now = read_clock();
    for (size_t count = 1; request; ++count) {
      encode_request(std::move(request), now);
      request = stream_.get_unsent_size() < kMaxEncodedSize && count < kMaxEncodedCount ? take_next_request() : nullptr;
    }
  }
}

void Channel::encode_request(RequestPointer request, Time now) {
  // Under overload the oldest write is always close to its deadline. Sending it would make every outcome unknown.
  if (events_ != nullptr && request->has_waited_too_long(now)) {
    request->finish_request(make_failure(
        Status::kResourceExhausted,
        "the write waited behind earlier asynchronous calls for most of its timeout, and was not started"));
    return return_request(std::move(request));
  }
  request->prepare_attempt(now);
  request->request_id = ++last_request_id_;
  std::optional<uint32_t> pin_index;
  if (auto* read = std::get_if<ipc::ReadRequest>(&request->body)) {
    if (!read->is_prefetch && accepts_pinned_values_) pin_index = reader_.reserve_pin();
    read->pin_index = pin_index;
  }
  try {
    SentAttempt& attempt = sent_attempts_[last_request_id_];
    stream_.queue_frame(last_request_id_, request->body);
    attempt = {request, pin_index, stream_.get_total_sent_size() + stream_.get_unsent_size(), request->is_read(),
               request->get_write_weight()};
    sent_write_weight_ += attempt.write_weight;
    sent_read_count_ += attempt.is_read ? 1 : 0;
  } catch (const std::bad_alloc&) {
    sent_attempts_.erase(last_request_id_);
    request->finish_request(make_allocation_failure());
    SentAttempt attempt{std::move(request), pin_index};
    retire_attempt(attempt);
  }
}

void Channel::receive_replies() {
  if (has_failed_) return;
  if (!stream_.receive_input()) return fail_channel(kConnectionLost);
  const Time now = read_clock();
  while (const std::optional<ByteSpan> frame = stream_.take_frame()) {
    stream_.is_frame_truncated() ? process_frame_without_payload(*frame, now) : process_frame(*frame, now);
    if (has_failed_) return;
  }
  if (stream_.is_input_malformed()) fail_channel("the daemon sent an oversized reply");
}

void Channel::process_frame(ByteSpan frame, Time now) try {
  PrivateAllocator allocator;
  std::optional<ipc::Reply> reply = decode_object<ipc::Reply>(frame, allocator, stream_.get_encoding_version());
  reply ? process_reply(std::move(*reply), now) : fail_channel("the daemon sent a malformed reply");
} catch (const std::bad_alloc&) {
  process_frame_without_payload(frame, now);
}

void Channel::process_frame_without_payload(ByteSpan frame, Time now) {
  PrivateAllocator allocator;
  Decoder decoder(frame, allocator);
  ipc::Reply reply{decoder.read<uint64_t>(), decoder.read<Status>(), decoder.read<Version>()};
  if (reply.id == 0 && events_ != nullptr) events_->has_lost_notices = true;
  // The reply to a successful write has no payload, so it never gets here.
  if (reply.status == Status::kOk) reply.status = Status::kOutOfMemory;
  auto entry = sent_attempts_.extract(reply.id);
  if (!entry) return;
  if (const RequestPointer& request = entry.mapped().request) {
    reply.status == Status::kOutOfMemory ? request->finish_request(make_allocation_failure())
                                         : request->accept_reply(std::move(reply), now);
  }
  retire_attempt(entry.mapped());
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
  const auto* file_payload = std::get_if<ipc::FilePayload>(&reply.payload);
  FileDescriptor file = file_payload != nullptr ? stream_.take_descriptor() : FileDescriptor();
  if (file && file_payload->size > ipc::kMaxSealedFileSize)
    return process_file_reply(reply, *file_payload, std::move(file));
  if (sync_history_id_ == 0) sync_history_id_ = reply.history_id.value;
  auto entry = sent_attempts_.extract(reply.id);
  if (!entry) return;

  SentAttempt& attempt = entry.mapped();
  if (attempt.destination) remove_copy(reply.id);
  if (attempt.request && (accepts_pinned_values_ || !std::holds_alternative<ipc::PinnedPayload>(reply.payload))) {
    try {
      load_value(attempt, reply, file);
      attempt.request->history_id = reply.history_id.value;
      attempt.request->accept_reply(std::move(reply), now);
    } catch (const std::exception&) {
      attempt.request->finish_request(translate_exception());
    }
  }
  retire_attempt(attempt);
}

void Channel::process_file_reply(const ipc::Reply& reply, const ipc::FilePayload& payload, FileDescriptor file) {
  const auto entry = sent_attempts_.find(reply.id);
  if (entry != sent_attempts_.end() && entry->second.request) {
    SentAttempt& attempt = entry->second;
    const uint64_t begin = payload.part_offset.value;
    const uint64_t end = attempt.destination ? attempt.part_offset : payload.size;
    if (begin >= end || begin % kCopiedBytesPerStep != 0) return fail_channel("the daemon sent a malformed reply");
    if (!attempt.destination) attempt.destination = std::make_shared<MutableValue>();
    attempt.part_offset = begin;
    return file_copies_.push_back(
        {reply.id, reply.version,
         std::make_shared<SteppedCopy>(std::move(file), payload.size, reply.version, begin, end, attempt.destination)});
  }
  ipc::shrink_file(file.get(), 0);  // The daemon sends no further file until this one shrinks.
  if (entry == sent_attempts_.end()) return;
  retire_attempt(entry->second);
  sent_attempts_.erase(entry);
}

bool Channel::remove_copy(uint64_t request_id) {
  return file_copies_.remove_if([request_id](const FileCopy& copy) { return copy.request_id == request_id; }) != 0;
}

void Channel::run_copy_step(std::unique_lock<std::mutex>& lock) {
  const auto [id, version, copy] = file_copies_.front();
  Result<View> result = Outcome(Status::kTimeout);  // As a reply, it makes the request start again.
  try {
    const SteppedCopy::Progress progress = copy->run_step(lock);
    if (progress == SteppedCopy::Progress::kIncomplete) return;
    if (progress == SteppedCopy::Progress::kComplete && !copy->is_last_part()) {
      file_copies_.remove_if([&part = copy](const FileCopy& file_copy) { return file_copy.copy == part; });
      return;
    }
    if (progress == SteppedCopy::Progress::kComplete) result = copy->take_view();
  } catch (const std::exception&) {
    result = translate_exception();
  }
  auto entry = remove_copy(id) ? sent_attempts_.extract(id) : decltype(sent_attempts_)::node_type();
  if (!entry) return;  // The request was cancelled, or the channel failed, during the step.
  PendingRequest& request = *entry.mapped().request;
  if (result || result.get_status() == Status::kTimeout) {
    request.view = std::move(*result);
    request.accept_reply({id, result.get_status(), version}, read_clock());
  } else {
    request.finish_request(result.get_outcome());
  }
  retire_attempt(entry.mapped());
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
    view = load_file_to_view(file.get(), payload->size, reply.version);
  }
}

void Channel::fail_channel(std::string_view cause) {
  has_failed_ = true;
  for (auto& [id, attempt] : sent_attempts_) {
    const bool may_have_started = attempt.end_offset <= stream_.get_total_sent_size();
    if (attempt.request && attempt.request->is_write() && may_have_started) {
      attempt.request->abandon_request(may_have_started, Status::kUnavailable, cause);
    }
    retire_attempt(attempt);
  }
  sent_attempts_.clear();
  file_copies_.clear();
  return_queued_requests();
}

void Channel::release_pins_and_files() {
  for (const FileCopy& file_copy : file_copies_) file_copy.copy->release_source();
  for (const auto& [id, attempt] : sent_attempts_) release_reserved_pin(attempt);
}

void Channel::release_reserved_pin(const SentAttempt& attempt) {
  if (attempt.pin_index) mirror::release_view_pin(reader_.get_pinned_value(*attempt.pin_index).pin);
}

void Channel::retire_attempt(SentAttempt& attempt) {
  sent_read_count_ -= attempt.is_read ? 1 : 0;
  sent_write_weight_ -= attempt.write_weight;
  release_reserved_pin(attempt);
  if (attempt.request) return_request(std::move(attempt.request));
}

void Channel::return_queued_requests() {
  for (RequestQueue* queue : {&deferred_requests_, &deferred_writes_, &queued_requests_}) {
    while (!queue->empty()) return_request(queue->pop_request());
  }
}

void Channel::return_request(RequestPointer request) {
  request->channel = nullptr;
  request->wakeup.notify_one();
  if (events_ != nullptr) events_->returned_requests.push_request(std::move(request));
}

void Channel::wait_for_request(PendingRequest& request, std::unique_lock<std::mutex>& lock, Deadline& deadline) {
  if (is_polled_) {
    Waiter waiter{.request = &request};
    waiters_.push_back(waiter);
    const ScopeExit remove_waiter([&] { waiters_.erase(waiters_.iterator_to(waiter)); });
    request.wakeup.wait_for(lock, deadline.get_wait_limit());
    return;
  }
  const pollfd descriptor = get_poll_request();
  {
    is_polled_ = true;
    const ScopeExit stop_polling([&] {
      if (!lock) lock.lock();
      is_polled_ = false;
    });
    if (has_copies()) {
      run_copy_step(lock);
    } else {
      lock.unlock();
      wait_for_input(descriptor, deadline);
    }
  }
  receive_replies();
  send_requests();
}

void Channel::wait_for_input(pollfd descriptor, Deadline& deadline) {
  const Time start = read_clock();
  const Time poll_end = std::min(start + poll_predictor_.get_poll_time(), deadline.get_time());
  if (!poll_predictor_.poll_until(poll_end, [&] { return poll(&descriptor, 1, 0) > 0; }))
    wait_for_socket(descriptor, deadline);
  poll_predictor_.record_wait(read_clock() - start);
}

void Channel::wake_next_waiter() {
  if (!is_polled_ && !waiters_.empty()) waiters_.back().request->wakeup.notify_one();
}

}  // namespace coblob::client
