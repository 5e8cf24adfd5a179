#include "cli/blob_archive.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/key_hash.h"

namespace coblob::cli {
namespace {

constexpr const char* kHeaderName = "coblob/header.tsv";
constexpr const char* kEndMarkerName = "coblob/end.tsv";
constexpr const char* kRepackCommand =
    "(echo coblob/header.tsv; for d in coblob/*/; do ls -U ${d}index.tsv ${d}[0-9]*; done; echo coblob/end.tsv) | "
    "tar -cf ordered.tar -T -";
constexpr std::string_view kFormatLine = "format\t1\n";
constexpr uint64_t kMaxMetadataSize = 8 << 20;  // An escaped key has at most 4 KiB, and the name of a dataset 2 KiB.
constexpr uint64_t kTarBlockSize = 512;
constexpr const char* kEvictableField = "evictable";
constexpr const char* kUnevictableField = "kept";

class ChecksumError : public ArchiveError {
 public:
  using ArchiveError::ArchiveError;
};

// Each checksum is the seed of the next, so a removed, repeated or moved batch is detected.
std::string format_checksum_line(std::string_view text, uint64_t& checksum) {
  checksum = XXH3_64bits_withSeed(text.data(), text.size(), checksum);
  return fmt::format("checksum\t{:016x}\n", checksum);
}

std::string format_end_marker(const BlobTotals& totals) {
  return fmt::format("blob_count\t{}\nsize\t{}\n", totals.blob_count, totals.size);
}

std::string make_batch_directory(uint64_t number) { return fmt::format("coblob/{:06}/", number); }

// The number makes the name unique. The rest is only for people, and is safe in any file system and shell.
std::string make_member_name(const std::string& directory, size_t number, std::string_view key) {
  std::string name = fmt::format("{}{:04}-", directory, number);
  for (const char byte : key.substr(0, TarWriter::kMaxNameSize - name.size())) {
    name += absl::ascii_isalnum(byte) || byte == '-' ? byte : '_';
  }
  return name;
}

IndexEntry parse_index_line(absl::string_view line) {
  const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
  IndexEntry entry;
  int64_t ttl = 0;
  const bool has_dataset = fields.size() == 5 && absl::CUnescape(fields[4], &entry.dataset) && !entry.dataset.empty();
  entry.is_evictable = fields.size() == 6 && fields[4].empty() && fields[5] == kEvictableField;
  if ((fields.size() != 4 && !has_dataset && !entry.is_evictable) || !absl::SimpleHexAtoi(fields[0], &entry.checksum) ||
      !absl::SimpleAtoi(fields[1], &entry.size) || entry.size > kMaxValueSize || !absl::SimpleAtoi(fields[2], &ttl) ||
      ttl < 0 || !absl::CUnescape(fields[3], &entry.key)) {
    throw ArchiveError(fmt::format("the index line \"{:.200}\" is malformed", absl::CHexEscape(line)));
  }
  entry.ttl = std::chrono::nanoseconds(ttl);
  return entry;
}

std::vector<PolicyInfo> parse_policies(const std::string& header) {
  std::vector<PolicyInfo> policies;
  for (const absl::string_view line : absl::StrSplit(header, '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    if (fields.front() != "policy") continue;
    PolicyInfo& info = policies.emplace_back();
    if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &info.policy.quota_bytes) ||
        (fields[2] != kEvictableField && fields[2] != kUnevictableField) || !absl::CUnescape(fields[3], &info.prefix)) {
      throw ArchiveError(fmt::format("the header line \"{:.200}\" is malformed", absl::CHexEscape(line)));
    }
    info.policy.is_evictable = fields[2] == kEvictableField;
  }
  return policies;
}

// Only release 0.2.0 wrote whole seconds. Its times to live count from unrecorded later times.
ExportTime parse_export_time(const std::string& header) {
  for (absl::string_view line : absl::StrSplit(header, '\n')) {
    absl::Time time;
    if (absl::ConsumePrefix(&line, "time\t") && absl::ParseTime(absl::RFC3339_full, line, &time, nullptr) &&
        time >= absl::UnixEpoch()) {
      return {absl::ToChronoTime(time), absl::StrContains(line, '.')};
    }
  }
  throw ArchiveError(fmt::format("{} has no valid time", kHeaderName));
}

}  // namespace

uint64_t compute_checksum(std::string_view value) { return XXH3_64bits(value.data(), value.size()); }

