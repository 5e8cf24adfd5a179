#include "resp_server/connection.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "resp_server/errors.h"

namespace coblob::resp {
namespace {

// No request is executed while more than this is unsent, which bounds the views of a client that does not read.
constexpr size_t kMaxUnsentSize = 256 << 10;
constexpr size_t kMaxRetainedInputCapacity = 4 << 20;
constexpr int kMaxStepsPerTurn = 8;
constexpr size_t kMaxReadAheadSizePerTurn = 4 << 20;
constexpr size_t kMaxPrefetchCount = 128;
constexpr std::chrono::seconds kLingerTimeout(2);

}  // namespace

Connection::Connection(ServerState& server, FileDescriptor socket, std::string peer_address,
                       const std::shared_ptr<const Credentials>& credentials, bool is_refused)
    : server_(server),
      connection_count_(is_refused ? server.refused_connection_count : server.connection_count),
      peer_address_(std::move(peer_address)),
      stream_(std::move(socket), credentials->get_tls_context()),
      input_(server.request_memory),
      backlog_(server.request_memory),
      session_(server, credentials, replies_) {
  if (is_refused) stop_serving(kRefusalError);
  ++connection_count_;
}

ConnectionState Connection::process_events(uint32_t events, bool may_block) {
  std::unique_lock lock(mutex_, std::defer_lock);
  if (may_block) lock.lock();
  stream_.record_events(events);
  try {
    if (read_ahead_failure_) std::rethrow_exception(read_ahead_failure_);
    return phase_ == Phase::kServing ? serve_requests(may_block) : finish_connection();
  } catch (const ConnectionReset&) {
    return ConnectionState::kClosed;
  } catch (const std::exception& error) {
    log_closure(error.what());
    return ConnectionState::kClosed;
  }
}

void Connection::read_ahead() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || phase_ != Phase::kServing || read_ahead_failure_) return;
  stream_.record_events(EPOLLIN);
  try {
    // The space that this frees in the socket causes another event.
    for (size_t total_size = 0; total_size < kMaxReadAheadSizePerTurn;) {
      const std::span<char> space = backlog_.prepare_space();
      if (space.empty()) return;
      const size_t size = stream_.receive_bytes(space);
      backlog_.commit_bytes(size);
      if (size == 0) return;
      has_received_ = true;
      total_size += size;
    }
  } catch (...) {
    read_ahead_failure_ = std::current_exception();
  }
}

template <typename Call>
auto Connection::run_blocking_call(const Call& call) {
  if (read_ahead_failure_) std::rethrow_exception(read_ahead_failure_);
  mutex_.unlock();
  const absl::Cleanup lock_again = [this] { mutex_.lock(); };
  return call();
}

ConnectionState Connection::serve_requests(bool may_block) {
  for (int step = 0; step < kMaxStepsPerTurn; ++step) {
    const Progress progress = execute_requests(may_block);
    if (phase_ != Phase::kServing) return finish_connection();
    if (progress == Progress::kBlocking) return ConnectionState::kBlocking;
    const bool is_flushed = send_replies();
    if (progress == Progress::kOutputFull && is_flushed) continue;
    // It also receives while the output is full, because many clients send a whole pipeline before they read.
    if (progress == Progress::kOutputFull && !session_.is_authenticated()) return ConnectionState::kWaiting;
    if (receive_input(progress == Progress::kNeedsInput)) continue;
    if (progress == Progress::kOutputFull || !stream_.has_input_ended()) return ConnectionState::kWaiting;
    stop_serving();
    return finish_connection();
  }
  return ConnectionState::kRunnable;
}

