#include "resp_server/key_commands.h"

#include "base/types.h"
#include "resp_server/errors.h"

namespace coblob::resp {
namespace {

using std::chrono::milliseconds;

constexpr int64_t kSecond = 1000;  // In milliseconds.
constexpr int64_t kMillisecond = 1;

SharedBytes share_string(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  return {*owner, owner};
}

void add_value_or_null(KeyState& key, ReplyBuffer& replies) {
  const SharedBytes& value = key.get_value();
  if (key.is_present()) return replies.add_value(value);
  replies.add_null();
}

// Advances index to the value of the option at index.
std::string_view take_option_value(Arguments arguments, size_t& index) {
  if (index + 1 == arguments.size()) throw_syntax_error(arguments[index]);
  return arguments[++index];
}

void run_ping(const CommandCall& call) {
  if (call.arguments.size() == 1) return call.replies.add_status("PONG");
  call.replies.add_value({call.arguments[1]});
}

void run_get(const CommandCall& call) { add_value_or_null(call.get_key(), call.replies); }

void run_mget(const CommandCall& call) {
  call.replies.start_array(call.arguments.size() - 1);
  for (const std::string_view key : call.arguments.subspan(1)) {
    add_value_or_null(call.transaction.get_key(key), call.replies);
  }
}

void run_getrange(const CommandCall& call) {
  int64_t first = parse_integer(call.arguments[2]);
  int64_t last = parse_integer(call.arguments[3]);
  const SharedBytes& value = call.get_key().get_value();
  const int64_t size = std::ssize(value.text);
  if (first < 0 && last < first) return call.replies.add_string("");
  if (first < 0) first = std::max<int64_t>(first + size, 0);
  if (last < 0) last = std::max<int64_t>(last + size, 0);
  last = std::min(last, size - 1);
  const std::string_view range = first > last ? "" : value.text.substr(first, last - first + 1);
  // A short range is copied, because the limit on replies would not count the rest of its value.
  call.replies.add_value({range, 2 * range.size() > value.text.size() ? value.owner : nullptr});
}

void run_strlen(const CommandCall& call) { call.replies.add_integer(static_cast<int64_t>(call.get_key().get_size())); }

void run_exists(const CommandCall& call) {
  call.replies.add_integer(std::ranges::count_if(
      call.arguments.subspan(1), [&](std::string_view key) { return call.transaction.get_key(key).is_present(); }));
}

void run_type(const CommandCall& call) { call.replies.add_status(call.get_key().is_present() ? "string" : "none"); }

template <int64_t kUnit>
void run_ttl(const CommandCall& call) {
  const Expiry expiry = call.get_key().get_expiry();
  if (!expiry) return call.replies.add_integer(call.get_key().is_present() ? -1 : -2);
  call.replies.add_integer((std::chrono::ceil<milliseconds>(expiry->get_time_to_live()).count() + kUnit / 2) / kUnit);
}

struct SetOptions {
  enum class Condition : uint8_t { kNone, kAbsent, kPresent, kEqual, kVersion };