ArchiveWriter::ArchiveWriter(std::function<void(std::string_view)> write_bytes, const std::string& prefix,
                             std::span<const PolicyInfo> policies)
    : tar_(std::move(write_bytes)) {
  std::string header = fmt::format("{}prefix\t{}\ntime\t{}\n", kFormatLine, absl::CHexEscape(prefix),
                                   absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::Now(), absl::UTCTimeZone()));
  for (const PolicyInfo& info : policies) {
    header +=
        fmt::format("policy\t{}\t{}\t{}\n", info.policy.quota_bytes,
                    info.policy.is_evictable ? kEvictableField : kUnevictableField, absl::CHexEscape(info.prefix));
  }
  write_metadata(kHeaderName, header);
}

void ArchiveWriter::write_batch(std::span<const IndexEntry> entries, std::span<const std::string_view> values) {
  if (entries.empty()) return;
  std::string index;
  for (const IndexEntry& entry : entries) {
    fmt::format_to(std::back_inserter(index), "{:016x}\t{}\t{}\t{}", entry.checksum, entry.size, entry.ttl.count(),
                   absl::CHexEscape(entry.key));
    if (entry.is_evictable) index += fmt::format("\t\t{}", kEvictableField);
    index += entry.dataset.empty() ? "\n" : fmt::format("\t{}\n", absl::CHexEscape(entry.dataset));
  }
  const std::string directory = make_batch_directory(++batch_count_);
  write_metadata(directory + "index.tsv", index);
  for (size_t entry_index = 0; entry_index < entries.size(); ++entry_index) {
    tar_.write_member(make_member_name(directory, entry_index + 1, entries[entry_index].key), values[entry_index]);
    totals_.add_blob(entries[entry_index].size);
  }
}

void ArchiveWriter::finish_archive() {
  write_metadata(kEndMarkerName, format_end_marker(totals_));
  tar_.finish_archive();
}

void ArchiveWriter::write_metadata(const std::string& name, const std::string& text) {
  tar_.write_member(name, text + format_checksum_line(text, metadata_checksum_));
}

// The file ends with the marker's header block, its data block, and the two blocks of the trailer.
bool has_end_marker(int descriptor, uint64_t file_size) {
  std::array<char, TarWriter::kMaxNameSize + 1> name{};
  const auto offset = static_cast<off_t>(file_size - 4 * kTarBlockSize);
  return pread(descriptor, name.data(), name.size() - 1, offset) > 0 && std::string_view(name.data()) == kEndMarkerName;
}

ArchiveReader::ArchiveReader(int descriptor) : tar_(descriptor) { read_archive_header(); }

std::optional<IndexEntry> ArchiveReader::read_blob(std::string* value) {
  while (entries_.empty()) {
    if (!read_index()) return std::nullopt;
  }
  IndexEntry entry = std::move(entries_.front());
  entries_.pop_front();
  try {
    read_value(entry, value);
  } catch (const ArchiveError& error) {
    throw ArchiveError(fmt::format("{}, in the blob with key \"{}\"", error.what(), absl::CHexEscape(entry.key)));
  }
  totals_.add_blob(entry.size);
  return entry;
}

// Removes the parent directories, such as "./", that a name gets when the archive is unpacked and packed again.
std::optional<TarReader::Member> ArchiveReader::find_next_member() {
  std::optional<TarReader::Member> member = tar_.read_header();
  if (!member) return std::nullopt;
  if (const size_t offset = member->name.rfind("/coblob/"); offset != std::string::npos)
    member->name.erase(0, offset + 1);
  return member;
}

void ArchiveReader::check_member_order(const TarReader::Member& member, const std::string& expected_name) {
  while (const std::optional<TarReader::Member> later_member = find_next_member()) {
    if (!later_member->name.starts_with(expected_name)) continue;
    throw ArchiveError(fmt::format(
        "the archive was repacked in another order: \"{}\" precedes \"{}\"; unpack it and restore the order with `{}`",
        absl::CHexEscape(member.name), absl::CHexEscape(later_member->name), kRepackCommand));
  }
}

