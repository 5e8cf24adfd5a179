// The file in which a stopped node keeps its replicas.
//
//   file    = "COBLOBRF", u32 format version, headers, replica..., checksum
//   headers = record(FileHeader), record(EtcdHeader), record(the rolled-back incarnations), record(the record log)
//   replica = record(ReplicaHeader), blob...
//   blob    = record(BlobHeader), the bytes of the value unless an earlier replica has them
//   record  = u32 size, the structure in the encoding of base/codec.h
//
// The checksum is the u64 XXH3 of all preceding bytes. From release 0.5.0 on, the format version is the cluster
// version, and also that of the records' encoding. Versions 1 to 3 have that many headers, and 1 and 2 repeat a value
// in each replica. Every later release must read all versions.
#pragma once

#include <cstdio>
#include <span>
#include <stdexcept>

#include "daemon/mapped_file.h"
#include "protocol/format/saved_state.h"

namespace coblob::daemon {

struct SavedFile {
  std::string cluster_name;
  std::string node_name;

  protocol::SavedState state;
};

// The file is truncated, fails its checksum or is not a saved file at all.
class DamagedFileError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The replicas of sources follow those of file, and are not copied in memory. Does not flush. Throws std::system_error.
void write_saved_file(std::FILE* stream, const SavedFile& file, std::span<const protocol::ReplicaSource> sources = {});

// Accepts untrusted input, and uses memory in proportion to it. Throws DamagedFileError, or another
// std::runtime_error for an I/O error or another format version. Replicas with the same blob share its buffer.
SavedFile read_saved_file(const MappedFile& input, ValueAllocator& allocator);

// The same, but keeps only the records and their log: the result has no replicas and no incarnations.
SavedFile read_saved_records(const MappedFile& input);

}  // namespace coblob::daemon
