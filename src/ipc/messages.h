// Messages between a worker and its daemon. Each is one frame of a FrameStream, encoded by base/codec.h.
//
// A worker connects and sends AttachRequest. It then has two channels, on which it sends Requests with increasing IDs:
// that socket, for asynchronous calls, and the socket in the AttachReply, for blocking calls. The daemon honors the
// worker's pins until both are closed.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/operations.h"
#include "coblob/result.h"

namespace coblob::ipc {

// Increment it with every change to the encoding. The two attach messages never change.
inline constexpr uint32_t kProtocolVersion = 7;
// A daemon also accepts the versions from this one on, which only lack some requests and Since fields.
inline constexpr uint32_t kMinProtocolVersion = 2;
inline constexpr uint32_t kMinProtocolVersionWithLedger = 5;
inline constexpr uint32_t kMinProtocolVersionWithRevocableFiles = 6;
inline constexpr uint32_t kMinProtocolVersionWithFileParts = 7;

// Larger values travel through a memory file.
inline constexpr size_t kMaxInlineValueSize = size_t{32} << 10;
inline constexpr size_t kMaxSealedFileSize = size_t{1} << 20;  // See FilePayload.
inline constexpr size_t kFilePartSize = size_t{8} << 20;       // See FilePayload.
inline constexpr size_t kMaxRequestSize = size_t{64} << 10;
inline constexpr size_t kMaxReplySize = size_t{64} << 20;
// With this many unanswered requests, the daemon stops reading a channel at its next write.
inline constexpr size_t kMaxPendingRequestCount = 256;
// A delete holds no value, so this many count as one request.
inline constexpr size_t kDeletesPerRequest = 4;
// This many waiting reads do not count. They hold no value, and a batch of them takes one round trip.
inline constexpr size_t kMaxWaitingReadCount = 1024;
inline constexpr size_t kMaxCommandSize = size_t{60} << 10;  // A command can name most nodes of a cluster.
inline constexpr uint64_t kStagingFileSize = uint64_t{4} << 30;
inline constexpr Duration kMaxRequestTimeout = std::chrono::hours(1);
inline constexpr Duration kMaxTimeToLive = std::chrono::years(100);

// Descriptors: the worker region and the staging file.
struct AttachRequest {
  uint32_t protocol_version = kProtocolVersion;
};

// Descriptors, with kOk: the mirror file, the socket of the second channel, the PinLedger from
// kMinProtocolVersionWithLedger on and, if there is one, the VMClock device.
struct AttachReply {
  Status status = Status::kOk;
  std::string message;
};

struct ReadRequest {
  ReadOperation operation;
  bool is_prefetch = false;           // The reply carries no value.
  std::optional<uint32_t> pin_index;  // A reserved pin, through which the daemon may hand over the value.
};

// A value in the worker's staging file. The daemon copies it and then reads the word before it. The worker changes
// that word before it reuses the bytes, so the copy is intact if the word still equals token.
struct StagedValue {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t token = 0;
};

struct WriteRequest {
  WriteOperation operation;
  std::optional<StagedValue> staged_value;  // Replaces operation.value.
};

struct ListRequest {
  ListOperation operation;
};

// The first ListRequest of a call that deletes the listed keys. The daemon logs it, and refuses it unless the worker
// may write all keys with the prefix.
struct PrefixDeletionRequest {
  ListOperation operation;
};

struct AdminRequest {
  std::string command;
};

// Asks for a reading of the daemon's clock. Reply::version is the HistoryId.
struct ClockRequest {};

// The worker chooses handle. A request with the handle of an existing subscription of the channel changes nothing.
struct SubscribeRequest {
  struct Operation {
    std::string prefix;
    Duration timeout{};
  };

  Operation operation;
  uint64_t handle = 0;
  bool is_resumed = false;  // The first event is a gap.
};

struct UnsubscribeRequest {
  uint64_t handle = 0;
};

// Has no reply of its own. If the read, listing or subscription with request_id still waits, the daemon answers it with
// kTimeout.
struct CancelRequest {
  uint64_t request_id = 0;
};

using RequestBody = std::variant<ReadRequest, WriteRequest, ListRequest, AdminRequest, ClockRequest,
                                 PrefixDeletionRequest, SubscribeRequest, UnsubscribeRequest, CancelRequest>;

struct Request {
  uint64_t id = 0;
  RequestBody body;
};

struct NoPayload {};
struct PinnedPayload {};  // The value is in the pin of the request.
// The value is in the memory file that accompanies the frame. Above kMaxSealedFileSize, from
// kMinProtocolVersionWithRevocableFiles on, the worker copies it from the end and truncates what it has copied. The
// daemon truncates a file that stops shrinking, and the worker then repeats the read.
//
// From kMinProtocolVersionWithFileParts on, a value above kFilePartSize takes several replies, from its end to its
// start. Each file has one part, at the offset that it has in the value. Any other reply abandons the parts.
struct FilePayload {
  uint64_t size = 0;
  Since<kMinProtocolVersionWithFileParts, uint64_t> part_offset;  // A multiple of kFilePartSize.
};
// Not an answer: the daemon is stopping and never starts a request whose ID is above Reply::id.
struct ShutdownNotice {};
// Not an answer: the entry of a key whose watch bit is set has changed. A worker that reads too slowly loses some.
struct ChangeNotice {
  uint64_t key_hash = 0;
};
// Not an answer: the next events of a subscription.
struct EventNotice {
  uint64_t handle = 0;
  std::vector<ChangeEvent> events;
};

// A string is the error message of a failure or the reply to an AdminRequest. A Duration is a clock reading.
using Payload = std::variant<NoPayload, PinnedPayload, Value, FilePayload, ListOutcome, std::string, Duration,
                             ShutdownNotice, ChangeNotice, EventNotice>;

struct Reply {
  uint64_t id = 0;
  Status status = Status::kOk;
  Version version = 0;  // For a WriteCondition::kDatasetUpdate with kOk, it is WriteOutcome::generation.
  Payload payload;
  Since<7, HistoryId> history_id;  // Of the daemon when it answered. A notice has none.
};

// Writes the keys of the ReadRequests with which the frames of input begin to keys, and returns that part of keys. It
// validates only the sizes.
std::span<std::string_view> peek_read_keys(ByteSpan input, std::span<std::string_view> keys);
// True if the first frame of input, which may be incomplete, is a WriteRequest.
bool starts_with_write(ByteSpan input);

// Each returns kOk, or kInvalidArgument with the cause. Both sides check.
Outcome validate_key(std::string_view key);
Outcome validate_value_size(uint64_t size);
Outcome validate_request(const RequestBody& body);

}  // namespace coblob::ipc
