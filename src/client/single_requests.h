// The calls that are one request: how to create it and read its reply, for a blocking call or a RequestCall.
#pragma once

#include "client/background_call.h"

namespace coblob::client {

class DaemonConnection;

// The bytes of a put, which any number of requests can send.
struct WriteValue {
  Value inline_value;
  std::shared_ptr<StagingExtent> extent;  // Instead, above ipc::kMaxInlineValueSize.

  bool is_empty() const { return !inline_value && !extent; }
  size_t get_size() const { return extent ? extent->get_bytes().size() : inline_value ? inline_value->size() : 0; }
};

// writes.cpp
// See DaemonConnection::allocate_extent for has_mutex.
Result<WriteValue> copy_write_value(DaemonConnection& connection, ByteSpan bytes, bool has_mutex = false);
// Avoids the copy if the daemon can read buffer.
Result<WriteValue> share_write_value(DaemonConnection& connection, const Buffer& buffer);
Result<RequestPointer> create_put_request(std::string_view key, WriteValue value, const WriteOptions& options);
Result<RequestPointer> create_delete_request(std::string_view key, const WriteOptions& options);
Result<RequestPointer> create_ttl_request(std::string_view key, Duration ttl, const WriteOptions& options);
// Copies value.
Result<RequestPointer> create_put_request(const Client& client, std::string_view key, ByteSpan value,
                                          const WriteOptions& options);
Result<RequestPointer> create_publish_request(const Client& client, std::string_view key, const Buffer& buffer,
                                              const WriteOptions& options);
// The version of its outcome is the HistoryId, or 0 if the daemon does not know it.
RequestPointer create_history_request();
// With a key, it covers only the writes to the shard of that key. See ListOperation for history_id.
RequestPointer create_sync_request(std::string_view key = {}, HistoryId history_id = 0);
// The request of Client::sync_writes.
RequestPointer create_client_sync_request(const Client& client);
// Call it once the application is certain to get the outcome of that request, since a loss is reported only once.
void record_sync_report(DaemonConnection& connection, const PendingRequest& request);

// client.cpp
RequestPointer create_admin_request(std::string_view command);
RequestPointer create_stat_request(std::string_view key);
Result<BlobInfo> take_blob_info(PendingRequest& request);

// policies.cpp
// nullopt deletes the policy.
Result<RequestPointer> create_policy_request(std::string_view prefix, const std::optional<Policy>& policy);
RequestPointer create_policy_list_request();
Result<std::vector<PolicyInfo>> take_policies(PendingRequest& request);

// Its outcome is that of the request.
class RequestCall final : public BackgroundCall {
 public:
  RequestCall(RequestPointer request, Timeout timeout) : BackgroundCall(timeout), request_(std::move(request)) {}

 private:
  void start_steps() override { send_request(std::move(request_)); }
  void process_reply(PendingRequest& request, size_t /*tag*/) override { finish_call(request.outcome); }

  RequestPointer request_;
};

}  // namespace coblob::client
