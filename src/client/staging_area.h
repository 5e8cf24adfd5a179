// The sparse memory file through which a worker hands large values to its daemon.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/extent_allocator.h"
#include "ipc/messages.h"
#include "platform/shared_memory.h"

namespace coblob::client {

class StagingExtent;

// A mapped range of the staging file. The whole file would exceed the address space that schedulers give a worker.
struct StagingWindow {
  uint64_t offset;
  Mapping mapping;
  std::atomic<size_t> buffer_count = 0;  // Of the extents whose bytes the application can access.

  std::byte* get_address(uint64_t file_offset) const { return mapping.data() + (file_offset - offset); }
};

// Thread-safe. Only the process that created an area allocates from it or changes it.
class StagingArea : public std::enable_shared_from_this<StagingArea> {
 public:
  // Throws std::system_error.
  StagingArea();

  // Marks all existing areas as the parent's. Call it in a forked child.
  static void disown_all_areas() { ++fork_depth_; }
  // Differs from that of each ancestor of this process.
  static uint32_t get_fork_depth() { return fork_depth_; }

  // Call prepare_fork before a fork, and one of the resume methods afterwards.
  void prepare_fork() { mutex_.lock(); }
  void resume_in_parent() { mutex_.unlock(); }
  // Releases the file, except for the windows of buffers. The threads and requests of the parent would keep it forever.
  void resume_in_child() noexcept;

  int get_descriptor() const { return file_.get(); }
  // Returns null if the file has no room. Throws std::system_error.
  std::shared_ptr<StagingExtent> allocate_extent(size_t value_size);
  // Returns the free pages to the system once no large extent has been in use for a few seconds.
  void trim_free_pages(Time now);

 private:
  friend class StagingExtent;
  using FreeExtents = BasicExtentAllocator<std::set>;

  bool is_owned() const { return creator_fork_depth_ == fork_depth_; }
  std::shared_ptr<StagingWindow> find_or_map_window(Extent extent);
  void unmap_unused_windows();
  FreeExtents& get_free_extents();
  void free_extent(uint64_t offset, size_t value_size);

  static inline uint32_t fork_depth_ = 0;

  const uint32_t creator_fork_depth_ = fork_depth_;
  FileDescriptor file_;
  std::atomic<uint64_t> next_token_;

  std::mutex mutex_;
  std::vector<std::shared_ptr<StagingWindow>> windows_;
  std::map<uint64_t, uint64_t> used_sizes_by_offset_;
  // The complement of the used extents. A change that fails for lack of memory resets it, and the next use rebuilds it.
  std::optional<FreeExtents> free_extents_;
  uint64_t used_end_ = 0;  // All bytes from this offset on are zero.
  std::optional<Time> trim_time_;
};

// Room for one value, preceded by its token (see ipc::StagedValue).
class StagingExtent {
 public:
  // The first reused_size bytes, a multiple of the page size, may hold earlier values. The others are zero.
  StagingExtent(std::shared_ptr<StagingArea> area, std::shared_ptr<StagingWindow> window, uint64_t offset,
                size_t value_size, size_t reused_size);
  StagingExtent(const StagingExtent&) = delete;
  StagingExtent& operator=(const StagingExtent&) = delete;
  ~StagingExtent();

  const StagingArea* get_area() const { return area_.get(); }
  std::span<std::byte> get_bytes() const;
  ipc::StagedValue get_reference() const;

  // One of these two must initialize a new extent. clear_bytes is for a Buffer: a write then takes no page fault.
  std::error_code write_value(ByteSpan value);
  std::error_code clear_bytes();
  // Makes the daemon discard every unfinished copy of a reference given out so far.
  void revoke_token();

 private:
  std::atomic_ref<uint64_t> get_token() const;
  void allocate_huge_pages();
  std::error_code populate_pages();

  std::shared_ptr<StagingArea> area_;
  std::shared_ptr<StagingWindow> window_;
  uint64_t offset_;
  size_t value_size_;
  size_t reused_size_;
  bool is_buffer_ = false;
};

}  // namespace coblob::client
