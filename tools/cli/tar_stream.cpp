#include "cli/tar_stream.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <system_error>
#include <utility>

namespace coblob::cli {
namespace {

// Small enough that a block is still in the CPU's cache when it is hashed and copied.
constexpr size_t kReadBlockSize = 256 << 10;
constexpr uint64_t kEvictionStep = 32 << 20;

std::string get_archive_error(archive* handle) {
  const char* text = archive_error_string(handle);
  return text != nullptr ? text : "libarchive failed";
}

}  // namespace

TarWriter::TarWriter(std::function<void(std::string_view)> write_bytes) : write_bytes_(std::move(write_bytes)) {
  const auto forward_bytes = [](archive*, void* context, const void* data, size_t size) -> la_ssize_t {
    auto& writer = *static_cast<TarWriter*>(context);
    try {
      writer.write_bytes_({static_cast<const char*>(data), size});
      return static_cast<la_ssize_t>(size);
    } catch (const std::exception&) {
      writer.write_error_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  };
  check_result(archive_write_set_format_ustar(archive_.get()));
  check_result(archive_write_set_bytes_per_block(archive_.get(), 0));  // Saves a copy of each value.
  check_result(archive_write_open(archive_.get(), this, nullptr, forward_bytes, nullptr));
  archive_entry_set_mode(entry_.get(), AE_IFREG | 0600);
  archive_entry_set_mtime(entry_.get(), std::time(nullptr), 0);
}

TarWriter::~TarWriter() { archive_write_fail(archive_.get()); }

void TarWriter::write_member(const std::string& name, std::string_view contents) {
  archive_entry_set_pathname(entry_.get(), name.c_str());
  archive_entry_set_size(entry_.get(), static_cast<la_int64_t>(contents.size()));
  check_result(archive_write_header(archive_.get(), entry_.get()));
  if (!contents.empty()) check_result(archive_write_data(archive_.get(), contents.data(), contents.size()));
}

void TarWriter::finish_archive() { check_result(archive_write_close(archive_.get())); }

void TarWriter::check_result(la_ssize_t result) const {
  if (write_error_) std::rethrow_exception(write_error_);
  if (result < ARCHIVE_OK) throw std::runtime_error("cannot write the archive: " + get_archive_error(archive_.get()));
}

TarReader::TarReader(int descriptor) : descriptor_(descriptor) {
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_SEQUENTIAL);
  check_result(archive_read_support_format_tar(archive_.get()));
  // Otherwise anything after the trailer would be ignored.
  check_result(archive_read_set_options(archive_.get(), "tar:read_concatenated_archives"));
  check_result(archive_read_open_fd(archive_.get(), descriptor, kReadBlockSize));
}

std::optional<TarReader::Member> TarReader::read_header() {
  if (get_offset() >= evicted_size_ + kEvictionStep) {
    const uint64_t size = (get_offset() - evicted_size_) / kEvictionStep * kEvictionStep;
    posix_fadvise(descriptor_, evicted_size_, size, POSIX_FADV_DONTNEED);
    evicted_size_ += size;
  }
  archive_entry* entry = nullptr;
  do {
    const int result = archive_read_next_header(archive_.get(), &entry);
    if (result == ARCHIVE_EOF) return std::nullopt;
    check_result(result);
  } while (archive_entry_filetype(entry) == AE_IFDIR);
  const char* name = archive_entry_pathname(entry);
  position_ = {.member_size = static_cast<uint64_t>(archive_entry_size(entry))};
  return Member{name != nullptr ? name : "", position_.member_size};
}

std::string_view TarReader::read_piece() {
  static constexpr std::array<char, 4096> kZeros{};
  if (!position_.block) read_block();
  // libarchive skips the holes of a sparse member.
  const uint64_t hole_size = position_.block_offset - std::min(position_.block_offset, position_.offset);
  std::string_view piece(kZeros.data(), std::min(hole_size, kZeros.size()));
  if (piece.empty()) piece = std::exchange(position_.block, std::nullopt).value_or("");
  position_.offset += piece.size();
  return piece;
}

void TarReader::read_block() {
  const void* data = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  int result = ARCHIVE_OK;
  while (result == ARCHIVE_OK && size == 0) result = archive_read_data_block(archive_.get(), &data, &size, &offset);
  const bool is_end = result == ARCHIVE_EOF;
  if (!is_end) check_result(result);
  position_.block = is_end ? std::string_view() : std::string_view(static_cast<const char*>(data), size);
  position_.block_offset = is_end ? position_.member_size : std::min<uint64_t>(offset, position_.member_size);
}

uint64_t TarReader::get_offset() const { return archive_filter_bytes(archive_.get(), 0); }

void TarReader::check_result(int result) const {
  if (result == ARCHIVE_OK) return;
  const std::string text = get_archive_error(archive_.get());
  if (text.starts_with("Error reading")) {
    throw ArchiveError("cannot read: " + std::generic_category().message(archive_errno(archive_.get())));
  }
  if (text == "Unrecognized archive format") {
    throw ArchiveError(
        "not a tar archive, or its first block is damaged or truncated; decompress a compressed one into a pipe");
  }
  if (absl::StartsWithIgnoreCase(text, "truncated")) {
    throw ArchiveError(fmt::format("the archive is truncated after byte {}", get_offset()));
  }
  throw ArchiveError(fmt::format("the archive is damaged before byte {}: invalid tar header ({})", get_offset(), text));
}

}  // namespace coblob::cli
