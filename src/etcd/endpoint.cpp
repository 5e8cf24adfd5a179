#include "etcd/endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>
#include <utility>

#include "platform/system_error.h"

namespace coblob::etcd {
namespace {

constexpr size_t kMaxIdleConnectionCount = 2;
constexpr long kHttpOk = 200;

// What to do about the error replies that contain each text.
constexpr std::array<std::pair<const char*, const char*>, 4> kRemedies = {{
    {"database space exceeded", "etcd has its NOSPACE alarm; compact and defragment it, then run etcdctl alarm disarm"},
    {"404 page not found", "etcd's JSON gateway is off, or this is not its client port; set enable-grpc-gateway"},
    {"user name is empty", "nodes send no password; run etcdctl auth disable"},
    {"CommonName of client", "nodes send no password; run etcdctl auth disable"},
}};

std::string read_pem_file(const char* parameter, const std::string& path) {
  std::ostringstream text;
  if (!(text << std::ifstream(path).rdbuf())) throw_errno(fmt::format("cannot read TLS {} '{}'", parameter, path));
  return std::move(text).str();
}

std::string describe_error_reply(const HttpReply& reply) {
  const auto document = nlohmann::json::parse(reply.body, nullptr, /*allow_exceptions=*/false);
  const std::string text = document.is_object() ? document.value("message", reply.body) : reply.body;
  std::string description =
      fmt::format("HTTP status {}: {:.200}", reply.status_code, std::string(absl::StripAsciiWhitespace(text)));
  for (const auto& [error, remedy] : kRemedies) {
    if (absl::StrContains(text, error)) description += fmt::format(" ({})", remedy);
  }
  return description;
}

}  // namespace

Endpoint::Endpoint(std::string url, const std::optional<TlsFiles>& tls) : url_(std::move(url)) {
  if (url_.ends_with('/')) url_.pop_back();
  const std::string scheme = tls ? "https" : "http";
  std::smatch match;
  if (!std::regex_match(url_, match, std::regex(scheme + R"(://(\[[[:xdigit:]:.]+\]|[\w.-]+):(\d{1,5}))")) ||
      std::stoi(match[2]) > UINT16_MAX) {
    throw std::runtime_error(fmt::format("etcd endpoint '{}' is not {}://HOST:PORT, as required {} TLS files", url_,
                                         scheme, tls ? "with" : "without"));
  }
  // libcurl itself resolves "localhost".
  if (!std::regex_match(match[1].str(), std::regex(R"(\[.*|[\d.]+|localhost)"))) address_cache_.emplace(match[1]);
  if (tls) {
    credentials_ = {read_pem_file("ca_file", tls->ca_file), read_pem_file("certificate_file", tls->certificate_file),
                    read_pem_file("key_file", tls->key_file)};
  }
}

std::string Endpoint::post_request(const std::string& path, const std::string& body, Duration timeout) {
  const ConnectionPointer connection = acquire_connection(timeout);
  HttpReply reply;
  try {
    reply = connection->post_json(url_ + path, body, timeout);
  } catch (const ConnectTimeoutError&) {
    if (!start_background_connect(connection)) release_connection(connection, /*is_reusable=*/false);
    throw;
  } catch (const std::exception&) {
    release_connection(connection, /*is_reusable=*/false);
    throw;
  }
  release_connection(connection, /*is_reusable=*/true);
  if (reply.status_code != kHttpOk) throw std::runtime_error(describe_error_reply(reply));
  return std::move(reply.body);
}

void Endpoint::interrupt_requests() {
  if (address_cache_) address_cache_->interrupt_waits();
  const std::lock_guard lock(mutex_);
  for (const ConnectionPointer& connection : busy_connections_) connection->interrupt_request();
}

Endpoint::ConnectionPointer Endpoint::acquire_connection(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (idle_connections_.empty()) {
    lock.unlock();
    auto connection = std::make_shared<HttpConnection>(credentials_);
    if (address_cache_)
      connection->set_addresses(url_.substr(url_.rfind('/') + 1), address_cache_->find_addresses(timeout));
    lock.lock();
    return busy_connections_.emplace_back(std::move(connection));
  }
  busy_connections_.push_back(std::move(idle_connections_.back()));
  idle_connections_.pop_back();
  return busy_connections_.back();
}

void Endpoint::release_connection(const ConnectionPointer& connection, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  std::erase(busy_connections_, connection);
  if (is_reusable && idle_connections_.size() < kMaxIdleConnectionCount) idle_connections_.push_back(connection);
}

// A handshake takes more round trips and CPU time than a request, so a member that answers requests within their
// timeout can still fail each of their handshakes. This one has its own timeout, and yields an idle connection. No
// request waits for it, because it can be stalled on a path that has failed.
bool Endpoint::start_background_connect(const ConnectionPointer& connection) {
  const std::lock_guard lock(mutex_);
  if (background_connect_.valid() && background_connect_.wait_for(Duration::zero()) != std::future_status::ready) {
    return false;
  }
  try {
    background_connect_ = std::async(std::launch::async, [this, connection = connection]() mutable {
      bool is_reusable = true;
      try {
        // libcurl keeps only a connection that has carried a request. This one changes nothing and needs no quorum.
        connection->post_json(url_ + "/v3/maintenance/status", "{}", kBackgroundConnectTimeout);
      } catch (const std::exception&) {
        is_reusable = false;
      }
      // The future keeps this closure, which must not keep the socket open.
      release_connection(std::exchange(connection, nullptr), is_reusable);
    });
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace coblob::etcd
