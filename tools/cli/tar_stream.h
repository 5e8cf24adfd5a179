// Sequential access to the regular files of a tar archive. Failures throw std::runtime_error.
#pragma once

#include <archive.h>
#include <archive_entry.h>

#include <ctime>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace coblob::cli {

class TarWriter {
 public:
  static constexpr size_t kMaxNameSize = 100;

  // write_bytes gets the archive in pieces, which can be small, and may throw.
  explicit TarWriter(std::function<void(std::string_view)> write_bytes);
  // Writes nothing, so an archive without a call of finish_archive lacks its trailer.
  ~TarWriter();
  TarWriter(const TarWriter&) = delete;
  TarWriter& operator=(const TarWriter&) = delete;

  void write_member(const std::string& name, std::string_view contents);
  void finish_archive();

 private:
  void check_result(la_ssize_t result) const;

  std::function<void(std::string_view)> write_bytes_;
  std::exception_ptr write_error_;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_write_new(), archive_write_free};
  std::unique_ptr<archive_entry, void (*)(archive_entry*)> entry_{archive_entry_new(), archive_entry_free};
};

// The input cannot be read, is not an archive, or is truncated or damaged.
class ArchiveError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class TarReader {
 public:
  struct Member {
    std::string name;
    uint64_t size = 0;
  };

  // The page cache does not keep what has been read.
  explicit TarReader(int descriptor);

  // Skips directories. Returns nullopt at the end of the input.
  std::optional<Member> read_header();
  // Returns the next piece of the member, which is valid until the next call, or an empty one at its end.
  std::string_view read_piece();
  uint64_t get_offset() const;

 private:
  // The offsets count from the start of the current member.
  struct Position {
    uint64_t member_size = 0;
    uint64_t offset = 0;  // Of the next piece.
    uint64_t block_offset = 0;
    std::optional<std::string_view> block;  // Read but not returned yet. Empty at the end of the member.
  };

  void read_block();
  void check_result(int result) const;

  Position position_;
  int descriptor_;
  uint64_t evicted_size_ = 0;
  std::unique_ptr<archive, int (*)(archive*)> archive_{archive_read_new(), archive_read_free};
};

}  // namespace coblob::cli
