// The file in which a stopped node keeps its replicas.
//
//   file    = "COBLOBRF", u32 format version, replica..., headers, footer, checksum
//   headers = FileHeader, EtcdHeader, the rolled-back incarnations and the record log, encoded together
//   footer  = u64 offset of the headers, u64 XXH3 of the headers and that offset, seeded with the format version
//   replica = record(ReplicaHeader), blob...
//   blob    = record(BlobHeader), the bytes of the value unless an earlier replica has them
//   record  = u32 size, the structure in the encoding of base/codec.h
//
// The checksum is the u64 XXH3 of all preceding bytes. The headers are last and have a checksum of their own, so that a
// daemon can serve while it writes or reads the replicas. From release 0.5.0 on, the format version is the cluster
// version, and also that of the records' encoding. Versions 1 to 3 have that many headers, as records before the
// replicas, and no footer; 1 and 2 repeat a value in each replica. Every later release must read all versions.
#pragma once

#include <cstdio>
#include <memory>
#include <span>
#include <stdexcept>

#include "daemon/mapped_file.h"
#include "protocol/format/load_steps.h"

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

// Writes one file to stream, and does not flush. The methods throw std::system_error.
class SavedFileWriter {
 public:
  SavedFileWriter(std::FILE* stream, protocol::ClusterVersion version);
  ~SavedFileWriter();

  // They are not copied in memory.
  void write_replicas(std::span<const protocol::ReplicaSource> sources);
  // Ends the file with all of file except its replicas.
  void write_headers(const SavedFile& file);

 private:
  class Output;
  std::unique_ptr<Output> output_;
  uint64_t replica_count_ = 0;
};

// The replicas of sources follow those of file, and are not copied in memory. Does not flush. Throws std::system_error.
void write_saved_file(std::FILE* stream, const SavedFile& file, std::span<const protocol::ReplicaSource> sources = {});

// Accepts untrusted input, and uses memory in proportion to it. Throws DamagedFileError, or another
// std::runtime_error for an I/O error or another format version. Replicas with the same blob share its buffer.
SavedFile read_saved_file(const MappedFile& input, ValueAllocator& allocator);

// The same, but passes the replicas to add_step before the file is verified, and returns their number.
uint64_t stream_saved_replicas(const MappedFile& input, ValueAllocator& allocator,
                               const protocol::LoadStepSink& add_step);

// As read_saved_file, but leaves the blobs unloaded, and unverified if the file has a footer: see
// SavedState::has_unloaded_replicas.
SavedFile read_saved_identity(const MappedFile& input, ValueAllocator& allocator);

// The same, but keeps only the records and their log: the result has no replicas and no incarnations.
SavedFile read_saved_records(const MappedFile& input);

}  // namespace coblob::daemon
