// A bare mount point looks like a new disk, so the state directory names the disk log of its node.
//
// persistence.directory has a random ID in `log.id`. node.state_directory has that ID and the path of the log in
// `expected-log.id`, one on each line.
#pragma once

#include <filesystem>

namespace coblob::daemon {

// Throws std::runtime_error if state_directory names another log at the path log_directory.
void check_log_identity(const std::filesystem::path& state_directory, const std::filesystem::path& log_directory);
// Gives log_directory an ID unless it has one, and names it in state_directory. Throws std::runtime_error.
void store_log_identity(const std::filesystem::path& state_directory, const std::filesystem::path& log_directory);

}  // namespace coblob::daemon
