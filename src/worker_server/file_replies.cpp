#include "worker_server/file_replies.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "ipc/memory_file.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"

namespace coblob::worker_server {
namespace {

struct FileReply {
  ipc::Reply reply;
  ReadOutcome outcome;
  // The next part.
  uint64_t begin = 0;
  uint64_t end = 0;
  Time memory_deadline = kDistantFuture;  // Set once that part has had no memory.
};
using FileReplyPointer = std::shared_ptr<FileReply>;

bool accepts_parts(const Channel& channel) {
  return channel.get_worker().protocol_version >= ipc::kMinProtocolVersionWithFileParts;
}

Result<FileDescriptor> create_value_file(size_t size, bool is_revocable) {
  try {
    FileDescriptor file = (is_revocable ? create_shrinkable_memory_file : create_memory_file)("coblob-value", size);
    if (is_reserved_descriptor(file.get())) return make_descriptor_limit_failure();
    return file;
  } catch (const std::system_error& error) {
    return Outcome(Status::kResourceExhausted, std::string("the daemon cannot copy the value: ") + error.what());
  }
}

void queue_part(Channel& channel, const FileReplyPointer& file_reply);

void start_part(Channel& channel, const FileReplyPointer& file_reply, uint64_t end) {
  file_reply->begin = accepts_parts(channel) ? round_down(end - 1, ipc::kFilePartSize) : 0;
  file_reply->end = end;
  file_reply->memory_deadline = kDistantFuture;
  queue_part(channel, file_reply);
}

std::optional<CopyPool::Copy> create_copy_to_worker(Channel& channel, const FileReplyPointer& file_reply) {
  const Value& value = file_reply->outcome.value;
  const uint64_t begin = file_reply->begin;
  const uint64_t size = file_reply->end - begin;
  const bool is_revocable = value->size() > ipc::kMaxSealedFileSize &&
                            channel.get_worker().protocol_version >= ipc::kMinProtocolVersionWithRevocableFiles;
  Result<FileDescriptor> created_file = create_value_file(file_reply->end, is_revocable);
  if (!created_file) {
    channel.send_reply(make_failure_reply(file_reply->reply.id, created_file));
    return std::nullopt;
  }
  mirror::MirrorWriter& mirror = channel.get_context().mirror;
  channel.record_started_file(is_revocable ? std::max<uint64_t>(size, ipc::kMaxSealedFileSize) : size);
  if (begin != 0) channel.get_partial_reply() = file_reply;
  auto file = std::make_shared<FileDescriptor>(std::move(*created_file));
  auto lock = std::make_shared<AddressLock>(mirror.lock_for_copy(value));
  auto copy_range = [file, lock, begin](size_t offset, size_t range_size) {
    return ipc::write_file_range(file->get(), begin + offset,
                                 lock->get_value()->get_bytes().subspan(begin + offset, range_size));
  };
  auto complete = [file_reply, file, is_revocable, reservation = mirror.reserve_copy(size)](Channel& channel,
                                                                                            std::error_code error) {
    ipc::Reply reply = file_reply->reply;
    if (error) {
      const Outcome failure(Status::kOutOfMemory, "the daemon cannot copy the value: " + error.message());
      return channel.send_reply(make_failure_reply(reply.id, failure));
    }
    FileDescriptor duplicate(is_revocable ? fcntl(file->get(), F_DUPFD_CLOEXEC, 0) : -1);
    if (is_revocable && !duplicate)
      return channel.send_reply(make_failure_reply(reply.id, make_descriptor_limit_failure()));
    channel.track_file(file_reply->end, reservation, std::move(duplicate));
    reply.payload = ipc::FilePayload{file_reply->outcome.value->size(), {file_reply->begin}};
    channel.send_reply(std::move(reply), std::move(*file));
    file_reply->outcome.reservation.reset();
    if (file_reply->begin != 0) start_part(channel, file_reply, file_reply->begin);
  };
  return CopyPool::Copy{size, copy_range, bind_to_channel(channel, complete)};
}

// The client repeats a request after kTimeout.
std::optional<CopyPool::Copy> attempt_part(Channel& channel, const FileReplyPointer& file_reply) {
  constexpr std::chrono::milliseconds kPollInterval{2};
  if (channel.has_failed()) return std::nullopt;
  const uint64_t id = file_reply->reply.id;
  const uint64_t size = file_reply->end - file_reply->begin;
  const std::shared_ptr<const void> partial_reply = channel.get_partial_reply().lock();
  const bool has_turn = !partial_reply || partial_reply == file_reply || size == file_reply->outcome.value->size();
  if (has_turn && channel.can_start_file()) {
    const bool has_room = channel.get_context().mirror.make_room_for_copy(size) == Status::kOk;
    if (!has_room) file_reply->memory_deadline = std::min(file_reply->memory_deadline, read_clock() + kResponseTimeout);
    const bool is_late = read_clock() > file_reply->memory_deadline;
    // A library without parts could otherwise never read a value that does not fit twice.
    if (has_room || (is_late && size > ipc::kFilePartSize)) return create_copy_to_worker(channel, file_reply);
    if (is_late) {
      const Outcome failure(Status::kTimeout,
                            "this node's memory.total had no room for a private copy until the timeout");
      channel.send_reply(make_failure_reply(id, failure));
      return std::nullopt;
    }
  } else if (read_clock() > channel.get_file_wait_start() + kResponseTimeout &&
             !(partial_reply == file_reply && channel.has_revocable_files())) {
    // A paused worker must not keep the value or its part of the budget for reads. A slow one keeps its parts.
    channel.send_reply({id, Status::kTimeout});
    return std::nullopt;
  }
  const auto timer = std::make_shared<asio::steady_timer>(channel.get_context().io_context, kPollInterval);
  timer->async_wait(bind_to_channel(
      channel, [timer, file_reply](Channel& channel, std::error_code /*error*/) { queue_part(channel, file_reply); }));
  return std::nullopt;
}

void queue_part(Channel& channel, const FileReplyPointer& file_reply) {
  channel.get_context().copy_pool.queue_copy(
      file_reply->end - file_reply->begin,
      bind_to_channel(channel, [file_reply](Channel& channel) { return attempt_part(channel, file_reply); }));
}

}  // namespace

void send_file_reply(Channel& channel, ipc::Reply reply, const ReadOutcome& outcome) {
  start_part(channel, std::make_shared<FileReply>(FileReply{std::move(reply), outcome}), outcome.value->size());
}

}  // namespace coblob::worker_server