  Condition condition = Condition::kNone;
  std::string_view operand;  // Of kEqual or kVersion.
  Expiry expiry;
  bool keeps_expiry = false;
  bool returns_previous_value = false;
  bool is_durable = false;
};

// Returns whether the argument at index is a condition.
bool parse_set_condition(Arguments arguments, size_t& index, bool uses_versions, SetOptions& options) {
  const std::string_view option = arguments[index];
  if (is_keyword(option, "NX")) {
    options.condition = SetOptions::Condition::kAbsent;
  } else if (!uses_versions && is_keyword(option, "XX")) {
    options.condition = SetOptions::Condition::kPresent;
  } else if (is_keyword(option, uses_versions ? "IFVERSION" : "IFEQ")) {
    options.condition = uses_versions ? SetOptions::Condition::kVersion : SetOptions::Condition::kEqual;
    options.operand = take_option_value(arguments, index);
  } else {
    return false;
  }
  return true;
}

// With uses_versions, these are the options of COBLOB.SET.
SetOptions parse_set_options(Arguments arguments, bool uses_versions) {
  SetOptions options;
  for (size_t index = 3; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_expiry = options.expiry || options.keeps_expiry;
    if (options.condition == SetOptions::Condition::kNone &&
        parse_set_condition(arguments, index, uses_versions, options)) {
      continue;
    }
    if (const std::optional<ExpiryUnit> unit = find_expiry_unit(option); unit && !has_expiry) {
      options.expiry = parse_expiry(take_option_value(arguments, index), *unit, /*must_be_positive=*/true);
    } else if (!uses_versions && !has_expiry && is_keyword(option, "KEEPTTL")) {
      options.keeps_expiry = true;
    } else if (!uses_versions && is_keyword(option, "GET")) {
      options.returns_previous_value = true;
    } else if (uses_versions && is_keyword(option, "DURABLE")) {
      options.is_durable = true;
    } else {
      throw_syntax_error(option);
    }
  }
  return options;
}

bool has_value(KeyState& key, std::string_view expected_value) {
  return key.get_value().text == expected_value && key.is_present();
}

bool apply_set(KeyState& key, std::string_view value, const SetOptions& options) {
  if (options.condition == SetOptions::Condition::kAbsent) return key.set_value_if_absent({value}, options.expiry);
  if (options.condition == SetOptions::Condition::kPresent && !key.is_present()) return false;
  if (options.condition == SetOptions::Condition::kEqual && !has_value(key, options.operand)) return false;
  if (options.keeps_expiry) {
    key.set_value_keeping_expiry({value});
  } else {
    key.set_value({value}, options.expiry);
  }
  return true;
}

void run_set(const CommandCall& call) {
  const SetOptions options = parse_set_options(call.arguments, /*uses_versions=*/false);
  if (options.returns_previous_value) run_get(call);
  const bool is_applied = apply_set(call.get_key(), call.arguments[2], options);
  if (options.returns_previous_value) return;
  if (is_applied) return call.replies.add_status("OK");
  call.replies.add_null();
}

void run_setnx(const CommandCall& call) {
  call.replies.add_integer(call.get_key().set_value_if_absent({call.arguments[2]}, {}) ? 1 : 0);
}

template <int64_t kUnit>
void run_setex(const CommandCall& call) {
  const Expiry expiry = parse_expiry(call.arguments[2], {milliseconds(kUnit)}, /*must_be_positive=*/true);
  call.get_key().set_value({call.arguments[3]}, expiry);
  call.replies.add_status("OK");
}

void run_getset(const CommandCall& call) {
  run_get(call);
  call.get_key().set_value({call.arguments[2]}, {});
}

void run_getdel(const CommandCall& call) {
  run_get(call);
  call.get_key().remove_value();
}

bool remove_expiry(KeyState& key) { return key.get_expiry() && key.set_expiry_if_present({}); }

void run_getex(const CommandCall& call) {
  const Arguments options = call.arguments.subspan(2);
  if (options.empty()) return run_get(call);
  const std::optional<ExpiryUnit> unit = find_expiry_unit(options[0]);
  if (options.size() == 1 ? !is_keyword(options[0], "PERSIST") : !unit) throw_syntax_error(options[0]);
  const Expiry expiry = unit ? parse_expiry(options[1], *unit, /*must_be_positive=*/true) : Expiry();
  run_get(call);
  if (!expiry) {
    remove_expiry(call.get_key());
  } else {
    call.get_key().set_expiry_if_present(expiry);
  }
}

void run_del(const CommandCall& call) { call.replies.add_integer(call.get_key().remove_value() ? 1 : 0); }

void run_delifeq(const CommandCall& call) {
  if (has_value(call.get_key(), call.arguments.back())) return run_del(call);
  call.replies.add_integer(0);
}

void run_delex(const CommandCall& call) {
  if (call.arguments.size() == 2) return run_del(call);
  if (call.arguments.size() != 4 || !is_keyword(call.arguments[2], "IFEQ")) throw_syntax_error(call.arguments[2]);
  run_delifeq(call);
}

template <bool kIsDecrement>
void run_increment(const CommandCall& call) {
  const int64_t amount = call.arguments.size() == 2 ? 1 : parse_integer(call.arguments[2]);
  KeyState& key = call.get_key();
  const std::string_view text = key.get_value().text;
  int64_t number = key.is_present() ? parse_integer(text) : 0;
  if (kIsDecrement ? __builtin_sub_overflow(number, amount, &number)
                   : __builtin_add_overflow(number, amount, &number)) {
    throw CommandError("ERR increment or decrement would overflow");
  }
  key.set_value_keeping_expiry(share_string(std::to_string(number)));
  call.replies.add_integer(number);
}

void run_append(const CommandCall& call) {
  KeyState& key = call.get_key();
  const std::string_view text = key.get_value().text;
  const size_t size = text.size() + call.arguments[2].size();
  if (size > kMaxValueSize) {
    throw CommandError("ERR the value would have {} bytes, but the limit is {}", size, kMaxValueSize);
  }
  key.set_value_keeping_expiry(share_string(fmt::format("{}{}", text, call.arguments[2])));
  call.replies.add_integer(static_cast<int64_t>(size));
}

struct ExpiryConditions {
  bool if_none = false;
  bool if_any = false;
  bool if_later = false;
  bool if_earlier = false;
};

ExpiryConditions parse_expiry_conditions(Arguments options) {
  ExpiryConditions conditions;
  for (const std::string_view option : options) {
    if (is_keyword(option, "NX")) {
      conditions.if_none = true;
    } else if (is_keyword(option, "XX")) {
      conditions.if_any = true;
    } else if (is_keyword(option, "GT")) {
      conditions.if_later = true;
    } else if (is_keyword(option, "LT")) {
      conditions.if_earlier = true;
    } else {
      throw_syntax_error(option);
    }
  }
  if (conditions.if_none && (conditions.if_any || conditions.if_later || conditions.if_earlier))
    throw CommandError("ERR NX and XX, GT or LT options at the same time are not compatible");
  if (conditions.if_later && conditions.if_earlier)
    throw CommandError("ERR GT and LT options at the same time are not compatible");
  return conditions;
}

bool are_conditions_met(const ExpiryConditions& conditions, const Expiry& expiry, const ExpiryTime& new_expiry) {
  const Clock::duration ttl = expiry ? expiry->get_time_to_live() : Clock::duration::max();
  const Clock::duration new_ttl = new_expiry.has_passed() ? Clock::duration() : new_expiry.get_time_to_live();
  return !(expiry ? conditions.if_none : conditions.if_any) && (!conditions.if_later || new_ttl > ttl) &&
         (!conditions.if_earlier || new_ttl < ttl);
}

template <int64_t kUnit, bool kIsUnixTime>
void run_expire(const CommandCall& call) {
  const ExpiryConditions conditions = parse_expiry_conditions(call.arguments.subspan(3));
  const ExpiryTime expiry =
      parse_expiry(call.arguments[2], {milliseconds(kUnit), kIsUnixTime}, /*must_be_positive=*/false);
  KeyState& key = call.get_key();
  const bool is_applied = call.arguments.size() == 3 || are_conditions_met(conditions, key.get_expiry(), expiry);
  call.replies.add_integer(is_applied && key.set_expiry_if_present(expiry) ? 1 : 0);
}

void run_persist(const CommandCall& call) { call.replies.add_integer(remove_expiry(call.get_key()) ? 1 : 0); }

// A version can exceed the signed integers of RESP, so it is a decimal string.
void run_versioned_get(const CommandCall& call) {
  KeyState& key = call.get_key();
  const SharedBytes& value = key.get_value();
  if (!key.is_present()) return call.replies.add_null_array();
  call.replies.start_array(2);
  call.replies.add_value(value);
  call.replies.add_string(std::to_string(key.get_stored_version()));
}

void add_written_version(const Outcome& outcome, ReplyBuffer& replies) {
  if (is_write_applied(outcome)) return replies.add_string(std::to_string(outcome.get_version()));
  replies.add_null();
}

void run_versioned_set(const CommandCall& call) {
  const SetOptions options = parse_set_options(call.arguments, /*uses_versions=*/true);
  WriteOptions write_options{.if_absent = options.condition == SetOptions::Condition::kAbsent,
                             .durable = options.is_durable};
  if (options.condition == SetOptions::Condition::kVersion) write_options.if_version = parse_version(options.operand);
  const BlobWrite write{.value = call.arguments[2], .expiry = options.expiry, .options = write_options};
  add_written_version(call.transaction.run_write(call.arguments[1], write), call.replies);
}

void run_versioned_del(const CommandCall& call) {
  WriteOptions options;
  for (size_t index = 2; index < call.arguments.size(); ++index) {
    if (!options.if_version && is_keyword(call.arguments[index], "IFVERSION")) {
      options.if_version = parse_version(take_option_value(call.arguments, index));
    } else if (is_keyword(call.arguments[index], "DURABLE")) {
      options.durable = true;
    } else {
      throw_syntax_error(call.arguments[index]);
    }
  }
  const BlobWrite write{.kind = BlobWrite::Kind::kRemove, .options = options};
  add_written_version(call.transaction.run_write(call.arguments[1], write), call.replies);
}

constexpr bool kReads = false;
constexpr bool kWrites = true;

constexpr KeyCommand kKeyCommands[] = {
    {"GET", run_get, 2, 2, kReads},
    {"SET", run_set, 3, SIZE_MAX, kWrites},
    {"MGET", run_mget, 2, SIZE_MAX, kReads, KeyPosition::kAllArguments},
    {"PING", run_ping, 1, 2, kReads, KeyPosition::kNone},
    {"ECHO", run_ping, 2, 2, kReads, KeyPosition::kNone},
    {"GETRANGE", run_getrange, 4, 4, kReads},
    {"STRLEN", run_strlen, 2, 2, kReads},
    {"EXISTS", run_exists, 2, SIZE_MAX, kReads, KeyPosition::kAllArguments},
    {"TYPE", run_type, 2, 2, kReads},
    {"TTL", run_ttl<kSecond>, 2, 2, kReads},
    {"PTTL", run_ttl<kMillisecond>, 2, 2, kReads},
    {"SETNX", run_setnx, 3, 3, kWrites},
    {"SETEX", run_setex<kSecond>, 4, 4, kWrites},
    {"PSETEX", run_setex<kMillisecond>, 4, 4, kWrites},
    {"GETSET", run_getset, 3, 3, kWrites},
    {"GETDEL", run_getdel, 2, 2, kWrites},
    {"GETEX", run_getex, 2, 4, kWrites},
    {"DEL", run_del, 2, SIZE_MAX, kWrites, KeyPosition::kAllArguments},
    {"UNLINK", run_del, 2, SIZE_MAX, kWrites, KeyPosition::kAllArguments},
    {"DELIFEQ", run_delifeq, 3, 3, kWrites},
    {"DELEX", run_delex, 2, 4, kWrites},
    {"INCR", run_increment<false>, 2, 2, kWrites},
    {"INCRBY", run_increment<false>, 3, 3, kWrites},
    {"DECR", run_increment<true>, 2, 2, kWrites},
    {"DECRBY", run_increment<true>, 3, 3, kWrites},
    {"APPEND", run_append, 3, 3, kWrites},
    {"EXPIRE", run_expire<kSecond, false>, 3, 5, kWrites},
    {"PEXPIRE", run_expire<kMillisecond, false>, 3, 5, kWrites},
    {"EXPIREAT", run_expire<kSecond, true>, 3, 5, kWrites},
    {"PEXPIREAT", run_expire<kMillisecond, true>, 3, 5, kWrites},
    {"PERSIST", run_persist, 2, 2, kWrites},
    {"COBLOB.GET", run_versioned_get, 2, 2, kReads, KeyPosition::kFirstArgument, true},
    {"COBLOB.SET", run_versioned_set, 3, SIZE_MAX, kWrites, KeyPosition::kFirstArgument, true},
    {"COBLOB.DEL", run_versioned_del, 2, SIZE_MAX, kWrites, KeyPosition::kFirstArgument, true},
};

}  // namespace

std::span<const KeyCommand> get_key_commands() { return kKeyCommands; }

}  // namespace coblob::resp