Connection::Progress Connection::execute_requests(bool may_block) {
  while (phase_ == Phase::kServing) {
    if (replies_.get_unsent_size() > kMaxUnsentSize) return Progress::kOutputFull;
    if (parsed_request_size_ == 0) {
      const ParseResult result = parser_.parse_request(input_.get_text(), session_.get_request_limits());
      if (result.status == ParseStatus::kComplete) {
        parsed_request_size_ = result.consumed_size;
      } else {
        input_.consume_bytes(result.consumed_size);
        if (result.status == ParseStatus::kIncomplete) break;
        if (result.status == ParseStatus::kRejected)
          session_.reject_request("ERR " + parser_.get_error(), parser_.get_rejected_name());
        if (result.status == ParseStatus::kMalformed) stop_serving("ERR Protocol error: " + parser_.get_error());
        continue;
      }
    }
    if (!execute_request(may_block)) return Progress::kBlocking;
    input_.consume_bytes(std::exchange(parsed_request_size_, 0));
    if (prefetched_request_count_ > 0) --prefetched_request_count_;
    if (session_.has_ended() || server_.is_stopping.load(std::memory_order_relaxed)) stop_serving();
  }
  input_.release_memory(kMaxRetainedInputCapacity);
  parser_.release_memory();
  return Progress::kNeedsInput;
}

bool Connection::execute_request(bool may_block) {
  if (!request_deadline_) {
    if (session_.execute_request(parser_.get_arguments(), std::nullopt)) return true;
    request_deadline_ = Clock::now() + server_.options.timeout;
  }
  if (!may_block) return false;
  prefetch_pipelined_keys();
  // The earlier replies do not wait for this command. A failure also shows that the client has given up, after which
  // the rest of its pipeline could overwrite what it writes on a new connection.
  send_replies();
  return run_blocking_call([this] {
    return session_.execute_request(parser_.get_arguments(), std::exchange(request_deadline_, std::nullopt));
  });
}

// Overlaps the round trips of consecutive GETs. Each still reads the cache in its turn, so their order holds.
void Connection::prefetch_pipelined_keys() {
  if (prefetched_request_count_ > 0 || !Session::is_get_request(parser_.get_arguments())) return;
  std::string_view text = input_.get_text().substr(parsed_request_size_);
  std::vector<std::string_view> keys;
  for (RequestParser parser; keys.size() < kMaxPrefetchCount;) {
    const ParseResult result = parser.parse_request(text, session_.get_request_limits());
    if (result.status != ParseStatus::kComplete || !Session::is_get_request(parser.get_arguments())) break;
    keys.push_back(parser.get_arguments()[1]);
    text.remove_prefix(result.consumed_size);
  }
  prefetched_request_count_ = keys.size() + 1;
  if (!keys.empty()) run_blocking_call([&] { std::ignore = server_.client.prefetch(keys); });
}

// Returns whether execute_requests can have more to do.
bool Connection::receive_input(bool is_request_incomplete) {
  const std::span<char> space = input_.prepare_space();
  if (!space.empty()) {
    if (read_ahead_failure_) std::rethrow_exception(read_ahead_failure_);
    size_t size = backlog_.take_bytes(space);
    if (size == 0) size = stream_.receive_bytes(space);
    input_.commit_bytes(size);
    has_received_ = has_received_ || size > 0;
    return size > 0;
  }
  if (!is_request_incomplete) return false;
  parser_.discard_request(input_.get_text());
  session_.reject_request(StoreError(Status::kResourceExhausted, server_.request_memory.describe_exhaustion()).what(),
                          parser_.get_rejected_name());
  return true;
}

// Returns whether nothing remains unsent.
bool Connection::send_replies() {
  std::array<iovec, 128> vectors;
  while (replies_.get_unsent_size() > 0) {
    const size_t size = stream_.send_bytes({vectors.data(), replies_.fill_vectors(vectors)});
    if (size == 0) break;
    replies_.consume_bytes(size);
    has_sent_ = true;
  }
  has_unsent_output_ = !stream_.flush_records() || replies_.get_unsent_size() > 0;
  return !has_unsent_output_;
}

