// The calls of Client that change blobs.
#include "client/connection.h"
#include "client/private_memory.h"
#include "client/single_requests.h"

namespace coblob {
namespace {

using client::DaemonConnection;
using client::RequestPointer;

Outcome make_staging_failure(size_t size, std::error_code error) {
  std::string message = "cannot allocate " + std::to_string(size) + " bytes of staging memory: " + error.message();
  if (error == std::errc::invalid_argument) message += "; MADV_POPULATE_WRITE needs Linux 5.14 or later";
  return {Status::kOutOfMemory, std::move(message)};
}

Outcome run_write(DaemonConnection& connection, const Result<RequestPointer>& request, Timeout timeout) {
  if (!request) return request.get_outcome();
  connection.run_request(*request, timeout);
  return (*request)->outcome;
}

Outcome start_write(DaemonConnection& connection, const Result<RequestPointer>& request, Client::WriteCallback callback,
                    Timeout timeout) {
  if (!request) return request.get_outcome();
  (*request)->is_bulk_write = true;
  (*request)->callback = std::move(callback);
  return connection.start_requests({&*request, 1}, timeout);
}

// Calls create_value only if the key and the options are valid.
template <typename CreateValue>
Result<RequestPointer> create_write_request(std::string_view key, const WriteOptions& options,
                                            CreateValue create_value) {
  // A value makes the delete a put.
  Result<RequestPointer> request = client::create_delete_request(key, options);
  if (!request) return request;
  Result<client::WriteValue> value = create_value();
  if (!value) return value.get_outcome();
  std::get<ipc::WriteRequest>((*request)->body).operation.value = std::move(value->inline_value);
  if (value->extent) (*request)->set_staged_value(std::move(value->extent));
  return request;
}

}  // namespace

Result<RequestPointer> client::create_delete_request(std::string_view key, const WriteOptions& options) {
  if (Outcome outcome = ipc::validate_key(key); !outcome) return outcome;
  if (options.if_version && options.if_absent) {
    return Outcome(Status::kInvalidArgument, "if_version and if_absent exclude each other");
  }
  WriteOperation operation{
      .key = std::string(key),
      .expected_version = options.if_version.value_or(0),
      .time_to_live = std::min(options.ttl, ipc::kMaxTimeToLive),
      .is_durable = {options.durable},
      .attributes = {{options.keep_ttl ? KeptPart::kTimeToLive : KeptPart::kNone, options.evictable}}};
  if (options.if_version) operation.condition = WriteCondition::kIfVersion;
  if (options.if_absent) operation.condition = WriteCondition::kIfAbsent;
  return std::make_shared<PendingRequest>(ipc::WriteRequest{std::move(operation)});
}

Result<RequestPointer> client::create_ttl_request(std::string_view key, Duration ttl, const WriteOptions& options) {
  if (options.ttl != Duration::zero() || options.keep_ttl)
    return Outcome(Status::kInvalidArgument, "the options ttl and keep_ttl are not valid for set_ttl");
  Result<RequestPointer> request = create_delete_request(key, options);
  if (!request) return request;
  WriteOperation& operation = std::get<ipc::WriteRequest>((*request)->body).operation;
  operation.time_to_live = std::min(ttl, ipc::kMaxTimeToLive);
  operation.attributes.value.kept_part = KeptPart::kValue;
  return request;
}

Result<client::WriteValue> client::copy_write_value(DaemonConnection& connection, ByteSpan bytes, bool has_mutex) {
  if (bytes.size() <= ipc::kMaxInlineValueSize) return WriteValue{copy_to_private_value(bytes)};
  Result<std::shared_ptr<StagingExtent>> extent = connection.allocate_extent(bytes.size(), has_mutex);
  if (!extent) return extent.get_outcome();
  if (const std::error_code error = (*extent)->write_value(bytes)) return make_staging_failure(bytes.size(), error);
  return WriteValue{nullptr, std::move(*extent)};
}

Result<client::WriteValue> client::share_write_value(DaemonConnection& connection, const Buffer& buffer) {
  const std::shared_ptr<StagingExtent>& extent = ClientAccess::get_extent(buffer);
  if (!extent) return Outcome(Status::kInvalidArgument, "the buffer was moved or does not come from create_buffer");
  if (buffer.size() <= ipc::kMaxInlineValueSize || !connection.owns_extent(*extent))
    return copy_write_value(connection, {buffer.data(), buffer.size()});
  return WriteValue{nullptr, extent};
}

Result<RequestPointer> client::create_put_request(std::string_view key, WriteValue value, const WriteOptions& options) {
  return create_write_request(key, options, [&] { return Result<WriteValue>(std::move(value)); });
}

Result<RequestPointer> client::create_put_request(const Client& client, std::string_view key, ByteSpan value,
                                                  const WriteOptions& options) {
  return create_write_request(key, options,
                              [&] { return copy_write_value(ClientAccess::get_connection(client), value); });
}

Result<RequestPointer> client::create_publish_request(const Client& client, std::string_view key, const Buffer& buffer,
                                                      const WriteOptions& options) {
  return create_write_request(key, options,
                              [&] { return share_write_value(ClientAccess::get_connection(client), buffer); });
}

Outcome Client::put(std::string_view key, std::span<const std::byte> value, const WriteOptions& options) const {
  return run_write(*connection_, client::create_put_request(*this, key, value, options), options.timeout);
}

Outcome Client::remove(std::string_view key, const WriteOptions& options) const {
  return run_write(*connection_, client::create_delete_request(key, options), options.timeout);
}

Outcome Client::set_ttl(std::string_view key, std::chrono::nanoseconds ttl, const WriteOptions& options) const {
  return run_write(*connection_, client::create_ttl_request(key, ttl, options), options.timeout);
}

Outcome Client::put_async(std::string_view key, std::span<const std::byte> value, WriteCallback callback,
                          const WriteOptions& options) const {
  return start_write(*connection_, client::create_put_request(*this, key, value, options), std::move(callback),
                     options.timeout);
}

Outcome Client::put_expiring_async(std::string_view key, std::span<const std::byte> value,
                                   std::chrono::system_clock::time_point expiry_time, WriteCallback callback,
                                   const WriteOptions& options) const {
  const auto now = std::chrono::system_clock::now();
  expiry_time = std::max(expiry_time, now + Duration(1));
  WriteOptions expiring_options = options;
  expiring_options.ttl = expiry_time - now;
  const Result<RequestPointer> request = client::create_put_request(*this, key, value, expiring_options);
  if (request)
    std::get<ipc::WriteRequest>((*request)->body).operation.expiry_time.value = expiry_time.time_since_epoch();
  return start_write(*connection_, request, std::move(callback), options.timeout);
}

Outcome Client::remove_async(std::string_view key, WriteCallback callback, const WriteOptions& options) const {
  return start_write(*connection_, client::create_delete_request(key, options), std::move(callback), options.timeout);
}

Outcome Client::flush(Timeout timeout) const { return connection_->flush_requests(timeout); }

RequestPointer client::create_history_request() { return std::make_shared<PendingRequest>(ipc::ClockRequest()); }

RequestPointer client::create_sync_request(std::string_view key, HistoryId history_id) {
  return std::make_shared<PendingRequest>(ipc::ListRequest{{.prefix = std::string(key),
                                                            .limit = 1,
                                                            .is_exact = !key.empty(),
                                                            .is_sync = {true},
                                                            .history_id = {history_id}}});
}

RequestPointer client::create_client_sync_request(const Client& client) {
  return create_sync_request({}, ClientAccess::get_connection(client).sync_history_id);
}

void client::record_sync_report(DaemonConnection& connection, const PendingRequest& request) {
  if (request.outcome.get_status() == Status::kDataLost) connection.sync_history_id = request.history_id;
}

Outcome Client::sync_writes(Timeout timeout) const {
  const RequestPointer request = client::create_client_sync_request(*this);
  Outcome outcome = run_write(*connection_, RequestPointer(request), timeout);
  client::record_sync_report(*connection_, *request);
  return outcome;
}

Result<Buffer> Client::create_buffer(size_t size) const {
  Result<std::shared_ptr<client::StagingExtent>> extent = connection_->allocate_extent(size);
  if (!extent) return extent.get_outcome();
  if (const std::error_code error = (*extent)->clear_bytes()) return make_staging_failure(size, error);
  Buffer buffer;
  buffer.extent_ = std::move(*extent);
  buffer.bytes_ = buffer.extent_->get_bytes();
  return buffer;
}

Outcome Client::publish(std::string_view key, const Buffer& buffer, const WriteOptions& options) const {
  return run_write(*connection_, client::create_publish_request(*this, key, buffer, options), options.timeout);
}

}  // namespace coblob
