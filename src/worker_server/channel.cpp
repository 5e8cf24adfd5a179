#include "worker_server/channel.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <asio/post.hpp>

#include "base/prefetch.h"
#include "ipc/unix_socket.h"
#include "mirror/layout.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"
#include "platform/system_error.h"
#include "worker_server/requests.h"

namespace coblob::worker_server {
namespace {

// Above this limit, too, the channel is not read, so the worker's own queue fills.
constexpr size_t kMaxUnsentBytes = size_t{1} << 20;
// The daemon's state for an unfinished request, apart from two copies of its key.
constexpr uint64_t kRequestOverheadBytes = 1024;
// A channel may have this many reads, this many writes and this much output without a reservation, so that other
// channels cannot stop it. It may have as many further reads that need not wait, so that its own cannot either.
constexpr size_t kMaxUnreservedRequestCount = 16;
constexpr size_t kMaxUnreservedOutputBytes = 64 << 10;
// The channels without a request share this for their buffers.
constexpr size_t kIdleBufferBytes = 16 << 20;
// Of the listings that one channel has started.
constexpr uint64_t kMaxPageBytes = 8 << 20;

uint64_t get_request_bytes(size_t key_size) { return kRequestOverheadBytes + 2 * key_size; }

bool has_many_pages(int descriptor) {
  constexpr blkcnt_t kBlocksPerMebibyte = 2048;
  struct stat status {};
  return fstat(descriptor, &status) == 0 && status.st_blocks > 4 * kBlocksPerMebibyte;
}

bool has_unread_bytes(int socket) {
  int byte_count = 0;
  return ioctl(socket, FIONREAD, &byte_count) == 0 && byte_count > 0;
}

}  // namespace

ipc::Reply make_failure_reply(uint64_t id, const Outcome& failure) {
  return {.id = id, .status = failure.get_status(), .payload = std::string(failure.get_message())};
}

Outcome make_descriptor_limit_failure() {
  return {Status::kResourceExhausted, "the daemon has reached its limit on open files (RLIMIT_NOFILE is " +
                                          std::to_string(ipc::get_descriptor_limit()) + ")"};
}

bool is_reserved_descriptor(int descriptor) {
  const uint64_t limit = ipc::get_descriptor_limit();
  return static_cast<uint64_t>(descriptor) >= limit - limit / 4;
}

Worker::Worker(Context& context, int region_descriptor, FileDescriptor staging_file, PeerCredentials peer,
               std::function<void(uint64_t)> report_change)
    : context(context),
      mirror_id(context.mirror.attach_worker(region_descriptor, peer.process_id, std::move(report_change))),
      staging_file(std::make_shared<FileDescriptor>(std::move(staging_file))),
      peer(std::move(peer)) {
  ++context.counters.worker_count;
}

Worker::~Worker() {
  --context.counters.worker_count;
  context.mirror.detach_worker(mirror_id);
  if (has_many_pages(staging_file->get())) context.copy_pool.release_object(std::move(staging_file));
}

void Channel::open_channel(Context& context, FileDescriptor socket, std::shared_ptr<Worker> worker) {
  auto channel = std::make_shared<Channel>(context, std::move(socket), std::move(worker));
  context.channels.insert(channel);
  channel->schedule_flush();
}

Channel::Channel(Context& context, FileDescriptor socket, std::shared_ptr<Worker> worker)
    : context_(context),
      stream_(std::move(socket), ipc::kMaxRequestSize),
      readiness_(context.io_context, stream_.get_socket()),
      worker_(std::move(worker)) {
  if (worker_) stream_.set_encoding_version(worker_->protocol_version);
}

Channel::~Channel() { readiness_.release(); }

void Channel::receive_input() {
  if (stream_.receive_input()) {
    process_frames();
  } else {
    has_failed_ = is_closed_ = true;
    subscriptions_.end_all_subscriptions();
    stop_waiting_reads();
    context_.channels.erase(shared_from_this());
  }
}

void Channel::process_frames() {
  schedule_flush();
  bool is_valid = true;
  for (size_t count = 0; is_valid && !has_failed_ && !context_.is_shutting_down; ++count) {
    is_throttled_ = !is_within_limits() || !check_memory();
    if (is_throttled_) return;
    if (count % kMaxPrefetchGroupSize == 0) prefetch_reads();
    const std::optional<ByteSpan> frame = stream_.take_frame();
    if (!frame && !stream_.is_input_malformed()) return;
    is_valid = frame && process_frame(*frame);
  }
  if (stream_.has_input()) update_reply_end_offset();
  stream_.discard_input();
  if (is_valid) return;
  // The count thins out the log, which a faulty worker could otherwise flood.
  if (std::has_single_bit(++context_.counters.malformed_frames)) {
    spdlog::warn("disconnecting worker process {}: it sent a malformed or oversized frame ({} such frames in total)",
                 read_peer_credentials(stream_.get_socket()).process_id, context_.counters.malformed_frames);
  }
  fail_channel();
}

void Channel::prefetch_reads() {
  std::array<std::string_view, kMaxPrefetchGroupSize> buffer;
  const std::span<std::string_view> keys = ipc::peek_read_keys(stream_.get_input(), buffer);
  if (keys.size() >= kMinPrefetchGroupSize) context_.service.prefetch_reads(keys);
}

bool Channel::process_frame(ByteSpan frame) {
  if (!worker_) return process_attach_request(frame);
  std::optional<ipc::Request> request =
      decode_object<ipc::Request>(frame, context_.mirror, stream_.get_encoding_version());
  if (!request || request->id <= last_request_id_) return false;
  last_request_id_ = request->id;
  ++pending_request_count_;
  if (!has_request_memory_ && is_repeatable(request->body)) {
    start_unreserved_request(std::move(*request));
  } else {
    start_request(*this, std::move(*request), read_clock());
  }
  return true;
}

// A read with a min_version starts as a poll, which does not wait for it. Polls are repeated like refused requests, so
// they are paced like those, and leave half of the slots to other reads.
void Channel::start_unreserved_request(ipc::Request request) {
  --remaining_refusal_count_;
  std::erase_if(short_read_ids_, [this](uint64_t id) { return !waiting_reads_.contains(id); });
  const auto* read = std::get_if<ipc::ReadRequest>(&request.body);
  const bool is_poll = read != nullptr && read->operation.min_version != 0;
  const bool may_wait = std::holds_alternative<ipc::WriteRequest>(request.body) ||
                        (read != nullptr && !context_.service.is_shard_available(read->operation.key));
  if (may_wait || short_read_ids_.size() >= kMaxUnreservedRequestCount / (is_poll ? 2 : 1))
    return send_memory_refusal(*this, request.id);
  short_read_ids_.push_back(request.id);
  (is_poll ? start_version_poll : start_request)(*this, std::move(request), read_clock());
}

bool Channel::process_attach_request(ByteSpan frame) {
  const std::optional<ipc::AttachRequest> request = decode_object<ipc::AttachRequest>(frame);
  if (!request) return false;
  const Outcome outcome = attach_worker(*request);
  stream_.queue_frame(ipc::AttachReply{outcome.get_status(), outcome.get_message()});
  if (!outcome) ++context_.counters.workers_refused;
  // Sending at once closes the descriptors of the reply before the next worker needs some.
  if (!stream_.send_output() || !outcome) fail_channel();
  return true;
}

Outcome Channel::attach_worker(const ipc::AttachRequest& request) {
  if (request.protocol_version < ipc::kMinProtocolVersion || request.protocol_version > ipc::kProtocolVersion) {
    return {Status::kInvalidArgument,
            fmt::format("the client library uses worker protocol version {}, but the daemon uses version {}; "
                        "use libcoblob and coblobd of the same release",
                        request.protocol_version, ipc::kProtocolVersion)};
  }
  if (!context_.mirror.has_room_for_worker()) {
    return {Status::kResourceExhausted, fmt::format("this node's memory.total has no room for more than {} workers",
                                                    context_.counters.worker_count)};
  }
  try {
    const FileDescriptor region = stream_.take_descriptor();
    FileDescriptor staging_file = stream_.take_descriptor();
    auto [daemon_socket, worker_socket] = ipc::create_socket_pair();
    FileDescriptor mirror_file(check_system_call(fcntl(context_.mirror.get_descriptor(), F_DUPFD_CLOEXEC, 0), "dup"));
    FileDescriptor ledger_file(
        check_system_call(fcntl(context_.mirror.get_ledger_descriptor(), F_DUPFD_CLOEXEC, 0), "dup"));
    const int vm_clock = context_.mirror.get_vm_clock_descriptor();
    FileDescriptor vm_clock_file(vm_clock < 0 ? -1 : check_system_call(fcntl(vm_clock, F_DUPFD_CLOEXEC, 0), "dup"));
    if (is_reserved_descriptor(mirror_file.get())) return make_descriptor_limit_failure();
    if (!region) {
      return {Status::kInvalidArgument,
              "the daemon cannot attach the worker: the connection carried no file descriptors, as when ssh, socat or "
              "a proxy forwards the socket. A client shares memory with its daemon, so both must run on one machine; "
              "from another, use coblob-gateway"};
    }
    if (get_sealed_file_size(staging_file.get()) != ipc::kStagingFileSize) {
      throw std::runtime_error(fmt::format("the staging file must have {} bytes", ipc::kStagingFileSize));
    }
    const auto report_change = [weak_channel = weak_from_this()](uint64_t key_hash) {
      if (const auto channel = weak_channel.lock()) channel->send_change_notice(key_hash);
    };
    auto worker = std::make_shared<Worker>(context_, region.get(), std::move(staging_file),
                                           read_peer_credentials(stream_.get_socket()), report_change);
    worker->protocol_version = static_cast<EncodingVersion>(request.protocol_version);
    stream_.set_encoding_version(worker->protocol_version);
    open_channel(context_, std::move(daemon_socket), worker);
    worker_ = std::move(worker);
    stream_.queue_descriptor(std::move(mirror_file));
    stream_.queue_descriptor(std::move(worker_socket));
    if (request.protocol_version >= ipc::kMinProtocolVersionWithLedger)
      stream_.queue_descriptor(std::move(ledger_file));
    if (vm_clock_file) stream_.queue_descriptor(std::move(vm_clock_file));
    return {};
  } catch (const mirror::LayoutMismatchError& error) {
    return {Status::kInvalidArgument, error.what()};
  } catch (const std::runtime_error& error) {
    const auto* system_error = dynamic_cast<const std::system_error*>(&error);
    if (system_error != nullptr && system_error->code().value() == EMFILE) return make_descriptor_limit_failure();
    return {Status::kUnavailable, std::string("the daemon cannot attach the worker: ") + error.what()};
  }
}

bool Channel::is_idle() const {
  if (has_failed_) return true;
  if (pending_request_count_ > 0 || !file_replies_.empty()) return false;
  if (stream_.get_unsent_size() == 0) return true;
  // Unsent notices need no wait, because a reconnection reports a gap. Only a request needs the ShutdownNotice.
  return stream_.get_total_sent_size() >= reply_end_offset_ && !stream_.has_input() &&
         !has_unread_bytes(stream_.get_socket());
}

bool Channel::is_within_limits() const {
  // A client's waiting reads have slots of their own, or one waiting write would block their CancelRequests.
  const size_t read_count = std::min(waiting_reads_.size(), ipc::kMaxWaitingReadCount);
  const size_t weighted_count =
      pending_request_count_ - read_count - pending_delete_count_ + pending_delete_count_ / ipc::kDeletesPerRequest;
  // Writes cannot take the last slot, so that reads still start while all of them wait for a shard.
  const bool has_slot =
      weighted_count < ipc::kMaxPendingRequestCount ||
      (weighted_count == ipc::kMaxPendingRequestCount && !ipc::starts_with_write(stream_.get_input()));
  return has_slot && stream_.get_unsent_size() < kMaxUnsentBytes && file_replies_.empty();
}

bool Channel::reserve_next_request() {
  const size_t count = ipc::starts_with_write(stream_.get_input()) ? pending_write_count_ : waiting_reads_.size();
  return count < kMaxUnreservedRequestCount ||
         memory_.reserve_bytes(get_expected_bytes() + get_request_bytes(2 * kMaxKeySize) + mean_inline_value_bytes_);
}

// The input can continue with a CancelRequest, or with requests that have memory. So after kResponseTimeout without
// progress, the channel refuses a window of requests. It then waits again, which paces their repetitions.
bool Channel::check_memory() {
  has_request_memory_ = !stream_.has_input() || reserve_next_request();
  if (has_request_memory_ || remaining_refusal_count_ > 0) {
    memory_wait_start_ = kDistantFuture;
    return true;
  }
  const Time now = read_clock();
  memory_wait_start_ = std::min(memory_wait_start_, now);
  if (now >= memory_wait_start_ + kResponseTimeout) {
    remaining_refusal_count_ = ipc::kMaxWaitingReadCount;
    return true;
  }
  if (std::exchange(is_waiting_for_memory_, true)) return false;
  memory_timer_.expires_after(memory_wait_start_ + kResponseTimeout - now);
  memory_timer_.async_wait(bind_to_channel(*this, [](Channel& channel, std::error_code /*error*/) {
    channel.is_waiting_for_memory_ = false;
    channel.schedule_flush();
  }));
  return false;
}

bool Channel::reserve_inline_value(size_t size) {
  mean_inline_value_bytes_ += size / 16;
  return stream_.get_unsent_size() < kMaxUnreservedOutputBytes || memory_.reserve_bytes(get_used_bytes() + size);
}

void Channel::add_pending_writes(int count, size_t key_size) {
  pending_write_count_ += count;
  request_bytes_ += count * get_request_bytes(key_size);
}

std::stop_token Channel::add_waiting_read(uint64_t id, size_t key_size) {
  WaitingRead& read = waiting_reads_[id];
  read.request_bytes = get_request_bytes(key_size);
  request_bytes_ += read.request_bytes;
  return read.stop_source.get_token();
}

bool Channel::remove_waiting_read(uint64_t id) {
  const auto found = waiting_reads_.find(id);
  if (found == waiting_reads_.end()) return false;
  request_bytes_ -= found->second.request_bytes;
  page_bytes_ -= found->second.page_bytes;
  mean_inline_value_bytes_ -= mean_inline_value_bytes_ / 16;
  waiting_reads_.erase(found);
  return true;
}

void Channel::add_waiting_listing(uint64_t id, size_t key_size, uint64_t page_bytes, StartListing start_listing) {
  add_waiting_read(id, key_size);
  queued_listings_[id] = {page_bytes, std::move(start_listing)};
  start_queued_listings();
}

// A channel without a page may start one listing, whose page is as long as its memory permits. So it waits only for
// its own worker and its own listings.
bool Channel::reserve_next_page() {
  if (queued_listings_.empty() || has_failed_ || stream_.get_unsent_size() >= kMaxUnsentBytes) return false;
  const uint64_t page_bytes = queued_listings_.begin()->second.page_bytes;
  if (page_bytes_ + page_bytes <= kMaxPageBytes && memory_.reserve_bytes(get_used_bytes() + page_bytes)) return true;
  return page_bytes_ == 0 && stream_.get_unsent_size() < kMaxUnreservedOutputBytes;
}

void Channel::start_queued_listings() {
  while (reserve_next_page()) {
    const auto listing = queued_listings_.extract(queued_listings_.begin());
    WaitingRead& read = waiting_reads_.at(listing.key());
    const uint64_t free_bytes = memory_.get_reserved_bytes() - std::min(memory_.get_reserved_bytes(), get_used_bytes());
    read.page_bytes = std::min(listing.mapped().page_bytes, free_bytes + kMaxUnreservedOutputBytes);
    page_bytes_ += read.page_bytes;
    listing.mapped().start_listing(read.stop_source.get_token(), read.page_bytes);
  }
}

bool Channel::has_unread_output() const {
  int unread_size = 0;
  return !file_replies_.empty() || stream_.get_unsent_size() != 0 ||
         (ioctl(stream_.get_socket(), TIOCOUTQ, &unread_size) == 0 && unread_size != 0);
}

bool Channel::can_start_file() {
  constexpr uint64_t kMaxUnreadFileBytes = 1 << 20;
  const bool has_unstarted_file = revocable_files_.has_unstarted_file();
  if (has_unstarted_file || unread_file_bytes_ >= kMaxUnreadFileBytes) {
    if (has_unstarted_file || has_unread_output()) {
      file_wait_start_ = std::min(file_wait_start_, read_clock());
      return false;
    }
    unread_file_bytes_ = 0;
    sealed_file_reservations_.clear();
    revocable_files_.remove_empty_files();
  }
  file_wait_start_ = kDistantFuture;
  return true;
}

void Channel::track_file(uint64_t size, mirror::MemoryReservation reservation, FileDescriptor revocable_file) {
  constexpr std::chrono::milliseconds kMinReleaseDelay{2};
  if (revocable_file) {
    revocable_files_.add_file(std::move(revocable_file), size, std::move(reservation));
  } else {
    sealed_file_reservations_.push_back(std::move(reservation));
  }
  release_read_files(kMinReleaseDelay);
}

void Channel::release_read_files(Duration delay) {
  file_timer_.expires_after(delay);
  file_timer_.async_wait(bind_to_channel(*this, [delay](Channel& channel, std::error_code error) {
    if (error) return;
    if (!channel.has_unread_output()) channel.sealed_file_reservations_.clear();
    if (channel.revocable_files_.remove_empty_files() != 0 || !channel.sealed_file_reservations_.empty())
      channel.release_read_files(std::min(delay + delay / 4, kResponseTimeout));
  }));
}

void Channel::cancel_read(uint64_t id) {
  --pending_request_count_;
  const auto found = waiting_reads_.find(id);
  if (found == waiting_reads_.end()) return;
  std::stop_source stop_source = found->second.stop_source;
  remove_waiting_read(id);
  queued_listings_.erase(id);
  stop_source.request_stop();
  send_reply({id, Status::kTimeout});
}

void Channel::stop_waiting_reads() {
  for (auto& [id, read] : waiting_reads_) read.stop_source.request_stop();
}

void Channel::describe_local_failure(ipc::Reply& reply) const {
  const auto& describe_failure = get_context().options.describe_local_failure;
  if (reply.status == Status::kOk || !describe_failure) return;
  if (std::string message = describe_failure(reply.status); !message.empty()) reply.payload = std::move(message);
}

void Channel::send_reply(ipc::Reply reply, FileDescriptor file) {
  if (!file || std::get<ipc::FilePayload>(reply.payload).part_offset.value == 0) --pending_request_count_;
  if (has_failed_) return;
  reply.history_id.value = context_.service.get_history_id();
  if (file) {
    file_replies_.emplace_back(std::move(reply), std::move(file));
  } else {
    stream_.queue_frame(reply);
    update_reply_end_offset();
  }
  schedule_flush();
}

// The scheduled flush sends any remainder, and detects a failure again.
void Channel::send_output_if_idle() {
  if (!has_failed_ && pending_request_count_ == 0 && !stream_.has_input()) stream_.send_output();
}

void Channel::send_change_notice(uint64_t key_hash) {
  if (has_failed_ || stream_.get_unsent_size() >= kMaxUnsentBytes) return;
  stream_.queue_frame(ipc::Reply{.payload = ipc::ChangeNotice{key_hash}});
  schedule_flush();
}

void Channel::announce_shutdown() {
  if (worker_) {
    // A worker that is behind can read its socket after the daemon has exited. The kernel caps the size.
    constexpr int kSendBufferBytes = 2 * kMaxUnsentBytes;
    setsockopt(stream_.get_socket(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(kSendBufferBytes));
    stream_.queue_frame(ipc::Reply{.id = last_request_id_, .payload = ipc::ShutdownNotice{}});
    schedule_flush();
  } else {
    fail_channel();
  }
}

void Channel::flush() {
  is_flush_scheduled_ = false;
  if (!has_failed_ && !send_output()) fail_channel();
  if (is_closed_) return;
  if (!has_failed_ && stream_.get_unsent_size() > 0 && !stream_.has_detached_output()) {
    wait_for_socket(asio::posix::descriptor_base::wait_write, is_waiting_for_output_, &Channel::schedule_flush);
  }
  if (!is_throttled_) {
    wait_for_socket(asio::posix::descriptor_base::wait_read, is_waiting_for_input_, &Channel::receive_input);
  } else if (!has_failed_) {
    wait_for_socket(asio::posix::descriptor_base::wait_error, is_waiting_for_hangup_, &Channel::handle_hangup);
  }
  write_queue_.reserve_next_writes();
  memory_.release_excess(has_failed_ ? 0 : get_expected_bytes());
  if (pending_request_count_ == 0) stream_.release_buffers(kIdleBufferBytes / context_.channels.size());
  if (reserve_next_page()) post_handler(&Channel::start_queued_listings);
  if (is_throttled_ && (has_failed_ || (is_within_limits() && check_memory()))) {
    is_throttled_ = false;
    post_handler(&Channel::process_frames);
  }
}

// Requests start only in handlers, because Node::advance must follow them.
void Channel::post_handler(void (Channel::*handle)()) {
  asio::post(context_.io_context, bind_to_channel(*this, [handle](Channel& channel) { (channel.*handle)(); }));
}

bool Channel::send_output() {
  while (stream_.send_output()) {
    if (stream_.get_unsent_size() > 0) return true;
    if (file_replies_.empty()) {
      // Events would take the buffer space of the last replies, and the reconnection reports a gap anyway.
      if (context_.is_shutting_down) return true;
      // The notices of many subscriptions share one system call.
      constexpr size_t kMaxNoticeBatchSize = 64 << 10;
      while (std::optional<ipc::EventNotice> notice = subscriptions_.take_notice()) {
        stream_.queue_frame(ipc::Reply{.payload = std::move(*notice)});
        if (stream_.get_unsent_size() >= kMaxNoticeBatchSize) break;
      }
      if (stream_.get_unsent_size() == 0) return true;
      continue;
    }
    stream_.queue_descriptor(std::move(file_replies_.back().second));
    stream_.queue_frame(file_replies_.back().first);
    update_reply_end_offset();
    file_replies_.pop_back();
  }
  return false;
}

void Channel::wait_for_socket(asio::posix::descriptor_base::wait_type type, bool& is_waiting,
                              void (Channel::*handle)()) {
  if (std::exchange(is_waiting, true)) return;
  readiness_.async_wait(type, [weak_channel = weak_from_this(), &is_waiting, handle](std::error_code /*error*/) {
    if (const auto channel = weak_channel.lock()) {
      is_waiting = false;
      ((*channel).*handle)();
    }
  });
}

void Channel::reattach_output(ipc::FrameStream::DetachedOutput output) {
  stream_.reattach_output(std::move(output));
  schedule_flush();
}

void Channel::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) context_.channels_to_flush.push_back(shared_from_this());
}

void Channel::handle_hangup() {
  if (!is_throttled_) return;  // receive_input starts the remaining requests, and then finds the end of the stream.
  fail_channel();
  schedule_flush();
}

// An attached worker keeps its pins until it hangs up, so its socket is still read, and the input is discarded.
void Channel::fail_channel() {
  has_failed_ = true;
  stop_waiting_reads();
  file_replies_.clear();
  subscriptions_.end_all_subscriptions();
  shutdown(stream_.get_socket(), worker_ ? SHUT_WR : SHUT_RDWR);
}

}  // namespace coblob::worker_server
