// Finds a command by its name, and explains why the others are refused.
#pragma once

#include "resp_server/arguments.h"
#include "resp_server/errors.h"
#include "resp_server/request_parser.h"

namespace coblob::resp {

// Returns nullptr if commands has no such name. Throws CommandError if the number of arguments is wrong.
template <typename Command>
const Command* find_command(std::span<const Command> commands, Arguments arguments) {
  for (const Command& command : commands) {
    if (!is_keyword(arguments[0], command.name)) continue;
    if (arguments.size() >= command.min_argument_count && arguments.size() <= command.max_argument_count) {
      return &command;
    }
    throw CommandError("ERR wrong number of arguments for '{}' command",
                       absl::AsciiStrToLower(std::string(command.name)));
  }
  return nullptr;
}

[[noreturn]] void throw_unsupported_command(std::string_view name);

}  // namespace coblob::resp
