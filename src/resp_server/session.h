// Executes the requests of one connection, and holds its authentication and its MULTI state.
#pragma once

#include <map>

#include "resp_server/credentials.h"
#include "resp_server/key_commands.h"

namespace coblob::resp {

class Session {
 public:
  Session(ServerState& server, std::shared_ptr<const Credentials> credentials, ReplyBuffer& replies);

  // Adds one reply and returns true. It may block until deadline. Without one, it can return false and have no effect.
  bool execute_request(Arguments arguments, std::optional<Clock::time_point> deadline);
  // Answers a request that was not parsed, which also fails an open transaction. command_name is empty if it is
  // unknown.
  void reject_request(std::string error, std::string_view command_name);

  const RequestLimits& get_request_limits() const;
  bool is_authenticated() const { return is_authenticated_; }
  bool has_ended() const { return has_ended_; }

  static bool is_get_request(Arguments arguments) { return arguments.size() == 2 && is_keyword(arguments[0], "GET"); }

 private:
  struct Command {
    std::string_view name;
    void (Session::*run)(Arguments arguments);
    size_t min_argument_count;
    size_t max_argument_count;
    bool precedes_authentication = false;
    bool runs_within_multi = false;
  };
  struct QueuedCommand {
    const KeyCommand* command;
    std::vector<std::string> arguments;
  };
  // The state from the first WATCH or MULTI until EXEC.
  struct PendingTransaction {
    explicit PendingTransaction(RequestMemory& request_memory) : memory(request_memory) {}

    std::map<std::string, WatchedState> watched_states;
    std::vector<QueuedCommand> commands;
    RequestMemory::Reservation memory;
    std::string first_key;
    bool has_several_keys = false;
    bool is_writing = false;
    bool is_queueing = false;
    bool has_failed = false;
  };
  // What WAIT reports. A write with an unknown outcome counts until a WAIT and then a successful write have followed
  // it.
  enum class WriteState : uint8_t { kReplicated, kUnknown, kReportedAsUnknown };

  static std::span<const Command> get_commands();
  bool is_queueing() const { return transaction_ && transaction_->is_queueing; }
  bool execute_cached_get(std::string_view key);
  void dispatch_request(Arguments arguments);
  void execute_key_command(const KeyCommand& command, Arguments arguments);
  void queue_command(const KeyCommand& command, Arguments arguments);
  void add_to_transaction(Arguments keys, Arguments stored_arguments);
  void run_queued_commands(Transaction& transaction);
  void run_transaction(TransactionScope scope, const std::function<void(Transaction&)>& run_commands);
  void require_blocking() const;

  void run_watch(Arguments arguments);
  void run_unwatch(Arguments arguments);
  void run_multi(Arguments arguments);
  void run_exec(Arguments arguments);
  void run_discard(Arguments arguments);

  // These are in session_commands.cpp.
  void authenticate_user(std::string_view user, std::string_view password);
  void set_client_name(std::string_view name);
  void run_auth(Arguments arguments);
  void run_hello(Arguments arguments);
  void run_client(Arguments arguments);
  void run_config(Arguments arguments);
  void run_info(Arguments arguments);
  void run_select(Arguments arguments);
  void run_scan(Arguments arguments);
  void run_wait(Arguments arguments);
  void run_reset(Arguments arguments);
  void run_quit(Arguments arguments);

  ServerState& server_;
  const std::shared_ptr<const Credentials> credentials_;
  ReplyBuffer& replies_;
  const int64_t id_;
  bool is_authenticated_;
  bool has_ended_ = false;
  std::optional<Clock::time_point> deadline_;  // Of the running request, if it may block.
  WriteState write_state_ = WriteState::kReplicated;
  int failed_authentication_count_ = 0;
  std::string client_name_;
  std::optional<PendingTransaction> transaction_;
};

}  // namespace coblob::resp
