#include "client/handshake.h"

#include <fcntl.h>

#include "client/private_memory.h"
#include "client/scope_exit.h"
#include "ipc/messages.h"
#include "ipc/unix_socket.h"
#include "platform/standard_streams.h"

namespace coblob::client {
namespace {

// The error of the offset shortens each lease for this worker.
constexpr Duration kClockOffsetTolerance = std::chrono::milliseconds(2);

FileDescriptor duplicate_descriptor(int descriptor) {
  return create_descriptor([=] { return fcntl(descriptor, F_DUPFD_CLOEXEC, 0); }, "cannot duplicate a descriptor");
}

void wait_for_reply(int socket, Deadline& deadline, std::unique_lock<std::mutex>* lock) {
  if (lock != nullptr) lock->unlock();
  const ScopeExit relock([lock] {
    if (lock != nullptr) lock->lock();
  });
  wait_for_socket({.fd = socket, .events = POLLIN}, deadline);
  deadline.check_interruption();
}

// Sends the queued request and returns the next frame.
template <typename Reply>
Result<Reply> exchange_frames(ipc::FrameStream& stream, Deadline& deadline, std::unique_lock<std::mutex>* lock) {
  // A refusal may be waiting even if the send fails.
  const int send_error = stream.send_output() ? 0 : errno;
  if (send_error == ETOOMANYREFS) throw std::system_error(EMFILE, std::generic_category(), "cannot send descriptors");
  PrivateAllocator allocator;
  do {
    wait_for_reply(stream.get_socket(), deadline, lock);
    if (!stream.receive_input()) return Outcome(Status::kUnavailable, "the daemon closed the new connection");
    const std::optional<ByteSpan> frame = stream.take_frame();
    if (auto reply = frame ? decode_object<Reply>(*frame, allocator, stream.get_encoding_version()) : std::nullopt)
      return std::move(*reply);
    if (frame || stream.is_input_malformed()) {
      return Outcome(Status::kUnavailable, "the process that listens on the socket is not a coblob daemon");
    }
  } while (!deadline.has_expired());
  return Outcome(Status::kUnavailable,
                 std::string(deadline.describe_expiry()) + " before the daemon accepted the connection");
}

}  // namespace

Outcome Attachment::attach_worker(const std::string& socket_path, int staging_file, Deadline& deadline) {
  const auto request_attachment = [&](EncodingVersion version) {
    ipc::FrameStream& stream =
        async_stream.emplace(ipc::connect_unix_socket(socket_path), ipc::kMaxReplySize, get_socket_buffer_resource());
    stream.set_encoding_version(version);
    stream.queue_descriptor(duplicate_descriptor(region_file.get()));
    stream.queue_descriptor(duplicate_descriptor(staging_file));
    stream.queue_frame(ipc::AttachRequest{.protocol_version = version});
    const Result<ipc::AttachReply> reply = exchange_frames<ipc::AttachReply>(stream, deadline, lock);
    if (!reply) return reply.get_outcome();
    return reply->status == Status::kOk ? Outcome() : Outcome(reply->status, reply->message);
  };
  Outcome outcome = request_attachment(ipc::kProtocolVersion);
  // The daemon may be of the previous release, before its upgrade or after a rollback.
  // Its refusal has no status of its own.
  if (std::string_view(outcome.get_message()).find("uses worker protocol version") != std::string_view::npos)
    outcome = request_attachment(ipc::kProtocolVersion - 1);
  if (!outcome) return outcome;

  ipc::FrameStream& stream = async_stream.value();
  mirror_file = stream.take_descriptor();
  FileDescriptor blocking_socket = stream.take_descriptor();
  ledger_file = stream.take_descriptor();
  vm_clock_file = stream.take_descriptor();
  if (!blocking_socket || !ledger_file)
    throw std::system_error(EMFILE, std::generic_category(), "cannot receive descriptors");
  blocking_stream.emplace(std::move(blocking_socket), ipc::kMaxReplySize, get_socket_buffer_resource())
      .set_encoding_version(stream.get_encoding_version());
  return {};
}

void Attachment::close_descriptors() {
  if (async_stream) async_stream->take_socket();
  if (blocking_stream) blocking_stream->take_socket();
  for (FileDescriptor* file : {&region_file, &mirror_file, &ledger_file, &vm_clock_file}) file->reset();
  reader.reset();
}

Result<Duration> Attachment::measure_clock_offset(Deadline& deadline) {
  ipc::FrameStream& stream = blocking_stream.value();
  Duration upper_bound = Duration::max();
  for (uint64_t id = 1; id <= kMaxHandshakeRequestId; ++id) {
    stream.queue_frame(ipc::Request{id, ipc::ClockRequest{}});
    const Time send_time = read_clock();
    const Result<ipc::Reply> reply = exchange_frames<ipc::Reply>(stream, deadline, lock);
    if (!reply) return reply.get_outcome();
    const auto* reading = std::get_if<Duration>(&reply->payload);
    if (reading == nullptr) return Outcome(Status::kUnavailable, "the daemon is stopping");
    history_id = reply->history_id.value;
    upper_bound = std::min(upper_bound, Time(*reading) - send_time);
    const Duration lower_bound = Time(*reading) - read_clock();
    if (upper_bound - lower_bound <= kClockOffsetTolerance) break;
  }
  return upper_bound;
}

}  // namespace coblob::client
