// The worker socket of a real WorkerServer and mirror: raw bytes before and after the attach, and well-formed requests
// with arbitrary fields.
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "cluster/temporary_directory.h"
#include "fuzz_input.h"
#include "ipc/frame_stream.h"
#include "ipc/messages.h"
#include "ipc/unix_socket.h"
#include "mirror/reader.h"
#include "mirror/writer.h"
#include "platform/clock.h"
#include "platform/shared_memory.h"
#include "worker_server/worker_server.h"

namespace coblob::fuzz {
namespace {

// Checks that the server passes on only valid operations, and answers at once.
class CheckingService final : public OperationService {
 public:
  explicit CheckingService(Value value) : value_(std::move(value)) {}

  void start_read(ReadOperation operation, Time, ReadCallback callback, std::stop_token /*stop_token*/) override {
    check_key_and_timeout(operation.key, operation.timeout);
    callback({Status::kOk, 1, value_});
  }
  void start_write(WriteOperation operation, Time, WriteCallback callback) override {
    check_key_and_timeout(operation.key, operation.timeout);
    require(operation.time_to_live >= Duration::zero() && operation.time_to_live <= ipc::kMaxTimeToLive,
            "time_to_live is in range");
    callback({Status::kOk, 1});
  }
  HistoryId get_history_id() const override { return 1; }
  SubscriptionId start_subscription(SubscribeOperation operation, Time, SubscribeCallback callback,
                                    EventCallback event_callback) override {
    check_key_and_timeout(operation.prefix, operation.timeout);
    const bool is_accepted = operation.prefix.size() % 2 == 0;
    callback(is_accepted ? Status::kOk : Status::kResourceExhausted);
    if (is_accepted) event_callback({operation.prefix, 1});
    return is_accepted ? 1 : 0;
  }

  void end_subscription(SubscriptionId) override {}

  void start_list(ListOperation operation, Time, ListCallback callback, std::stop_token /*stop_token*/) override {
    require(operation.limit > 0 && operation.limit <= kMaxListLimit, "limit is in range");
    callback({});
  }

 private:
  static void check_key_and_timeout(const std::string& key, Duration timeout) {
    require(!key.empty() && key.size() <= kMaxKeySize, "the key size is in range");
    require(timeout >= Duration::zero() && timeout <= ipc::kMaxRequestTimeout, "timeout is in range");
  }

  Value value_;
};

class ServerHarness {
 public:
  ServerHarness() { spdlog::set_level(spdlog::level::off); }

  // Sends requests, and then raw_bytes, on a new connection.
  void run_connection(bool should_attach, std::vector<ipc::RequestBody> requests, ByteSpan raw_bytes) {
    ipc::FrameStream stream(ipc::connect_unix_socket(socket_path_), ipc::kMaxReplySize);
    if (should_attach) {
      stream.queue_descriptor(mirror::create_worker_region());
      stream.queue_descriptor(create_memory_file("staging", ipc::kStagingFileSize));
      stream.queue_frame(ipc::AttachRequest());
      require(receive_reply<ipc::AttachReply>(stream).status == Status::kOk,
              "earlier input does not prevent an attach");
    }
    for (uint64_t id = 1; id <= requests.size(); ++id) {
      const bool has_reply = !std::holds_alternative<ipc::CancelRequest>(requests[id - 1]);
      stream.queue_frame(ipc::Request{id, std::move(requests[id - 1])});
      if (!has_reply) {
        require(stream.send_output(), "a cancellation can be sent");
        continue;
      }
      auto reply = receive_reply<ipc::Reply>(stream);
      while (std::holds_alternative<ipc::EventNotice>(reply.payload)) reply = receive_reply<ipc::Reply>(stream);
      require(reply.id == id, "a reply has the ID of its request");
    }
    send(stream.get_socket(), raw_bytes.data(), raw_bytes.size(), MSG_NOSIGNAL);
    shutdown(stream.get_socket(), SHUT_WR);
    while (stream.receive_input()) {
      stream.discard_input();
      run_server();
    }
    stream = {};
    while (server_.get_counters().worker_count > 0) run_server();
  }

 private:
  void run_server() {
    io_context_.poll();
    mirror_.run_maintenance(read_clock());
    server_.flush();
  }

  template <typename Reply>
  Reply receive_reply(ipc::FrameStream& stream) {
    std::optional<ByteSpan> frame;
    while (!(frame = stream.take_frame())) {
      require(stream.send_output() && stream.receive_input(), "a well-formed request does not close the connection");
      run_server();
    }
    return decode_object<Reply>(*frame, stream.get_encoding_version()).value();
  }

  cluster::TemporaryDirectory directory_;
  std::string socket_path_ = directory_.get_path() / "socket";
  asio::io_context io_context_;
  mirror::MirrorWriter mirror_{
      {.memory_bytes = 32 << 20, .cache_bytes = 8 << 20, .pin_bytes = 4 << 20, .use_huge_pages = false}};
  CheckingService service_{mirror_.allocate_value(64)};
  worker_server::WorkerServer server_{io_context_, {.socket_path = socket_path_}, service_, mirror_};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxRequestCount = 4;
  if (size > ipc::kMaxRequestSize / 2) return 0;
  static ServerHarness harness;
  harness.run_connection(/*should_attach=*/false, {}, {data, size});
  harness.run_connection(/*should_attach=*/true,
                         decode_padded_objects<ipc::RequestBody>({data, size}, kMaxRequestCount), {data, size});
  return 0;
}

}  // namespace coblob::fuzz
