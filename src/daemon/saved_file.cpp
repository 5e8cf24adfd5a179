#include "daemon/saved_file.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/key_hash.h"
#include "platform/system_error.h"

namespace coblob::daemon {
namespace {

using protocol::SavedBlob;
using protocol::SavedReplica;

using Magic = std::array<char, 8>;
constexpr Magic kMagic = {'C', 'O', 'B', 'L', 'O', 'B', 'R', 'F'};

struct FileHeader {
  std::string cluster_name;
  std::string node_name;
  Duration save_time{};  // Since the Unix epoch.
  uint64_t cluster_id = 0;
  std::vector<NodeId> incarnations;
  uint64_t replica_count = 0;
};

struct ReplicaHeader {
  std::string protocol_header;
  uint64_t blob_count = 0;
};

struct BlobHeader {
  SavedBlob blob;  // With a null value.
  std::optional<uint32_t> value_size;
};

class Checksum {
 public:
  Checksum() { XXH3_64bits_reset(&state_); }
  void add_bytes(const void* data, size_t size) { XXH3_64bits_update(&state_, data, size); }
  uint64_t get_digest() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

class FileWriter {
 public:
  explicit FileWriter(std::FILE* stream) : stream_(stream) {}

  void write_bytes(const void* data, size_t size) {
    if (size == 0) return;
    checksum_.add_bytes(data, size);
    if (std::fwrite(data, 1, size, stream_) != size) throw_errno("write");
  }
  void write_scalar(const auto& scalar) { write_bytes(&scalar, sizeof(scalar)); }
  void write_record(const auto& record) {
    const std::string bytes = encode_object(record);
    write_scalar(static_cast<uint32_t>(bytes.size()));
    write_bytes(bytes.data(), bytes.size());
  }
  void write_checksum() { write_scalar(checksum_.get_digest()); }

 private:
  Checksum checksum_;
  std::FILE* stream_;
};

class FileReader {
 public:
  FileReader(std::FILE* stream, uint64_t file_size) : stream_(stream), file_size_(file_size) {}

  void require(bool condition, std::string_view damage) const {
    if (!condition) throw DamagedFileError(fmt::format("{} at offset {} of {}", damage, offset_, file_size_));
  }
  void require_remaining_bytes(size_t size) const { require(size <= file_size_ - offset_, "truncated data"); }

  void read_bytes(void* data, size_t size) {
    if (size == 0) return;
    require_remaining_bytes(size);
    const bool is_complete = std::fread(data, 1, size, stream_) == size;
    if (std::ferror(stream_)) throw_errno("read");
    require(is_complete, "truncated data");
    checksum_.add_bytes(data, size);
    offset_ += size;
  }
  template <typename Scalar>
  Scalar read_scalar() {
    Scalar scalar{};
    read_bytes(&scalar, sizeof(scalar));
    return scalar;
  }
  template <typename Record>
  Record read_record() {
    const auto size = read_scalar<uint32_t>();
    require_remaining_bytes(size);
    record_bytes_.resize(size);
    read_bytes(record_bytes_.data(), size);
    std::optional<Record> record = decode_object<Record>(record_bytes_);
    require(record.has_value(), "malformed record");
    return std::move(*record);
  }
  void verify_checksum() {
    const uint64_t expected_digest = checksum_.get_digest();
    require(read_scalar<uint64_t>() == expected_digest, "checksum mismatch");
    require(offset_ == file_size_, "trailing data");
  }

 private:
  Checksum checksum_;
  std::FILE* stream_;
  uint64_t file_size_;
  uint64_t offset_ = 0;
  std::vector<std::byte> record_bytes_;
};

void write_blob(FileWriter& writer, const SavedBlob& blob) {
  BlobHeader header{blob};
  header.blob.value = nullptr;
  if (blob.value) header.value_size = blob.value->size();
  writer.write_record(header);
  if (blob.value) writer.write_bytes(blob.value->data(), blob.value->size());
}

SavedBlob read_blob(FileReader& reader, ValueAllocator& allocator) {
  auto header = reader.read_record<BlobHeader>();
  if (header.value_size) {
    reader.require(*header.value_size <= kMaxValueSize, "oversized value");
    reader.require_remaining_bytes(*header.value_size);
    MutableValue value = allocator.allocate_value(*header.value_size);
    reader.read_bytes(value->data(), value->size());
    header.blob.value = std::move(value);
  }
  return std::move(header.blob);
}

SavedReplica read_replica(FileReader& reader, ValueAllocator& allocator) {
  auto header = reader.read_record<ReplicaHeader>();
  SavedReplica replica{std::move(header.protocol_header)};
  while (replica.blobs.size() < header.blob_count) replica.blobs.push_back(read_blob(reader, allocator));
  return replica;
}

}  // namespace

void write_saved_file(std::FILE* stream, const SavedFile& file) {
  FileWriter writer(stream);
  writer.write_scalar(kMagic);
  writer.write_scalar(kSavedFileVersion);
  writer.write_record(FileHeader{file.cluster_name, file.node_name, file.save_time.time_since_epoch(),
                                 file.state.cluster_id, file.state.incarnations, file.state.replicas.size()});
  for (const SavedReplica& replica : file.state.replicas) {
    writer.write_record(ReplicaHeader{replica.header, replica.blobs.size()});
    for (const SavedBlob& blob : replica.blobs) write_blob(writer, blob);
  }
  writer.write_checksum();
}

SavedFile read_saved_file(std::FILE* stream, uint64_t file_size, ValueAllocator& allocator) {
  FileReader reader(stream, file_size);
  reader.require(reader.read_scalar<Magic>() == kMagic, "wrong file signature");
  if (const auto version = reader.read_scalar<uint32_t>(); version != kSavedFileVersion) {
    throw std::runtime_error(
        fmt::format("it has format version {}, but this coblobd reads version {}", version, kSavedFileVersion));
  }
  auto header = reader.read_record<FileHeader>();
  SavedFile file{std::move(header.cluster_name),
                 std::move(header.node_name),
                 std::chrono::system_clock::time_point(header.save_time),
                 {.cluster_id = header.cluster_id, .incarnations = std::move(header.incarnations)}};
  while (file.state.replicas.size() < header.replica_count)
    file.state.replicas.push_back(read_replica(reader, allocator));
  reader.verify_checksum();
  return file;
}

void subtract_downtime(SavedFile& file, std::chrono::system_clock::time_point now) {
  if (now <= file.save_time) return;
  for (SavedReplica& replica : file.state.replicas) {
    for (SavedBlob& blob : replica.blobs) {
      if (blob.time_to_live > Duration::zero()) {
        blob.time_to_live = std::max(blob.time_to_live - (now - file.save_time), Duration(1));
      }
    }
  }
  file.save_time = now;
}

}  // namespace coblob::daemon
