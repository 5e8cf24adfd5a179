#include "resp_server/session.h"

#include <absl/cleanup/cleanup.h>

#include "base/types.h"
#include "resp_server/command_table.h"

namespace coblob::resp {
namespace {

constexpr RequestLimits kAuthenticatedLimits{
    .max_argument_count = 100'000, .max_argument_size = kMaxValueSize, .max_request_size = kMaxValueSize + (1 << 20)};
constexpr RequestLimits kUnauthenticatedLimits{
    .max_argument_count = 16, .max_argument_size = 4096, .max_request_size = 8192};
constexpr size_t kStoredArgumentOverhead = 64;
constexpr const char* kAuthenticationError = "NOAUTH Authentication required.";

bool has_other_key(Arguments keys, std::string_view key) {
  return std::ranges::any_of(keys, [&](std::string_view other_key) { return other_key != key; });
}

}  // namespace

Session::Session(ServerState& server, std::shared_ptr<const Credentials> credentials, ReplyBuffer& replies)
    : server_(server),
      credentials_(std::move(credentials)),
      replies_(replies),
      id_(++server.last_connection_id),
      is_authenticated_(!credentials_->has_password()) {}

std::span<const Session::Command> Session::get_commands() {
  static constexpr Command kCommands[] = {
      {"WATCH", &Session::run_watch, 2, SIZE_MAX},
      {"UNWATCH", &Session::run_unwatch, 1, 1},
      {"MULTI", &Session::run_multi, 1, 1},
      {"EXEC", &Session::run_exec, 1, 1, false, true},
      {"DISCARD", &Session::run_discard, 1, 1, false, true},
      {"AUTH", &Session::run_auth, 2, 3, true},
      {"HELLO", &Session::run_hello, 1, 7, true},
      {"CLIENT", &Session::run_client, 2, SIZE_MAX},
      {"CONFIG", &Session::run_config, 2, SIZE_MAX},
      {"INFO", &Session::run_info, 1, SIZE_MAX},
      {"SELECT", &Session::run_select, 2, 2},
      {"SCAN", &Session::run_scan, 2, 8},
      {"WAIT", &Session::run_wait, 3, 3},
      {"RESET", &Session::run_reset, 1, 1, true, true},
      {"QUIT", &Session::run_quit, 1, SIZE_MAX, true, true},
  };
  return kCommands;
}

const RequestLimits& Session::get_request_limits() const {
  return is_authenticated_ ? kAuthenticatedLimits : kUnauthenticatedLimits;
}

bool Session::execute_request(Arguments arguments, std::optional<Clock::time_point> deadline) {
  if (is_get_request(arguments) && is_authenticated_ && !is_queueing()) [[likely]] {
    if (execute_cached_get(arguments[1])) return true;
    if (!deadline) return false;
  }
  deadline_ = deadline;
  const ReplyBuffer::Position position = replies_.get_position();
  try {
    dispatch_request(arguments);
  } catch (const WouldBlock&) {
    replies_.truncate_replies(position);
    return false;
  } catch (const std::runtime_error& error) {
    replies_.truncate_replies(position);
    replies_.add_error(error.what());
    if (is_queueing()) transaction_->has_failed = true;
  }
  return true;
}

void Session::reject_request(std::string error, std::string_view command_name) {
  replies_.add_error(is_authenticated_ ? std::move(error) : kAuthenticationError);
  const bool may_be_watch = is_authenticated_ && (command_name.empty() || is_keyword(command_name, "WATCH"));
  if (may_be_watch && !transaction_) transaction_.emplace(server_.request_memory);
  if (may_be_watch || is_queueing()) transaction_->has_failed = true;
}

bool Session::execute_cached_get(std::string_view key) {
  Result<View> view = server_.client.get_cached(key, {.linearizable = true});
  if (view) {
    replies_.add_view(std::move(*view));
  } else if (view.get_status() == Status::kNotFound) {
    replies_.add_null();
  } else {
    return false;
  }
  return true;
}

void Session::dispatch_request(Arguments arguments) {
  if (is_authenticated_) {
    if (const KeyCommand* command = find_command(get_key_commands(), arguments)) {
      return execute_key_command(*command, arguments);
    }
  }
  const Command* command = find_command(get_commands(), arguments);
  if (!is_authenticated_ && (command == nullptr || !command->precedes_authentication)) {
    throw CommandError("{}", kAuthenticationError);
  }
  if (command == nullptr) throw_unsupported_command(arguments[0]);
  if (is_queueing() && !command->runs_within_multi) throw CommandError("ERR {} cannot follow MULTI", command->name);
  (this->*command->run)(arguments);
}

void Session::execute_key_command(const KeyCommand& command, Arguments arguments) {
  const Arguments keys = command.get_keys(arguments);
  std::ranges::for_each(keys, validate_key);
  if (command.is_writing && server_.options.is_read_only) {
    throw CommandError("READONLY {} is a write, and this gateway runs with --read-only", command.name);
  }
  if (command.is_writing && has_other_key(keys, keys.front())) {
    throw CommandError(
        "ERR {} of several keys is not supported: coblob changes only one key atomically; send one "
        "command per key, in a pipeline without MULTI",
        command.name);
  }
  if (is_queueing()) return queue_command(command, arguments);
  if (command.is_writing) require_blocking();
  run_transaction({.keys = keys, .is_writing = command.is_writing, .is_single_command = true},
                  [&](Transaction& transaction) {
                    command.run({arguments, transaction, replies_});
                  });
}

void Session::run_transaction(TransactionScope scope, const std::function<void(Transaction&)>& run_commands) try {
  scope.may_block = deadline_.has_value();
  scope.deadline = deadline_.value_or(Clock::time_point());
  Transaction::run_attempts(server_, scope, replies_, run_commands);
  if (scope.is_writing && write_state_ == WriteState::kReportedAsUnknown) write_state_ = WriteState::kReplicated;
} catch (const StoreError& error) {
  if (error.get_status() == Status::kOutcomeUnknown) write_state_ = WriteState::kUnknown;
  throw;
}

void Session::queue_command(const KeyCommand& command, Arguments arguments) {
  if (command.uses_versions) throw CommandError("ERR {} cannot follow MULTI; use WATCH", command.name);
  PendingTransaction& pending = transaction_.value();
  add_to_transaction(command.get_keys(arguments), pending.has_failed ? Arguments() : arguments);
  pending.is_writing = pending.is_writing || command.is_writing;
  if (pending.is_writing && pending.has_several_keys) {
    throw CommandError(
        "ERR a transaction that writes must use only one key, because coblob changes only one key atomically; use a "
        "pipeline without MULTI, such as pipeline(transaction=False)");
  }
  if (!pending.has_failed) pending.commands.push_back({&command, {arguments.begin(), arguments.end()}});
  replies_.add_status("QUEUED");
}

void Session::add_to_transaction(Arguments keys, Arguments stored_arguments) {
  if (!transaction_) transaction_.emplace(server_.request_memory);
  size_t size = 0;
  for (const std::string_view argument : stored_arguments) size += argument.size() + kStoredArgumentOverhead;
  if (!transaction_->memory.try_add_bytes(size)) {
    throw StoreError(Status::kResourceExhausted, server_.request_memory.describe_exhaustion());
  }
  if (transaction_->first_key.empty() && !keys.empty()) transaction_->first_key = keys.front();
  if (has_other_key(keys, transaction_->first_key)) transaction_->has_several_keys = true;
}

void Session::require_blocking() const {
  if (!deadline_) throw WouldBlock();
}

void Session::run_watch(Arguments arguments) {
  require_blocking();
  const Arguments keys = arguments.subspan(1);
  // A pipeline can continue with EXEC after a failed WATCH, and must not write unconditionally then.
  add_to_transaction({}, {});
  PendingTransaction& pending = transaction_.value();
  const bool had_failed = std::exchange(pending.has_failed, true);
  std::ranges::for_each(keys, validate_key);
  add_to_transaction(keys, keys);
  for (const std::string_view& key : keys) {
    run_transaction({.keys = {&key, 1}}, [&](Transaction& transaction) {
      pending.watched_states.emplace(key, transaction.get_key(key).watch_state());
    });
  }
  pending.has_failed = had_failed;
  replies_.add_status("OK");
}

void Session::run_unwatch(Arguments /*arguments*/) {
  transaction_.reset();
  replies_.add_status("OK");
}

void Session::run_multi(Arguments /*arguments*/) {
  add_to_transaction({}, {});
  transaction_.value().is_queueing = true;
  replies_.add_status("OK");
}

void Session::run_discard(Arguments arguments) {
  if (!is_queueing()) throw CommandError("ERR DISCARD without MULTI");
  run_unwatch(arguments);
}

void Session::run_exec(Arguments /*arguments*/) {
  if (!is_queueing()) throw CommandError("ERR EXEC without MULTI");
  require_blocking();
  const PendingTransaction& pending = transaction_.value();
  const absl::Cleanup end_transaction = [this] { transaction_.reset(); };
  if (pending.has_failed) throw CommandError("EXECABORT Transaction discarded because of previous errors.");
  std::vector<std::string_view> keys;
  for (const auto& [key, state] : pending.watched_states) keys.push_back(key);
  for (const QueuedCommand& queued : pending.commands) {
    const std::vector<std::string_view> arguments(queued.arguments.begin(), queued.arguments.end());
    std::ranges::copy(queued.command->get_keys(arguments), std::back_inserter(keys));
  }
  run_transaction({.keys = keys, .is_writing = pending.is_writing},
                  [this](Transaction& transaction) { run_queued_commands(transaction); });
}

void Session::run_queued_commands(Transaction& transaction) {
  const PendingTransaction& pending = transaction_.value();
  for (const auto& [key, state] : pending.watched_states) {
    if (transaction.get_key(key).watch_state() != state) return replies_.add_null_array();
  }
  replies_.start_array(pending.commands.size());
  for (const QueuedCommand& queued : pending.commands) {
    const std::vector<std::string_view> arguments(queued.arguments.begin(), queued.arguments.end());
    try {
      queued.command->run({arguments, transaction, replies_});
    } catch (const CommandError& error) {
      replies_.add_error(error.what());
    }
  }
}

}  // namespace coblob::resp
