// The names of the files in persistence.directory, and their loading.
#pragma once

#include <filesystem>
#include <map>

#include "protocol/persistence/disk_log_reader.h"

namespace coblob::daemon {

inline std::filesystem::path get_log_lock_path(const std::filesystem::path& directory) {
  return directory / "log.lock";
}
std::filesystem::path get_segment_path(const std::filesystem::path& directory, uint64_t segment);
// Returns the size of each segment by its number. Throws std::system_error.
std::map<uint64_t, uint64_t> list_segment_files(const std::filesystem::path& directory);

// Runs protocol::load_disk_log, and logs the result. Throws std::runtime_error naming the directory and the cause.
void load_disk_log_files(const std::filesystem::path& directory, const std::string& node_name,
                         ValueAllocator& allocator, protocol::SavedState& state,
                         protocol::LoadScope scope = protocol::LoadScope::kAll,
                         const protocol::LoadStepSink& add_step = {});

}  // namespace coblob::daemon
