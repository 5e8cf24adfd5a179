#include "mirror/mirror_file.h"

#include <fcntl.h>

#include "platform/system_error.h"

namespace coblob::mirror {
namespace {

constexpr uint64_t kMinFileSize = 16 << 20;
constexpr uint32_t kMaxShardCount = 1 << 20;
constexpr uint64_t kMinBucketCount = 1024;
constexpr uint64_t kMinShrunkIndexBytes = 128 << 20;
constexpr uint64_t kMaxHeadroom = 64 << 20;
constexpr uint64_t kMinSmallTiersEnd = 512 << 10;
// The hot zone and the start of the index share the header's gibibyte, and so a page table.
constexpr uint64_t kMaxSmallTiersEnd = 512 << 20;
constexpr uint64_t kMaxLargeTierSize = 384 << 20;
constexpr uint64_t kMaxPageSize = 64 << 10;

void check_range(const char* name, uint64_t value, uint64_t min, uint64_t max) {
  if (value >= min && value <= max) return;
  throw std::runtime_error(std::string(name) + " is " + std::to_string(value) + " but must be between " +
                           std::to_string(min) + " and " + std::to_string(max));
}

FileDescriptor create_mirror_file(const MirrorConfig& config, bool is_preallocated) {
  check_range("the shard count", config.shard_count, 1, kMaxShardCount);
  check_range("the memory limit in bytes", config.memory_bytes, kMinFileSize, kMaxFileSize);
  const uint64_t available_bytes = read_available_memory();
  const std::string shortage = "not enough memory: " + std::to_string(config.memory_bytes) + " bytes requested, " +
                               std::to_string(available_bytes) + " bytes available";
  if (config.memory_bytes + kProcessOverheadBytes > available_bytes) {
    throw std::runtime_error(shortage + "; the daemon needs " + std::to_string(kProcessOverheadBytes) +
                             " bytes beyond memory.total");
  }

  const uint64_t size = round_down(config.memory_bytes, kHugePageSize);
  FileDescriptor file = create_memory_file("coblob-mirror", size);
  if (is_preallocated) {
    check_system_call(fallocate(file.get(), 0, 0, size), shortage + ", and vm.overcommit_memory is 2");
  }
  return file;
}

uint64_t get_hot_zone_offset(uint32_t shard_count) {
  return round_up(kLeaseTableOffset + shard_count * sizeof(SharedDeadline), kMaxPageSize);
}

// In a small file, the header, the hot zone and the start of the index share one huge page.
uint64_t compute_small_tiers_end(const MirrorConfig& config) {
  const uint64_t end =
      round_down(std::min(config.memory_bytes / kArenaBytesPerHotByte, kMaxSmallTiersEnd), kHugePageSize);
  return std::max(end > kHugePageSize ? end : kMinSmallTiersEnd, get_hot_zone_offset(config.shard_count));
}

uint64_t compute_large_tier_size(const MirrorConfig& config) {
  if (compute_small_tiers_end(config) % kHugePageSize != 0) return 0;
  return round_down(std::min(config.memory_bytes / kArenaBytesPerLargeTierByte, kMaxLargeTierSize), kHugePageSize);
}

// Only a cache of millions of tiny entries fills the index, while any full cache needs the arena. So the index shrinks
// if the arena could not hold the replicas and the cache. Its unused pages also leave room for the heap.
uint64_t compute_max_bucket_count(const MirrorConfig& config) {
  uint64_t index_bytes = std::bit_floor(std::min(config.memory_bytes / 8, config.cache_bytes / 3));
  const uint64_t min_index_bytes = std::max(config.memory_bytes / 128, kMinShrunkIndexBytes);
  const uint64_t hot_zone_end = compute_small_tiers_end(config) + compute_large_tier_size(config);
  while (config.replica_bytes != 0 && index_bytes / 2 >= min_index_bytes &&
         get_usable_arena_bytes(config.memory_bytes - hot_zone_end - index_bytes) <
             config.replica_bytes + config.cache_bytes) {
    index_bytes /= 2;
  }
  return std::max(kMinBucketCount, index_bytes / sizeof(IndexSlot));
}

}  // namespace

uint64_t compute_value_capacity(const MirrorConfig& config) {
  return get_usable_arena_bytes(config.memory_bytes - compute_small_tiers_end(config) -
                                compute_large_tier_size(config) - compute_max_bucket_count(config) * sizeof(IndexSlot));
}

MirrorFile::MirrorFile(const MirrorConfig& config)
    : file_(create_mirror_file(config, is_preallocated_)),
      mapping_(Mapping::map_file(file_.get(), get_sealed_file_size(file_.get()), Mapping::Access::kReadWrite)),
      max_bucket_count_(compute_max_bucket_count(config)),
      small_tiers_end_(compute_small_tiers_end(config)),
      committer_(get_header(), get_size(), config.use_huge_pages) {
  file_ = create_read_only_descriptor(file_.get());
  MirrorHeader& header = get_header();
  header.layout_version = kLayoutVersion;
  header.shard_count = config.shard_count;
  header.index_offset = small_tiers_end_ + compute_large_tier_size(config);
  header.arena_offset = get_index_end(max_bucket_count_);
  header.bucket_count = kMinBucketCount;
  header.committed_ranges[kArenaPart].end = header.committed_ranges[kArenaPart].begin = header.arena_offset;
  header.committed_ranges[kIndexPart].end = header.committed_ranges[kIndexPart].begin =
      round_down(header.index_offset, kHugePageSize);
  header.committed_ranges[kLargeTierPart].end = header.committed_ranges[kLargeTierPart].begin =
      round_down(small_tiers_end_, kHugePageSize);
  commit_small_tiers(get_small_tiers().offset);
  commit_index(kMinBucketCount);
  commit_arena(header.arena_offset);
  committer_.wait_until_idle();
}

Extent MirrorFile::get_small_tiers() const {
  const uint64_t offset = get_hot_zone_offset(get_header().shard_count);
  return {offset, small_tiers_end_ - offset};
}

Extent MirrorFile::get_large_tier() const { return {small_tiers_end_, get_header().index_offset - small_tiers_end_}; }

uint64_t MirrorFile::get_committed_bytes() const {
  uint64_t committed_bytes = 0;
  for (uint8_t part = 0; part < kFilePartCount; ++part)
    committed_bytes += committer_.get_committed_bytes(FilePart{part});
  return committed_bytes;
}

uint64_t MirrorFile::get_pending_arena_bytes() const {
  const uint64_t finished_end = std::max(committer_.get_finished_end(kArenaPart), get_header().arena_offset);
  return std::max(requested_ends_[kArenaPart], finished_end) - finished_end;
}

bool MirrorFile::is_committed(Extent extent) const {
  const uint64_t begin = round_down(extent.offset, kHugePageSize);
  return !committer_.has_released_page({begin, round_up(extent.get_end(), kHugePageSize) - begin});
}

uint64_t MirrorFile::count_missing_bytes(Extent extent) const {
  uint64_t byte_count = 0;
  for (uint64_t offset = round_down(extent.offset, kHugePageSize); offset < extent.get_end(); offset += kHugePageSize) {
    if (offset >= requested_ends_[kArenaPart] || !is_committed({offset, kHugePageSize})) byte_count += kHugePageSize;
  }
  return byte_count;
}

bool MirrorFile::release_page(Extent free_extent) {
  return !is_preallocated_ && committer_.release_page(round_up(free_extent.offset, kHugePageSize),
                                                      round_down(free_extent.get_end(), kHugePageSize));
}

void MirrorFile::restore_pages(Extent extent) {
  committer_.restore_pages(round_down(extent.offset, kHugePageSize), round_up(extent.get_end(), kHugePageSize));
}

uint64_t MirrorFile::get_index_end(uint64_t bucket_count) const {
  const uint64_t slot_count = bucket_count + slot_state::kMaxProbeDistance;
  return round_up(get_header().index_offset + slot_count * sizeof(IndexSlot), kHugePageSize);
}

void MirrorFile::request_commit(FilePart part, uint64_t end) {
  if (end <= requested_ends_[part]) return;
  requested_ends_[part] = end;
  committer_.request_commit(part, end);
}

uint64_t MirrorFile::commit_small_tiers(uint64_t end) {
  const uint64_t part_end = round_down(small_tiers_end_, kHugePageSize);
  request_commit(kHotZonePart, std::min(round_up(end, kHugePageSize), part_end));
  const uint64_t committed_end = get_header().committed_ranges[kHotZonePart].end;
  return committed_end < part_end ? committed_end : small_tiers_end_;
}

uint64_t MirrorFile::commit_large_tier(uint64_t end) {
  request_commit(kLargeTierPart, round_up(end, kHugePageSize));
  return get_header().committed_ranges[kLargeTierPart].end;
}

void MirrorFile::commit_index(uint64_t bucket_count) { request_commit(kIndexPart, get_index_end(bucket_count)); }

// Keeps between one and two headrooms committed beyond used_end, so workers can map pages before they hold values.
void MirrorFile::commit_arena(uint64_t used_end) {
  const uint64_t headroom = std::clamp(std::min((used_end - get_header().arena_offset) / 64, spare_bytes_ / 2),
                                       kHugePageSize / 2, kMaxHeadroom);
  if (std::min(used_end + headroom, get_size()) <= requested_ends_[kArenaPart]) return;
  request_commit(kArenaPart, std::min(round_up(used_end + 2 * headroom, kHugePageSize), get_size()));
}

}  // namespace coblob::mirror