ConnectionState Connection::finish_connection() {
  // Receiving also advances a TLS handshake, which must precede a refusal.
  std::array<char, InputBuffer::kMinCapacity> discarded_bytes;
  int step = 0;
  while (step < kMaxStepsPerTurn && stream_.receive_bytes(discarded_bytes) > 0) ++step;
  has_received_ = has_received_ || step > 0;
  if (phase_ == Phase::kFlushing && send_replies()) {
    stream_.end_output();
    phase_ = Phase::kLingering;
    send_time_ = Clock::now();
    linger_deadline_ = send_time_ + kLingerTimeout;
  }
  const bool can_send = phase_ == Phase::kFlushing && stream_.is_established();
  if (!can_send && stream_.has_input_ended()) return ConnectionState::kClosed;
  return step == kMaxStepsPerTurn ? ConnectionState::kRunnable : ConnectionState::kWaiting;
}

void Connection::stop_serving(const std::string& error) {
  phase_ = Phase::kFlushing;
  backlog_.discard_bytes();
  if (error.empty()) return;
  log_closure(error);
  replies_.add_error(error);
}

// Input after a close resets the connection, which destroys the bytes that the client has not yet received.
ConnectionState Connection::check_lingering(Clock::time_point now) {
  const size_t size = stream_.get_unacknowledged_size();
  if (std::exchange(unacknowledged_size_, size) != size) send_time_ = now;
  // A stop does not wait for idle clients, which notice the end only with their next command.
  const bool is_idle = !std::exchange(has_received_, false) && server_.is_stopping;
  if (size == 0) return now >= linger_deadline_ || is_idle ? ConnectionState::kClosed : ConnectionState::kWaiting;
  linger_deadline_ = now + kLingerTimeout;
  if (now - send_time_ <= server_.options.stall_timeout) return ConnectionState::kWaiting;
  log_closure("the client has not read its last replies within --stall-timeout");
  return ConnectionState::kClosed;
}

ConnectionState Connection::check_timeouts(Clock::time_point now) {
  if (phase_ == Phase::kLingering) return check_lingering(now);
  const bool is_request_incomplete = !has_unsent_output_ && (!input_.get_text().empty() || parser_.is_discarding());
  // Many clients read nothing until they have sent their whole pipeline, and repeat it if the connection ends.
  if (has_sent_ || !has_unsent_output_ || (has_received_ && phase_ == Phase::kServing)) send_time_ = now;
  if (has_received_ || has_sent_ || !is_request_incomplete) receive_time_ = now;
  if (session_.is_authenticated() && stream_.is_established()) authentication_time_ = now;
  has_received_ = false;
  if (parsed_request_size_ == 0) input_.release_unused_memory();
  if (!std::exchange(has_sent_, false)) replies_.release_memory();

  const auto timeout = server_.options.stall_timeout;
  const auto describe_timeout = [&](std::string_view subject) {
    return fmt::format("{} for --stall-timeout ({} s)", subject, std::chrono::duration<double>(timeout).count());
  };
  if (now - authentication_time_ > timeout && !stream_.is_established()) {
    log_closure(describe_timeout("the TLS handshake has been unfinished"));
    return ConnectionState::kClosed;
  }
  if (now - send_time_ > timeout) {
    log_closure(describe_timeout("the client has read no reply"));
    return ConnectionState::kClosed;
  }
  if (server_.is_stopping && !stream_.is_established()) return ConnectionState::kClosed;
  if (phase_ != Phase::kServing) return ConnectionState::kWaiting;
  if (now - authentication_time_ > timeout) {
    stop_serving(describe_timeout("NOAUTH the client has not authenticated"));
  } else if (now - receive_time_ > timeout) {
    stop_serving(describe_timeout("ERR the request has been incomplete"));
  } else if (server_.is_stopping) {
    stop_serving();
  }
  return phase_ == Phase::kServing ? ConnectionState::kWaiting : ConnectionState::kRunnable;
}

void Connection::log_closure(std::string_view cause) const {
  // At most one line per second, because any peer can cause them.
  static std::atomic<Clock::time_point> next_log_time;
  const Clock::time_point now = Clock::now();
  if (now < next_log_time.load()) return;
  next_log_time = now + std::chrono::seconds(1);
  spdlog::warn("closing the connection of {}: {}", peer_address_, cause);
}

}  // namespace coblob::resp
