// The calls of Client other than reads and writes.
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "client/connection.h"
#include "client/read_path.h"
#include "client/single_requests.h"

namespace coblob {

client::RequestPointer client::create_admin_request(std::string_view command) {
  return std::make_shared<PendingRequest>(ipc::AdminRequest{std::string(command)});
}

client::RequestPointer client::create_stat_request(std::string_view key) {
  return std::make_shared<PendingRequest>(ipc::ListRequest{{.prefix = std::string(key), .limit = 1, .is_exact = true}});
}

Result<BlobInfo> client::take_blob_info(PendingRequest& request) {
  const Result<ListOutcome> listing = request.take_payload<ListOutcome>();
  if (!listing) return listing.get_outcome();
  if (listing->keys.empty()) return Outcome(Status::kNotFound);
  const ListedKey& listed = listing->keys.front();
  return {BlobInfo{listed.version, listed.size, listed.time_to_live, listed.is_evictable.value}, listed.version};
}

Result<Client> Client::connect(std::string_view socket_path, ClientOptions options) {
  const char* default_path = std::getenv("COBLOB_SOCKET");
  if (socket_path.empty() && default_path != nullptr) socket_path = default_path;
  if (socket_path.empty())
    return Outcome(Status::kInvalidArgument, "no socket path is given and COBLOB_SOCKET is not set");

  if (const char* text = std::getenv("COBLOB_PREFAULT"); !options.prefault && text != nullptr && *text != '\0') {
    const std::string value(text);
    if (value != "0" && value != "1")
      return Outcome(Status::kInvalidArgument, "COBLOB_PREFAULT must be 0 or 1, not '" + value + "'");
    options.prefault = value == "1";
  }

  // A reconnection must not depend on the working directory at that time.
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(socket_path, error);
  if (error) return Outcome(Status::kInvalidArgument, "cannot resolve the socket path: " + error.message());

  Result<std::shared_ptr<client::DaemonConnection>> connection =
      client::DaemonConnection::connect(path, std::move(options));
  if (!connection) return connection.get_outcome();
  Client client;
  client.connection_ = std::move(*connection);
  client::ReadPath::refresh_reader(client);
  return client;
}

CloseOutcome Client::close(Timeout timeout) noexcept { return {connection_ ? connection_->close(timeout) : Outcome()}; }

void Client::close_and_print_failure() noexcept {
  if (const CloseOutcome outcome = close(); !outcome) std::fprintf(stderr, "coblob: %s\n", outcome.get_message());
}

Result<BlobInfo> Client::stat(std::string_view key, Timeout timeout) const {
  const client::RequestPointer request = client::create_stat_request(key);
  connection_->run_request(request, timeout);
  return client::take_blob_info(*request);
}

Result<ListPage> Client::list(std::string_view prefix, const ListOptions& options) const {
  const ListOperation operation{std::string(prefix), options.start_after, options.limit};
  const auto request = std::make_shared<client::PendingRequest>(ipc::ListRequest{operation});
  connection_->run_request(request, options.timeout);
  Result<ListOutcome> listing = request->take_payload<ListOutcome>();
  if (!listing) return listing.get_outcome();
  ListPage page{.has_more = listing->has_more};
  page.entries.reserve(listing->keys.size());
  for (ListedKey& listed : listing->keys)
    page.entries.push_back(
        {std::move(listed.key), listed.version, listed.size, listed.time_to_live, listed.is_evictable.value});
  return page;
}

Result<std::string> Client::run_admin_command(std::string_view command, Timeout timeout) const {
  const client::RequestPointer request = client::create_admin_request(command);
  connection_->run_request(request, timeout);
  return request->take_payload<std::string>();
}

uint64_t Client::get_miss_count() const { return connection_->miss_count.load(std::memory_order_relaxed); }

}  // namespace coblob
