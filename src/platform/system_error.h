#pragma once

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

namespace coblob {

// Throws std::system_error with the message "<operation>: <description of errno>".
[[noreturn]] inline void throw_errno(std::string_view operation) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(), std::string(operation));
}

// Returns the result of a system call, or calls throw_errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) throw_errno(operation);
  return result;
}

}  // namespace coblob
