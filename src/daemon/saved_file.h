// The file in which a stopped node keeps its replicas.
//
//   file    = "COBLOBRF", u32 format version, record(FileHeader), replica..., u64 XXH3 of all preceding bytes
//   replica = record(ReplicaHeader), blob...
//   blob    = record(BlobHeader), the bytes of the value
//   record  = u32 size, the structure in the encoding of base/codec.h
#pragma once

#include <cstdio>
#include <stdexcept>

#include "protocol/saved_state.h"

namespace coblob::daemon {

inline constexpr uint32_t kSavedFileVersion = 1;

struct SavedFile {
  std::string cluster_name;
  std::string node_name;
  std::chrono::system_clock::time_point save_time;
  protocol::SavedState state;
};

// The file is truncated, fails its checksum or is not a saved file at all.
class DamagedFileError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Streams the values without copying them in memory. Does not flush. Throws std::system_error.
void write_saved_file(std::FILE* stream, const SavedFile& file);

// Accepts untrusted input of file_size bytes, and uses memory in proportion to it. Throws DamagedFileError, or another
// std::runtime_error for an I/O error or another format version.
SavedFile read_saved_file(std::FILE* stream, uint64_t file_size, ValueAllocator& allocator);

// Shortens each time to live by the time from file.save_time to now. An expired one stays positive, since 0 is
// unlimited.
void subtract_downtime(SavedFile& file, std::chrono::system_clock::time_point now);

}  // namespace coblob::daemon
