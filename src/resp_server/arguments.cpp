#include "resp_server/arguments.h"

#include <absl/strings/escaping.h>

#include <charconv>

#include "base/types.h"
#include "resp_server/errors.h"

namespace coblob::resp {
namespace {

constexpr size_t kMaxQuotedSize = 64;
constexpr std::chrono::years kMaxExpiryDelay(100);

template <typename Integer>
std::optional<Integer> parse_canonical_number(std::string_view text) {
  Integer value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  const fmt::format_int canonical(value);
  return text == std::string_view(canonical.data(), canonical.size()) ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string quote_argument(std::string_view argument) {
  return fmt::format("'{}{}'", absl::CHexEscape(std::string(argument.substr(0, kMaxQuotedSize))),
                     argument.size() > kMaxQuotedSize ? "..." : "");
}

void throw_syntax_error(std::string_view argument) {
  throw CommandError("ERR syntax error at {}", quote_argument(argument));
}

void validate_key(std::string_view key) {
  if (key.empty() || key.size() > kMaxKeySize) {
    throw CommandError("ERR the key has {} bytes, but must have 1 to {}", key.size(), kMaxKeySize);
  }
}

int64_t parse_integer(std::string_view argument) {
  if (const auto value = parse_canonical_number<int64_t>(argument)) return *value;
  throw CommandError("ERR value is not an integer or out of range");
}

uint64_t parse_version(std::string_view argument) {
  if (const auto value = parse_canonical_number<uint64_t>(argument)) return *value;
  throw CommandError("ERR the version {} is not an unsigned 64-bit integer", quote_argument(argument));
}

std::optional<ExpiryUnit> find_expiry_unit(std::string_view argument) {
  using namespace std::chrono_literals;
  if (is_keyword(argument, "EX")) return ExpiryUnit{1s};
  if (is_keyword(argument, "PX")) return ExpiryUnit{1ms};
  if (is_keyword(argument, "EXAT")) return ExpiryUnit{1s, true};
  if (is_keyword(argument, "PXAT")) return ExpiryUnit{1ms, true};
  return std::nullopt;
}

Clock::duration ExpiryTime::get_time_to_live() const {
  return std::max(unix_time ? *unix_time - std::chrono::system_clock::now().time_since_epoch() : duration,
                  Clock::duration(1));
}

ExpiryTime parse_expiry(std::string_view argument, ExpiryUnit unit, bool must_be_positive) {
  const int64_t count = parse_integer(argument);
  if (count <= 0 && must_be_positive) throw CommandError("ERR invalid expire time {}: it must be positive", count);
  const Clock::duration origin =
      unit.is_unix_time ? std::chrono::system_clock::now().time_since_epoch() : Clock::duration();
  if (count > (origin + kMaxExpiryDelay) / unit.duration) {
    throw CommandError("ERR invalid expire time {}: it must be within {} years", count, kMaxExpiryDelay.count());
  }
  const Clock::duration time = std::max<int64_t>(count, 0) * unit.duration;
  return {std::max(time - origin, Clock::duration()), unit.is_unix_time ? std::optional(time) : std::nullopt};
}

}  // namespace coblob::resp
