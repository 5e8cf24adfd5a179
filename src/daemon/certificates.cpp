#include "daemon/certificates.h"

#include <fmt/chrono.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include "transport/tls_context.h"

namespace coblob::daemon {
namespace {

using std::chrono::sys_seconds;
using std::chrono::system_clock;

constexpr std::chrono::days kExpiryWarningPeriod{30};
constexpr std::chrono::hours kExpiryWarningInterval{1};

using Verification = std::unique_ptr<X509_STORE_CTX, void (*)(X509_STORE_CTX*)>;

sys_seconds convert_certificate_time(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return sys_seconds(std::chrono::seconds(timegm(&fields)));
}

std::string format_utc_time(sys_seconds time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch().count()));
}

std::string format_subject(const X509* certificate) {
  std::array<char, 256> subject{};
  return X509_NAME_oneline(X509_get_subject_name(certificate), subject.data(), subject.size());
}

// depth is 0 for the node's own certificate.
std::string describe_certificate(const Verification& verification, int depth, const TlsFiles& files) {
  const X509* certificate = sk_X509_value(X509_STORE_CTX_get0_chain(verification.get()), depth);
  const bool is_authority = depth > 0 && depth >= X509_STORE_CTX_get_num_untrusted(verification.get());
  return fmt::format("the certificate {} in tls.{} '{}'", format_subject(certificate),
                     is_authority ? "ca_file" : "certificate_file",
                     is_authority ? files.ca_file : files.certificate_file);
}

std::string describe_verification_failure(const Verification& verification, const TlsFiles& files) {
  const X509* certificate = X509_STORE_CTX_get_current_cert(verification.get());
  const std::string now = format_utc_time(std::chrono::floor<std::chrono::seconds>(system_clock::now()));
  switch (const int error = X509_STORE_CTX_get_error(verification.get())) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return fmt::format("expired at {}, and this machine's time is {}",
                         format_utc_time(convert_certificate_time(X509_get0_notAfter(certificate))), now);
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return fmt::format("is not valid before {}, and this machine's time is {}",
                         format_utc_time(convert_certificate_time(X509_get0_notBefore(certificate))), now);
    case X509_V_ERR_INVALID_PURPOSE:
      return fmt::format("must permit both serverAuth and clientAuth, and a node's must not have OU={}",
                         kEtcdOrganizationalUnit);
    default:
      return fmt::format("is not trusted by tls.ca_file '{}': {}", files.ca_file, X509_verify_cert_error_string(error));
  }
}

Verification verify_chain(SSL_CTX* context, int purpose, const TlsFiles& files) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  Verification verification(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  if (!verification || X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                                           SSL_CTX_get0_certificate(context), intermediates) != 1) {
    throw std::runtime_error("cannot verify the certificates: " + transport::take_tls_error());
  }
  X509_STORE_CTX_set_purpose(verification.get(), purpose);
  X509_STORE_CTX_set_verify_cb(verification.get(), SSL_CTX_get_verify_callback(context));
  if (X509_verify_cert(verification.get()) == 1) return verification;
  throw std::runtime_error(fmt::format(
      "{} {}", describe_certificate(verification, X509_STORE_CTX_get_error_depth(verification.get()), files),
      describe_verification_failure(verification, files)));
}

}  // namespace

std::optional<std::string> CertificateExpiry::find_warning() const {
  const auto now = std::chrono::floor<std::chrono::seconds>(system_clock::now());
  if (time - now > kExpiryWarningPeriod) return std::nullopt;
  return fmt::format("{} {} at {}, after which new connections to peers and etcd fail; replace it and restart the node",
                     description, time <= now ? "expired" : "expires", format_utc_time(time));
}

CertificateExpiry verify_certificates(const TlsFiles& files, NodeRole role) {
  const transport::TlsContext context = transport::create_tls_context(files);
  if (role == NodeRole::kStorage && transport::is_cache_certificate(SSL_CTX_get0_certificate(context.get()))) {
    throw std::runtime_error(fmt::format(R"(tls.certificate_file '{}' has OU={}, which needs node.role = "cache")",
                                         files.certificate_file, kCacheOrganizationalUnit));
  }
  verify_chain(context.get(), X509_PURPOSE_SSL_CLIENT, files);
  const Verification verification = verify_chain(context.get(), X509_PURPOSE_SSL_SERVER, files);
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verification.get());
  CertificateExpiry expiry{sys_seconds::max()};
  for (int depth = 0; depth < sk_X509_num(chain); ++depth) {
    const sys_seconds time = convert_certificate_time(X509_get0_notAfter(sk_X509_value(chain, depth)));
    if (time < expiry.time) expiry = {time, describe_certificate(verification, depth, files)};
  }
  return expiry;
}

CertificateMonitor::CertificateMonitor(asio::io_context& io_context, const std::optional<TlsFiles>& files,
                                       NodeRole role)
    : timer_(io_context) {
  if (files) expiry_ = verify_certificates(*files, role);
  check_expiry();
}

std::optional<sys_seconds> CertificateMonitor::get_expiry_time() const {
  return expiry_ ? std::optional(expiry_->time) : std::nullopt;
}

void CertificateMonitor::check_expiry() {
  if (!expiry_) return;
  const auto remaining = expiry_->time - std::chrono::floor<std::chrono::seconds>(system_clock::now());
  const bool has_expired = remaining.count() <= 0;
  if (const std::optional<std::string> warning = expiry_->find_warning()) {
    spdlog::log(has_expired ? spdlog::level::err : spdlog::level::warn, *warning);
  }
  timer_.expires_after(has_expired || remaining > kExpiryWarningInterval ? kExpiryWarningInterval : remaining);
  timer_.async_wait([this](asio::error_code error) {
    if (!error) check_expiry();
  });
}

}  // namespace coblob::daemon
