#include "resp_server/blob_writer.h"

#include "client/connection.h"
#include "client/single_requests.h"

namespace coblob::resp {
namespace {

Result<client::RequestPointer> create_request(const Client& client, std::string_view key, const BlobWrite& write) {
  if (write.kind == BlobWrite::Kind::kRemove) return client::create_delete_request(key, write.options);
  const Duration ttl = write.expiry ? write.expiry->get_time_to_live() : Duration();
  if (write.kind == BlobWrite::Kind::kSetExpiry) return client::create_ttl_request(key, ttl, write.options);
  WriteOptions options = write.options;
  options.ttl = ttl;
  return client::create_put_request(client, key, std::as_bytes(std::span(write.value)), options);
}

}  // namespace

Outcome write_blob(const Client& client, std::string_view key, const BlobWrite& write) {
  const Result<client::RequestPointer> request = create_request(client, key, write);
  if (!request) return request.get_outcome();
  WriteOperation& operation = std::get<ipc::WriteRequest>((*request)->body).operation;
  if (write.expiry && write.expiry->unix_time) operation.expiry_time.value = *write.expiry->unix_time;
  if (write.options.if_absent) operation.expected_version = write.absence_version;
  client::ClientAccess::get_connection(client).run_request(*request, write.options.timeout);
  return (*request)->outcome;
}

}  // namespace coblob::resp
