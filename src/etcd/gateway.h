#pragma once

#include <any>
#include <asio/io_context.hpp>
#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <thread>

#include "etcd/endpoint.h"
#include "etcd/options.h"
#include "platform/lifetime.h"

namespace coblob::etcd {

// Runs blocking operations against the etcd members, each attempt on a thread of its own. Control thread only.
class Gateway {
 public:
  Gateway(asio::io_context& io_context, const EtcdOptions& options);
  ~Gateway();

  // Tries operation on each endpoint in turn, from the one that responded last, until an attempt returns a result that
  // is_expected accepts. The next attempt starts when one fails or after hedge_delay, so attempts can overlap and can
  // all take effect. callback gets that result, or else the first other one, or nullopt if all attempts throw.
  template <typename Result>
  void run_operation(std::function<Result(Endpoint&)> operation, std::function<bool(const Result&)> is_expected,
                     Duration hedge_delay, std::function<void(std::optional<Result>)> callback) {
    start_request(
        std::move(operation),
        [is_expected = std::move(is_expected)](const std::any& result) {
          return is_expected(std::any_cast<const Result&>(result));
        },
        hedge_delay, adapt_callback(std::move(callback)));
  }

  // Runs operation only on the endpoint that responded last. Its result does not change that preference.
  template <typename Result>
  void run_single_attempt(std::function<Result(Endpoint&)> operation,
                          std::function<void(std::optional<Result>)> callback) {
    start_request(
        std::move(operation), [](const std::any& /*result*/) { return true; }, std::nullopt,
        adapt_callback(std::move(callback)));
  }

  // Makes the next operation start at endpoint, which an earlier operation has received.
  void prefer_endpoint(const Endpoint& endpoint);

  const std::string& get_last_error() const { return last_error_; }

 private:
  struct Request;
  struct Attempt {
    std::shared_ptr<Request> request;
    size_t endpoint_index = 0;
    std::any result;  // The attempt's thread sets result or error, and then is_finished.
    std::string error;
    std::atomic<bool> is_finished = false;
    std::jthread thread;
  };

  template <typename Result>
  static std::function<void(std::any)> adapt_callback(std::function<void(std::optional<Result>)> callback) {
    return [callback = std::move(callback)](std::any result) {
      if (!result.has_value()) return callback(std::nullopt);
      callback(std::any_cast<Result>(std::move(result)));
    };
  }

  // Without hedge_delay, there is only one attempt.
  void start_request(std::function<std::any(Endpoint&)> operation, std::function<bool(const std::any&)> is_expected,
                     std::optional<Duration> hedge_delay, std::function<void(std::any)> callback);
  void start_next_attempt(const std::shared_ptr<Request>& request);
  void finish_attempt(std::list<Attempt>::iterator attempt);

  asio::io_context& io_context_;
  std::deque<Endpoint> endpoints_;
  size_t preferred_index_ = 0;
  std::list<Attempt> attempts_;
  std::list<Attempt> finished_attempts_;  // At most one, kept so that its thread has exited when it is joined.
  std::string last_error_;
  Lifetime lifetime_;
};

}  // namespace coblob::etcd
