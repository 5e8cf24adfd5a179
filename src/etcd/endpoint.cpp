#include "etcd/endpoint.h"

#include <fmt/format.h>
#include <httplib.h>

#include <regex>

namespace coblob::etcd {
namespace {

constexpr size_t kMaxIdleClientCount = 2;
constexpr int kHttpOk = 200;

std::string describe_failure(httplib::Error error, const httplib::ClientImpl& client) {
  switch (error) {
    case httplib::Error::Connection:
      return "cannot connect";
    case httplib::Error::ConnectionTimeout:
      return "the connection attempt timed out";
    case httplib::Error::Read:
    case httplib::Error::Write:
      return "the request timed out or the connection was closed";
    case httplib::Error::SSLConnection:
      return "the TLS handshake failed";
    case httplib::Error::SSLServerVerification: {
      const long result = dynamic_cast<const httplib::SSLClient&>(client).get_openssl_verify_result();
      return fmt::format("the server certificate is invalid: {}",
                         X509_verify_cert_error_string(result != X509_V_OK ? result : X509_V_ERR_HOSTNAME_MISMATCH));
    }
    default:
      return httplib::to_string(error);
  }
}

}  // namespace

Endpoint::Endpoint(std::string url, std::optional<TlsFiles> tls) : url_(std::move(url)), tls_(std::move(tls)) {
  if (url_.ends_with('/')) url_.pop_back();
  const std::string scheme = tls_ ? "https" : "http";
  std::smatch match;
  if (!std::regex_match(url_, match, std::regex(scheme + R"(://(?:\[([[:xdigit:]:.]+)\]|([\w.-]+)):(\d{1,5}))")) ||
      std::stoi(match[3]) > UINT16_MAX) {
    throw std::runtime_error(fmt::format("etcd endpoint '{}' is not {}://HOST:PORT, as required {} TLS files", url_,
                                         scheme, tls_ ? "with" : "without"));
  }
  host_ = match[1].matched ? match[1] : match[2];
  port_ = std::stoi(match[3]);
  idle_clients_.push_back(create_client());
}

std::string Endpoint::post_request(const std::string& path, const std::string& body, Duration timeout) {
  const ClientPointer client = acquire_client();
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  httplib::Result result = client->Post(path, body, "application/json");
  const bool has_response = static_cast<bool>(result);
  release_client(client, has_response);
  if (!has_response) throw std::runtime_error(describe_failure(result.error(), *client));
  if (result->status != kHttpOk)
    throw std::runtime_error(fmt::format("HTTP status {}: {}", result->status, result->body.substr(0, 200)));
  return std::move(result->body);
}

void Endpoint::interrupt_requests() {
  const std::lock_guard lock(mutex_);
  for (const ClientPointer& client : busy_clients_) client->stop();
}

Endpoint::ClientPointer Endpoint::create_client() const {
  // httplib::Client is not used, because its URL parser rejects IPv6 addresses with the digits a to f.
  ClientPointer client;
  if (tls_) {
    const auto tls_client = std::make_shared<httplib::SSLClient>(host_, port_, tls_->certificate_file, tls_->key_file);
    if (!tls_client->is_valid() || SSL_CTX_load_verify_file(tls_client->ssl_context(), tls_->ca_file.c_str()) != 1) {
      ERR_clear_error();
      throw std::runtime_error(
          fmt::format("cannot load the TLS files for etcd: ca_file '{}', certificate_file '{}', key_file '{}'",
                      tls_->ca_file, tls_->certificate_file, tls_->key_file));
    }
    tls_client->set_ca_cert_path(tls_->ca_file);  // Without it, the system's CAs are trusted too.
    tls_client->enable_server_certificate_verification(true);
    SSL_CTX_set_min_proto_version(tls_client->ssl_context(), TLS1_2_VERSION);  // The highest version of etcd 3.4.
    client = tls_client;
  } else {
    client = std::make_shared<httplib::ClientImpl>(host_, port_);
  }
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  return client;
}

Endpoint::ClientPointer Endpoint::acquire_client() {
  const std::lock_guard lock(mutex_);
  if (idle_clients_.empty()) return busy_clients_.emplace_back(create_client());
  busy_clients_.push_back(std::move(idle_clients_.back()));
  idle_clients_.pop_back();
  return busy_clients_.back();
}

void Endpoint::release_client(const ClientPointer& client, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  std::erase(busy_clients_, client);
  if (is_reusable && idle_clients_.size() < kMaxIdleClientCount) idle_clients_.push_back(client);
}

}  // namespace coblob::etcd
