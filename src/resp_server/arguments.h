// Conversions of single arguments. Each throws CommandError if its argument is invalid.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace coblob::resp {

using Clock = std::chrono::steady_clock;

// A duration counts from the write, however long that waits. A Unix time is fixed.
struct ExpiryTime {
  Clock::duration duration{};  // Of a Unix time, from when it was parsed. Zero if the time had passed then.
  std::optional<std::chrono::nanoseconds> unix_time;

  bool has_passed() const { return duration == Clock::duration(); }
  // The result is positive.
  Clock::duration get_time_to_live() const;
};
// When a blob expires, or nullopt for never.
using Expiry = std::optional<ExpiryTime>;

// Compares without regard to case. keyword is in upper case.
inline bool is_keyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, [](char byte, char expected) {
    return (byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte) == expected;
  });
}

// Returns a short, printable form for an error message.
std::string quote_argument(std::string_view argument);

[[noreturn]] void throw_syntax_error(std::string_view argument);
void validate_key(std::string_view key);
// Accepts only the canonical decimal form, as Redis does.
int64_t parse_integer(std::string_view argument);
uint64_t parse_version(std::string_view argument);

struct ExpiryUnit {
  std::chrono::milliseconds duration;
  bool is_unix_time = false;
};

// Recognizes EX, PX, EXAT and PXAT.
std::optional<ExpiryUnit> find_expiry_unit(std::string_view argument);
ExpiryTime parse_expiry(std::string_view argument, ExpiryUnit unit, bool must_be_positive);

}  // namespace coblob::resp
