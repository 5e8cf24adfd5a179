// The commands that run in a Transaction.
#pragma once

#include "resp_server/request_parser.h"
#include "resp_server/transaction.h"

namespace coblob::resp {

struct CommandCall {
  KeyState& get_key() const { return transaction.get_key(arguments[1]); }

  Arguments arguments;
  Transaction& transaction;
  ReplyBuffer& replies;
};

enum class KeyPosition : uint8_t { kNone, kFirstArgument, kAllArguments };

struct KeyCommand {
  Arguments get_keys(Arguments arguments) const {
    if (key_position == KeyPosition::kAllArguments) return arguments.subspan(1);
    return arguments.subspan(1, key_position == KeyPosition::kNone ? 0 : 1);
  }

  std::string_view name;
  // Throws CommandError only before its first change and its first reply.
  void (*run)(const CommandCall& call) = nullptr;
  // The counts include the name.
  size_t min_argument_count = 0;
  size_t max_argument_count = 0;
  bool is_writing = false;
  KeyPosition key_position = KeyPosition::kFirstArgument;
  bool uses_versions = false;  // A change has no version until its transaction ends, so MULTI refuses the command.
};

std::span<const KeyCommand> get_key_commands();

}  // namespace coblob::resp
