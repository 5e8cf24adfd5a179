#include "etcd/http_connection.h"

#include <fmt/format.h>

#include <system_error>
#include <utility>

#include "platform/clock.h"

namespace coblob::etcd {
namespace {

long convert_to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

void check_multi_result(CURLMcode code) {
  if (code != CURLM_OK) throw std::runtime_error(fmt::format("libcurl failed: {}", curl_multi_strerror(code)));
}

}  // namespace

template <typename Argument>
void HttpConnection::set_option(CURLoption option, Argument argument) {
  if (const CURLcode code = curl_easy_setopt(easy_.get(), option, argument); code != CURLE_OK) {
    throw std::runtime_error(
        fmt::format("cannot set libcurl option {}: {}", static_cast<int>(option), curl_easy_strerror(code)));
  }
}

HttpConnection::HttpConnection(const std::optional<TlsCredentials>& credentials) {
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  // The empty Expect header saves a round trip before a large body.
  headers_.reset(curl_slist_append(curl_slist_append(nullptr, "Content-Type: application/json"), "Expect:"));
  multi_.reset(curl_multi_init());
  easy_.reset(curl_easy_init());
  if (initialization_result != CURLE_OK || !headers_ || !multi_ || !easy_) {
    throw std::runtime_error("cannot initialize libcurl");
  }
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_PROXY, "");  // Overrides http_proxy and the like in the environment.
  set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set_option(CURLOPT_HTTPHEADER, headers_.get());
  set_option(CURLOPT_ERRORBUFFER, error_text_.data());
  set_option(CURLOPT_PREREQDATA, this);
  set_option<curl_prereq_callback>(CURLOPT_PREREQFUNCTION, [](void* connection, char*, char*, int, int) {
    // libcurl repeats a request whose reused connection closes before the reply, although etcd may have applied it.
    const bool is_repeated =
        std::exchange(static_cast<HttpConnection*>(connection)->last_progress_time_, read_clock()).has_value();
    return is_repeated ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
  });
  set_option(CURLOPT_WRITEDATA, this);
  set_option<curl_write_callback>(CURLOPT_WRITEFUNCTION, [](char* data, size_t, size_t size, void* connection) {
    static_cast<HttpConnection*>(connection)->last_progress_time_ = read_clock();
    static_cast<HttpConnection*>(connection)->reply_.body.append(data, size);
    return size;
  });
  if (credentials) set_credentials(*credentials);
}

void HttpConnection::set_credentials(const TlsCredentials& credentials) {
  set_option(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});  // The highest version of etcd 3.4.
  // Without these two, the system's authorities are trusted too.
  set_option<const char*>(CURLOPT_CAINFO, nullptr);
  set_option<const char*>(CURLOPT_CAPATH, nullptr);
  set_option(CURLOPT_KEYPASSWD, "");  // An encrypted key fails to load instead of prompting on the terminal.
  for (const auto& [option, text] :
       {std::pair(CURLOPT_CAINFO_BLOB, &credentials.authorities),
        std::pair(CURLOPT_SSLCERT_BLOB, &credentials.certificate), std::pair(CURLOPT_SSLKEY_BLOB, &credentials.key)}) {
    curl_blob blob{const_cast<char*>(text->data()), text->size(), CURL_BLOB_NOCOPY};
    set_option(option, &blob);
  }
}

void HttpConnection::set_addresses(const std::string& host_and_port, const std::string& addresses) {
  resolved_hosts_.reset(curl_slist_append(nullptr, fmt::format("{}:{}", host_and_port, addresses).c_str()));
  if (!resolved_hosts_) throw std::bad_alloc();
  set_option(CURLOPT_RESOLVE, resolved_hosts_.get());
}

HttpReply HttpConnection::post_json(const std::string& url, const std::string& body, Duration timeout) {
  set_option(CURLOPT_URL, url.c_str());
  set_option(CURLOPT_POSTFIELDS, body.c_str());
  set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  set_option(CURLOPT_CONNECTTIMEOUT_MS, convert_to_milliseconds(timeout));
  last_progress_time_.reset();
  check_multi_result(curl_multi_add_handle(multi_.get(), easy_.get()));
  const CURLcode code = wait_for_reply(timeout);
  check_multi_result(curl_multi_remove_handle(multi_.get(), easy_.get()));

  long error_number = 0;
  curl_easy_getinfo(easy_.get(), CURLINFO_OS_ERRNO, &error_number);
  if (code == CURLE_COULDNT_CONNECT && error_number != 0) {
    throw std::system_error(static_cast<int>(error_number), std::generic_category(), "cannot connect");
  }
  const char* const error_text = error_text_[0] != 0 ? error_text_.data() : curl_easy_strerror(code);
  if (code == CURLE_OPERATION_TIMEDOUT && !last_progress_time_) throw ConnectTimeoutError(error_text);
  if (code == CURLE_ABORTED_BY_CALLBACK) throw std::runtime_error("the connection was closed before the reply");
  if (code != CURLE_OK) throw std::runtime_error(error_text);
  curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &reply_.status_code);
  return std::exchange(reply_, {});
}

// CURLOPT_TIMEOUT_MS would also end a large reply that is still arriving over a slow link.
CURLcode HttpConnection::wait_for_reply(Duration timeout) {
  while (!is_interrupted_) {
    int count = 0;
    check_multi_result(curl_multi_perform(multi_.get(), &count));
    if (const CURLMsg* message = curl_multi_info_read(multi_.get(), &count)) return message->data.result;
    const Duration remaining = last_progress_time_ ? *last_progress_time_ + timeout - read_clock() : timeout;
    if (remaining <= Duration::zero()) {
      throw std::runtime_error(fmt::format("connected, but no reply within {} ms", convert_to_milliseconds(timeout)));
    }
    check_multi_result(
        curl_multi_poll(multi_.get(), nullptr, 0, static_cast<int>(convert_to_milliseconds(remaining)), nullptr));
  }
  throw std::runtime_error("the request was interrupted");
}

void HttpConnection::interrupt_request() {
  is_interrupted_ = true;
  curl_multi_wakeup(multi_.get());
}

}  // namespace coblob::etcd
