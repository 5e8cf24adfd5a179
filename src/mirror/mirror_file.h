#pragma once

#include "base/extent_allocator.h"
#include "mirror/config.h"
#include "mirror/layout.h"
#include "mirror/mirror_trimmer.h"
#include "mirror/page_committer.h"
#include "platform/available_memory.h"
#include "platform/shared_memory.h"

namespace coblob::mirror {

inline constexpr uint64_t kArenaBytesPerHotByte = 32;
inline constexpr uint64_t kArenaBytesPerLargeTierByte = 56;

// Returns how many bytes of values fit into an arena of capacity bytes. Compaction needs the rest.
constexpr uint64_t get_usable_arena_bytes(uint64_t capacity) { return capacity - capacity / 32; }

// The mirror file and the daemon's writable mapping: divides the file into its parts and commits them as they grow.
class MirrorFile {
 public:
  explicit MirrorFile(const MirrorConfig& config);

  // Read-only.
  int get_descriptor() const { return file_.get(); }
  uint64_t get_size() const { return mapping_.size(); }
  std::byte* get_address(uint64_t offset) const { return mapping_.data() + offset; }
  MirrorHeader& get_header() const { return *reinterpret_cast<MirrorHeader*>(mapping_.data()); }
  uint64_t get_max_bucket_count() const { return max_bucket_count_; }
  // The hot zone consists of these two extents.
  Extent get_small_tiers() const;
  Extent get_large_tier() const;
  uint64_t get_committed_bytes() const;
  uint64_t get_committed_arena_bytes() const { return committer_.get_committed_bytes(kArenaPart); }
  // Of the arena's pages that are requested and not committed yet.
  uint64_t get_pending_arena_bytes() const;
  // True if a write to an extent below the arena's used end needs no new page.
  bool is_committed(Extent extent) const;
  // Returns the size of the pages of an extent of the arena that are neither committed nor requested.
  uint64_t count_missing_bytes(Extent extent) const;
  uint64_t get_huge_page_bytes() const { return committer_.get_huge_page_bytes(); }

  // Both return at once. The daemon may write to the memory before it is committed, at the cost of page faults.
  void commit_index(uint64_t bucket_count);
  void commit_arena(uint64_t used_end);
  // Limits how far beyond used_end the later calls of commit_arena commit pages.
  void set_spare_bytes(uint64_t byte_count) { spare_bytes_ = byte_count; }
  // Both return at once, with the end of the committed pages.
  uint64_t commit_small_tiers(uint64_t end);
  uint64_t commit_large_tier(uint64_t end);
  // False if all pages stay allocated.
  bool can_release_pages() const { return !is_preallocated_; }
  // Returns to the kernel one huge page that lies within an unused extent of the arena. False if none is committed.
  bool release_page(Extent free_extent);
  // Call it before a write to an extent of the arena.
  void restore_pages(Extent extent);
  // Thread-safe. See PageCommitter::help_to_commit.
  void help_to_commit_arena(uint64_t end) { committer_.help_to_commit(kArenaPart, end); }
  // The destructor then frees all other pages. See MirrorTrimmer.
  void keep_only_pinned_pages(const std::vector<Location>& pinned_locations) {
    trimmer_.emplace(mapping_, pinned_locations, is_preallocated_);
  }

 private:
  uint64_t get_index_end(uint64_t bucket_count) const;
  void request_commit(FilePart part, uint64_t end);

  const bool is_preallocated_ = is_overcommit_disabled();  // A write to a missing page could then raise SIGBUS.
  FileDescriptor file_;
  Mapping mapping_;
  uint64_t max_bucket_count_;
  uint64_t small_tiers_end_;
  std::array<uint64_t, kFilePartCount> requested_ends_{};
  uint64_t spare_bytes_ = UINT64_MAX;
  std::optional<MirrorTrimmer> trimmer_;  // It is destroyed after the thread of committer_ has ended.
  PageCommitter committer_;
};

}  // namespace coblob::mirror