void ArchiveReader::check_member_name(const TarReader::Member& member, const std::string& expected_name) {
  if (member.name.starts_with(expected_name)) return;
  const std::string name = absl::CHexEscape(member.name);
  const uint64_t offset = get_offset();
  check_member_order(member, expected_name);
  if (expected_name == kHeaderName) {
    throw ArchiveError(fmt::format("not an archive of coblob export: its first member is \"{}\" instead of \"{}\"",
                                   name, kHeaderName));
  }
  throw ArchiveError(
      fmt::format("the archive is damaged before byte {}: it has \"{}\" instead of \"{}\", so members before it were "
                  "removed or renamed",
                  offset, name, expected_name));
}

TarReader::Member ArchiveReader::read_member_header() {
  std::optional<TarReader::Member> member = find_next_member();
  if (!member)
    throw ArchiveError(fmt::format("the archive is truncated: it has no end marker at byte {}", get_offset()));
  return std::move(*member);
}

// Returns the text before the checksum line.
std::string ArchiveReader::read_metadata(const TarReader::Member& member) {
  std::string text;
  for (std::string_view piece; member.size <= kMaxMetadataSize && !(piece = tar_.read_piece()).empty();) text += piece;
  const size_t line_offset = std::min(text.rfind("checksum\t"), text.size());
  const std::string checksum_line = text.substr(line_offset);
  text.resize(line_offset);
  if (checksum_line != format_checksum_line(text, metadata_checksum_)) {
    throw ChecksumError(
        fmt::format("the archive is damaged before byte {}: the checksum of {} does not match, or members before it "
                    "were removed or added",
                    get_offset(), absl::CHexEscape(member.name)));
  }
  return text;
}

void ArchiveReader::read_archive_header() {
  const TarReader::Member member = read_member_header();
  check_member_name(member, kHeaderName);
  const std::string text = read_metadata(member);
  if (!text.starts_with(kFormatLine)) {
    throw ArchiveError(fmt::format("the archive has \"{:.20}\", but this release reads only format 1",
                                   absl::CHexEscape(text.substr(0, text.find('\n')))));
  }
  export_time_ = parse_export_time(text);
  policies_ = parse_policies(text);
}

bool ArchiveReader::read_index() {
  const TarReader::Member member = read_member_header();
  const std::string index_name = make_batch_directory(++batch_count_) + "index.tsv";
  batch_value_count_ = 0;
  if (member.name == kEndMarkerName) {
    std::string text;
    try {
      text = read_metadata(member);
    } catch (const ChecksumError&) {
      check_member_order(member, index_name);
      throw;
    }
    check_end_marker(text);
    return false;
  }
  check_member_name(member, index_name);
  const std::string text = read_metadata(member);
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) entries_.push_back(parse_index_line(line));
  return true;
}

void ArchiveReader::read_value(const IndexEntry& entry, std::string* value) {
  const TarReader::Member member = read_member_header();
  check_member_name(member, make_member_name(make_batch_directory(batch_count_), ++batch_value_count_, {}));
  if (member.size != entry.size) {
    throw ArchiveError(fmt::format("the archive is damaged before byte {}: {} has {} bytes instead of {}", get_offset(),
                                   absl::CHexEscape(member.name), member.size, entry.size));
  }
  if (value != nullptr) {
    value->clear();
    value->reserve(entry.size);
  }
  XXH3_state_t state;
  XXH3_64bits_reset(&state);
  for (std::string_view piece; !(piece = tar_.read_piece()).empty();) {
    XXH3_64bits_update(&state, piece.data(), piece.size());
    if (value != nullptr) value->append(piece);
  }
  if (XXH3_64bits_digest(&state) != entry.checksum) {
    throw ArchiveError(fmt::format("the archive is damaged before byte {}: the checksum does not match", get_offset()));
  }
}

void ArchiveReader::check_end_marker(const std::string& text) {
  if (text != format_end_marker(totals_)) {
    throw ArchiveError(fmt::format("the archive is damaged: it has {} blobs of {} bytes, but its end marker is \"{}\"",
                                   totals_.blob_count, totals_.size, absl::CHexEscape(text)));
  }
  const uint64_t min_size = get_offset() + 2 * kTarBlockSize;
  if (const std::optional<TarReader::Member> member = tar_.read_header()) {
    throw ArchiveError(
        fmt::format("the archive continues after its end marker with \"{}\"; import one archive at a time",
                    absl::CHexEscape(member->name)));
  }
  if (get_offset() < min_size) throw ArchiveError("the archive is truncated: it lacks the trailer of a tar file");
}

}  // namespace coblob::cli
