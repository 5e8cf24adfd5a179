// The daemon's log on standard error, which can delay neither the daemon's work nor its exit.
#pragma once

#include <spdlog/common.h>

#include <optional>
#include <string>

namespace coblob::daemon {

// Starts a thread that writes the log. While standard error blocks, the oldest queued messages are dropped.
void start_logging(spdlog::level::level_enum level);

// Writes the queued messages, and then failure. If standard error blocks for 2 s, it ends the process instead of
// returning, with EXIT_FAILURE if there is a failure.
void finish_logging(const std::optional<std::string>& failure);

}  // namespace coblob::daemon
