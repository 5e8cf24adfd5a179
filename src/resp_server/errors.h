// The exceptions that end a command. A message is the text of an error reply, and starts with the error's code.
#pragma once

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <stdexcept>

#include "coblob/result.h"

namespace coblob::resp {

// The command was invalid and had no effect. The other commands of its transaction still run.
class CommandError : public std::runtime_error {
 public:
  template <typename... Values>
  explicit CommandError(fmt::format_string<Values...> format, Values&&... values)
      : std::runtime_error(fmt::format(format, std::forward<Values>(values)...)) {}
};

// A call of the client failed, or a limit was reached. It ends the whole transaction.
class StoreError : public std::runtime_error {
 public:
  StoreError(Status status, std::string_view message)
      : std::runtime_error(fmt::format("{} {}", get_error_code(status), message)), status_(status) {}
  explicit StoreError(const Outcome& outcome) : StoreError(outcome.get_status(), outcome.get_message()) {}

  Status get_status() const { return status_; }

 private:
  static std::string get_error_code(Status status) {
    if (status == Status::kInvalidArgument) return "ERR";
    if (status == Status::kOutOfMemory) return "OOM";
    if (status == Status::kPermissionDenied) return "NOPERM";
    return absl::AsciiStrToUpper(get_status_name(status));
  }

  Status status_;
};

// An event loop cannot finish the command. It had no effect, and starts again on a thread that may block.
struct WouldBlock {};

// Throws unless the outcome is kOk or kNotFound.
inline void check_read(const Outcome& outcome) {
  if (!outcome && outcome.get_status() != Status::kNotFound) throw StoreError(outcome);
}

}  // namespace coblob::resp
