// The archive format of `coblob export`, which docs/cli.md describes.
#pragma once

#include <chrono>
#include <deque>
#include <span>

#include "cli/blob_totals.h"
#include "cli/tar_stream.h"
#include "coblob/client.h"

namespace coblob::cli {

struct IndexEntry {
  std::string key;
  std::chrono::nanoseconds ttl{};  // Counts from the start of the export. Zero means unlimited.
  uint64_t size = 0;
  uint64_t checksum = 0;
  std::string dataset;  // Empty for a plain blob. See dataset_archive.h.
  bool is_evictable = false;
};

uint64_t compute_checksum(std::string_view value);

class ArchiveWriter {
 public:
  static constexpr size_t kMaxBatchLength = 1000;

  // See TarWriter for write_bytes. The archive has the settings of policies, but not their use.
  ArchiveWriter(std::function<void(std::string_view)> write_bytes, const std::string& prefix,
                std::span<const PolicyInfo> policies = {});

  // values[i] belongs to entries[i].
  void write_batch(std::span<const IndexEntry> entries, std::span<const std::string_view> values);
  void finish_archive();
  const BlobTotals& get_totals() const { return totals_; }

 private:
  void write_metadata(const std::string& name, const std::string& text);

  TarWriter tar_;
  uint64_t batch_count_ = 0;
  uint64_t metadata_checksum_ = 0;
  BlobTotals totals_;
};

// True if a regular file has its end marker exactly where ArchiveWriter puts it. Reads one block.
bool has_end_marker(int descriptor, uint64_t file_size);

struct ExportTime {
  std::chrono::system_clock::time_point time;
  bool is_ttl_start = false;  // Otherwise each IndexEntry::ttl counts from a later, unrecorded time.
};

// Each method throws ArchiveError with the cause and the position if the archive is not intact.
class ArchiveReader {
 public:
  explicit ArchiveReader(int descriptor);

  // Returns the next blob once its checksums match, or nullopt after the end marker, at the end of the input. Its
  // bytes replace those of value, unless that is null.
  std::optional<IndexEntry> read_blob(std::string* value);
  const BlobTotals& get_totals() const { return totals_; }
  uint64_t get_offset() const { return tar_.get_offset(); }
  ExportTime get_export_time() const { return export_time_; }
  const std::vector<PolicyInfo>& get_policies() const { return policies_; }

 private:
  std::optional<TarReader::Member> find_next_member();
  TarReader::Member read_member_header();
  // Reads the rest of the input, and throws if a name there starts with expected_name.
  void check_member_order(const TarReader::Member& member, const std::string& expected_name);
  // Throws unless the name of member starts with expected_name.
  void check_member_name(const TarReader::Member& member, const std::string& expected_name);
  std::string read_metadata(const TarReader::Member& member);
  void read_archive_header();
  // Returns false if it has read the end marker instead.
  bool read_index();
  void read_value(const IndexEntry& entry, std::string* value);
  void check_end_marker(const std::string& text);

  TarReader tar_;
  ExportTime export_time_;
  std::vector<PolicyInfo> policies_;
  uint64_t batch_count_ = 0;
  size_t batch_value_count_ = 0;  // Of the values that have been read in the current batch.
  std::deque<IndexEntry> entries_;
  uint64_t metadata_checksum_ = 0;
  BlobTotals totals_;
};

}  // namespace coblob::cli
