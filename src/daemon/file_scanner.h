#pragma once

#include <deque>
#include <future>
#include <optional>

#include "daemon/mapped_file.h"
#include "daemon/value_loader.h"

namespace coblob::daemon {

// Consumes a file from start to end. Other threads read ahead and copy its values, and the pages behind them are freed.
class FileScanner {
 public:
  FileScanner(const MappedFile& file, ValueAllocator& allocator, protocol::LoadStepSink add_step)
      : file_(file), allocator_(allocator), add_step_(std::move(add_step)) {}

  // Returns once the bytes below end are in memory. Throws std::system_error.
  void read_until(uint64_t end);
  // bytes are part of the file, have been read, and follow those of the previous call. See ValueLoader.
  Value start_copy(ByteSpan bytes);
  void queue_step(protocol::LoadStep step) { get_loader().queue_step(std::move(step)); }
  void finish_copies();

 private:
  // Frees its pages once no copy needs them.
  struct Window {
    const MappedFile& file;
    ByteSpan bytes;

    Window(const MappedFile& mapped_file, const std::byte* start) : file(mapped_file), bytes(start, start) {}
    ~Window() { file.release_pages(bytes); }
  };

  ValueLoader& get_loader() { return loader_ ? *loader_ : loader_.emplace(allocator_, add_step_); }

  const MappedFile& file_;
  ValueAllocator& allocator_;
  const protocol::LoadStepSink add_step_;
  uint64_t read_end_ = 0;
  std::deque<std::future<void>> reads_;  // Of the ranges from read_end_ on.
  std::shared_ptr<Window> window_;
  std::optional<ValueLoader> loader_;  // A file without values starts no threads for it.
};

}  // namespace coblob::daemon
