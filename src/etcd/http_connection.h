#pragma once

#include <curl/curl.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "base/types.h"

namespace coblob::etcd {

// The contents of the three TlsFiles.
struct TlsCredentials {
  std::string authorities;
  std::string certificate;
  std::string key;
};

struct HttpReply {
  long status_code = 0;
  std::string body;
};

// The TCP or TLS handshake has exceeded the timeout.
struct ConnectTimeoutError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A persistent HTTP/1.1 connection that tries every address of its host. One thread at a time may post a request.
class HttpConnection {
 public:
  // credentials must outlive this object.
  explicit HttpConnection(const std::optional<TlsCredentials>& credentials);

  // Replaces the lookup of host_and_port by addresses, which are separated by commas.
  void set_addresses(const std::string& host_and_port, const std::string& addresses);
  // Blocks. timeout limits the connection setup, and then each wait for a part of the reply. Throws
  // std::runtime_error with the cause if there is no complete reply, after which the object must not be used again,
  // unless it is a ConnectTimeoutError. The request is sent at most once.
  HttpReply post_json(const std::string& url, const std::string& body, Duration timeout);
  // Thread-safe. Makes the current or the next call of post_json fail.
  void interrupt_request();

 private:
  template <auto kRelease>
  struct Deleter {
    void operator()(auto* handle) const { kRelease(handle); }
  };

  template <typename Argument>
  void set_option(CURLoption option, Argument argument);
  void set_credentials(const TlsCredentials& credentials);
  CURLcode wait_for_reply(Duration timeout);

  std::unique_ptr<curl_slist, Deleter<curl_slist_free_all>> headers_;
  std::unique_ptr<curl_slist, Deleter<curl_slist_free_all>> resolved_hosts_;
  std::unique_ptr<CURLM, Deleter<curl_multi_cleanup>> multi_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpReply reply_;
  std::optional<Time> last_progress_time_;  // nullopt until the connection is established.
  std::atomic<bool> is_interrupted_ = false;
  std::unique_ptr<CURL, Deleter<curl_easy_cleanup>> easy_;  // Last, because it refers to the other members.
};

}  // namespace coblob::etcd
