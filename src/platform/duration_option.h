#pragma once

#include <absl/time/time.h>

#include <CLI/App.hpp>
#include <chrono>
#include <string>

namespace coblob {

// Accepts a positive number of seconds, or a duration such as "250ms" or "1h30m". name is that of the option.
inline std::chrono::nanoseconds parse_duration(const std::string& name, const std::string& text) {
  absl::Duration parsed;
  const bool is_valid = absl::ParseDuration(text, &parsed) || absl::ParseDuration(text + "s", &parsed);
  if (!is_valid || parsed < absl::Nanoseconds(1)) {
    throw CLI::ValidationError(name, "'" + text + "' is not a positive duration such as 10, 250ms or 1h30m");
  }
  return absl::ToChronoNanoseconds(parsed);
}

inline void add_duration_option(CLI::App& command, const std::string& name, std::chrono::nanoseconds& duration,
                                const std::string& description) {
  const auto store_duration = [name, &duration](const std::string& text) { duration = parse_duration(name, text); };
  command.add_option_function<std::string>(name, store_duration, description)->type_name("DURATION");
}

}  // namespace coblob
