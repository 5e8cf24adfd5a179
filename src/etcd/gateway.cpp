#include "etcd/gateway.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>

namespace coblob::etcd {

struct Gateway::Request {
  explicit Request(asio::io_context& io_context) : hedge_timer(io_context) {}

  std::function<std::any(Endpoint&)> operation;
  std::function<bool(const std::any&)> is_expected;
  std::function<void(std::any)> callback;  // Null once it has run.
  Duration hedge_delay{};
  asio::steady_timer hedge_timer;
  size_t first_endpoint_index = 0;
  size_t max_attempt_count = 0;
  size_t attempt_count = 0;
  size_t finished_attempt_count = 0;
  std::any result;
  size_t result_endpoint_index = 0;
  std::vector<std::string> errors;
};

Gateway::Gateway(asio::io_context& io_context, const EtcdOptions& options) : io_context_(io_context) {
  if (options.endpoints.empty()) throw std::runtime_error("the list of etcd endpoints is empty");
  for (const std::string& url : options.endpoints) endpoints_.emplace_back(url, options.tls);
  std::signal(SIGPIPE, SIG_IGN);  // CURLOPT_NOSIGNAL leaves this to the program.
}

Gateway::~Gateway() {
  for (const Attempt& attempt : attempts_) {
    while (!attempt.is_finished) {
      endpoints_[attempt.endpoint_index].interrupt_requests();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
}

void Gateway::prefer_endpoint(const Endpoint& endpoint) {
  for (size_t index = 0; index < endpoints_.size(); ++index) {
    if (&endpoints_[index] == &endpoint) preferred_index_ = index;
  }
}

void Gateway::start_request(std::function<std::any(Endpoint&)> operation,
                            std::function<bool(const std::any&)> is_expected, std::optional<Duration> hedge_delay,
                            std::function<void(std::any)> callback) {
  const auto request = std::make_shared<Request>(io_context_);
  request->operation = std::move(operation);
  request->is_expected = std::move(is_expected);
  request->callback = std::move(callback);
  request->hedge_delay = hedge_delay.value_or(Duration::zero());
  request->max_attempt_count = hedge_delay ? endpoints_.size() : 1;
  request->first_endpoint_index = preferred_index_;
  start_next_attempt(request);
}

void Gateway::start_next_attempt(const std::shared_ptr<Request>& request) {
  if (!request->callback || request->attempt_count == request->max_attempt_count) return;
  const auto attempt = attempts_.emplace(attempts_.end());
  attempt->request = request;
  attempt->endpoint_index = (request->first_endpoint_index + request->attempt_count++) % endpoints_.size();
  // Once is_finished is set, the destructor can destroy lifetime_ before it joins the thread.
  const auto post_result = [&io_context = io_context_, attempt,
                            handler = lifetime_.guard([this, attempt] { finish_attempt(attempt); })] {
    attempt->is_finished = true;
    asio::post(io_context, std::function<void()>(handler));
  };
  try {
    attempt->thread = std::jthread([this, attempt, post_result] {
      try {
        attempt->result = attempt->request->operation(endpoints_[attempt->endpoint_index]);
      } catch (const std::exception& error) {
        attempt->error = error.what();
      }
      post_result();
    });
  } catch (const std::system_error& error) {
    attempt->error = std::string("cannot start a thread: ") + error.what();
    post_result();
  }
  if (request->attempt_count == request->max_attempt_count) return;

  // Each delay is longer, so that an overloaded etcd cluster does not get every request on every member.
  request->hedge_timer.expires_after(request->hedge_delay * request->attempt_count * request->attempt_count);
  request->hedge_timer.async_wait(
      lifetime_.guard([this, weak_request = std::weak_ptr(request)](asio::error_code error) {
        if (const auto pending_request = weak_request.lock(); pending_request && !error)
          start_next_attempt(pending_request);
      }));
}

void Gateway::finish_attempt(std::list<Attempt>::iterator attempt) {
  finished_attempts_.clear();
  finished_attempts_.splice(finished_attempts_.end(), attempts_, attempt);
  const std::shared_ptr<Request> request = std::move(attempt->request);
  if (!request->callback) return;
  const bool is_expected = attempt->result.has_value() && request->is_expected(attempt->result);
  if (!attempt->result.has_value()) {
    request->errors.push_back(
        fmt::format("{}: {}", endpoints_[attempt->endpoint_index].get_url(), absl::CHexEscape(attempt->error)));
  } else if (is_expected || !request->result.has_value()) {
    request->result = std::move(attempt->result);
    request->result_endpoint_index = attempt->endpoint_index;
  }
  if (!is_expected && ++request->finished_attempt_count < request->max_attempt_count)
    return start_next_attempt(request);
  if (request->result.has_value()) {
    if (request->max_attempt_count > 1) preferred_index_ = request->result_endpoint_index;
  } else {
    last_error_ = fmt::format("{}", fmt::join(request->errors, "; "));
  }
  std::exchange(request->callback, nullptr)(std::move(request->result));
}

}  // namespace coblob::etcd
