#include "transport/value_server.h"

#include "base/codec.h"
#include "transport/async_stream.h"

namespace coblob::transport {
namespace {

// The server's timeouts are longer than the puller's, so that the puller decides when a connection ends.
constexpr int kServerTimeoutFactor = 4;
constexpr int kKeepalivesPerStallTimeout = 4;

asio::awaitable<StreamPointer> send_missing_status(StreamPointer stream, Duration timeout) {
  AsyncStream async_stream(co_await asio::this_coro::executor, *stream, timeout);
  co_await async_stream.write_all(as_byte_span(kValueMissing));
  co_return stream;
}

asio::awaitable<StreamPointer> send_value(StreamPointer stream, Duration stall_timeout, AddressLock lock, size_t offset,
                                          std::shared_ptr<PullProgress> progress) {
  AsyncStream async_stream(co_await asio::this_coro::executor, *stream, stall_timeout * kServerTimeoutFactor);
  const ByteSpan bytes = lock.get_value()->get_bytes();
  const Duration keepalive_interval = stall_timeout / kKeepalivesPerStallTimeout;
  co_await async_stream.write_all(as_byte_span(kValueFollows));
  while (offset < bytes.size()) {
    size_t end_offset = bytes.size();
    if (progress) end_offset = co_await progress->wait_for_bytes_after(offset, keepalive_interval);
    const std::string header = encode_object(static_cast<ChunkSize>(end_offset - offset));
    co_await async_stream.write_all(as_byte_span(header));
    co_await async_stream.write_all(bytes.subspan(offset, end_offset - offset));
    offset = end_offset;
  }
  co_return stream;
}

}  // namespace

struct ValueServer::WaitingRequest {
  WaitingRequest(const TransportContext& context, ReceivedRequest received)
      : received(std::move(received)), timer(context.io_context, context.options.share_wait_timeout) {}

  ReceivedRequest received;
  asio::steady_timer timer;
  Lifetime lifetime;
};

ValueServer::ValueServer(TransportContext& context, SharedValueTable& table, TaskPool& bulk_pool)
    : context_(context), table_(table), bulk_pool_(bulk_pool), control_pool_(context.io_context, "", 0) {}

ValueServer::~ValueServer() = default;

asio::awaitable<ValueServer::ReceivedRequest> ValueServer::read_request(StreamPointer stream, Duration timeout) {
  AsyncStream async_stream(co_await asio::this_coro::executor, *stream, timeout);
  const std::string bytes = co_await async_stream.read_exactly(kEncodedPullRequestSize);
  ReceivedRequest received{std::move(stream), decode_object<PullRequest>(as_byte_span(bytes)).value()};
  co_return received;
}

void ValueServer::serve_stream(StreamPointer stream) {
  const Duration timeout = context_.options.bulk_idle_timeout * kServerTimeoutFactor;
  control_pool_.run_task(read_request(std::move(stream), timeout), [this](TaskResult<ReceivedRequest> result) {
    if (result.error) return;
    SharedValue shared = table_.find_value(result.value.request.id);
    if (!shared.value) return wait_for_value(std::move(result.value));
    start_response(std::move(result.value), std::move(shared));
  });
}

void ValueServer::share_value(ValueId id, const SharedValue& shared) {
  table_.store_value(id, shared);
  while (auto entry = waiting_requests_.extract(id)) start_response(std::move(entry.mapped()->received), shared);
}

void ValueServer::wait_for_value(ReceivedRequest received) {
  const ValueId id = received.request.id;
  const auto entry = waiting_requests_.emplace(id, std::make_unique<WaitingRequest>(context_, std::move(received)));
  entry->second->timer.async_wait(entry->second->lifetime.guard([this, entry](asio::error_code) {
    start_response(std::move(entry->second->received), {});
    waiting_requests_.erase(entry);
  }));
}

void ValueServer::start_response(ReceivedRequest received, SharedValue shared) {
  const Duration timeout = context_.options.stall_timeout;
  const bool has_value = shared.value && shared.value->size() == received.request.size;
  const auto finish_response = [this, size = has_value ? received.request.size : 0](TaskResult<StreamPointer> result) {
    if (result.error) return;
    context_.statistics.served_value_bytes += size;
    serve_stream(std::move(result.value));
  };
  if (has_value) {
    bulk_pool_.run_task(send_value(std::move(received.stream), timeout, AddressLock(std::move(shared.value)),
                                   received.request.offset, std::move(shared.progress)),
                        finish_response);
  } else {
    control_pool_.run_task(send_missing_status(std::move(received.stream), timeout), finish_response);
  }
}

}  // namespace coblob::transport
